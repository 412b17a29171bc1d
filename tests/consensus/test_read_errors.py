"""Reads that fail while a replica opens its log."""

import asyncio

import pytest

from tests.consensus.cluster import Cluster, simulate
from tests.storage.test_record_log_positions import fail_reads


@pytest.mark.parametrize(("name_suffix", "duration_seconds"), [(".segment", 20), ("", 100)])
def test_read_errors_of_every_replica_lose_no_entry(name_suffix, duration_seconds):
    cluster = Cluster(3)

    async def run_scenario():
        await cluster.commit(b"confirmed")
        with fail_reads(name_suffix):
            for replica in cluster.replicas:
                replica.restart()
            await asyncio.sleep(duration_seconds)
        for replica in await cluster.wait_until_settled():
            assert b"confirmed" in await replica.read_log()

    cluster.loop.run(run_scenario())


@simulate(3)
async def test_lasting_read_error_in_one_file_counts_as_damage(cluster):
    await cluster.commit(b"confirmed")
    _, follower, _ = await cluster.wait_until_settled()
    with fail_reads("log/state"):
        follower.restart()
        await cluster.wait_until_settled()
    assert b"confirmed" in await follower.read_log()
