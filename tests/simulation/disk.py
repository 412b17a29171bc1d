"""An in-memory `storage.disk.Disk` with seeded faults."""

import posixpath
import random

from roundledger.storage.disk import MissingFileError, StorageError

DEFAULT_CAPACITY_BYTES = 2**40


class _Inode:
    def __init__(self, content=None):
        self.data = bytearray(content or b"")
        self.is_name_durable = content is not None
        self.synced_size = len(self.data)
        # Durable bytes that an unsynced truncation removed. A crash can bring them back.
        self.truncated_bytes = b""


class _MemoryFile:
    def __init__(self, disk, name, inode):
        self._disk = disk
        self._name = name
        self._inode = inode
        self._boot_count = disk.boot_count
        self._size = len(inode.data)

    def get_size(self):
        return self._size

    def append(self, buffers):
        self._require_open()
        self._disk.begin_write("append", self._name)
        data = b"".join(buffers)
        if len(data) > self._disk.get_free_bytes():
            raise StorageError(f"cannot write {self._name}: No space left on device")
        self._inode.data[self._size : self._size + len(data)] = data
        self._size += len(data)

    def read(self, offset, size):
        self._require_open()
        return bytes(self._inode.data[offset : offset + size])

    def sync(self):
        self._require_open()
        inode = self._inode
        try:
            self._disk.begin_write("sync", self._name)
        except StorageError:
            del inode.data[inode.synced_size :]
            self._size = inode.synced_size
            raise
        inode.synced_size, inode.truncated_bytes, inode.is_name_durable = len(inode.data), b"", True

    def evict_pages(self):
        """No cache hides a simulated read error."""

    def rewrite(self, start, stop):
        """A failed sync of this disk discards its bytes, so none are left to write again."""
        self._require_open()

    def truncate(self, size):
        self._require_open()
        self._disk.begin_write("truncate", self._name)
        inode = self._inode
        removed = bytes(inode.data[size : inode.synced_size])
        inode.truncated_bytes = removed + inode.truncated_bytes
        inode.synced_size = min(size, inode.synced_size)
        del inode.data[size:]
        self._size = size
        self._disk.report_removal(removed)

    def close(self):
        self._boot_count = None

    def _require_open(self):
        if self._boot_count != self._disk.boot_count:
            raise StorageError(f"cannot use {self._name}: Bad file descriptor")


class MemoryDisk:
    """Kill the process that uses the disk before calling `crash`, `restore_image` or `wipe`."""

    def __init__(self, seed=0):
        self.random = random.Random(seed)
        self.capacity_bytes = DEFAULT_CAPACITY_BYTES
        # The probability that an append, sync, truncation, rename or deletion fails.
        self.failure_rate = 0.0
        # Called with (operation, name) before each of those; it may kill the process or raise.
        self.before_write = None
        # Called with the durable bytes that a truncation, rename or deletion has just removed.
        self.after_removal = None
        self.write_count = 0
        self.boot_count = 0
        # It stands for the change time of every file.
        self.copy_count = 0
        self._inodes = {}

    def open_file(self, name, *, create=False, is_cached=True):
        if create and name not in self._inodes:
            self._inodes[name] = _Inode()
        return _MemoryFile(self, name, self._get_inode(name))

    def rename_file(self, source, target):
        inode = self._get_inode(source)
        self.begin_write("rename", target)
        del self._inodes[source]
        replaced = self._inodes.get(target, _Inode())
        self._inodes[target] = inode
        inode.is_name_durable = True
        self.report_removal(replaced.data[: replaced.synced_size])

    def delete_file(self, name):
        self.begin_write("delete", name)
        deleted = self._inodes.pop(name, _Inode())
        self.report_removal(deleted.data[: deleted.synced_size])

    def delete_directory(self, name):
        self.begin_write("delete", name)
        deleted = [self._inodes.pop(i) for i in list(self._inodes) if i.startswith(f"{name}/")]
        for inode in deleted:
            self.report_removal(inode.data[: inode.synced_size])

    def list_files(self, directory=""):
        paths = map(posixpath.split, self._inodes)
        return sorted(base_name for parent, base_name in paths if parent == directory.rstrip("/"))

    def get_size(self, name):
        return len(self._get_inode(name).data)

    def get_change_time_ns(self, name):
        self._get_inode(name)
        return self.copy_count

    def get_free_bytes(self):
        return max(0, self.capacity_bytes - self.get_used_bytes())

    def get_used_bytes(self):
        return sum(len(inode.data) for inode in self._inodes.values())

    def begin_write(self, operation, name):
        self.write_count += 1
        if self.before_write:
            self.before_write(operation, name)
        if self.failure_rate and self.random.random() < self.failure_rate:
            raise StorageError(f"cannot {operation} {name}: Input/output error")

    def report_removal(self, data):
        if data and self.after_removal:
            self.after_removal(data)

    def is_durable(self, data):
        """Return whether some file would contain `data` after any power loss."""
        for inode in reversed(self._inodes.values()):
            if inode.is_name_durable and inode.data.rfind(data, 0, inode.synced_size) >= 0:
                return True
        return False

    def crash(self):
        """Lose power: each file's unsynced changes are kept, dropped or torn."""
        self.restore_image(
            {
                name: inode.data[: inode.synced_size] + self._draw_surviving_tail(inode)
                for name, inode in self._inodes.items()
                if inode.is_name_durable or self.random.random() < 0.5
            }
        )

    def copy_image(self):
        """Return the content of every file by name, as a backup of the directory holds it."""
        return {name: bytes(inode.data) for name, inode in self._inodes.items()}

    def restore_image(self, image, *, is_file_copy=False):
        """Unless `is_file_copy`, this is a snapshot of the volume, which keeps the change times."""
        self.copy_count += is_file_copy
        self._inodes = {name: _Inode(content) for name, content in image.items()}
        self.boot_count += 1

    def wipe(self):
        self.restore_image({})

    def flip_bit(self, name=None, offset=None):
        """Flip one stored bit, by default anywhere. Return its file's name, or None if empty."""
        if name is None:
            sizes = [len(inode.data) for inode in self._inodes.values()]
            if not any(sizes):
                return None
            [name] = self.random.choices(list(self._inodes), sizes)
        data = self._get_inode(name).data
        offset = self.random.randrange(len(data)) if offset is None else offset
        data[offset] ^= 1 << self.random.randrange(8)
        return name

    def _get_inode(self, name):
        if name not in self._inodes:
            raise MissingFileError(f"cannot open {name}: No such file or directory")
        return self._inodes[name]

    def _draw_surviving_tail(self, inode):
        tail = inode.data[inode.synced_size :]
        if not tail and not inode.truncated_bytes:
            return b""
        start, end = sorted(self.random.randint(0, len(tail)) for _ in range(2))
        # Blocks reach the disk in any order, so a torn write can also have a gap.
        with_zeros = tail[:start] + bytes(end - start) + tail[end:]
        with_garbage = tail[:start] + self.random.randbytes(end - start)
        return self.random.choice(
            [inode.truncated_bytes, tail, tail[:end], with_zeros, with_garbage]
        )
