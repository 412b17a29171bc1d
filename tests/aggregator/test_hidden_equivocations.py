"""Neither a pending probation nor a header of the other work level hides an equivocation."""

import asyncio
from contextlib import suppress
from itertools import permutations

import pytest

from roundledger.protocol.amendments import TrainingChange
from roundledger.protocol.entries import Accept, ActivateRevision
from roundledger.protocol.orders import AmendTraining
from roundledger.protocol.probation import ProbationStatus
from roundledger.protocol.replies import RequestError
from tests.aggregator.cluster import Cluster, run_simulated
from tests.aggregator.test_evidence import CHEATER, build_conflict, get_detector
from tests.aggregator.test_selective_rollback import SELECTIVE


@run_simulated
async def test_uploads_of_a_key_whose_probation_is_pending_are_evidence():
    cluster = await Cluster(policy=SELECTIVE).start()
    cluster.replica.apply(ActivateRevision(3))
    cluster.replica.open_round()
    fake = cluster.build_uploads(CHEATER)[0].header
    cluster.replica.apply(Accept((fake,)))
    cluster.replica.reexecute_header(fake)
    await asyncio.sleep(1)
    assert cluster.state.audits.get_probation_status(CHEATER) is ProbationStatus.PENDING
    slot = build_conflict(cluster, 1)[0].body.slot
    for index, variant in enumerate("ab"):
        with suppress(RequestError):
            await cluster.send_upload(index, cluster.build_uploads(CHEATER, variant, slot)[0])
        await asyncio.sleep(5)
    assert cluster.state.audits.get_probation_status(CHEATER) is ProbationStatus.EXHAUSTED


@pytest.mark.parametrize("order", list(permutations(range(3))))
def test_header_of_the_other_level_hides_no_pair_and_is_part_of_none(order):
    @run_simulated
    async def run_scenario():
        cluster = await Cluster(policy=SELECTIVE).start()
        cluster.replica.apply(ActivateRevision(3))
        cluster.replica.apply_order(AmendTraining(TrainingChange(upper_step_factor=2)))
        await asyncio.sleep(1)
        key, state = cluster.keyed_run.get_participant_key(CHEATER), cluster.state
        first, second = (item.body for item in build_conflict(cluster, 2))
        headers = [
            key.sign(state.run_id, body, state.amendments.select_level(2, level).compute_digest())
            for body, level in ((first, True), (first, False), (second, False))
        ]
        for offset in order:
            assert not state.convictions
            get_detector(cluster, 0).add_headers([headers[offset]])
            await asyncio.sleep(5)
            if {1, 2} <= set(order[: order.index(offset) + 1]):
                break
        assert CHEATER in state.convictions

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("roundledger.ledger.amendments.LOCAL_STEPS", "parameter_count")
        run_scenario()
