"""Traces which contributions of an honest fleet are audited, and when.

Until it is caught, a fake changes nothing about which audits run. One honest trace therefore
shows what would have happened to any cheater; `audits` scores it.
"""

import math
from collections import Counter
from dataclasses import dataclass, field

from roundledger.ledger.audits.explanations import find_pace_limit
from roundledger.ledger.state import Round
from roundledger.ledger.transition import Outcome
from roundledger.owner.forecast.fleet import Workload
from roundledger.owner.forecast.simulation import FleetSimulation
from roundledger.protocol.api.participation import AuditTask
from roundledger.protocol.audits import AuditPass, AuditReason
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.draws import RepeatRate, SetRepeatRate
from roundledger.protocol.entries import ActivateRevision, Command
from roundledger.protocol.identifiers import (
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.manifest import MILLION, Policy, Rederivation
from roundledger.protocol.rules import LATEST_REVISION
from roundledger.protocol.signatures import Signed


@dataclass(slots=True)
class TracedContribution:
    round_number: int
    # What its host knew on submitting it, about the time since its previous contribution.
    follows_pass: bool
    follows_sample: bool
    # The most urgent reason for which it was selected.
    first_reason: AuditReason | None = None
    # When an honest auditor first completed it, and when its round became final.
    audit_ms: float = math.inf
    final_ms: float = math.inf


@dataclass(slots=True)
class TracedRound:
    commit_ms: int = 0
    final_ms: int = 0
    # In lower slots.
    work: int = 0
    repeat_ppm: int = 0
    # The size of the whole ledger at `final_ms`.
    ledger_bytes: int = 0
    # For each of its passes: how many committed rounds a conviction would have abandoned.
    rollback_depths: list[int] = field(default_factory=list)
    # By host index.
    contributions: dict[int, TracedContribution] = field(default_factory=dict)


class LedgerModel(FleetSimulation):
    """`max_repeat_ppm` is the limit of the whole fleet, of which this may model a part."""

    def __init__(
        self, policy: Policy, workload: Workload, seed: int, max_repeat_ppm: int = MILLION
    ) -> None:
        self._max_repeat_ppm = max_repeat_ppm
        super().__init__(policy, workload, seed)
        # How often each explanation of a slow pace applied when a round closed.
        self.pace_limits: Counter[str] = Counter()
        self._rounds: dict[int, TracedRound] = {}
        # By host index: its covered index when it submitted its latest contribution.
        self._covered_indexes: dict[int, int] = {}
        if self.state.rules.is_revisable:
            self.apply_command(ActivateRevision(LATEST_REVISION))

    def trace_rounds(self, round_count: int) -> list[TracedRound]:
        """Run until `round_count` rounds are final, and return every round that has opened."""
        self.run_rounds(round_count)
        return list(self._rounds.values())

    def apply_command(self, command: Command) -> Outcome:
        if isinstance(command, SetRepeatRate) and command.rate.repeat_ppm > self._max_repeat_ppm:
            if self.state.audits.pool.repeat_ppm == self._max_repeat_ppm:
                return Outcome(None)
            command = SetRepeatRate(RepeatRate(repeat_ppm=self._max_repeat_ppm))
        oldest, outcome = self.state.oldest_round, super().apply_command(command)
        if oldest and outcome.final_round:
            traced_round = self._rounds[oldest.round_number]
            traced_round.final_ms, traced_round.ledger_bytes = self.time_ms, self.ledger_bytes
            for host_index, contribution in traced_round.contributions.items():
                contribution.final_ms = self.time_ms
                logged = oldest.get_contribution(ParticipantIndex(host_index))
                contribution.first_reason = logged.audits.reason
        return outcome

    def start_slots(self, round_: Round) -> None:
        self._rounds[round_.round_number] = TracedRound(repeat_ppm=round_.audits.policy.repeat_ppm)
        super().start_slots(round_)

    def build_header(self, round_: Round, host_index: ParticipantIndex) -> SignedHeader:
        covered_index = self.state.participants[host_index].audits.covered_indexes[False]
        parent = self.state.rounds.get(RoundNumber(round_.round_number - 1))
        previous = parent.contributions.get(host_index) if parent else None
        if not round_.is_sealed:
            self._rounds[round_.round_number].contributions[host_index] = TracedContribution(
                round_.round_number,
                follows_pass=covered_index > self._covered_indexes.get(host_index, 0),
                follows_sample=previous is not None
                and previous.audits.reason is AuditReason.SAMPLE,
            )
            self._covered_indexes[host_index] = covered_index
        return super().build_header(round_, host_index)

    def close_round(self, round_: Round) -> None:
        super().close_round(round_)
        self._rounds[round_.round_number].commit_ms = self.time_ms
        self._rounds[round_.round_number].work = round_.count_work()
        if pace_limit := find_pace_limit(self.state, self.time_ms):
            self.pace_limits[pace_limit] += 1

    def answer_audit(
        self, auditor_index: ParticipantIndex, task: AuditTask
    ) -> Signed[AuditPass] | None:
        self._record_reexecution(task.header)
        return super().answer_audit(auditor_index, task)

    def reexecute_header(self, header: SignedHeader) -> None:
        self._record_reexecution(header)
        super().reexecute_header(header)

    def _record_reexecution(self, header: SignedHeader) -> None:
        state, slot = self.state, header.body.slot
        traced_round = self._rounds[slot.round_number]
        contribution = traced_round.contributions[slot.host_index]
        if contribution.audit_ms == math.inf:
            contribution.audit_ms = self.time_ms
            is_full = state.policy.rederivation is Rederivation.FULL
            last_kept_round = state.final_round if is_full else slot.round_number
            traced_round.rollback_depths.append(max(0, state.head_round - last_kept_round))
