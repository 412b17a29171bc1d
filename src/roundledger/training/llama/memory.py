"""The memory of one execution, counted from the shapes of its tensors."""

from roundledger.training.llama.dimensions import Dimensions


def estimate_step_bytes(dimensions: Dimensions, *, is_cpu: bool) -> int:
    """Return the peak of a step's live tensors, which is at the head or after the last gradient."""
    vector_bytes = 4 * dimensions.parameter_count
    head_size = dimensions.vocabulary_size * dimensions.width
    # The CPU backend holds each product in int32 and in float32.
    logit_bytes = (10 if is_cpu else 4) * dimensions.vocabulary_size
    token_bytes = dimensions.layer_count * _count_saved_bytes(dimensions) + logit_bytes
    return max(
        3 * vector_bytes + 6 * head_size + dimensions.token_count * token_bytes,
        4 * vector_bytes + 4 * head_size + dimensions.token_count * _count_saved_bytes(dimensions),
    )


def _count_saved_bytes(dimensions: Dimensions) -> int:
    """Return what one layer keeps of one token for the backward pass."""
    attention_bytes = 7 * dimensions.query_width + 4 * dimensions.kv_width
    return 10 * dimensions.width + 5 * dimensions.mlp_width + attention_bytes
