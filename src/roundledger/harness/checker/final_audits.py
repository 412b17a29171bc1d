"""Audits of a convicted key's final work: what may be requested, who is drawn, and what ends it."""

from collections.abc import Iterable, Mapping
from functools import partial

from roundledger.harness.checker.inputs import Decision
from roundledger.harness.checker.rounds import AcceptedHeader
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import Check, ViolationLog
from roundledger.protocol import entries
from roundledger.protocol.audits import AuditPass
from roundledger.protocol.contributions import hash_header
from roundledger.protocol.digests import Digest
from roundledger.protocol.final_audits import FinalAuditBatch, RequestFinalAudits


class FinalAuditRules:
    def __init__(self, timeline: Timeline, log: ViolationLog) -> None:
        self._timeline = timeline
        self._log = log
        # By header digest: the contributions that were named for a final audit.
        self._targets: dict[Digest, AcceptedHeader] = {}
        # By header digest: the drawn auditors after the latest entry.
        self._auditors: Mapping[Digest, int] = {}

    def apply_command(self, command: entries.Command, decision: Decision, log_index: int) -> None:
        """Call for each entry that took effect, after its convictions."""
        if isinstance(command, RequestFinalAudits):
            self._check_batch(command.batch, log_index)
        self._record_passes(decision.final_passes, log_index)
        for digest in self._auditors.keys() | decision.final_auditors.keys():
            if (index := decision.final_auditors.get(digest)) == self._auditors.get(digest):
                continue
            self._timeline.final_draws[digest].append((log_index, index))
            if index is not None and (defect := self._find_defect(command, digest, index)):
                message = f"{log_index=} gives a final audit to auditor {index} although {defect}"
                self._log.add_violation(Check.INDEPENDENT_AUDITOR, message)
        self._auditors = decision.final_auditors

    def _find_defect(self, command: entries.Command, digest: Digest, index: int) -> str | None:
        timeline, keys = self._timeline, self._timeline.invite_keys
        log_index, member = len(timeline.states), timeline.members.get(index)
        if not isinstance(command, entries.RevealBeacon):
            return "it reveals no value"
        if (target := self._targets.get(digest)) is None:
            return "no entry has requested it"
        slot = target.header.slot
        passers = (*target.auditors, *timeline.final_passers.get(digest, ()))
        if member is None or not member.is_auditor:
            return "the key is no auditor"
        if keys[index] in map(keys.get, (slot.host_index, target.header.executor_index, *passers)):
            return "its operator has executed or passed that slot"
        if timeline.is_barred(index, log_index) or timeline.is_on_probation(index, log_index):
            return "the key is convicted, revoked or on probation"
        if timeline.is_suspect(slot.round_number, log_index, index):
            return "its pardon covers that round"
        return None

    def _record_passes(self, passes: Iterable[AuditPass], log_index: int) -> None:
        """Under revision 3, only the second pass of two operators ends a final audit."""
        timeline = self._timeline
        for item in passes:
            digest, index = item.header_digest, item.auditor_index
            if self._auditors.get(digest) != index or digest not in self._targets:
                message = f"auditor {index} was not drawn for its final audit at {log_index=}"
                self._log.add_violation(Check.INDEPENDENT_AUDITOR, message)
                continue
            passers = timeline.final_passers.pop(digest, set())
            round_number = self._targets[digest].header.slot.round_number
            is_suspect = partial(timeline.is_suspect, round_number, log_index)
            if log_index < timeline.revision_3_index or any(
                not (is_suspect(i) or timeline.is_barred(i, log_index)) for i in passers
            ):
                timeline.passed_final_audits.add(digest)
            else:
                timeline.final_passers[digest] = passers | {index}

    def _check_batch(self, batch: FinalAuditBatch, log_index: int) -> None:
        timeline, final_round = self._timeline, self._timeline.states[-1].final.round_number
        for header in (target.header.body for target in batch.targets):
            slot = header.slot
            timeline.final_audit_indexes.setdefault(header, log_index)
            attempt = timeline.find_attempt(slot.round_number, log_index)
            is_held = attempt and attempt.find_header(slot.host_index, log_index) == header
            if attempt and is_held:
                digest = hash_header(timeline.run.run_id, header)
                self._targets[digest] = attempt.slots[slot.host_index]
            is_suspect = header.executor_index in timeline.conviction_indexes
            if not (is_held and is_suspect and slot.round_number <= final_round):
                message = f"{log_index=} audits {slot}, which is no final work of a convicted key"
                self._log.add_violation(Check.REQUIRED_AUDITS, message)
