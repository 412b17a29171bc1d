"""A lossless code for weights, which takes less than half of their int32 size.

The values are zigzag-coded and split into byte planes, which form one Zstandard frame. The bytes
can change with the library's release, so only the decoded weights have a lasting digest.
See journal/mirror.md.
"""

import sys

import numpy as np
from numpy.typing import NDArray

from roundledger.protocol.encoding import Buffer
from roundledger.protocol.errors import DecodingError
from roundledger.protocol.recipe import WEIGHT_BYTES
from roundledger.training.codecs.base import Int32Array

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

# Weights have few repetitions, so most bytes go straight to the Huffman coder.
_OPTIONS: dict[int, int] = {
    zstd.CompressionParameter.compression_level: 1,
    zstd.CompressionParameter.min_match: 7,
    zstd.CompressionParameter.hash_log: 6,
}


def encode_weights(values: Int32Array) -> bytes:
    codes = (values << 1 ^ values >> 31).view(np.uint32)
    compressor = zstd.ZstdCompressor(options=_OPTIONS)
    # A block of two planes would give both one Huffman table.
    blocks = [
        compressor.compress((codes >> 8 * index).astype(np.uint8).data, compressor.FLUSH_BLOCK)
        for index in range(WEIGHT_BYTES)
    ]
    return b"".join([*blocks, compressor.flush()])


def decode_weights(data: Buffer, parameter_count: int) -> Int32Array:
    """Invert `encode_weights`, or raise `DecodingError`. The caller checks the weights' digest."""
    plane_bytes, decompressor = WEIGHT_BYTES * parameter_count, zstd.ZstdDecompressor()
    try:
        planes = decompressor.decompress(data, plane_bytes + 1)
    except zstd.ZstdError as error:
        raise DecodingError(f"compact weights of {len(data)} bytes are damaged: {error}") from error
    if len(planes) != plane_bytes or not decompressor.eof or decompressor.unused_data:
        raise DecodingError(f"compact weights do not hold parameter_count={parameter_count} values")
    codes: NDArray[np.uint32] = np.zeros(parameter_count, np.uint32)
    for plane in np.frombuffer(planes, np.uint8).reshape(WEIGHT_BYTES, -1)[::-1]:
        codes <<= 8
        codes |= plane
    signs = -(codes & 1).view(np.int32)
    codes >>= 1
    signs ^= codes.view(np.int32)
    return signs
