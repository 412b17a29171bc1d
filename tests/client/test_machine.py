"""One process divides its devices, cores and memory among its invites."""

import asyncio
from unittest.mock import Mock

import pytest

from roundledger.client.execution import memory_budget, runner
from roundledger.client.execution.compute import ComputeEngine
from roundledger.client.execution.runner import ProgramRunner
from roundledger.client.local import machine as machine_module
from roundledger.client.local.machine import Machine, ResourceLimits
from roundledger.protocol.errors import ConfigurationError
from roundledger.training.execution import Progress
from roundledger.training.program import MemoryNeeds
from roundledger.training.registry import load_program
from tests.simulation.loop import SimulatedLoop
from tests.support.runs import build_test_run

GIB = 2**30
RUN = build_test_run().run


@pytest.fixture(autouse=True)
def gpus(monkeypatch):
    """Four GPUs, of which the second is too small. Each execution takes 4 GiB of main memory."""

    def list_devices(name, core_count):
        return [f"cuda:{index}" for index in range(4)] if name == "auto" else [name]

    def fit_memory(program):
        if program.device == "cuda:1":
            raise ConfigurationError("this run needs more GPU memory")
        return MemoryNeeds(4 * GIB)

    program_class = type(load_program(RUN.manifest.recipe))
    monkeypatch.setattr(program_class, "list_devices", list_devices)
    monkeypatch.setattr(program_class, "select_device", lambda name: name)
    monkeypatch.setattr(program_class, "fit_memory", fit_memory)
    monkeypatch.setattr(memory_budget, "read_memory_limit_bytes", lambda: 13 * GIB)
    monkeypatch.setattr(machine_module, "count_usable_cores", lambda: 8)


def load_plan(devices="auto", participant_count=1, **limits):
    return asyncio.run(Machine(ResourceLimits(**limits), devices, participant_count).load_plan(RUN))


@pytest.mark.parametrize("participant_count", [1, 3])
def test_every_gpu_that_fits_is_used(participant_count):
    plan = load_plan(participant_count=participant_count)
    assert [program.device for program in plan.programs] == ["cuda:0", "cuda:2", "cuda:3"]
    assert plan.warnings == ["cuda:1 is not used: this run needs more GPU memory"]


def test_main_memory_limits_the_optional_gpus_and_refuses_too_many_invites(monkeypatch):
    monkeypatch.setattr(memory_budget, "read_memory_limit_bytes", lambda: 9 * GIB)
    plan = load_plan()
    assert [program.device for program in plan.programs] == ["cuda:0", "cuda:2"]
    assert plan.warnings[1].startswith("cuda:3 is not used: with it, this run needs 12.19 GiB")
    with pytest.raises(ConfigurationError, match=r"needs 12\.19 GiB of main memory"):
        load_plan(participant_count=3)


@pytest.mark.parametrize(
    ("devices", "participant_count", "message"),
    [
        ("auto", 4, "needs more GPU memory"),
        ("cuda:1", 1, "needs more GPU memory"),
        ("CUDA:0, cuda:2", 3, "3 invites need as many devices"),
        ("auto,cuda:2", 1, "cuda:2 twice"),
    ],
)
def test_a_lack_of_devices_is_named(devices, participant_count, message):
    with pytest.raises(ConfigurationError, match=message):
        load_plan(devices, participant_count)


@pytest.mark.parametrize(("devices", "expected"), [("cpu", 0.25), ("cuda:0,cuda:2", 0.5)])
def test_invites_share_the_cores_but_not_a_gpu_s_time(devices, expected):
    machine = Machine(ResourceLimits(cpu_cores=0.5, upload_bytes_per_second=10), devices, 2)
    plan = asyncio.run(machine.load_plan(RUN))
    assert [machine.compute_duty_cycle(item, 1) for item in plan.programs] == [expected] * 2
    assert machine.participant_limits.upload_bytes_per_second == 5


def test_the_slot_gets_the_first_device_and_audits_the_others(monkeypatch):
    def iterate_contribution(program, slot, weights, dataset):
        yield Progress(1, lambda: None)
        return program

    async def run_jobs():
        engines = [ComputeEngine(thread_count=0) for _ in range(3)]
        executor = ProgramRunner(0, engines[0])
        for index, engine in enumerate(engines):
            engine.pace = lambda job: 10
            if index:
                executor.add_device(index, engine)
        audits = [executor.reexecute_header(Mock(), None, Mock(training=())) for _ in range(2)]
        start_time = asyncio.get_running_loop().time()
        devices = await asyncio.gather(
            *audits, executor.execute_slot("own", None, Mock(training=()))
        )
        return devices, asyncio.get_running_loop().time() - start_time

    monkeypatch.setattr(runner, "iterate_contribution", iterate_contribution)
    assert SimulatedLoop().run(run_jobs()) == ([2, 1, 0], pytest.approx(10, abs=1))
