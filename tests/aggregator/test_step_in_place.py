"""A stripe whose cache holds one state advances it in place, and no reader sees it change."""

import asyncio
from contextlib import closing

import numpy as np
import pytest
from msgspec.structs import replace

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.api.stripes import GET_WEIGHTS, ObjectRead
from roundledger.protocol.digests import hash_object
from roundledger.protocol.recipe import CHUNK_PARAMETERS
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.server.aggregator import sizes
from roundledger.server.aggregator.derive import stepper
from roundledger.server.aggregator.serve.optimizer import OptimizerHandler
from roundledger.server.aggregator.serve.weights import DOWNLOAD_IDLE_MS
from roundledger.server.aggregator.store.snapshot_files import SnapshotFile
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.storage import segment
from roundledger.training import aggregation
from tests.aggregator.cluster import Cluster, create_archive, run_simulated
from tests.ledger.script import POLICY
from tests.simulation.loop import wait_until

FULLY_AUDITED = replace(POLICY, audit=replace(POLICY.audit, sample_ppm=10**6))


def get_member(cluster, index=0):
    return cluster.nodes[index].members[0]


def get_addresses(cluster):
    state = get_member(cluster).states.get_newest().state
    return state.weights.ctypes.data, state.optimizer_rows.ctypes.data


async def run_derived_rounds(cluster, round_count, *, is_finalized=False):
    for _ in range(round_count):
        await cluster.run_rounds(1, is_finalized=is_finalized)
        await asyncio.sleep(0.5)


def record_calls(monkeypatch, owner, name):
    function, calls = getattr(owner, name), []

    def record_call(*arguments):
        calls.append(arguments)
        return function(*arguments)

    monkeypatch.setattr(owner, name, record_call)
    return calls


@run_simulated
async def test_steps_in_parts_keep_the_memory_and_give_the_reference_results(monkeypatch):
    monkeypatch.setattr(aggregation, "BLOCK_PARAMETERS", CHUNK_PARAMETERS)
    monkeypatch.setattr(stepper, "PART_PARAMETERS", 2 * CHUNK_PARAMETERS)
    cluster = await Cluster(parameter_count=5 * CHUNK_PARAMETERS + 9, cache_bytes=1).start()
    addresses = get_addresses(cluster)
    await run_derived_rounds(cluster, 4)
    assert get_addresses(cluster) == addresses
    assert [cluster.get_metric(index, "state_copies_total") for index in cluster.indexes] == [0] * 3


@pytest.mark.parametrize("is_view", [False, True])
@run_simulated
async def test_a_range_that_is_being_sent_keeps_its_bytes(is_view):
    cluster = await Cluster(cache_bytes=1).start()
    await run_derived_rounds(cluster, 1)
    digest = cluster.state.head_commit.results[0].weights
    reply = await get_member(cluster).downloads.get_weights(ObjectRead(0, 1, digest))
    data = get_member(cluster).weights.find_weights(digest).data if is_view else reply.data
    addresses = get_addresses(cluster)
    await run_derived_rounds(cluster, 2)
    assert hash_object(data.cast("B")) == digest
    assert [new == old for new, old in zip(get_addresses(cluster), addresses, strict=True)] == [
        not is_view,
        True,
    ]


@run_simulated
async def test_the_head_is_served_and_copied_while_the_next_commit_stalls():
    cluster = await Cluster(cache_bytes=1, archive=create_archive()).start()
    await run_derived_rounds(cluster, 3, is_finalized=True)
    await cluster.fill_round()
    await asyncio.sleep(0.5)
    for index in 1, 2:
        cluster.crash_node(index)
    cluster.replica.seal_round()
    member = get_member(cluster)
    await wait_until(lambda: member.deriver.candidates)
    assert member.states.get_newest() is None
    assert member.deriver.get_derived_round() == 3
    await wait_until(member.deriver.list_seal_results)  # Its delta is being stored.
    assert member.deriver.candidates
    results = member.deriver.list_seal_results()
    await asyncio.sleep(cluster.state.policy.round_ms / 1000)
    assert [held.round_number for held in member.deriver.list_states()] == [3]
    assert member.deriver.list_seal_results() == results != []
    digest = cluster.state.head_commit.results[0].weights
    assert (
        hash_object((await cluster.call(0, GET_WEIGHTS, ObjectRead(0, 3, digest))).data) == digest
    )
    cluster.disks[1].wipe()
    cluster.start_node(1)
    await cluster.close_round()
    await cluster.run_rounds(1)


@run_simulated
async def test_a_state_that_the_disk_cannot_rebuild_stays_until_the_commit():
    cluster = await Cluster(cache_bytes=1).start()
    await run_derived_rounds(cluster, 2)
    await cluster.fill_round()
    member = get_member(cluster)
    member.states.can_rebuild = lambda round_number: False
    cluster.replica.seal_round()
    await wait_until(lambda: member.deriver.candidates)
    assert [held.is_intact() for held in member.states.list_cached()] == [True]


@pytest.mark.parametrize("is_corrupted", [False, True])
@run_simulated
async def test_a_rollback_keeps_the_weights_and_hashes_once(monkeypatch, is_corrupted):
    monkeypatch.setattr(segment, "STREAM_BLOCK_BYTES", 1000)
    cluster = await Cluster(12, stripe_groups=((0,),), cache_bytes=1).start()
    states = get_member(cluster).states
    await run_derived_rounds(cluster, 2, is_finalized=True)
    assert [key.round_number for key in states.list_snapshots()] == [2]
    states._is_snapshot_due = lambda: False
    await run_derived_rounds(cluster, 3, is_finalized=True)
    await run_derived_rounds(cluster, 2)
    if is_corrupted:
        memory = states.get_newest().state.weights.base.obj
        memory[np.argmin(np.abs(memory))] ^= 1
    reads = record_calls(monkeypatch, SnapshotFile, "read_state")
    hashes = record_calls(monkeypatch, stepper.Stepper, "_hash_draft")
    cluster.replica.convict_participant(0)
    await wait_until(lambda: states.get_newest() and states.get_newest().round_number == 5)
    assert states.get_newest().is_intact()
    reads_weights = [targets[0] is not None for _, targets in reads]
    assert (reads_weights, len(hashes)) == (([False, True], 4) if is_corrupted else ([False], 1))
    await cluster.run_rounds(2)


@run_simulated
async def test_a_snapshot_is_checked_without_loading_it(monkeypatch):
    monkeypatch.setattr(segment, "STREAM_BLOCK_BYTES", 1000)
    cluster = await Cluster(12).start()
    await run_derived_rounds(cluster, 2)
    states = get_member(cluster).states
    [key] = states.list_snapshots()
    await states.check_snapshot(key)
    assert states.list_snapshots() == [key]
    held = await states.load_snapshot(key)
    weights, optimizer = held.state.to_buffers()
    with closing(states.get_file(key).open_parts()) as parts:
        assert parts.read_range(0, 3, len(weights)) == weights[3:]
    states.get_file(key).write_state(held.commit, [weights, bytes(len(optimizer))])
    await states.check_snapshot(key)
    assert cluster.get_metric(0, "damaged_files_total") == 1


@run_simulated
async def test_the_optimizer_of_a_final_snapshot_is_served_from_the_disk():
    cluster = await Cluster(12, cache_bytes=1).start()
    await run_derived_rounds(cluster, 2)
    handler = OptimizerHandler(cluster.nodes[0].get_member, files=None)
    request = ObjectRead(0, 2, cluster.state.head_commit.results[0].optimizer)
    get_member(cluster).states._is_snapshot_due = lambda: False
    with pytest.raises(NotFoundError):
        await handler.get_optimizer(request)
    await run_derived_rounds(cluster, 1, is_finalized=True)
    first = await handler.get_optimizer(replace(request, max_bytes=100))
    rest = await handler.get_optimizer(replace(request, offset=100))
    assert hash_object(bytes(first.data) + bytes(rest.data)) == request.digest
    with pytest.raises(NotFoundError):
        await handler.get_optimizer(replace(request, digest=bytes(32)))


@run_simulated
async def test_the_optimizer_of_a_damaged_snapshot_is_not_served():
    cluster = await Cluster(12, cache_bytes=1).start()
    await run_derived_rounds(cluster, 2)
    request = ObjectRead(0, 2, cluster.state.head_commit.results[0].optimizer)
    states = get_member(cluster).states
    states._is_snapshot_due = lambda: False
    await run_derived_rounds(cluster, 1, is_finalized=True)
    [key] = states.list_snapshots()
    held = await states.load_snapshot(key)
    weights, optimizer = held.state.to_buffers()
    states.get_file(key).write_state(held.commit, [weights, bytes(len(optimizer))])
    with pytest.raises(UnavailableError, match="damaged"):
        await OptimizerHandler(cluster.nodes[0].get_member, files=None).get_optimizer(request)
    assert key not in states.list_snapshots()


@run_simulated
async def test_a_sum_stays_in_memory_until_it_is_stored(monkeypatch):
    cluster = await Cluster(12, cache_bytes=1, policy=FULLY_AUDITED).start()
    additions, member = record_calls(monkeypatch, StripeStore, "compute_sum"), get_member(cluster)
    confirm_results, may_confirm = member.deriver._confirm_results, asyncio.Event()

    async def confirm_late():
        if cluster.state.head_round:
            await may_confirm.wait()
        await confirm_results()

    member.deriver._confirm_results = confirm_late
    await cluster.fill_round()
    await cluster.close_round(vote_count=3)
    await asyncio.sleep(1)
    may_confirm.set()
    await wait_until(lambda: member.states.sums.seal_indexes)
    assert not additions


@run_simulated
async def test_weights_that_were_read_whole_do_not_delay_the_next_rebuild():
    cluster = await Cluster(1, stripe_groups=((0,),), cache_bytes=1).start()
    requests = []
    for number in range(1, 13):
        await run_derived_rounds(cluster, 1, is_finalized=True)
        requests.append(ObjectRead(0, number, cluster.state.head_commit.results[0].weights))
    start_ms = get_monotonic_ms()
    replies = await asyncio.gather(*map(get_member(cluster).downloads.get_weights, requests[:8]))
    assert [hash_object(reply.data) for reply in replies] == [item.digest for item in requests[:8]]
    assert get_monotonic_ms() - start_ms < DOWNLOAD_IDLE_MS


@run_simulated
async def test_weights_are_stored_while_readers_occupy_the_rebuilds(monkeypatch):
    monkeypatch.setattr(sizes, "DELTAS_PER_WEIGHTS_RATIO", 1)
    cluster = await Cluster(1, stripe_groups=((0,),), cache_bytes=1).start()
    async with get_member(cluster).weights._permits.history.lock:
        await run_derived_rounds(cluster, 5, is_finalized=True)
        assert cluster.list_files(0, ".weights")
