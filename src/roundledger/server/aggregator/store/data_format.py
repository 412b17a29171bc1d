"""The format version of an aggregator's data directory."""

from typing import Literal

from roundledger.protocol.encoding import Record, encode
from roundledger.protocol.versions import check_encoded_version
from roundledger.storage.disk import DamagedRecordError, Disk
from roundledger.storage.snapshot import read_snapshot, write_snapshot

FORMAT_FILE_NAME = "format"


class _Format(Record, frozen=True):
    # The version of every file in an aggregator's directory. docs/storage.md describes them.
    format_version: Literal[1]


def check_format(disk: Disk) -> None:
    """Label a new directory, or raise `FormatVersionError` if it has another format version."""
    try:
        check_encoded_version("the data directory", read_snapshot(disk, FORMAT_FILE_NAME), _Format)
    except DamagedRecordError:
        write_snapshot(disk, FORMAT_FILE_NAME, encode(_Format(1)))
