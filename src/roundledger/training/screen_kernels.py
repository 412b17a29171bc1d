"""The kernels that measure payloads against their round's sum, for `screens`."""

import numpy as np
from numpy.typing import NDArray

from roundledger.protocol.recipe import CHUNK_PARAMETERS
from roundledger.training.codecs.base import BLOCK_PARAMETERS, Accumulator, ByteArray, Int32Array
from roundledger.training.codecs.int8 import decode_chunk
from roundledger.training.codecs.top_k import Layout, decode_block
from roundledger.training.codecs.vector_kernels import (
    GROUP_RECORDS,
    LeverageArrays,
    Scratch,
    advance_position,
    decode_group,
    measure_group,
    prefetch_next_chunk,
)
from roundledger.training.intrinsics import prefer_wide_vectors
from roundledger.training.jit import jit, jit_inline, jit_reordered
from roundledger.training.leverage import (
    GROUP_SIZE,
    FloatArray,
    allocate_chunk,
    convert_chunk,
    look_up_scales,
    measure_dense_leverage,
    measure_sparse_leverage,
)

SKETCH_SIZE = GROUP_SIZE
# The columns of a host's row. For its update u and the aggregate a, they hold the sums of u * u,
# u * a, u * u * abs(a) and the leverage, which is the square of u over Adam's denominator. Then
# follow the highest leverage of any 64 aligned parameters, and a count sketch of u.
SQUARED_NORM, AGGREGATE_DOT, OVERLAP, LEVERAGE, PEAK_LEVERAGE, SKETCH_START = range(6)
COLUMN_COUNT = SKETCH_START + SKETCH_SIZE

# A block's totals and second moments, the step scale of each moment, and its first sign's counter.
Block = tuple[Accumulator, NDArray[np.uint16], FloatArray, int]
# A chunk's totals, step scales and sketch signs, each from `allocate_chunk`.
_Factors = tuple[FloatArray, FloatArray, FloatArray]


@jit
def sum_magnitudes(totals: Accumulator) -> int:
    magnitude = 0
    for index in range(len(totals)):
        magnitude += abs(totals[index])
    return magnitude


@jit
def _apply_random_sign(value: np.float32, counter: int) -> np.float32:
    mixed = np.uint32(counter * 0x9E3779B1)
    mixed = np.uint32(np.uint32(mixed ^ (mixed >> np.uint32(15))) * np.uint32(0x85EBCA6B))
    return -value if np.int32(mixed) < 0 else value


@jit_inline
def measure_vector_chunks(
    addresses: NDArray[np.int64],
    chunk_count: int,
    block: Block,
    leverages: LeverageArrays,
    rows: FloatArray,
    scratch: Scratch,
    lanes: FloatArray,
) -> None:
    """Like `measure_sparse_batch`, for what `vector_kernels` takes. The leverages are apart."""
    (totals, _, _, counter), (_, _, _, indexes, values, _) = block, scratch
    payload_count = len(addresses)
    for first_record in range(0, payload_count * chunk_count, GROUP_RECORDS):
        size = min(GROUP_RECORDS, payload_count * chunk_count - first_record)
        chunk_index, payload_index = position = divmod(first_record, payload_count)
        decode_group(addresses, position, size, 1, scratch)
        measure_group(leverages, position, size, scratch)
        for index in range(size):
            start = chunk_index * CHUNK_PARAMETERS
            prefetch_next_chunk(totals[start:], payload_index, payload_count)
            row = rows[payload_index]
            _measure_lanes(
                indexes[index], values[index], totals[start:], counter + start, row, lanes
            )
            chunk_index, payload_index = advance_position(chunk_index, payload_index, payload_count)


@jit_reordered
def _measure_lanes(
    indexes: NDArray[np.uint16] | Int32Array,
    values: Int32Array,
    totals: Accumulator,
    counter: int,
    row: FloatArray,
    lanes: FloatArray,
) -> None:
    """Lookups have loops of their own, so that the arithmetic is vectorized. `lanes` is scratch."""
    prefer_wide_vectors()
    for entry in range(len(indexes)):
        lanes[entry] = totals[np.uint32(indexes[entry])]
    squared_norm = aggregate_dot = overlap = np.float32(0)
    for entry in range(len(indexes)):
        value, total = np.float32(values[entry]), lanes[entry]
        squared_norm += value * value
        aggregate_dot += value * total
        overlap += value * value * abs(total)
        lanes[entry] = _apply_random_sign(value, counter + indexes[entry])
    for entry in range(len(indexes)):
        row[np.uint32(SKETCH_START + indexes[entry] % SKETCH_SIZE)] += lanes[entry]
    row[SQUARED_NORM] += squared_norm
    row[AGGREGATE_DOT] += aggregate_dot
    row[OVERLAP] += overlap


@jit
def measure_sparse_batch(batch: ByteArray, layout: Layout, block: Block, rows: FloatArray) -> None:
    totals, second_moments, step_scales, counter = block
    for start in range(0, len(totals), BLOCK_PARAMETERS):
        block_totals = totals[start : start + BLOCK_PARAMETERS].copy()  # A prefetch.
        block_moments = second_moments[start : start + BLOCK_PARAMETERS].copy()
        for payload_index in range(len(batch)):
            indexes, values = decode_block(batch[payload_index], start, len(block_totals), layout)
            row, lanes = rows[payload_index], np.empty(len(values), np.float32)
            _measure_lanes(indexes, values, block_totals, counter + start, row, lanes)
            measure_sparse_leverage(indexes, values, block_moments, step_scales, row[LEVERAGE:])


@jit
def _fill_factors(block: Block, start: int, factors: _Factors) -> None:
    totals, second_moments, step_scales, counter = block
    convert_chunk(totals[start:], factors[0])
    look_up_scales(second_moments[start:], step_scales, factors[1])
    signs = factors[2].ravel()
    for index in range(len(signs)):
        signs[index] = _apply_random_sign(np.float32(1), counter + start + index)


@jit
def measure_int8_group(payloads: tuple[ByteArray, ...], block: Block, rows: FloatArray) -> None:
    values, factors = allocate_chunk(), (allocate_chunk(), allocate_chunk(), allocate_chunk())
    for chunk_index, start in enumerate(range(0, len(block[0]), CHUNK_PARAMETERS)):
        _fill_factors(block, start, factors)
        for index in range(len(rows)):
            decode_chunk(payloads[index], chunk_index, values.ravel())
            _measure_dense(values, factors, rows[index])


@jit
def measure_decoded(decoded: Int32Array, block: Block, row: FloatArray) -> None:
    values, factors = allocate_chunk(), (allocate_chunk(), allocate_chunk(), allocate_chunk())
    for start in range(0, len(decoded), CHUNK_PARAMETERS):
        _fill_factors(block, start, factors)
        convert_chunk(decoded[start:], values)
        _measure_dense(values, factors, row)


@jit_reordered
def _measure_dense(values: FloatArray, factors: _Factors, row: FloatArray) -> None:
    prefer_wide_vectors()
    (totals, scales, signs), sketch = factors, row[SKETCH_START:]
    squared_norm = aggregate_dot = overlap = np.float32(0)
    for index in range(values.size):
        value, total = values.flat[index], totals.flat[index]
        squared_norm += value * value
        aggregate_dot += value * total
        overlap += value * value * abs(total)
    row[SQUARED_NORM] += squared_norm
    row[AGGREGATE_DOT] += aggregate_dot
    row[OVERLAP] += overlap
    for group in range(values.shape[0]):
        for lane in range(values.shape[1]):
            sketch[lane] += values[group, lane] * signs[group, lane]
    measure_dense_leverage(values, scales, row[LEVERAGE:])
