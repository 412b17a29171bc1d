"""Times a program's contributions on initial weights and synthetic data, without any download."""

import time

from msgspec.structs import replace

from roundledger.client.local.machine_report import DeviceSpeed
from roundledger.protocol.amendments import LOCAL_STEPS
from roundledger.protocol.contributions import Slot
from roundledger.protocol.identifiers import ParticipantIndex, RoundNumber
from roundledger.training.dataset import WholeDataset
from roundledger.training.device_test import build_test_dataset
from roundledger.training.execution import execute_contribution
from roundledger.training.program import Program
from roundledger.training.registry import build_initial_weights, load_program
from roundledger.training.weights import Weights

# A contribution is repeated until this has passed, and the fastest counts.
MIN_SAMPLE_SECONDS = 1.0
# The longer sample has this many steps, or more if they take at most that time.
MIN_STEP_COUNT, MAX_STEPS_SECONDS = 3, 10.0


def measure_speed(program: Program) -> DeviceSpeed:
    """Compare a contribution of one local step with a longer one. Run the self-test first.

    For a program without `local_steps`, the whole contribution counts as one step.
    """
    dataset = build_test_dataset()
    recipe = replace(program.get_device_test_recipe() or program.recipe, dataset=dataset.spec)
    weights = build_initial_weights(program)

    def time_steps(step_count: int) -> float:
        spec = replace(
            recipe.program, settings={**recipe.program.settings, LOCAL_STEPS: step_count}
        )
        sample = load_program(replace(recipe, program=spec), program.device)
        return _time_contribution(sample, weights, dataset)

    if LOCAL_STEPS not in program.settings:
        seconds = _time_contribution(load_program(recipe, program.device), weights, dataset)
        return DeviceSpeed(program.device, seconds, 0)
    setting = program.SETTINGS[LOCAL_STEPS]
    short_seconds = time_steps(setting.minimum)
    step_count = min(program.settings[LOCAL_STEPS], int(MAX_STEPS_SECONDS / short_seconds))
    step_count = min(max(step_count, setting.minimum + MIN_STEP_COUNT - 1), setting.maximum)
    long_seconds = time_steps(step_count)
    step_seconds = (long_seconds - short_seconds) / max(1, step_count - setting.minimum)
    if not 0 < step_seconds * step_count <= long_seconds:  # The fixed cost is within the noise.
        step_seconds = long_seconds / step_count
    token_count = program.settings.get("batch_size", 0) * program.settings.get("context_length", 0)
    fixed_seconds = max(0, long_seconds - step_count * step_seconds)
    return DeviceSpeed(
        program.device, step_seconds, fixed_seconds, token_count / step_seconds or None
    )


def _time_contribution(program: Program, weights: Weights, dataset: WholeDataset) -> float:
    slot, samples = Slot(RoundNumber(1), weights.digest, ParticipantIndex(0)), [0.0]
    program.count_operations(0)  # Builds the graph, which a volunteer does once.
    while sum(samples) < MIN_SAMPLE_SECONDS:
        start_seconds = time.perf_counter()
        execute_contribution(program, slot, weights, dataset)
        samples.append(time.perf_counter() - start_seconds)
    return min(samples[1:])
