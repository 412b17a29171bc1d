"""The division of parameters into stripes, their sizes, and their assignment to aggregators."""

from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.recipe import CHUNK_PARAMETERS, MAX_STRIPE_COUNT, WEIGHT_BYTES, Recipe
from roundledger.training.codecs import create_codec


def compute_stripe_bounds(parameter_count: int, stripe_count: int) -> tuple[int, ...]:
    """Return `Recipe.stripe_bounds` for stripes whose chunk counts differ by at most one."""
    chunk_count = -(-parameter_count // CHUNK_PARAMETERS)
    max_stripe_count = min(chunk_count, MAX_STRIPE_COUNT)
    if not 1 <= stripe_count <= max_stripe_count:
        raise ConfigurationError(
            f"stripe_count={stripe_count} is not in 1..{max_stripe_count} "
            f"for parameter_count={parameter_count}"
        )
    first_chunks = (index * chunk_count // stripe_count for index in range(stripe_count))
    return (*(chunk_index * CHUNK_PARAMETERS for chunk_index in first_chunks), parameter_count)


def get_weights_bytes(recipe: Recipe, stripe_index: int) -> int:
    return WEIGHT_BYTES * len(recipe.get_stripe_range(stripe_index))


def get_update_bytes(recipe: Recipe, stripe_index: int) -> int:
    parameter_count = len(recipe.get_stripe_range(stripe_index))
    return create_codec(recipe.update_codec).get_encoded_bytes(parameter_count)


def get_delta_bytes(recipe: Recipe, stripe_index: int) -> int:
    parameter_count = len(recipe.get_stripe_range(stripe_index))
    return create_codec(recipe.delta_codec).get_encoded_bytes(parameter_count)


def compute_stripe_groups(
    stripe_count: int, aggregator_count: int, copy_count: int
) -> tuple[tuple[int, ...], ...]:
    """Return the indexes of the aggregators that hold each stripe.

    The aggregators' stripe counts differ by at most one. A group has cyclically consecutive
    indexes, so numbering aggregators round-robin over machines separates its copies.
    """
    if not 1 <= copy_count <= aggregator_count:
        raise ConfigurationError(
            f"copy_count={copy_count} is not in 1..aggregator_count={aggregator_count}"
        )
    return tuple(
        tuple((start + copy_index) % aggregator_count for copy_index in range(copy_count))
        for start in range(0, stripe_count * copy_count, copy_count)
    )
