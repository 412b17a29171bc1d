"""A lossless entropy code for the totals of a sum, whose bytes depend on nothing but the totals.

Sparse updates are mostly clipped to one scale, so a block of totals has few distinct values. Each
block has its own table of them, and is coded with interleaved rANS. A compression library would
give other bytes in another release, and the members of a group compare theirs.
See journal/compact-sums.md, and docs/storage.md for the layout.
"""

import struct
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from roundledger.protocol.encoding import Buffer
from roundledger.protocol.errors import DecodingError
from roundledger.protocol.recipe import Recipe
from roundledger.training.aggregation import TOTAL_WIDTHS, StripeSum
from roundledger.training.codecs.base import Int32Array
from roundledger.training.jit import jit, view_read_only

# All of these are part of the stored format.
MAGIC = b"sum\x01"
BLOCK_TOTALS = 2**20
# A value of at least this magnitude is escaped: stored as it is, after the coded words.
_VALUE_LIMIT = 2**18
_PRECISION_BITS = 16
_SLOT_COUNT = 1 << _PRECISION_BITS
_LANE_COUNT = 4
_MIN_STATE = 1 << 31
# The numbers of table values, of 32-bit words and of escaped values.
_BLOCK_HEADER = struct.Struct("<III")

_Words = NDArray[np.uint32]
_States = NDArray[np.uint64]


def encode_sum(stripe_sum: StripeSum) -> Buffer:
    """Return the compact form, or `to_buffer` if that is smaller. Their sizes tell them apart."""
    totals = stripe_sum.totals
    magnitude = max(-int(totals.min()), int(totals.max()))
    width = np.min_scalar_type(-magnitude - 1).itemsize
    if width <= np.dtype(np.int32).itemsize:
        data = _encode_totals(totals.astype(np.int32, copy=False))
        if len(data) + 1 < width * len(totals):
            return data if is_compact(data, len(totals)) else data + b"\0"
    return stripe_sum.to_buffer()


def is_compact(data: Buffer, parameter_count: int) -> bool:
    return all(len(data) != width * parameter_count for width in TOTAL_WIDTHS)


def decode_sum(recipe: Recipe, stripe_index: int, data: Buffer, update_count: int) -> StripeSum:
    """Invert `encode_sum`. The caller compares the sum's digest with the ledger."""
    if not is_compact(data, len(recipe.get_stripe_range(stripe_index))):
        return StripeSum.from_buffer(recipe, stripe_index, data, update_count)
    stripe_sum = StripeSum(recipe, stripe_index)
    if _decode_totals(data, stripe_sum.totals.astype(np.int32, copy=False)) + 1 < len(data):
        raise DecodingError(f"a compact sum of {len(data)} bytes continues after its last block")
    stripe_sum.update_count = update_count
    stripe_sum.add_payloads(())  # Widens the totals if a subtraction could overflow them.
    return stripe_sum


def _encode_totals(totals: Int32Array) -> bytes:
    parts: list[Buffer] = [MAGIC]
    for start in range(0, len(totals), BLOCK_TOTALS):
        parts += _encode_block(view_read_only(totals[start : start + BLOCK_TOTALS]))
    return b"".join(parts)


def _decode_totals(data: Buffer, totals: Int32Array) -> int:
    """Fill `totals`, and return how many bytes were read."""
    view, offset = memoryview(data), len(MAGIC)
    if view[:offset] != MAGIC:
        raise DecodingError(f"a sum of {len(view)} bytes has an unknown encoding")

    def read_array(type_name: str, count: int) -> NDArray[Any]:
        nonlocal offset
        start, offset = offset, offset + count * np.dtype(type_name).itemsize
        if offset > len(view):
            raise DecodingError(f"a compact sum ends after {len(view)} bytes")
        return np.frombuffer(view[start:offset], type_name)

    for start in range(0, len(totals), BLOCK_TOTALS):
        value_count, word_count, escape_count = map(int, read_array("<u4", 3))
        values = read_array("<i4", value_count).astype(np.int32)
        frequencies = read_array("<u2", value_count).astype(np.int64)
        states = read_array("<u8", _LANE_COUNT).astype(np.uint64)
        # The kernel reads one element beyond what it consumes.
        words = np.append(read_array("<u4", word_count), np.uint32(0))
        escapes = np.append(read_array("<i4", escape_count), np.int32(0))
        if not (frequencies.all() and frequencies.sum() < _SLOT_COUNT):
            raise DecodingError(f"the block at total {start} of a compact sum has no valid table")
        frequencies = np.append(frequencies, _SLOT_COUNT - frequencies.sum())
        symbols = np.repeat(np.arange(value_count + 1, dtype=np.uint16), frequencies)
        block = totals[start : start + BLOCK_TOTALS]
        _decode_symbols(words, states, symbols, _pack_table(frequencies), values, escapes, block)
    return offset


def _encode_block(block: Int32Array) -> Iterator[Buffer]:
    low = max(1 - _VALUE_LIMIT, min(int(block.min()), 0))
    high = min(_VALUE_LIMIT - 1, max(int(block.max()), 0))
    # Both arrays are by value minus `low`, and have one further element for the other values.
    counts = np.zeros(high - low + 2, np.int32)
    _count_values(block, low, counts)
    # A value that is too rare for one slot is escaped too. The escape always has a slot.
    (indexes,) = np.nonzero(counts[:-1] >= -(-len(block) // (_SLOT_COUNT - 1)))
    kept_counts = counts[indexes].astype(np.int64)
    frequencies = np.append(kept_counts, len(block) - kept_counts.sum())
    frequencies = frequencies * (_SLOT_COUNT - 1) // len(block)
    frequencies[-1] += 1
    frequencies[frequencies.argmax()] += _SLOT_COUNT - frequencies.sum()
    table = _pack_table(frequencies)
    entries = np.full(len(counts), table[-1])
    entries[indexes] = table[:-1]

    words, escapes = np.empty(len(block) + 1, np.uint32), np.empty(len(block), np.int32)
    states = np.full(_LANE_COUNT, _MIN_STATE, np.uint64)
    word_count, escape_count = _encode_symbols(block, low, entries, states, words, escapes)
    yield _BLOCK_HEADER.pack(len(indexes), word_count, escape_count)
    yield (indexes + low).astype("<i4").tobytes()
    yield frequencies[:-1].astype("<u2").tobytes()
    yield states.astype("<u8").tobytes()
    # The totals were coded last to first.
    yield words[:word_count][::-1].astype("<u4").tobytes()
    yield escapes[:escape_count][::-1].astype("<i4").tobytes()


def _pack_table(frequencies: NDArray[np.int64]) -> _States:
    """Return each symbol's first slot in the upper half of an element, and its frequency."""
    return ((np.cumsum(frequencies) - frequencies) << 32 | frequencies).astype(np.uint64)


@jit
def _count_values(block: Int32Array, low: int, counts: Int32Array) -> None:
    last_index = np.uint64(len(counts) - 1)
    for value in block:
        counts[min(np.uint64(value - low), last_index)] += 1


@jit
def _encode_symbols(
    block: Int32Array,
    low: int,
    entries: _States,
    states: _States,
    words: _Words,
    escapes: Int32Array,
) -> tuple[int, int]:
    last_index = np.uint64(len(entries) - 1)
    escape_entry, word_count, escape_count = entries[last_index], np.uint64(0), 0
    for position in range(len(block)):
        index = np.uint64(len(block) - 1 - position)
        value, lane = block[index], index % np.uint64(_LANE_COUNT)
        entry, state = entries[min(np.uint64(value - low), last_index)], states[lane]
        if entry == escape_entry:
            escapes[escape_count] = value
            escape_count += 1
        frequency = np.uint64(np.uint32(entry))
        is_full = np.uint64(state >= frequency << np.uint64(63 - _PRECISION_BITS))
        words[word_count] = np.uint32(state)
        word_count += is_full
        state >>= is_full << np.uint64(5)
        quotient = state // frequency
        slot = state - quotient * frequency + (entry >> np.uint64(32))
        states[lane] = (quotient << np.uint64(_PRECISION_BITS)) + slot
    return int(word_count), escape_count


@jit
def _decode_symbols(
    words: _Words,
    states: _States,
    symbols: NDArray[np.uint16],
    table: _States,
    values: Int32Array,
    escapes: Int32Array,
    block: Int32Array,
) -> None:
    """No input makes this read or write outside its arrays."""
    word_index, last_word_index, escape_index = np.uint64(0), np.uint64(len(words) - 1), 0
    for position in range(len(block)):
        index = np.uint64(position)
        lane = index % np.uint64(_LANE_COUNT)
        state = states[lane]
        slot = state & np.uint64(_SLOT_COUNT - 1)
        symbol = symbols[slot]
        entry = table[symbol]
        state = np.uint64(np.uint32(entry)) * (state >> np.uint64(_PRECISION_BITS))
        state += slot - (entry >> np.uint64(32))
        is_empty = np.uint64(state < np.uint64(_MIN_STATE))
        word = np.uint64(words[min(word_index, last_word_index)])
        states[lane] = state << (is_empty << np.uint64(5)) | word * is_empty
        word_index += is_empty
        if symbol < len(values):
            block[index] = values[symbol]
        else:
            block[index] = escapes[min(escape_index, len(escapes) - 1)]
            escape_index += 1
