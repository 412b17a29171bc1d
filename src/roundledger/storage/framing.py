"""The checksummed frame around every stored record.

    marker (1 byte) | payload size (4) | payload checksum (7) | header checksum (4) | payload

Integers are little-endian. The marker is twice the format version, plus one if everything before
the record was durable when it was written; that bit tells damage from a torn write. The payload
checksum is truncated XXH3. The header checksum is a CRC-32 seeded with the record's offset, so
a damaged size is never followed and a misdirected write is detected.
"""

import struct
import zlib
from collections.abc import Iterable
from typing import NamedTuple

from xxhash import xxh3_64

from roundledger.protocol.encoding import Buffer
from roundledger.protocol.versions import check_format_version
from roundledger.storage.disk import StorageError

FORMAT_VERSION = 1
HEADER_BYTES = 16
MAX_PAYLOAD_BYTES = 2**32 - 1
CHECKSUM_BYTES = 7
# xxhash keeps the interpreter lock up to this size. Hashing a few such slices takes less time than
# handing the lock to the event loop and taking it back.
_LOCKED_HASH_BYTES = 64 * 1024
_MAX_LOCKED_SLICE_COUNT = 4

_FIELDS = struct.Struct(f"<BI{CHECKSUM_BYTES}s")
_HEADER = struct.Struct(f"<{_FIELDS.size}sI")
_MARKER_AFTER_SYNC = FORMAT_VERSION * 2 + 1

# A list or tuple of buffers is stored as their concatenation, without being copied.
Payload = Buffer | list[Buffer] | tuple[Buffer, ...]


class Header(NamedTuple):
    payload_bytes: int
    checksum: bytes
    follows_sync: bool

    def matches(self, payload: Buffer) -> bool:
        return compute_checksum((payload,)) == self.checksum


def compute_checksum(parts: Iterable[Buffer]) -> bytes:
    hasher = xxh3_64()
    for part in parts:
        if len(part) <= _LOCKED_HASH_BYTES:
            hasher.update(part)
            continue
        is_short = len(part) <= _MAX_LOCKED_SLICE_COUNT * _LOCKED_HASH_BYTES
        slice_bytes = _LOCKED_HASH_BYTES if is_short else len(part)
        for start in range(0, len(part), slice_bytes):
            hasher.update(memoryview(part)[start : start + slice_bytes])
    return hasher.digest()[:CHECKSUM_BYTES]


def frame_record(
    payload: Payload | None, offset: int, follows_sync: bool, checksum: bytes | None = None
) -> list[Buffer]:
    """Return the buffers that store `payload` at `offset`. None is stored as a damaged record."""
    parts: list[Buffer] = []
    if payload is not None:
        buffers = payload if isinstance(payload, list | tuple) else (payload,)
        parts = [memoryview(buffer).cast("B") for buffer in buffers if len(buffer)]
    payload_bytes = sum(map(len, parts))
    if payload_bytes > MAX_PAYLOAD_BYTES:
        raise StorageError(f"a record of {payload_bytes} bytes exceeds {MAX_PAYLOAD_BYTES}")
    if checksum is None:
        checksum = bytes(CHECKSUM_BYTES) if payload is None else compute_checksum(parts)
    return [frame_header(payload_bytes, offset, follows_sync, checksum), *parts]


def frame_header(payload_bytes: int, offset: int, follows_sync: bool, checksum: bytes) -> bytes:
    fields = _FIELDS.pack(FORMAT_VERSION * 2 + follows_sync, payload_bytes, checksum)
    return _HEADER.pack(fields, zlib.crc32(fields, offset))


def parse_header(data: bytes, start: int, offset: int) -> Header | None:
    """Parse `data[start:]`, which was read from `offset`. Return None unless it is a header."""
    if len(data) - start < HEADER_BYTES:
        return None
    fields, header_checksum = _HEADER.unpack_from(data, start)
    marker, payload_bytes, checksum = _FIELDS.unpack(fields)
    if marker == 0 or zlib.crc32(fields, offset) != header_checksum:
        return None
    check_format_version("a stored record", marker // 2, FORMAT_VERSION)
    return Header(payload_bytes, checksum, marker == _MARKER_AFTER_SYNC)


def find_header(data: bytes, offset: int) -> int | None:
    """Return the index of the first header in `data`, which was read from `offset`."""
    starts = (start for start, marker in enumerate(data) if marker // 2 == FORMAT_VERSION)
    return next((start for start in starts if parse_header(data, start, offset + start)), None)


def contains_header_after_sync(data: bytes, offset: int) -> bool:
    """Return whether `data`, read from `offset`, shows that its first byte was once durable."""
    start = 0
    while (start := data.find(_MARKER_AFTER_SYNC, start + 1)) >= 0:
        if parse_header(data, start, offset + start):
            return True
    return False
