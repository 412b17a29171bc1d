"""Replicas that start on copies of their directories, or on snapshots of their machines."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.client.calls.call_schedule import MAX_BACKOFF_MS
from roundledger.protocol.api import attestations, participation, reads, restores
from roundledger.protocol.api.common import Read
from roundledger.protocol.certificates import Cosignature, Cosigned
from roundledger.protocol.history import ChainLink
from roundledger.protocol.orders import ContinueInPlace, Pause, ReplaceReplicaKey, RestoreId
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.server.ledger_identity.markers import (
    STAMP_FILE_NAME,
    is_copied_directory,
    write_stamp,
)
from roundledger.storage.disk import StorageError
from tests.replica.cluster import ReplicaCluster, ScriptedAggregator, simulate
from tests.simulation.disk import MemoryDisk
from tests.simulation.loop import wait_until
from tests.support.runs import derive_key


def copy_disks(cluster):
    return {name: cluster.disks[name].copy_image() for name in cluster.disks}


async def restore_nodes(cluster, images, copied_names=None):
    """`copied_names`, by default all nodes, get file copies. The others get volume snapshots."""
    for name in sorted(images.keys() & cluster.processes.keys()):
        cluster.kill_process(name)
    for name, image in images.items():
        is_file_copy = copied_names is None or name in copied_names
        cluster.disks[name].restore_image(image, is_file_copy=is_file_copy)
    for index, name in enumerate(cluster.replica_names):
        if name in images:
            cluster.start_node(name)
        if f"aggregator-{index}" in images:
            cluster.aggregators[index] = ScriptedAggregator(cluster, index)
    cluster.session = cluster.create_session("client")
    await wait_until(lambda: all(map(cluster.is_ready, cluster.replica_names)))


async def fetch_restore(cluster):
    return await cluster.session.call_replica(restores.GET_RESTORE, Read())


async def submit_order(cluster, sequence_number, action):
    request = cluster.build_order_request(sequence_number, action)
    await cluster.session.call_replica(participation.SUBMIT_ORDER, request)


async def continue_in_place(cluster, sequence_number, nonce):
    await submit_order(cluster, sequence_number, ContinueInPlace(RestoreId(nonce=nonce)))


async def fetch_finalization(cluster):
    reply = await cluster.session.call_replica(reads.GET_CERTIFICATE, reads.CertificateRead())
    return Cosigned(reply.certificate.finalization, reply.certificate.cosignatures)


async def present(cluster, name, finalization):
    request = restores.PresentRequest(finalization)
    return (await cluster.call_node(name, restores.PRESENT_CERTIFICATE, request)).is_contradicted


async def assert_only_reads(cluster, code):
    """The ledger has a final round."""
    commands = cluster.record_commands(cluster.replica_names[0])
    await asyncio.sleep(20)
    enrollment = participation.EnrollRequest(cluster.keyed_run.build_enrollment(9))
    for name in cluster.replica_names:
        status = await cluster.fetch_status(name)
        assert status.is_serving and status.waiting_for.code == code
        assert "roundledger restore" in status.waiting_for.message
        await cluster.call_node(name, reads.GET_CERTIFICATE, reads.CertificateRead())
        await cluster.call_node(name, reads.READ_ENTRIES, reads.EntriesRead(1))
        for endpoint, request in (
            (participation.ENROLL, enrollment),
            (participation.POLL_DUTIES, cluster.build_poll(0)),
            (attestations.GET_ATTESTATION, attestations.AttestationRead(1, bytes(16))),
            (attestations.GET_LEDGER_NOTICE, attestations.LedgerNoticeRead(bytes(16))),
            (attestations.GET_CREDIT, reads.ParticipantRead(0)),
        ):
            with pytest.raises(UnavailableError, match="roundledger restore"):
                await cluster.call_node(name, endpoint, request)
    with pytest.raises(InvalidRequestError, match="roundledger restore"):
        await submit_order(cluster, 100, Pause())
    assert not commands


@pytest.mark.parametrize(("replica_count", "copy_count"), [(1, 1), (3, 2), (3, 3), (5, 3)])
def test_majority_of_copies_serves_only_reads_until_the_owner_continues(replica_count, copy_count):
    cluster = ReplicaCluster(replica_count=replica_count)

    async def run_scenario():
        for index in range(len(cluster.aggregators), 3):
            ScriptedAggregator(cluster, index)
        await cluster.finalize_rounds(1)
        await restore_nodes(cluster, copy_disks(cluster), cluster.replica_names[:copy_count])
        await assert_only_reads(cluster, "ledger_restored")
        await continue_in_place(cluster, 1, (await fetch_restore(cluster)).nonce)
        await cluster.finalize_rounds(1)
        await restore_nodes(cluster, copy_disks(cluster), copied_names=())
        await cluster.finalize_rounds(1)

    if replica_count == 1:
        for index in 1, 2:
            cluster.loop.call_soon(ScriptedAggregator, cluster, index)
    cluster.run_scenario(run_scenario)


@simulate()
async def test_committed_round_of_a_copy_does_not_become_final(cluster):
    await cluster.finalize_rounds(1)
    await cluster.commit_round()
    passes = tuple(map(cluster.build_pass, await cluster.wait_for_audits()))
    images = copy_disks(cluster)
    await cluster.convict_participant(0)
    await restore_nodes(cluster, images)
    for name in cluster.replica_names:
        with pytest.raises(UnavailableError):
            request = participation.PassesRequest(passes)
            await cluster.call_node(name, participation.SUBMIT_PASSES, request)
    await assert_only_reads(cluster, "ledger_restored")


@simulate()
async def test_hold_outlasts_restarts_and_the_replacement_of_every_disk(cluster):
    await cluster.finalize_rounds(1)
    await restore_nodes(cluster, copy_disks(cluster))
    await restore_nodes(cluster, copy_disks(cluster), copied_names=())
    for name in cluster.replica_names:
        await cluster.restart_replica(name, MemoryDisk.wipe)
    await assert_only_reads(cluster, "ledger_restored")


@simulate()
async def test_copy_and_empty_disk_are_a_majority(cluster):
    await cluster.finalize_rounds(1)
    await restore_nodes(cluster, copy_disks(cluster) | {"replica-1": {}}, ["replica-0"])
    await assert_only_reads(cluster, "ledger_restored")


@simulate()
async def test_paused_leader_holds_the_ledger_of_two_copies(cluster):
    await cluster.finalize_rounds(1)
    leader = cluster.processes[leader_name := cluster.get_leader_name()]
    images = {name: copy_disks(cluster)[name] for name in cluster.list_follower_names()}
    leader.pause()
    cluster.loop.call_later(2, leader.resume)
    await restore_nodes(cluster, images)
    assert cluster.nodes[leader_name].log.holds
    await assert_only_reads(cluster, "ledger_restored")


@pytest.mark.parametrize("is_cold_start", [False, True])
def test_one_old_disk_at_a_time_only_catches_up(is_cold_start):
    cluster = ReplicaCluster()

    async def run_scenario():
        await cluster.finalize_rounds(1)
        backups = copy_disks(cluster)
        for name in cluster.replica_names:
            await cluster.finalize_rounds(1)
            images = copy_disks(cluster) if is_cold_start else {}
            await restore_nodes(cluster, images | {name: backups[name]}, [name])
        await cluster.finalize_rounds(1)
        assert (await fetch_restore(cluster)).nonce is None

    cluster.run_scenario(run_scenario)


@simulate()
async def test_order_to_continue_ends_only_the_hold_that_it_names(cluster):
    await cluster.finalize_rounds(1)
    await restore_nodes(cluster, copy_disks(cluster))
    images, nonce = copy_disks(cluster), (await fetch_restore(cluster)).nonce
    await continue_in_place(cluster, 1, nonce)
    await continue_in_place(cluster, 1, nonce)  # A retry.
    await restore_nodes(cluster, images)
    with pytest.raises(InvalidRequestError, match="not that of a present restore"):
        await continue_in_place(cluster, 1, nonce)
    await assert_only_reads(cluster, "ledger_restored")


@pytest.mark.parametrize("loss", ["round", "conviction", "history"])
@pytest.mark.parametrize("is_file_copy", [False, True])
def test_presented_certificate_stops_a_ledger_that_lacks_it(loss, is_file_copy):
    cluster = ReplicaCluster()

    async def run_scenario():
        await cluster.finalize_rounds(1)
        await asyncio.sleep(0.1)
        images, shared = copy_disks(cluster), await fetch_finalization(cluster)
        await (
            cluster.convict_participant(0) if loss == "conviction" else cluster.finalize_rounds(1)
        )
        lost = await fetch_finalization(cluster)
        cluster.durable_headers.clear()
        await restore_nodes(cluster, images, None if is_file_copy else ())
        nonce = (await fetch_restore(cluster)).nonce
        if loss == "history":
            if is_file_copy:
                await continue_in_place(cluster, 1, nonce)
            await cluster.finalize_rounds(3)
        name = cluster.list_follower_names()[0]
        assert not await present(cluster, name, shared)
        assert await present(cluster, name, lost)
        reply = await cluster.call_node(name, restores.GET_RESTORE, Read())
        assert reply.certificate.finalization == lost.body and reply.nonce is None
        with pytest.raises(InvalidRequestError, match="holds a certificate"):
            await continue_in_place(cluster, 2, nonce or 1)
        await restore_nodes(cluster, copy_disks(cluster), copied_names=())
        await assert_only_reads(cluster, "ledger_lacks_certificate")

    cluster.run_scenario(run_scenario)


@simulate()
async def test_directories_without_a_stamp_count_as_copies(cluster):
    await cluster.finalize_rounds(1)
    images = {
        name: {key: data for key, data in image.items() if not key.startswith(STAMP_FILE_NAME)}
        for name, image in copy_disks(cluster).items()
    }
    await restore_nodes(cluster, images, copied_names=())
    await assert_only_reads(cluster, "ledger_restored")


def test_power_cut_after_the_first_entries_looks_like_no_copy():
    cluster = ReplicaCluster()

    async def run_scenario():
        for name in cluster.replica_names:
            cluster.start_node(name)
        logs = [cluster.nodes[name].log for name in cluster.replica_names]
        await wait_until(lambda: all(log.origin for log in logs), interval_ms=1)
        assert not any(log.has_rejoined for log in logs)
        for name in cluster.replica_names:
            cluster.kill_process(name)
            assert not is_copied_directory(cluster.disks[name])

    cluster.loop.run(run_scenario())


@simulate(round_ms=2_000)
async def test_cold_start_finalizes_nothing_before_a_volunteer_can_present(cluster):
    await cluster.finalize_rounds(1)
    await cluster.commit_round()
    passes = tuple(map(cluster.build_pass, await cluster.wait_for_audits()))
    images = copy_disks(cluster)
    await cluster.convict_participant(0)
    lost = await fetch_finalization(cluster)
    await restore_nodes(cluster, images, copied_names=())
    request = participation.PassesRequest(passes)
    await cluster.session.call_replica(participation.SUBMIT_PASSES, request)
    await asyncio.sleep(2 * MAX_BACKOFF_MS / 1000)
    status = await cluster.fetch_status("replica-0")
    assert status.final_round == 1 and status.finality_waiting_for.code == "cold_start"
    assert await present(cluster, "replica-0", lost)
    await assert_only_reads(cluster, "ledger_lacks_certificate")


@simulate()
async def test_lagging_replica_stops_nothing(cluster):
    name = cluster.list_follower_names()[0]
    cluster.network.partition([name], set(cluster.replica_names) - {name})
    await cluster.finalize_rounds(1)
    finalization = await fetch_finalization(cluster)
    assert cluster.nodes[name].state.final_round == 0
    with pytest.raises(UnavailableError):
        await present(cluster, name, finalization)
    cluster.network.heal()
    await wait_until(lambda: cluster.is_ready(name))
    assert not await present(cluster, name, finalization)
    await cluster.finalize_rounds(1)


@simulate()
async def test_only_a_majority_of_the_current_keys_stops_the_ledger(cluster):
    await cluster.finalize_rounds(1)
    forged = replace((await fetch_finalization(cluster)).body, as_of=ChainLink(10**6, bytes(32)))
    signatures = [key.sign(cluster.run.run_id, forged) for key in cluster.keyed_run.replica_keys]
    first, second, third = (Cosignature(i, item.signature) for i, item in enumerate(signatures))
    await submit_order(cluster, 1, ReplaceReplicaKey(0, derive_key("new").public_key))
    for cosignatures in (), (second,), (second, second), (first, second):
        with pytest.raises(InvalidRequestError, match="current replica keys"):
            await present(cluster, "replica-1", Cosigned(forged, cosignatures))
    await cluster.finalize_rounds(1)
    assert await present(cluster, "replica-1", Cosigned(forged, (second, third)))


@pytest.mark.parametrize("seed", range(20))
def test_interrupted_stamp_never_looks_like_a_copy(seed):
    disk = MemoryDisk(seed)
    write_stamp(disk)
    disk.failure_rate = 0.3
    for _ in range(20):
        try:
            write_stamp(disk)
        except StorageError:
            disk.crash()
        assert not is_copied_directory(disk) and len(disk.list_files("log")) <= 4
    disk.flip_bit(STAMP_FILE_NAME)
    assert is_copied_directory(disk)
