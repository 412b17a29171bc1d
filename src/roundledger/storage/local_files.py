"""Files that users hold: settings, keys, manifests and orders. Errors name the path."""

import glob
import os
import secrets
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TypeVar

from roundledger.protocol.digests import DIGEST_BYTES, hash_bytes
from roundledger.protocol.encoding import Buffer, decode, encode
from roundledger.protocol.errors import ConfigurationError, DecodingError
from roundledger.protocol.versions import check_format_version
from roundledger.storage.disk import FileDisk
from roundledger.storage.system_calls import sync_file

FORMAT_VERSION = 1
# The root of an ext4 volume has this directory, which only root can read.
RECOVERY_DIRECTORY_NAME = "lost+found"
MAX_RECORD_FILE_BYTES = 16 * 1024 * 1024

T = TypeVar("T")


def _has_other_members(group_id: int, owner_id: int) -> bool:
    import grp
    import pwd

    users = pwd.getpwall()
    names = {user.pw_name for user in users if user.pw_gid == group_id}
    with suppress(KeyError):  # A container's databases rarely know a volume's group.
        names.update(grp.getgrgid(group_id).gr_mem)
    trusted_names = {user.pw_name for user in users if user.pw_uid in (0, owner_id, os.geteuid())}
    return bool(names - trusted_names)


def _is_private(status: os.stat_result) -> bool:
    """At each mount, Kubernetes gives the owner's permissions to a group of the process."""
    user_bits, group_bits = status.st_mode >> 6 & 0o7, status.st_mode >> 3 & 0o7
    if status.st_mode & 0o007 or not group_bits:
        return not status.st_mode & 0o007
    return (
        group_bits == user_bits
        and status.st_gid in (os.getegid(), *os.getgroups())
        and not _has_other_members(status.st_gid, status.st_uid)
    )


def read_file(path: Path, max_bytes: int, *, is_secret: bool = False) -> bytes:
    """Return the content of `path`. A secret must not be accessible to other users."""
    try:
        with path.open("rb") as file:
            status = os.fstat(file.fileno())
            # Windows has access lists instead, and reports every file as mode 0666.
            if is_secret and os.name == "posix" and not _is_private(status):
                raise ConfigurationError(
                    f"{path} holds a secret but has mode {status.st_mode & 0o777:04o}; "
                    "run chmod 600 on it"
                )
            # A pipe reports size 0.
            data = b"" if status.st_size > max_bytes else file.read(status.st_size or max_bytes + 1)
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error.strerror}") from error
    if max(status.st_size, len(data)) > max_bytes:
        raise ConfigurationError(f"{path} exceeds the limit of {max_bytes} bytes")
    return data


@contextmanager
def replace_file(path: Path, *, is_secret: bool = False) -> Iterator[Path]:
    """Yield a file to write, which replaces `path` atomically and durably if the block succeeds."""
    disk = FileDisk(path.parent)
    # Not the process id, which a container repeats after a kill.
    temporary_path = path.parent / f".{path.name}.{secrets.randbits(32)}.tmp"
    try:
        temporary_path.touch(0o600 if is_secret else 0o644, exist_ok=False)
        yield temporary_path
        with temporary_path.open("r+b") as file:
            sync_file(file.fileno())
        disk.rename_file(temporary_path.name, path.name)
    except OSError as error:
        raise ConfigurationError(f"cannot write {path}: {error.strerror}") from error
    finally:
        with suppress(OSError):  # On a read-only file system, also for a missing file.
            temporary_path.unlink()


def delete_temporary_files(path: Path) -> None:
    """Delete what killed writers of `path` left behind. No other process may be writing it."""
    try:
        for temporary_path in path.parent.glob(f".{glob.escape(path.name)}.*.tmp"):
            temporary_path.unlink()
    except OSError as error:
        raise ConfigurationError(f"cannot delete {error.filename}: {error.strerror}") from error


def list_visible_paths(directory: Path) -> list[Path]:
    """Return the entries that are neither hidden nor the file system's own."""
    return [path for path in directory.glob("[!.]*") if path.name != RECOVERY_DIRECTORY_NAME]


def write_file(path: Path, data: Buffer, *, is_secret: bool = False) -> None:
    """Replace `path` atomically and durably. A secret has mode 0600 from its first byte."""
    with replace_file(path, is_secret=is_secret) as temporary_path:
        temporary_path.write_bytes(data)


def write_record_file(
    path: Path, kind: str, value: object, *, is_secret: bool = False, version: int = FORMAT_VERSION
) -> None:
    """Write the line `roundledger KIND VERSION`, the encoded `value` and its checksum."""
    header, payload = f"roundledger {kind} {version}\n".encode(), encode(value)
    write_file(path, header + payload + hash_bytes("file", payload), is_secret=is_secret)


def read_record_file(
    path: Path,
    kind: str,
    value_type: type[T],
    *,
    is_secret: bool = False,
    max_version: int = FORMAT_VERSION,
    max_bytes: int = MAX_RECORD_FILE_BYTES,
) -> T:
    header, _, body = read_file(path, max_bytes, is_secret=is_secret).partition(b"\n")
    prefix, _, version = header.rpartition(b" ")
    if prefix != f"roundledger {kind}".encode():
        raise ConfigurationError(f"{path} is not a roundledger {kind} file")
    if not (version.isdigit() and version.strip(b"0")):
        raise ConfigurationError(f"{path} is damaged: its format version is no positive number")
    if version not in (b"%d" % number for number in range(1, max_version)):
        check_format_version(path, version.decode(), str(max_version))
    payload = body[:-DIGEST_BYTES]
    if hash_bytes("file", payload) != body[-DIGEST_BYTES:]:
        raise ConfigurationError(f"{path} is damaged: its checksum does not match")
    try:
        return decode(payload, value_type)
    except DecodingError as error:
        raise ConfigurationError(f"cannot decode {path}: {error}") from error
