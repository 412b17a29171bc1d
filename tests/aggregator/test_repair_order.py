"""The order in which a member repairs the rounds that the archive has lost."""

import asyncio
from contextlib import suppress
from random import Random

import pytest
from msgspec.structs import replace

from roundledger.client.calls.connection import DEFAULT_RETRY_TIMEOUT_MS
from roundledger.client.calls.session import Session
from roundledger.protocol.replies import UnavailableError
from tests.aggregator.cluster import run_simulated
from tests.aggregator.test_backups import archive_fakes
from tests.ledger.script import POLICY
from tests.simulation.loop import wait_until

HOST_COUNT, ROUND_COUNT = 2, 30


@run_simulated
async def test_newly_found_losses_do_not_starve_a_round_that_is_reexecuted():
    cluster = await archive_fakes(
        HOST_COUNT, (), ROUND_COUNT, stripe_groups=((0,),), scrub_interval_ms=10**7
    )
    store = cluster.nodes[0].members[0].store
    cluster.archive.objects.clear()
    store.record_damage(1)
    await wait_until(lambda: store.rounds.list_digests(1), interval_ms=1)
    for round_number in range(2, ROUND_COUNT + 1):
        store.record_damage(round_number)
    await asyncio.sleep(2)
    assert not store.catalog.is_incomplete(1)


@run_simulated
async def test_a_requested_round_is_repaired_before_its_reader_gives_up():
    cluster = await archive_fakes(
        HOST_COUNT, (), 2 * ROUND_COUNT, stripe_groups=((0,),), scrub_interval_ms=10**7
    )
    store = cluster.nodes[0].members[0].store
    cluster.archive.objects.clear()
    for round_number in range(1, 2 * ROUND_COUNT + 1):
        store.record_damage(round_number)
    for _ in range(DEFAULT_RETRY_TIMEOUT_MS // 1000):
        with suppress(UnavailableError):
            await cluster.check_updates(0, 1)
        await asyncio.sleep(1)
    await cluster.check_updates(0, 1)


async def lose_archive(round_count, fake_indexes=(), **settings):
    """Return a cluster whose calls are retried like those of a command."""
    cluster = await archive_fakes(HOST_COUNT, fake_indexes, round_count, **settings)
    transport = cluster.network.create_transport("client")
    session = Session(transport, [], Random(0), retry_timeout_ms=DEFAULT_RETRY_TIMEOUT_MS)
    names = [f"aggregator-{index}" for index in cluster.indexes]
    cluster.call = lambda _, endpoint, request: session.call(names, endpoint, request)
    cluster.archive.objects.clear()
    for node in cluster.nodes.values():
        for round_number in range(1, round_count + 1):
            node.members[0].store.record_damage(round_number)
    return cluster


def delay_reexecutions(cluster, delay_ms):
    reexecute_stripe = cluster._reexecute_stripe

    async def reexecute_after_delay(request):
        await asyncio.sleep(delay_ms / 1000)
        return await reexecute_stripe(request)

    cluster._reexecute_stripe = reexecute_after_delay


@pytest.mark.parametrize("fake_indexes", [(), (0,)])
@run_simulated
async def test_a_reader_waits_for_reexecutions_that_exceed_its_retry_timeout(fake_indexes):
    cluster = await lose_archive(3, fake_indexes, policy=replace(POLICY, audit_timeout_ms=100_000))
    delay_reexecutions(cluster, 4 * DEFAULT_RETRY_TIMEOUT_MS)
    await cluster.check_updates(0, 3)


@pytest.mark.parametrize("fake_indexes", [(), (0,), (0, 1)])
@run_simulated
async def test_a_reader_gets_every_round_of_a_lost_archive(fake_indexes):
    cluster = await lose_archive(2 * ROUND_COUNT, fake_indexes)
    for round_number in range(1, 2 * ROUND_COUNT + 1):
        await cluster.check_updates(0, round_number)


@run_simulated
async def test_a_reader_waits_for_a_repair_that_a_silent_member_prolongs():
    cluster = await lose_archive(3)
    cluster.processes[2].pause()
    await cluster.check_updates(0, 1)


@pytest.mark.parametrize("obstacle", ["unreachable_referee", "silent_referee", "lost_fakes"])
@run_simulated
async def test_a_reader_gives_up_if_the_repair_cannot_advance(obstacle):
    cluster = await lose_archive(3, (0, 1) if obstacle == "lost_fakes" else (), keep_backups=False)
    if obstacle == "unreachable_referee":
        cluster.block_referee()
    elif obstacle == "silent_referee":
        delay_reexecutions(cluster, 10**9)
    with pytest.raises(UnavailableError):
        async with asyncio.timeout(120):
            await cluster.check_updates(0, 1)
