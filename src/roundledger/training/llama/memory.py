"""The memory of one execution, counted from the shapes of its tensors."""

from roundledger.protocol.errors import ConfigurationError
from roundledger.training.llama.dimensions import Dimensions
from roundledger.training.program import MemoryNeeds, format_gib

# The main memory of PyTorch, and of its CUDA build with Triton.
CPU_LIBRARY_BYTES, GPU_LIBRARY_BYTES = 256 * 1024**2, 2 * 1024**3
# PyTorch's allocator reserves more than the live tensors.
FRAGMENTATION_FACTOR = 1.08


def estimate_needs(dimensions: Dimensions, free_device_bytes: int | None) -> MemoryNeeds:
    """`free_device_bytes` is None for the CPU."""
    vector_bytes = 4 * dimensions.parameter_count
    step_bytes = estimate_step_bytes(dimensions, is_cpu=free_device_bytes is None)
    # A dispute keeps the step's first state, and every value of the step in main memory.
    needs = MemoryNeeds(
        CPU_LIBRARY_BYTES + step_bytes, 3 * vector_bytes, step_bytes + 3 * vector_bytes
    )
    if free_device_bytes is None:
        return needs
    device_bytes = round(FRAGMENTATION_FACTOR * step_bytes)
    if device_bytes > free_device_bytes:
        raise ConfigurationError(
            f"this run needs {format_gib(device_bytes)} of GPU memory, but only "
            f"{format_gib(free_device_bytes)} are free; close other programs, or pass --device cpu"
        )
    return needs._replace(
        execution_bytes=GPU_LIBRARY_BYTES, max_execution_count=free_device_bytes // device_bytes
    )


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
