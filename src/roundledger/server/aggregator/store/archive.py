"""The object store that final rounds can move to, and the names of a round's objects."""

from typing import Protocol

from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import MEBIBYTE

# A round's updates are archived as objects of this size. Part of the stored format.
ARCHIVE_BLOCK_BYTES = 4 * MEBIBYTE
INDEX_OBJECT_NAME = "index"


def format_block_name(block_index: int) -> str:
    return f"{block_index:06}"


def format_delta_name(digest: Digest) -> str:
    return f"delta-{digest.hex()}"


class Archive(Protocol):
    """Both methods raise `UnavailableError` when the store fails or does not answer."""

    async def read_object(self, key: str, max_bytes: int) -> bytes | None:
        """Return up to `max_bytes + 1` unverified bytes of the object, or None if it is absent."""

    async def write_object(self, key: str, data: bytes) -> None:
        """Create or replace the object."""
