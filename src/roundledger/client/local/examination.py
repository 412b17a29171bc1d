"""Finds out whether this machine can take part in a run, and how fast. It signs nothing."""

import asyncio
from collections.abc import Callable

from msgspec.structs import replace

from roundledger.client.calls.reader import Reader
from roundledger.client.duties.priorities import COMPUTE_MARGIN, DEADLINE_MARGIN_ROUND_FRACTION
from roundledger.client.execution.speed import measure_speed
from roundledger.client.local.machine import Machine
from roundledger.client.local.machine_report import DeviceSpeed, MachineReport
from roundledger.protocol.amendments import LOCAL_STEPS
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.manifest import Run
from roundledger.protocol.recipe import WEIGHT_BYTES
from roundledger.storage.installed_programs import verify_installed_program
from roundledger.training.execution import ExecutionFailedError
from roundledger.training.layout import get_delta_bytes, get_update_bytes


async def describe_work(reader: Reader, run: Run) -> MachineReport:
    """Return a report of the work that the run asks for now, without a result for this machine."""
    manifest, recipe = run.manifest, run.manifest.recipe
    status, settings = await reader.fetch_status(), dict(recipe.program.settings)
    if manifest.rules.allows_takedowns:
        for amendment in (await reader.fetch_takedowns()).amendments.training:
            settings[LOCAL_STEPS] = amendment.change.local_steps or settings[LOCAL_STEPS]
    stripe_indexes = range(recipe.stripe_count)
    return MachineReport(
        can_contribute=False,
        problem="the run is complete" if status.is_run_complete else None,
        program=recipe.program.name,
        program_settings=settings,
        round_seconds=(status.round_ms or manifest.policy.round_ms) / 1000,
        weights_bytes=WEIGHT_BYTES * recipe.parameter_count,
        upload_bytes_per_round=sum(get_update_bytes(recipe, index) for index in stripe_indexes),
        download_bytes_per_round=sum(get_delta_bytes(recipe, index) for index in stripe_indexes),
    )


def examine_machine(
    run: Run, work: MachineReport, machine: Machine, on_progress: Callable[[str], None]
) -> MachineReport:
    """Complete `work`, the result of `describe_work`, by the checks of `join` and a measurement."""
    digests = run.manifest.program_digest, run.manifest.extensions.self_test_digests
    speeds: list[DeviceSpeed] = []
    try:
        plan = asyncio.run(machine.load_plan(run))
        for warning in plan.warnings:
            on_progress(warning)
        for program in plan.programs:
            on_progress(f"{program.device}: running the self-test")
            verify_installed_program(program, *digests)
            on_progress(f"{program.device}: measuring the speed")
            speed = measure_speed(program)
            speeds.append(speed.apply_duty_cycle(machine.compute_duty_cycle(program, 1)))
    except (ConfigurationError, VerificationError, ExecutionFailedError) as error:
        return replace(work, problem=str(error), devices=tuple(speeds))
    problem = work.problem
    seconds = speeds[0].compute_contribution_seconds(work.program_settings.get(LOCAL_STEPS, 1))
    max_seconds = (1 - DEADLINE_MARGIN_ROUND_FRACTION) * work.round_seconds / COMPUTE_MARGIN
    if seconds > max_seconds and not problem:
        problem = (
            f"a contribution takes {seconds:.1f} s, and a round of {work.round_seconds:g} s leaves "
            f"{max_seconds:.1f} s for it; `roundledger audit` has no deadline"
        )
    return replace(work, can_contribute=not problem, problem=problem, devices=tuple(speeds))
