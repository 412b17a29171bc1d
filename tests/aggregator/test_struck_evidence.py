"""An equivocation whose first header was struck for another key's offence."""

import asyncio

import pytest

from roundledger.protocol.entries import Accept
from tests.aggregator.cluster import Cluster, run_simulated
from tests.aggregator.test_evidence import CHEATER, get_detector
from tests.aggregator.test_selective_rollback import SELECTIVE

NOT_COMPARED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="struck headers are not compared"
)


@pytest.mark.parametrize("is_struck", [False, pytest.param(True, marks=NOT_COMPARED)])
@run_simulated
async def test_second_header_of_a_substitute_convicts(monkeypatch, is_struck):
    monkeypatch.setattr("roundledger.ledger.admission.is_eligible", lambda *_: True)
    cluster = await Cluster(policy=SELECTIVE).start()
    cluster.replica.open_round()
    slot = cluster.build_uploads(0)[0].header.body.slot
    first, second = (cluster.build_uploads(CHEATER, variant, slot)[0].header for variant in "ab")
    cluster.replica.apply(Accept((first,)))
    if is_struck:
        cluster.replica.convict_participant(0)
    await asyncio.sleep(1)
    get_detector(cluster, 0).add_headers([second])
    await asyncio.sleep(5)
    assert CHEATER in cluster.state.convictions
