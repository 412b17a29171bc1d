"""An archive that cannot return single objects, limits its rate, or disagrees with a disk."""

import asyncio
import itertools
from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from roundledger.protocol.api.nodes import REEXECUTE_STRIPE
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.protocol.rpc import Service
from roundledger.server.aggregator.repair import archive_checks, archiver, compaction
from roundledger.server.aggregator.store import archived_rounds
from roundledger.server.aggregator.store.archive import (
    BrokenObjectError,
    ColdObjectError,
    VersionsKeptError,
)
from roundledger.server.aggregator.store.final_index import FinalIndex, Location
from roundledger.server.aggregator.store.records import Extent
from roundledger.storage.snapshot import write_snapshot
from tests.aggregator.cluster import Cluster, create_archive, run_simulated, select_round_keys
from tests.simulation.loop import wait_until


def fail_reads(archive, keys, error_type=BrokenObjectError):
    """Keep the objects' metadata, and fail their reads until they are written again."""
    read_object, inspect_object, write_object = (
        archive.read_object,
        archive.inspect_object,
        archive.write_object,
    )

    async def read_or_fail(read, key, *arguments):
        value = await read(key, *arguments)
        if key in keys:
            raise error_type("the read has failed")
        return value

    async def write_and_heal(key, data):
        await write_object(key, data)
        keys.discard(key)

    archive.read_object = lambda *arguments: read_or_fail(read_object, *arguments)
    archive.inspect_object = lambda key: read_or_fail(inspect_object, key)
    archive.write_object = write_and_heal


def reduce_block_size(monkeypatch, byte_count):
    for module in archived_rounds, archive_checks, archiver, compaction:
        monkeypatch.setattr(module, "ARCHIVE_BLOCK_BYTES", byte_count, raising=False)


def refuse_reexecutions(cluster, host_indexes):
    """Make the updates of `host_indexes` fakes, and return the list of all requested headers."""
    requested = []

    async def reexecute_stripe(request):
        requested.append(request.header)
        if request.header.body.slot.host_index in host_indexes:
            raise InvalidRequestError("the executor signed a false header")
        return await cluster._reexecute_stripe(request)

    referee = Service(lambda: cluster.state.position)
    referee.bind(REEXECUTE_STRIPE, reexecute_stripe)
    cluster.network.attach("referee-0", referee)
    return requested


def sum_metric(cluster, name):
    return sum(cluster.get_metric(index, name) for index in cluster.nodes)


@pytest.mark.parametrize("object_name", ["000000", "index", "delta-"])
@run_simulated
async def test_an_object_that_stays_unreadable_is_restored(object_name):
    archive = create_archive()
    cluster = await Cluster(archive=archive).start()
    await cluster.run_rounds(3, is_finalized=True)
    await cluster.wait_until_archived()
    keys = {key for key in archive.objects if f"/0000000002/{object_name}" in key}
    fail_reads(archive, keys)
    await asyncio.sleep(120)
    assert not keys
    await cluster.wait_until_archived()
    for index in cluster.indexes:
        await cluster.check_all_rounds(index)


@pytest.mark.parametrize(
    ("error_type", "code"),
    [(ColdObjectError, "archive_cold"), (UnavailableError, "archive_unavailable")],
)
@run_simulated
async def test_an_object_that_the_store_refuses_is_not_lost(error_type, code):
    archive = create_archive()
    cluster = await Cluster(archive=archive).start()
    await cluster.run_rounds(2, is_finalized=True)
    await cluster.wait_until_archived()
    refused_keys = {key for key in archive.objects if "/stripe-" in key}
    fail_reads(archive, keys := set(refused_keys), error_type)
    await cluster.run_rounds(2, is_finalized=True)
    await asyncio.sleep(300)
    await cluster.wait_until_archived()
    assert keys == refused_keys
    assert not sum_metric(cluster, "archive_lost_objects_total")
    assert not sum_metric(cluster, "reexecuted_updates_total")
    assert code in cluster.list_problems(0)
    keys.clear()
    await asyncio.sleep(60)
    assert not cluster.list_problems(0)
    await cluster.check_all_rounds(0)


@run_simulated
async def test_versions_that_a_bucket_keeps_are_reported_and_delay_nothing():
    cluster = await Cluster(8, archive=create_archive(), retention_rounds=1).start()
    delete_object = cluster.archive.delete_object

    async def keep_versions(key):
        await delete_object(key)
        raise VersionsKeptError("the versions are locked")

    cluster.archive.delete_object = keep_versions
    await cluster.run_rounds(2, is_finalized=True)
    await cluster.wait_until_archived()
    summary, *others = cluster.replica.round_replies[1]
    cluster.replica.round_replies[1] = replace(summary, reexecuted_count=8), *others
    cluster.restart_nodes()
    await asyncio.sleep(60)
    assert {*itertools.chain(*map(cluster.list_problems, cluster.nodes))} == {
        "archive_keeps_versions"
    }
    assert not sum_metric(cluster, "unarchived_final_rounds")


@pytest.mark.parametrize("accepts_writes", [False, True])
@run_simulated
async def test_an_outage_is_not_a_loss(accepts_writes):
    archive = create_archive()
    cluster = await Cluster(archive=archive).start()
    await cluster.run_rounds(2, is_finalized=True)
    await cluster.wait_until_archived()

    async def fail_read(*_):
        raise BrokenObjectError("the data servers are down")

    if accepts_writes:
        archive.read_object = archive.inspect_object = fail_read
        await asyncio.sleep(120)
    else:
        with archive.fail_requests(Random(1)):
            await asyncio.sleep(120)
    assert not sum_metric(cluster, "archive_lost_objects_total")
    assert not sum_metric(cluster, "reexecuted_updates_total")


@run_simulated
async def test_recent_objects_that_became_unreadable_are_uploaded_again():
    archive = create_archive()
    cluster = await Cluster(archive=archive).start()
    cluster.block_referee()
    await cluster.run_rounds(1, is_finalized=True)
    await wait_until(lambda: any(key.endswith("index") for key in archive.objects))
    fail_reads(archive, keys := set(archive.objects))
    await cluster.run_rounds(5, is_finalized=True)
    await asyncio.sleep(120)
    assert not keys and not any(map(cluster.count_local_rounds, cluster.indexes))


async def lose_recent_rounds(round_count):
    """Return a cluster whose archive cannot return any object, and those objects' keys."""
    archive = create_archive()
    cluster = await Cluster(archive=archive, archive_durability_ms=15_000).start()
    await cluster.run_rounds(round_count, is_finalized=True)
    await wait_until(lambda: sum(key.endswith("index") for key in archive.objects) == round_count)
    assert all(cluster.count_local_rounds(index) == round_count for index in cluster.indexes)
    fail_reads(archive, keys := set(select_round_keys(archive.objects)))
    archive.written_keys.clear()
    return cluster, keys


@run_simulated
async def test_one_member_replaces_an_unreadable_object_for_all():
    cluster, _ = await lose_recent_rounds(3)
    await asyncio.sleep(300)
    counts = Counter(key for key in cluster.archive.written_keys if key.endswith("index"))
    assert list(counts.values()) == [1, 1, 1]
    assert not any(map(cluster.count_local_rounds, cluster.indexes))


@run_simulated
async def test_unreadable_objects_do_not_each_wait_for_a_backoff(monkeypatch):
    reduce_block_size(monkeypatch, 8)
    cluster, keys = await lose_recent_rounds(3)
    assert len(keys) > 100
    await asyncio.sleep(90)
    assert not keys and not any(map(cluster.count_local_rounds, cluster.indexes))


@run_simulated
async def test_a_round_that_cannot_be_written_blocks_no_other():
    archive = create_archive()
    cluster = await Cluster(stripe_groups=((0,),), archive=archive).start()
    write_object = archive.write_object

    async def refuse_first_round(key, data):
        if "/0000000001/" in key:
            raise UnavailableError("the object is locked")
        await write_object(key, data)

    archive.write_object = refuse_first_round
    await cluster.run_rounds(4, is_finalized=True)
    await asyncio.sleep(120)
    assert cluster.count_local_rounds(0) == 1


@pytest.mark.parametrize("seed", [0, 2, 6])
@run_simulated
async def test_a_round_with_more_objects_than_the_burst_of_a_rate_limit_is_archived(
    monkeypatch, seed
):
    reduce_block_size(monkeypatch, 8)
    archive, loop = create_archive(), asyncio.get_running_loop()
    wait_for_reply, request_times = archive._wait_for_reply, []

    async def limit_rate():
        await wait_for_reply()
        if len(request_times) >= 10 and loop.time() - request_times[-10] < 1:
            raise UnavailableError("SlowDown")
        request_times.append(loop.time())

    archive._wait_for_reply = limit_rate
    cluster = await Cluster(archive=archive, scrub_interval_ms=10**6).start()
    await cluster.run_rounds(1, is_finalized=True)
    await asyncio.sleep(120)
    assert len(archive.objects) > 30
    assert not any(map(cluster.count_local_rounds, cluster.indexes))
    await cluster.check_updates(0, 1)


@run_simulated
async def test_a_lost_block_is_restored_beside_a_fake(monkeypatch):
    reduce_block_size(monkeypatch, 100)
    cluster = await Cluster(archive=create_archive(), scrub_interval_ms=10**6).start()
    requested = refuse_reexecutions(cluster, {0})
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_until_archived()
    [key] = [key for key in cluster.archive.objects if key.endswith("/000001")]
    del cluster.archive.objects[key]
    with pytest.raises(UnavailableError):
        await cluster.check_updates(0, 1)
    await asyncio.sleep(30)
    assert {header.body.slot.host_index for header in requested} == {1, 2, 3}
    assert key in cluster.archive.objects
    await cluster.check_updates(1, 1)


@pytest.mark.parametrize(("host_count", "keep_backups"), [(4, False), (8, True)])
@run_simulated
async def test_lost_fakes_are_reported_and_cost_no_further_executions(host_count, keep_backups):
    cluster = await Cluster(host_count, archive=create_archive(), keep_backups=keep_backups).start()
    requested = refuse_reexecutions(cluster, {0, 1})
    await cluster.run_rounds(2, is_finalized=True)
    await cluster.wait_until_archived()
    for key in [key for key in cluster.archive.objects if key.endswith("/000000")]:
        del cluster.archive.objects[key]
    await asyncio.sleep(40)
    requested.clear()
    await asyncio.sleep(40)
    assert not requested
    assert "final_round_incomplete" in cluster.list_problems(0)


@run_simulated
async def test_updates_with_the_right_sum_do_not_replace_the_archived_ones():
    cluster = await Cluster(archive=create_archive()).start()
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_until_archived()
    expected, history = dict(cluster.archive.objects), cluster.nodes[1].members[0].store.history
    headers = cluster.replica.round_replies[1][1]
    data = b"".join(cluster.payloads[item.body.update_digest][0] for item in headers[::-1])
    write_snapshot(cluster.disks[1], history.format_name(1, Location.COMPACTED), data)
    commit, result = (await history.read_index(1)).commit, await history.read_result(1)
    extents = (Extent(0, len(data)),)
    await history.write_result(FinalIndex(commit, Location.COMPACTED, extents), result)
    cluster.restart_nodes()
    await asyncio.sleep(60)
    assert cluster.archive.objects == expected
    assert "archive_conflict" in cluster.list_problems(1)


@pytest.mark.parametrize("step_seconds", [0.09, 0.4])
@run_simulated
async def test_many_short_clock_steps_do_not_shorten_the_wait_for_durability(step_seconds):
    archive, durability_ms = create_archive(), 10_000
    cluster = await Cluster(archive=archive, archive_durability_ms=durability_ms).start()
    await cluster.run_rounds(1, is_finalized=True)
    await wait_until(lambda: any(key.endswith("index") for key in archive.objects))
    loop = asyncio.get_running_loop()
    written_seconds = loop.get_true_time()
    while all(map(cluster.count_local_rounds, cluster.indexes)):
        await asyncio.sleep(step_seconds / 2)
        for process in cluster.processes.values():
            loop.step_monotonic_clock(process, step_seconds)
    assert loop.get_true_time() - written_seconds >= durability_ms / 1000


@pytest.mark.parametrize("retention_rounds", [None, 1])
@run_simulated
async def test_a_round_that_the_archive_returns_again_is_restored(retention_rounds):
    archive = create_archive()
    cluster = await Cluster(8, archive=archive, retention_rounds=retention_rounds).start()
    refuse_reexecutions(cluster, {0})
    await cluster.run_rounds(1)
    summary, *rest = cluster.replica.round_replies[1]
    cluster.replica.round_replies[1] = replace(summary, reexecuted_count=8), *rest
    await cluster.run_rounds(1, is_finalized=True)
    await asyncio.sleep(20)
    fail_reads(archive, keys := {key for key in archive.objects if "/0000000001/" in key})
    cluster.restart_nodes(wiped_indexes=cluster.indexes)
    await asyncio.sleep(90)
    assert sum_metric(cluster, "reexecuted_updates_total")
    keys.clear()
    await asyncio.sleep(30)
    assert all(node.is_ready() for node in cluster.nodes.values())


@pytest.mark.parametrize("absent_indexes", [(), (2,)])
@pytest.mark.parametrize("retention_rounds", [None, 1])
@pytest.mark.parametrize("lost_names", [("delta-",), ("delta-", "000000", "sum-")])
@run_simulated
async def test_a_lost_group_derives_deltas_that_the_archive_lacks(
    lost_names, retention_rounds, absent_indexes
):
    archive = create_archive()
    cluster = await Cluster(8, archive=archive, retention_rounds=retention_rounds).start()
    await cluster.run_rounds(3)
    for number, (summary, *rest) in cluster.replica.round_replies.items():
        cluster.replica.round_replies[number] = replace(summary, reexecuted_count=8), *rest
    await cluster.finalize_rounds()
    await asyncio.sleep(20)
    cluster.restart_nodes(wiped_indexes=cluster.indexes)
    for index in absent_indexes:
        cluster.crash_node(index)
    for key in [key for key in archive.objects if key.rpartition("/")[2].startswith(lost_names)]:
        del archive.objects[key]
    await asyncio.sleep(120)
    for index in cluster.nodes:
        assert not cluster.get_metric(index, "incomplete_final_rounds")
        await cluster.check_objects(index, cluster.replica.round_replies[2][0].commit)
    assert sum("/delta-" in key for key in archive.objects) == 3
    assert bool(sum_metric(cluster, "reexecuted_updates_total")) == (len(lost_names) > 1)


@pytest.mark.parametrize(
    "lost_names", [("index",), ("delta-", "000002"), ("index", "delta-", "000002")]
)
@run_simulated
async def test_a_lost_group_uses_the_block_that_holds_a_fake(monkeypatch, lost_names):
    reduce_block_size(monkeypatch, 100)
    archive = create_archive()
    cluster = await Cluster(archive=archive).start()
    refuse_reexecutions(cluster, {0})
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_until_archived()
    expected = dict(archive.objects)
    cluster.restart_nodes(wiped_indexes=cluster.indexes)
    for key in [key for key in archive.objects if key.rpartition("/")[2].startswith(lost_names)]:
        del archive.objects[key]
    await asyncio.sleep(120)
    assert archive.objects == expected
    await cluster.check_all_rounds(0)


@run_simulated
async def test_wrong_blocks_without_an_index_do_not_prevent_reexecution():
    archive = create_archive()
    cluster = await Cluster(stripe_groups=((0,),), archive=archive).start()
    await cluster.run_rounds(2, is_finalized=True)
    await cluster.wait_until_archived()
    first, second = sorted(key for key in archive.objects if key.endswith("/000000"))
    await archive.write_object(first, archive.objects[second])
    cluster.restart_nodes(wiped_indexes=cluster.indexes)
    del archive.objects[first.removesuffix("000000") + "index"]
    await asyncio.sleep(60)
    await cluster.check_all_rounds(0)


@run_simulated
async def test_a_loss_is_found_although_the_store_refuses_most_writes():
    archive = create_archive()
    cluster = await Cluster(stripe_groups=((0,),), archive=archive).start()
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_until_archived()
    fail_reads(archive, keys := {key for key in archive.objects if key.endswith("/000000")})
    write_object, write_indexes = archive.write_object, itertools.count(1)

    async def accept_every_fourth_write(key, data):
        if next(write_indexes) % 4:
            raise UnavailableError("the volume is read only")
        await write_object(key, data)

    archive.write_object = accept_every_fourth_write
    await asyncio.sleep(90)
    assert not keys


@pytest.mark.parametrize("has_referee", [False, True])
@run_simulated
async def test_a_waiting_repair_does_not_download_the_intact_blocks_again(monkeypatch, has_referee):
    reduce_block_size(monkeypatch, 200)
    cluster = await Cluster(24, stripe_groups=((0,),), archive=create_archive()).start()
    refuse_reexecutions(cluster, {0, 1})
    if not has_referee:
        cluster.block_referee()
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_until_archived()
    [key] = [key for key in cluster.archive.objects if key.endswith("/000000")]
    block = cluster.archive.objects.pop(key)
    await asyncio.sleep(40)
    cluster.archive.read_keys.clear()
    await asyncio.sleep(60)
    assert sum(key.endswith("/000004") for key in cluster.archive.read_keys) == 0
    cluster.archive.objects[key] = block
    await asyncio.sleep(20)
    assert not cluster.list_problems(0)


@run_simulated
async def test_a_range_of_the_wrong_length_is_fetched_from_another_peer():
    cluster = await Cluster(archive=create_archive()).start()
    cluster.block_referee()
    downloads = cluster.nodes[2].members[0].downloads
    get_updates, requests = downloads.get_updates, []

    async def change_length(request):
        requests.append(request)
        reply = await get_updates(request)
        return replace(reply, data=reply.data[4:])

    downloads.get_updates = change_length
    with cluster.archive.fail_requests(Random(1)):
        await cluster.run_rounds(1, is_finalized=True)
        await cluster.wait_for_history()
        cluster.disks[0].delete_file(*cluster.list_files(0, "0000000001.uploads"))
        await asyncio.sleep(30)
        assert requests
        await cluster.check_updates(0, 1)


@pytest.mark.parametrize("is_referee_corrected", [False, True])
@run_simulated
async def test_a_refused_update_is_requested_once_more_after_its_recheck(is_referee_corrected):
    cluster = await Cluster(archive=create_archive(), keep_backups=False).start()
    requested = refuse_reexecutions(cluster, refused_indexes := {0, 1})
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_until_archived()
    cluster.archive.objects.clear()
    await asyncio.sleep(60)
    if is_referee_corrected:
        refused_indexes.clear()
    for node in cluster.nodes.values():
        node.state.audits.rechecked_hosts[1] = [0, 1]
    await asyncio.sleep(30)
    requested.clear()
    await asyncio.sleep(30)
    assert not requested
    assert bool(cluster.list_problems(0)) != is_referee_corrected
