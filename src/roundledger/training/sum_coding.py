"""A lossless entropy code for the totals of a sum, whose bytes depend on nothing but the totals.

Sparse updates are mostly clipped to one scale, so a block of totals has few distinct values. Each
block has its own table of them, and is coded with interleaved rANS. A compression library would
give other bytes in another release, and the members of a group compare theirs.
See journal/compact-sums.md and journal/vector-sum-code.md, and docs/reference/storage.md for the
layout.
"""

import struct
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from roundledger.protocol.encoding import Buffer
from roundledger.protocol.errors import DecodingError
from roundledger.protocol.recipe import Recipe
from roundledger.training.aggregation import TOTAL_WIDTHS, StripeSum
from roundledger.training.codecs.base import Int32Array
from roundledger.training.intrinsics import (
    MASK_BITS,
    count_ones,
    count_trailing_zeros,
    get_address,
    mask_greater,
    prefer_wide_vectors,
)
from roundledger.training.jit import jit, jit_inline, view_read_only

# All of these are part of the stored format.
MAGIC = b"sum\x01"
BLOCK_TOTALS = 2**20
# A value of at least this magnitude is escaped: stored as it is, after the coded words.
_VALUE_LIMIT = 2**18
# The table entry of a rarer value is larger than its escapes.
_MIN_TABLE_COUNT = 3
_PRECISION_BITS = 16
_SLOT_COUNT = 1 << _PRECISION_BITS
_LANE_COUNT = MASK_BITS
# A state stays below 2 ** 52, so the encoder divides it exactly in float64.
_MIN_STATE = 1 << 20
# The numbers of table values, of 32-bit words and of escaped values.
_BLOCK_HEADER = struct.Struct("<III")

# Stands for the escape among the values of a table, and exceeds all of them.
_ESCAPE_VALUE = 2**31 - 1

_Words = NDArray[np.uint32]
_States = NDArray[np.uint64]


class CodedBlock(NamedTuple):
    """Views of a compact sum. The escape is in neither `values` nor `frequencies`."""

    values: Int32Array
    frequencies: NDArray[np.uint16]
    states: _States
    words: _Words
    escapes: Int32Array


def encode_sum(stripe_sum: StripeSum) -> Buffer:
    """Return the compact form, or `to_buffer` if that is smaller. Their sizes tell them apart."""
    totals = stripe_sum.totals
    if totals.dtype == np.int32 or stripe_sum.compute_width() <= np.dtype(np.int32).itemsize:
        data = _encode_totals(totals.astype(np.int32, copy=False))
        if len(data) + 1 < len(totals) or len(data) + 1 < stripe_sum.compute_width() * len(totals):
            return data if is_compact(data, len(totals)) else data + b"\0"
    return stripe_sum.to_buffer()


def is_compact(data: Buffer, parameter_count: int) -> bool:
    return all(len(data) != width * parameter_count for width in TOTAL_WIDTHS)


def decode_sum(recipe: Recipe, stripe_index: int, data: Buffer, update_count: int) -> StripeSum:
    """Invert `encode_sum`. The caller compares the sum's digest with the ledger."""
    if not is_compact(data, len(recipe.get_stripe_range(stripe_index))):
        return StripeSum.from_buffer(recipe, stripe_index, data, update_count)
    stripe_sum = StripeSum(recipe, stripe_index, is_zeroed=False)
    totals = stripe_sum.totals.astype(np.int32, copy=False)
    for index, coded in enumerate(parse_blocks(data, len(totals))):
        decode_block(coded, totals[index * BLOCK_TOTALS :][:BLOCK_TOTALS])
    stripe_sum.update_count = update_count
    stripe_sum.add_payloads(())  # Widens the totals if a subtraction could overflow them.
    return stripe_sum


def _encode_totals(totals: Int32Array) -> bytes:
    parts: list[Buffer] = [MAGIC]
    for start in range(0, len(totals), BLOCK_TOTALS):
        parts += _encode_block(view_read_only(_pad_block(totals[start : start + BLOCK_TOTALS])))
    return b"".join(parts)


def parse_blocks(data: Buffer, parameter_count: int) -> list[CodedBlock]:
    """Split a compact sum, or raise `DecodingError`."""
    view, offset = memoryview(data), len(MAGIC)
    if view[:offset] != MAGIC:
        raise DecodingError(f"a sum of {len(view)} bytes has an unknown encoding")

    def read_array(type_name: str, count: int) -> NDArray[Any]:
        nonlocal offset
        start, offset = offset, offset + count * np.dtype(type_name).itemsize
        if offset > len(view):
            raise DecodingError(f"a compact sum ends after {len(view)} bytes")
        return np.frombuffer(view[start:offset], type_name)

    blocks = []
    for block_index in range(-(-parameter_count // BLOCK_TOTALS)):
        value_count, word_count, escape_count = map(int, read_array("<u4", 3))
        values, frequencies = read_array("<i4", value_count), read_array("<u2", value_count)
        states, words = read_array("<u8", _LANE_COUNT), read_array("<u4", word_count)
        escapes = read_array("<i4", escape_count)
        if not (frequencies.all() and frequencies.sum(dtype=np.int64) < _SLOT_COUNT):
            raise DecodingError(f"block {block_index} of a compact sum has no valid table")
        blocks.append(CodedBlock(values, frequencies, states, words, escapes))
    if offset + 1 < len(view):
        raise DecodingError(f"a compact sum of {len(view)} bytes continues after its last block")
    return blocks


def decode_block(coded: CodedBlock, block: Int32Array) -> Int32Array:
    """Fill and return `block`."""
    frequencies = coded.frequencies.astype(np.int64)
    frequencies = np.append(frequencies, _SLOT_COUNT - frequencies.sum())
    values = np.append(coded.values, _ESCAPE_VALUE).astype(np.uint64)
    table = values << np.uint64(32) | _pack_table(frequencies)
    # The kernel may read one group of elements beyond those that it consumes.
    words = np.concatenate([coded.words, np.zeros(_LANE_COUNT, np.uint32)])
    escapes = np.concatenate([coded.escapes, np.zeros(_LANE_COUNT, np.int32)])
    states, padded = coded.states.astype(np.uint64), _pad_block(block)
    _decode_symbols(words, states, table, escapes, padded)
    if padded is not block:
        block[:] = padded[: len(block)]
    return block


def _pad_block(block: Int32Array) -> Int32Array:
    return np.pad(block, (0, count)) if (count := -len(block) % _LANE_COUNT) else block


def _encode_block(block: Int32Array) -> Iterator[Buffer]:
    low, high = _find_range(block)
    # Both arrays are by value minus `low`, and have one further element for the other values.
    counts = np.zeros(high - low + 2, np.int32)
    _count_values(block, low, counts)
    # A value that is too rare for one slot is escaped too. The escape always has a slot.
    min_count = max(_MIN_TABLE_COUNT, -(-len(block) // (_SLOT_COUNT - 1)))
    (indexes,) = np.nonzero(counts[:-1] >= min_count)
    kept_counts = counts[indexes].astype(np.int64)
    frequencies = np.append(kept_counts, len(block) - kept_counts.sum())
    frequencies = frequencies * (_SLOT_COUNT - 1) // len(block)
    frequencies[-1] += 1
    frequencies[frequencies.argmax()] += _SLOT_COUNT - frequencies.sum()
    table = _pack_table(frequencies)
    entries = np.full(len(counts), table[-1])
    entries[indexes] = table[:-1]

    words, escapes = np.empty(len(block), np.uint32), np.empty(len(block), np.int32)
    states = np.full(_LANE_COUNT, _MIN_STATE, np.float64)
    first_word, first_escape = _encode_symbols(block, low, entries, states, words, escapes)
    yield _BLOCK_HEADER.pack(len(indexes), len(block) - first_word, len(block) - first_escape)
    yield (indexes + low).astype("<i4").tobytes()
    yield frequencies[:-1].astype("<u2").tobytes()
    yield states.astype("<u8").tobytes()
    yield words[first_word:].astype("<u4", copy=False).tobytes()
    yield escapes[first_escape:].astype("<i4", copy=False).tobytes()


def _pack_table(frequencies: NDArray[np.int64]) -> _Words:
    """Return each symbol's first slot in the upper half of an element, and its frequency less 1."""
    first_slots = np.cumsum(frequencies) - frequencies
    return (first_slots << _PRECISION_BITS | frequencies - 1).astype(np.uint32)


@jit
def _find_range(block: Int32Array) -> tuple[int, int]:
    prefer_wide_vectors()
    low, high = np.int32(0), np.int32(0)
    for index in range(len(block)):
        low, high = min(low, block[index]), max(high, block[index])
    return max(1 - _VALUE_LIMIT, int(low)), min(_VALUE_LIMIT - 1, int(high))


@jit
def _count_values(block: Int32Array, low: int, counts: Int32Array) -> None:
    last_index = np.uint64(len(counts) - 1)
    for value in block:
        counts[min(np.uint64(value - low), last_index)] += 1


@jit_inline
def _prepend_selected(
    flags: Int32Array, lanes: NDArray[Any], output: NDArray[Any], stop: int
) -> int:
    """Write the lanes whose flag is positive before index `stop`, and return the first's index."""
    mask = mask_greater(get_address(flags), 0)
    index = start = stop - count_ones(mask)
    while mask:
        output[np.uint64(index)] = np.int64(lanes[np.uint64(count_trailing_zeros(mask))])
        index, mask = index + 1, mask & (mask - 1)
    return int(start)


@jit
def _encode_symbols(
    block: Int32Array,
    low: int,
    entries: _Words,
    states: NDArray[np.float64],
    words: _Words,
    escapes: Int32Array,
) -> tuple[int, int]:
    """Fill `words` and `escapes` from their ends, and return their first indexes.

    Table lookups have loops of their own, so that the arithmetic of all lanes is vectorized.
    """
    prefer_wide_vectors()
    lane_entries, earlier_states = np.empty(_LANE_COUNT, np.uint32), np.empty_like(states)
    are_full, are_escaped = np.empty(_LANE_COUNT, np.int32), np.empty(_LANE_COUNT, np.int32)
    last_index, first_word, first_escape = np.uint32(len(entries) - 1), len(words), len(escapes)
    escape_entry = entries[last_index]
    for stop in range(len(block), 0, -_LANE_COUNT):
        values = block[stop - _LANE_COUNT : stop]
        for lane in range(_LANE_COUNT):
            lane_entries[lane] = min(np.uint32(values[lane] - low), last_index)
        for lane in range(_LANE_COUNT):
            lane_entries[lane] = entries[lane_entries[lane]]
        for lane in range(_LANE_COUNT):
            entry, state = lane_entries[lane], states[lane]
            frequency = np.float64(np.int32((entry & (_SLOT_COUNT - 1)) + 1))
            is_full = state >= frequency * (_MIN_STATE << (32 - _PRECISION_BITS))
            earlier_states[lane], are_full[lane] = state, is_full
            are_escaped[lane] = entry == escape_entry
            state = np.floor(state * (2.0**-32 if is_full else 1.0))
            state += np.floor(state / frequency) * (_SLOT_COUNT - frequency)
            states[lane] = state + np.float64(np.int32(entry >> _PRECISION_BITS))
        first_word = _prepend_selected(are_full, earlier_states, words, first_word)
        first_escape = _prepend_selected(are_escaped, values, escapes, first_escape)
    return first_word, first_escape


@jit
def _decode_symbols(
    words: _Words, initial_states: _States, table: _States, escapes: Int32Array, block: Int32Array
) -> None:
    """No input makes this leave its arrays, if the frequencies of `table` sum to `_SLOT_COUNT`."""
    prefer_wide_vectors()
    symbols = np.empty(_SLOT_COUNT, np.uint16)
    for symbol in range(len(table)):
        first_slot = np.int64(table[symbol]) >> _PRECISION_BITS & (_SLOT_COUNT - 1)
        symbols[first_slot:][: (np.int64(table[symbol]) & (_SLOT_COUNT - 1)) + 1] = symbol
    states, entries = initial_states.copy(), np.empty(_LANE_COUNT, np.uint64)
    are_empty, word_index, escape_index = np.empty(_LANE_COUNT, np.int32), 0, 0
    slot_mask, precision = np.uint64(_SLOT_COUNT - 1), np.uint64(_PRECISION_BITS)
    for start in range(0, len(block), _LANE_COUNT):
        values = block[start : start + _LANE_COUNT]
        for lane in range(_LANE_COUNT):
            entries[lane] = table[symbols[states[lane] & slot_mask]]
        for lane in range(_LANE_COUNT):
            entry, state = entries[lane], states[lane]
            values[lane] = np.int32(entry >> np.uint64(32))
            offset = (state & slot_mask) - (entry >> precision & slot_mask)
            state = ((entry & slot_mask) + np.uint64(1)) * (state >> precision) + offset
            states[lane], are_empty[lane] = state, state < np.uint64(_MIN_STATE)
        mask = mask_greater(get_address(are_empty), 0)
        word_index = min(word_index, len(words) - _LANE_COUNT)
        while mask:
            lane_index = np.uint64(count_trailing_zeros(mask))
            states[lane_index] = states[lane_index] << np.uint64(32) | words[np.uint64(word_index)]
            word_index, mask = word_index + 1, mask & (mask - 1)
        mask = mask_greater(get_address(values), _ESCAPE_VALUE - 1)
        escape_index = min(escape_index, len(escapes) - _LANE_COUNT)
        while mask:
            values[count_trailing_zeros(mask)] = escapes[escape_index]
            escape_index, mask = escape_index + 1, mask & (mask - 1)
