"""An equivocation whose first header was struck for another key's offence."""

import asyncio
from contextlib import suppress

import pytest

from roundledger.planning.audit_planner import create_audit_planner
from roundledger.protocol.audits import get_claimed_result
from roundledger.protocol.entries import ActivateRevision, RecordVerdict
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.replies import RequestError
from tests.aggregator.cluster import Cluster, run_simulated
from tests.aggregator.test_evidence import CHEATER
from tests.aggregator.test_selective_rollback import SELECTIVE


async def finalize_round(cluster):
    """The referee confirms every header, because this replica schedules no audits in version 2."""
    replica, state = cluster.replica, cluster.state
    planner = create_audit_planner(state, [cluster.keyed_run.beacon])
    replica.time_ms += state.policy.window_ms
    unchecked = list(state.oldest_round.struck.values())
    while (commands := planner.plan_commands(replica.time_ms)) or unchecked:
        for header in (item.signed_header for item in unchecked):
            replica.apply(RecordVerdict(Verdict(header, (), get_claimed_result(header.body))))
        for command in commands:
            planner.observe_entry(replica.append(command))
        unchecked = list(state.audits.pending.values())
    await cluster.finalize_rounds()


async def upload_second_header(monkeypatch, phase):
    """`CHEATER` substitutes for host 0, whose conviction strikes its header in later phases."""
    cluster = await Cluster(policy=SELECTIVE).start()
    cluster.replica.apply(ActivateRevision(1))
    cluster.replica.open_round()
    slot = cluster.build_uploads(0)[0].header.body.slot
    [first], [second] = (cluster.build_uploads(CHEATER, variant, slot) for variant in "ab")
    with monkeypatch.context() as patch:
        patch.setattr("roundledger.ledger.admission.is_eligible", lambda *_: True)
        await cluster.send_upload(0, first, wait_ms=1_000)
        await asyncio.sleep(1)
    if phase != "accepted":
        cluster.replica.convict_participant(0)
    if phase == "final":
        await cluster.run_rounds(1)
        await finalize_round(cluster)
    await asyncio.sleep(1)
    with suppress(RequestError):
        await cluster.send_upload(1, second)
    await asyncio.sleep(5)
    return cluster


@pytest.mark.parametrize("phase", ["accepted", "struck", "final"])
@run_simulated
async def test_second_header_of_a_substitute_convicts(monkeypatch, phase):
    cluster = await upload_second_header(monkeypatch, phase)
    assert cluster.state.convictions[CHEATER].offence == "equivocation"


@pytest.mark.parametrize("phase", ["accepted", "struck", "final"])
@run_simulated
async def test_second_header_of_a_substitute_reaches_the_referee_of_a_plugin(monkeypatch, phase):
    monkeypatch.setattr("roundledger.ledger.suspicions.BUILT_IN_PROGRAMS", ())
    cluster = await upload_second_header(monkeypatch, phase)
    assert [proof.first.body.executor_index for proof in cluster.state.suspicions] == [CHEATER]
