"""`ReplicatedLog` with an old state file, old damage, or a wrong value in memory."""

import asyncio
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import force_setattr, replace

from roundledger.consensus.messages import AppendRequest, LogPosition
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import CorruptMemoryError
from roundledger.protocol.replies import UnavailableError
from roundledger.server.replica.log.endpoints import MessageRequest, OutlineRequest
from roundledger.server.replica.log.store import STATE_FILE_NAME, LogStore
from roundledger.storage.disk import StorageError
from roundledger.storage.snapshot import read_snapshot
from tests.consensus.cluster import Cluster, simulate
from tests.consensus.test_replicated_log import FIRST_SEGMENT
from tests.simulation.loop import wait_until


@pytest.mark.parametrize("later_entry_count", [1, 2_100])
def test_older_state_file_of_the_same_term_hides_no_membership_change(later_entry_count):
    cluster = Cluster(3)

    async def scenario():
        _, follower, restarted = await cluster.wait_until_settled()
        await asyncio.sleep(0.1)
        old_state_file = follower.disk.copy_image()[STATE_FILE_NAME]
        restarted.restart()
        await cluster.wait_until_settled()
        await cluster.commit(*[b"x"] * later_entry_count)
        await asyncio.sleep(0.1)
        follower.crash()
        expected = LogStore(follower.disk, is_only_copy=False).initial_state
        follower.disk.restore_image(follower.disk.copy_image() | {STATE_FILE_NAME: old_state_file})
        assert LogStore(follower.disk, is_only_copy=False).initial_state == expected

    cluster.loop.run(scenario())


@simulate(3, max_tail_bytes=1000)
async def test_scrub_returns_to_old_entries_while_the_log_grows(cluster):
    _, follower, _ = await cluster.wait_until_settled()
    for step in range(20):
        await cluster.commit(b"x" * 200)
        await asyncio.sleep(0.5)
        if step == 10:
            expected = follower.disk.copy_image()[FIRST_SEGMENT][:30]
            follower.disk.flip_bit(FIRST_SEGMENT, 17)
    assert follower.disk.copy_image()[FIRST_SEGMENT][:20] == expected[:20]


@pytest.mark.parametrize("field_name", ["entries", "commit_index"])
def test_request_with_a_changed_field_counts_as_lost(field_name):
    cluster, edited_requests = Cluster(3), []

    def edit_message(source, target, endpoint, message_type, data):
        request = decode(data, message_type)
        is_append = message_type is MessageRequest and isinstance(request.message, AppendRequest)
        if not is_append or not request.message.entries:
            return data
        if field_name == "entries":  # Before the request's checksum, so only the entry's can tell.
            entries = (replace(request.message.entries[0], payload=b"y"),)
            request = MessageRequest(replace(request.message, entries=entries))
        else:
            force_setattr(request.message, "commit_index", 2**20)
        edited_requests.append(request)
        return encode(request)

    async def scenario():
        leader, *_ = await cluster.wait_until_settled()
        cluster.network.message_editors.append(edit_message)
        log_index = leader.log.propose([b"x"], leader.log.term)
        await asyncio.sleep(0.2)
        assert edited_requests and log_index not in cluster.committed
        cluster.network.message_editors.clear()
        await cluster.wait_until_settled()
        assert cluster.committed[log_index][1] == b"x"

    cluster.loop.run(scenario())


def corrupt_unsaved_entry(log):
    log.propose([b"x"], log.term)
    force_setattr(log._core.log._tail[-1], "payload", b"y")


def corrupt_outline(log):
    force_setattr(log._core.log.outline, "term_starts", (LogPosition(0, 0), LogPosition(0, 1)))


def corrupt_term(log):
    force_setattr(log._core.log.hard_state, "term", 2**20)


def corrupt_nonce(log):
    force_setattr(log._core.own, "nonce", 1)


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize(
    "corrupt_log", [corrupt_unsaved_entry, corrupt_outline, corrupt_term, corrupt_nonce]
)
def test_wrong_value_in_memory_stops_the_replica_before_it_is_stored(replica_count, corrupt_log):
    cluster = Cluster(replica_count)

    async def scenario():
        leader, *_ = await cluster.wait_until_settled()
        await asyncio.sleep(0.1)
        images.extend(replica.disk.copy_image() for replica in cluster.replicas)
        corrupt_log(leader.log)
        await asyncio.sleep(0.1)

    images = []
    with pytest.raises(CorruptMemoryError):
        cluster.loop.run(scenario())
    assert [replica.disk.copy_image() for replica in cluster.replicas] == images


@simulate(3, max_tail_bytes=1)
async def test_replica_that_cannot_read_a_committed_entry_does_not_serve(cluster):
    _, follower, _ = await cluster.wait_until_settled()
    follower.log._reader.read_entries = AsyncMock(side_effect=UnavailableError("no copy"))
    await cluster.commit(b"x")
    await asyncio.sleep(0.1)
    assert not follower.log.is_available() and follower.log.get_status().stall_reason == "no copy"


@simulate(3)
async def test_new_leader_is_not_ready_before_it_has_applied_earlier_terms(cluster):
    leader, follower, _ = await cluster.wait_until_settled()
    follower.process.call(follower.log.take_over, leader.log.term)
    await wait_until(lambda: follower.log.is_leader, interval_ms=0.01)
    for replica in cluster.replicas:
        replica.process.thread_delay_ms = (500, 500)
    await wait_until(follower.log.is_available)
    assert not follower.log.is_ready_leader()
    assert await follower.log.read_entries(0, 1000) == []
    request = OutlineRequest(follower.log.last_index)
    with pytest.raises(UnavailableError, match="is behind"):
        await follower.log._handle_outline_request(request)


@simulate(3)
async def test_log_that_has_not_read_its_disk_takes_no_message(cluster):
    _, follower, _ = await cluster.wait_until_settled()
    follower.restart()
    follower.process.thread_delay_ms = (500, 500)
    await asyncio.sleep(0.3)
    assert follower.log.term == 0


@simulate(3)
async def test_state_file_has_a_version_that_release_0_2_0_refuses(cluster):
    for replica in await cluster.wait_until_settled():
        assert msgspec.msgpack.decode(read_snapshot(replica.disk, STATE_FILE_NAME))[0] > 2


def test_scrub_calls_no_entry_damaged_while_its_directory_is_replaced(monkeypatch, caplog):
    cluster = Cluster(3, max_tail_bytes=1000)

    async def scenario():
        replicas = await cluster.wait_until_settled()
        await cluster.commit(*[b"x" * 200] * 20)
        await asyncio.sleep(1)
        for replica in replicas:
            open_file = Mock(side_effect=StorageError("data has been replaced"))
            monkeypatch.setattr(replica.disk, "open_file", open_file)
        await asyncio.sleep(10)

    cluster.loop.run(scenario())
    assert "damaged" not in caplog.text and "has been replaced" in caplog.text
