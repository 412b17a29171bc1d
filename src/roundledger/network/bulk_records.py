"""AES-GCM records of up to 1.5 MiB, which carry a bulk connection's requests once TLS has keyed it.

Python's TLS moves 16 KiB per call, through three copies. See journal/bulk-records.md.

A record is its plaintext size, its ciphertext and a tag. The key is random for each connection and
serves one direction, and the nonce counts the records, so none can be replayed, dropped or moved.
"""

import itertools
from collections.abc import Iterable, Iterator

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from roundledger.network.http_stream import allocate_buffer
from roundledger.protocol.encoding import MEBIBYTE
from roundledger.protocol.errors import VerificationError

KEY_BYTES = 32
# One stripe of a large model's update fits.
MAX_RECORD_BYTES = 3 * MEBIBYTE // 2
# Below the limit of RFC 8446, section 5.5, for one key.
MAX_BYTES_PER_KEY = 256 * 1024 * MEBIBYTE
_SIZE_BYTES = 4
_NONCE_BYTES = 12
_TAG_BYTES = 16
_BUFFER_BYTES = _SIZE_BYTES + MAX_RECORD_BYTES + _TAG_BYTES + _SIZE_BYTES


def _iterate_ciphers(key: bytes) -> Iterator[Cipher[modes.GCM]]:
    algorithm = algorithms.AES256(key)
    for number in itertools.count():
        yield Cipher(algorithm, modes.GCM(number.to_bytes(_NONCE_BYTES)))


class RecordWriter:
    def __init__(self, key: bytes) -> None:
        self.byte_count = 0
        self._ciphers = _iterate_ciphers(key)
        self._buffer = allocate_buffer(_BUFFER_BYTES)

    def encrypt_record(self, parts: Iterable[memoryview]) -> memoryview:
        """`parts` have up to `MAX_RECORD_BYTES`. The next call overwrites the result."""
        encryptor, buffer, end = next(self._ciphers).encryptor(), self._buffer, _SIZE_BYTES
        for part in parts:
            end += encryptor.update_into(part, buffer[end:])
        encryptor.finalize()
        buffer[:_SIZE_BYTES] = (end - _SIZE_BYTES).to_bytes(_SIZE_BYTES)
        buffer[end : end + _TAG_BYTES] = encryptor.tag
        self.byte_count += end
        return buffer[: end + _TAG_BYTES]


class RecordReader:
    """Receives up to the end of one record and the size of the next, so it never moves bytes."""

    def __init__(self, key: bytes) -> None:
        self._ciphers = _iterate_ciphers(key)
        self._buffer = allocate_buffer(_BUFFER_BYTES)
        self._received_bytes = 0
        # The end of the record in `_buffer`, or 0 until its size has arrived.
        self._end = 0

    def count_missing_bytes(self) -> int:
        """Return 0 between two records."""
        return max(0, self._end - self._received_bytes)

    def view_free_space(self) -> memoryview:
        return self._buffer[self._received_bytes : self._end + _SIZE_BYTES]

    def decrypt_input(self, byte_count: int, output: memoryview) -> memoryview:
        """Count bytes written to the free space. Return a verified record in `output`, or nothing.

        `output` has room for `MAX_RECORD_BYTES` and one block.
        """
        buffer, end, plaintext_bytes = self._buffer, self._end, 0
        self._received_bytes += byte_count
        if end and self._received_bytes >= end:
            decryptor, tag_start = next(self._ciphers).decryptor(), end - _TAG_BYTES
            plaintext_bytes = decryptor.update_into(buffer[_SIZE_BYTES:tag_start], output)
            try:
                decryptor.finalize_with_tag(bytes(buffer[tag_start:end]))
            except InvalidTag:
                raise VerificationError("a record was changed in transit") from None
            buffer[:_SIZE_BYTES] = buffer[end : end + _SIZE_BYTES]
            self._received_bytes, self._end = self._received_bytes - end, 0
        if not self._end and self._received_bytes == _SIZE_BYTES:
            if (size := int.from_bytes(buffer[:_SIZE_BYTES])) > MAX_RECORD_BYTES:
                raise VerificationError(f"a record of {size} bytes exceeds {MAX_RECORD_BYTES=}")
            self._end = _SIZE_BYTES + size + _TAG_BYTES
        return output[:plaintext_bytes]
