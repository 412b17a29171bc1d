"""Volunteers return soon after an outage that has lost their requests without a reset."""

import asyncio

import pytest

from roundledger.client.call_schedule import STALL_TIMEOUT_MS
from roundledger.client.events import SlotStarted
from roundledger.concurrency import get_monotonic_ms
from tests.client.scenarios import create_cluster
from tests.simulation.loop import wait_until


@pytest.mark.parametrize("outage_seconds", [5, 8])
def test_hosts_continue_before_their_stall_timeout_after_all_replicas_lose_power(outage_seconds):
    cluster = create_cluster(start_host_count=3)
    names = cluster.run.manifest.list_replica_names()

    async def measure_recovery_ms():
        cluster.start_nodes()
        for index in range(3):
            cluster.start_participant(index)
        await cluster.wait_for_state(lambda state: state.head_round == 1)
        cluster.isolate_nodes(names)
        for name in names:
            cluster.kill_process(name)
        await asyncio.sleep(outage_seconds)
        cluster.network.heal()
        start_ms, event_count = get_monotonic_ms(), len(cluster.list_events(SlotStarted))
        for name in names:
            cluster.start_node(name)
        await wait_until(lambda: len(cluster.list_events(SlotStarted)) >= event_count + 3)
        return get_monotonic_ms() - start_ms

    assert cluster.loop.run(measure_recovery_ms()) < STALL_TIMEOUT_MS / 2
