"""Reading and writing the files that users keep: exports, proofs and checkpoints."""

import os
import re
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

from roundledger.protocol.encoding import Buffer, Record, decode_canonical, encode
from roundledger.protocol.errors import DecodingError, VerificationError
from roundledger.storage.disk import StorageError

RecordT = TypeVar("RecordT", bound=Record)

FORMAT_VERSION = 1
PARTIAL_SUFFIX = ".partial"
# Four times the largest fraud proof.
MAX_RECORD_FILE_BYTES = 32 * 1024 * 1024


def encode_versioned(format_name: str, record: Record) -> bytes:
    """Return one line with the format's name and version, followed by the canonical `record`."""
    return f"{format_name} {FORMAT_VERSION}\n".encode() + encode(record)


def decode_versioned(format_name: str, data: bytes, record_type: type[RecordT]) -> RecordT:
    match = re.match(rb"%b ([1-9][0-9]{0,8})\n" % format_name.encode(), data)
    if match is None:
        raise DecodingError(f"the data does not start with the format line of {format_name}")
    if (version := int(match[1])) != FORMAT_VERSION:
        raise DecodingError(
            f"{format_name} has version {version}, but this release reads version {FORMAT_VERSION}"
        )
    return decode_canonical(data[match.end() :], record_type)


@contextmanager
def label_errors(source: Path | str) -> Iterator[None]:
    """Name `source` in the message of any failure to read or verify it."""
    try:
        yield
    except OSError as error:
        raise VerificationError(f"{source}: {error.strerror or error}") from error
    except VerificationError as error:
        raise VerificationError(f"{source}: {error}") from error


def read_file(path: Path, max_bytes: int = MAX_RECORD_FILE_BYTES) -> bytes:
    with path.open("rb") as file:
        data = file.read(max_bytes + 1)
    if len(data) > max_bytes:
        raise VerificationError(f"the file exceeds {max_bytes} bytes")
    return data


@contextmanager
def replace_file(path: Path) -> Iterator[Path]:
    """Yield a path to write. Its content replaces `path` only if the block succeeds."""
    partial_path = path.with_name(path.name + PARTIAL_SUFFIX)
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        try:
            yield partial_path
            with partial_path.open("rb") as file:
                os.fsync(file)
            partial_path.replace(path)
        finally:
            partial_path.unlink(missing_ok=True)
    except OSError as error:
        raise StorageError(f"cannot write {path}: {error.strerror}") from error


def write_file(path: Path, data: Buffer) -> None:
    with replace_file(path) as partial_path:
        partial_path.write_bytes(data)
