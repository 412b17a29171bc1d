import asyncio
import gc
import weakref
from unittest.mock import Mock

import psutil
import pytest

from roundledger.ledger.table.storage import Table
from roundledger.protocol.contributions import Slot
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.store.changes import StripeChanges
from roundledger.server.aggregator.store.records import build_object
from roundledger.server.aggregator.store.round_store import RoundStore
from roundledger.storage.disk import FileDisk
from tests.aggregator.cluster import run_simulated
from tests.audits.script import AuditScript
from tests.ledger.script import build_header
from tests.simulation.disk import MemoryDisk


def create_store(disk, max_open_count=2, on_damage=lambda _: None):
    return RoundStore(disk, "open", lambda: 8, StripeChanges(), on_damage, lambda: max_open_count)


def build_update(host_index, round_number=1):
    header = build_header(Slot(round_number, bytes(32), host_index), host_index)
    return build_object(round_number, header, b"payload")


@run_simulated
async def test_cancelled_write_does_not_let_a_second_thread_open_the_segment():
    """The first thread's recovery could truncate records that the second has acknowledged."""
    disk, opened_names = MemoryDisk(), []
    open_file, store = disk.open_file, create_store(disk)

    def record_opening(name, **options):
        opened_names.append(name)
        return open_file(name, **options)

    disk.open_file = record_opening
    cancelled_write = asyncio.create_task(store.store([build_update(0)]))
    await asyncio.sleep(0)
    cancelled_write.cancel()
    await store.store([build_update(1)])
    await asyncio.sleep(1)
    assert len(opened_names) == 1
    assert await create_store(disk).recover() == [build_update(1).label.identity]


@run_simulated
async def test_retired_round_leaves_no_payload_in_memory():
    store, update = create_store(MemoryDisk()), build_update(0)
    await store.store([update])
    assert store.is_cached(update.label.identity.body.update_digest)
    await store.retire(1)
    assert not store.is_cached(update.label.identity.body.update_digest)


@run_simulated
async def test_index_of_a_retired_round_is_freed_without_a_garbage_collection():
    store = create_store(MemoryDisk())
    await store.store([build_update(0)])
    index = weakref.ref(store._files[1])
    gc.disable()
    try:
        await store.retire(1)
        await asyncio.sleep(1)
        assert index() is None
    finally:
        gc.enable()


@pytest.mark.parametrize("max_open_count", [0, 2])
def test_old_rounds_hold_no_descriptor_and_still_take_writes(tmp_path, max_open_count):
    def list_open_rounds():
        paths = (item.path for item in psutil.Process().open_files() if str(tmp_path) in item.path)
        return {int(path.removesuffix(".uploads")[-10:]) for path in paths}

    async def scenario():
        store = create_store(FileDisk(tmp_path), max_open_count)
        updates = [build_update(index, number) for index in range(3) for number in range(1, 17)]
        for update in updates:
            await store.store([update])
        await store.drop_records(1, lambda: {updates[0].label.digest})
        await store.check_headers(2)
        assert list_open_rounds() == set(range(17 - max_open_count, 17))
        assert not store.suspect_rounds
        restarted = create_store(FileDisk(tmp_path), max_open_count)
        assert set(await restarted.recover()) == {item.label.identity for item in updates[1:]}
        assert len(list_open_rounds()) == max_open_count
        await store.retire(15)
        await store.retire(16)

    asyncio.run(scenario())


@pytest.mark.parametrize("is_deleted", [False, True])
def test_write_to_a_segment_that_changed_while_closed_reports_damage(tmp_path, is_deleted):
    async def scenario():
        damaged_rounds, path = [], tmp_path / "open" / f"{1:010}.uploads"
        store = create_store(FileDisk(tmp_path), 0, damaged_rounds.append)
        await store.store([lost := build_update(0)])
        path.unlink() if is_deleted else path.write_bytes(path.read_bytes()[:-1])
        with pytest.raises(UnavailableError):
            await store.store([build_update(1)])
        assert damaged_rounds == [1] and not store.holds(1, lost.label.digest)
        await store.store([build_update(1)])
        assert await create_store(FileDisk(tmp_path)).recover() == [build_update(1).label.identity]

    asyncio.run(scenario())


@run_simulated
async def test_incomplete_seal_is_listed_again_only_after_its_missing_update_arrives():
    store, updates = create_store(MemoryDisk()), [build_update(index) for index in range(4)]
    list_digests = Mock(return_value=[update.label.digest for update in updates])
    for update in updates:
        assert not store.holds_seal(1, 7, list_digests)
        await store.store([update])
    assert store.holds_seal(1, 7, list_digests) and list_digests.call_count == 2
    assert not store.holds_seal(1, 8, lambda: [bytes(32)])
    assert store.holds_seal(1, 9, list_digests)


@run_simulated
async def test_each_stored_update_of_an_open_round_is_checked_once(monkeypatch):
    store, script, row_counts = create_store(MemoryDisk()), AuditScript(4, 2), []
    round_, decode_headers = script.open_round(), Table.decode_headers

    def count_rows(table, rows):
        row_counts.append(len(rows))
        return decode_headers(table, rows)

    monkeypatch.setattr(Table, "decode_headers", count_rows)
    updates = [build_object(1, script.build_header(index), b"payload") for index in range(4)]
    await store.store(updates[:2])
    script.accept_hosts(range(3))
    assert not store.holds_accepted(round_)
    await store.store(updates[2:])
    assert store.holds_accepted(round_)
    script.convict_participant(1)
    script.accept_hosts([3])
    assert store.holds_accepted(round_) and store.holds_accepted(round_)
    assert row_counts == [3, 1, 1, 0]
    store.discard(1, [updates[0].label.digest])
    assert not store.holds_accepted(round_)
