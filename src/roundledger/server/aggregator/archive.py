"""The interface of the object store that final rounds' updates can move to."""

from typing import Protocol

from roundledger.protocol.encoding import MEBIBYTE

# A round's updates are archived as objects of this size. Part of the stored format.
ARCHIVE_BLOCK_BYTES = 4 * MEBIBYTE


class Archive(Protocol):
    """Both methods raise `UnavailableError` when the store fails or does not answer."""

    async def read_object(self, key: str) -> bytes | None:
        """Return the object, or None if there is none. The caller verifies it."""

    async def write_object(self, key: str, data: bytes) -> None:
        """Create or replace the object."""
