"""Hosts that hold only abandoned weights, after a group has lost the deltas that undo them."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.client.download.weights_cache import WeightsCache
from roundledger.protocol.api.nodes import PROPOSE, ProposeRequest
from roundledger.protocol.entries import RecordEquivocation
from roundledger.protocol.evidence import EquivocationProof
from roundledger.protocol.manifest import PolicyV2, Rederivation
from tests.client.scenarios import ROUND_MS, build_decoder_recipe, create_cluster

HOST_COUNT = 4


@pytest.mark.parametrize("is_group_lost", [False, True])
def test_run_continues_after_a_rollback_of_more_than_one_batch_of_deltas(
    monkeypatch, is_group_lost
):
    monkeypatch.setattr(
        "roundledger.client.duties.context.WeightsCache", lambda recipe: WeightsCache(recipe, 1)
    )
    monkeypatch.setattr("roundledger.client.download.weights_cache.MAX_PARALLEL_DELTAS", 1)
    cluster = create_cluster(
        recipe=build_decoder_recipe(),
        policy_type=PolicyV2,
        rederivation=Rederivation.FULL,
        start_host_count=HOST_COUNT,
        window_ms=20 * ROUND_MS,
    )

    async def run_scenario():
        cluster.start_nodes()
        for index in range(HOST_COUNT):
            cluster.start_participant(index)
        state = await cluster.wait_for_state(lambda state: state.last_opened_round >= 4, 20_000)
        await asyncio.sleep(0.02)
        header = state.rounds[2].contributions[0].signed_header
        other = cluster.participants[0].participant._context.sign_statement(
            replace(header.body, update_digest=bytes(32))
        )
        names = (*cluster.run.manifest.list_group_names(0), "referee-0") * is_group_lost
        for name in names:
            cluster.kill_process(name)
            cluster.disks[name].wipe()
        request = ProposeRequest(RecordEquivocation(EquivocationProof(header, other)))
        await cluster.create_session("aggregator-0").call_replica(PROPOSE, request)
        for name in names:
            cluster.start_node(name)
        state = await cluster.wait_for_state(
            lambda state: state.epoch and state.head_round >= 5, timeout_ms=60_000
        )
        assert len(state.rollbacks[0].abandoned) == 3

    cluster.loop.run(asyncio.wait_for(run_scenario(), 100))
