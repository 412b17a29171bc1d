"""The format version of an aggregator's data directory."""

from contextlib import suppress
from typing import Literal

from roundledger.protocol.encoding import Record, encode
from roundledger.protocol.versions import check_encoded_version
from roundledger.storage.disk import DamagedRecordError, Disk
from roundledger.storage.snapshot import read_snapshot, write_snapshot

FORMAT_FILE_NAME = "format"
_EARLIER_LABELS = [encode([version]) for version in (1, 2, 3)]


class _Format(Record, frozen=True):
    # The version of every file in an aggregator's directory. See docs/reference/storage.md.
    format_version: Literal[4]


def check_format(disk: Disk) -> None:
    """Label the directory, or raise `FormatVersionError` if a later release wrote it.

    Every file of an earlier version is valid, so the migration changes only the label.
    """
    if not has_current_format(disk):
        write_snapshot(disk, FORMAT_FILE_NAME, encode(_Format(4)))


def has_current_format(disk: Disk) -> bool:
    """Write nothing, and raise `FormatVersionError` if a later release wrote the directory."""
    with suppress(DamagedRecordError):
        if (label := read_snapshot(disk, FORMAT_FILE_NAME)) not in _EARLIER_LABELS:
            check_encoded_version("the data directory", label, _Format)
            return True
    return False
