"""A volunteer stays within the memory of its machine or container."""

import asyncio
from unittest.mock import Mock

import pytest

from roundledger.client.execution import memory_budget, runner
from roundledger.client.execution.compute import ComputeEngine
from roundledger.client.execution.memory_budget import PROCESS_BYTES, MemoryBudget, plan_memory
from roundledger.client.execution.runner import ProgramRunner
from roundledger.client.execution.spare_memory import SpareMemory
from roundledger.dispute.party import WithdrawalError
from roundledger.protocol.errors import ConfigurationError
from roundledger.training.execution import Progress
from roundledger.training.program import MemoryNeeds
from tests.simulation.loop import SimulatedLoop

GIB = 2**30
NEEDS = MemoryNeeds(6 * GIB, 3 * GIB, 9 * GIB, max_execution_count=3, self_test_bytes=8 * GIB)


def plan_for_limit(monkeypatch, limit_gib, cache_bytes=None):
    """The weights have 1 GiB, and four threads are allowed."""
    limit_bytes = PROCESS_BYTES + int(limit_gib * GIB)
    monkeypatch.setattr(memory_budget, "read_memory_limit_bytes", lambda: limit_bytes)
    program = Mock(parameter_count=GIB // 4, device="cpu", fit_memory=lambda: NEEDS)
    return plan_memory(program, 4, cache_bytes)


@pytest.mark.parametrize(
    ("limit_gib", "expected"),
    [
        (8, MemoryBudget(1, 0, 0)),
        (9.5, MemoryBudget(1, GIB, GIB // 2)),
        (11, MemoryBudget(1, 3 * GIB, 0)),
        (17, MemoryBudget(1, 9 * GIB, 0)),
        (23, MemoryBudget(2, 9 * GIB, 0)),
        (33, MemoryBudget(3, 12 * GIB, GIB)),
    ],
)
def test_the_budget_grows_with_the_limit(monkeypatch, limit_gib, expected):
    assert plan_for_limit(monkeypatch, limit_gib) == expected


def test_a_small_machine_is_told_the_need(monkeypatch):
    with pytest.raises(ConfigurationError, match=r"needs 8\.19 GiB of main memory .* 7\.19 GiB$"):
        plan_for_limit(monkeypatch, 7)
    with pytest.raises(ConfigurationError, match="lower --cache-mib"):
        plan_for_limit(monkeypatch, 9, cache_bytes=4 * GIB)


def test_a_dispute_that_does_not_fit_is_left_to_the_referee():
    with pytest.raises(WithdrawalError, match="memory"):
        ProgramRunner(None, None).limit_memory(SpareMemory(8, 3, 9)).get_dispute_program(None)


@pytest.mark.parametrize(("suspended_count", "expected_start_count"), [(0, 2), (1, 1)])
def test_a_displaced_audit_keeps_its_state_only_within_the_budget(
    monkeypatch, suspended_count, expected_start_count
):
    started, live, live_counts = [], set(), []

    def iterate_contribution(program, slot, weights, dataset):
        started.append(slot)
        live.add(slot)
        live_counts.append(len(live))
        try:
            for _ in range(8):
                yield Progress(1 / 8, lambda: None)
        finally:
            live.remove(slot)
        return slot

    async def run_scenario():
        engine = ComputeEngine(thread_count=0, duty_cycle=0.99)
        executor = ProgramRunner(None, engine).limit_memory(SpareMemory(suspended_count, 1))
        audit = asyncio.create_task(
            executor.reexecute_header(Mock(slot="audit"), None, Mock(training=()))
        )
        for slot in ("first", "second"):
            for _ in range(6):
                await asyncio.sleep(0)
            assert await executor.execute_slot(slot, None, Mock(training=())) == slot
        assert await audit == "audit"

    monkeypatch.setattr(runner, "iterate_contribution", iterate_contribution)
    asyncio.run(run_scenario())
    assert (started.count("audit"), max(live_counts)) == (expected_start_count, 1 + suspended_count)


def test_an_audit_without_memory_for_a_suspension_finishes_between_slots(monkeypatch):
    def iterate_contribution(program, slot, weights, dataset):
        for _ in range(8):
            yield Progress(1 / 8, lambda: None)
        return slot

    async def count_rounds():
        """A contribution takes 6 s of each round of 10 s, so no audit fits between two."""
        engine, slots = ComputeEngine(thread_count=0), []
        engine.pace = lambda job: 6
        executor = ProgramRunner(None, engine).limit_memory(SpareMemory(0, 1))
        audit = asyncio.create_task(
            executor.reexecute_header(Mock(slot="audit"), None, Mock(training=()))
        )
        while not audit.done() and len(slots) < 10:
            slots.append(
                asyncio.create_task(executor.execute_slot(len(slots), None, Mock(training=())))
            )
            await asyncio.sleep(10)
        assert await asyncio.gather(*slots) == list(range(len(slots)))
        return len(slots)

    monkeypatch.setattr(runner, "iterate_contribution", iterate_contribution)
    assert SimulatedLoop().run(count_rounds()) <= 3


def test_a_dispute_waits_for_the_memory_of_suspensions_and_other_disputes():
    async def check_order():
        memory, events = SpareMemory(total_bytes=10, suspended_bytes=3, dispute_bytes=9), []

        async def hold_dispute(name):
            async with memory.reserve_dispute():
                events.append(name)
                await asyncio.sleep(10)

        assert memory.try_acquire_suspension()
        tasks = [asyncio.create_task(hold_dispute(name)) for name in "abc"]
        await asyncio.sleep(1)
        assert not events
        assert not memory.try_acquire_suspension()
        memory.release_suspension()
        await asyncio.sleep(1)
        assert events == ["a"]
        tasks[1].cancel()
        await asyncio.wait(tasks)
        assert events == ["a", "c"]
        assert [memory.try_acquire_suspension() for _ in range(4)] == [True, True, True, False]

    SimulatedLoop().run(check_order())
