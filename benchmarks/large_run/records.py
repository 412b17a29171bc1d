"""What one host machine observes. Every time is `time.time()`, to compare between machines."""

import time

from msgspec import Struct, field

from roundledger.ledger.audits.pardons import list_offenders
from roundledger.ledger.state import LedgerState
from roundledger.ledger.transition import Outcome
from roundledger.protocol import entries
from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.history import CommittedRound, FinalRound, Rollback


class SlotTimes(Struct, tag=True):
    slot: Slot
    started: float
    # When the host's own download of the delta ended.
    delta_received: float | None = None
    weights_verified: float | None = None
    upload_started: float | None = None
    accepted: float | None = None


class PassTime(Struct, frozen=True, tag=True):
    slot: Slot
    time: float


class CallTime(Struct, frozen=True, tag=True):
    endpoint_name: str
    seconds: float
    # False if the call failed, or was cancelled because another one answered first.
    is_answered: bool
    downloaded_bytes: int


class LedgerRecord(Struct):
    # By log index.
    entry_times: dict[int, float] = field(default_factory=dict)
    entry_ledger_ms: dict[int, int] = field(default_factory=dict)
    # By round number: its first opening.
    open_indexes: dict[int, int] = field(default_factory=dict)
    final_indexes: dict[int, int] = field(default_factory=dict)
    # Those of every lineage, by the digest of the weights that they produced.
    commits: dict[Digest, CommittedRound] = field(default_factory=dict)
    final_rounds: list[FinalRound] = field(default_factory=list)
    dispute_indexes: list[int] = field(default_factory=list)
    verdicts: list[Verdict] = field(default_factory=list)
    rollbacks: list[Rollback] = field(default_factory=list)
    convicted_indexes: list[int] = field(default_factory=list)

    def add_entry(self, state: LedgerState, outcome: Outcome) -> None:
        self.entry_times[state.log_index] = time.time()
        self.entry_ledger_ms[state.log_index] = state.time_ms
        self.rollbacks, self.convicted_indexes = state.rollbacks, sorted(set(list_offenders(state)))
        if outcome.final_round:
            self.final_rounds.append(outcome.final_round)
            self.final_indexes[state.final_round] = state.log_index
        match None if outcome.rejection else outcome.command:
            case entries.OpenRound(round_number):
                self.open_indexes.setdefault(round_number, state.log_index)
            case entries.Commit() if commit := state.head_commit:
                self.commits[state.build_checkpoint(commit).compute_weights_digest()] = commit
            case entries.OpenDispute():
                self.dispute_indexes.append(state.log_index)
            case entries.RecordVerdict(verdict):
                self.verdicts.append(verdict)


class MachineRecord(Struct, frozen=True):
    ledger: LedgerRecord
    slots: list[SlotTimes]
    passes: list[PassTime]
    calls: list[CallTime]
    # By round number. Only the first machine counts them.
    archived_bytes: dict[int, int]
    # By stripe index: the final rounds whose committed result differs from a recomputation.
    wrong_rounds: dict[int, list[int]]
