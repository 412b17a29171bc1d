import asyncio
import gc
import weakref

from roundledger.protocol.contributions import Slot
from roundledger.server.aggregator.store.changes import StripeChanges
from roundledger.server.aggregator.store.records import build_object
from roundledger.server.aggregator.store.round_store import RoundStore
from tests.aggregator.cluster import run_simulated
from tests.ledger.script import build_header
from tests.simulation.disk import MemoryDisk


def create_store(disk):
    return RoundStore(disk, "open", lambda: 8, StripeChanges(), on_damage=lambda _: None)


def build_update(host_index):
    return build_object(1, build_header(Slot(1, bytes(32), host_index), host_index), b"payload")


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
