"""The batches in which a member receives updates."""

import asyncio
from contextlib import closing
from types import SimpleNamespace

import pytest

from roundledger.concurrency import TaskScope
from roundledger.server.aggregator.ingest.relay import Relay, RelayedUpdate
from tests.simulation.loop import SimulatedLoop


@pytest.mark.parametrize(("host_count", "expected_sizes"), [(10, [1] * 7), (6000, [1, 4, 2])])
def test_a_large_fleet_delays_only_partial_batches(host_count, expected_sizes):
    stripe = SimpleNamespace(batch_count=4, held_stripe_count=1, payload_bytes=1)
    ledger = SimpleNamespace(state=SimpleNamespace(active_hosts=range(host_count)))
    batch_sizes, outcomes = [], []

    async def store_batch(updates):
        batch_sizes.append(len(updates))
        return [True] * len(updates)

    async def run_scenario():
        relay = Relay(
            stripe,
            ledger,
            SimpleNamespace(majority=1, own_name="own", member_names=["own"]),
            store_batch,
        )
        async with TaskScope() as scope:
            scope.create_task(relay.run())
            for _ in range(7):
                relay.replicate(RelayedUpdate(None), outcomes.append)
                await asyncio.sleep(0.001)
            await asyncio.sleep(0.025)

    with closing(SimulatedLoop()) as loop:
        loop.run_until_complete(run_scenario())
    assert (batch_sizes, outcomes) == (expected_sizes, [True] * 7)
