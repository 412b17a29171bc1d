"""The index of an export: facts that `export` derives to save work, and that nothing trusts."""

import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from io import FileIO
from operator import attrgetter
from pathlib import Path

from blake3 import blake3

from roundledger.concurrency import MAX_INLINE_BYTES
from roundledger.ledger.snapshots import compute_layout_digest
from roundledger.network.runtime import count_usable_cores
from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.encoding import Record
from roundledger.storage.local_files import read_record_file, write_record_file
from roundledger.verify.export_directory import UPDATES_NAME, ExportDirectory
from roundledger.verify.reporting import require_regular_file
from roundledger.verify.snapshots import Snapshot

INDEX_NAME = "index.bin"
MAX_HASHING_THREADS = 8
_SNAPSHOT_PATTERN = f"{'[0-9]' * 12}-{'[0-9a-f]' * 64}.bin"


class ExportIndex(Record, frozen=True):
    # Identifies the encoding of the snapshots, which changes with `LedgerState`.
    state_layout: Digest
    snapshots: list[Snapshot]
    # `hash_content` when `export` had verified every file.
    content_digest: Digest


def iterate_files(directory: Path | str, is_root: bool = True) -> Iterator[os.DirEntry[str]]:
    """Walk in order of name. `Path.rglob` takes longer than hashing small files.

    Only `UPDATES_NAME` may be a link to a directory, so no other link is followed.
    """
    with os.scandir(directory) as entries:
        ordered = sorted(entries, key=attrgetter("name"))
    for entry in ordered:
        if entry.is_dir(follow_symlinks=is_root and entry.name == UPDATES_NAME):
            yield from iterate_files(entry.path, is_root=False)
        else:
            yield entry


def _hash_file(path: str, buffer_bytes: int) -> Digest:
    hasher = blake3()
    with FileIO(path) as file:
        while data := file.read(buffer_bytes):
            hasher.update(data)
    return hasher.digest()


def hash_content(directory: ExportDirectory) -> Digest:
    """Return one digest of the names and bytes of all files but the index."""
    root = directory.root.absolute()
    files = [
        (entry.path, entry.stat().st_size)
        for entry in iterate_files(root)
        if entry.is_file() and entry.name != INDEX_NAME and not entry.name.startswith(".")
    ]
    with ThreadPoolExecutor(min(MAX_HASHING_THREADS, count_usable_cores())) as pool:
        jobs = {
            path: pool.submit(_hash_file, path, MAX_INLINE_BYTES)
            for path, size in files
            if size > MAX_INLINE_BYTES
        }
        small = {path: _hash_file(path, size + 1) for path, size in files if path not in jobs}
        digests = [small.get(path) or jobs[path].result() for path, _ in files]
    names = [os.fsencode(path.removeprefix(f"{root}{os.sep}")) for path, _ in files]
    return hash_values("export", names, digests)


def read_index(directory: ExportDirectory) -> ExportIndex | None:
    """Return None for the index of another release, whose snapshots this one cannot decode."""
    path = directory.root / INDEX_NAME
    if not path.exists() and (directory.snapshots_path / INDEX_NAME).exists():
        return None  # Release 0.1.0 kept its index there.
    index = read_record_file(require_regular_file(path), "index", ExportIndex)
    return index if index.state_layout == compute_layout_digest() else None


def read_snapshot_index(directory: ExportDirectory) -> list[Snapshot]:
    index = read_index(directory)
    return index.snapshots if index else []


def write_index(directory: ExportDirectory, snapshots: list[Snapshot]) -> None:
    """Also delete every other snapshot: a repaired ledger can have other segment boundaries."""
    retained_paths = {snapshot.get_path(directory) for snapshot in snapshots}
    for path in set(directory.snapshots_path.glob(_SNAPSHOT_PATTERN)) - retained_paths:
        path.unlink()
    (directory.snapshots_path / INDEX_NAME).unlink(missing_ok=True)  # That of release 0.1.0.
    index = ExportIndex(compute_layout_digest(), snapshots, hash_content(directory))
    write_record_file(directory.root / INDEX_NAME, "index", index)
