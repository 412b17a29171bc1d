"""The division of parameters into stripes, and the assignment of stripes to aggregators."""

from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.recipe import CHUNK_PARAMETERS, MAX_STRIPE_COUNT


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
