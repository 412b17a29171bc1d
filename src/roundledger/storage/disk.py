"""A directory of named files: the only way in which node logic reaches a disk.

Every call blocks, so asyncio code runs it through `asyncio.to_thread`. File names are relative,
with `/` between directories. A file has one writer at a time and any number of readers.
"""

import errno
import os
import shutil
import socket
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Protocol

from roundledger.protocol.encoding import Buffer
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.storage import direct_io, system_calls

MAX_BUFFERS_PER_WRITE = 1024  # IOV_MAX
REWRITE_BLOCK_BYTES = 1024 * 1024
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
# A bad sector, and a block that fails the file system's own checksum.
UNREADABLE_ERROR_NUMBERS = (errno.EIO, errno.EBADMSG)


class StorageError(RoundledgerError):
    """A disk operation failed. Nothing that it wrote may be acknowledged."""


class DamagedRecordError(StorageError):
    """Stored bytes are missing, unreadable or wrong. Only another copy can replace them."""


class MissingFileError(DamagedRecordError):
    """The named file does not exist."""


class File(Protocol):
    def get_size(self) -> int:
        """Return the size at opening, adjusted by this handle's own writes. Does not block."""

    def append(self, buffers: Sequence[Buffer]) -> None:
        """Write `buffers` at the end. After a failure the file has its previous size."""

    def read(self, offset: int, size: int) -> bytes:
        """Return `size` bytes from `offset`, or fewer at the end of the file."""

    def sync(self) -> None:
        """Make the content and the name durable. A failure discards the unsynced appends."""

    def rewrite(self, start: int, stop: int) -> None:
        """Write a range again with its present content, so that the next `sync` covers it."""

    def truncate(self, size: int) -> None:
        """Shorten the file to `size`. The change is durable after `sync`."""

    def evict_pages(self) -> None:
        """Remove the synced content from the page cache, where that is possible."""

    def close(self) -> None: ...


class Disk(Protocol):
    def open_file(self, name: str, *, create: bool = False, is_cached: bool = True) -> File:
        """Open `name`. If it is missing, create it and its directories or raise.

        Unless `is_cached`, large reads and appends bypass the page cache where that is possible.
        """

    def rename_file(self, source: str, target: str) -> None:
        """Replace `target` atomically and durably. Sync `source` first."""

    def delete_file(self, name: str) -> None:
        """Delete `name` durably, if it exists. Open handles can still read it."""

    def delete_directory(self, name: str) -> None:
        """Delete `name` with its content, if it exists. A crash leaves all of it there, or none."""

    def list_files(self, directory: str = "") -> list[str]:
        """Return the sorted base names of the files directly in `directory`, if it exists."""

    def get_size(self, name: str) -> int: ...

    def get_change_time_ns(self, name: str) -> int:
        """Return when the file's inode last changed. No copy of the file preserves that."""

    def get_free_bytes(self) -> int: ...


@contextmanager
def _translate_errors(action: str, path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        error_type = MissingFileError if isinstance(error, FileNotFoundError) else StorageError
        if action == "read" and error.errno in UNREADABLE_ERROR_NUMBERS:
            error_type = DamagedRecordError
        raise error_type(f"cannot {action} {path}: {error.strerror}") from error


def _create_directory(directory: Path) -> None:
    """Create `directory`, and make the names of its new ancestors durable."""
    missing_parents = [path for path in directory.parents if not path.exists()]
    directory.mkdir(parents=True, exist_ok=True)
    for path in missing_parents:
        system_calls.sync_directory(path.parent)


def _write_views(descriptor: int, views: list[memoryview], offset: int) -> int:
    """Write all of `views` from `offset`, and return the offset of their end."""
    view_index = 0
    while view_index < len(views):
        batch = views[view_index : view_index + MAX_BUFFERS_PER_WRITE]
        written_bytes = system_calls.write_at(descriptor, batch, offset)
        offset += written_bytes
        for view in batch:
            if written_bytes < len(view):
                views[view_index] = view[written_bytes:]
                break
            written_bytes -= len(view)
            view_index += 1
    return offset


class _PosixFile:
    def __init__(self, disk: "FileDisk", path: Path, descriptor: int) -> None:
        self._disk = disk
        self._path = path
        self._descriptor = descriptor
        self._size = self._synced_size = os.fstat(descriptor).st_size
        # Also for an existing file: its creator may have been killed before it synced the name.
        self._is_name_synced = False
        self._has_discarded_tail = False

    def get_size(self) -> int:
        return self._size

    def append(self, buffers: Sequence[Buffer]) -> None:
        views = [memoryview(buffer).cast("B") for buffer in buffers if len(buffer)]
        with self._roll_back_on_failure("write", self._size):
            self._size = self._write_at_end(views)

    def read(self, offset: int, size: int) -> bytes:
        with _translate_errors("read", self._path):
            data = system_calls.read_at(self._descriptor, size, offset)
            # One system call transfers at most 2 GiB.
            while len(data) < size and (
                rest := system_calls.read_at(self._descriptor, size - len(data), offset + len(data))
            ):
                data += rest
            return data

    def sync(self) -> None:
        # Linux marks pages clean when their write-back fails, so a second fsync would succeed
        # without writing them. They have to be discarded and written again.
        with self._roll_back_on_failure("sync", self._synced_size):
            system_calls.sync_file(self._descriptor)
            if not self._is_name_synced:
                self._disk.sync_names(self._path.parent)
                self._is_name_synced = True
        self._synced_size = self._size

    def rewrite(self, start: int, stop: int) -> None:
        for offset in range(start, stop, REWRITE_BLOCK_BYTES):
            # Through the page cache, which may hold the only copy.
            data = _PosixFile.read(self, offset, min(REWRITE_BLOCK_BYTES, stop - offset))
            with _translate_errors("write", self._path):
                _write_views(self._descriptor, [memoryview(data)] if data else [], offset)

    def truncate(self, size: int) -> None:
        with _translate_errors("truncate", self._path):
            os.ftruncate(self._descriptor, size)
        self._size, self._synced_size = size, min(size, self._synced_size)

    def evict_pages(self) -> None:
        if sys.platform == "linux":
            with suppress(OSError):  # It is only advice.
                os.posix_fadvise(self._descriptor, 0, 0, os.POSIX_FADV_DONTNEED)

    def close(self) -> None:
        # A late call must fail instead of reaching the next file that gets this descriptor.
        descriptor, self._descriptor = self._descriptor, -1
        if descriptor >= 0:
            with _translate_errors("close", self._path):
                os.close(descriptor)

    def _write_at_end(self, views: list[memoryview]) -> int:
        """Return the new size."""
        return _write_views(self._descriptor, views, self._size)

    @contextmanager
    def _roll_back_on_failure(self, action: str, size: int) -> Iterator[None]:
        with _translate_errors(action, self._path):
            try:
                self._remove_discarded_tail()
                yield
            except OSError:
                self._size, self._has_discarded_tail = size, True
                with suppress(OSError):  # The next write or sync tries again.
                    self._remove_discarded_tail()
                raise

    def _remove_discarded_tail(self) -> None:
        if self._has_discarded_tail:
            os.ftruncate(self._descriptor, self._size)
            self._has_discarded_tail = False


class _UncachedFile(_PosixFile):
    """Only whole blocks bypass the cache, so the content is that of an ordinary file."""

    def __init__(
        self, disk: "FileDisk", path: Path, descriptor: int, direct_descriptor: int
    ) -> None:
        super().__init__(disk, path, descriptor)
        self._direct_descriptor = direct_descriptor

    def read(self, offset: int, size: int) -> bytes:
        if size >= direct_io.MIN_TRANSFER_BYTES:
            with _translate_errors("read", self._path), direct_io.suppress_alignment_error():
                return direct_io.read_range(self._direct_descriptor, offset, size)
        return super().read(offset, size)

    def close(self) -> None:
        descriptor, self._direct_descriptor = self._direct_descriptor, -1
        with suppress(OSError):
            os.close(descriptor)
        super().close()

    def _write_at_end(self, views: list[memoryview]) -> int:
        if sum(map(len, views)) >= direct_io.MIN_TRANSFER_BYTES:
            with direct_io.suppress_alignment_error():
                return self._write_directly(views)
        return super()._write_at_end(views)

    def _write_directly(self, views: list[memoryview]) -> int:
        offset = self._size
        with direct_io.borrow_staging_buffer() as buffer:
            for piece in direct_io.stage_views(views, offset, buffer):
                is_aligned = len(piece) % direct_io.ALIGNMENT_BYTES == 0
                descriptor = self._direct_descriptor if is_aligned else self._descriptor
                offset = _write_views(descriptor, [piece], offset)
        return offset


class FileDisk:
    """A `Disk` in the directory `root` of a POSIX file system.

    If `is_pinned`, operations on names fail once `root` is another directory, as after a mount.
    """

    def __init__(self, root: Path, *, is_pinned: bool = False) -> None:
        self._root = root.absolute()
        self._durable_directories = {self._root.parent}
        if self._root.exists() and not os.access(self._root.parent, os.R_OK | os.W_OK):
            # Someone else created `root`, and syncing its parent can fail, as for a private /home.
            self._durable_directories.add(self._root)
        with _translate_errors("create", root):
            _create_directory(self._root)
            self._pinned_stat = self._root.stat() if is_pinned else None

    def is_replaced(self) -> bool:
        if self._pinned_stat is None:
            return False
        with suppress(MissingFileError), _translate_errors("inspect", self._root):
            return not os.path.samestat(self._root.stat(), self._pinned_stat)
        return True

    def open_file(self, name: str, *, create: bool = False, is_cached: bool = True) -> File:
        path = self._resolve_path(name)
        with _translate_errors("open", path):
            if create:
                path.parent.mkdir(parents=True, exist_ok=True)
            flags = os.O_RDWR | system_calls.BINARY_FLAG | (os.O_CREAT if create else 0)
            descriptor = os.open(path, flags, 0o644)
            if is_cached or (direct_descriptor := direct_io.open_descriptor(path)) is None:
                file = _PosixFile(self, path, descriptor)
            else:
                file = _UncachedFile(self, path, descriptor, direct_descriptor)
        try:
            self._resolve_path(name)  # A mount may have followed the first check.
        except StorageError:
            file.close()
            raise
        return file

    def rename_file(self, source: str, target: str) -> None:
        source_path, target_path = self._resolve_path(source), self._root / target
        with _translate_errors("rename", source_path):
            target_path.parent.mkdir(parents=True, exist_ok=True)
            source_path.replace(target_path)
            self.sync_names(target_path.parent)
            if source_path.parent != target_path.parent:
                self.sync_names(source_path.parent)

    def delete_file(self, name: str) -> None:
        path = self._resolve_path(name)
        with suppress(MissingFileError), _translate_errors("delete", path):
            path.unlink(missing_ok=True)
            self.sync_names(path.parent)

    def delete_directory(self, name: str) -> None:
        path, renamed = self._resolve_path(name), self._root / f"{name}.deleted"
        with _translate_errors("delete", path):
            with suppress(FileNotFoundError):
                shutil.rmtree(renamed)
            if path.exists():
                path.replace(renamed)
                self.sync_names(path.parent)
                self._durable_directories -= {
                    item for item in list(self._durable_directories) if item.is_relative_to(path)
                }
                shutil.rmtree(renamed)

    def list_files(self, directory: str = "") -> list[str]:
        path = self._resolve_path(directory)
        with suppress(MissingFileError), _translate_errors("list", path), os.scandir(path) as items:
            return sorted(item.name for item in items if item.is_file())
        return []

    def get_size(self, name: str) -> int:
        path = self._resolve_path(name)
        with _translate_errors("inspect", path):
            return path.stat().st_size

    def get_change_time_ns(self, name: str) -> int:
        path = self._resolve_path(name)
        with _translate_errors("inspect", path):
            return path.stat().st_ctime_ns

    def get_free_bytes(self) -> int:
        with _translate_errors("inspect", self._root):
            return shutil.disk_usage(self._root).free

    def sync_names(self, directory: Path) -> None:
        """Make the entries of `directory` durable, and the path that leads to it."""
        system_calls.sync_directory(directory)
        if directory not in self._durable_directories:
            self.sync_names(directory.parent)
            self._durable_directories.add(directory)

    def _resolve_path(self, name: str) -> Path:
        if self.is_replaced():
            raise StorageError(
                f"{self._root} has been replaced or removed; mount it, and restart the node"
            )
        return self._root / name


def identify_file_system(directory: Path) -> str:
    """Return a name that is equal for the processes that share the free space of `directory`."""
    # Containers have their own host names, but their kernel's boot id and device numbers.
    kernel_name = BOOT_ID_PATH.read_text() if BOOT_ID_PATH.exists() else socket.gethostname()
    return f"{kernel_name.strip()}:{directory.stat().st_dev}"


@contextmanager
def lock_directory(directory: Path, *, is_blocking: bool = False) -> Iterator[None]:
    """Create `directory` and hold it exclusively. The kernel releases a dead process's lock."""
    with _translate_errors("lock", directory):
        _create_directory(directory.absolute())
        lock_file = (directory / "lock").open("ab")
    with lock_file:
        try:
            system_calls.lock_file(lock_file.fileno(), is_blocking=is_blocking)
        except BlockingIOError as error:
            raise ConfigurationError(f"another process is using {directory}") from error
        yield
