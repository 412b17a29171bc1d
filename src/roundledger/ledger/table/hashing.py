"""CRC-32 and BLAKE3 of canonical MessagePack integers, inside compiled rules."""

import zlib

import numpy as np
from numpy.typing import NDArray

from roundledger.ledger.table.compilation import rule
from roundledger.protocol.digests import get_domain_prefix
from roundledger.protocol.encoding import encode
from roundledger.training.hash_tree import (
    CHUNK_END,
    CHUNK_START,
    INITIAL_WORDS,
    ROOT,
    compress_block,
)

INITIAL_CRC = 0xFFFFFFFF
_CRC_TABLE = np.array([zlib.crc32(bytes([byte ^ 255])) ^ 0xFF000000 for byte in range(256)])
_BLOCK_BYTES = 64
# Room for a domain, two digests and eight integers.
_MESSAGE_BYTES = 3 * _BLOCK_BYTES

# The bytes of a message, the same memory as words, the length of its prefix, and a hash state.
Message = tuple[NDArray[np.uint8], NDArray[np.uint32], int, NDArray[np.uint32]]


@rule
def _choose_integer_format(value: int) -> tuple[int, int]:
    """Return the first byte of the encoding, and the number of big-endian bytes after it."""
    if -32 <= value < 128:
        return value & 255, 0
    for exponent in range(3):
        bit_count = 8 << exponent
        if -(1 << bit_count - 1) <= value < 1 << bit_count:
            return (0xD0 if value < 0 else 0xCC) + exponent, bit_count // 8
    return 0xD3 if value < 0 else 0xCF, 8


@rule
def _update_crc(crc: int, first_byte: int, value: int, byte_count: int) -> int:
    crc = _CRC_TABLE[(crc ^ first_byte) & 255] ^ crc >> 8
    for index in range(byte_count - 1, -1, -1):
        crc = _CRC_TABLE[(crc ^ value >> 8 * index) & 255] ^ crc >> 8
    return int(crc)


@rule
def start_array_crc(length: int) -> int:
    """The checksum is the last result of `add_integer_crc`, XOR `INITIAL_CRC`."""
    first_byte, byte_count = 0x90 + length, 0
    if length >= 16:
        first_byte, byte_count = (0xDC, 2) if length < 1 << 16 else (0xDD, 4)
    return _update_crc(INITIAL_CRC, first_byte, length, byte_count)


@rule
def add_integer_crc(crc: int, value: int) -> int:
    first_byte, byte_count = _choose_integer_format(value)
    return _update_crc(crc, first_byte, value, byte_count)


def create_message(domain: str, digests: tuple[bytes, bytes], integer_count: int) -> Message:
    """Prepare `hash_values(domain, *digests, *integers)` for `hash_integers`."""
    encoded = encode((*digests, *[0] * integer_count))[:-integer_count]
    prefix = get_domain_prefix(domain) + encoded
    data = np.frombuffer(bytearray(prefix.ljust(_MESSAGE_BYTES, b"\0")), np.uint8)
    return data, data.view(np.uint32), len(prefix), INITIAL_WORDS.copy()


@rule
def hash_integers(message: Message, integers: tuple[int, ...]) -> np.uint64:
    """Return the first 8 bytes of the digest, as a big-endian number."""
    data, words, length, state = message
    for value in integers:
        data[length], byte_count = _choose_integer_format(value)
        for index in range(byte_count):
            data[length + byte_count - index] = value >> 8 * index & 255
        length += 1 + byte_count
    for index in range(length, len(data)):
        data[index] = 0
    for index in range(len(state)):
        state[index] = INITIAL_WORDS[index]
    for start in range(0, length, _BLOCK_BYTES):
        flags = CHUNK_START * (start == 0) | (CHUNK_END | ROOT) * (start + _BLOCK_BYTES >= length)
        compress_block(state, words[start // 4 :], 0, min(_BLOCK_BYTES, length - start), flags)
    number = np.uint64(0)
    for index in range(8):
        number = number << np.uint64(8) | np.uint64(state[index // 4] >> 8 * (index % 4) & 255)
    return number
