"""Intact files of final rounds under the names of other rounds."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.protocol.api.stripes import GET_SUM, ObjectRead
from roundledger.protocol.digests import DIGEST_BYTES
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.store.verified import verify_update
from roundledger.storage.framing import HEADER_BYTES
from roundledger.storage.segment import SegmentFile
from tests.aggregator.cluster import Cluster, create_archive, run_simulated


def swap_files(cluster, suffix):
    disk, names = cluster.disks[0], cluster.list_files(0, f".{suffix}")
    first, second = [name for name in names if "/final/" in name][:2]
    for source, target in (first, "swapped"), (second, first), ("swapped", second):
        disk.rename_file(source, target)


@pytest.mark.parametrize("suffix", ["compacted", "result", "uploads"])
@run_simulated
async def test_swapped_files_are_not_served_but_repaired(suffix):
    # With an archive, the upload segments stay as they are.
    archive = create_archive() if suffix == "uploads" else None
    cluster = await Cluster(1, archive=archive, archive_durability_ms=10**6).start()
    await cluster.run_rounds(4, is_finalized=True)
    await cluster.wait_for_history()
    await asyncio.sleep(20)
    swap_files(cluster, suffix)
    with pytest.raises(UnavailableError):
        await cluster.check_updates(0, 1)
    await asyncio.sleep(20)
    await cluster.check_all_rounds(0)


@run_simulated
async def test_swapped_sums_are_not_served_but_repaired():
    cluster = await Cluster(8, retention_rounds=1).start()
    await cluster.run_rounds(3)
    replies = cluster.replica.round_replies
    for number, (summary, *rest) in replies.items():
        replies[number] = replace(summary, reexecuted_count=8), *rest
    await cluster.finalize_rounds()
    await asyncio.sleep(20)
    swap_files(cluster, "sum")
    request = ObjectRead(0, 1, replies[1][0].commit.results[0].aggregate)
    with pytest.raises(UnavailableError):
        await cluster.call(0, GET_SUM, request)
    await asyncio.sleep(20)
    assert await cluster.call(0, GET_SUM, request) == await cluster.call(1, GET_SUM, request)


@pytest.mark.parametrize("has_trailers", [True, False])
@run_simulated
async def test_a_peers_upload_segment_in_another_order_is_not_served(has_trailers):
    cluster = await Cluster(2, archive=create_archive(), archive_durability_ms=10**6).start()
    cluster.replica.open_round()
    uploads = [cluster.build_uploads(host_index)[0] for host_index in (0, 1)]
    for index, ordered in (0, uploads), (1, uploads[::-1]):
        store = cluster.nodes[index].members[0].store
        for item in ordered:
            await store.store_updates([verify_update(store.stripe, item.header, (), item.payload)])
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_for_history()
    if not has_trailers:
        remove_trailers(cluster)
    [name] = cluster.list_files(0, "0000000001.uploads")
    cluster.disks[0].delete_file(name)
    file = cluster.disks[0].open_file(name, create=True)
    file.append([cluster.disks[1].copy_image()[name]])
    file.close()
    with pytest.raises(UnavailableError):
        await cluster.check_updates(0, 1)
    await asyncio.sleep(20)
    await cluster.check_updates(0, 1)


def remove_trailers(cluster):
    """Leave the update files as release 0.2.0 wrote them."""
    for index in cluster.indexes:
        for name in cluster.list_files(index, "/final/"):
            if name.endswith((".uploads", ".compacted")):
                with SegmentFile(cluster.disks[index], name) as segment:
                    segment.truncate(segment.get_size() - HEADER_BYTES - DIGEST_BYTES)


async def start_without_trailers(**settings):
    cluster = await Cluster(**settings).start()
    await cluster.run_rounds(2, is_finalized=True)
    await cluster.wait_for_history()
    remove_trailers(cluster)
    return cluster


@run_simulated
async def test_swapped_files_of_an_earlier_release_are_not_served_but_repaired():
    cluster = await start_without_trailers()
    swap_files(cluster, "compacted")
    with pytest.raises(UnavailableError):
        await cluster.check_updates(0, 1)
    await asyncio.sleep(60)
    await cluster.check_all_rounds(0)


@run_simulated
async def test_a_verified_file_of_an_earlier_release_gets_its_trailer():
    cluster = await start_without_trailers()
    await cluster.check_all_rounds(0)
    swap_files(cluster, "compacted")
    with pytest.raises(UnavailableError):
        await cluster.check_updates(0, 1)


@run_simulated
async def test_the_only_copies_are_served_again_after_they_are_swapped_back():
    cluster = await start_without_trailers(stripe_groups=((0,),))
    cluster.block_referee()
    for _ in range(2):
        swap_files(cluster, "compacted")
        await asyncio.sleep(20)
    await cluster.check_all_rounds(0)
