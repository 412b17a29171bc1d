"""An aggregator's work for one final round does not depend on the run's age."""

import asyncio
from functools import partial
from unittest.mock import AsyncMock, Mock

from roundledger.server.aggregator import sizes
from roundledger.server.aggregator.repair import final_rounds
from roundledger.server.aggregator.repair.final_rounds import FinalRoundRepairer
from roundledger.server.aggregator.repair.queue import _Lane
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.aggregator.store import history_store
from roundledger.server.aggregator.store.catalog import RoundCatalog, RoundEvent, RoundState
from roundledger.server.aggregator.store.final_index import FinalIndex, Location
from roundledger.server.aggregator.store.history_store import RESULT_SUFFIX, FinalRoundStore
from tests.aggregator.cluster import Cluster, create_archive, run_simulated
from tests.aggregator.test_step_in_place import get_member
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


def test_start_reads_the_indexes_of_a_directory_in_one_call(monkeypatch):
    to_thread = AsyncMock(side_effect=lambda function, *arguments: function(*arguments))
    monkeypatch.setattr(asyncio, "to_thread", to_thread)

    async def count_calls(round_count):
        store, repairer = create_repairer(round_count)
        store.stripe.settings = AggregatorSettings(retention_rounds=1)
        store.history = history = Mock(format_name=lambda *parts: parts)
        history.adopt_marker.return_value = False
        names = {(number, RESULT_SUFFIX) for number in range(1, round_count + 1)}
        history.list_names = AsyncMock(return_value=names)
        history._read_index.side_effect = lambda number: Mock(
            location=Location.SUM if number == 5 else Location.ARCHIVED_SUM
        )
        history.find_indexes = partial(FinalRoundStore.find_indexes, history)
        to_thread.reset_mock()
        await repairer.recover()
        assert store.catalog.list_rounds(RoundState.INCOMPLETE) == [5]
        return to_thread.call_count

    young, old = (SimulatedLoop().run(count_calls(count)) for count in (90, 900))
    assert old == young


@run_simulated
async def test_start_reads_no_index_of_an_archived_directory(monkeypatch):
    monkeypatch.setattr(sizes, "MIN_UPDATES_PER_SUM_RATIO", 0)
    for module in history_store, final_rounds:
        monkeypatch.setattr(module, "ROUNDS_PER_DIRECTORY", 4)
    cluster = await Cluster(archive=create_archive(), retention_rounds=1).start()

    async def recover_rounds():
        """Return the rounds whose indexes a start reads, and those that it finds incomplete."""
        old = get_member(cluster).store
        history = FinalRoundStore(old.disk, old.stripe, old.archive, Mock(), Mock())
        history._read_index = Mock(wraps=history._read_index)
        store, repairer = create_repairer(cluster.state.final_round)
        store.history, store.stripe = history, old.stripe
        await repairer.recover()
        numbers = [call.args[0] for call in history._read_index.call_args_list]
        return numbers, store.catalog.list_rounds(RoundState.INCOMPLETE)

    for round_count in 14, 2:
        await cluster.run_rounds(round_count, is_finalized=True)
        await cluster.wait_until_archived()
        await asyncio.sleep(30)
    assert await recover_rounds() == ([12, 13, 14, 15, 16], [])
    # Round 5 returns to the disk, which then loses its sum.
    history = get_member(cluster).store.history
    index = FinalIndex((await history.read_index(5)).commit, Location.SUM)
    await history.write_result(index, await history.read_result(5))
    assert (await recover_rounds())[1] == [5]
