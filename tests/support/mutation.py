"""Hypothesis strategies that damage valid messages."""

from hypothesis import strategies as st
from msgspec import msgpack


def iterate_positions(node):
    """Yield (container, key) for every value below `node`."""
    for key, child in node.items() if isinstance(node, dict) else enumerate(node):
        yield node, key
        if isinstance(child, list | dict):
            yield from iterate_positions(child)


def flip_bit(data, bit_index):
    result = bytearray(data)
    result[bit_index // 8] ^= 1 << bit_index % 8
    return bytes(result)


def build_mutations(value):
    """Return a strategy for values that resemble `value`, or that have another type."""
    mutations = st.none() | st.integers(-1, 2**64 - 1) | st.binary(max_size=40)
    match value:
        case int():
            return st.sampled_from([value - 1, value + 1, not value]) | mutations
        case bytes() if value:
            return st.integers(0, 8 * len(value) - 1).map(lambda index: flip_bit(value, index))
        case str():
            return st.text(max_size=20) | st.just(value + "1")
        case list():
            return st.sampled_from([value[1:], value[:-1], value[::-1], value + value[-1:]])
    return mutations


@st.composite
def mutate_message(draw, encoded):
    """Flip one bit of the MessagePack document `encoded`, or replace one of its values."""
    tree = msgpack.decode(encoded)
    positions = list(iterate_positions(tree))
    if not (positions and draw(st.booleans())):
        return draw(build_mutations(encoded))
    container, key = positions[draw(st.integers(0, len(positions) - 1))]
    container[key] = draw(build_mutations(container[key]))
    return msgpack.encode(tree)


@st.composite
def splice_bytes(draw, data, insertions=None):
    """Replace a short range of `data` with arbitrary bytes, or with one of `insertions`."""
    start, length = draw(st.integers(0, len(data))), draw(st.integers(0, 8))
    inserted = draw(st.binary(max_size=8) | st.sampled_from(insertions or [b""]))
    return data[:start] + inserted + data[start + length :]
