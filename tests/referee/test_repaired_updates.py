"""Re-executions for aggregators that have lost an update."""

from msgspec.structs import replace

from roundledger.protocol.api.nodes import REEXECUTE_STRIPE, ReexecuteRequest
from roundledger.protocol.digests import hash_object
from roundledger.protocol.merkle import compute_merkle_root
from tests.referee.scenarios import fetch_task
from tests.referee.test_referee import Scenario


def test_a_correct_update_under_a_false_trace_commitment_is_returned():
    async def play_scenario(cluster, auditor):
        task = await fetch_task(cluster, 1, 1)
        header = replace(task.header.body, trace_commitment=bytes(32))
        request = ReexecuteRequest(cluster.keyed_run.sign_as(1, header), task.stripe_weights, 0)
        reply = await auditor.session.call(["referee-0"], REEXECUTE_STRIPE, request)
        return compute_merkle_root([hash_object(reply.payload)]) == header.update_digest

    assert Scenario(faulty_step=2).run(play_scenario)
