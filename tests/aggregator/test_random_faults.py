"""Rounds and rollbacks while one member at a time crashes, loses its disk or is isolated."""

import asyncio
import os

import pytest

from roundledger.protocol.replies import UnavailableError
from tests.aggregator.cluster import Cluster, create_archive, run_simulated

SEED_COUNT = int(os.environ.get("AGGREGATOR_SEED_COUNT", "8"))


class RetryingCluster(Cluster):
    async def submit_uploads(self, uploads):
        [upload] = uploads
        async with asyncio.timeout(120):
            while True:
                try:
                    index = self.loop.random.choice(self.indexes)
                    if await self.send_upload(index, upload, wait_ms=1000) == "accepted":
                        return
                except UnavailableError:
                    await asyncio.sleep(0.05)


async def inject_fault(cluster, random):
    index = random.choice(cluster.indexes)
    disk = cluster.disks[index]
    image = disk.copy_image()
    await asyncio.sleep(random.uniform(0, 0.3))
    fault = random.choice(["crash", "wipe", "restore", "isolate", "flip", "errors", "power"])
    crashed = {"crash": [index], "wipe": [index], "restore": [index], "power": cluster.indexes}
    for crashed_index in crashed.get(fault, ()):
        cluster.crash_node(crashed_index)
    match fault:
        case "wipe":
            disk.wipe()
        case "restore":
            disk.restore_image(image)
        case "isolate":
            cluster.isolate_node(index)
        case "flip":
            for _ in range(5):
                disk.flip_bit()
        case "errors":
            disk.failure_rate = 0.3
    await asyncio.sleep(random.choice([0.01, 0.2, 3]))
    disk.failure_rate = 0
    cluster.network.heal()
    for crashed_index in crashed.get(fault, ()):
        cluster.start_node(crashed_index)


async def run_workload(cluster, random):
    for _ in range(4):
        await cluster.run_rounds(1)
        if random.random() < 0.15 and len(cluster.state.active_hosts) > 2:
            cluster.replica.convict_participant(min(cluster.state.active_hosts))
        elif random.random() < 0.5 or len(cluster.state.rounds) > 4:
            await cluster.finalize_rounds()
        await asyncio.sleep(random.uniform(0, 0.1))


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@run_simulated
async def test_every_member_ends_with_the_whole_history(seed):
    random = asyncio.get_running_loop().random
    host_count, parameter_count = random.choice([(6, 64), (6, 64), (25, 8000)])
    cluster = await RetryingCluster(
        host_count,
        parameter_count,
        screen_count=1,
        archive=random.choice([None, create_archive()]),
        cache_bytes=random.choice([1, 2**24]),
        scrub_interval_ms=1000,
    ).start()
    cluster.network.duplication_rate = 0.02
    for _ in range(4):
        cluster.network.loss_rate = random.choice([0, 0.01])
        await asyncio.gather(inject_fault(cluster, random), run_workload(cluster, random))
        cluster.network.loss_rate = 0
        # Repair finishes before the next fault, so at most a minority of copies is ever lost.
        await asyncio.sleep(5)
        await cluster.wait_for_history()
    abandoned = [commit for rollback in cluster.state.rollbacks for commit in rollback.abandoned]
    assert len(cluster.state.convictions) == len(cluster.state.rollbacks)
    for index in cluster.indexes:
        await cluster.check_all_rounds(index)
        for commit in abandoned:
            await cluster.check_objects(index, commit)
        assert cluster.get_metric(index, "result_mismatches_total") == 0
        assert cluster.get_metric(index, "pending_updates") == 0
