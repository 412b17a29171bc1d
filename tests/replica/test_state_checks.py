"""When a state counts as confirmed, and what a replica does with a snapshot that is not."""

import asyncio
from functools import partial

import msgspec
import pytest
from msgspec.structs import force_setattr, replace

from roundledger.consensus.log import LogDivergedError
from roundledger.protocol.api import nodes
from roundledger.protocol.api.common import Empty
from roundledger.protocol.encoding import encode
from roundledger.protocol.errors import ConfigurationError, CorruptMemoryError
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.protocol.versions import FormatVersionError
from roundledger.server.ledger_identity.follower_anchor import ANCHOR_NAME, LedgerAnchor
from roundledger.server.replica import peer_api
from roundledger.server.replica.state import snapshots
from roundledger.server.replica.state.history_records import write_records
from roundledger.storage.record_log import RecordLog
from roundledger.storage.snapshot import write_snapshot
from tests.replica.cluster import ReplicaCluster, simulate
from tests.replica.test_stale_nodes import call_as_replica, cut_off_replica
from tests.replica.test_wrong_values import corrupt_chain, corrupt_lineage_count
from tests.simulation.disk import MemoryDisk
from tests.simulation.loop import SimulatedLoop, wait_until

OTHER_DIGEST = bytes(32)


def build_check(log_index, rejoin_nonce=0):
    return nodes.StateCheck(log_index, rejoin_nonce, *[OTHER_DIGEST] * 4)


def encode_snapshot(snapshot, **changes):
    stored = msgspec.msgpack.decode(
        snapshots.encode_snapshot(snapshot)[0], type=snapshots.StoredSnapshot
    )
    return msgspec.msgpack.encode(replace(stored, **changes))


@simulate()
async def test_silent_peers_confirm_nothing(cluster):
    async def answer_check(get_check, request):
        if is_silent and cluster.state.final_round:  # A reveal needs a confirmation too.
            raise UnavailableError("no digest")
        return await get_check(request)

    await cluster.wait_for_state_check()
    is_silent, request = True, peer_api.StoredRoundRequest(1)
    for node in cluster.nodes.values():
        get_check = node.service.bindings[peer_api.GET_STATE_CHECK.name].handler
        node.service.bind(peer_api.GET_STATE_CHECK, partial(answer_check, get_check))
    await cluster.finalize_rounds(1)
    with pytest.raises(UnavailableError, match="confirmed record"):
        await call_as_replica(cluster, "replica-0", peer_api.GET_STORED_ROUND, request)
    is_silent = False
    assert (await call_as_replica(cluster, "replica-0", peer_api.GET_STORED_ROUND, request)).data


@simulate()
async def test_snapshot_is_refused_to_another_release_and_after_a_change(cluster):
    await cluster.wait_for_state_check()
    request, checker = nodes.SnapshotRequest(OTHER_DIGEST), cluster.nodes["replica-0"]._checker
    with pytest.raises(UnavailableError, match="another release"):
        await call_as_replica(cluster, "replica-0", nodes.GET_SNAPSHOT, request)
    with pytest.raises(UnavailableError, match="no state digest"):
        await checker.get_check(peer_api.StateCheckRequest(10**6))
    checker._confirmed = checker._confirmed._replace(payload=b"changed")
    with pytest.raises(UnavailableError, match="has changed"):
        checker.get_confirmed_payload()


@pytest.mark.parametrize(
    ("corrupt_state", "changes", "expected_error", "keeps_snapshot"),
    [
        (corrupt_lineage_count, {}, CorruptMemoryError, False),
        (corrupt_chain, {}, LogDivergedError, True),
        (corrupt_chain, {"layout_digest": OTHER_DIGEST}, LogDivergedError, True),
        (corrupt_lineage_count, {"layout_digest": OTHER_DIGEST}, None, True),
    ],
)
def test_start_from_a_wrong_snapshot(corrupt_state, changes, expected_error, keeps_snapshot):
    cluster = ReplicaCluster()

    async def scenario():
        node = cluster.nodes[name := cluster.list_follower_names()[0]]
        cluster.kill_process(name)
        corrupt_state(node.state)
        payload = encode_snapshot(node.applier._snapshot, **changes)
        write_snapshot(cluster.disks[name], snapshots.SNAPSHOT_NAME, payload)
        cluster.expected_errors = expected_error or ()
        cluster.start_node(name)
        await asyncio.sleep(1)
        assert name in cluster.exit_errors if expected_error else cluster.is_ready(name)
        assert (snapshots.SNAPSHOT_NAME in cluster.disks[name].list_files()) == keeps_snapshot

    cluster.run_scenario(scenario)


def test_snapshot_of_another_run_or_a_later_version_is_refused():
    run = ReplicaCluster().run
    snapshot = snapshots.create_snapshot(run)
    snapshot.state.run_id = OTHER_DIGEST
    with pytest.raises(ConfigurationError, match="belongs to run"):
        snapshots.decode_snapshot(run, encode_snapshot(snapshot))
    with pytest.raises(FormatVersionError):
        snapshots.decode_snapshot(run, encode_snapshot(snapshot, format_version=99))


@simulate()
async def test_wrong_position_or_time_reaches_no_follower_and_no_new_term(cluster):
    node = cluster.nodes[name := cluster.list_follower_names()[0]]
    cluster.expected_errors = (CorruptMemoryError,)
    # An entry in flight would end the process before the calls.
    await wait_until(lambda: node.state.log_index == cluster.state.log_index == node.log.last_index)
    node.state.time_ms += 2**30
    for call in (
        (nodes.FOLLOW_LEDGER, nodes.FollowRequest("referee-0", None, 0, 0)),
        (nodes.GET_COMMIT_POSITION, Empty()),
    ):
        with pytest.raises(CorruptMemoryError):
            await node.service.dispatch(*call)
    with pytest.raises(CorruptMemoryError):
        node._leader._get_planner()
    await cluster.enroll_participant(9)
    await wait_until(lambda: name in cluster.exit_errors, timeout_ms=100)


@simulate()
async def test_anchor_needs_both_its_index_and_its_nonce(cluster):
    log = cluster.nodes[name := cluster.get_leader_name()].log
    nonce = log.find_rejoin_nonce(log.commit_index)

    def poll_with_anchor(*arguments):
        request = nodes.FollowRequest("referee-0", None, 0, 0, build_check(*arguments))
        return cluster.nodes[name].service.dispatch(nodes.FOLLOW_LEDGER, request)

    await poll_with_anchor(log.commit_index, nonce)
    for arguments in (log.commit_index, nonce + 1), (10**6, nonce):
        with pytest.raises(InvalidRequestError, match="lacks the committed entry"):
            await poll_with_anchor(*arguments)


@simulate()
async def test_lagging_replica_does_not_call_a_later_anchor_a_fork(cluster):
    cut_off_replica(cluster, name := cluster.list_follower_names()[0])
    request = nodes.FollowRequest("referee-0", None, 0, 0, build_check(10**6))
    with pytest.raises(UnavailableError):
        await call_as_replica(cluster, name, nodes.FOLLOW_LEDGER, request)


def test_records_after_a_gap_keep_their_round_numbers():
    log = RecordLog(MemoryDisk(), "history")
    write_records(log, 2, [b"2", b"3"])
    assert log.read(1, 3, 1000) == [b"", b"2", b"3"]


def test_anchor_only_advances_and_is_dropped_once_it_changes():
    anchor = LedgerAnchor(disk := MemoryDisk())
    for log_index in 5, 9, 7:
        anchor.advance(build_check(log_index))
    assert anchor.get_check() == build_check(9)
    force_setattr(anchor.get_check(), "log_index", 10**6)
    assert anchor.get_check() is None
    write_snapshot(disk, ANCHOR_NAME, encode([99]))
    with pytest.raises(FormatVersionError):
        SimulatedLoop().run(anchor.load())
