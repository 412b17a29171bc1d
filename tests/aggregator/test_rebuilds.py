"""Rebuilds of old weights, under a full queue and across a rollback."""

import asyncio
from contextlib import suppress
from unittest.mock import patch

import pytest

from roundledger.protocol.api.stripes import GET_WEIGHTS, ObjectRead
from roundledger.protocol.digests import hash_object
from roundledger.protocol.replies import InProgressError, UnavailableError
from roundledger.protocol.rpc import caller_address
from roundledger.server.aggregator.serve.weights import MAX_QUEUED_HISTORY_REBUILDS
from tests.aggregator.cluster import Cluster, run_simulated, wait_until


@run_simulated
async def test_audits_and_other_addresses_are_served_while_one_address_fills_the_queue():
    cluster = await Cluster(1, stripe_groups=((0,),), cache_bytes=1).start()
    await cluster.run_rounds(45, is_finalized=True)
    await cluster.run_rounds(5)
    node = cluster.nodes[0]

    async def check_weights(address, round_number):
        caller_address.set(address)
        digest = cluster.replica.round_replies[round_number][0].commit.results[0].weights
        request, reply = ObjectRead(0, round_number, digest), None
        while reply is None:
            with suppress(InProgressError):
                reply = await node.service.dispatch(GET_WEIGHTS, request)
        assert hash_object(reply.data) == digest

    member = node.members[0]
    assert all(held.commit.round_number != 46 for held in member.states.list_cached())
    async with member._shared.rebuild_permits.history.lock:
        reads = [asyncio.create_task(check_weights("noisy", number)) for number in range(1, 41)]
        await asyncio.sleep(10)
        await asyncio.wait_for(check_weights("noisy", 46), 10)
        other_read = asyncio.create_task(check_weights("other", 41))
        await asyncio.sleep(10)
    await other_read
    results = await asyncio.gather(*reads, return_exceptions=True)
    assert results.count(None) == MAX_QUEUED_HISTORY_REBUILDS // 2
    assert all(isinstance(result, UnavailableError | None) for result in results)


@run_simulated
async def test_rollback_during_a_rebuild_does_not_deny_final_weights():
    cluster = await Cluster(2, stripe_groups=((0,),), cache_bytes=1).start()
    await cluster.run_rounds(6, is_finalized=True)
    await cluster.run_rounds(4)
    await asyncio.sleep(1)
    store, commit = cluster.nodes[0].members[0].store, cluster.state.final_commit
    load_commit = store.load_commit

    async def load_commit_after_rollback(round_number):
        if round_number > commit.round_number and not cluster.state.epoch:
            cluster.replica.convict_participant(0)
            await wait_until(lambda: store.ledger.state.epoch)
        return await load_commit(round_number)

    with (
        # Without snapshots, the walk starts at the head.
        patch.object(cluster.nodes[0].members[0].states, "list_snapshots", list),
        patch.object(store, "load_commit", load_commit_after_rollback),
        pytest.raises(UnavailableError, match="the lineage changed"),
    ):
        await cluster.check_objects(0, commit)
    await cluster.check_objects(0, commit)


@run_simulated
async def test_old_weights_cost_a_bounded_walk_and_a_bounded_share_of_a_thread():
    cluster = await Cluster(1, stripe_groups=((0,),), cache_bytes=1).start()
    interval = cluster.nodes[0].members[0].stripe.weights_interval_rounds
    await cluster.run_rounds(3 * interval, is_finalized=True)
    await asyncio.sleep(1)
    cluster.restart_nodes()
    await cluster.wait_until_ready()

    async def count_applied_deltas(round_number):
        start_count = cluster.get_metric(0, "rebuild_deltas_total")
        digest = cluster.replica.round_replies[round_number][0].commit.results[0].weights
        await cluster.call(0, GET_WEIGHTS, ObjectRead(0, round_number, digest, max_bytes=1))
        return cluster.get_metric(0, "rebuild_deltas_total") - start_count

    assert await count_applied_deltas(interval * 3 // 2) == interval // 2
    cluster.processes[0].thread_delay_ms = (10, 10)
    start_seconds = cluster.loop.time()  # Virtual time.
    numbers = [interval // 2, interval * 5 // 2] * 5
    # Each delta takes at least three jobs on a thread.
    work_seconds = 0.03 * sum([await count_applied_deltas(number) for number in numbers])
    assert cluster.loop.time() - start_seconds > 2 * work_seconds
