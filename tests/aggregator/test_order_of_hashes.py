"""Members hash their stripes in different orders, so a commit needs none of them to finish."""

import asyncio

import pytest

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.digests import hash_object
from roundledger.server.aggregator.derive.permits import DerivationPermits
from tests.aggregator.cluster import Cluster, run_simulated

HASH_MS = 100


@run_simulated
async def test_a_commit_of_three_stripes_on_one_core_waits_for_two_of_them(monkeypatch):
    cluster = await Cluster(parameter_count=3 * 4096, stripe_groups=((0, 1, 2),) * 3).start()
    run_on_thread = asyncio.to_thread

    async def delay_hashes(function, *arguments, **options):
        is_hash = getattr(function, "func", None) is hash_object
        await asyncio.sleep(is_hash * HASH_MS / 1000)
        return await run_on_thread(function, *arguments, **options)

    monkeypatch.setattr(asyncio, "to_thread", delay_hashes)
    for node in cluster.nodes.values():
        node._shared.pacer.derivation_permits = DerivationPermits(1)
    for _ in range(3):
        await cluster.fill_round()
        await asyncio.sleep(0.5)
        start_ms = get_monotonic_ms()
        await cluster.close_round()
        # Each stripe has two such hashes, and one of a spare stripe may start before any other.
        assert 4 * HASH_MS <= get_monotonic_ms() - start_ms < 6 * HASH_MS


@pytest.mark.parametrize("turn_count", range(4))
@run_simulated
async def test_a_cancelled_waiter_keeps_no_permit(turn_count):
    permits, order = DerivationPermits(1), []

    async def run_job(name, is_deferrable=False):
        async with permits.hold_permit(is_deferrable=is_deferrable):
            await asyncio.sleep(0)
            order.append(name)

    async with permits.hold_permit(is_deferrable=False):
        jobs = ("spare", True), ("cancelled",), ("first",), ("second",)
        tasks = [asyncio.create_task(run_job(*job)) for job in jobs]
        await asyncio.sleep(0)
        if not turn_count:
            tasks[1].cancel()
    for _ in range(turn_count - 1):
        await asyncio.sleep(0)
    tasks[1].cancel()
    await asyncio.wait(tasks, timeout=1)
    assert [name for name in order if name != "cancelled"] == ["first", "second", "spare"]
