"""The compute engine in virtual time."""

import asyncio
import gc
import threading
import weakref

import pytest

from roundledger.client.execution.compute import ComputeEngine, ComputeJob, Purpose, Speed
from roundledger.protocol.contributions import Slot
from roundledger.training.dataset import WholeDataset
from roundledger.training.execution import Progress, iterate_contribution
from roundledger.training.registry import build_initial_weights, load_program
from tests.client.scenarios import SMALL_DECODER, build_decoder_recipe
from tests.simulation.loop import SimulatedLoop
from tests.support.runs import TEST_TEXT

STEP_COUNT = 4


class Device:
    """Each contribution takes four steps of one second."""

    def __init__(self, **options):
        self.loop = SimulatedLoop()
        self.engine = ComputeEngine(**options)
        self.engine.pace = lambda job: STEP_COUNT
        self.released_purposes = []

    def iterate_steps(self, purpose):
        for _ in range(STEP_COUNT):
            yield Progress(1 / STEP_COUNT, lambda: self.released_purposes.append(purpose))

    async def run_job(self, purpose, start_time=0):
        """Return the time at which the job ends."""
        await asyncio.sleep(start_time)
        job = ComputeJob(purpose, Slot(1, bytes(32), 0))
        await self.engine.run_computation(job, self.iterate_steps(purpose))
        return round(self.loop.time(), 1)

    def run(self, *coroutines):
        async def gather_results():
            return await asyncio.gather(*coroutines)

        return self.loop.run(gather_results())


def test_slot_suspends_an_audit_between_steps_and_the_audit_resumes():
    device = Device()
    jobs = [(Purpose.AUDIT, 0), (Purpose.AUDIT, 0.1), (Purpose.SLOT, 1.5), (Purpose.DISPUTE, 3)]
    assert device.run(*(device.run_job(*job) for job in jobs)) == [12, 16, 6, 10]
    assert device.released_purposes == [Purpose.AUDIT]
    assert device.engine.estimate_speed() == pytest.approx((4, 1))


def test_slot_displaces_only_the_least_urgent_of_two_jobs():
    device = Device(thread_count=2)
    jobs = [(Purpose.AUDIT, 0), (Purpose.DISPUTE, 0), (Purpose.SLOT, 0.5)]
    assert device.run(*(device.run_job(*job) for job in jobs)) == [7, 4, 5]


def test_device_idles_after_each_step_at_its_duty_cycle():
    device = Device(duty_cycle=0.25)
    assert device.run(device.run_job(Purpose.SLOT), device.run_job(Purpose.AUDIT)) == [13, 29]


def test_cancelled_job_frees_the_device_after_its_step():
    device = Device()

    async def cancel_job():
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(device.run_job(Purpose.SLOT), 1.5)

    assert device.run(cancel_job(), device.run_job(Purpose.AUDIT, 0.1)) == [None, 6]


@pytest.mark.parametrize(("slot_start_time", "expected"), [(2.6, [8.6, 6.6]), (20, [5, 24])])
def test_reservation_keeps_the_device_free_for_a_slot_until_it_ends(slot_start_time, expected):
    device = Device()

    async def run_jobs():
        origin = await device.run_job(Purpose.SLOT)
        device.engine.reserve_device(origin + 2.5, origin + 3)
        end_times = await asyncio.gather(
            device.run_job(Purpose.AUDIT), device.run_job(Purpose.SLOT, slot_start_time)
        )
        return [end_time - origin for end_time in end_times]

    assert device.run(run_jobs()) == [pytest.approx(expected)]


def test_job_with_slow_steps_begins_no_second_one_that_would_delay_a_slot():
    device = Device()

    async def run_jobs():
        origin = await device.run_job(Purpose.SLOT)
        device.engine.pace = lambda job: STEP_COUNT * (5 if job.purpose is Purpose.AUDIT else 1)
        device.engine.reserve_device(origin + 7, origin + 12)
        jobs = device.run_job(Purpose.AUDIT), device.run_job(Purpose.SLOT, 7)
        return [end_time - origin for end_time in await asyncio.gather(*jobs)]

    assert device.run(run_jobs()) == [pytest.approx([27, 11])]


def test_error_of_one_job_reaches_only_its_caller():
    device = Device()

    def fail_after_one_step():
        yield Progress(1 / STEP_COUNT, lambda: None)
        raise MemoryError

    async def run_failing_job():
        job = ComputeJob(Purpose.SLOT, Slot(1, bytes(32), 1))
        with pytest.raises(MemoryError):
            await device.engine.run_computation(job, fail_after_one_step())

    assert device.run(run_failing_job(), device.run_job(Purpose.AUDIT)) == [None, 5]


def test_error_after_a_cancellation_frees_the_device():
    device = Device(thread_count=0)

    async def run_cancelled_job():
        def cancel_and_fail():
            yield Progress(1 / STEP_COUNT, lambda: None)
            task.cancel()
            raise MemoryError

        job = ComputeJob(Purpose.SLOT, Slot(1, bytes(32), 1))
        task = asyncio.create_task(device.engine.run_computation(job, cancel_and_fail()))
        await asyncio.sleep(0)
        return await asyncio.wait_for(device.run_job(Purpose.AUDIT), 9)

    assert device.run(run_cancelled_job()) == [5]


def test_reservation_replaces_the_end_of_the_previous_one():
    device = Device()

    async def run_audit():
        for end_time in (1, 3):
            device.engine.reserve_device(-1, end_time)
        return await device.run_job(Purpose.AUDIT)

    assert device.run(run_audit()) == [7]


def test_dispute_does_not_enter_the_speed_estimate():
    device = Device()
    device.run(device.run_job(Purpose.DISPUTE))
    assert device.engine.estimate_speed() == (0, 0)


def test_slot_suspends_an_unpaced_audit_on_its_thread():
    engine, events, is_slot_queued = ComputeEngine(), [], threading.Event()

    async def run_jobs():
        loop, has_started = asyncio.get_running_loop(), asyncio.Event()

        def iterate_steps(purpose):
            for _ in range(2):
                assert threading.current_thread() is not loop_thread
                loop.call_soon_threadsafe(has_started.set)
                is_slot_queued.wait()
                events.append(purpose)
                yield Progress(1 / 2, lambda: None)

        def run_job(purpose):
            job = ComputeJob(purpose, Slot(1, bytes(32), 0))
            return engine.run_computation(job, iterate_steps(purpose))

        async def run_slot():
            await has_started.wait()
            loop.call_soon(is_slot_queued.set)
            await run_job(Purpose.SLOT)

        await asyncio.gather(run_job(Purpose.AUDIT), run_slot())

    loop_thread = threading.current_thread()
    asyncio.run(run_jobs())
    assert events == [Purpose.AUDIT, Purpose.SLOT, Purpose.SLOT, Purpose.AUDIT]


def test_job_that_is_cancelled_while_it_waits_frees_its_computation():
    device = Device()

    async def cancel_waiting_job():
        await asyncio.sleep(1)
        job = ComputeJob(Purpose.AUDIT, Slot(1, bytes(32), 1))
        computation = device.iterate_steps(job.purpose)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(device.engine.run_computation(job, computation), 1)
        return weakref.ref(computation)

    _, reference = device.run(device.run_job(Purpose.SLOT), cancel_waiting_job())
    gc.collect()
    assert reference() is None


@pytest.mark.parametrize("cause", ["cancellation", "reservation"])
def test_only_audit_on_a_thread_stops_after_its_present_step(cause):
    engine, step_indexes = ComputeEngine(), []
    has_started, may_continue = threading.Event(), threading.Event()

    def iterate_steps():
        for step_index in range(5):
            step_indexes.append(step_index)
            has_started.set()
            may_continue.wait()
            yield Progress(1 / 5, lambda: None)

    async def interrupt_audit():
        now = asyncio.get_running_loop().time()
        job = ComputeJob(Purpose.AUDIT, Slot(1, bytes(32), 0))
        if cause == "reservation":
            engine.reserve_device(now + 1_000, now + 10_000)
        audit = asyncio.create_task(engine.run_computation(job, iterate_steps()))
        await asyncio.to_thread(has_started.wait)
        [device_task] = engine._running_tasks.values()
        if cause == "reservation":
            engine.estimate_speed = lambda: Speed(10_000, 2_000)
        else:
            audit.cancel()
            await asyncio.wait([audit])
        may_continue.set()
        await device_task

    asyncio.run(interrupt_audit())
    assert step_indexes == [0]


@pytest.mark.parametrize(("pause_seconds", "expected_seconds"), [(0, 11), (100, 102)])
def test_pause_of_the_process_is_not_multiplied_into_idle_time(
    monkeypatch, pause_seconds, expected_seconds
):
    loop, engine, cpu_seconds = SimulatedLoop(), ComputeEngine(duty_cycle=0.1), [0]
    pauses_seconds = [0, pause_seconds]

    async def run_on_thread(compute):
        await asyncio.sleep(1 + pauses_seconds.pop())
        cpu_seconds[0] += 1
        return compute()

    async def run_jobs():
        for _ in range(2):
            job = ComputeJob(Purpose.SLOT, Slot(1, bytes(32), 0))
            await engine.run_computation(job, (Progress(1, None) for _ in range(1)))

    monkeypatch.setattr("time.process_time", lambda: cpu_seconds[0])
    monkeypatch.setattr(engine, "_run_on_thread", run_on_thread)
    loop.run(run_jobs())
    assert loop.time() == pytest.approx(expected_seconds)


def test_fused_steps_count_as_one_uninterruptible_step(monkeypatch):
    monkeypatch.setattr("roundledger.training.decoder.program.DecoderProgram.MAX_FUSED_STEPS", 8)
    program = load_program(build_decoder_recipe())
    weights, engine = build_initial_weights(program), ComputeEngine()
    engine.pace = lambda job: program.step_count
    slot = Slot(1, weights.digest, 0)
    computation = iterate_contribution(program, slot, weights, WholeDataset(TEST_TEXT))
    SimulatedLoop().run(engine.run_computation(ComputeJob(Purpose.SLOT, slot), computation))
    assert engine.estimate_speed().step_seconds == pytest.approx(SMALL_DECODER["local_steps"], 0.01)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a step that has begun cannot be interrupted"
)
def test_audit_does_not_delay_the_slot_of_a_round_that_opens_unannounced():
    device = Device()
    _, end_time = device.run(device.run_job(Purpose.AUDIT), device.run_job(Purpose.SLOT, 0.1))
    assert end_time == 0.1 + STEP_COUNT
