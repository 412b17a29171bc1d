"""The XOR of a round's updates, built while they are in memory so that none is read again."""

from collections.abc import Iterable

import numpy as np

from roundledger.protocol.encoding import Buffer
from roundledger.storage.framing import compute_checksum


class RunningParity:
    """No digest verifies a parity, so a checksum guards it until its round is final."""

    def __init__(self, payload_bytes: int) -> None:
        self._data = bytearray(payload_bytes)
        self._checksum: bytes | None = compute_checksum([self._data])

    def toggle_payloads(self, payloads: Iterable[Buffer]) -> None:
        """Add payloads, or remove those that were added."""
        is_intact = self.find_data() is not None
        xor_payloads(self._data, payloads)
        self._checksum = compute_checksum([self._data]) if is_intact else None

    def find_data(self) -> bytearray | None:
        """Return None if it has changed in memory."""
        return self._data if compute_checksum([self._data]) == self._checksum else None


def xor_payloads(parity: bytearray, payloads: Iterable[Buffer]) -> None:
    values = np.frombuffer(parity, np.uint8)
    for payload in payloads:
        values ^= np.frombuffer(payload, np.uint8)
