"""The latest headers that a host has signed, so that a varying result is no equivocation."""

import asyncio
from contextlib import suppress
from pathlib import Path

from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.errors import RoundledgerError
from roundledger.storage.local_files import read_record_file, write_record_file

# A host is asked again only for slots of non-final rounds, its own or as a substitute.
MAX_HEADER_COUNT = 1024
_FILE_KIND = "signed-headers"


class SigningHistory:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._write_lock = asyncio.Lock()
        headers = read_record_file(path, _FILE_KIND, list[Header]) if path.exists() else []
        self._headers: dict[Slot, Header] = {header.slot: header for header in headers}

    async def register_header(self, header: Header) -> bool:
        """Make `header` durable, or return False if its slot has a different one."""
        if self._headers.setdefault(header.slot, header) != header:
            return False
        if len(self._headers) > MAX_HEADER_COUNT:
            del self._headers[next(iter(self._headers))]
        # A cancelled job must not release the lock while its thread still writes.
        await asyncio.shield(self._write_headers())
        return True

    async def _write_headers(self) -> None:
        async with self._write_lock:
            headers = list(self._headers.values())
            # A volunteer keeps working on a state directory that is read-only or full.
            with suppress(OSError, RoundledgerError):
                await asyncio.to_thread(write_record_file, self._path, _FILE_KIND, headers)
