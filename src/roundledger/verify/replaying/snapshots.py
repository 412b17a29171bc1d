"""Ledger states in an export, from which replay applies spans of the ledger in parallel.

No snapshot is trusted: the span before it must produce the same bytes.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from roundledger.ledger.snapshots import encode_canonical_state
from roundledger.ledger.state import LedgerState, create_state, decode_state
from roundledger.protocol.digests import Digest, hash_object
from roundledger.protocol.encoding import Positive, Record
from roundledger.protocol.entries import Accept
from roundledger.protocol.history import ChainLink
from roundledger.training.layout import get_update_bytes
from roundledger.verify.exporting.export_directory import ExportDirectory, read_object
from roundledger.verify.replaying.ledger_scan import ScannedEntry, scan_ledger

MAX_SNAPSHOT_BYTES = 1024**3
# All snapshots together take about the size of the ledger, plus this fraction of the updates.
UPDATE_BYTES_DIVISOR = 256


class Snapshot(Record, frozen=True):
    """Names the state after the entry at `log_index`, which is the last of a ledger segment."""

    log_index: Positive
    digest: Digest

    def get_path(self, directory: ExportDirectory) -> Path:
        return directory.snapshots_path / f"{self.log_index:012}-{self.digest.hex()}.bin"

    def read_state(self, directory: ExportDirectory) -> LedgerState:
        return decode_state(read_object(self.get_path(directory), self.digest, MAX_SNAPSHOT_BYTES))


@dataclass(frozen=True)
class SnapshotFile:
    snapshot: Snapshot
    data: bytes


def scan_export(
    directory: ExportDirectory, as_of: ChainLink
) -> Iterator[ScannedEntry | SnapshotFile]:
    """Yield each entry of the stored ledger, and between them the snapshots that it should have."""
    state, recipe = create_state(directory.run), directory.run.manifest.recipe
    update_bytes = sum(get_update_bytes(recipe, index) for index in range(recipe.stripe_count))
    budget_bytes, data = 0, b""
    for entries in directory.iterate_segments(1, as_of.log_index):
        if state.log_index and budget_bytes >= len(data):
            budget_bytes, data = 0, encode_canonical_state(state)
            yield SnapshotFile(Snapshot(state.log_index, hash_object(data)), data)
        budget_bytes += sum(map(len, entries))
        for entry in scan_ledger(state, entries):
            if isinstance(command := entry.outcome.command, Accept):
                budget_bytes += len(command.headers) * update_bytes // UPDATE_BYTES_DIVISOR
            yield entry
    directory.verify_chain_end(state.chain_digest, as_of)
