"""An archive that loses power, loses objects or does not answer."""

import asyncio
from random import Random

import pytest

from roundledger.concurrency import TaskScope
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.repair import archiver
from roundledger.server.aggregator.tasks import BackoffError
from tests.aggregator.cluster import Cluster, create_archive, run_simulated, select_round_keys
from tests.aggregator.test_selective_rollback import SELECTIVE
from tests.simulation.loop import wait_until


@run_simulated
async def test_a_power_cut_of_the_archive_and_all_members_loses_nothing():
    archive = create_archive()
    cluster = await Cluster(archive=archive).start()
    cluster.block_referee()
    await cluster.run_rounds(1, is_finalized=True)
    await wait_until(lambda: any(key.endswith("index") for key in archive.objects))
    # Every member has seen the objects by then.
    await asyncio.sleep(0.9 * cluster.settings.archive_durability_ms / 1000)
    archive.objects.clear()
    cluster.restart_nodes()
    await cluster.wait_until_archived()
    await cluster.check_all_rounds(0)


@run_simulated
async def test_an_object_that_was_written_again_must_prove_durable_again():
    archive = create_archive()
    cluster = await Cluster(archive=archive, archive_durability_ms=10_000).start()
    await cluster.run_rounds(1, is_finalized=True)
    await asyncio.sleep(8)
    [key] = [key for key in archive.objects if key.endswith("/000000")]
    await archive.write_object(key, archive.objects.pop(key))
    await asyncio.sleep(9)
    assert list(map(cluster.count_local_rounds, cluster.indexes)) == [1, 1, 1]
    await cluster.wait_until_archived()


@run_simulated
async def test_a_clock_step_does_not_shorten_the_wait_for_durability(monkeypatch):
    cluster = await Cluster(archive=create_archive(), archive_durability_ms=10_000).start()
    await cluster.run_rounds(1, is_finalized=True)
    await asyncio.sleep(4)
    get_monotonic_ms = archiver.get_monotonic_ms
    monkeypatch.setattr(archiver, "get_monotonic_ms", lambda: get_monotonic_ms() + 3_600_000)
    await asyncio.sleep(4)
    assert list(map(cluster.count_local_rounds, cluster.indexes)) == [1, 1, 1]
    await cluster.wait_until_archived()


@run_simulated
async def test_a_short_clock_step_does_not_shorten_the_wait_for_durability():
    archive, durability_ms = create_archive(), 2_000
    cluster = await Cluster(archive=archive, archive_durability_ms=durability_ms).start()
    await cluster.run_rounds(1, is_finalized=True)
    await wait_until(lambda: any(key.endswith("index") for key in archive.objects))
    loop = asyncio.get_running_loop()
    written_seconds = loop.get_true_time()
    await asyncio.sleep(0.1)
    for index in cluster.indexes:
        loop.step_monotonic_clock(cluster.processes[index], 1.3)
    await wait_until(lambda: 0 in map(cluster.count_local_rounds, cluster.indexes))
    assert loop.get_true_time() - written_seconds >= durability_ms / 1000


@pytest.mark.parametrize("is_damaged", [False, True])
@pytest.mark.parametrize("object_name", ["000000", "index", "delta-"])
@run_simulated
async def test_a_lost_object_of_an_old_round_is_found_and_restored(object_name, is_damaged):
    archive = create_archive()
    cluster = await Cluster(archive=archive).start()
    await cluster.run_rounds(3, is_finalized=True)
    await cluster.wait_until_archived()
    expected = dict(archive.objects)
    [key] = [key for key in expected if f"/0000000002/{object_name}" in key]
    del archive.objects[key]
    if is_damaged:
        archive.objects[key] = bytes([expected[key][0] ^ 1]) + expected[key][1:]
    await wait_until(lambda: archive.objects == expected, interval_ms=100)
    assert any(cluster.get_metric(index, "archive_lost_objects_total") for index in cluster.indexes)
    await cluster.wait_until_archived()
    for index in cluster.indexes:
        await cluster.check_all_rounds(index)


# With 12 hosts, the rounds' sums are stored.
@pytest.mark.parametrize("host_count", [3, 12])
@run_simulated
async def test_a_rollback_needs_no_archive(host_count):
    archive = create_archive()
    cluster = await Cluster(host_count, archive=archive, cache_bytes=1).start()
    await cluster.run_rounds(3)
    for _ in range(4):
        await cluster.run_rounds(1)
        await cluster.finalize_oldest_round()
        await asyncio.sleep(4)
    assert cluster.nodes[0].members[0].states.get_snapshot_round() > cluster.state.final_round
    with archive.fail_requests(Random(1)):
        cluster.replica.convict_participant(0)
        await cluster.run_rounds(4, is_finalized=True)
        await wait_until(lambda: "archive_unavailable" in cluster.list_problems(0))
    await cluster.wait_until_archived()
    assert not cluster.list_problems(0)


@run_simulated
async def test_a_store_that_hangs_is_reported_at_its_first_timeout():
    archive, timeout_seconds = create_archive(), 30
    cluster = await Cluster(archive=archive).start()

    async def raise_after_timeout():
        await asyncio.sleep(timeout_seconds)
        raise UnavailableError("the archive does not answer")

    archive._wait_for_reply = raise_after_timeout
    await cluster.run_rounds(1, is_finalized=True)
    await asyncio.sleep(1.5 * timeout_seconds)
    assert "archive_unavailable" in cluster.list_problems(0)


@run_simulated
async def test_no_block_is_read_back_and_a_failing_store_is_asked_rarely():
    archive = create_archive()
    cluster = await Cluster(archive=archive, scrub_interval_ms=10**6).start()
    with archive.fail_requests(Random(1)):
        await cluster.run_rounds(2, is_finalized=True)
        await asyncio.sleep(30)
    assert 3 <= cluster.get_metric(0, "archive_failures_total") <= 15
    await cluster.wait_until_archived()
    assert all(key.endswith("index") for key in select_round_keys(archive.read_keys))


@run_simulated
async def test_a_slow_upload_delays_no_deletion_and_is_not_repeated():
    archive = create_archive()
    cluster = await Cluster(archive=archive).start()
    write_object = archive.write_object

    async def write_later_blocks_slowly(key, data):
        await asyncio.sleep(12 * key.endswith(("2/000000", "3/000000")))
        await write_object(key, data)

    archive.write_object = write_later_blocks_slowly
    await cluster.run_rounds(3, is_finalized=True)
    await asyncio.sleep(6)
    assert list(map(cluster.count_local_rounds, cluster.indexes)) == [2, 2, 2]
    await cluster.wait_until_archived()
    assert sum(key.endswith("/000000") for key in archive.written_keys) == 3


@pytest.mark.parametrize("has_rollback", [False, True])
@run_simulated
async def test_a_store_that_hangs_delays_no_copy_from_the_group(has_rollback):
    cluster = await Cluster(archive=create_archive(), policy=SELECTIVE).start()
    cluster.archive._wait_for_reply = asyncio.Event().wait
    cluster.network.partition(["aggregator-0"], ["aggregator-1", "aggregator-2"])
    cluster.crash_node(0)
    await cluster.run_rounds(1)
    if has_rollback:
        cluster.replica.convict_participant(0)
        await cluster.close_round()
    cluster.start_node(0)
    await asyncio.sleep(20)
    cluster.network.heal()
    await asyncio.sleep(20)
    assert not cluster.get_metric(0, "incomplete_final_rounds")


@run_simulated
async def test_reads_that_hang_in_the_archive_delay_none_from_the_disk():
    cluster = await Cluster(archive=create_archive(), scrub_interval_ms=10**7).start()
    await cluster.run_rounds(4, is_finalized=True)
    await cluster.wait_until_archived()
    cluster.archive._failure_delays_ms.append(30_000)
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_for_history()
    async with TaskScope() as scope:
        for round_number in range(1, 5):
            scope.create_task(cluster.check_updates(0, round_number))
        await asyncio.sleep(1)
        await asyncio.wait_for(cluster.check_updates(0, 5), 2)


@run_simulated
async def test_a_hanging_probe_does_not_consume_the_backoff():
    """Otherwise a repair's every attempt hangs, and the other rounds never get their turn."""
    cluster = await Cluster(archive=create_archive()).start()
    archive = cluster.nodes[0].members[0].store.archive
    cluster.archive._failure_delays_ms.append(30_000)
    with pytest.raises(UnavailableError):
        await archive.find_index(1)
    with pytest.raises(BackoffError):
        await archive.find_index(1)
