"""Records of final rounds that vanish, move to another index, or are missing on every peer."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.protocol.api import reads
from roundledger.protocol.replies import UnavailableError
from roundledger.server.replica import peer_api
from roundledger.server.replica.log import endpoints
from roundledger.server.replica.settings import ReplicaSettings
from roundledger.server.replica.state.history_records import DETAILS_DIRECTORY, TOTALS_DIRECTORY
from roundledger.storage.disk import StorageError
from roundledger.storage.record_log import RecordLog
from tests.replica.cluster import ReplicaCluster, simulate
from tests.replica.test_failed_mounts import list_problem_codes
from tests.replica.test_lost_data import read_records
from tests.simulation.loop import wait_until

DIRECTORIES = DETAILS_DIRECTORY, TOTALS_DIRECTORY
SEGMENT_NAMES = [f"{directory}/0000000000.segment" for directory in DIRECTORIES]


async def finalize_and_confirm(cluster, round_count):
    await cluster.finalize_rounds(round_count)
    await cluster.wait_for_state_check()
    await asyncio.sleep(0.1)


def require_equal_records(cluster, name, peer_name, round_count):
    for directory in DIRECTORIES:
        expected = read_records(cluster.disks[peer_name], directory, round_count)
        assert read_records(cluster.disks[name], directory, round_count) == expected


@simulate()
async def test_vanished_history_is_repaired_without_a_reader(cluster):
    await finalize_and_confirm(cluster, 3)
    name, peer_name = cluster.list_follower_names()
    for segment_name in SEGMENT_NAMES:
        cluster.disks[name].delete_file(segment_name)
    await asyncio.sleep(5)
    require_equal_records(cluster, name, peer_name, 3)


def test_shifted_records_are_neither_served_nor_certified():
    cluster = ReplicaCluster()
    cluster.replica_settings = ReplicaSettings(snapshot_interval_entries=1)

    def shift_records(disk):
        for directory in DIRECTORIES:
            log = RecordLog(disk, directory)
            log.repair(1, log.read(2, 3, 10**9))

    async def run_scenario():
        await finalize_and_confirm(cluster, 3)
        name, peer_name = cluster.list_follower_names()
        await cluster.restart_replica(name, shift_records)
        with pytest.raises(UnavailableError):
            await cluster.nodes[name].service.dispatch(
                peer_api.GET_STORED_ROUND, peer_api.StoredRoundRequest(1)
            )
        listed = await cluster.call_node(name, reads.LIST_ROUNDS, reads.RoundsRead())
        assert [item.round_number for item in listed.rounds[:3]] == [1, 2, 3]
        reply = await cluster.call_node(name, reads.GET_CERTIFICATE, reads.CertificateRead(1))
        assert reply.certificate.finalization.round_number == 1
        await asyncio.sleep(3)
        require_equal_records(cluster, name, peer_name, 3)

    cluster.run_scenario(run_scenario)


@pytest.mark.parametrize("is_other_history", [False, True])
def test_no_record_of_another_round_or_history_is_copied(is_other_history):
    cluster = ReplicaCluster()

    async def run_scenario():
        await finalize_and_confirm(cluster, 2)
        history = cluster.nodes["replica-1"]._history
        reply = await history.get_stored_round(peer_api.StoredRoundRequest(2 - is_other_history))

        async def get_wrong_round(_):
            return replace(reply, rejoin_nonce=reply.rejoin_nonce + is_other_history, checksum=0)

        cluster.nodes["replica-1"].service.bind(peer_api.GET_STORED_ROUND, get_wrong_round)
        fetch = cluster.nodes["replica-0"]._history._fetch_records(1, ["replica-1"])
        with pytest.raises(UnavailableError):
            await cluster.processes["replica-0"].create_task(fetch)

    cluster.run_scenario(run_scenario)


def test_item_that_no_peer_has_blocks_no_other_copy(monkeypatch):
    monkeypatch.setattr("roundledger.storage.record_log.RECORDS_PER_SEGMENT", 8)
    cluster = ReplicaCluster()
    cluster.replica_settings = ReplicaSettings(snapshot_interval_entries=20)
    is_missing = True

    def hide_item(service, endpoint, is_hidden):
        handler = service.bindings[endpoint.name].handler

        async def handle_request(request):
            if is_missing and is_hidden(request):
                raise UnavailableError("damaged")
            return await handler(request)

        service.bind(endpoint, handle_request)

    async def run_scenario():
        nonlocal is_missing
        await finalize_and_confirm(cluster, 5)
        name, peer_name = cluster.list_follower_names()
        for node in cluster.nodes.values():
            hide_item(node.service, peer_api.GET_STORED_ROUND, lambda item: item.round_number == 3)
            hide_item(node.service, endpoints.COPY_ENTRIES, lambda item: item.first.log_index == 1)
        await cluster.restart_replica(name, lambda disk: disk.wipe())
        await asyncio.sleep(5)
        node = cluster.nodes[name]
        assert (node.log.uncopied_entry_count, node._history.uncopied_round_count) == (1, 1)
        is_missing = False
        await wait_until(lambda: not node.log.uncopied_entry_count)
        await wait_until(lambda: not node._history.uncopied_round_count)
        require_equal_records(cluster, name, peer_name, 5)

    cluster.run_scenario(run_scenario)


@pytest.mark.parametrize("method_name", ["get_size", "list_files", "open_file", "begin_write"])
def test_replica_starts_and_serves_while_its_history_directory_fails(monkeypatch, method_name):
    cluster = ReplicaCluster()
    cluster.replica_settings = ReplicaSettings(snapshot_interval_entries=1)

    def inject_errors(disk):
        method = getattr(disk, method_name)

        def fail_in_history(*arguments, **options):
            if any(item.startswith("history") for item in arguments):
                raise StorageError("Input/output error")
            return method(*arguments, **options)

        monkeypatch.setattr(disk, method_name, fail_in_history)

    async def run_scenario():
        await finalize_and_confirm(cluster, 3)
        name, peer_name = cluster.list_follower_names()
        await cluster.restart_replica(name, inject_errors)
        await finalize_and_confirm(cluster, 1)
        for round_number in 1, 4:
            actual, expected = [
                await cluster.call_node(item, reads.GET_ROUND, reads.RoundRead(round_number))
                for item in (name, peer_name)
            ]
            assert replace(actual, position=expected.position) == expected
        assert list_problem_codes(cluster, name) == ["history_failing"]
        monkeypatch.undo()
        await asyncio.sleep(5)
        assert not list_problem_codes(cluster, name)
        require_equal_records(cluster, name, peer_name, 4)
        assert cluster.nodes[name].collect_metrics()["roundledger_replica_uncopied_rounds"] == 0

    cluster.run_scenario(run_scenario)
