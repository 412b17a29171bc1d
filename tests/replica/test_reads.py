"""Reads of rounds, entries and certificates, and the history and snapshots behind them."""

import asyncio
from functools import partial

import pytest
from msgspec.structs import replace

from roundledger.ledger.state import create_state
from roundledger.ledger.transition import apply_entry
from roundledger.protocol.api import browsing, participation, reads
from roundledger.protocol.orders import ReplaceReplicaKey
from roundledger.protocol.replies import EpochSupersededError, NotFoundError, UnavailableError
from roundledger.server.replica.api.feed import MAX_CONCURRENT_PUBLIC_READS
from roundledger.server.replica.peer_api import COSIGN_ROUND
from roundledger.server.replica.settings import ReplicaSettings
from roundledger.server.replica.state.history import DETAILS_DIRECTORY, TOTALS_DIRECTORY
from roundledger.server.replica.state.snapshots import SNAPSHOT_NAME
from roundledger.verify.evidence.certificates import verify_certificate, verify_inclusion_proof
from tests.replica.cluster import AUDITOR, HOSTS, ReplicaCluster
from tests.simulation.loop import wait_until
from tests.support.runs import derive_key

DETAILS_FILE = f"{DETAILS_DIRECTORY}/0000000000.segment"
TOTALS_FILE = f"{TOTALS_DIRECTORY}/0000000000.segment"
DISK_FAULTS = {
    "details": lambda disk: disk.flip_bit(DETAILS_FILE, 40),
    "totals": lambda disk: disk.flip_bit(TOTALS_FILE, 40),
    "record_header": lambda disk: disk.flip_bit(DETAILS_FILE, 2),
    "no_history": lambda disk: [disk.delete_file(name) for name in (DETAILS_FILE, TOTALS_FILE)],
    "snapshot": lambda disk: disk.flip_bit(SNAPSHOT_NAME),
}


def test_lists_join_final_and_non_final_rounds():
    cluster = ReplicaCluster()

    async def run_scenario():
        call = cluster.session.call_replica
        await cluster.finalize_rounds(3)
        await cluster.commit_round()
        (task,) = await cluster.wait_for_audits()
        rounds = (await call(reads.LIST_ROUNDS, reads.RoundsRead())).rounds
        assert [item.phase for item in rounds] == [*["final"] * 3, "committed", "open"]
        assert [item.base_digest for item in rounds[1:]] == [
            item.weights_digest for item in rounds[:-1]
        ]
        assert (await call(reads.LIST_ROUNDS, reads.RoundsRead(2, 9, 2))).rounds == rounds[1::2]
        assert (await call(reads.LIST_ROUNDS, reads.RoundsRead(6))).rounds == ()
        with pytest.raises(NotFoundError):
            await call(reads.GET_ROUND, reads.RoundRead(6))

        for number in (3, 4):
            request = browsing.RoundSlotsRead(number, offset=1, max_count=1)
            page = await call(browsing.LIST_ROUND_SLOTS, request)
            assert (page.total_count, [slot.host_index for slot in page.slots]) == (3, [1])
        host_index = task.header.body.slot.host_index
        slots = (await call(browsing.LIST_HOST_SLOTS, browsing.HostSlotsRead(host_index))).slots
        assert [slot.round_number for slot in slots] == [1, 2, 3, 4]
        assert slots[-1].pending_audit == browsing.PendingAudit("sample", AUDITOR)
        page = await call(browsing.LIST_PARTICIPANTS, browsing.PageRead(offset=2))
        assert page.total_count == 4
        assert [item.participant_index for item in page.participants] == [2, AUDITOR]

    cluster.run_scenario(run_scenario)


def test_reads_respect_the_pinned_epoch_and_the_minimum_index():
    cluster = ReplicaCluster()

    async def run_scenario():
        name = cluster.get_leader_name()
        for _ in range(3):
            await cluster.commit_round()
        await cluster.convict_participant(0)
        with pytest.raises(EpochSupersededError):
            await cluster.call_node(name, reads.LIST_ROUNDS, reads.RoundsRead(epoch=0))
        for request in (reads.RoundsRead(epoch=2), reads.RoundsRead(min_log_index=10_000)):
            with pytest.raises(UnavailableError):
                await cluster.call_node(name, reads.LIST_ROUNDS, request)
        abandoned = await cluster.call_node(name, reads.GET_ROUND, reads.RoundRead(3, epoch=1))
        assert abandoned.summary.phase == "abandoned"
        assert (abandoned.summary.commit, abandoned.headers) == (None, ())

        log_index = cluster.state.convictions[0].log_index
        reply = await cluster.call_node(
            name, browsing.GET_EVIDENCE, browsing.EvidenceRead(log_index)
        )
        assert reply.evidence.conflicting_header.slot == reply.evidence.header.slot
        with pytest.raises(NotFoundError):
            await cluster.call_node(name, browsing.GET_EVIDENCE, browsing.EvidenceRead(1))

    cluster.run_scenario(run_scenario)


def test_served_entries_reproduce_the_state():
    cluster = ReplicaCluster(last_round=2)

    async def run_scenario():
        await cluster.finalize_rounds(2)
        state = create_state(cluster.run)
        while state.log_index < cluster.state.log_index:
            request = reads.EntriesRead(state.log_index + 1, max_count=5)
            reply = await cluster.session.call_replica(reads.READ_ENTRIES, request)
            assert 1 <= len(reply.entries) <= 5
            for encoded_entry in reply.entries:
                apply_entry(state, encoded_entry)
        assert state == cluster.state

    cluster.run_scenario(run_scenario)


def test_public_reads_of_the_log_take_turns(monkeypatch):
    cluster, active_counts = ReplicaCluster(), [0]

    async def read_slowly(read_entries, first_index, max_bytes):
        if first_index > 1:  # The replica and its followers read new entries meanwhile.
            return await read_entries(first_index, max_bytes)
        active_counts.append(active_counts[-1] + 1)
        await asyncio.sleep(0.01)
        active_counts.append(active_counts[-1] - 1)
        return [b""]

    async def run_scenario():
        await cluster.finalize_rounds(1)
        name, request = cluster.get_leader_name(), reads.EntriesRead(1)
        log = cluster.nodes[name].log
        monkeypatch.setattr(log, "read_entries", partial(read_slowly, log.read_entries))
        await asyncio.gather(
            *(cluster.session.call([name], reads.READ_ENTRIES, request) for _ in range(40))
        )

    cluster.run_scenario(run_scenario)
    assert max(active_counts) == MAX_CONCURRENT_PUBLIC_READS


def test_many_readers_share_one_round_of_cosigning():
    cluster = ReplicaCluster()

    async def run_scenario():
        name, request = cluster.get_leader_name(), reads.CertificateRead()
        with pytest.raises(NotFoundError):
            await cluster.call_node(name, reads.GET_CERTIFICATE, request)
        await cluster.finalize_rounds(1)
        cluster.isolate_nodes(cluster.list_follower_names()[:1])
        endpoints = []
        cluster.network.observe_call = lambda *call: endpoints.append(call[2])
        calls = (cluster.call_node(name, reads.GET_CERTIFICATE, request) for _ in range(100))
        replies = await asyncio.wait_for(asyncio.gather(*calls), 0.1)
        verify_certificate(replies[-1].certificate, cluster.run.manifest.owner_key)
        assert endpoints.count(COSIGN_ROUND) == 1

    cluster.run_scenario(run_scenario)


def test_certificates_follow_convictions_and_key_replacements():
    cluster = ReplicaCluster()

    async def fetch_certificate(round_number):
        request = reads.InclusionRead(round_number, host_index=1)
        proof = (await cluster.session.call_replica(reads.GET_INCLUSION_PROOF, request)).proof
        verify_inclusion_proof(proof, cluster.run.manifest.owner_key)
        return proof.certificate

    async def run_scenario():
        await cluster.finalize_rounds(3)
        assert (await fetch_certificate(2)).finalization.unaudited_convicted_count == 0
        for index in HOSTS:
            await cluster.convict_participant(index)
        # Each round has one audited contribution and two others.
        for round_number in (1, 2, 3):
            finalization = (await fetch_certificate(round_number)).finalization
            assert finalization.unaudited_convicted_count == 2 * round_number
            assert finalization.as_of == cluster.state.certificate_link

        action = ReplaceReplicaKey(0, derive_key("new").public_key)
        request = cluster.build_order_request(1, action)
        await cluster.session.call_replica(participation.SUBMIT_ORDER, request)
        certificate = await fetch_certificate(2)
        assert certificate.finalization.key_replacements == (request.order,)
        assert [item.replica_index for item in certificate.cosignatures] == [1, 2]

    cluster.run_scenario(run_scenario)


def test_restart_applies_only_the_entries_after_the_snapshot():
    cluster = ReplicaCluster()
    cluster.replica_settings = ReplicaSettings(snapshot_interval_entries=10)

    async def run_scenario():
        await cluster.finalize_rounds(12)
        name = cluster.list_follower_names()[0]
        cluster.kill_process(name)
        cluster.start_node(name)
        assert cluster.nodes[name].state.log_index > cluster.state.log_index - 25
        await cluster.finalize_rounds(1)
        await wait_until(
            lambda: all(item.state == cluster.state for item in cluster.nodes.values())
        )

    cluster.run_scenario(run_scenario)


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("fault_name", DISK_FAULTS)
def test_damaged_derived_files_are_repaired_and_never_served(fault_name, replica_count):
    cluster, name = ReplicaCluster(replica_count=replica_count), "replica-0"
    cluster.replica_settings = ReplicaSettings(snapshot_interval_entries=10)

    async def fetch_rounds():
        requests = map(reads.RoundRead, range(1, 6))
        replies = [await cluster.session.call([name], reads.GET_ROUND, item) for item in requests]
        return [replace(reply, position=None) for reply in replies]

    def count_repairs():
        return cluster.nodes[name].collect_metrics()["roundledger_replica_history_repairs_total"]

    async def run_scenario():
        await cluster.finalize_rounds(5)
        expected = await fetch_rounds()
        await cluster.restart_replica(name, DISK_FAULTS[fault_name])
        await cluster.finalize_rounds(1)
        assert await fetch_rounds() == expected
        assert (count_repairs() > 0) == (fault_name != "snapshot")
        await asyncio.sleep(0.1)
        await cluster.restart_replica(name)
        assert await fetch_rounds() == expected
        assert count_repairs() == 0

    cluster.run_scenario(run_scenario)
