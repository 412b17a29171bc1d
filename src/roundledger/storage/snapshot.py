"""Checksummed files that are replaced atomically: a crash leaves the old content or the new."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress

from roundledger.storage.disk import Disk, StorageError
from roundledger.storage.framing import Payload
from roundledger.storage.segment import SegmentFile

# A crash can leave such a file behind. The next write of the same name replaces it.
TEMPORARY_SUFFIX = ".tmp"


@contextmanager
def replace_segment(disk: Disk, name: str, *, is_cached: bool = True) -> Iterator[SegmentFile]:
    """Yield an empty segment that durably replaces `name` when the block ends."""
    temporary_name = name + TEMPORARY_SUFFIX
    try:
        with SegmentFile(disk, temporary_name, create=True, is_cached=is_cached) as segment:
            if segment.get_size():
                segment.truncate(0)
            yield segment
            segment.sync()
        disk.rename_file(temporary_name, name)
    except StorageError:
        with suppress(StorageError):
            disk.delete_file(temporary_name)
        raise


def write_snapshot(disk: Disk, name: str, payload: Payload, checksum: bytes | None = None) -> None:
    """Durably replace the content of `name` with `payload`."""
    with replace_segment(disk, name) as segment:
        segment.append([payload], [checksum])


def read_snapshot(disk: Disk, name: str) -> bytes:
    """Return the payload of `name`. Raise `DamagedRecordError` or its `MissingFileError`."""
    with SegmentFile(disk, name) as segment:
        return segment.read_record(0)
