"""An archive that takes 200 ms per request, as a cloud bucket does."""

import asyncio
from collections import Counter
from random import Random

import pytest

from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.repair import archive_checks, archiver
from roundledger.server.aggregator.store import archived_rounds, remote_backups
from tests.aggregator.cluster import Cluster, create_archive, run_simulated, select_round_keys
from tests.simulation import archive as simulated_archive
from tests.simulation.loop import wait_until

HOST_COUNT, ROUND_COUNT = 8, 6
# A round's updates fill about 130 blocks.
BLOCK_BYTES = 4
ARCHIVE_SUMS = {"archive_sums": True, "retention_rounds": 100}


@pytest.fixture(autouse=True)
def reduce_block_size(monkeypatch):
    for module in archive_checks, archived_rounds, archiver, remote_backups:
        monkeypatch.setattr(module, "ARCHIVE_BLOCK_BYTES", BLOCK_BYTES)


@pytest.mark.parametrize("stripe_groups", [((0,),), ((0, 1, 2),)])
@run_simulated
async def test_the_archive_keeps_up_with_twenty_blocks_per_second(monkeypatch, stripe_groups):
    monkeypatch.setattr(simulated_archive, "REPLY_DELAY_MS", 200)
    buckets = {"archive": create_archive(), "backup_bucket": create_archive()}
    cluster = Cluster(HOST_COUNT, stripe_groups=stripe_groups, scrub_interval_ms=10**7, **buckets)
    await cluster.start()
    round_bytes = HOST_COUNT * cluster.nodes[0].members[0].stripe.payload_bytes
    for _ in range(ROUND_COUNT):
        await cluster.run_rounds(1, is_finalized=True)
        await asyncio.sleep(round_bytes / BLOCK_BYTES / 20)
    assert all(cluster.count_local_rounds(index) <= 2 for index in cluster.indexes)
    assert sum("receipt" in key for key in cluster.backup_bucket.objects) >= ROUND_COUNT - 3


@run_simulated
async def test_an_archive_that_falls_behind_is_reported(monkeypatch):
    cluster = await Cluster(HOST_COUNT, stripe_groups=((0,),), archive=create_archive()).start()
    monkeypatch.setattr(simulated_archive, "REPLY_DELAY_MS", 8_000)
    await cluster.run_rounds(2, is_finalized=True)
    await asyncio.sleep(130)
    assert cluster.list_problems(0) == ["archive_behind"]
    monkeypatch.setattr(simulated_archive, "REPLY_DELAY_MS", 10)
    await asyncio.sleep(30)
    assert not cluster.list_problems(0)


@run_simulated
async def test_one_member_copies_a_delta_after_a_long_distribution(monkeypatch):
    async def wait_for_distribution(_):
        await asyncio.sleep(end_seconds - asyncio.get_running_loop().time())

    monkeypatch.setattr(simulated_archive, "REPLY_DELAY_MS", 200)
    cluster = await Cluster(HOST_COUNT, archive=create_archive()).start()
    end_seconds = asyncio.get_running_loop().time() + 10
    monkeypatch.setattr(BulkPacer, "wait_for_distribution", wait_for_distribution)
    await cluster.run_rounds(1)
    await asyncio.sleep(30)
    assert sum("/delta-" in key for key in cluster.archive.written_keys) == 1


async def cause_backlog(monkeypatch, seed, **settings):
    """Finalize rounds during an outage that outlasts every member's takeover delay."""
    monkeypatch.setattr(simulated_archive, "REPLY_DELAY_MS", 200)
    cluster = Cluster(HOST_COUNT, archive=create_archive(), scrub_interval_ms=10**7, **settings)
    await cluster.start()
    with cluster.archive.fail_requests(Random(seed)):
        await cluster.run_rounds(5 * ROUND_COUNT, is_finalized=True)
        await cluster.run_rounds(2)
        await asyncio.sleep(60 + seed)
    return cluster


@pytest.mark.parametrize(("seed", "settings"), [(0, {}), (0, ARCHIVE_SUMS), (1, ARCHIVE_SUMS)])
@run_simulated
async def test_one_member_uploads_each_object_after_an_outage(monkeypatch, seed, settings):
    cluster = await cause_backlog(monkeypatch, seed, **settings)
    await wait_for_indexes(cluster)
    counts = Counter(select_round_keys(cluster.archive.written_keys))
    assert [key for key, count in counts.items() if count > 1 and "probe" not in key] == []


@run_simulated
async def test_the_others_take_over_a_backlog_from_a_dead_member(monkeypatch):
    cluster = await cause_backlog(monkeypatch, 0)
    await asyncio.sleep(20)
    cluster.crash_node(0)
    await wait_for_indexes(cluster)


async def wait_for_indexes(cluster):
    def count_indexes():
        return sum(key.endswith("index") for key in cluster.archive.objects)

    await wait_until(lambda: count_indexes() == cluster.state.final_round, 300_000, 1_000)
