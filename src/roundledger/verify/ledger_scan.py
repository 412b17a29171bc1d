"""Runs the production transition over an exported ledger, and says which bytes each entry needs.

The exporter downloads exactly what this scan names, and replay reads exactly the same.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from roundledger.client.lineage import DeltaStep, Lineage, Version
from roundledger.ledger.state import Contribution, LedgerState, Round, create_state
from roundledger.ledger.transition import Outcome, apply_entry
from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.entries import Commit, RecordVerdict
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import Run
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
    # Present for a verdict that took effect and holds a re-execution.
    base_path: BasePath | None


def scan_ledger(run: Run, entries: Iterable[bytes]) -> Iterator[ScannedEntry]:
    state, lineage = create_state(run), Lineage()
    for entry in entries:
        # Finalization removes the round from the state.
        oldest_round = state.oldest_round
        base_path = None
        with label_errors(f"ledger entry {state.log_index + 1}"):
            outcome = apply_entry(state, entry)
            match outcome.command if outcome.rejection is None else None:
                case Commit() if state.head_commit:
                    lineage.add_commit(state.head_commit)
                case RecordVerdict(verdict) if verdict.reexecution:
                    base_path = _find_base_path(state, lineage, verdict.header.body.slot)
        finalized_round = oldest_round if outcome.final_round else None
        yield ScannedEntry(state, outcome, _sort_contributions(finalized_round), base_path)


def _sort_contributions(round_: Round | None) -> list[Contribution]:
    return [round_.contributions[host] for host in sorted(round_.contributions)] if round_ else []


def _find_base_path(state: LedgerState, lineage: Lineage, slot: Slot) -> BasePath:
    final_digest = state.build_checkpoint(state.final_commit).compute_weights_digest()
    base = Version(slot.round_number - 1, slot.base_digest)
    path = lineage.find_path([Version(state.final_round, final_digest)], base)
    if path is None:
        raise VerificationError(f"no commit produced the verdict's base {slot.base_digest.hex()}")
    source = lineage.links.get(base) or state.manifest.initial_checkpoint
    return BasePath(source.stripe_weights, path[1])
