"""What may follow a conviction under revision 2: probation, and audits of the key's final work."""

from collections.abc import Set

from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import Check, ViolationLog
from roundledger.protocol import entries
from roundledger.protocol.contributions import Header
from roundledger.protocol.final_audits import FinalAuditBatch, RequestFinalAudits
from roundledger.protocol.orders import Pardon
from roundledger.protocol.probation import InheritProbation, RequestTrial, StartProbation

# After a pardon or the start of a probation, this many contributions are audited twice.
PROBATION_CONTRIBUTION_COUNT = 32


class ProbationRules:
    def __init__(self, timeline: Timeline, log: ViolationLog) -> None:
        self._timeline = timeline
        self._log = log
        # The keys that have had their one probation, or the offer of it.
        self.offered_indexes: set[int] = set()
        self.inherited_indexes: set[int] = set()

    def apply_command(self, command: entries.Command, offenders: Set[int], log_index: int) -> None:
        """Call for each entry that took effect, after its convictions."""
        for index in offenders:
            self._end_probation(index, log_index)
        match command:
            case entries.RecordVerdict(verdict):
                self.offer_probation(verdict.header.body.executor_index, offenders, log_index)
            case entries.RecordUntriedEquivocation(proof):
                self.offer_probation(proof.first.body.executor_index, offenders, log_index)
            case StartProbation(target):
                self._start_probation(target.participant_index, log_index)
            case entries.ApplyOrder(order) if isinstance(action := order.body.action, Pardon):
                for index in action.participant_indexes:
                    self._end_probation(index, log_index)
                    self._end_conviction(index, log_index)
            case entries.ApplyOrder(order) if isinstance(order.body.action, InheritProbation):
                inherited = order.body.action.probation
                self.offered_indexes.add(inherited.participant_index)
                self.inherited_indexes.add(inherited.participant_index)
                if inherited.is_active:
                    self._timeline.probation_indexes[inherited.participant_index] = [log_index]
            case RequestTrial(trial):
                self._check_trial(trial.header.body, log_index)
            case RequestFinalAudits(batch):
                self._check_final_audits(batch, log_index)

    def offer_probation(self, index: int, offenders: Set[int], log_index: int) -> None:
        is_revised = self._timeline.revision_2_index < log_index
        if is_revised and index in offenders and index not in self.offered_indexes:
            self.offered_indexes.add(index)
            self._timeline.offered_probations.add(index)

    def _start_probation(self, index: int, log_index: int) -> None:
        timeline = self._timeline
        if index not in timeline.list_due_probations():
            message = (
                f"participant {index} returned at {log_index=}, although it has signed a false "
                "pass, or its conviction is not for its first false header"
            )
            self._log.add_violation(Check.OFFENDER_CONVICTED, message)
        self._end_conviction(index, log_index)
        timeline.probation_indexes.setdefault(index, []).append(log_index)

    def _end_conviction(self, index: int, log_index: int) -> None:
        timeline = self._timeline
        timeline.offered_probations.discard(index)
        if timeline.is_convicted(index, log_index):
            timeline.conviction_indexes[index].append(log_index)
            timeline.probations[index].append((log_index, PROBATION_CONTRIBUTION_COUNT))

    def _end_probation(self, index: int, log_index: int) -> None:
        if self._timeline.is_on_probation(index, log_index):
            self._timeline.probation_indexes[index].append(log_index)

    def _check_trial(self, header: Header, log_index: int) -> None:
        timeline, index = self._timeline, header.executor_index
        timeline.trial_indexes[header] = log_index
        if not (
            timeline.is_on_probation(index, log_index) and timeline.is_admissible(header, log_index)
        ):
            message = f"{log_index=} tries {header.slot}, which no key on probation can fill"
            self._log.add_violation(Check.REQUIRED_AUDITS, message)

    def _check_final_audits(self, batch: FinalAuditBatch, log_index: int) -> None:
        timeline, final_round = self._timeline, self._timeline.states[-1].final.round_number
        for header in (target.header.body for target in batch.targets):
            slot = header.slot
            timeline.final_audit_indexes.setdefault(header, log_index)
            attempt = timeline.find_attempt(slot.round_number, log_index)
            is_held = attempt and attempt.find_header(slot.host_index, log_index) == header
            is_suspect = header.executor_index in timeline.conviction_indexes
            if not (is_held and is_suspect and slot.round_number <= final_round):
                message = f"{log_index=} audits {slot}, which is no final work of a convicted key"
                self._log.add_violation(Check.REQUIRED_AUDITS, message)
