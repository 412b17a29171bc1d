"""What may follow a conviction under revision 2: probation, and audits of the key's final work."""

from collections.abc import Iterable, Set
from functools import partial

from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import Check, ViolationLog
from roundledger.protocol import entries
from roundledger.protocol.audits import AuditPass
from roundledger.protocol.contributions import Header, Slot, hash_header
from roundledger.protocol.digests import Digest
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
        # By digest: those that were named for a final audit.
        self._audited_headers: dict[Digest, Header] = {}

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
            case RequestFinalAudits(batch):
                self._check_final_audits(batch, log_index)

    def record_final_passes(self, passes: Iterable[AuditPass], log_index: int) -> None:
        """Under revision 3, only the second pass of two operators ends a final audit."""
        timeline, keys = self._timeline, self._timeline.invite_keys
        for item in passes:
            digest, index = item.header_digest, item.auditor_index
            header, passers = (
                self._audited_headers[digest],
                timeline.final_passers.pop(digest, set()),
            )
            if keys[index] in {keys[i] for i in (header.executor_index, *passers)}:
                message = f"auditor {index} passed a final audit of its operator at {log_index=}"
                self._log.add_violation(Check.INDEPENDENT_AUDITOR, message)
            is_suspect = partial(timeline.is_suspect, header.slot.round_number, log_index)
            if log_index < timeline.revision_3_index or any(
                not (is_suspect(i) or timeline.is_barred(i, log_index)) for i in passers
            ):
                timeline.passed_final_audits.add(digest)
            else:
                timeline.final_passers[digest] = passers | {index}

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

    def _check_final_audits(self, batch: FinalAuditBatch, log_index: int) -> None:
        timeline, final_round = self._timeline, self._timeline.states[-1].final.round_number
        for header in (target.header.body for target in batch.targets):
            slot = header.slot
            timeline.final_audit_indexes.setdefault(header, log_index)
            self._audited_headers[hash_header(timeline.run.run_id, header)] = header
            attempt = timeline.find_attempt(slot.round_number, log_index)
            is_held = attempt and attempt.find_header(slot.host_index, log_index) == header
            is_suspect = header.executor_index in timeline.conviction_indexes
            if not (is_held and is_suspect and slot.round_number <= final_round):
                message = f"{log_index=} audits {slot}, which is no final work of a convicted key"
                self._log.add_violation(Check.REQUIRED_AUDITS, message)
