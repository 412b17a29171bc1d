"""The order of one volunteer's jobs, in rounds of 10 simulated seconds."""

import asyncio
from types import SimpleNamespace

import pytest

from roundledger.client.auditor import Auditor
from roundledger.client.compute import ComputeEngine, ComputeJob, Purpose
from roundledger.client.context import ParticipantSettings
from roundledger.client.priorities import DevicePriorities, LoadPriorities
from roundledger.concurrency import TaskScope
from roundledger.protocol.api.participation import AuditTask
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.contributions import Slot
from roundledger.training.execution import Progress
from tests.simulation.loop import SimulatedLoop


def build_task(round_number, reason=AuditReason.SAMPLE):
    header = SimpleNamespace(body=SimpleNamespace(slot=Slot(round_number, bytes(32), 1)))
    return AuditTask(round_number, reason, header, ())


@pytest.mark.parametrize(
    ("compute_seconds", "task", "has_deadline", "expected_end"),
    [
        (2, build_task(1), True, 4),
        (2, build_task(2), True, 2),
        (2, build_task(1, AuditReason.BEST_EFFORT), True, 2),
        # The slot must start after 2.75 s, so two steps of the audit fit before it.
        (5, build_task(1), True, 7),
        (8, build_task(1), True, 8),
        (8, build_task(1), False, 16),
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

    async def load_inputs(slot, stripe_weights):
        started_rounds.append(slot.round_number)
        active_rounds.add(slot.round_number)
        try:
            await asyncio.Event().wait()
        finally:
            active_rounds.remove(slot.round_number)

    context = SimpleNamespace(
        settings=ParticipantSettings(),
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
