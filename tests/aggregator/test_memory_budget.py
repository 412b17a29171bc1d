"""A process of two large stripes never has more than eight stripe-sized arrays."""

import asyncio
import gc
import weakref
from collections import Counter, defaultdict
from contextlib import suppress
from types import SimpleNamespace

import numpy as np
import pytest

from roundledger.concurrency import TaskScope
from roundledger.protocol.api.stripes import GET_WEIGHTS, ObjectRead
from roundledger.protocol.digests import hash_object
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.protocol.rpc import Priority, call_priority
from roundledger.server.aggregator import sizes
from roundledger.server.aggregator.endpoints import FETCH_OBJECT
from roundledger.server.aggregator.store import archived_rounds
from roundledger.training import memory
from tests.aggregator.cluster import Cluster, create_archive, run_simulated
from tests.aggregator.test_step_in_place import get_member, run_derived_rounds
from tests.simulation.loop import CURRENT_PROCESS, wait_until
from tests.simulation.mirror import MIRROR_SETTINGS, SimulatedMirror

STRIPE_PARAMETERS = 4096
# For each of two stripes: weights, moments, a sum and a spare array.
MAX_ARRAY_COUNT = 8


@pytest.fixture
def peak_counts(monkeypatch):
    """By process name. Like a node, this collects reference cycles before it counts."""
    peaks, references = Counter(), defaultdict(list)

    def record_array(array, *_):
        if process := CURRENT_PROCESS.get():
            held = references[process]
            held.append(weakref.ref(array))
            if sum(item() is not None for item in held) > MAX_ARRAY_COUNT:
                gc.collect()
            held[:] = [item for item in held if item() is not None]
            peaks[process.name] = max(peaks[process.name], len(held))

    monkeypatch.setattr(memory, "SIZE_CLASS_BYTES", STRIPE_PARAMETERS)
    monkeypatch.setattr(memory, "weakref", SimpleNamespace(finalize=record_array, ref=weakref.ref))
    return peaks


async def read_old_weights(cluster):
    while True:
        number, stripe_index = (
            cluster.loop.random.randrange(1, 4),
            cluster.loop.random.randrange(2),
        )
        digest = cluster.replica.round_replies[number][0].commit.results[stripe_index].weights
        request = ObjectRead(stripe_index, number, digest, max_bytes=64)
        with suppress(RequestError):
            await cluster.call(cluster.loop.random.randrange(3), GET_WEIGHTS, request)
        await asyncio.sleep(0.05)


@pytest.mark.parametrize("seed", range(4))
@run_simulated
async def test_a_rollback_during_a_replacement_stays_within_the_budget(
    monkeypatch, peak_counts, seed
):
    monkeypatch.setattr(sizes, "MIN_UPDATES_PER_SUM_RATIO", 0)
    cluster = Cluster(
        12,
        2 * STRIPE_PARAMETERS,
        ((0, 1, 2), (0, 1, 2)),
        archive=create_archive(),
        cache_bytes=1,
        mirror=MIRROR_SETTINGS,
        retention_rounds=1,
        archive_sums=bool(seed % 2),
    )
    cluster.mirror = SimulatedMirror(cluster.network, cluster.state.run_id)
    await cluster.start()
    await run_derived_rounds(cluster, 4, is_finalized=True)
    await run_derived_rounds(cluster, 3)
    cluster.crash_node(0)
    cluster.disks[0].wipe()
    async with TaskScope() as scope:
        scope.create_task(read_old_weights(cluster))
        cluster.start_node(0)
        cluster.processes[0].thread_delay_ms = 1, 30
        await cluster.fill_round()
        await asyncio.sleep(0.3 * seed)
        cluster.replica.convict_participant(0)
        while cluster.state.head_round < 9:
            await cluster.run_rounds(1)
        await cluster.finalize_rounds()
        await cluster.wait_for_history()
    assert max(peak_counts.values()) <= MAX_ARRAY_COUNT, peak_counts


@run_simulated
async def test_a_state_that_a_peer_is_copying_moves_to_the_disk_before_its_step():
    cluster = await Cluster(cache_bytes=1).start()
    await run_derived_rounds(cluster, 1)
    digests, peers = (
        get_member(cluster).states.get_newest().commit.state_digests,
        get_member(cluster, 1).peers,
    )
    await peers.call("aggregator-0", FETCH_OBJECT, ObjectRead(0, 1, digests[1], max_bytes=1))
    await run_derived_rounds(cluster, 2)
    assert cluster.get_metric(0, "state_copies_total") == 0
    for digest in digests:
        assert hash_object(await peers.download_object(1, digest, "aggregator-0")) == digest
    assert not cluster.list_files(0, "outgoing")


@run_simulated
async def test_a_hanging_read_of_the_archive_delays_no_other_sum(monkeypatch):
    monkeypatch.setattr(archived_rounds, "MAX_CACHED_BLOCK_COUNT", 0)
    cluster = await Cluster(
        archive=create_archive(), cache_bytes=1, scrub_interval_ms=10**7
    ).start()
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_until_archived()
    await cluster.run_rounds(1)
    store, may_reply, reads = get_member(cluster).store, asyncio.Event(), []
    read_object, store.stripe.batch_count = cluster.archive.read_object, 2

    async def read_second_late(key, max_bytes):
        if key.endswith("/000000") and reads.append(key) is None and len(reads) == 2:
            await may_reply.wait()
        return await read_object(key, max_bytes)

    async def compute_digest(round_number):
        call_priority.set(Priority.BULK)
        return (await store.compute_sum(await store.load_commit(round_number))).compute_digest()

    cluster.archive.read_object = read_second_late
    async with TaskScope() as scope:
        stalled = scope.create_task(compute_digest(1))
        await wait_until(lambda: len(reads) == 2)
        other_digest = await asyncio.wait_for(compute_digest(2), 2)
        may_reply.set()
        commits = [await store.load_commit(number) for number in (1, 2)]
        assert [await stalled, other_digest] == [item.result.aggregate for item in commits]


@run_simulated
async def test_a_waiter_fails_instead_of_blocking_the_holder_of_the_memory_forever():
    stripe, lock = get_member(await Cluster(cache_bytes=1).start()).stripe, asyncio.Lock()

    async def hold_sum_and_lock():
        stripe_sum = await stripe.create_sum()
        async with lock:
            return stripe_sum.update_count

    async with TaskScope() as scope:
        async with lock:
            holder = scope.create_task(hold_sum_and_lock())
            await asyncio.sleep(1)
            with pytest.raises(UnavailableError, match="spare memory"):
                await stripe.create_sum()
        assert await holder == 0
        assert not (await stripe.create_sum()).totals.any()


def test_a_node_reuses_a_block_that_only_a_reference_cycle_holds(monkeypatch):
    monkeypatch.setattr(memory, "_min_collecting_bytes", memory.SIZE_CLASS_BYTES)
    memory.free_spare_blocks()
    cycle = [memory.allocate_array(memory.SIZE_CLASS_BYTES, np.uint8)]
    cycle.append(cycle)
    address = cycle[0].ctypes.data
    del cycle
    assert memory.allocate_array(memory.SIZE_CLASS_BYTES, np.uint8).ctypes.data == address


@run_simulated
async def test_slow_readers_keep_an_aggregator_within_its_budget(peak_counts):
    groups = ((0, 1, 2), (0, 1, 2))
    cluster = await Cluster(12, 2 * STRIPE_PARAMETERS, groups, cache_bytes=1).start()
    unsent_replies = []
    for round_number in range(1, 6):
        await run_derived_rounds(cluster, 1)
        digest = cluster.state.head_commit.results[0].weights
        request = ObjectRead(0, round_number, digest, max_bytes=64)
        unsent_replies.append(await get_member(cluster).downloads.get_weights(request))
        unsent_replies.append(await get_member(cluster).group.get_object(request))
    assert max(peak_counts.values()) <= MAX_ARRAY_COUNT
