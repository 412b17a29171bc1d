"""A group that is slow at the deadline, with real replicas and hosts."""

import pytest

from roundledger.harness.behaviors import Straggle
from tests.client.scenarios import ROUND_MS, build_decoder_recipe, create_cluster

HOST_COUNT = 4


@pytest.mark.parametrize("stripe_count", [1, 2])
def test_a_slow_survivor_delays_the_seal_and_loses_no_finished_update(stripe_count):
    cluster = create_cluster(recipe=build_decoder_recipe(stripe_count), start_host_count=HOST_COUNT)

    async def run_first_round():
        cluster.start_nodes()
        cluster.start_participant(0)
        for index in range(1, HOST_COUNT):
            cluster.start_participant(index, behaviors=[Straggle(ROUND_MS * 8 // 10)])
        await cluster.wait_for_state(lambda s: s.open_round and s.open_round.contributions)
        cluster.kill_process("aggregator-2")
        cluster.processes["aggregator-1"].thread_delay_ms = (1_500, 1_500)
        return await cluster.wait_for_state(lambda state: state.head_round)

    assert cluster.loop.run(run_first_round()).head_commit.contribution_count == HOST_COUNT
