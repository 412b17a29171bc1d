"""With `archive_sums`, the archive gets a round's compact sum and never its updates."""

import asyncio
from contextlib import suppress
from functools import partial
from unittest.mock import AsyncMock, patch

import pytest
from msgspec.structs import replace

from roundledger.protocol.api.nodes import REEXECUTE_STRIPE
from roundledger.protocol.api.stripes import GET_SUM, ObjectRead
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import Service
from roundledger.server.aggregator.repair import (
    archive_checks,
    archiver,
    compaction,
    early_sums,
    parities,
)
from roundledger.server.aggregator.repair.takeovers import TAKEOVER_DELAY_MS
from roundledger.server.aggregator.store import archived_rounds
from roundledger.server.aggregator.store.final_index import PRUNED_LOCATIONS
from roundledger.server.aggregator.store.recovery_archive import RecoveryArchive
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.training.sum_coding import MAGIC, decode_sum
from tests.aggregator.cluster import Cluster, create_archive, run_simulated
from tests.aggregator.test_archive_losses import refuse_reexecutions
from tests.aggregator.test_pruned_sums import check_pruned_round, run_verified_rounds
from tests.ledger.script import POLICY
from tests.simulation.loop import wait_until

HOST_COUNT, PARAMETER_COUNT, RETENTION_ROUNDS = 8, 8192, 2
ROUND_SECONDS = 5


async def start_cluster(**settings):
    settings = {"retention_rounds": RETENTION_ROUNDS, "archive_sums": True} | settings
    policy = replace(POLICY, round_ms=1000 * ROUND_SECONDS)
    archive = create_archive()
    return await Cluster(
        HOST_COUNT, PARAMETER_COUNT, archive=archive, policy=policy, **settings
    ).start()


async def run_paced_rounds(cluster, round_count):
    for _ in range(round_count):
        await run_verified_rounds(cluster, 1)
        await asyncio.sleep(ROUND_SECONDS)


def list_uploaded_rounds(cluster, block_name):
    keys = [key for key in cluster.archive.written_keys if key.endswith(f"/{block_name}")]
    return sorted(int(key.split("/")[2]) for key in keys)


@run_simulated
async def test_updates_are_served_until_retention_and_only_their_sum_is_uploaded():
    cluster = await start_cluster()
    await run_paced_rounds(cluster, 6)
    assert list_uploaded_rounds(cluster, "sum-000000") == [1, 2, 3, 4, 5, 6]
    assert list_uploaded_rounds(cluster, "index") == [1, 2, 3, 4]
    assert not list_uploaded_rounds(cluster, "000000")
    sums = [data for key, data in cluster.archive.objects.items() if "/sum-0" in key]
    assert all(data.startswith(MAGIC) for data in sums)
    for round_number in 5, 6:
        await cluster.check_updates(0, round_number)
    await check_pruned_round(cluster, 4)
    assert not cluster.list_problems(0)


@run_simulated
async def test_a_restart_does_not_upload_the_waiting_updates():
    cluster = await start_cluster()
    await run_paced_rounds(cluster, 2)
    cluster.restart_nodes()
    await cluster.wait_until_ready()
    await run_paced_rounds(cluster, 2)
    assert list_uploaded_rounds(cluster, "index") == [1, 2]
    assert not list_uploaded_rounds(cluster, "000000")


@pytest.mark.parametrize("is_disk_short", [False, True])
@run_simulated
async def test_the_last_rounds_of_a_run_that_stands_still_are_archived_whole(is_disk_short):
    cluster = await start_cluster()
    await run_paced_rounds(cluster, 3)
    for disk in cluster.disks if is_disk_short else ():
        disk.get_free_bytes = lambda: 0
    await asyncio.sleep(10 if is_disk_short else 300)
    assert list_uploaded_rounds(cluster, "000000") == [2, 3]
    assert not any(map(cluster.count_local_rounds, cluster.indexes))
    for disk in cluster.disks:
        vars(disk).pop("get_free_bytes", None)
    await asyncio.sleep(1)
    await run_paced_rounds(cluster, 3)
    await asyncio.sleep(10)
    assert not any(key.endswith("/000000") for key in cluster.archive.objects)


@run_simulated
async def test_a_round_that_was_not_fully_reexecuted_keeps_its_updates():
    cluster = await start_cluster()
    await cluster.run_rounds(1, is_finalized=True)
    await run_paced_rounds(cluster, 3)
    assert list_uploaded_rounds(cluster, "000000") == [1]
    await cluster.check_updates(0, 1)


@run_simulated
async def test_a_lost_group_rebuilds_missed_fakes_from_the_archived_sums():
    cluster = await start_cluster()
    await run_paced_rounds(cluster, 1)
    fakes = set(cluster.payloads)
    await run_paced_rounds(cluster, 3)
    requested = refuse_reexecutions(cluster, ())
    cluster.restart_nodes(wiped_indexes=cluster.indexes)
    await cluster.wait_until_ready()
    await check_pruned_round(cluster, 1)
    assert fakes.isdisjoint(header.body.update_digest for header in requested)
    await run_paced_rounds(cluster, 1)


async def miss_uploader(cluster):
    cluster.crash_node(1)
    await run_paced_rounds(cluster, 1)
    cluster.start_node(1)
    cluster.isolate_node(1)
    await asyncio.sleep(TAKEOVER_DELAY_MS / 1000)
    cluster.network.heal()


async def restart_before_upload(cluster):
    with cluster.archive.fail_requests(cluster.loop.random):
        await run_paced_rounds(cluster, 1)
        cluster.restart_nodes()
    await asyncio.sleep(ROUND_SECONDS)


async def lose_unsynced_objects(cluster):
    await run_verified_rounds(cluster, 1)
    await wait_until(lambda: list_uploaded_rounds(cluster, "sum-index"))
    cluster.archive.objects.clear()
    await asyncio.sleep(2 * ROUND_SECONDS)


@pytest.mark.parametrize(
    "finalize_round",
    [
        partial(run_paced_rounds, round_count=1),
        miss_uploader,
        restart_before_upload,
        lose_unsynced_objects,
    ],
)
@run_simulated
async def test_a_lost_group_rebuilds_a_round_that_awaits_retention(finalize_round):
    cluster = await start_cluster(retention_rounds=8)
    referee = Service(lambda: cluster.state.position)
    referee.bind(REEXECUTE_STRIPE, AsyncMock(side_effect=UnavailableError("the referee is down")))
    cluster.network.attach("referee-0", referee)  # The weights must need no re-execution.
    await finalize_round(cluster)
    assert not list_uploaded_rounds(cluster, "index")
    cluster.restart_nodes(wiped_indexes=cluster.indexes)
    await cluster.wait_until_ready()
    await run_paced_rounds(cluster, 7)
    assert not await is_pruned_anywhere(cluster, 1)
    await run_paced_rounds(cluster, 4)
    await check_pruned_round(cluster, 1)


async def is_pruned_anywhere(cluster, round_number):
    stores = [node.members[0].store for node in cluster.nodes.values()]
    indexes = [await store.history.find_index(round_number) for store in stores]
    indexes.append(await stores[0].archive.find_index(round_number))
    return any(index and index.location in PRUNED_LOCATIONS for index in indexes)


async def lose_all_disks(cluster, finalize_round):
    await finalize_round()
    cluster.restart_nodes(wiped_indexes=cluster.indexes)


async def lose_all_blocks(cluster, finalize_round):
    await finalize_round()
    await asyncio.sleep(200)  # A run that stands still archives its waiting updates.
    assert not any(map(cluster.count_local_rounds, cluster.indexes))
    (key,) = [key for key in cluster.archive.objects if key.endswith("0000000001/000000")]
    del cluster.archive.objects[key]


async def copy_during_outage(cluster, finalize_round):
    cluster.crash_node(2)
    await finalize_round()
    with patch.object(compaction._Compaction, "_fetch_payloads", AsyncMock(return_value={})):
        cluster.start_node(2)
        await asyncio.sleep(0.5)


@pytest.mark.parametrize("is_reexecuted", [False, True], ids=["sampled", "waiting"])
@pytest.mark.parametrize("inject_fault", [lose_all_disks, lose_all_blocks, copy_during_outage])
@run_simulated
async def test_only_retention_replaces_updates_by_their_sum(inject_fault, is_reexecuted):
    cluster = await start_cluster()

    async def finalize_round():
        if is_reexecuted:
            await run_verified_rounds(cluster, 1)
        else:
            await cluster.run_rounds(1, is_finalized=True)
        await wait_until(lambda: list_uploaded_rounds(cluster, "sum-index"))

    await inject_fault(cluster, finalize_round)
    for _ in range(120):
        await asyncio.sleep(1)
        with suppress(KeyError):  # A node is starting.
            assert not await is_pruned_anywhere(cluster, 1)
    for index in cluster.indexes:
        await cluster.check_updates(index, 1)


@run_simulated
async def test_the_archived_sum_backs_up_a_kept_round_with_a_lost_fake():
    cluster = await start_cluster()
    refuse_reexecutions(cluster, {0, 1})
    await cluster.run_rounds(1, is_finalized=True)
    await wait_until(lambda: list_uploaded_rounds(cluster, "sum-index"))
    cluster.restart_nodes(wiped_indexes=cluster.indexes)
    await cluster.wait_until_ready()
    await run_paced_rounds(cluster, 6)
    assert not await is_pruned_anywhere(cluster, 1)
    digest = cluster.replica.round_replies[1][0].commit.results[0].aggregate
    for index in cluster.indexes:
        assert "final_round_incomplete" in cluster.list_problems(index)
        reply = await cluster.call(index, GET_SUM, ObjectRead(0, 1, digest))
        assert decode_sum(cluster.recipe, 0, reply.data, HOST_COUNT).compute_digest() == digest


@run_simulated
async def test_a_restore_reads_a_round_that_awaits_retention():
    cluster = await start_cluster(retention_rounds=100)
    await run_paced_rounds(cluster, 3)
    archive = RecoveryArchive(cluster.archive, cluster.keyed_run.run)
    certificate, *_ = await archive.list_certificates()
    assert certificate.finalization.round_number == 3
    state = await archive.rebuild_stripe(certificate.finalization, 0)
    assert state.weights_digest == cluster.expected_states[3][0].weights_digest


@run_simulated
async def test_a_lost_block_does_not_replace_the_kept_updates_by_their_sum(monkeypatch):
    for module in archive_checks, archived_rounds, archiver, compaction, early_sums:
        monkeypatch.setattr(module, "ARCHIVE_BLOCK_BYTES", 2 * PARAMETER_COUNT)
    cluster = await start_cluster()
    await cluster.run_rounds(1, is_finalized=True)
    await asyncio.sleep(ROUND_SECONDS)
    await run_paced_rounds(cluster, 3)
    await wait_until(lambda: not cluster.list_files(0, "0000000001.uploads"))
    assert 1 in list_uploaded_rounds(cluster, "sum-index")
    (key,) = [key for key in cluster.archive.objects if key.endswith("0000000001/000001")]
    del cluster.archive.objects[key]
    await asyncio.sleep(120)
    await cluster.check_updates(0, 1)


@run_simulated
async def test_the_second_bucket_has_a_round_that_awaits_retention():
    cluster = await start_cluster(backup_bucket=create_archive())
    refuse_reexecutions(cluster, {0, 1})
    await run_paced_rounds(cluster, 1)
    cluster.archive.objects.clear()
    cluster.restart_nodes(wiped_indexes=cluster.indexes)
    await asyncio.sleep(60)
    await run_paced_rounds(cluster, 1)


@pytest.mark.parametrize("archive_sums", [False, True])
@run_simulated
async def test_backups_and_retention_reuse_the_stored_sum(monkeypatch, archive_sums):
    added_rounds, compute_sum = [], StripeStore.compute_sum

    def record_addition(store, commit):
        added_rounds.append(commit.round_number)
        return compute_sum(store, commit)

    cluster = await start_cluster(archive_sums=archive_sums)
    finalize_rounds = cluster.finalize_rounds

    async def finalize_after_window():
        await asyncio.sleep(1)
        await finalize_rounds()

    cluster.finalize_rounds = finalize_after_window
    monkeypatch.setattr(StripeStore, "compute_sum", record_addition)
    await run_paced_rounds(cluster, 4)
    await asyncio.sleep(300)
    assert len(cluster.list_files(0, ".backup")) == 4
    assert not added_rounds and not cluster.list_files(0, "sums/")


@run_simulated
async def test_one_member_reads_the_updates_for_the_parity(monkeypatch):
    built_rounds, build_parity = [], parities.build_parity

    def record_build(store, commit):
        built_rounds.append(commit.round_number)
        return build_parity(store, commit)

    monkeypatch.setattr(parities, "build_parity", record_build)
    cluster = await start_cluster()
    await run_paced_rounds(cluster, 4)
    assert built_rounds == [1, 2, 3, 4]
    histories = [node.members[0].store.history for node in cluster.nodes.values()]
    (parity,) = {await history.find_parity(1) for history in histories}
    assert parity
