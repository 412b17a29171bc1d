"""An append-only file of checksummed records, addressed by offset."""

from collections.abc import Callable, Iterator, Sequence
from itertools import zip_longest
from typing import NamedTuple, Self

from roundledger.protocol.encoding import Buffer
from roundledger.storage.disk import DamagedRecordError, Disk, StorageError
from roundledger.storage.framing import (
    HEADER_BYTES,
    Payload,
    compute_checksum,
    contains_header_after_sync,
    find_header,
    frame_record,
    parse_header,
)

READ_AHEAD_BYTES = 1024 * 1024
# Small, so that an unreadable sector hides few other records.
SEARCH_BLOCK_BYTES = 4096
STREAM_BLOCK_BYTES = 4 * 1024 * 1024


class MissingRecordsError(DamagedRecordError):
    """Recovery would remove a record that is known to have been synced."""


class ScannedRecord(NamedTuple):
    offset: int
    end_offset: int
    payload: bytes | None  # None if it fails its checksum.
    follows_sync: bool


class SegmentFile:
    """One thread at a time may append, sync or truncate; any thread may read.

    Exhaust `recover` before appending to a file that an earlier process wrote.
    """

    def __init__(
        self, disk: Disk, name: str, *, create: bool = False, is_cached: bool = True
    ) -> None:
        self.name = name
        self._file = disk.open_file(name, create=create, is_cached=is_cached)
        self._synced_size = 0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def get_size(self) -> int:
        return self._file.get_size()

    def append(
        self, payloads: Sequence[Payload | None], checksums: Sequence[bytes | None] = ()
    ) -> list[int]:
        """Append all of `payloads` or none, and return their offsets. `sync` makes them durable.

        None takes the position of a record that is lost, and reads as damaged. `checksums` are
        the payloads' results of `compute_checksum`, where the caller already has them.
        """
        offset = self.get_size()
        offsets = []
        buffers: list[Buffer] = []
        for payload, checksum in zip_longest(payloads, checksums):
            frame = frame_record(payload, offset, offset == self._synced_size, checksum)
            offsets.append(offset)
            buffers += frame
            offset += sum(map(len, frame))
        self._file.append(buffers)
        return offsets

    def sync(self) -> None:
        """Make all records durable. A failure discards every record since the last sync."""
        self._file.sync()
        self._synced_size = self.get_size()

    def truncate(self, offset: int) -> None:
        """Durably remove the record at `offset` and all later ones."""
        self._file.truncate(offset)
        self._synced_size = min(self._synced_size, offset)
        self.sync()

    def read_record(self, offset: int) -> bytes:
        """Return the payload at `offset`, or raise `DamagedRecordError`."""
        header = parse_header(self._file.read(offset, HEADER_BYTES), 0, offset)
        if header:
            payload = self._file.read(offset + HEADER_BYTES, header.payload_bytes)
            if header.matches(payload):
                return payload
        raise self._build_error(offset)

    def stream_record(
        self, offset: int, payload_bytes: int, consume: Callable[[int, bytes], object]
    ) -> None:
        """Pass each block of the payload at `offset`, after its offset in it, to `consume`.

        Raise `DamagedRecordError`, possibly after the last block, unless the payload is intact
        and has `payload_bytes`.
        """

        def iterate_blocks() -> Iterator[bytes]:
            for start in range(0, payload_bytes, STREAM_BLOCK_BYTES):
                size = min(STREAM_BLOCK_BYTES, payload_bytes - start)
                consume(start, block := self._file.read(offset + HEADER_BYTES + start, size))
                yield block

        header = parse_header(self._file.read(offset, HEADER_BYTES), 0, offset)
        expected = header and (header.payload_bytes, header.checksum)
        if not expected or expected != (payload_bytes, compute_checksum(iterate_blocks())):
            raise self._build_error(offset)

    def read_records(self, ranges: Sequence[range]) -> list[memoryview | None]:
        """Return the payload of the record that starts each byte range, or None if it is damaged.

        A record must end within its range. Each run of overlapping ranges takes one system call.
        """
        runs: list[list[range]] = []
        for item in ranges:
            if runs and item.start in runs[-1][-1]:
                runs[-1].append(item)
            else:
                runs.append([item])
        return [payload for run in runs for payload in self._read_run(run)]

    def scan(self, offset: int = 0, end_offset: int | None = None) -> Iterator[ScannedRecord]:
        """Yield the records from `offset`, until one is incomplete or has a damaged header."""
        end_offset = self.get_size() if end_offset is None else end_offset
        window, window_offset, read_ahead_bytes = b"", offset, READ_AHEAD_BYTES
        while offset < end_offset:
            if offset + HEADER_BYTES > window_offset + len(window):
                window = self._read_intact(offset, min(read_ahead_bytes, end_offset - offset))
                if not window:  # The records before a bad sector are still readable.
                    window, read_ahead_bytes = self._read_intact(offset, HEADER_BYTES), HEADER_BYTES
                window_offset = offset
            header = parse_header(window, offset - window_offset, offset)
            start = offset + HEADER_BYTES
            if header is None or (end := start + header.payload_bytes) > end_offset:
                return
            if end <= window_offset + len(window):
                payload = window[start - window_offset : end - window_offset]
            else:
                payload = self._read_intact(start, header.payload_bytes)
            intact_payload = payload if header.matches(payload) else None
            yield ScannedRecord(offset, end, intact_payload, header.follows_sync)
            offset = end

    def has_intact_headers(self) -> bool:
        """Return whether `recover` would reach the last record. This reads no payload."""
        offset = 0
        while offset < self.get_size():
            if (header := parse_header(self._read_intact(offset, HEADER_BYTES), 0, offset)) is None:
                return False
            offset += HEADER_BYTES + header.payload_bytes
        return offset == self.get_size()

    def salvage_payloads(self) -> Iterator[bytes]:
        """Yield every intact payload, also those after a damaged header.

        A payload can imitate records, so the caller must authenticate each that it uses.
        """
        offset = 0
        while offset < self.get_size():
            for record in self.scan(offset):
                if record.payload is None:
                    break
                yield record.payload
                offset = record.end_offset
            offset = self._find_header(offset + 1)

    def recover(
        self, offset: int = 0, *, is_only_copy: bool = False, min_record_count: int = 0
    ) -> Iterator[ScannedRecord]:
        """Yield the records from `offset`, then remove a torn tail and sync what remains.

        Damage in the last synced batch cannot be told from a torn write, and is removed too.
        Before that batch, a damaged payload is yielded as None. A damaged header hides all later
        records, which are removed; with `is_only_copy`, it raises `DamagedRecordError` instead.
        If fewer than `min_record_count` would remain, it raises `MissingRecordsError`.
        """
        record_count = 0
        scanned_offset = batch_offset = offset
        possibly_torn: list[ScannedRecord] = []
        for record in self.scan(offset):
            scanned_offset, record_count = record.end_offset, record_count + 1
            if record.follows_sync:
                yield from possibly_torn
                possibly_torn, offset, batch_offset = [], record.offset, record.offset
            if possibly_torn or record.payload is None:
                possibly_torn.append(record)
            else:
                yield record
                offset = record.end_offset
        if is_only_copy:
            unscanned = self._file.read(scanned_offset, max(0, self.get_size() - scanned_offset))
            if contains_header_after_sync(unscanned, scanned_offset):
                raise self._build_error(scanned_offset)
        if record_count - len(possibly_torn) < min_record_count:
            raise MissingRecordsError(f"{self.name} is damaged or ends at offset {offset}")
        # A killed process's last batch is readable from the page cache without being durable. If
        # its write-back has failed, Linux has marked those pages clean, and a sync would skip them.
        self._rewrite_records(batch_offset, offset)
        self.truncate(min(offset, self.get_size()))

    def close(self) -> None:
        self._file.close()

    def _rewrite_records(self, start: int, stop: int) -> None:
        self._file.rewrite(start, stop)
        # The kernel may have dropped such pages since they were scanned.
        for record in self.scan(start, stop):
            if record.payload is None:
                break
            start = record.end_offset
        if start < stop:
            raise StorageError(f"the record at offset {start} of {self.name} has changed")

    def _read_intact(self, offset: int, size: int) -> bytes:
        """Return no bytes if the range has an unreadable sector."""
        try:
            return self._file.read(offset, size)
        except DamagedRecordError:
            return b""

    def _find_header(self, offset: int) -> int:
        """Return the offset of the first header from `offset` on, or else the file's size."""
        for block_offset in range(offset, self.get_size(), SEARCH_BLOCK_BYTES):
            data = self._read_intact(block_offset, SEARCH_BLOCK_BYTES + HEADER_BYTES - 1)
            if (start := find_header(data, block_offset)) is not None:
                return block_offset + start
        return self.get_size()

    def _read_run(self, ranges: Sequence[range]) -> list[memoryview | None]:
        first_offset = ranges[0].start
        try:
            data = self._file.read(first_offset, max(item.stop for item in ranges) - first_offset)
        except DamagedRecordError:
            # An unreadable block must not mark the run's other records as damaged.
            return [self._read_run([item])[0] for item in ranges] if len(ranges) > 1 else [None]
        payloads: list[memoryview | None] = [None] * len(ranges)
        for index, item in enumerate(ranges):
            if header := parse_header(data, item.start - first_offset, item.start):
                start = item.start - first_offset + HEADER_BYTES
                payload = memoryview(data)[start : start + header.payload_bytes]
                if header.matches(payload):
                    payloads[index] = payload
        return payloads

    def _build_error(self, offset: int) -> DamagedRecordError:
        return DamagedRecordError(f"the record at offset {offset} of {self.name} is damaged")
