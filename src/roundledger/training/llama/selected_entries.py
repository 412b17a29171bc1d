"""Writes the records of the `balanced` codec from entries that a GPU has selected."""

import numpy as np

from roundledger.protocol.recipe import CHUNK_PARAMETERS, CodecSpec
from roundledger.training.codecs.base import (
    MAX_STORED_SCALE,
    ByteArray,
    _square_cap,
    fit_scale,
    write_scale,
)
from roundledger.training.codecs.top_k import Layout, TopKCodec, write_entries
from roundledger.training.jit import jit
from roundledger.training.values import Value


def encode_entries(
    spec: CodecSpec, entries: Value, totals: Value, parameter_count: int, norm_cap: int | None
) -> bytes:
    """`entries` and `totals` are the results of `gpu.updates.select_balanced`."""
    codec = TopKCodec(spec.entries_per_chunk, value_bits=1)
    records = np.zeros((len(totals), codec.get_encoded_bytes(CHUNK_PARAMETERS)), np.uint8)
    _write_records(entries, totals, parameter_count, _square_cap(norm_cap), records, codec.layout)
    return records.tobytes()


@jit
def _write_records(
    entries: Value,
    totals: Value,
    parameter_count: int,
    squared_cap: int,
    records: ByteArray,
    layout: Layout,
) -> None:
    indexes, codes = np.empty(entries.shape[1], np.int32), np.empty(entries.shape[1], np.int32)
    for chunk_index in range(len(records)):
        entry_count = 0
        for entry in entries[chunk_index]:
            if entry:
                indexes[entry_count], codes[entry_count] = abs(entry) - 1, np.sign(entry)
                entry_count += 1
        value_count = min(CHUNK_PARAMETERS, parameter_count - chunk_index * CHUNK_PARAMETERS)
        scale = fit_scale(totals[chunk_index], entry_count, squared_cap * value_count)
        if scale:
            write_scale(records[chunk_index], min(scale, MAX_STORED_SCALE))
            write_entries(records[chunk_index], indexes, codes, entry_count, layout)
