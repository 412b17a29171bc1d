"""The Merkle tree inside `hash_object`, which proves a part of a value against its usual digest.

BLAKE3 hashes leaves of 1 KiB under a binary tree whose left subtrees are complete. The library
does not expose inner nodes, so disputes compute them here. A node is the range of its leaves.
"""

from bisect import bisect_left
from collections.abc import Iterator, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from roundledger.protocol.digests import Digest, get_domain_prefix
from roundledger.protocol.errors import VerificationError
from roundledger.training.jit import jit

LEAF_BYTES = 1024
OBJECT_PREFIX = get_domain_prefix("object")

Words = NDArray[np.uint32]

INITIAL_WORDS = np.array(
    [
        0x6A09E667,
        0xBB67AE85,
        0x3C6EF372,
        0xA54FF53A,
        0x510E527F,
        0x9B05688C,
        0x1F83D9AB,
        0x5BE0CD19,
    ],
    np.uint32,
)
PERMUTATION = np.array([2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8])
CHUNK_START, CHUNK_END, PARENT, ROOT = 1, 2, 4, 8
_BLOCK_BYTES = 64
# A subtree of up to 4 MiB is copied and hashed in one kernel call.
_MAX_KERNEL_LEAVES = 4096


def _build_message_schedule() -> NDArray[np.int64]:
    rounds = [np.arange(16)]
    while len(rounds) < 7:
        rounds.append(rounds[-1][PERMUTATION])
    return np.stack(rounds)


_SCHEDULE = _build_message_schedule()


@jit
def _rotate_right(word: np.uint32, count: int) -> np.uint32:
    return np.uint32(np.uint32(word) >> count | np.uint32(word) << (32 - count))


@jit
def _mix_words(
    a: np.uint32, b: np.uint32, c: np.uint32, d: np.uint32, first: np.uint32, second: np.uint32
) -> tuple[np.uint32, np.uint32, np.uint32, np.uint32]:
    """The function G of the BLAKE3 specification, with its variable names."""
    a = np.uint32(a + b + first)
    d = _rotate_right(d ^ a, 16)
    c = np.uint32(c + d)
    b = _rotate_right(b ^ c, 12)
    a = np.uint32(a + b + second)
    d = _rotate_right(d ^ a, 8)
    c = np.uint32(c + d)
    return a, _rotate_right(b ^ c, 7), c, d


@jit
def compress_block(state: Words, block: Words, counter: int, byte_count: int, flags: int) -> None:
    """Replace the chaining value `state`."""
    a, b, c, d = state[0], state[1], state[2], state[3]
    e, f, g, h = state[4], state[5], state[6], state[7]
    i, j, k, m = INITIAL_WORDS[0], INITIAL_WORDS[1], INITIAL_WORDS[2], INITIAL_WORDS[3]
    n, o = np.uint32(counter), np.uint32(counter >> 32)
    p, q = np.uint32(byte_count), np.uint32(flags)
    for index in range(7):
        order = _SCHEDULE[index]
        a, e, i, n = _mix_words(a, e, i, n, block[order[0]], block[order[1]])
        b, f, j, o = _mix_words(b, f, j, o, block[order[2]], block[order[3]])
        c, g, k, p = _mix_words(c, g, k, p, block[order[4]], block[order[5]])
        d, h, m, q = _mix_words(d, h, m, q, block[order[6]], block[order[7]])
        a, f, k, q = _mix_words(a, f, k, q, block[order[8]], block[order[9]])
        b, g, m, n = _mix_words(b, g, m, n, block[order[10]], block[order[11]])
        c, h, i, o = _mix_words(c, h, i, o, block[order[12]], block[order[13]])
        d, e, j, p = _mix_words(d, e, j, p, block[order[14]], block[order[15]])
    state[0], state[1], state[2], state[3] = a ^ i, b ^ j, c ^ k, d ^ m
    state[4], state[5], state[6], state[7] = e ^ n, f ^ o, g ^ p, h ^ q


@jit
def _hash_children(children: Words, is_root: bool) -> Words:
    state = INITIAL_WORDS.copy()
    compress_block(state, children, 0, _BLOCK_BYTES, PARENT | ROOT * is_root)
    return state


@jit
def _hash_subtree(words: Words, byte_count: int, first_leaf: int, is_root: bool) -> Words:
    """`words` holds `byte_count` bytes, padded with zeros to whole leaves."""
    node_count = 4 * len(words) // LEAF_BYTES
    nodes = np.empty(8 * node_count, np.uint32)
    for leaf in range(node_count):
        state = nodes[8 * leaf : 8 * leaf + 8]
        state[:] = INITIAL_WORDS
        stop = min(byte_count, (leaf + 1) * LEAF_BYTES)
        for start in range(leaf * LEAF_BYTES, stop, _BLOCK_BYTES):
            flags = CHUNK_START * (start % LEAF_BYTES == 0)
            if start + _BLOCK_BYTES >= stop:
                flags |= CHUNK_END | ROOT * (is_root and node_count == 1)
            block_bytes = min(_BLOCK_BYTES, stop - start)
            compress_block(state, words[start // 4 :], first_leaf + leaf, block_bytes, flags)
    while node_count > 1:
        for index in range(0, node_count, 2):
            node = nodes[8 * index : 8 * index + 8]
            if index + 1 < node_count:
                node = _hash_children(nodes[8 * index :], is_root and node_count == 2)
            nodes[4 * index : 4 * index + 8] = node
        node_count = (node_count + 1) // 2
    return nodes[:8]


def split_node(node: range) -> tuple[range, range]:
    left_count = 1 << (len(node) - 1).bit_length() - 1
    return node[:left_count], node[left_count:]


def list_descendants(node: range, depth: int) -> list[range]:
    """Return the nodes `depth` levels below `node`, and the leaves above that level, in order."""
    if depth == 0 or len(node) == 1:
        return [node]
    return [item for child in split_node(node) for item in list_descendants(child, depth - 1)]


def iterate_siblings(node: range, leaf_indexes: Sequence[int]) -> Iterator[range]:
    """Yield, in order, the largest subtrees that hold none of the sorted `leaf_indexes`."""
    if not leaf_indexes:
        yield node
    elif len(leaf_indexes) < len(node):
        left, right = split_node(node)
        count = bisect_left(leaf_indexes, right.start)
        yield from iterate_siblings(left, leaf_indexes[:count])
        yield from iterate_siblings(right, leaf_indexes[count:])


class HashTree:
    """The tree of `hash_object(data)` for any `data` of `byte_count` bytes."""

    def __init__(self, byte_count: int) -> None:
        self._byte_count = byte_count
        self.root = range(-(-(len(OBJECT_PREFIX) + byte_count) // LEAF_BYTES))

    def get_byte_range(self, node: range) -> range:
        """Return the offsets in the data that `node` covers."""
        start, stop = (LEAF_BYTES * leaf - len(OBJECT_PREFIX) for leaf in (node.start, node.stop))
        return range(max(start, 0), min(stop, self._byte_count))

    def get_leaf_range(self, byte_range: range) -> range:
        first, last = (
            (offset + len(OBJECT_PREFIX)) // LEAF_BYTES
            for offset in (byte_range[0], byte_range[-1])
        )
        return range(first, last + 1)

    def verify_node(self, node: range) -> None:
        candidate = self.root
        while len(candidate) > max(len(node), 1):
            left, right = split_node(candidate)
            candidate = left if node.start in left else right
        if candidate != node:
            raise VerificationError(f"{node} is not a node of a tree of {len(self.root)} leaves")

    def hash_content(self, node: range, content: bytes | memoryview) -> Digest:
        """Return the digest of `node`, given the bytes in `get_byte_range(node)`."""
        prefix = b"" if node.start else OBJECT_PREFIX
        byte_count = len(prefix) + len(content)
        padded = b"".join((prefix, content, bytes(-byte_count % LEAF_BYTES)))
        return _encode_words(
            _hash_subtree(_decode_words(padded), byte_count, node.start, node == self.root)
        )

    def hash_node(self, node: range, data: memoryview) -> Digest:
        """Return the digest of `node`, given all the data."""
        if len(node) > _MAX_KERNEL_LEAVES:
            children = {child: self.hash_node(child, data) for child in split_node(node)}
            return self.combine_digests(node, children)
        byte_range = self.get_byte_range(node)
        return self.hash_content(node, data[byte_range.start : byte_range.stop])

    def combine_digests(self, node: range, digests: Mapping[range, Digest]) -> Digest:
        """Return the digest of `node` from the `digests` of descendants that cover it."""
        if node in digests:
            return digests[node]
        children = b"".join(self.combine_digests(child, digests) for child in split_node(node))
        return _encode_words(_hash_children(_decode_words(children), node == self.root))


def _decode_words(data: bytes) -> Words:
    return np.frombuffer(data, "<u4").astype(np.uint32)


def _encode_words(words: Words) -> bytes:
    return words.astype("<u4", copy=False).tobytes()
