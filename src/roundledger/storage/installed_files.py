"""Lists the files of installed distributions, with the digests that their installers recorded."""

import csv
import hashlib
import os
from base64 import urlsafe_b64encode
from contextlib import suppress
from importlib.metadata import Distribution, distributions
from pathlib import Path

CACHE_DIRECTORY_NAME = "__pycache__"


def normalize_path(name: str) -> Path:
    """Resolve only directories, because an installer may link each file to its cache."""
    path = Path(name)
    return path.resolve() if path.is_dir() else path.parent.resolve() / path.name


def read_metadata_file(distribution: Distribution, name: str) -> str:
    """A file that is not UTF-8 counts as missing, so its package is compared as an editable one."""
    with suppress(UnicodeDecodeError):
        return distribution.read_text(name) or ""
    return ""


def read_record(distribution: Distribution) -> dict[str, str]:
    """Return the digests in the `RECORD` file of `distribution`, by path."""
    directory = normalize_path(str(distribution.locate_file("")))
    return {
        os.path.normpath(f"{directory}/{row[0]}"): row[1]
        for row in csv.reader(read_metadata_file(distribution, "RECORD").splitlines())
        if len(row) > 1 and row[1]
    }


def read_recorded_digests() -> dict[str, str]:
    return {path: digest for item in distributions() for path, digest in read_record(item).items()}


def hash_file(path: Path) -> str:
    """Return the digest in the notation of `RECORD`."""
    with path.open("rb") as file:
        digest = hashlib.file_digest(file, "sha256").digest()
    return f"sha256={urlsafe_b64encode(digest).decode().rstrip('=')}"
