"""Runs the production transition over an exported ledger, and says which bytes each entry needs.

The exporter downloads exactly what this module names, and replay reads exactly the same.
"""

from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from roundledger.client.download.lineage import DeltaStep, Lineage, Version
from roundledger.ledger.state import Contribution, LedgerState, build_commit_checkpoint
from roundledger.ledger.transition import Outcome, apply_entry
from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.entries import Command
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.manifest import Manifest
from roundledger.verify.exporting.export_directory import ExportDirectory
from roundledger.verify.reporting import label_errors


@dataclass(frozen=True)
class BasePath:
    """How to derive a slot's base from the checkpoint that was the latest final one."""

    stripe_weights: tuple[Digest, ...]
    steps: list[DeltaStep]


@dataclass(frozen=True)
class ScannedEntry:
    # The state after the entry. The next entry changes it.
    state: LedgerState
    outcome: Outcome
    # The contributions of `outcome.final_round`, in order of host index.
    final_contributions: list[Contribution]

    @property
    def effective_command(self) -> Command | None:
        return self.outcome.command if self.outcome.rejection is None else None


def scan_ledger(state: LedgerState, entries: Iterable[bytes]) -> Iterator[ScannedEntry]:
    """Apply `entries` to `state`."""
    for entry in entries:
        # Finalization removes the round from the state.
        oldest_round = state.oldest_round
        with label_errors(f"ledger entry {state.log_index + 1}"):
            outcome = apply_entry(state, entry)
        finalized_round = oldest_round if outcome.final_round else None
        contributions = finalized_round.list_ordered_contributions() if finalized_round else []
        yield ScannedEntry(state, outcome, contributions)


def find_base_path(
    manifest: Manifest, lineage: Lineage, final_commit: CommittedRound | None, slot: Slot
) -> BasePath:
    """`lineage` holds every commit before the verdict on `slot`, abandoned ones included."""
    final = build_commit_checkpoint(manifest, final_commit)
    final_round = final_commit.round_number if final_commit else 0
    base = Version(slot.round_number - 1, slot.base_digest)
    path = lineage.find_path([Version(final_round, final.compute_weights_digest())], base)
    if path is None:
        raise VerificationError(f"no commit produced the verdict's base {slot.base_digest.hex()}")
    source = lineage.links.get(base) or manifest.initial_checkpoint
    return BasePath(source.stripe_weights, path[1])


def check_uncertified_entries(directory: ExportDirectory, state: LedgerState) -> None:
    """Advance `state` beyond the certificate. An older certificate must not hide an advisory."""
    certified_index, certificate_link = state.log_index, state.certificate_link
    next_path = directory.get_segment_path(certified_index + 1)
    paths = directory.list_segment_paths()
    first_index = int(max(path for path in paths if path <= next_path).stem)
    while directory.get_segment_path(first_index).exists():
        segment = directory.read_segment(first_index)
        deque(scan_ledger(state, segment[state.log_index + 1 - first_index :]), maxlen=0)
        first_index += len(segment)
        if state.certificate_link != certificate_link:
            raise VerificationError(
                f"{directory.certificate_path} is as of log_index={certified_index}, but the "
                "stored ledger has a later advisory, conviction or order at "
                f"log_index={state.certificate_link.log_index}; repeat `roundledger export`"
            )
