"""The optimizer's step with a top_k delta, in one pass over the stripe's memory.

A chunk's steps are computed, selected and applied while they are in the level-1 cache. The block
by block step in `aggregation` takes all other codecs. See journal/fused-step.md.
"""

import numpy as np

from roundledger.protocol.recipe import CHUNK_PARAMETERS
from roundledger.training.codecs.base import (
    MAX_SQUARED_CAP,
    Accumulator,
    ByteArray,
    Int32Array,
    read_scale,
)
from roundledger.training.codecs.top_k import Layout, allocate_selection, encode_chunk
from roundledger.training.intrinsics import prefer_wide_vectors
from roundledger.training.jit import jit
from roundledger.training.optimizer import (
    MAX_RESIDUAL,
    Int16Array,
    StepConstants,
    allocate_terms,
    limit_steps,
    write_steps,
)


@jit
def step_chunks(
    totals: Accumulator,
    constants: StepConstants,
    weights: Int32Array,
    rows: tuple[Int16Array, Int16Array, Int16Array],
    records: ByteArray,
    layout: Layout,
) -> None:
    """Advance `weights` and `rows` in place, and write the delta to the zero-filled `records`.

    `rows` has the packed moments, and the residuals, which are empty without error feedback.
    """
    prefer_wide_vectors()
    firsts, seconds, all_residuals = rows
    buffer, terms = np.empty(CHUNK_PARAMETERS, np.int32), allocate_terms()
    selection = allocate_selection(layout)
    (indexes, codes), _, _ = selection
    for chunk_index, start in enumerate(range(0, len(totals), CHUNK_PARAMETERS)):
        chunk, record = slice(start, start + CHUNK_PARAMETERS), records[chunk_index]
        chunk_weights, residuals = weights[chunk], all_residuals[chunk]
        steps = buffer[: len(chunk_weights)]
        moments = firsts[chunk], seconds[chunk]
        write_steps(totals[chunk], constants, chunk_weights, moments, terms, steps)
        for index in range(len(residuals)):
            steps[index] += residuals[index]
        limit_steps(steps, chunk_weights)
        entry_count = encode_chunk(steps, MAX_SQUARED_CAP, record, layout, selection)
        scale = read_scale(record)
        for entry in range(entry_count):
            chunk_weights[np.uint32(indexes[entry])] += scale * codes[entry]
            steps[np.uint32(indexes[entry])] -= scale * codes[entry]
        for index in range(len(residuals)):
            residuals[index] = min(max(steps[index], -MAX_RESIDUAL), MAX_RESIDUAL)
