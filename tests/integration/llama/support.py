"""Small Llama programs on pseudorandom tokens."""

import numpy as np

from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import create_hasher
from roundledger.protocol.recipe import LARGE_MODEL_CODEC
from roundledger.training.dataset import WholeDataset
from roundledger.training.execution import execute_contribution
from roundledger.training.registry import build_initial_weights, build_recipe, load_program
from roundledger.training.weights import Weights

DATASET = WholeDataset(create_hasher("test").digest(2**16))
# No dimension is a power of two, and every optional feature is on.
IRREGULAR_SETTINGS = {
    "width": 384,
    "kv_head_count": 2,
    "vocabulary_size": 320,
    "batch_size": 2,
    "context_length": 192,
    "is_head_tied": 0,
    "rope_factor": 32,
    "rope_original_length": 128,
}
WIDE_HEAD_SETTINGS = {**IRREGULAR_SETTINGS, "head_width": 128, "head_count": 4}
NARROW_HEAD_SETTINGS = {**IRREGULAR_SETTINGS, "head_width": 32, "kv_head_count": 3}


def create_program(settings=None):
    recipe = build_recipe(
        "llama", settings, DATASET.text, stripe_count=2, update_codec=LARGE_MODEL_CODEC
    )
    return load_program(recipe)


def create_extreme_weights(program, kind):
    """Return base weights that no training reaches."""
    generator, count = np.random.default_rng(0), program.parameter_count
    values = generator.integers(-(2**31), 2**31, count)
    values = {
        "zero": values * 0,
        "largest": np.full(count, 2**31 - 1),
        "random": values,
        "all magnitudes": values >> generator.integers(0, 32, count),
    }[kind]
    return Weights.from_stripes(
        np.split(values.astype(np.int32), program.recipe.stripe_bounds[1:-1])
    )


def execute_slot(program, weights=None):
    weights = weights or build_initial_weights(program)
    return execute_contribution(program, Slot(1, weights.digest, 0), weights, DATASET)
