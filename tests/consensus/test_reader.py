"""What `LogReader` accepts from its disk and its peers, and when it drops an entry."""

import asyncio
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from roundledger.consensus.core import Consensus
from roundledger.consensus.log import Outline, StoredState, Write
from roundledger.consensus.messages import HardState, LogPosition, create_entry
from roundledger.consensus.settings import LogSettings
from roundledger.protocol.encoding import encode
from roundledger.protocol.errors import CorruptMemoryError
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.versions import FormatVersionError
from roundledger.server.replica.log.endpoints import CopyReply, CopyRequest
from roundledger.server.replica.log.pending_reads import PendingReads
from roundledger.server.replica.log.reader import LogReader
from roundledger.server.replica.log.store import STATE_FILE_NAME, LogStore
from roundledger.storage.disk import DamagedRecordError, StorageError
from roundledger.storage.snapshot import write_snapshot
from tests.consensus.test_replicated_log import FIRST_SEGMENT
from tests.simulation.disk import MemoryDisk
from tests.simulation.loop import SimulatedLoop

ENTRIES = tuple(create_entry(1, index, b"entry %d" % index) for index in range(1, 5))
OUTLINE = Outline().add_entries(ENTRIES)


def create_damaged_disk():
    """Return a disk with `ENTRIES`, of which the second is damaged."""
    disk = MemoryDisk()
    store = LogStore(disk, is_only_copy=False)
    for entry in ENTRIES:
        store.write(Write(StoredState(HardState(1), OUTLINE, entry.log_index), (entry,)))
    disk.flip_bit(FIRST_SEGMENT, disk.copy_image()[FIRST_SEGMENT].index(b"entry 2"))
    return disk


def create_reader(copies_by_peer, commit_index=0, known_commit_index=0):
    """A peer answers with its tuple of entries, or is unreachable for None."""

    async def call_peer(name, *_, timeout_ms):
        if (entries := copies_by_peer[int(name[-1]) - 1]) is None:
            raise UnavailableError(f"{name} is unreachable")
        return CopyReply(entries)

    store, settings = LogStore(create_damaged_disk(), is_only_copy=False), LogSettings()
    core = Consensus(0, len(copies_by_peer) + 1, store.initial_state, settings, Random(0))
    core.log.commit_index, transport = commit_index, SimpleNamespace(call=call_peer)
    reads = PendingReads(settings.hanging_disk_timeout_ms)
    peer_indexes = range(1, len(copies_by_peer) + 1)
    reader = LogReader(
        core, store, transport, settings, asyncio.Lock(), known_commit_index, reads, peer_indexes
    )
    return reader, core.log, store


def read_entries(reader, *arguments):
    return tuple(SimulatedLoop().run(reader.read_entries(*arguments)))


@pytest.mark.parametrize(
    ("copies_by_peer", "indexes", "expected_last_index"),
    [
        ([(), ()], (1, 1), 1),
        ([(), None], (0, 0), 4),
        ([(), ()], (2, 0), 4),
        ([(), ()], (0, 2), 4),
        ([], (0, 0), 4),
    ],
)
def test_damaged_entry_is_dropped_only_if_it_cannot_be_committed(
    copies_by_peer, indexes, expected_last_index
):
    reader, log, _ = create_reader(copies_by_peer, *indexes)
    with pytest.raises(UnavailableError):
        read_entries(reader, 2, 4, 1000)
    assert log.last_index == expected_last_index


@pytest.mark.parametrize(
    "copy", [create_entry(2, 2), ENTRIES[2], replace(ENTRIES[1], payload=b"x")]
)
def test_copy_of_another_entry_is_refused(copy):
    reader, _, _ = create_reader([(copy,), None], commit_index=4)
    with pytest.raises(UnavailableError):
        read_entries(reader, 2, 4, 1000)


def test_copy_is_cut_to_the_request_and_stored():
    for arguments, expected_count in ((2, 1000), 1), ((4, 1), 1), ((4, 1000), 2):
        reader, _, store = create_reader([None, ENTRIES[1:3]])
        assert read_entries(reader, 2, *arguments) == ENTRIES[1 : 1 + expected_count]
        assert tuple(store.read_entries(1, 4, 1000)) == ENTRIES


@pytest.mark.parametrize("is_written", [False, True])
def test_replaced_entry_is_neither_served_nor_restored(is_written):
    reader, log, store = create_reader([(), ()])
    log.merge_entries((replacement := create_entry(2, 3),))
    if is_written:
        store.write(log.begin_write())
        log.end_write(True)
    loop = SimulatedLoop()
    request = CopyRequest(LogPosition(1, 3))
    assert loop.run_until_complete(reader.handle_copy_request(request)).entries == ()
    assert (
        loop.run_until_complete(reader._store_copy([ENTRIES[2] if is_written else replacement]))
        == 0
    )
    if is_written:
        assert store.read_entries(3, 9, 1000) == [replacement]
    else:
        with pytest.raises(DamagedRecordError, match="belongs to another log"):
            loop.run(reader._read_disk(3, 3, 1000))


def test_read_from_the_disk_ends_at_last_index():
    assert read_entries(create_reader([])[0], 3, 3, 1000) == ENTRIES[2:3]


def test_changed_entry_in_memory_is_not_served():
    reader, log, _ = create_reader([])
    log.append((replace(create_entry(1, 5), payload=b"x"),))
    with pytest.raises(CorruptMemoryError):
        read_entries(reader, 5, 5, 1000)


def test_store_without_a_state_file_keeps_only_what_it_can_identify():
    disk = create_damaged_disk()
    disk.delete_file(STATE_FILE_NAME)
    with pytest.raises(DamagedRecordError):
        LogStore(disk, is_only_copy=True)
    store = LogStore(disk, is_only_copy=False)
    assert store.initial_state == StoredState(HardState(1), OUTLINE, 1)
    store.close()
    with pytest.raises(StorageError, match="closed"):
        store.repair_entries(ENTRIES)


@pytest.mark.parametrize("hard_state", [HardState(), HardState(1, (2, 7))])
def test_skipped_prefix_keeps_the_vote_and_survives_a_restart(hard_state):
    disk = MemoryDisk()
    LogStore(disk, is_only_copy=False).write(Write(StoredState(hard_state), ()))
    store = LogStore(disk, is_only_copy=False)
    store.skip_prefix(OUTLINE, create_entry(1, 1025))
    expected = StoredState(replace(hard_state, term=1), OUTLINE, 1025)
    reopened = LogStore(disk, is_only_copy=False)
    assert store.initial_state == reopened.initial_state == expected
    assert reopened.skipped_index == 1024
    disk.delete_file("log/0000000001.segment")
    assert LogStore(disk, is_only_copy=False).skipped_index == 0


def test_store_keeps_the_vote_and_refuses_a_later_version():
    disk, state = MemoryDisk(), StoredState(HardState(1, (2, 7)), OUTLINE, 4)
    LogStore(disk, is_only_copy=False).write(Write(state, ENTRIES))
    assert LogStore(disk, is_only_copy=False).initial_state == state
    write_snapshot(disk, STATE_FILE_NAME, encode([99]))
    with pytest.raises(FormatVersionError):
        LogStore(disk, is_only_copy=False)
