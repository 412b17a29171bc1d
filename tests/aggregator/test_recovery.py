import asyncio

import pytest

from roundledger.protocol.api.nodes import REEXECUTE_STRIPE
from roundledger.protocol.encoding import encode
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.protocol.rpc import Service
from roundledger.server.aggregator.store.data_format import check_format
from roundledger.storage.snapshot import read_snapshot, write_snapshot
from roundledger.training.aggregation import StripeSum
from tests.aggregator.cluster import Cluster, create_archive, run_simulated
from tests.simulation.disk import MemoryDisk
from tests.simulation.loop import wait_until

# Headers are a negligible part of an upload segment at the second size, so it is not compacted.
PARAMETER_COUNTS = [64, 4000]


@pytest.mark.parametrize("cache_bytes", [1, 2**20])
@run_simulated
async def test_rollback_rederives_and_keeps_abandoned_bases(cache_bytes):
    cluster = await Cluster(host_count=12, cache_bytes=cache_bytes).start()
    await cluster.run_rounds(3, is_finalized=True)
    for offender_index in (0, 1):
        await cluster.run_rounds(3)
        cluster.replica.convict_participant(offender_index)
    await cluster.run_rounds(4, is_finalized=True)
    cluster.crash_node(2)
    cluster.disks[2].wipe()
    cluster.start_node(2)
    await cluster.wait_for_history()
    abandoned = [commit for rollback in cluster.state.rollbacks for commit in rollback.abandoned]
    assert len(abandoned) == 6
    for index in cluster.indexes:
        await cluster.check_all_rounds(index)
        for commit in abandoned:
            await cluster.check_objects(index, commit)


@run_simulated
async def test_a_reported_result_can_be_rebuilt_from_the_same_disk():
    cluster = await Cluster().start()
    await cluster.run_rounds(5, is_finalized=True)
    cluster.crash_node(0)
    cluster.disks[0].wipe()
    await cluster.fill_round()
    cluster.start_node(0)
    await cluster.close_round(vote_count=3)
    for index in cluster.indexes:
        cluster.crash_node(index)
    cluster.start_node(0)
    await cluster.wait_until_ready()
    await cluster.check_objects(0, cluster.state.head_commit)


@pytest.mark.parametrize("is_wiped", [False, True])
@run_simulated
async def test_every_disk_can_be_replaced_in_turn(is_wiped):
    cluster = await Cluster().start()
    await cluster.run_rounds(2)
    images = [{} if is_wiped else disk.copy_image() for disk in cluster.disks]
    await cluster.run_rounds(4, is_finalized=True)
    for index in cluster.indexes:
        await cluster.run_rounds(1)
        cluster.crash_node(index)
        cluster.disks[index].restore_image(images[index])
        cluster.start_node(index)
        await cluster.fill_round()
        await cluster.close_round(vote_count=3)
        await cluster.wait_for_history()
    await cluster.finalize_rounds()
    await cluster.wait_for_history()
    for index in cluster.indexes:
        await cluster.check_all_rounds(index)


@pytest.mark.parametrize("parameter_count", PARAMETER_COUNTS)
@run_simulated
async def test_damaged_updates_are_refused_and_repaired(parameter_count):
    cluster = await Cluster(30, parameter_count).start()
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.run_rounds(1)
    await cluster.wait_for_history()
    for name in cluster.list_files(0, ".uploads") + cluster.list_files(0, ".compacted"):
        cluster.disks[0].flip_bit(name, offset=500)
    for round_number in (1, 2):
        with pytest.raises(UnavailableError, match="damaged"):
            await cluster.check_updates(0, round_number)
    await asyncio.sleep(1)
    await cluster.check_all_rounds(0)
    for round_number in (1, 2):
        await cluster.check_updates(1, round_number, offset=101, max_bytes=5000)
        await cluster.check_updates(1, round_number, offset=10**9)


@run_simulated
async def test_the_scrubber_repairs_files_that_nobody_reads():
    cluster = await Cluster(host_count=20).start()
    await cluster.run_rounds(4, is_finalized=True)
    await cluster.run_rounds(1)
    await asyncio.sleep(1)
    for name in cluster.list_files(0, "stripe-0"):
        cluster.disks[0].flip_bit(name, offset=30)
    await asyncio.sleep(2 * cluster.settings.scrub_interval_ms / 1000)
    for index in cluster.indexes:
        cluster.crash_node(index)
    cluster.start_node(0)
    await cluster.wait_until_ready()
    await cluster.check_all_rounds(0)
    assert cluster.get_metric(0, "damaged_files_total") == 0


@run_simulated
async def test_bytes_that_no_member_has_are_reexecuted():
    cluster = await Cluster().start()
    await cluster.run_rounds(2)
    for index in cluster.indexes:
        cluster.crash_node(index)
        cluster.disks[index].wipe()
    await cluster.start()
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_for_history()
    assert sum(cluster.get_metric(i, "reexecuted_updates_total") for i in cluster.indexes) >= 8
    await cluster.check_all_rounds(1)


@run_simulated
async def test_lost_final_rounds_are_reexecuted_in_shares():
    cluster = await Cluster(host_count=30, cache_bytes=1).start()
    await cluster.run_rounds(4, is_finalized=True)
    for index in cluster.indexes:
        cluster.crash_node(index)
        cluster.disks[index].wipe()
    await cluster.start()
    await cluster.wait_for_history()
    counts = [cluster.get_metric(index, "reexecuted_updates_total") for index in cluster.indexes]
    assert 4 * 30 <= sum(counts) < 2 * 4 * 30
    for index in cluster.indexes:
        await cluster.check_all_rounds(index)


@run_simulated
async def test_a_lost_final_fake_is_reexecuted_once_and_awaits_an_old_disk(caplog):
    cluster = await Cluster(host_count=1).start()
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_for_history()
    image = cluster.disks[0].copy_image()
    referee, requests = Service(lambda: cluster.state.position), []

    async def refuse_request(request):
        requests.append(request)
        raise InvalidRequestError("executor 0 signed a false header")

    referee.bind(REEXECUTE_STRIPE, refuse_request)
    cluster.network.attach("referee-0", referee)
    for index in cluster.indexes:
        cluster.crash_node(index)
        cluster.disks[index].wipe()
        cluster.start_node(index)
    await asyncio.sleep(30)
    assert len(requests) == len(cluster.indexes)
    assert "the final update of host_index=0 is false" in caplog.text
    cluster.crash_node(0)
    cluster.disks[0].restore_image(image)
    cluster.start_node(0)
    await cluster.wait_for_history()
    await cluster.run_rounds(1)
    await cluster.check_all_rounds(1)


@run_simulated
async def test_the_only_copy_of_a_delta_is_derived_again():
    cluster = await Cluster(stripe_groups=((0,),), cache_bytes=1).start()
    await cluster.run_rounds(3)
    cluster.disks[0].flip_bit(cluster.list_files(0, "open/")[1], offset=-1)
    await wait_until(lambda: cluster.get_metric(0, "damaged_files_total"))
    await asyncio.sleep(1)
    await cluster.check_all_rounds(0)


@run_simulated
async def test_a_full_disk_is_reported_and_confirms_nothing():
    cluster = await Cluster().start()
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_for_history()
    cluster.disks[0].capacity_bytes = cluster.disks[0].get_used_bytes()
    await cluster.run_rounds(2)
    await asyncio.sleep(1)
    assert [cluster.replica.reports[i].has_disk_space for i in range(3)] == [False, True, True]
    assert cluster.replica.reports[0].stripes[0].held_seal_indexes == ()
    cluster.disks[0].capacity_bytes = 2**30
    await cluster.fill_round()
    await cluster.close_round(vote_count=3)
    await wait_until(lambda: len(cluster.replica.reports[0].stripes[0].held_seal_indexes) == 3)


@run_simulated
async def test_a_result_that_differs_from_the_commit_is_rebuilt(monkeypatch):
    cluster = await Cluster().start()
    cluster.crash_node(0)
    await cluster.fill_round()
    cluster.replica.seal_round()
    await asyncio.sleep(1)
    [expected] = cluster.replica.reports[1].stripes[0].seal_results
    with monkeypatch.context() as patch:
        patch.setattr(StripeSum, "add_payloads", lambda *_: None)
        cluster.start_node(0)
        await asyncio.sleep(1)
    assert cluster.replica.reports[0].stripes[0].seal_results not in ((), (expected,))
    cluster.replica.commit_round((expected.result,))
    await cluster.check_all_rounds(0)
    assert cluster.get_metric(0, "result_mismatches_total") == 1


def test_a_directory_of_version_1_is_relabelled_and_a_later_one_is_refused():
    disk = MemoryDisk()
    write_snapshot(disk, "format", encode([1]))
    check_format(disk)
    assert read_snapshot(disk, "format") == encode([4])
    write_snapshot(disk, "format", encode([5]))
    with pytest.raises(ConfigurationError, match="format version 5; this release"):
        check_format(disk)


@run_simulated
async def test_a_snapshot_of_a_lost_history_does_not_displace_the_final_one():
    cluster = await Cluster(archive=create_archive()).start()
    await cluster.run_rounds(1, is_finalized=True)
    await asyncio.sleep(1)
    cluster.crash_node(0)
    # The replicas were restored from before this commit of round 2.
    write_snapshot(cluster.disks[0], "stripe-0/snapshots/0000000002-999.state", b"lost")
    cluster.start_node(0)
    await cluster.wait_until_ready()
    await cluster.run_rounds(1, is_finalized=True)
    await asyncio.sleep(1)
    states = cluster.nodes[0].members[0].states
    assert await states.load_snapshot(states.list_snapshots()[0])
