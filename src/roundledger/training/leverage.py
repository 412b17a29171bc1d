"""An update's leverage: the sum of its squared values over Adam's squared denominators.

It is the only screen of a fully audited round. Unlike the others, it does not depend on the round's
sum, so it can be measured while the update is added. See journal/one-pass-screens.md.
"""

from collections.abc import Sequence
from functools import cache
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from roundledger.protocol.encoding import Buffer
from roundledger.protocol.recipe import CHUNK_PARAMETERS, Recipe
from roundledger.training.aggregation import StripeSum
from roundledger.training.codecs import create_codec
from roundledger.training.codecs.base import BLOCK_PARAMETERS, Accumulator, ByteArray, Int32Array
from roundledger.training.codecs.int8 import Int8Codec, decode_chunk, group_payloads
from roundledger.training.codecs.top_k import Layout, TopKCodec, decode_block
from roundledger.training.codecs.vector_kernels import process_chunks
from roundledger.training.intrinsics import prefer_wide_vectors
from roundledger.training.jit import jit, jit_reordered
from roundledger.training.optimizer import Int16Array, tabulate_step_scales

FloatArray = NDArray[np.float32]

# The columns of an update's row: its leverage, and the highest of GROUP_SIZE aligned parameters.
TOTAL, PEAK = range(2)
GROUP_SIZE = 64

get_step_scales = cache(tabulate_step_scales)


class SecondMomentSource(Protocol):
    """A `StripeState`, or a copy of the only part of it that the screens read."""

    @property
    def second_moments(self) -> Int16Array: ...


def measure_leverages(
    recipe: Recipe,
    state: SecondMomentSource,
    payloads: Sequence[Buffer],
    stripe_sum: StripeSum | None = None,
) -> FloatArray:
    """Return one row per validated payload, and add the payloads to `stripe_sum`.

    `state` is the stripe before the round, or of a round near it.
    """
    codec, second_moments = (
        create_codec(recipe.update_codec),
        state.second_moments.view(np.uint16),
    )
    arrays = [codec.view_payload(payload, len(second_moments)) for payload in payloads]
    rows = np.zeros((len(arrays), 2), np.float32)
    if not arrays:
        return rows
    totals: Accumulator = np.empty(0, np.int32)
    if stripe_sum:
        totals = stripe_sum.reserve_totals(len(arrays))
        stripe_sum.update_count += len(arrays)
    if isinstance(codec, TopKCodec) and (
        chunk_count := codec.count_vector_chunks(len(second_moments))
    ):
        process_chunks(arrays, chunk_count, totals, 1, (second_moments, rows))
        start = chunk_count * CHUNK_PARAMETERS
        arrays = [array[codec.get_encoded_bytes(start) :] for array in arrays]
        totals, second_moments = totals[start:], second_moments[start:]
    if len(totals):
        codec.accumulate([array.data for array in arrays], totals)
    if not len(second_moments):
        return rows
    if isinstance(codec, TopKCodec):
        batch = codec.stack_records([array.data for array in arrays], len(second_moments))
        _measure_sparse_batch(batch, codec.layout, second_moments, get_step_scales(), rows)
        return rows
    for parameter_slice, byte_slice in codec.iterate_blocks(len(second_moments)):
        moments = second_moments[parameter_slice]
        blocks, first_row = [array[byte_slice] for array in arrays], 0
        if isinstance(codec, Int8Codec):
            for group, count in group_payloads(blocks):
                _measure_int8_group(group, moments, get_step_scales(), rows[first_row:][:count])
                first_row += count
        else:
            for block, row in zip(blocks, rows, strict=True):
                _measure_decoded(
                    codec.decode(block.data, len(moments)), moments, get_step_scales(), row
                )
    return rows


@jit
def _measure_sparse_batch(
    batch: ByteArray,
    layout: Layout,
    second_moments: NDArray[np.uint16],
    step_scales: FloatArray,
    rows: FloatArray,
) -> None:
    for start in range(0, len(second_moments), BLOCK_PARAMETERS):
        block = second_moments[start : start + BLOCK_PARAMETERS].copy()  # A prefetch.
        for index in range(len(batch)):
            indexes, values = decode_block(batch[index], start, len(block), layout)
            measure_sparse_leverage(indexes, values, block, step_scales, rows[index])


@jit
def _measure_int8_group(
    payloads: tuple[ByteArray, ...],
    second_moments: NDArray[np.uint16],
    step_scales: FloatArray,
    rows: FloatArray,
) -> None:
    values, scales = allocate_chunk(), allocate_chunk()
    for chunk_index, start in enumerate(range(0, len(second_moments), CHUNK_PARAMETERS)):
        look_up_scales(second_moments[start:], step_scales, scales)
        for index in range(len(rows)):
            decode_chunk(payloads[index], chunk_index, values.ravel())
            measure_dense_leverage(values, scales, rows[index])


@jit
def _measure_decoded(
    decoded: Int32Array,
    second_moments: NDArray[np.uint16],
    step_scales: FloatArray,
    row: FloatArray,
) -> None:
    values, scales = allocate_chunk(), allocate_chunk()
    for start in range(0, len(second_moments), CHUNK_PARAMETERS):
        look_up_scales(second_moments[start:], step_scales, scales)
        convert_chunk(decoded[start:], values)
        measure_dense_leverage(values, scales, row)


@jit
def measure_sparse_leverage(
    indexes: Int32Array,
    values: Int32Array,
    second_moments: NDArray[np.uint16],
    step_scales: FloatArray,
    row: FloatArray,
) -> None:
    """`indexes` are in ascending order."""
    total, peak, group_total, group = 0.0, 0.0, 0.0, -1
    for entry in range(len(indexes)):
        index = indexes[entry]
        step = float(values[entry] * step_scales[second_moments[index]])
        group_total = step * step + (group_total if index // GROUP_SIZE == group else 0.0)
        total, peak, group = total + step * step, max(peak, group_total), index // GROUP_SIZE
    row[TOTAL] += total
    row[PEAK] = max(row[PEAK], peak)


@jit
def allocate_chunk() -> FloatArray:
    """Return a matrix for one chunk. Kernels read its width, because LLVM would unroll a loop of
    constant length, and then gather across the rows."""
    return np.zeros((CHUNK_PARAMETERS // GROUP_SIZE, GROUP_SIZE), np.float32)


@jit
def convert_chunk(integers: Accumulator, chunk: FloatArray) -> None:
    """Fill `chunk` from the start of `integers`, and with zeros beyond their end."""
    values, count = chunk.ravel(), min(len(integers), chunk.size)
    for index in range(count):
        values[index] = integers[index]
    values[count:] = 0


@jit
def look_up_scales(
    second_moments: NDArray[np.uint16], step_scales: FloatArray, chunk: FloatArray
) -> None:
    scales = chunk.ravel()
    for index in range(min(len(second_moments), chunk.size)):
        scales[index] = step_scales[second_moments[index]]


@jit_reordered
def measure_dense_leverage(values: FloatArray, scales: FloatArray, row: FloatArray) -> None:
    """`values` and `scales` are from `allocate_chunk`."""
    prefer_wide_vectors()
    total, peak = np.float32(0), row[PEAK]
    for group in range(values.shape[0]):
        group_total = np.float32(0)
        for lane in range(values.shape[1]):
            step = values[group, lane] * scales[group, lane]
            group_total += step * step
        total, peak = total + group_total, max(peak, group_total)
    row[TOTAL] += total
    row[PEAK] = peak
