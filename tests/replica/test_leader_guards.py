"""What a leader withholds: a secret on an unconfirmed state, and time while nothing commits."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from roundledger.protocol import entries
from roundledger.protocol.replies import UnavailableError
from roundledger.server.replica import peer_api
from tests.replica.cluster import ReplicaCluster, simulate
from tests.simulation.disk import DEFAULT_CAPACITY_BYTES
from tests.simulation.loop import DEFAULT_THREAD_DELAY_MS, wait_until

WINDOW_MS = 20_000


@simulate()
async def test_no_secret_is_revealed_while_no_majority_confirms_the_state(cluster):
    await cluster.wait_for_state_check()
    commands, followers = cluster.record_commands(), cluster.list_follower_names()
    for name in followers:
        refuse_check = AsyncMock(side_effect=UnavailableError("busy"))
        cluster.nodes[name].service.bind(peer_api.GET_STATE_CHECK, refuse_check)
    await cluster.commit_round()
    await asyncio.sleep(12)
    assert not any(isinstance(command, entries.RevealBeacon) for command in commands)

    for node in map(cluster.nodes.get, followers):
        node.service.bind(peer_api.GET_STATE_CHECK, node._checker.get_check)
    await cluster.pass_audits()
    await wait_until(lambda: cluster.state.final_round == 1)


@pytest.mark.parametrize("is_full", [True, False])
def test_outage_of_the_replicas_disks_closes_no_window(is_full):
    cluster = ReplicaCluster(window_ms=WINDOW_MS)

    async def run_scenario():
        await cluster.commit_round()
        await cluster.pass_audits()
        leader_name, followers = cluster.get_leader_name(), cluster.list_follower_names()
        for name in followers:
            if is_full:
                cluster.disks[name].capacity_bytes = 0
            else:
                cluster.processes[name].thread_delay_ms = (WINDOW_MS, WINDOW_MS)
        await asyncio.sleep(WINDOW_MS / 1000 - 1)
        blocker = (await cluster.fetch_status(leader_name)).waiting_for
        assert blocker.code == "quorum" and all(name in blocker.message for name in followers)
        for name in followers:
            cluster.disks[name].capacity_bytes = DEFAULT_CAPACITY_BYTES
            cluster.processes[name].thread_delay_ms = DEFAULT_THREAD_DELAY_MS
        await asyncio.sleep(WINDOW_MS / 1000 - 3)
        assert cluster.state.final_round == 0
        await wait_until(lambda: cluster.state.final_round == 1)

    cluster.run_scenario(run_scenario)


@pytest.mark.parametrize("delay_ms", [1_100, 2_500])
def test_slow_disks_only_delay_seals_and_finality(delay_ms):
    cluster = ReplicaCluster(window_ms=WINDOW_MS, seal_when_complete=False)

    async def run_scenario():
        for name in cluster.replica_names:
            cluster.processes[name].thread_delay_ms = (delay_ms, delay_ms)
        for _ in range(2):
            await cluster.commit_round()
            async with asyncio.timeout(60):
                await cluster.pass_audits()
        await wait_until(lambda: cluster.state.final_round, timeout_ms=200_000)

    cluster.run_scenario(run_scenario)
