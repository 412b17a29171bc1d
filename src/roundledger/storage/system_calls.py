"""The file operations that differ between Linux, macOS and Windows."""

import errno
import os
import sys
import threading
import time
from collections.abc import Sequence
from pathlib import Path

# From macOS's <sys/fcntl.h>.
_F_FULLFSYNC = 51

if sys.platform == "win32":
    import msvcrt

    BINARY_FLAG = os.O_BINARY
    _LOCK_RETRY_SECONDS = 0.05
    # Windows has no positional reads or writes, so threads share each file's position.
    _position_lock = threading.Lock()

    def read_at(descriptor: int, size: int, offset: int) -> bytes:
        with _position_lock:
            os.lseek(descriptor, offset, os.SEEK_SET)
            return os.read(descriptor, size)

    def write_at(descriptor: int, views: Sequence[memoryview], offset: int) -> int:
        with _position_lock:
            os.lseek(descriptor, offset, os.SEEK_SET)
            return os.write(descriptor, views[0])

    def sync_directory(path: Path) -> None:
        """A directory cannot be opened. NTFS journals its changes in order."""

    def lock_file(descriptor: int, *, is_blocking: bool) -> None:
        while True:
            try:
                return msvcrt.locking(descriptor, msvcrt.LK_NBLCK, 1)
            except PermissionError as error:
                if not is_blocking:
                    raise BlockingIOError from error
            time.sleep(_LOCK_RETRY_SECONDS)

else:
    BINARY_FLAG = 0

    def read_at(descriptor: int, size: int, offset: int) -> bytes:
        return os.pread(descriptor, size, offset)

    def write_at(descriptor: int, views: Sequence[memoryview], offset: int) -> int:
        """Return how many bytes of `views` were written."""
        return os.pwritev(descriptor, views, offset)

    def sync_directory(path: Path) -> None:
        descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        try:
            sync_file(descriptor)
        finally:
            os.close(descriptor)

    def lock_file(descriptor: int, *, is_blocking: bool) -> None:
        """Hold the file until it is closed, or raise `BlockingIOError`."""
        import fcntl

        fcntl.flock(descriptor, fcntl.LOCK_EX | (0 if is_blocking else fcntl.LOCK_NB))


def sync_file(descriptor: int) -> None:
    """On macOS, `fsync` leaves the data in the drive's volatile cache."""
    if sys.platform == "darwin":
        import fcntl

        try:
            fcntl.fcntl(descriptor, _F_FULLFSYNC)
            return
        except OSError as error:
            # Some network file systems have only `fsync`. After a failed write it would succeed.
            if error.errno not in (errno.ENOTSUP, errno.ENOTTY, errno.EINVAL):
                raise
    os.fsync(descriptor)
