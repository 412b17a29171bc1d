"""The order in which a member repairs the rounds that the archive has lost."""

import asyncio
from contextlib import suppress

import pytest

from roundledger.client.connection import DEFAULT_RETRY_TIMEOUT_MS
from roundledger.protocol.replies import UnavailableError
from tests.aggregator.cluster import run_simulated
from tests.aggregator.test_backups import archive_fakes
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
    assert 1 not in store.incomplete_rounds


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="a read gives no priority")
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
