"""A leader that keeps its quorum while some nodes cannot reach it."""

import asyncio

import pytest

from tests.client.scenarios import create_cluster


@pytest.mark.parametrize("is_follower_cut_off", [False, True])
def test_aggregator_that_cannot_reach_the_leader_starts(is_follower_cut_off):
    cluster = create_cluster(start_host_count=1)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        await cluster.wait_for_state(lambda state: state.final_round >= 2)
        cluster.kill_process("aggregator-0")
        await cluster.wait_for_state(lambda state: state.final_round >= 4)
        follower_name, _, leader_name = sorted(
            cluster.run.manifest.list_replica_names(),
            key=lambda name: cluster.nodes[name].log.is_leader,
        )
        names = ["aggregator-0"] + [follower_name] * is_follower_cut_off
        cluster.network.partition([leader_name], names)
        cluster.start_node("aggregator-0")
        await asyncio.sleep(30)
        assert cluster.is_ready("aggregator-0")

    cluster.loop.run(run_scenario())
