"""The index of an export: facts that `export` derives to save work, and that nothing trusts."""

from concurrent.futures import ThreadPoolExecutor
from hashlib import file_digest
from pathlib import Path
from typing import Any, cast

from blake3 import blake3

from roundledger.ledger.snapshots import compute_layout_digest
from roundledger.network.runtime import count_usable_cores
from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.encoding import Record
from roundledger.storage.local_files import read_record_file, write_record_file
from roundledger.verify.export_directory import ExportDirectory
from roundledger.verify.reporting import require_regular_file
from roundledger.verify.snapshots import Snapshot

INDEX_NAME = "index.bin"
MAX_HASHING_THREADS = 8


class ExportIndex(Record, frozen=True):
    # Identifies the encoding of the snapshots, which changes with `LedgerState`.
    state_layout: Digest
    snapshots: list[Snapshot]
    # `hash_content` when `export` had verified every file.
    content_digest: Digest


def _hash_file(path: Path) -> Digest:
    with path.open("rb", buffering=0) as file:
        return bytes(file_digest(file, cast(Any, blake3)).digest())


def hash_content(directory: ExportDirectory) -> Digest:
    """Return one digest of the names and bytes of all files but the index."""
    root = directory.root
    paths = sorted(path for path in root.rglob("[!.]*") if path.is_file())
    paths = [path for path in paths if path.name != INDEX_NAME]
    with ThreadPoolExecutor(min(MAX_HASHING_THREADS, count_usable_cores())) as pool:
        digests = list(pool.map(_hash_file, paths))
    return hash_values("export", [bytes(path.relative_to(root)) for path in paths], digests)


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
    for path in set(directory.snapshots_path.glob("*.bin")) - retained_paths:
        path.unlink()
    index = ExportIndex(compute_layout_digest(), snapshots, hash_content(directory))
    write_record_file(directory.root / INDEX_NAME, "index", index)
