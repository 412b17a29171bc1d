"""A replacement leaves its peers' cores to the rounds that they sum again."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol import entries
from roundledger.server.aggregator.serve.group import GroupHandler
from tests.aggregator.cluster import Cluster, run_simulated
from tests.aggregator.test_selective_rollback import SELECTIVE
from tests.aggregator.test_step_in_place import record_calls, run_derived_rounds
from tests.simulation.loop import wait_until

ROUND_MS = 90_000
HOST_COUNT = 12


async def start_rollback_without_member(group=(0, 1, 2)):
    """Return a cluster whose three rounds are sealed again, and whose first disk is empty."""
    policy = replace(SELECTIVE, round_ms=ROUND_MS, window_ms=4 * ROUND_MS)
    cluster = await Cluster(HOST_COUNT, 64, (group,), policy=policy, cache_bytes=1).start()
    cluster.block_referee()
    await run_derived_rounds(cluster, 3)
    cluster.crash_node(0)
    cluster.disks[0].wipe()
    cluster.replica.convict_participant(0)
    return cluster


async def start_replacement(cluster):
    """It learns of the seals as entries, like a node that was catching up at the conviction."""
    cluster.network.block(["aggregator-0"], ["aggregator-1", "aggregator-2"])
    cluster.start_node(0)
    node = cluster.nodes[0]
    await wait_until(lambda: node.members)
    for round_ in cluster.state.open_rounds:
        cluster.replica.apply(entries.Seal(round_.open_index))
    await asyncio.sleep(0.1)
    cluster.network.heal()


def count_fetched(cluster):
    return cluster.get_metric(0, "fetched_updates_total")


@run_simulated
async def test_a_replacement_copies_updates_only_after_the_commits(monkeypatch):
    cluster = await start_rollback_without_member()
    await start_replacement(cluster)
    requests = record_calls(monkeypatch, GroupHandler, "get_updates")
    await asyncio.sleep(10)
    assert not [item for _, item in requests if len(item.update_digests) > 1]
    while cluster.state.sealed_rounds:
        await cluster.close_round()
    await asyncio.sleep(2)
    assert count_fetched(cluster) >= 3 * (HOST_COUNT - 1)


@pytest.mark.parametrize("is_suspected", [False, True])
@run_simulated
async def test_a_replacement_that_the_majority_needs_waits_a_quarter_round_at_most(is_suspected):
    cluster = await start_rollback_without_member()
    await start_replacement(cluster)
    cluster.crash_node(1)
    start_ms = get_monotonic_ms()
    if is_suspected:
        cluster.nodes[0].members[0].peers._health.suspect_node("aggregator-1", start_ms)
    while cluster.state.sealed_rounds:
        await cluster.close_round()
    assert get_monotonic_ms() - start_ms < 5_000 + (0 if is_suspected else ROUND_MS / 4)


@run_simulated
async def test_a_replacement_in_a_group_of_two_does_not_wait():
    cluster = await start_rollback_without_member(group=(0, 1))
    await start_replacement(cluster)
    start_ms = get_monotonic_ms()
    while cluster.state.sealed_rounds:
        await cluster.close_round()
    assert get_monotonic_ms() - start_ms < 5_000
