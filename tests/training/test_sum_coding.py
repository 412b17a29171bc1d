"""Compact sums are lossless and canonical, and no input crashes their decoder."""

import io
from bisect import bisect_right
from contextlib import suppress
from itertools import accumulate

import numpy as np
import pytest

from roundledger.protocol.digests import hash_object
from roundledger.protocol.errors import DecodingError
from roundledger.training import sum_coding
from roundledger.training.aggregation import StripeSum
from roundledger.training.registry import build_recipe
from roundledger.training.sum_coding import decode_sum, encode_sum, is_compact
from roundledger.training.sum_stream import StreamedSum

COUNT = 50_000


def build_sum(totals):
    recipe = build_recipe("synthetic", {"parameter_count": len(totals)}, b"")
    stripe_sum = StripeSum(recipe, 0)
    stripe_sum.totals = totals
    return recipe, stripe_sum


def build_clipped_totals(count=COUNT):
    """Return multiples of one scale, with remainders and outliers, without a random generator."""
    noise = np.arange(count, dtype=np.int64) ** 2 * 2654435761 >> 11
    totals = 271 * (noise % 7 + (noise >> 5) % 9 - 7) + (noise % 50 == 0) * (noise % 200)
    totals[::997] = np.resize(
        [2**31 - 1, 1 - 2**31, 2**18, -(2**18), 2**18 - 1], len(totals[::997])
    )
    return totals.astype(np.int32)


@pytest.mark.parametrize(
    ("totals", "max_bytes_per_total"),
    [
        (build_clipped_totals(), 0.6),
        (build_clipped_totals().astype(np.int64), 0.6),
        (build_clipped_totals(2**20 + 3), 0.6),
        (np.zeros(COUNT, np.int32), 0.011),
        (np.full(COUNT, -(2**20), np.int32), 4),
        (np.random.default_rng(0).integers(-(2**31), 2**31, COUNT).astype(np.int32), 4),
        (np.full(COUNT, 2**40), 8),
        (np.array([5], np.int32), 1),
    ],
)
def test_a_sum_is_restored_exactly(totals, max_bytes_per_total):
    recipe, stripe_sum = build_sum(totals)
    data = encode_sum(stripe_sum)
    assert len(data) <= max_bytes_per_total * len(totals)
    assert decode_sum(recipe, 0, data, 0).compute_digest() == stripe_sum.compute_digest()
    assert StreamedSum(recipe, 0, data, 0).compute_digest() == stripe_sum.compute_digest()


def test_the_bytes_never_change():
    """Stored sums, and those of the other members of a group, are compared by their bytes."""
    data = encode_sum(build_sum(build_clipped_totals())[1])
    assert hash_object(data).hex()[:16] == "2f14a32f79afbda3"


def test_a_plain_decoder_follows_the_documented_layout():
    totals = build_clipped_totals(5000)
    stream = io.BytesIO(encode_sum(build_sum(totals)[1]))

    def read_list(type_name, count):
        return np.frombuffer(stream.read(count * int(type_name[-1])), type_name).tolist()

    assert stream.read(4) == b"sum\x01"
    value_count, word_count, escape_count = read_list("<u4", 3)
    values, frequencies = read_list("<i4", value_count), read_list("<u2", value_count)
    states, words = read_list("<u8", 64), read_list("<u4", word_count)
    escapes, starts, decoded = read_list("<i4", escape_count), [0, *accumulate(frequencies)], []
    frequencies.append(2**16 - starts[-1])
    for index in range(5056):
        quotient, slot = divmod(states[index % 64], 2**16)
        symbol = bisect_right(starts, slot) - 1
        state = frequencies[symbol] * quotient + slot - starts[symbol]
        states[index % 64] = state if state >= 2**20 else state << 32 | words.pop(0)
        decoded.append(values[symbol] if symbol < value_count else escapes.pop(0))
    assert decoded == [*totals, *[0] * 56]
    assert (states, words, escapes, stream.read()) == ([2**20] * 64, [], [], b"")


def test_a_compact_sum_never_has_the_size_of_a_plain_one(monkeypatch):
    monkeypatch.setattr(sum_coding, "_encode_totals", lambda totals: bytes(len(totals)))
    assert is_compact(encode_sum(build_sum(build_clipped_totals())[1]), COUNT)


def test_damaged_bytes_are_refused_or_give_other_totals():
    recipe, stripe_sum = build_sum(build_clipped_totals())
    data, random = encode_sum(stripe_sum), np.random.default_rng(0)
    damaged = [data[:size] for size in (0, 3, 10, len(data) - 1)] + [data + bytes(2)]
    for offset in (*range(16), *random.integers(len(data), size=300)):
        damaged.append(data[:offset] + bytes([data[offset] ^ 0x81]) + data[offset + 1 :])
    for item in damaged:
        with suppress(DecodingError):
            assert not np.array_equal(decode_sum(recipe, 0, item, 0).totals, stripe_sum.totals)
