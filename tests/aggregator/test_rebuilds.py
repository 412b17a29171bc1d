"""Rebuilds of old weights, under a full queue and across a rollback."""

import asyncio
from unittest.mock import patch

import pytest

from roundledger.protocol.api.stripes import GET_WEIGHTS, ObjectRead
from roundledger.protocol.digests import hash_object
from roundledger.protocol.replies import UnavailableError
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
        reply = await node.service.dispatch(GET_WEIGHTS, ObjectRead(0, round_number, digest))
        assert hash_object(reply.data) == digest

    member = node.members[0]
    assert all(held.commit.round_number != 46 for held in member.states.list_cached())
    async with member._shared.rebuild_permits.history:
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
    stripe, commit = cluster.nodes[0].members[0].stripe, cluster.state.final_commit
    load_commit = stripe.load_commit

    async def load_commit_after_rollback(round_number):
        if round_number > commit.round_number and not cluster.state.epoch:
            cluster.replica.convict_participant(0)
            await wait_until(lambda: stripe.ledger.state.epoch)
        return await load_commit(round_number)

    with (
        patch.object(stripe, "load_commit", load_commit_after_rollback),
        pytest.raises(UnavailableError, match="the lineage changed"),
    ):
        await cluster.check_objects(0, commit)
    await cluster.check_objects(0, commit)
