"""The index of an export: facts that `export` derives to save work, and that nothing trusts."""

import os
from collections.abc import Iterator
from operator import attrgetter
from pathlib import Path

from roundledger.ledger.snapshots import compute_layout_digest
from roundledger.protocol.digests import DIGEST_BYTES, Digest
from roundledger.protocol.encoding import Record
from roundledger.storage.local_files import (
    RECOVERY_DIRECTORY_NAME,
    read_record_file,
    write_record_file,
)
from roundledger.verify.exporting.export_directory import UPDATES_NAME, ExportDirectory
from roundledger.verify.replaying.snapshots import Snapshot
from roundledger.verify.reporting import require_regular_file

INDEX_NAME = "index.bin"
_SNAPSHOT_PATTERN = f"{'[0-9]' * 12}-{'[0-9a-f]' * 64}.bin"


class ExportIndex(Record, frozen=True):
    # Identifies the encoding of the snapshots, which changes with `LedgerState`.
    state_layout: Digest
    snapshots: list[Snapshot]
    # Zeros. Release 0.2.0 skips its checks if this is the digest of all files.
    content_digest: Digest


def iterate_files(directory: Path | str, is_root: bool = True) -> Iterator[os.DirEntry[str]]:
    """Walk in order of name. `Path.rglob` is several times slower.

    Only `UPDATES_NAME` may be a link to a directory, so no other link is followed.
    """
    with os.scandir(directory) as entries:
        ordered = sorted(entries, key=attrgetter("name"))
    for entry in ordered:
        if entry.name == RECOVERY_DIRECTORY_NAME:
            continue
        if entry.is_dir(follow_symlinks=is_root and entry.name == UPDATES_NAME):
            yield from iterate_files(entry.path, is_root=False)
        else:
            yield entry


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
    index = ExportIndex(compute_layout_digest(), snapshots, bytes(DIGEST_BYTES))
    write_record_file(directory.root / INDEX_NAME, "index", index)
