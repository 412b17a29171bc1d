"""The order of one volunteer's jobs, in rounds of 10 simulated seconds."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from roundledger.client.duties.auditor import Auditor
from roundledger.client.duties.context import ParticipantSettings
from roundledger.client.duties.host import Host
from roundledger.client.duties.levels import LevelSelector
from roundledger.client.duties.priorities import DevicePriorities, LoadPriorities
from roundledger.client.execution.compute import ComputeEngine, ComputeJob, Purpose, Speed
from roundledger.concurrency import TaskScope
from roundledger.protocol.api.participation import AuditTask, DisputeTask, Duties
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.contributions import Slot
from roundledger.training.execution import Progress
from tests.ledger.script import build_header
from tests.simulation.loop import SimulatedLoop


def build_task(round_number, reason=AuditReason.SAMPLE):
    header = build_header(Slot(round_number, bytes(32), 1), 1)
    return AuditTask(round_number, reason, header, ())


@pytest.mark.parametrize(
    ("compute_seconds", "task", "has_deadline", "expected_end"),
    [
        (2, build_task(1), True, 4),
        (2, build_task(2), True, 2),
        (2, build_task(1, AuditReason.BEST_EFFORT), True, 2),
        (2, build_task(1, AuditReason.DUPLICATE), True, 4),
        (2, build_task(1, AuditReason.REPEAT), True, 2),
        # The slot must start after 2.75 s, so two steps of the audit fit before it.
        (5, build_task(1), True, 7),
        (8, build_task(1), True, 8),
        (8, build_task(1), False, 8),
        (2, build_task(1), False, 4),
        (2, build_task(1, AuditReason.REPEAT), False, 2),
    ],
)
def test_older_audit_precedes_the_slot_while_that_has_slack(
    compute_seconds, task, has_deadline, expected_end
):
    loop, engine, slot = SimulatedLoop(), ComputeEngine(), Slot(2, bytes(32), 0)
    engine.pace = lambda job: compute_seconds
    priorities = DevicePriorities(engine, 0, round_ms=10_000)

    async def run_job(*job):
        steps = (Progress(1 / 5, lambda: None) for _ in range(5))
        await engine.run_computation(ComputeJob(*job), steps)
        return loop.time()

    async def run_round():
        opening_time = await run_job(Purpose.SLOT, slot)
        priorities.plan_slot(2, opening_time + 10 if has_deadline else None)
        priorities.order_audits([task])
        jobs = run_job(Purpose.SLOT, slot), run_job(Purpose.AUDIT, task.header.body.slot)
        return (await asyncio.gather(*jobs))[0] - opening_time

    assert loop.run(run_round()) == pytest.approx(expected_end, abs=0.05)


def test_urgent_audit_starts_however_many_are_suspended():
    started_rounds, active_rounds = [], set()

    async def load_inputs(slot, stripe_weights, named_digest):
        started_rounds.append(slot.round_number)
        active_rounds.add(slot.round_number)
        try:
            await asyncio.Event().wait()
        finally:
            active_rounds.remove(slot.round_number)

    context = SimpleNamespace(
        settings=ParticipantSettings(),
        resources=Mock(round_ms=1_000, program=Mock(reads_weights=False)),
        load_inputs=load_inputs,
        retry_computation=lambda attempt: attempt(),
    )

    async def assign_ever_more_urgent_audits():
        async with TaskScope() as scope:
            auditor = Auditor(context, LoadPriorities(), scope)
            scope.create_task(auditor.run())
            for first_round in range(6, 0, -1):
                tasks = [build_task(round_number) for round_number in range(first_round, 7)]
                position = SimpleNamespace(log_index=1)
                auditor.update_duties(SimpleNamespace(audits=tasks, position=position))
                await asyncio.sleep(1)
            return set(active_rounds)

    assert SimulatedLoop().run(assign_ever_more_urgent_audits()) == {1, 2, 3, 4}
    assert started_rounds == [6, 5, 4, 3, 2, 1]


def test_slot_that_closes_before_it_is_computed_delays_no_audit():
    loop, engine, task = SimulatedLoop(), ComputeEngine(), build_task(1)
    context = Mock(participant_index=0, retry_computation=lambda _: asyncio.Event().wait())
    assignment = Mock(round_number=2, base_digest=bytes(32), remaining_ms=10_000)
    duties = Duties(Mock(), 0, assignment, (0,), (), (), 0, 0, False, False, False, None)

    async def run_round():
        async with TaskScope() as scope:
            priorities = DevicePriorities(engine, 0, 10_000)
            levels = LevelSelector(context, priorities, scope, is_auditor=True)
            host = Host(context, priorities, LoadPriorities(), levels, scope)
            host.update_duties(duties)
            await asyncio.sleep(1)
            host.update_duties(replace(duties, open_slots=()))
            async with asyncio.timeout(1):
                job = ComputeJob(Purpose.AUDIT, task.header.body.slot)
                await engine.run_computation(job, (step for step in ()))

    loop.run(run_round())


def create_priorities(compute_seconds=2):
    engine = Mock(estimate_speed=lambda: Speed(compute_seconds, compute_seconds / 5))
    return DevicePriorities(engine, 0, round_ms=10_000), engine


def list_ranks(engine, tasks):
    """Return the ranks of the own slot, a dispute and the audits of `tasks`."""
    slot = Slot(9, bytes(32), 0)
    jobs = [ComputeJob(Purpose.SLOT, slot), ComputeJob(Purpose.DISPUTE, slot)]
    jobs += [ComputeJob(Purpose.AUDIT, task.header.body.slot) for task in tasks]
    return [engine.rank_job(job)[0] for job in jobs]


def test_dispute_yields_to_slots_after_its_verdict():
    priorities, engine = create_priorities()
    header = Mock(body=Mock(slot=Slot(9, bytes(32), 0)))
    priorities.order_disputes([DisputeTask(header, (), has_verdict=True)])
    assert list_ranks(engine, []) == [2, 3]


def test_ranks_change_as_the_slots_deadline_approaches():
    loop, (priorities, engine) = SimulatedLoop(), create_priorities()
    reasons = (AuditReason.SAMPLE, AuditReason.REPEAT, AuditReason.BEST_EFFORT)
    tasks = [build_task(number, reason) for number, reason in enumerate(reasons, 1)]

    async def run_rounds():
        priorities.order_audits(tasks)
        priorities.plan_slot(8, loop.time() + 5)
        # Without a deadline, and the timer of the previous slot no longer applies.
        priorities.plan_slot(9, None)
        assert list_ranks(engine, tasks) == [2, 1, 1, 3, 3]
        await asyncio.sleep(5)
        assert list_ranks(engine, tasks) == [2, 1, 3, 3, 3]
        priorities.plan_slot(9, None)  # Another host's slot.
        assert list_ranks(engine, tasks)[0] == 0
        priorities.plan_slot(9, loop.time() + 10)
        assert list_ranks(engine, tasks) == [2, 1, 1, 3, 3]
        await asyncio.sleep(3)  # Longer than one execution.
        assert list_ranks(engine, tasks) == [2, 1, 3, 3, 3]
        await asyncio.sleep(3)
        assert list_ranks(engine, tasks) == [0, 1, 3, 3, 3]

    loop.run(run_rounds())


@pytest.mark.parametrize(
    ("compute_seconds", "upload_seconds", "expected_start"),
    [(2, 0, 106.2), (2, 2, 104.7), (9, 0, 100), (0, 0, 100)],
)
def test_device_is_reserved_in_time_for_the_next_slot_and_its_upload(
    compute_seconds, upload_seconds, expected_start
):
    priorities, engine = create_priorities(compute_seconds)
    priorities.upload_seconds = upload_seconds
    priorities.expect_slot(opening_time=100)
    assert engine.reserve_device.call_args.args == pytest.approx((expected_start, 101))


def test_background_load_restarts_once_every_foreground_load_has_ended():
    loop, loads, start_times = SimulatedLoop(), LoadPriorities(), []

    async def load_slowly():
        start_times.append(loop.time())
        await asyncio.sleep(10)

    async def load_in_foreground(delay_seconds, duration_seconds):
        await asyncio.sleep(delay_seconds)
        with loads.load_in_foreground():
            await asyncio.sleep(0)
            # The background load is being interrupted by now.
            with loads.load_in_foreground():
                await asyncio.sleep(duration_seconds)

    async def run_loads():
        foreground_loads = load_in_foreground(1, 1), load_in_foreground(1, 3)
        await asyncio.gather(loads.load_in_background(load_slowly), *foreground_loads)

    loop.run(run_loads())
    assert [time - start_times[0] for time in start_times] == pytest.approx([0, 4], abs=0.05)
