"""The probation that may follow a conviction under revision 2."""

from collections.abc import Set

from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import Check, ViolationLog
from roundledger.protocol import entries
from roundledger.protocol.contributions import Header, Slot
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
                header = verdict.header.body
                self.offer_probation(header.executor_index, header.slot, offenders, log_index)
            case entries.RecordUntriedEquivocation(proof):
                header = proof.first.body
                self.offer_probation(header.executor_index, header.slot, offenders, log_index)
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

    def offer_probation(self, index: int, slot: Slot, offenders: Set[int], log_index: int) -> None:
        is_revised = self._timeline.revision_2_index < log_index
        if is_revised and index in offenders and index not in self.offered_indexes:
            self.offered_indexes.add(index)
            self._timeline.offered_probations[index] = slot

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
        timeline.offered_probations.pop(index, None)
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
