"""The stored cases of fakes that a repair has found."""

import pytest

from roundledger.harness.behaviors import CorruptOperation, PassFakes
from roundledger.protocol.api.nodes import REEXECUTE_STRIPE
from roundledger.protocol.replies import InvalidRequestError
from tests.client.scenarios import build_decoder_recipe, wait_for_completion
from tests.referee.test_mistakes import create_audited_cluster
from tests.referee.test_repaired_updates import build_request
from tests.replica.test_due_rechecks import build_takedown, submit_order


async def kill_referee_with_a_stored_case(cluster):
    cluster.start_nodes()
    cluster.kill_process("referee-0")
    cluster.start_participant(0, behaviors=[CorruptOperation()])
    cluster.start_participant(1, is_host=False, is_auditor=True, behaviors=[PassFakes()])
    await wait_for_completion(cluster)
    cluster.start_node("referee-0")
    cluster.nodes["referee-0"].engine.pace = lambda job: 1
    session, request = cluster.create_session("aggregator-0"), await build_request(cluster, 0)
    with pytest.raises(InvalidRequestError, match="false header"):
        await session.call(["referee-0"], REEXECUTE_STRIPE, request)
    cluster.kill_process("referee-0")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no replica knows the case")
def test_removal_waits_for_a_case_that_only_the_referee_knows():
    cluster = create_audited_cluster(host_count=1, recipe=build_decoder_recipe())
    exclusion, removal = build_takedown(cluster, 1)

    async def run_scenario():
        await kill_referee_with_a_stored_case(cluster)
        await submit_order(cluster, 1, exclusion)
        try:
            await submit_order(cluster, 2, removal)
        except InvalidRequestError:
            return True
        return False

    assert cluster.loop.run(run_scenario())
