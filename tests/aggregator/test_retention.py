import asyncio

import pytest

from roundledger.protocol.replies import UnavailableError
from tests.aggregator.cluster import Cluster, MemoryArchive, run_simulated
from tests.simulation.loop import wait_until


async def wait_until_archived(cluster):
    await cluster.wait_for_history()
    await wait_until(
        lambda: not any(cluster.list_files(index, ".compacted") for index in cluster.nodes),
        interval_ms=100,
    )


@pytest.mark.parametrize(("parameter_count", "suffix"), [(254, ".compacted"), (4000, ".uploads")])
@run_simulated
async def test_final_rounds_take_little_more_than_their_payloads(parameter_count, suffix):
    cluster = await Cluster(60, parameter_count).start()
    await cluster.run_rounds(8, is_finalized=True)
    await asyncio.sleep(1)
    payload_bytes = sum(len(payloads[0]) for payloads in cluster.payloads.values())
    for index in cluster.indexes:
        assert payload_bytes < cluster.disks[index].get_used_bytes() < 1.12 * payload_bytes
        assert len(cluster.list_files(index, suffix)) == 8
        assert len(cluster.list_files(index, "snapshots/")) == 1
        assert cluster.get_metric(index, "damaged_files_total") == 0


@run_simulated
async def test_each_round_is_archived_once_and_stays_readable():
    archive = MemoryArchive()
    cluster = await Cluster(archive=archive).start()
    await cluster.run_rounds(5, is_finalized=True)
    await wait_until_archived(cluster)
    cluster.crash_node(1)
    cluster.disks[1].wipe()
    archive.read_keys.clear()
    cluster.start_node(1)
    await wait_until_archived(cluster)
    assert not archive.read_keys
    assert len(archive.written_keys) == len(archive.objects) == 5
    for index in cluster.indexes:
        await cluster.check_all_rounds(index)
    await cluster.check_updates(0, 2, offset=7, max_bytes=100)


@run_simulated
async def test_a_lost_state_is_copied_instead_of_replayed_from_the_archive():
    cluster = await Cluster(archive=MemoryArchive()).start()
    await cluster.run_rounds(3, is_finalized=True)
    await wait_until_archived(cluster)
    cluster.crash_node(1)
    for name in cluster.list_files(1, "snapshots/"):
        cluster.disks[1].delete_file(name)
    cluster.archive.read_keys.clear()
    cluster.start_node(1)
    await cluster.wait_until_ready()
    assert not cluster.archive.read_keys


@run_simulated
async def test_other_members_upload_for_a_dead_one():
    cluster = await Cluster(archive=MemoryArchive()).start()
    cluster.crash_node(1)
    await cluster.run_rounds(3, is_finalized=True)
    await wait_until_archived(cluster)
    assert len(cluster.archive.written_keys) == 3


@run_simulated
async def test_local_copies_stay_until_the_archive_is_verified():
    archive = MemoryArchive()
    archive.corrupts_writes = True
    cluster = await Cluster(archive=archive).start()
    await cluster.run_rounds(2, is_finalized=True)
    await asyncio.sleep(5)
    assert archive.objects
    assert [len(cluster.list_files(index, ".compacted")) for index in range(3)] == [2, 2, 2]
    archive.corrupts_writes = False
    await wait_until_archived(cluster)
    await cluster.check_all_rounds(0)


@run_simulated
async def test_a_damaged_archive_object_is_not_served():
    cluster = await Cluster(archive=MemoryArchive()).start()
    await cluster.run_rounds(1, is_finalized=True)
    await wait_until_archived(cluster)
    [(key, data)] = cluster.archive.objects.items()
    cluster.archive.objects[key] = bytes(len(data))
    with pytest.raises(UnavailableError):
        await cluster.check_updates(0, 1)
