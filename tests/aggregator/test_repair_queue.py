"""The order, the retries and the isolation of repairs, and the catalog's transitions."""

import asyncio

from roundledger.concurrency import TaskScope
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.repair.queue import Repair, RepairPriority, RepairQueue
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.aggregator.store.catalog import RoundCatalog, RoundEvent, RoundState
from roundledger.server.aggregator.tasks import BackoffError, ChangeSignal, RetrySchedule
from tests.aggregator.cluster import run_simulated


def build_repair(priority, numbers, attempts, act=None, **options):
    """Each attempt is appended to `attempts`, and awaits `act`, which may raise."""
    pending = set(numbers)

    async def repair_round(number):
        attempts.append(number)
        await (act(number) if act else asyncio.sleep(0.1))
        pending.remove(number)

    retries = RetrySchedule(AggregatorSettings())
    return Repair(priority, lambda: pending, repair_round, retries, **options)


async def run_queue(repairs, duration_seconds):
    async with TaskScope() as scope:
        scope.create_task(RepairQueue(repairs, ChangeSignal(), 200).run())
        await asyncio.sleep(duration_seconds)


@run_simulated
async def test_optional_repairs_wait_until_each_urgent_round_has_had_an_attempt():
    async def fail_second_round(number):
        await asyncio.sleep(1)
        if number == 2:
            raise UnavailableError("no copy is reachable")

    attempts = []
    urgent = build_repair(RepairPriority.URGENT, [1, 2, 3], attempts, fail_second_round)
    await run_queue([build_repair(RepairPriority.OPTIONAL, [9], attempts), urgent], 10)
    assert attempts[:3] == [1, 2, 3] and 9 in attempts and attempts.count(2) > 2


@run_simulated
async def test_a_hanging_repair_delays_no_other_kind():
    attempts = []
    hanging = build_repair(
        RepairPriority.NORMAL, [1, 2], attempts, lambda _: asyncio.Event().wait()
    )
    await run_queue([hanging, build_repair(RepairPriority.NORMAL, [3, 4], attempts)], 1)
    assert attempts == [1, 3, 4]


@run_simulated
async def test_batches_continue_in_order_of_rank_without_a_change_of_the_store():
    attempts = []
    options = {"rank_round": lambda number: (-number,), "max_batch_count": 2}
    await run_queue([build_repair(RepairPriority.URGENT, range(7), attempts, **options)], 2)
    assert attempts == [6, 5, 4, 3, 2, 1, 0]


@run_simulated
async def test_a_backoff_counts_against_no_round():
    async def refuse_request(_):
        raise BackoffError("the archive has failed lately")

    attempts = []
    repair = build_repair(RepairPriority.NORMAL, [1, 2], attempts, refuse_request)
    await run_queue([repair], 1)
    assert set(attempts) == {1} and 3 <= len(attempts) <= 6 and not repair.retries.failures


def test_a_round_that_loses_a_fake_and_gets_it_back():
    catalog = RoundCatalog(lambda: None)
    catalog.add_final_rounds(1)
    transcript = [
        (RoundEvent.UPLOAD_NEEDED, RoundState.INCOMPLETE),
        (RoundEvent.FILES_COMPLETED, RoundState.SETTLED),
        (RoundEvent.UPLOAD_NEEDED, RoundState.UNARCHIVED),
        (RoundEvent.UPLOAD_ENDED, RoundState.SETTLED),
        # A recomputation that ends after the round's completion says nothing about it.
        (RoundEvent.UPDATES_LOST, RoundState.SETTLED),
        (RoundEvent.FILES_MISSING, RoundState.INCOMPLETE),
        (RoundEvent.UPDATES_LOST, RoundState.IRREPARABLE),
        (RoundEvent.SUM_VERIFIED, RoundState.SUM_ONLY),
        (RoundEvent.FILES_MISSING, RoundState.SUM_ONLY),
        (RoundEvent.SUM_LOST, RoundState.IRREPARABLE),
        (RoundEvent.FILES_COMPLETED, RoundState.SETTLED),
    ]
    for event, expected in transcript:
        catalog.apply_event(1, event)
        assert catalog.get_state(1) is expected
    assert not catalog.list_rounds(*RoundState)
