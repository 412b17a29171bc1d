"""`hash_object` of a vector in GPU memory: BLAKE3 with one thread per leaf or inner node."""

from functools import cache

import torch
import triton
import triton.language as tl
from triton import cdiv

from roundledger.training import hash_tree
from roundledger.training.hash_tree import LEAF_BYTES, OBJECT_PREFIX
from roundledger.training.llama.gpu.primitives import (
    get_program_index,
    launch_kernel,
    load_four_words,
    stack_columns,
)

INITIAL_WORDS = tl.constexpr(tuple(hash_tree.INITIAL_WORDS.tolist()))
PERMUTATION = tl.constexpr(tuple(hash_tree.PERMUTATION.tolist()))
CHUNK_START, CHUNK_END = tl.constexpr(hash_tree.CHUNK_START), tl.constexpr(hash_tree.CHUNK_END)
PARENT, ROOT = tl.constexpr(hash_tree.PARENT), tl.constexpr(hash_tree.ROOT)
# The domain prefix misaligns the message, so each of its words joins parts of two aligned words.
PREFIX_WORDS = tl.constexpr(len(OBJECT_PREFIX) // 4)
PREFIX_BITS = tl.constexpr(len(OBJECT_PREFIX) % 4 * 8)
THREAD_COUNT = 128


@triton.jit
def rotate_right(word, COUNT: tl.constexpr):
    return (word >> COUNT) | (word << (32 - COUNT))


@triton.jit
def mix_words(a, b, c, d, first_word, second_word):
    """The function G of the BLAKE3 specification, with its variable names."""
    a += b + first_word
    d = rotate_right(d ^ a, 16)
    c += d
    b = rotate_right(b ^ c, 12)
    a += b + second_word
    d = rotate_right(d ^ a, 8)
    c += d
    return a, rotate_right(b ^ c, 7), c, d


@triton.jit
def mix_columns(state, words, SHIFT: tl.constexpr):
    """Mix each column of the 4 x 4 `state`, then rotate row i left by `i * SHIFT` positions."""
    columns, result = (), ()
    for index in tl.static_range(4):
        a, b, c, d = state[index], state[index + 4], state[index + 8], state[index + 12]
        columns += mix_words(a, b, c, d, words[2 * index], words[2 * index + 1])
    for row in tl.static_range(4):
        for column in tl.static_range(4):
            result += (columns[(column + row * SHIFT) % 4 * 4 + row],)
    return result


@triton.jit
def compress_block(chaining_value, words, counter, byte_count, flags):
    zero = tl.zeros_like(words[0])
    state, result = chaining_value, ()
    for index in tl.static_range(4):
        state += (tl.full(zero.shape, INITIAL_WORDS[index], tl.uint32),)
    state += (counter.to(tl.uint32), zero, byte_count.to(tl.uint32), flags.to(tl.uint32))
    for _ in tl.static_range(7):
        state = mix_columns(mix_columns(state, words[:8], 1), words[8:], 3)
        permuted = ()
        for index in tl.static_range(16):
            permuted += (words[PERMUTATION[index]],)
        words = permuted
    for index in tl.static_range(8):
        word = state[index] ^ state[index + 8]
        result += (tl.where(byte_count > 0, word, chaining_value[index]),)
    return result


@triton.jit
def create_chaining_value(THREADS: tl.constexpr):
    words = ()
    for index in tl.static_range(8):
        words += (tl.full((THREADS,), INITIAL_WORDS[index], tl.uint32),)
    return words


@triton.jit
def load_words(data, offsets, word_count, COUNT: tl.constexpr):
    words = ()
    for index in tl.static_range(0, COUNT, 4):
        words += load_four_words(
            data + offsets + index, (offsets >= 0) & (offsets + index < word_count)
        )
    return words


@triton.jit
def store_nodes(output, nodes, chaining_value, mask):
    offsets = nodes[:, None] * 8 + tl.arange(0, 8)[None, :]
    tl.store(output + offsets, stack_columns(chaining_value, 3), mask[:, None])


@triton.jit(do_not_specialize=["message_bytes", "first_leaf"])
def hash_leaves_kernel(
    data, prefix, output, word_count: tl.int64, message_bytes: tl.int64, first_leaf: tl.int64,
    THREADS: tl.constexpr,
):  # fmt: skip
    leaves = get_program_index(0) * THREADS + tl.arange(0, THREADS)
    leaf_bytes = tl.minimum(message_bytes - leaves * 1024, 1024).to(tl.int32)
    chaining_value = create_chaining_value(THREADS)
    loaded, preceding = load_words(data, leaves * 256 - 8, word_count, 8), ()
    for index in tl.static_range(8):
        preceding += (tl.where(leaves == 0, tl.load(prefix + index), loaded[index]),)
    for block in range(16):
        remaining_bytes = leaf_bytes - block * 64
        aligned = preceding + load_words(data, leaves * 256 + block * 16, word_count, 16)
        words = ()
        for word in tl.static_range(8 - PREFIX_WORDS, 24 - PREFIX_WORDS):
            words += (aligned[word - 1] >> (32 - PREFIX_BITS) | aligned[word] << PREFIX_BITS,)
        flags = tl.where(block == 0, CHUNK_START, 0) + tl.where(remaining_bytes <= 64, CHUNK_END, 0)
        byte_count = tl.minimum(remaining_bytes, 64)
        chaining_value = compress_block(
            chaining_value, words, first_leaf + leaves, byte_count, flags
        )
        preceding = aligned[16:]
    store_nodes(output, leaves, chaining_value, leaf_bytes > 0)


@triton.jit(do_not_specialize=["child_count"])
def hash_parents_kernel(children, output, child_count: tl.int64, THREADS: tl.constexpr):
    """A last child without a sibling has a `byte_count` of 0, and moves up unchanged."""
    nodes = get_program_index(0) * THREADS + tl.arange(0, THREADS)
    words = load_words(children, nodes * 16, child_count * 8, 16)
    zero, has_sibling = tl.zeros((THREADS,), tl.int32), 2 * nodes + 1 < child_count
    initial, chaining_value = create_chaining_value(THREADS), ()
    for index in tl.static_range(8):
        chaining_value += (tl.where(has_sibling, initial[index], words[index]),)
    flags = zero + tl.where(child_count == 2, PARENT + ROOT, PARENT)
    parents = compress_block(chaining_value, words, zero, tl.where(has_sibling, 64, 0), flags)
    store_nodes(output, nodes, parents, 2 * nodes < child_count)


@cache
def load_prefix(device):
    """Return the eight words that precede the data: zeros, and then the domain prefix."""
    prefix = bytearray(OBJECT_PREFIX.rjust(32, b"\0"))
    return torch.frombuffer(prefix, dtype=torch.uint32).to(device)


class VectorHasher:
    """`hash_value` of a vector of over 1 KiB. Each segment but the last has whole KiB.

    The prefix shifts the leaves, so a leaf starts with the end of the previous segment.
    """

    def __init__(self, size, device):
        self._remaining_size, self._leaf_count = size, 0
        leaf_count = cdiv(len(OBJECT_PREFIX) + 4 * size, LEAF_BYTES)
        self._leaves = torch.empty((leaf_count, 8), dtype=torch.uint32, device=device)
        self._preceding = load_prefix(self._leaves.device)

    def add_segment(self, segment):
        """`segment` has a multiple of 32 bytes."""
        self._remaining_size -= len(segment)
        message_bytes = segment.nbytes + (0 if self._remaining_size else len(OBJECT_PREFIX))
        leaf_count = cdiv(message_bytes, LEAF_BYTES)
        launch_kernel(
            hash_leaves_kernel,
            (cdiv(leaf_count, THREAD_COUNT),),
            *(segment.view(torch.uint32), self._preceding, self._leaves[self._leaf_count :]),
            *(len(segment), message_bytes, self._leaf_count, THREAD_COUNT),
        )
        self._leaf_count += leaf_count
        self._preceding = segment[-8:].clone().view(torch.uint32)

    def compute_digest(self):
        nodes = self._leaves
        while len(nodes) > 1:
            children, nodes = nodes, nodes.new_empty((cdiv(len(nodes), 2), 8))
            arguments = children, nodes, len(children), THREAD_COUNT
            launch_kernel(hash_parents_kernel, (cdiv(len(nodes), THREAD_COUNT),), *arguments)
        return nodes.cpu().numpy().tobytes()
