"""The memory of one execution, counted from the shapes of its tensors."""

import math
from dataclasses import replace

from roundledger.protocol.errors import ConfigurationError
from roundledger.training.llama.dimensions import Dimensions
from roundledger.training.llama.placement import (
    EMBEDDING_SLICE_COLUMNS,
    HEAD_SLICE_ENTRIES,
    HEAD_SLICE_TOKENS,
    SEGMENT_SIZE,
    Placement,
)
from roundledger.training.program import MemoryNeeds, format_gib

# The main memory of PyTorch, and of its CUDA build with Triton.
CPU_LIBRARY_BYTES, GPU_LIBRARY_BYTES = 256 * 1024**2, 2 * 1024**3
# PyTorch's allocator on a GPU, and glibc's on a CPU, reserve more than the live tensors.
FRAGMENTATION_FACTOR = 1.08


def estimate_cpu_needs(dimensions: Dimensions) -> MemoryNeeds:
    # The CPU backend holds each product in int32 and in float32.
    tensor_bytes = _estimate_resident_bytes(dimensions, bytes_per_logit=10)
    step_bytes = round(FRAGMENTATION_FACTOR * tensor_bytes)
    state_bytes = 12 * dimensions.parameter_count
    return MemoryNeeds(CPU_LIBRARY_BYTES + step_bytes, state_bytes)


def select_placement(
    dimensions: Dimensions, requested: Placement, free_bytes: int, execution_count: int
) -> tuple[Placement, MemoryNeeds]:
    """Return `requested`, or else the fastest variant of which `execution_count` fit a GPU."""
    for placement in [requested] if requested else Placement:
        device_bytes = round(FRAGMENTATION_FACTOR * estimate_gpu_bytes(dimensions, placement))
        if execution_count * device_bytes <= free_bytes:
            return placement, estimate_cpu_needs(dimensions)._replace(
                execution_bytes=GPU_LIBRARY_BYTES + _estimate_pinned_bytes(dimensions, placement),
                max_execution_count=free_bytes // device_bytes,
                self_test_bytes=GPU_LIBRARY_BYTES + _estimate_layer_test_bytes(dimensions),
            )
    raise ConfigurationError(
        f"this run needs {format_gib(execution_count * device_bytes)} of GPU memory, but only "
        f"{format_gib(free_bytes)} are free; close other programs, or use the device cpu"
    )


def estimate_gpu_bytes(dimensions: Dimensions, placement: Placement) -> int:
    """Return the peak of a step's live tensors."""
    if not placement:
        return _estimate_resident_bytes(dimensions, bytes_per_logit=4)
    width, token_count = dimensions.width, dimensions.token_count
    entry_count, vector_bytes = dimensions.vocabulary_size, 4 * dimensions.parameter_count
    largest_size = max(
        math.prod(matrix.shape) for name, matrix in dimensions.matrices.items() if "." in name
    )
    slice_bytes = max(
        4 * HEAD_SLICE_TOKENS * entry_count, HEAD_SLICE_ENTRIES * (2 * token_count + 4 * width)
    )
    head_bytes = entry_count * (2 * token_count + width) + slice_bytes + 12 * token_count * width
    layer_bytes = 4 * largest_size + token_count * _count_working_bytes(dimensions)
    sum_bytes = 44 * token_count * min(width, EMBEDDING_SLICE_COLUMNS)
    embedding_bytes = (4 * entry_count + 4 * token_count) * width + sum_bytes
    # A hash tree's leaves have a 32nd of the vector's size, and the next level half of that.
    adam_bytes = 5 * vector_bytes // 64 + 6 * 4 * SEGMENT_SIZE
    if placement.repeats_gradients:
        # Adam runs while the logits' gradient, or all gradients of one layer, are live.
        slice_bytes = 4 * HEAD_SLICE_ENTRIES * width + 7 * token_count * width + sum_bytes
        embedding_bytes = 2 * token_count * entry_count + slice_bytes
        embedding_bytes = embedding_bytes if dimensions.is_head_tied else head_bytes
        layer_size = (vector_bytes // 4 - entry_count * width) // dimensions.layer_count
        layer_bytes += 4 * (layer_size - largest_size)
        return vector_bytes + max(head_bytes, adam_bytes + max(layer_bytes, embedding_bytes))
    kept_bytes = 4 * vector_bytes + _count_input_bytes(dimensions)
    kept_bytes -= _estimate_pinned_bytes(dimensions, placement)
    return kept_bytes + max(head_bytes, layer_bytes, embedding_bytes, adam_bytes)


def _estimate_resident_bytes(dimensions: Dimensions, bytes_per_logit: int) -> int:
    """The peak is at the head, or after the last gradient."""
    vector_bytes, token_count = 4 * dimensions.parameter_count, dimensions.token_count
    head_size = dimensions.vocabulary_size * dimensions.width
    token_bytes = dimensions.layer_count * _count_saved_bytes(dimensions)
    token_bytes += bytes_per_logit * dimensions.vocabulary_size
    return max(
        3 * vector_bytes + 6 * head_size + token_count * token_bytes,
        4 * vector_bytes + 4 * head_size + token_count * _count_working_bytes(dimensions),
    )


def _estimate_layer_test_bytes(dimensions: Dimensions) -> int:
    """It holds up to eight vectors of a model with one layer, and the logits, in main memory."""
    vector_bytes = 4 * replace(dimensions, layer_count=1).parameter_count
    return 8 * vector_bytes + 4 * dimensions.vocabulary_size * dimensions.token_count


def _estimate_pinned_bytes(dimensions: Dimensions, placement: Placement) -> int:
    moment_bytes = 8 * dimensions.parameter_count * placement.offloads_moments
    # Two float32 tensors and one of bfloat16 per layer. PyTorch rounds each up to a power of two.
    unit_bytes = 1 << (2 * dimensions.width * dimensions.token_count - 1).bit_length()
    return moment_bytes + 5 * unit_bytes * dimensions.layer_count * placement.repeats_gradients


def _count_input_bytes(dimensions: Dimensions) -> int:
    return 6 * dimensions.width * dimensions.layer_count * dimensions.token_count


def _count_saved_bytes(dimensions: Dimensions) -> int:
    """Return what one layer keeps of one token for the backward pass."""
    attention_bytes = 7 * dimensions.query_width + 4 * dimensions.kv_width
    return 10 * dimensions.width + 5 * dimensions.mlp_width + attention_bytes


def _count_working_bytes(dimensions: Dimensions) -> int:
    """Return the peak for one token in the backward pass of one layer."""
    return _count_saved_bytes(dimensions) + 16 * dimensions.width + 6 * dimensions.mlp_width
