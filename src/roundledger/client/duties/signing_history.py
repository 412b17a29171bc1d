"""The latest headers that a host has signed, so that a varying result is no equivocation."""

import asyncio
from pathlib import Path

from roundledger.client.local.state_directory import read_record_kind
from roundledger.concurrency import await_shielded
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Record
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.protocol.versions import FormatVersionError
from roundledger.storage.local_files import read_record_file, write_record_file

# A host is asked again only for slots of non-final rounds, its own or as a substitute.
MAX_HEADER_COUNT = 1024
_FILE_KIND = "signed-slots"
# What release 0.2.0 wrote: the headers alone.
_HEADERS_FILE_KIND = "signed-headers"


class _SignedSlot(Record, frozen=True):
    header: Header
    # Of the exclusions that the execution applied. None if it is not known.
    exclusions_digest: Digest | None


def _read_slots(path: Path) -> list[_SignedSlot]:
    if read_record_kind(path) == _HEADERS_FILE_KIND:
        headers = read_record_file(path, _HEADERS_FILE_KIND, list[Header])
        return [_SignedSlot(header, None) for header in headers]
    return read_record_file(path, _FILE_KIND, list[_SignedSlot])


class SigningHistory:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._write_lock = asyncio.Lock()
        self._slots: dict[Slot, _SignedSlot] = {}
        # Why the stored headers are lost. That costs a deterministic program nothing.
        self.read_error: RoundledgerError | None = None
        try:
            if path.exists():
                self._slots = {item.header.slot: item for item in _read_slots(path)}
        except FormatVersionError:
            raise
        except ConfigurationError as error:
            self.read_error = error

    async def register_header(self, header: Header, exclusions_digest: Digest) -> bool:
        """Make `header` durable, or return False if its slot has a different one.

        A header under other exclusions does not count: a restore has discarded its ledger. Raise
        `ConfigurationError` if the file cannot be written.
        """
        signed = self._slots.get(header.slot)
        has_same_data = signed and signed.exclusions_digest in (None, exclusions_digest)
        if signed and has_same_data and signed.header != header:
            return False
        self._slots[header.slot] = _SignedSlot(header, exclusions_digest)
        if len(self._slots) > MAX_HEADER_COUNT:
            del self._slots[next(iter(self._slots))]
        # A cancelled job must not release the lock while its thread still writes.
        if error := await await_shielded(self._write_slots()):
            raise ConfigurationError(
                f"a plug-in's host signs only what it can record for a restart: {error}"
            ) from error
        return True

    async def _write_slots(self) -> Exception | None:
        """Return the error, because nobody may be waiting for it."""
        async with self._write_lock:
            slots = list(self._slots.values())
            try:
                await asyncio.to_thread(write_record_file, self._path, _FILE_KIND, slots)
            except (OSError, RoundledgerError) as error:
                return error
        return None
