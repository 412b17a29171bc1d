"""Damaged record headers in the segments of open rounds and of evidence."""

import asyncio

import pytest

from roundledger.protocol.contributions import Slot
from roundledger.server.aggregator.store.header_log import HeaderLog, KeptHeader
from roundledger.storage.disk import DamagedRecordError
from roundledger.storage.segment import SegmentFile
from tests.aggregator.cluster import Cluster, run_simulated
from tests.aggregator.test_round_store import build_update, create_store
from tests.ledger.script import build_header
from tests.simulation.disk import MemoryDisk

SEGMENT_NAME = "stripe-0/open/0000000001.uploads"
SCRUB_SECONDS = 6


def list_offsets(disk, name):
    with SegmentFile(disk, name) as segment:
        return [record.offset for record in segment.scan()]


async def count_recovered_headers(disk):
    copy = MemoryDisk()
    copy.restore_image({"open/0000000001.uploads": disk.copy_image()[SEGMENT_NAME]})
    return len(set(await create_store(copy).recover()))


@pytest.mark.parametrize("is_replaced_record", [False, True])
@run_simulated
async def test_a_repaired_segment_survives_a_restart(is_replaced_record):
    cluster = await Cluster().start()
    await cluster.run_rounds(1)
    disk = cluster.disks[0]
    if is_replaced_record:
        disk.flip_bit(SEGMENT_NAME, list_offsets(disk, SEGMENT_NAME)[1] - 1)
        await asyncio.sleep(SCRUB_SECONDS)
    disk.flip_bit(SEGMENT_NAME, 2)
    await asyncio.sleep(SCRUB_SECONDS)
    await cluster.check_all_rounds(0)
    assert await count_recovered_headers(disk) == 4
    assert cluster.list_files(0, "open/") == [SEGMENT_NAME]


@run_simulated
async def test_a_rewrite_invalidates_extents_that_a_read_or_an_index_holds():
    disk, name = MemoryDisk(), "open/0000000001.uploads"
    store, updates = create_store(disk), list(map(build_update, range(3)))
    digests = [update.label.digest for update in updates]
    for update in updates:
        await store.store([update])
    indexed = dict(zip(digests[1:], store.get_extents(1, digests[1:]), strict=True))
    disk.flip_bit(name, 2)
    store.discard(1, digests[:1])
    rewrite = asyncio.create_task(store.repair_segment(1))
    while not rewrite.done():
        assert await store.read(1, digests[1:]) == [b"payload"] * 2
    with pytest.raises(DamagedRecordError):
        await store.retire(1, "final", indexed)


@run_simulated
async def test_a_damaged_record_header_hides_no_other_evidence():
    disk, name = MemoryDisk(), "headers.segment"
    kept = [KeptHeader(build_header(Slot(1, bytes(32), index), index), False) for index in range(4)]
    log = HeaderLog(disk, name, lambda: kept)
    task = asyncio.create_task(log.run())
    log.add_header(kept[0].header)
    await log.flush()
    task.cancel()
    disk.flip_bit(name, list_offsets(disk, name)[1] + 2)
    assert await log.recover() == [kept[0], *kept[2:]]
