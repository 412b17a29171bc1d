"""A large stripe's sum is completed and hashed before the deadline, and again if it changes."""

import asyncio

import pytest

from roundledger.server.aggregator.derive import running_sum
from roundledger.training.aggregation import StripeSum, TotalsHasher
from tests.aggregator.cluster import Cluster, run_simulated
from tests.aggregator.test_step_in_place import record_calls
from tests.simulation.loop import wait_until

HOST_COUNT = 4


async def accept_hosts(cluster, host_indexes):
    round_ = cluster.state.open_round
    expected_count = round_.contribution_count + len(host_indexes)
    for host_index in host_indexes:
        await cluster.submit_uploads(cluster.build_uploads(host_index))
    await wait_until(lambda: round_.contribution_count == expected_count)


async def start_round_without_last_host():
    cluster = await Cluster(HOST_COUNT, 2 * 4096, ((0, 1, 2),) * 2, cache_bytes=1).start()
    cluster.replica.open_round()
    await accept_hosts(cluster, range(HOST_COUNT - 1))
    return cluster


async def close_and_count_work(cluster, monkeypatch):
    """Return the passes over sums and their hashes, less those of the cluster's reference."""
    names = "add_payloads", "subtract_payloads", "compute_digest"
    adds, subtractions, hashes = (record_calls(monkeypatch, StripeSum, name) for name in names)
    await cluster.close_round(vote_count=3)
    return len(adds) + len(subtractions) - 2, len(hashes) - 2


@pytest.mark.parametrize("has_partial_upload", [False, True])
@run_simulated
async def test_a_seal_without_late_updates_leaves_no_work_on_the_sum(
    monkeypatch, has_partial_upload
):
    cluster = await start_round_without_last_host()
    if has_partial_upload:
        await cluster.send_upload(0, cluster.build_uploads(HOST_COUNT - 1)[0])
    await asyncio.sleep(cluster.state.policy.round_ms / 1000)
    assert await close_and_count_work(cluster, monkeypatch) == (0, 0)


@run_simulated
async def test_a_later_update_replaces_the_digest_which_is_attempted_only_once(monkeypatch):
    cluster = await start_round_without_last_host()
    await asyncio.sleep(cluster.state.policy.round_ms / 1000)
    hashed_parts = record_calls(monkeypatch, TotalsHasher, "update")
    await accept_hosts(cluster, [HOST_COUNT - 1])
    await asyncio.sleep(cluster.state.policy.round_ms / 1000)
    assert not hashed_parts
    assert (await close_and_count_work(cluster, monkeypatch))[1] == 6


@run_simulated
async def test_an_acceptance_ends_the_hash(monkeypatch):
    cluster = await start_round_without_last_host()
    monkeypatch.setattr(running_sum, "HASHED_PART_PARAMETERS", 1)
    is_accepted, run_on_thread = asyncio.Event(), asyncio.to_thread
    hashed_parts = record_calls(monkeypatch, TotalsHasher, "update")

    async def delay_hashes(function, *arguments, **options):
        if isinstance(getattr(function, "__self__", None), TotalsHasher):
            await is_accepted.wait()
        return await run_on_thread(function, *arguments, **options)

    monkeypatch.setattr(asyncio, "to_thread", delay_hashes)
    await asyncio.sleep(cluster.state.policy.round_ms / 1000)
    await accept_hosts(cluster, [HOST_COUNT - 1])
    await asyncio.sleep(0.5)
    is_accepted.set()
    await asyncio.sleep(0.5)
    assert len(hashed_parts) == 6
    await cluster.close_round(vote_count=3)
