"""Records addressed by consecutive indexes from 1, stored in a directory of segment files.

Every segment holds the same number of records, so an index names its file and no index file
exists that could be damaged. Opening the log scans only the last segment.
"""

import re
import threading
from bisect import bisect_left
from collections.abc import Sequence
from contextlib import suppress

from roundledger.storage.disk import DamagedRecordError, Disk, MissingFileError, StorageError
from roundledger.storage.framing import HEADER_BYTES, Payload
from roundledger.storage.segment import SegmentFile
from roundledger.storage.snapshot import replace_segment

RECORDS_PER_SEGMENT = 1024  # Part of the stored format.
MAX_CACHED_SEGMENTS = 32

_SEGMENT_NAME = re.compile(r"([0-9]{10})\.segment")


def round_down_to_segment(record_count: int) -> int:
    return record_count - record_count % RECORDS_PER_SEGMENT


class RecordLog:
    """One thread at a time may append, truncate or repair; any thread may read.

    After a failed change, `last_index` covers only records that are durable, and the log is
    usable. `is_only_copy` is passed to `SegmentFile.recover`, which removes no record up to
    `synced_index`.
    """

    def __init__(
        self, disk: Disk, directory: str, *, is_only_copy: bool = False, synced_index: int = 0
    ) -> None:
        self._disk = disk
        self._directory = directory
        # Keeps readers from using the offsets of a segment that is being rewritten.
        self._lock = threading.RLock()
        self._cached_offsets: dict[int, list[int]] = {}
        matches = map(_SEGMENT_NAME.fullmatch, disk.list_files(directory))
        self._tail_number = max((int(match[1]) for match in matches if match), default=0)
        # The offset of each record of the last segment, then the offset of its end.
        self._tail_offsets = [0]
        # None until the files are known to end exactly at `last_index`.
        self._tail: SegmentFile | None = None
        with suppress(MissingFileError), self._open_segment(self._tail_number) as segment:
            min_count = synced_index - self._tail_number * RECORDS_PER_SEGMENT
            records = segment.recover(is_only_copy=is_only_copy, min_record_count=min_count)
            self._tail_offsets += [record.end_offset for record in records]
        self.last_index = self._tail_number * RECORDS_PER_SEGMENT + len(self._tail_offsets) - 1

    def append(self, payloads: Sequence[Payload]) -> None:
        """Durably append `payloads`. After a failure, a prefix of them may have been appended."""
        while payloads:
            number, position = divmod(self.last_index, RECORDS_PER_SEGMENT)
            tail = self._tail if self._tail and number == self._tail_number else self._open_tail()
            batch = payloads[: RECORDS_PER_SEGMENT - position]
            offsets = tail.append(batch)
            tail.sync()
            self._tail_offsets += [*offsets[1:], tail.get_size()]
            self.last_index += len(batch)
            payloads = payloads[len(batch) :]

    def skip_records(self, last_index: int) -> None:
        """Start an empty log after whole segments, which read as damaged until repaired."""
        with self._lock:
            self.close()
            self._tail_number, self._tail_offsets = last_index // RECORDS_PER_SEGMENT, [0]
            self.last_index = last_index

    def truncate(self, last_index: int) -> None:
        """Durably remove the records after `last_index`."""
        if last_index < self.last_index or self._tail is None:
            with self._lock:
                self.last_index = min(last_index, self.last_index)
                self._open_tail()

    def read(self, first_index: int, last_index: int, max_bytes: int) -> list[bytes]:
        """Return records from `first_index` up to `last_index`, until they reach `max_bytes`.

        The result ends before a damaged record. If that is the first, raise `DamagedRecordError`.
        """
        payloads: list[bytes] = []
        with self._lock:
            last_index = min(last_index, self.last_index)
            while (index := first_index + len(payloads)) <= last_index and max_bytes > 0:
                batch = self._read_segment(index, last_index, max_bytes)
                if not batch:
                    if payloads:
                        break
                    raise DamagedRecordError(f"record {index} of {self._directory} is damaged")
                payloads += batch
                max_bytes -= sum(map(len, batch)) + HEADER_BYTES * len(batch)
        return payloads

    def repair(self, first_index: int, payloads: Sequence[bytes]) -> None:
        """Durably replace the records from `first_index` with a peer's copies of them."""
        payloads = payloads[: max(0, self.last_index + 1 - first_index)]
        while payloads:
            number, position = divmod(first_index - 1, RECORDS_PER_SEGMENT)
            batch = payloads[: RECORDS_PER_SEGMENT - position]
            self._rewrite_segment(number, dict(enumerate(batch, position)))
            first_index, payloads = first_index + len(batch), payloads[len(batch) :]

    def close(self) -> None:
        tail, self._tail = self._tail, None
        if tail:
            tail.close()

    def _format_name(self, number: int) -> str:
        return f"{self._directory}/{number:010}.segment"

    def _open_segment(self, number: int, *, create: bool = False) -> SegmentFile:
        return SegmentFile(self._disk, self._format_name(number), create=create)

    def _get_segment_bytes(self, number: int) -> int:
        with suppress(MissingFileError):
            return self._disk.get_size(self._format_name(number))
        return 0

    def _open_tail(self) -> SegmentFile:
        """Open the segment of the next record, and remove whatever follows `last_index`."""
        number, position = divmod(self.last_index, RECORDS_PER_SEGMENT)
        with self._lock:
            self.close()
            # Last to first, so that a crash leaves a prefix of the log.
            for later_number in range(self._tail_number, number, -1):
                self._cached_offsets.pop(later_number, None)
                self._disk.delete_file(self._format_name(later_number))
            offsets = self._load_offsets(number)
            # The file may have vanished or shrunk. An append would then take a lost record's index.
            if len(offsets) <= position or self._get_segment_bytes(number) < offsets[position]:
                offsets = self._rewrite_segment(number, {})
            offsets = offsets[: position + 1]
            self._cached_offsets.pop(number, None)
            self._tail_number, self._tail_offsets = number, offsets
            tail = self._open_segment(number, create=True)
            try:
                if tail.get_size():
                    tail.truncate(offsets[-1])
            except StorageError:
                tail.close()
                raise
            self._tail = tail
            return tail

    def _load_offsets(self, number: int) -> list[int]:
        if number == self._tail_number and self._tail_offsets:
            return self._tail_offsets
        offsets = self._cached_offsets.pop(number, None)
        if offsets is None:
            offsets = [0]
            with suppress(MissingFileError), self._open_segment(number) as segment:
                offsets += [record.end_offset for record in segment.scan()]
        # A scan also ends early at a read error, which may pass.
        if len(offsets) > RECORDS_PER_SEGMENT:
            self._cached_offsets[number] = offsets
        if len(self._cached_offsets) > MAX_CACHED_SEGMENTS:
            del self._cached_offsets[next(iter(self._cached_offsets))]
        return offsets

    def _read_segment(self, first_index: int, last_index: int, max_bytes: int) -> list[bytes]:
        """Return the intact records that start at `first_index` and are in its segment."""
        number, start = divmod(first_index - 1, RECORDS_PER_SEGMENT)
        offsets = self._load_offsets(number)
        end = min(start + last_index + 1 - first_index, len(offsets) - 1)
        payloads: list[bytes] = []
        if start < end:
            end = bisect_left(offsets, offsets[start] + max_bytes, start, end)
            with suppress(MissingFileError), self._open_segment(number) as segment:
                for record in segment.scan(offsets[start], offsets[end]):
                    if record.payload is None:
                        break
                    payloads.append(record.payload)
        return payloads

    def _rewrite_segment(self, number: int, replacements: dict[int, bytes]) -> list[int]:
        """Replace records by position, and return the new offsets.

        Those that stay unreadable keep their positions.
        """
        record_count = min(RECORDS_PER_SEGMENT, self.last_index - number * RECORDS_PER_SEGMENT)
        stored: dict[int, bytes | None] = {}
        with self._lock:
            with suppress(MissingFileError), self._open_segment(number) as segment:
                stored.update(enumerate(record.payload for record in segment.scan()))
            stored.update(replacements)
            self._cached_offsets.pop(number, None)
            if number == self._tail_number:
                self.close()
                self._tail_offsets = []  # Unknown until the segment is scanned again.
            with replace_segment(self._disk, self._format_name(number)) as segment:
                offsets = segment.append([stored.get(index) for index in range(record_count - 1)])
                # Recovery then keeps the damaged records, instead of taking them for a torn tail.
                segment.sync()
                offsets += [*segment.append([stored.get(record_count - 1)]), segment.get_size()]
                # While every read fails, the old file's records only look damaged.
                if next(segment.scan(offsets[-2]), None) is None:
                    raise StorageError(f"cannot read {segment.name} back")
            if number == self._tail_number:
                self._tail_offsets = offsets
            return offsets
