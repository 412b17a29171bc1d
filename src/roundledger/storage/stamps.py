"""Detects that a directory is a copy, from a file's change time, which no copy preserves.

A snapshot of the whole volume preserves it.
"""

from contextlib import closing
from pathlib import PurePosixPath
from typing import Literal

from roundledger.protocol.encoding import Record, decode, encode
from roundledger.protocol.versions import check_encoded_version
from roundledger.storage.disk import DamagedRecordError, Disk
from roundledger.storage.snapshot import read_snapshot, write_snapshot


class _StampFile(Record, frozen=True):
    format_version: Literal[1]
    file_name: str
    # In decimal, because it exceeds `MAX_INTEGER`.
    change_time_ns: str


class Stamp:
    """The file `name` holds the change time of the empty file `name.N`. Every call blocks."""

    def __init__(self, disk: Disk, name: str) -> None:
        self._disk = disk
        self._name = name

    def exists(self) -> bool:
        return self._name in self._list_files()

    def is_original(self) -> bool:
        """A missing or damaged stamp is not."""
        try:
            payload = read_snapshot(self._disk, self._name)
            check_encoded_version(self._name, payload, _StampFile)
            stamp = decode(payload, _StampFile)
            return str(self._disk.get_change_time_ns(stamp.file_name)) == stamp.change_time_ns
        except DamagedRecordError:
            return False

    def renew(self) -> None:
        """Use a new file each time, because a restore by `rsync` skips the unchanged ones."""
        prefix = f"{self._name}."
        suffixes = (name.removeprefix(prefix) for name in self._list_files())
        old_numbers = sorted(int(suffix) for suffix in suffixes if suffix.isdecimal())
        # After a failed attempt, the stamp may name its file, so that stays unchanged.
        number = old_numbers.pop() if len(old_numbers) > 1 else max(old_numbers, default=0) + 1
        self._create_file(name := f"{prefix}{number}")
        self._write_stamp(name, str(self._disk.get_change_time_ns(name)))
        for number in old_numbers:
            self._disk.delete_file(f"{prefix}{number}")

    def mark_as_copy(self) -> None:
        self._create_file(name := f"{self._name}.0")
        self._write_stamp(name, "")

    def _write_stamp(self, file_name: str, change_time_ns: str) -> None:
        write_snapshot(self._disk, self._name, encode(_StampFile(1, file_name, change_time_ns)))

    def _list_files(self) -> list[str]:
        directory = PurePosixPath(self._name).parent
        return [str(directory / name) for name in self._disk.list_files(str(directory))]

    def _create_file(self, name: str) -> None:
        with closing(self._disk.open_file(name, create=True)) as file:
            file.sync()
