"""The archive alone gives the ledger, the latest certificate and its checkpoint."""

import asyncio
from functools import partial
from random import Random

import pytest

from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.server.aggregator.repair import recovery_copies
from roundledger.server.aggregator.store import recovery_archive
from roundledger.server.aggregator.store.recovery_archive import RecoveryArchive
from roundledger.training.aggregation import StripeState
from roundledger.training.program import create_initial_stripe
from roundledger.training.registry import load_program
from tests.aggregator.cluster import Cluster, ScriptedReplica, create_archive, run_simulated

WINDOW_ROUND_COUNT = 3


@pytest.fixture(autouse=True)
def reduce_limits(monkeypatch):
    for module in recovery_archive, recovery_copies:
        monkeypatch.setattr(module, "SPAN_ENTRY_COUNT", 16)
        monkeypatch.setattr(module, "WINDOW_ROUND_COUNT", WINDOW_ROUND_COUNT)
    monkeypatch.setattr(recovery_archive, "ARCHIVE_BLOCK_BYTES", 5_000)


async def run_rounds(cluster, round_count):
    for _ in range(round_count):
        await cluster.run_rounds(1, is_finalized=True)
        await asyncio.sleep(3)


def open_archive(cluster):
    return RecoveryArchive(cluster.archive, cluster.keyed_run.run)


async def read_entries(cluster, first_index=1):
    return [entry async for entry in open_archive(cluster).iterate_entries(first_index)]


def delete_objects(cluster, text):
    for key in [key for key in cluster.archive.objects if text in key]:
        del cluster.archive.objects[key]


async def check_recovery(cluster, load_initial_weights=None):
    archive, number = open_archive(cluster), cluster.state.final_round
    assert await read_entries(cluster) == cluster.replica.encoded_entries
    finalization = (await archive.list_certificates(1))[0].finalization
    assert finalization.round_number == number

    def find_base(index):
        weights = load_initial_weights and load_initial_weights(index)
        return load_initial_weights and (0, StripeState.from_weights(cluster.recipe, weights))

    for index, expected in enumerate(cluster.expected_states[number]):
        state = await archive.rebuild_stripe(finalization, index, find_base)
        assert list(map(bytes, state.to_buffers())) == list(map(bytes, expected.to_buffers()))


@pytest.mark.parametrize("round_count", [1, 11])
@run_simulated
async def test_the_latest_checkpoint_needs_neither_a_node_nor_the_initial_weights(round_count):
    cluster = await Cluster(4, 8192, ((0, 1, 2), (1, 2, 0)), archive=create_archive()).start()
    await run_rounds(cluster, round_count)
    await check_recovery(cluster)
    assert await read_entries(cluster, 19) == cluster.replica.encoded_entries[18:]
    certificates = await open_archive(cluster).list_certificates()
    assert [i.finalization.round_number for i in certificates] == [*range(round_count, 0, -1)]
    await asyncio.sleep(120)
    assert sum(key.endswith("/commit") for key in cluster.archive.objects) <= 2 * 2
    written_keys = [key for key in cluster.archive.written_keys if "/recovery/" in key]
    assert len(written_keys) == len(set(written_keys))


@run_simulated
async def test_a_conviction_reaches_the_archive_without_a_final_round():
    cluster = await Cluster(archive=create_archive()).start()
    await run_rounds(cluster, 1)
    await cluster.run_rounds(1)
    cluster.replica.convict_participant(0)
    expected = list(cluster.replica.encoded_entries)
    await asyncio.sleep(3)
    assert (await read_entries(cluster))[: len(expected)] == expected


@run_simulated
async def test_the_other_members_continue_for_a_dead_one():
    cluster = await Cluster(archive=create_archive()).start()
    cluster.crash_node(0)
    await run_rounds(cluster, 5)
    await asyncio.sleep(90)
    await check_recovery(cluster)


@run_simulated
async def test_a_refused_deletion_of_an_old_state_does_not_stop_the_copies_of_new_ones():
    async def refuse_deletion(key):
        raise UnavailableError(f"{key} is locked")

    cluster = await Cluster(archive=create_archive()).start()
    cluster.archive.delete_object = refuse_deletion
    for _ in range(7 * WINDOW_ROUND_COUNT):
        await run_rounds(cluster, 1)
        await asyncio.sleep(20)
    assert sum(key.endswith("/commit") for key in cluster.archive.objects) == 8


@run_simulated
async def test_an_outage_and_a_restart_leave_no_gap():
    cluster = await Cluster(archive=create_archive()).start()
    with cluster.archive.fail_requests(Random(1)):
        await run_rounds(cluster, 5)
        cluster.restart_nodes()
    await asyncio.sleep(90)
    await check_recovery(cluster)


@run_simulated
async def test_objects_that_were_lost_before_they_were_durable_are_written_again():
    cluster = Cluster(
        stripe_groups=((0,),),
        archive=create_archive(),
        archive_durability_ms=10_000,
        scrub_interval_ms=10**7,
    )
    await run_rounds(await cluster.start(), 1)
    delete_objects(cluster, "/recovery/")
    await asyncio.sleep(60)
    await check_recovery(cluster)


@run_simulated
async def test_a_damaged_segment_of_the_ledger_is_replaced():
    cluster = await Cluster(archive=create_archive()).start()
    await run_rounds(cluster, 4)
    await asyncio.sleep(120)
    [key] = [key for key in cluster.archive.objects if key.endswith("ledger/000000000017")]
    cluster.archive.objects[key] = cluster.archive.objects[key][:-1]
    assert len(await read_entries(cluster)) == 16
    await asyncio.sleep(60)
    await check_recovery(cluster)


@run_simulated
async def test_the_scrubbers_restore_an_emptied_archive():
    cluster = await Cluster(archive=create_archive()).start()
    await run_rounds(cluster, 4)
    await asyncio.sleep(120)
    cluster.archive.objects.clear()
    await asyncio.sleep(120)
    await check_recovery(cluster)


@run_simulated
async def test_a_damaged_state_is_replaced_by_an_earlier_one():
    cluster = await Cluster(archive=create_archive()).start()
    await run_rounds(cluster, 4)
    for index in cluster.indexes:
        cluster.crash_node(index)
    delete_objects(cluster, "0000000001/weights-000000")
    await check_recovery(cluster)
    delete_objects(cluster, "/states-0/")
    with pytest.raises(NotFoundError):
        await check_recovery(cluster)
    await check_recovery(cluster, partial(create_initial_stripe, load_program(cluster.recipe)))
    delete_objects(cluster, "stripe-0/0000000003/000000")
    with pytest.raises(NotFoundError):
        await check_recovery(cluster, partial(create_initial_stripe, load_program(cluster.recipe)))


@run_simulated
async def test_another_history_neither_replaces_nor_extends_the_archived_one():
    cluster = await Cluster(archive=create_archive()).start()
    await asyncio.sleep(3)
    expected = list(cluster.replica.encoded_entries)
    cluster.attach_replica(ScriptedReplica(cluster.keyed_run, 7))
    cluster.restart_nodes(wiped_indexes=cluster.indexes)
    await asyncio.sleep(60)
    assert await read_entries(cluster) == expected
    assert "archive_conflict" in cluster.list_problems(0)


@run_simulated
async def test_a_snapshot_that_is_damaged_on_the_disk_gets_no_record():
    cluster = await Cluster(4, 8192, archive=create_archive(), scrub_interval_ms=10**9).start()
    with cluster.archive.fail_requests(Random(0)):
        await run_rounds(cluster, 1)
        image = cluster.disks[0].copy_image()
        (name,) = cluster.list_files(0, ".state")
        image[name] = image[name][:-9] + bytes([~image[name][-9] & 255]) + image[name][-8:]
        cluster.disks[0].restore_image(image)
    await asyncio.sleep(120)
    assert cluster.get_metric(0, "damaged_files_total") == 1
    await check_recovery(cluster)
