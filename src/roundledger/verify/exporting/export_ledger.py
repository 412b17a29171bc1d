"""Extends the ledger of an export. No entry is stored before its hash chain is verified."""

import asyncio
import shutil
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import contextmanager, suppress

from roundledger.client.calls.session import Session
from roundledger.protocol.api.reads import READ_ENTRIES, EntriesRead, EntriesReply
from roundledger.protocol.digests import Digest
from roundledger.protocol.entries import extend_chain
from roundledger.protocol.errors import ConfigurationError, ForkError, VerificationError
from roundledger.protocol.history import ChainLink
from roundledger.protocol.replies import RequestError
from roundledger.protocol.versions import FormatVersionError
from roundledger.storage.disk import FileDisk
from roundledger.verify.exporting.export_directory import ExportDirectory

# A ledger segment ends with the entry that reaches this size. A snapshot can follow each segment.
SEGMENT_BYTES = 128 * 1024
STAGING_NAME = ".download"


@contextmanager
def suppress_damage() -> Iterator[None]:
    """Ignore a missing or damaged file, which is downloaded again, but not another release's."""
    try:
        yield
    except FormatVersionError:
        raise
    except (ConfigurationError, VerificationError):
        pass


class _Chain:
    """Follows a hash chain, and records its digest at each of `watched_indexes`."""

    def __init__(self, start: ChainLink, *watched_indexes: int) -> None:
        self.link = start
        self._watched_indexes = watched_indexes
        self._digests: dict[int, Digest] = {start.log_index: start.chain_digest}

    def add_entries(self, entries: Sequence[bytes]) -> None:
        log_index, digest = self.link.log_index, self.link.chain_digest
        for entry in entries:
            log_index, digest = log_index + 1, extend_chain(digest, entry)
            if log_index in self._watched_indexes:
                self._digests[log_index] = digest
        self.link = ChainLink(log_index, digest)

    def contains_link(self, link: ChainLink) -> bool:
        return self._digests.get(link.log_index) == link.chain_digest

    def contradicts_link(self, link: ChainLink) -> bool:
        return link.log_index in self._digests and not self.contains_link(link)


async def download_ledger(
    session: Session, directory: ExportDirectory, held: ChainLink | None, as_of: ChainLink
) -> None:
    """Store the ledger up to `as_of`. It must contain `held`, the link of the earlier export."""
    origin = ChainLink(0, directory.run.run_id)
    held = held or origin
    stored = _Chain(origin, held.log_index, as_of.log_index)
    await asyncio.to_thread(_follow_stored_segments, directory, stored)
    staging = ExportDirectory(directory.root / STAGING_NAME, directory.run)
    if stored.contains_link(as_of) and stored.contains_link(held):
        return shutil.rmtree(staging.root, ignore_errors=True)
    can_extend = stored.link.log_index < as_of.log_index and not stored.contradicts_link(held)
    # Only a download from the origin shows whether the stored entries or the server's are wrong.
    starts = list(dict.fromkeys([stored.link if can_extend else origin, origin]))
    if staging.get_segment_path(starts[0].log_index + 1).exists():
        starts.insert(0, starts[0])  # The entries of an interrupted download may be wrong too.
    for start in starts:
        chain = _Chain(start, held.log_index, as_of.log_index)
        with _delete_unless_interrupted(staging):
            await asyncio.to_thread(_resume_download, staging, chain, as_of.log_index)
            await _download_segments(session, staging, chain, as_of.log_index)
            if not chain.contains_link(as_of):
                continue
            if chain.contradicts_link(held):
                raise ForkError(
                    f"the server's ledger is a fork: it differs from that in {directory.root} at "
                    f"or before log_index={held.log_index}, and replicas certified both"
                )
            return await asyncio.to_thread(_install_segments, staging, directory, start.log_index)
    raise VerificationError("the server's ledger entries do not lead to its certificate")


def truncate_ledger(directory: ExportDirectory, last_index: int) -> None:
    """Delete the entries and segments outside the verified chain, which ends at `last_index`."""
    first_index, other_paths = 1, set(directory.list_segment_paths())
    while first_index <= last_index:
        other_paths.discard(directory.get_segment_path(first_index))
        entries, max_count = directory.read_segment(first_index), last_index - first_index + 1
        if len(entries) > max_count:
            directory.write_segment(first_index, entries[:max_count])
        first_index += len(entries)
    for path in other_paths:
        path.unlink()


def _follow_stored_segments(directory: ExportDirectory, chain: _Chain) -> None:
    with suppress_damage():
        while True:
            chain.add_entries(directory.read_segment(chain.link.log_index + 1))


def _resume_download(staging: ExportDirectory, chain: _Chain, last_index: int) -> None:
    """Follow the staged segments that continue `chain` up to `last_index`. Delete the others."""
    other_paths = set(staging.list_segment_paths())
    with suppress(ConfigurationError, VerificationError):
        while entries := staging.read_segment(first_index := chain.link.log_index + 1):
            if chain.link.log_index + len(entries) > last_index:
                break
            chain.add_entries(entries)
            other_paths.remove(staging.get_segment_path(first_index))
    for path in other_paths:
        path.unlink()


@contextmanager
def _delete_unless_interrupted(staging: ExportDirectory) -> Iterator[None]:
    is_interrupted = False
    try:
        yield
    except (RequestError, asyncio.CancelledError):
        is_interrupted = True
        raise
    finally:
        if not is_interrupted:
            shutil.rmtree(staging.root, ignore_errors=True)


async def _fetch_entries(
    session: Session, first_index: int, last_index: int
) -> AsyncIterator[bytes]:
    """A certificate proves that the entries exist, so a reply without any is a failure."""

    def verify_reply(reply: EntriesReply) -> None:
        if not reply.entries:
            raise VerificationError(f"the server lacks the certified log_index={first_index}")

    while first_index <= last_index:
        request = EntriesRead(first_index, min_log_index=last_index)
        names = session.replica_names
        reply = await session.call(names, READ_ENTRIES, request, verify_reply=verify_reply)
        for entry in reply.entries[: last_index - first_index + 1]:
            yield entry
        first_index += len(reply.entries)


async def _download_segments(
    session: Session, staging: ExportDirectory, chain: _Chain, last_index: int
) -> None:
    entries: list[bytes] = []
    byte_count = 0
    async for entry in _fetch_entries(session, chain.link.log_index + 1, last_index):
        entries.append(entry)
        byte_count += len(entry) or 1
        if byte_count >= SEGMENT_BYTES or chain.link.log_index + len(entries) == last_index:
            await asyncio.to_thread(staging.write_segment, chain.link.log_index + 1, entries)
            chain.add_entries(entries)
            entries, byte_count = [], 0


def _install_segments(
    staging: ExportDirectory, directory: ExportDirectory, retained_index: int
) -> None:
    first_path, disk = directory.get_segment_path(retained_index + 1), FileDisk(directory.root)
    for path in directory.list_segment_paths():
        if path >= first_path:
            path.unlink()
    for path in sorted(staging.list_segment_paths()):
        name = path.relative_to(staging.root).as_posix()
        disk.rename_file(f"{STAGING_NAME}/{name}", name)
