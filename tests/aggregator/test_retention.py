import asyncio

import pytest

from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.store.archived_rounds import ARCHIVE_BLOCK_BYTES
from tests.aggregator.cluster import Cluster, create_archive, run_simulated, select_round_keys


def list_block_keys(keys):
    return [key for key in select_round_keys(keys) if key.rpartition("/")[2].isdigit()]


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
    archive = create_archive()
    # The other members' scrubbers read the archive too.
    cluster = await Cluster(archive=archive, scrub_interval_ms=10**6).start()
    await cluster.run_rounds(5, is_finalized=True)
    await cluster.wait_until_archived()
    cluster.crash_node(1)
    cluster.disks[1].wipe()
    archive.read_keys.clear()
    cluster.start_node(1)
    await cluster.wait_until_archived()
    # Each start asks whether the round after the last final one exists.
    assert all("/0000000006/" in key for key in select_round_keys(archive.read_keys))
    assert len(list_block_keys(archive.written_keys)) == len(list_block_keys(archive.objects)) == 5
    for index in cluster.indexes:
        await cluster.check_all_rounds(index)
    await cluster.check_updates(0, 2, offset=7, max_bytes=100)


@run_simulated
async def test_a_lost_state_is_copied_instead_of_replayed_from_the_archive():
    # The scrubbers' reads would count as a replay.
    cluster = await Cluster(archive=create_archive(), scrub_interval_ms=10**6).start()
    await cluster.run_rounds(3, is_finalized=True)
    await cluster.wait_until_archived()
    cluster.crash_node(1)
    for name in cluster.list_files(1, "snapshots/"):
        cluster.disks[1].delete_file(name)
    cluster.archive.read_keys.clear()
    cluster.start_node(1)
    await cluster.wait_until_ready()
    assert all("/0000000004/" in key for key in cluster.archive.read_keys)  # As in every start.


@run_simulated
async def test_other_members_upload_for_a_dead_one():
    cluster = await Cluster(archive=create_archive()).start()
    cluster.crash_node(1)
    await cluster.run_rounds(3, is_finalized=True)
    await cluster.wait_until_archived()
    assert len(list_block_keys(cluster.archive.written_keys)) == 3


@run_simulated
async def test_local_copies_stay_until_the_archive_is_verified():
    archive = create_archive()
    archive.corrupts_writes = True
    cluster = await Cluster(archive=archive).start()
    await cluster.run_rounds(2, is_finalized=True)
    await asyncio.sleep(5)
    assert archive.objects
    assert [cluster.count_local_rounds(index) for index in range(3)] == [2, 2, 2]
    archive.corrupts_writes = False
    await cluster.wait_until_archived()
    await cluster.check_all_rounds(0)


@run_simulated
async def test_a_damaged_archive_object_is_not_served():
    cluster = await Cluster(archive=create_archive()).start()
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_until_archived()
    [key] = list_block_keys(cluster.archive.objects)
    cluster.archive.objects[key] = bytes(len(cluster.archive.objects[key]))
    with pytest.raises(UnavailableError):
        await cluster.check_updates(0, 1)


def wipe_group(cluster):
    cluster.restart_nodes(wiped_indexes=cluster.indexes)


def damage_result_files(cluster):
    for index in cluster.indexes:
        for name in cluster.list_files(index, ".result"):
            cluster.disks[index].flip_bit(name, offset=0)


@pytest.mark.parametrize("group", [(0,), (0, 1, 2)])
@pytest.mark.parametrize("lose_data", [wipe_group, damage_result_files])
@run_simulated
async def test_rounds_that_every_member_lost_are_recovered_from_the_archive(lose_data, group):
    cluster = await Cluster(stripe_groups=(group,), archive=create_archive()).start()
    await cluster.run_rounds(3, is_finalized=True)
    await cluster.wait_until_archived()
    lose_data(cluster)
    await asyncio.sleep(2 * cluster.settings.scrub_interval_ms / 1000)
    await cluster.wait_until_ready()
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_until_archived()
    for index in cluster.indexes:
        await cluster.check_all_rounds(index)


@run_simulated
async def test_a_delta_that_is_larger_than_a_block_is_archived_and_recovered():
    cluster = await Cluster(
        1, ARCHIVE_BLOCK_BYTES + 1, stripe_groups=((0,),), archive=create_archive()
    ).start()
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_until_archived()
    assert max(map(len, cluster.archive.objects.values())) > ARCHIVE_BLOCK_BYTES + 1
    wipe_group(cluster)
    await cluster.wait_until_ready()
    await cluster.wait_for_history()
    await cluster.check_all_rounds(0)


@pytest.mark.parametrize("object_name", ["index", "delta-"])
@run_simulated
async def test_a_damaged_archive_object_is_not_recovered(object_name):
    cluster = await Cluster(archive=create_archive()).start()
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_until_archived()
    objects = cluster.archive.objects
    [(key, data)] = [item for item in objects.items() if object_name in item[0]]
    objects[key] = data[:-1] + bytes([data[-1] ^ 1])
    cluster.network.block([f"aggregator-{index}" for index in cluster.indexes], ["referee-0"])
    wipe_group(cluster)
    await asyncio.sleep(30)
    await cluster.wait_for_history()
    # It is derived again from the archived updates, and replaces the damaged one.
    assert objects[key] == data
    await cluster.check_all_rounds(0)
