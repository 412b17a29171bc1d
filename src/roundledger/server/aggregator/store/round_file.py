"""The segment of one stripe's non-final round, and its index."""

from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext, suppress

from roundledger.protocol.contributions import Header
from roundledger.protocol.digests import Digest
from roundledger.server.aggregator.store.group_commit import GroupCommit
from roundledger.server.aggregator.store.records import (
    Extent,
    Label,
    StoredObject,
    append_objects,
)
from roundledger.storage.disk import DamagedRecordError, Disk, MissingFileError, StorageError
from roundledger.storage.segment import SegmentFile

# Of a process, whose stripes divide them. See `serving.MIN_RESERVED_DESCRIPTOR_COUNT`.
MAX_OPEN_SEGMENT_COUNT = 128


class ChangedSegmentError(DamagedRecordError):
    """A segment was deleted, or changed its size, while it was closed."""


class RoundFile:
    """Unless `stays_open`, it holds file descriptors only during a write."""

    def __init__(
        self,
        disk: Disk,
        segment: SegmentFile,
        on_stored: Callable[[list[StoredObject]], None],
        *,
        stays_open: bool,
    ) -> None:
        self.segment = segment
        self.stays_open = stays_open
        self.writer = GroupCommit(self._append_objects, self._add_objects)
        # By update digest or delta digest. It lists durable records only.
        self.extents: dict[Digest, Extent] = {}
        # By base digest: the update digests in the order of their arrival.
        self.arrivals: dict[Digest, list[Digest]] = {}
        self.headers: set[Header] = set()
        # A seal whose updates are known to be in `extents`.
        self.held_seal_index: int | None = None
        # The same for the slots' contributions with a lower id. No vote on a seal relies on it.
        self.unchecked_id = 0
        # A seal that was incomplete, and the last of its updates that `extents` lacked.
        self.incomplete_seal_index: int | None = None
        self.missing_digest: Digest | None = None
        self._disk = disk
        self._on_stored = on_stored
        # None while `segment` is open.
        self._released_size: int | None = None
        self._is_closed = False

    def close(self) -> None:
        self._is_closed = True
        self.segment.close()
        del self.writer  # Its reference cycle would keep the index until a collection.

    def get_size(self) -> int:
        size = self._released_size
        return self.segment.get_size() if size is None else size

    def release_descriptors(self) -> None:
        """Close the segment unless `stays_open`. No other thread may be using it."""
        if not self.stays_open and self._released_size is None:
            self._released_size = self.segment.get_size()
            with suppress(StorageError):  # Every acknowledged record has been synced.
                self.segment.close()

    def open_for_reading(self) -> AbstractContextManager[SegmentFile]:
        if self._released_size is None:
            return nullcontext(self.segment)
        return SegmentFile(self._disk, self.segment.name, is_cached=False)

    def add_record(self, label: Label, extent: Extent) -> None:
        self.extents[label.digest] = extent
        if not isinstance(label.identity, bytes):
            header = label.identity.body
            self.headers.add(header)
            self.arrivals.setdefault(header.slot.base_digest, []).append(header.update_digest)

    def replace_segment(self, segment: SegmentFile, records: list[tuple[Label, Extent]]) -> None:
        """Index a copy of the segment. `arrivals` stays, because running sums hold its indexes."""
        self.segment.close()
        self.segment, self.held_seal_index, self._released_size = segment, None, None
        self.unchecked_id = 0
        self.extents = {
            label.digest: extent for label, extent in records if label.digest in self.extents
        }
        identities = (label.identity for label, _ in records)
        self.headers = {item.body for item in identities if not isinstance(item, bytes)}

    def _append_objects(self, objects: list[StoredObject]) -> list[int]:
        if self._released_size is not None:
            self._reopen_segment()
        try:
            return append_objects(self.segment, objects)
        finally:
            self.release_descriptors()

    def _reopen_segment(self) -> None:
        name = self.segment.name
        try:
            segment = SegmentFile(self._disk, name, is_cached=False)
        except MissingFileError as error:
            raise ChangedSegmentError(str(error)) from error
        try:
            if (size := segment.get_size()) != self._released_size:
                raise ChangedSegmentError(f"{name} has {size} bytes, not {self._released_size}")
            segment.sync()  # The next record then states that all earlier ones are durable.
            if self._is_closed:
                raise StorageError(f"{name} was closed during the write")
        except StorageError:
            segment.close()
            raise
        self.segment, self._released_size = segment, None

    def _add_objects(self, objects: list[StoredObject], offsets: list[int]) -> None:
        for stored, offset in zip(objects, offsets, strict=True):
            self.add_record(stored.label, Extent(offset, len(stored.data)))
        self._on_stored(objects)
