"""The decoder as a whole: exactness, gradients, data shards, settings and learning."""

import os
import platform
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from benchmarks.float_decoder import compute_total_loss, interpret_routine, train_in_float
from roundledger.protocol.contributions import Slot
from roundledger.protocol.errors import ConfigurationError
from roundledger.training.codecs import create_codec
from roundledger.training.dataset import WholeDataset
from roundledger.training.decoder.model import build_training_routine
from roundledger.training.decoder.operations import GRADIENT_SHIFT, ONE
from roundledger.training.decoder.program import MAX_HELD_OUT_WINDOWS
from roundledger.training.execution import execute_contribution
from roundledger.training.program import split_tensors
from roundledger.training.sequential import SequentialRun, compute_checkpoints
from roundledger.training.weights import Weights
from tests.training.program_fixtures import DATASET, SMALL_DECODER, create_task

PRINT_NUMPY_DIGESTS = """
from roundledger.training.execution import execute_contribution
from tests.training.program_fixtures import create_task
program, *inputs = create_task(settings={"batch_size": 16, "local_steps": 1})
print(execute_contribution(program.remove_fused_paths(), *inputs).step_digests)
"""


def train_model(round_count, **options):
    task = create_task(**options)
    run = SequentialRun(task.program.recipe, task.dataset)
    for _ in range(round_count):
        run.advance_round(range(4))
    return run


@pytest.mark.parametrize(
    "settings",
    [
        {},
        {**SMALL_DECODER, "width": 16, "batch_size": 1, "local_steps": 30},
        {**SMALL_DECODER, "width": 256, "batch_size": 32, "local_steps": 1},
        {**SMALL_DECODER, "context_length": 256, "layer_count": 3, "local_steps": 1},
    ],
)
@pytest.mark.parametrize("weight_scale", [0, 1, 2**17])
def test_fused_path_equals_numpy_path_and_meets_the_norm_cap(settings, weight_scale):
    program, _, weights, dataset = create_task(settings=settings)
    weights = Weights.from_stripes([weights.stripes[0] * weight_scale])
    inputs = (Slot(1, weights.digest, 0), weights, dataset)

    execution = execute_contribution(program, *inputs)

    assert execution == execute_contribution(program.remove_fused_paths(), *inputs)
    codec = create_codec(program.recipe.update_codec)
    codec.validate(execution.stripe_payloads[0], program.parameter_count, program.recipe.norm_cap)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the kernel names are for x86-64")
@pytest.mark.parametrize(
    ("core_type", "thread_count"), [("Prescott", 1), ("Nehalem", 4), ("Haswell", 1), ("Haswell", 4)]
)
def test_digests_do_not_depend_on_blas_kernel_or_thread_count(core_type, thread_count, request):
    variables = {"OPENBLAS_CORETYPE": core_type, "OPENBLAS_NUM_THREADS": str(thread_count)}
    output = subprocess.check_output(
        [sys.executable, "-c", PRINT_NUMPY_DIGESTS],
        env=os.environ | variables,
        cwd=request.config.rootpath,
        text=True,
    )
    expected = execute_contribution(*create_task(settings={"batch_size": 16, "local_steps": 1}))
    assert output.strip() == str(expected.step_digests)


def test_threads_that_share_a_program_compute_the_same_checkpoints():
    recipe, hosts_per_round = create_task().program.recipe, [range(32)] * 3
    with ThreadPoolExecutor(8) as pool:
        checkpoints = compute_checkpoints(recipe, DATASET, hosts_per_round, pool.map)
    assert checkpoints == compute_checkpoints(recipe, DATASET, hosts_per_round)
    assert len(set(checkpoints)) == 4


def test_four_stripes_train_the_same_weights_as_one():
    one, four = (train_model(3, settings={}, stripe_count=count).weights for count in (1, 4))
    assert len(four.stripes) == 4
    assert np.array_equal(one.concatenate_stripes(), four.concatenate_stripes())


def test_backward_pass_matches_finite_differences():
    program, _, weights, dataset = create_task(settings={**SMALL_DECODER, "layer_count": 2})
    parameters = 3 * weights.concatenate_stripes() / ONE
    data = dataset.read_ranges(program.select_windows(0, 1, 0))
    values = interpret_routine(build_training_routine(program.dimensions), parameters, data)
    generator = np.random.default_rng(0)
    for name, shape in program.tensor_shapes.items():
        offset = np.zeros_like(parameters)
        direction = split_tensors(program.tensor_shapes, offset)[name]
        direction[:] = 1e-7 * generator.normal(size=shape)
        upper, lower = (
            compute_total_loss(program.dimensions, parameters + sign * offset, data)
            for sign in (1, -1)
        )
        derivative = (values[f"{name}.gradient"] * direction).sum() * 2**GRADIENT_SHIFT
        assert derivative == pytest.approx((upper - lower) / 2, rel=1e-4), name


def test_loss_beats_byte_frequencies_and_matches_floating_point():
    run = train_model(60)
    held_out = DATASET.read_ranges(run.program.get_held_out_ranges())
    frequencies = np.unique_counts(list(held_out)).counts / len(held_out)
    loss = run.program.compute_loss(run.weights, DATASET)
    assert loss < -(frequencies * np.log(frequencies)).sum()
    assert loss == pytest.approx(train_in_float(run.program, DATASET, 4, 60), rel=0.02)


def test_logits_continue_a_learned_sequence():
    run = train_model(30, dataset=WholeDataset(b"abcdefg\n" * 100))
    for prompt, expected in [(b"", "a"), (b"abc", "d"), (b"abcdefg\n" * 9 + b"abcde", "f")]:
        assert chr(run.program.compute_logits(run.weights, prompt).argmax()) == expected


@pytest.mark.parametrize(("byte_count", "shard_count"), [(170, 600), (5000, 7), (3_000_000, 7)])
def test_training_windows_never_reach_the_held_out_text(byte_count, shard_count):
    dataset = WholeDataset(np.random.default_rng(0).bytes(byte_count))
    task = create_task(settings={**SMALL_DECODER, "shard_count": shard_count}, dataset=dataset)
    held_out = task.program.get_held_out_ranges()
    windows = [window for host in range(700) for window in task.program.get_data_ranges(1, host)]

    assert max(window.stop for window in windows) <= held_out[0].start
    assert len(held_out) <= MAX_HELD_OUT_WINDOWS
    assert task.program.compute_loss(task.weights, dataset) == pytest.approx(np.log(256), abs=0.5)


def test_hosts_draw_new_windows_each_round_from_their_own_shard():
    program = create_task().program
    offsets = [
        [
            window.start
            for number in range(1, 30)
            for window in program.get_data_ranges(number, host)
        ]
        for host in (0, 4, 1)
    ]
    assert max(offsets[0] + offsets[1]) < min(offsets[2])
    assert len({*offsets[0], *offsets[1]}) > 1.8 * len(offsets[0])


@pytest.mark.parametrize(
    ("settings", "text", "message"),
    [
        ({}, b"", "has 0 bytes, but the decoder needs at least 330"),
        ({}, bytes(329), "has 329 bytes"),
        ({"width": 48}, bytes(330), "width=48 must be a power of two"),
        ({"batch_size": 17}, bytes(330), "is 544; matrix products are exact only up to 512"),
    ],
    ids=["empty", "short", "width", "batch_size"],
)
def test_unusable_recipe_is_rejected(settings, text, message):
    with pytest.raises(ConfigurationError, match=message):
        create_task(settings=settings, dataset=WholeDataset(text))
