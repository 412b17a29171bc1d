import random
import subprocess
import sys
from collections import Counter
from itertools import chain
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import astuple

from roundledger.protocol.digests import get_domain_prefix, hash_bytes, hash_object
from roundledger.protocol.errors import ConfigurationError, DecodingError
from roundledger.protocol.recipe import (
    LARGE_MODEL_CODEC,
    CodecSpec,
    DatasetSpec,
    OptimizerSpec,
    ProgramSpec,
    Recipe,
    RecipeV2,
)
from roundledger.protocol.schedule import Schedule
from roundledger.training import aggregation
from roundledger.training.aggregation import (
    MAX_UPDATE_COUNT,
    StripeState,
    StripeSum,
    advance_stripe,
    apply_delta,
    compute_initial_checkpoint,
    hash_totals,
    hash_weights,
)
from roundledger.training.codecs import create_codec
from roundledger.training.codecs.base import BLOCK_PARAMETERS
from roundledger.training.layout import compute_stripe_bounds, compute_stripe_groups
from tests.training.codec_reference import ReferenceOptimizer
from tests.training.test_codecs import create_normal_values, for_each_spec


def create_recipe(parameter_count, spec=None, stripe_count=1, norm_cap=256, **optimizer_fields):
    return Recipe(
        program=ProgramSpec("unused", 1, {}),
        seed=0,
        dataset=DatasetSpec(bytes(32), 0, 1),
        stripe_bounds=compute_stripe_bounds(parameter_count, stripe_count),
        update_codec=spec or CodecSpec(),
        delta_codec=spec or CodecSpec(),
        optimizer=OptimizerSpec(**optimizer_fields),
        norm_cap=norm_cap,
    )


def generate_payloads(recipe, payload_count):
    codec = create_codec(recipe.update_codec)
    return [
        codec.generate(b"%d" % index, recipe.parameter_count, recipe.norm_cap)
        for index in range(payload_count)
    ]


def sum_payloads(recipe, payloads, stripe_index=0):
    stripe_sum = StripeSum(recipe, stripe_index)
    stripe_sum.add_payloads(payloads)
    return stripe_sum


def create_trained_state(recipe):
    state = StripeState.from_weights(recipe, create_normal_values(recipe.parameter_count))
    return advance_stripe(recipe, state, sum_payloads(recipe, generate_payloads(recipe, 3)))[0]


@for_each_spec
def test_sum_depends_only_on_the_set_of_payloads(spec):
    recipe = create_recipe(BLOCK_PARAMETERS + 100, spec)
    payloads = generate_payloads(recipe, 12)
    stripe_sum = StripeSum(recipe, 0)
    for payload in random.Random(0).sample(payloads, 12):
        stripe_sum.add_payloads([payload])
    stripe_sum.subtract_payloads(payloads[8:])
    codec = create_codec(spec)
    expected = sum(codec.decode(payload, recipe.parameter_count) for payload in payloads[:8])
    expected_digest = hash_bytes("aggregate", np.append(8, expected).astype("<i8").tobytes())
    assert stripe_sum.compute_digest() == expected_digest
    assert sum_payloads(recipe, payloads[:8]).compute_digest() == expected_digest


@pytest.mark.parametrize("norm_cap", [1000, 2**40])
def test_sum_of_100_000_extreme_updates_is_exact(norm_cap):
    recipe, codec = create_recipe(4096, norm_cap=norm_cap), create_codec(CodecSpec())
    values = np.zeros(4096, np.int32)
    values[0] = min(64 * norm_cap, 2**20)
    payload = codec.encode(values, norm_cap)
    stripe_sum = StripeSum(recipe, 0)
    for _ in range(100):
        stripe_sum.add_payloads([payload] * 1000)
    assert int(stripe_sum.totals[0]) == 100_000 * int(codec.decode(payload, 4096)[0]) > 2**32


def test_totals_in_any_parts_are_hashed_in_aligned_blocks(monkeypatch):
    totals, sizes = create_normal_values(100_000), []
    expected_digest = hash_bytes("aggregate", np.append(8, totals).astype("<i8").tobytes())
    assert hash_totals(8, np.split(totals, [0, 1, 32_764, 32_765, 99_000])) == expected_digest
    hasher = SimpleNamespace(update=lambda data: sizes.append(len(data)) or hasher, digest=bytes)
    monkeypatch.setattr(aggregation, "create_hasher", lambda _: hasher)
    hash_totals(8, [totals])
    ends = len(get_domain_prefix("aggregate")) + np.cumsum(sizes)
    assert ends[1:-1].tolist() == [2**18, 2 * 2**18, 3 * 2**18]


def test_parts_beyond_the_state_are_refused():
    recipe = create_recipe(100, LARGE_MODEL_CODEC)
    draft = create_trained_state(recipe).create_draft().copy_shared_arrays()
    for step_part in draft.start_part_steps(recipe, 1), draft.start_moment_updates(1):
        for start, totals in (1, np.zeros(100, np.int32)), (0, np.zeros(100, np.int32)[::2]):
            with pytest.raises(ValueError, match="parameter_count=100"):
                step_part(start, totals)


def test_update_count_stays_within_its_limits():
    recipe = create_recipe(10)
    payloads = generate_payloads(recipe, 1)
    stripe_sum = StripeSum(recipe, 0)
    with pytest.raises(ValueError, match="update_count=0"):
        stripe_sum.subtract_payloads(payloads)
    stripe_sum.update_count = MAX_UPDATE_COUNT
    with pytest.raises(ValueError, match="exceeds"):
        stripe_sum.add_payloads(payloads)
    assert not stripe_sum.totals.any()


@for_each_spec
@pytest.mark.parametrize(("rate_shift", "error_feedback"), [(7, False), (7, True), (0, True)])
@pytest.mark.parametrize("schedule", [None, Schedule(1, 900_000, 7, 20, 35, 1000)])
def test_rounds_match_the_reference(spec, rate_shift, error_feedback, schedule):
    recipe = create_recipe(200, spec, rate_shift=rate_shift, error_feedback=error_feedback)
    if schedule:
        recipe = RecipeV2(*astuple(recipe), schedules=(schedule,))
    generator = np.random.default_rng(rate_shift)
    weights = generator.integers(-550_000, 550_000, 200, np.int32)
    state = StripeState.from_weights(recipe, weights)
    reference = ReferenceOptimizer(recipe, weights.tolist())
    # The parameters' mean updates range from 2 ** -5 to the largest valid magnitude.
    peaks = 2.0 ** np.linspace(-5, 21, 200)
    for update_count in [1, 3, 600, MAX_UPDATE_COUNT - 1] * 10:
        stripe_sum = StripeSum(recipe, 0)
        stripe_sum.update_count = update_count
        totals = generator.uniform(-1, 1, 200) * peaks * update_count
        stripe_sum.totals = totals.astype(np.int32 if update_count <= 600 else np.int64)
        state, delta, result = advance_stripe(recipe, state, stripe_sum)
        assert delta == reference.advance_round(stripe_sum.totals.tolist(), update_count)
        weights = apply_delta(recipe, weights, delta)
        assert weights.tolist() == state.weights.tolist() == reference.weights
        assert (result.delta, result.weights) == (hash_object(delta), hash_weights(weights))
        assert result.optimizer == hash_object(reference.serialize_state())


@pytest.mark.parametrize(("spec", "rate_shift"), [(CodecSpec(), 4), (LARGE_MODEL_CODEC, 2)])
def test_default_weight_decay_bounds_the_growth_from_noise(spec, rate_shift):
    def compute_weight_deviation(recipe):
        generator, stripe_sum = np.random.default_rng(0), StripeSum(recipe, 0)
        state = StripeState.from_weights(recipe, np.zeros(4096, np.int32))
        stripe_sum.update_count = 1
        for _ in range(1000):
            stripe_sum.totals = generator.integers(-99, 100, 4096, np.int32)
            state, _, _ = advance_stripe(recipe, state, stripe_sum)
        return state.weights.std() / 2**16

    released = create_recipe(4096, spec, rate_shift=rate_shift)
    decayed = RecipeV2(*astuple(released))
    assert compute_weight_deviation(decayed) < compute_weight_deviation(released) / 2


@for_each_spec
def test_stripe_layout_does_not_change_the_weights(spec):
    parameter_count = BLOCK_PARAMETERS + 9000
    updates = create_normal_values(3 * parameter_count).reshape(3, -1)

    def train_weights(stripe_count):
        recipe = create_recipe(parameter_count, spec, stripe_count, error_feedback=True)
        stripes = []
        for stripe_index in range(stripe_count):
            start, stop = recipe.stripe_bounds[stripe_index : stripe_index + 2]
            state = StripeState.from_weights(recipe, np.zeros(stop - start, np.int32))
            for update in updates[:, start:stop]:
                payloads = [create_codec(spec).encode(update, recipe.norm_cap)]
                stripe_sum = sum_payloads(recipe, payloads, stripe_index)
                state, _, _ = advance_stripe(recipe, state, stripe_sum)
            stripes.append(state.weights)
        return np.concatenate(stripes)

    weights = train_weights(1)
    assert weights.any() and np.array_equal(weights, train_weights(4))


@for_each_spec
def test_empty_set_changes_nothing(spec):
    recipe = create_recipe(5000, spec, error_feedback=True)
    state = create_trained_state(recipe)
    _, delta, result = advance_stripe(recipe, state, StripeSum(recipe, 0))
    assert (result.weights, result.optimizer) == (state.weights_digest, state.optimizer_digest)
    create_codec(spec).validate(delta, 5000, None)
    assert np.array_equal(apply_delta(recipe, state.weights, delta), state.weights)


@pytest.mark.parametrize("error_feedback", [False, True])
def test_state_restored_from_unaligned_buffers_continues_identically(error_feedback):
    recipe = create_recipe(5001, error_feedback=error_feedback)
    state = create_trained_state(recipe)
    buffers = tuple(memoryview(b"\0" + buffer)[1:] for buffer in state.to_buffers())
    stripe_sum = sum_payloads(recipe, generate_payloads(recipe, 2))
    expected = advance_stripe(recipe, state, stripe_sum)[1:]
    assert state.to_buffers() == buffers
    assert advance_stripe(recipe, StripeState.from_buffers(*buffers), stripe_sum)[1:] == expected


def test_malformed_state_buffers_are_rejected():
    weights, optimizer = map(bytes, create_trained_state(create_recipe(10)).to_buffers())
    for buffers in [
        (weights[:-1], optimizer),
        (weights[:-4], optimizer),
        (b"", optimizer[:16]),
        (weights, optimizer[:-2]),
        (weights, b"\2" + optimizer[1:]),
    ]:
        with pytest.raises(DecodingError):
            StripeState.from_buffers(*buffers)


def test_initial_checkpoint_names_each_stripe():
    recipe = create_recipe(9000, stripe_count=2)
    stripes = np.split(create_normal_values(9000), [4096])
    checkpoint = compute_initial_checkpoint(recipe, stripes.__getitem__)
    for index, weights in enumerate(stripes):
        optimizer = ReferenceOptimizer(recipe, weights).serialize_state()
        assert checkpoint.stripe_weights[index] == hash_object(weights.astype("<i4").tobytes())
        assert checkpoint.stripe_optimizers[index] == hash_object(optimizer)


def test_stripe_bounds_are_balanced():
    assert compute_stripe_bounds(1, 1) == (0, 1)
    assert compute_stripe_bounds(100_352, 4) == (0, 24576, 49152, 73728, 100_352)
    for stripe_count in 0, 26:
        with pytest.raises(ConfigurationError, match=r"1\.\.25"):
            compute_stripe_bounds(100_352, stripe_count)


@pytest.mark.parametrize("counts", [(1, 5, 5), (43, 128, 3), (16, 16, 3), (7, 5, 3)])
def test_stripe_groups_are_balanced(counts):
    stripe_count, aggregator_count, copy_count = counts
    groups = compute_stripe_groups(*counts)
    assert [len(set(group)) for group in groups] == [copy_count] * stripe_count
    counter = Counter(chain.from_iterable(groups))
    loads = [counter[index] for index in range(aggregator_count)]
    assert sum(loads) == stripe_count * copy_count and max(loads) - min(loads) <= 1
    with pytest.raises(ConfigurationError, match="copy_count"):
        compute_stripe_groups(stripe_count, aggregator_count, aggregator_count + 1)


def test_importing_the_kernels_does_not_import_numba():
    script = "import sys, roundledger.training.screens; print('numba' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "False\n"
