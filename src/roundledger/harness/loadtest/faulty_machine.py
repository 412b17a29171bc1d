"""Runs an unchanged node on a disk and a wall clock that the load test can make misbehave.

It replaces the standard library's wrappers of a few system calls, which needs no privileges. The
conditions are in a memory-mapped file, so they change at once and survive a restart.
"""

import errno
import mmap
import os
import shutil
import struct
import sys
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from random import Random
from typing import NamedTuple
from unittest.mock import patch

CONDITIONS_FILE = "machine-conditions.bin"
_CONDITIONS = struct.Struct("??dd")
# An extended attribute: the offset from which a file's content has not been synced.
_UNSYNCED_OFFSET = "user.roundledger.unsynced_offset"


class MachineConditions(NamedTuple):
    tracks_unsynced_writes: bool = False
    is_disk_full: bool = False
    sync_latency_seconds: float = 0
    clock_offset_seconds: float = 0


def write_conditions(node_directory: Path, conditions: MachineConditions) -> None:
    path = node_directory / CONDITIONS_FILE
    path.touch()
    with path.open("r+b") as file:  # Truncating would invalidate the node's mapping.
        file.write(_CONDITIONS.pack(*conditions))


def discard_unsynced_writes(data_directory: Path, random: Random) -> None:
    """Cut each file of a killed node at or after its last synced byte, as a power loss would."""
    for path in sorted(data_directory.rglob("*")):
        if _UNSYNCED_OFFSET in os.listxattr(path):
            size = path.stat().st_size
            offset = min(size, int(os.getxattr(path, _UNSYNCED_OFFSET)))
            os.truncate(path, random.choice([offset, random.randint(offset, size)]))
            os.removexattr(path, _UNSYNCED_OFFSET)


def install_conditions(node_directory: Path) -> None:
    with (node_directory / CONDITIONS_FILE).open("rb") as file:
        mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    pwritev, fsync, disk_usage, time_ns = os.pwritev, os.fsync, shutil.disk_usage, time.time_ns

    def read_conditions() -> MachineConditions:
        return MachineConditions(*_CONDITIONS.unpack(mapping))

    def write_buffers(descriptor: int, buffers: Sequence[memoryview], offset: int) -> int:
        conditions = read_conditions()
        if conditions.is_disk_full:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        if conditions.tracks_unsynced_writes:
            with suppress(FileExistsError):
                os.setxattr(descriptor, _UNSYNCED_OFFSET, b"%d" % offset, os.XATTR_CREATE)
        return pwritev(descriptor, buffers, offset)

    def sync_file(descriptor: int) -> None:
        conditions = read_conditions()
        time.sleep(conditions.sync_latency_seconds)
        fsync(descriptor)
        if conditions.tracks_unsynced_writes and _UNSYNCED_OFFSET in os.listxattr(descriptor):
            os.removexattr(descriptor, _UNSYNCED_OFFSET)

    def get_disk_usage(path: Path) -> tuple[int, int, int]:
        usage = disk_usage(path)
        return usage._replace(free=0) if read_conditions().is_disk_full else usage

    def get_wall_time_ns() -> int:
        return time_ns() + int(read_conditions().clock_offset_seconds * 1e9)

    patch.multiple(os, pwritev=write_buffers, fsync=sync_file).start()
    patch.multiple(shutil, disk_usage=get_disk_usage).start()
    patch.multiple(time, time_ns=get_wall_time_ns, time=lambda: get_wall_time_ns() / 1e9).start()


if __name__ == "__main__":
    install_conditions(Path(sys.argv[1]))
    # Imported afterwards, so that no module keeps a reference to an original function.
    from roundledger.server.process import main

    main()
