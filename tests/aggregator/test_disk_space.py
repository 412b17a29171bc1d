"""Members that share one small file system."""

import asyncio

import pytest

from tests.aggregator.cluster import Cluster, create_archive, run_simulated
from tests.simulation.loop import wait_until

HOST_COUNT, PARAMETER_COUNT = 12, 4000


@pytest.mark.parametrize("capacity_rounds", [5, 7])
@pytest.mark.parametrize("has_second_bucket", [False, True])
@run_simulated
async def test_a_short_shared_disk_only_delays_rounds_even_through_a_rollback(
    capacity_rounds, has_second_bucket
):
    bucket = create_archive() if has_second_bucket else None
    cluster = Cluster(
        HOST_COUNT, PARAMETER_COUNT, archive=create_archive(), backup_bucket=bucket, cache_bytes=1
    )
    capacity_bytes = capacity_rounds * HOST_COUNT * PARAMETER_COUNT * len(cluster.disks)
    cluster.file_system_id = "shared"
    for disk in cluster.disks:
        disk.get_free_bytes = lambda: (
            capacity_bytes - sum(d.get_used_bytes() for d in cluster.disks)
        )
    await cluster.start()

    def has_disk_space():
        return cluster.replica.group_reports.find_disk_blocker() is None

    delay_count = 0
    while cluster.state.head_round < 8:
        await asyncio.sleep(0.5)
        if not has_disk_space():
            # One member may have measured freed space just before the others.
            silent = [i for i in cluster.indexes if "disk_space" not in cluster.list_problems(i)]
            assert len(silent) <= 1
            for index in silent:
                required_bytes = cluster.get_metric(index, "disk_required_bytes")
                assert cluster.disks[index].get_free_bytes() > required_bytes
            if (delay_count := delay_count + 1) == 1:
                cluster.replica.convict_participant(0)
            # As at the leader, only the oldest round may reopen without space.
            await cluster.finalize_rounds()
            while cluster.state.rounds:
                await cluster.run_rounds(1, is_finalized=True)
            await wait_until(has_disk_space, interval_ms=100)
        await cluster.run_rounds(1)
    assert delay_count > 1
