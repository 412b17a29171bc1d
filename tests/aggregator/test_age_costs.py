"""An aggregator's work for one final round does not depend on the run's age."""

import asyncio
from functools import partial
from unittest.mock import AsyncMock, Mock

import pytest

from roundledger.server.aggregator.repair.final_rounds import FinalRoundRepairer
from roundledger.server.aggregator.repair.queue import _Lane
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.aggregator.store.catalog import RoundCatalog, RoundEvent, RoundState
from roundledger.server.aggregator.store.final_index import Location
from roundledger.server.aggregator.store.history_store import RESULT_SUFFIX, FinalRoundStore
from tests.simulation.loop import SimulatedLoop
from tests.support.work import measure_work


def create_repairer(round_count):
    """Its disk is empty, and it has copied the latest state."""
    store = Mock(catalog=RoundCatalog(lambda: None))
    store.stripe = Mock(settings=AggregatorSettings(), weights_bytes=1)
    store.ledger.require_final_round = lambda: round_count
    store.rounds.list_rounds = list
    return store, FinalRoundRepairer(store, Mock(), Mock(), Mock(), lambda: round_count)


def test_repair_of_an_empty_disk_is_linear_and_keeps_its_order():
    async def repair_rounds(round_count):
        store, repairer = create_repairer(round_count)
        lane, repaired = _Lane(repairer.repair), []
        with measure_work() as work:
            while len(repaired) < round_count:
                if len(repaired) == 16:
                    repairer.requested_rounds.add(1)
                lane.list_due_rounds(0)
                assert lane.waiting_rounds
                while lane.waiting_rounds:
                    repaired.append(lane.waiting_rounds.popleft())
                    store.catalog.apply_event(repaired[-1], RoundEvent.FILES_COMPLETED)
        expected = list(range(round_count, 1, -1))
        assert repaired == [*expected[:16], 1, *expected[16:]]
        return work.line_count

    young, old = (SimulatedLoop().run(repair_rounds(count)) for count in (200, 2_000))
    assert old <= 20 * young


READS_EACH_ROUND = pytest.mark.xfail(strict=True, reason="a start reads each pruned round's index")


@pytest.mark.parametrize("counts_reads", [False, pytest.param(True, marks=READS_EACH_ROUND)])
def test_start_reads_the_indexes_of_a_directory_in_one_call(monkeypatch, counts_reads):
    to_thread = AsyncMock(side_effect=lambda function, *arguments: function(*arguments))
    monkeypatch.setattr(asyncio, "to_thread", to_thread)

    async def count_calls(round_count):
        store, repairer = create_repairer(round_count)
        store.stripe.settings = AggregatorSettings(retention_rounds=1)
        store.history = history = Mock(format_name=lambda *parts: parts)
        names = {(number, RESULT_SUFFIX) for number in range(1, round_count + 1)}
        history.list_names = AsyncMock(return_value=names)
        history._read_index.side_effect = lambda number: Mock(
            location=Location.SUM if number == 5 else Location.ARCHIVED_SUM
        )
        history.find_indexes = partial(FinalRoundStore.find_indexes, history)
        to_thread.reset_mock()
        await repairer.recover()
        assert store.catalog.list_rounds(RoundState.INCOMPLETE) == [5]
        return (history._read_index if counts_reads else to_thread).call_count

    young, old = (SimulatedLoop().run(count_calls(count)) for count in (90, 900))
    assert old == young
