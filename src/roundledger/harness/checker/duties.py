"""Compares the assignments and tasks of participants with the timeline."""

from roundledger.harness.checker.rounds import NEVER, RoundAttempt
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import (
    Check,
    ViolationError,
    require_equal,
    require_fields,
)
from roundledger.protocol.api.participation import AuditTask, DisputeTask, Duties, PollRequest
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.contributions import Header
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.protocol.replies import Assignment

# A coverage audit is absent, because a pass of a later contribution replaces it.
_REQUIRED_REASONS = (AuditReason.SAMPLE, AuditReason.SCREEN, AuditReason.REPEAT)


class DutyChecker:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline

    def check_assignment(self, assignment: Assignment | None, log_index: int) -> None:
        state = self._timeline.states[log_index]
        attempt = self._find_assigned_attempt(assignment, log_index)
        if assignment and attempt and (base := attempt.base):
            results = base.commit.results if base.commit else ()
            require_fields(
                Check.SINGLE_STATE,
                assignment,
                base_digest=base.weights_digest,
                stripe_weights=base.checkpoint.stripe_weights,
                parent_digest=base.commit and base.commit.parent_digest,
                stripe_deltas=tuple(result.delta for result in results),
            )
            max_ms = max(0, attempt.deadline_ms - state.time_ms)
            remaining_ms = (
                min(max_ms, assignment.remaining_ms or 0) if attempt.roster is None else None
            )
            require_fields(Check.ROUND_DEADLINE, assignment, remaining_ms=remaining_ms)

    def check_duties(self, request: PollRequest, duties: Duties, log_index: int) -> None:
        participant_index = request.presence.body.participant_index
        timeline, state = self._timeline, self._timeline.states[log_index]
        require_fields(
            Check.FINAL_ROUND,
            duties,
            final_round=state.final.round_number,
            is_run_complete=state.is_run_complete,
        )
        credit = timeline.count_credit(participant_index, log_index)
        require_fields(Check.HONEST_WORK_KEPT, duties, credited_round_count=credit)
        is_revoked = participant_index in state.terms.revocations
        require_fields(Check.OWNER_ORDER, duties, is_revoked=is_revoked)
        is_convicted = timeline.is_convicted(participant_index, log_index)
        check = Check.OFFENDER_CONVICTED if is_convicted else Check.CONVICTION_EVIDENCE
        require_fields(check, duties, is_convicted=is_convicted)
        self.check_assignment(duties.assignment, log_index)
        if duties.deltas:
            _check_attached_deltas(request, duties)
        self._check_open_slots(participant_index, duties, log_index)
        for task in duties.audits:
            self._check_audit_task(participant_index, task, log_index)
            _check_task_weights(task)
        for dispute in duties.disputes:
            # The load test may end during a dispute that began in its last round.
            if log_index < timeline.states[-1].final.open_index:
                self._check_dispute_outcome(dispute.header.body)
            _check_task_weights(dispute)

    def _find_assigned_attempt(
        self, assignment: Assignment | None, log_index: int
    ) -> RoundAttempt | None:
        open_attempts = self._timeline.states[log_index].open_attempts
        attempts = {(item.round_number, item.open_index): item for item in open_attempts}
        key = (assignment.round_number, assignment.open_index) if assignment else None
        if key not in attempts and (key or attempts):
            message = f"the assigned (round, open_index) is {key}, expected one of {[*attempts]}"
            raise ViolationError(Check.SINGLE_STATE, message)
        return attempts[key] if key else None

    def _check_open_slots(self, participant_index: int, duties: Duties, log_index: int) -> None:
        timeline, host_indexes = self._timeline, duties.open_slots
        attempt = self._find_assigned_attempt(duties.assignment, log_index)
        upper_slots = tuple(i for i in host_indexes if attempt and i in attempt.upper_hosts)
        listed_slots = duties.levels.upper_slots if duties.levels else ()
        require_equal(Check.SINGLE_STATE, "upper_slots", listed_slots, upper_slots)
        if not host_indexes and any(
            timeline.can_fill_slot(item, participant_index, participant_index, log_index)
            for item in timeline.states[log_index].open_attempts
        ):
            raise ViolationError(Check.HONEST_WORK_KEPT, "open_slots omits the host's own slot")
        for host in (*host_indexes, participant_index):
            can_fill = attempt and timeline.can_fill_slot(
                attempt, host, participant_index, log_index
            )
            if host in host_indexes and not can_fill:
                message = f"open_slots offers the slot of host {host}, which it cannot fill"
                raise ViolationError(Check.CONTRIBUTION_SET, message)
            if can_fill and host not in host_indexes:
                raise ViolationError(Check.HONEST_WORK_KEPT, "open_slots omits the host's own slot")

    def _check_dispute_outcome(self, header: Header) -> None:
        challengers = (index for item, index in self._timeline.challenge_indexes if item == header)
        if self._timeline.conviction_indexes.keys().isdisjoint(
            (header.executor_index, *challengers)
        ):
            message = f"the dispute of executor {header.executor_index} convicted nobody"
            raise ViolationError(Check.OFFENDER_CONVICTED, message)

    def _check_audit_task(self, auditor_index: int, task: AuditTask, log_index: int) -> None:
        header, slot = task.header.body, task.header.body.slot
        subject = f"the {task.reason} audit of host {slot.host_index} in round {slot.round_number}"
        if auditor_index in (slot.host_index, header.executor_index):
            raise ViolationError(Check.INDEPENDENT_AUDITOR, f"{subject} is its own work")
        member = self._timeline.members.get(auditor_index)
        if member is None or not member.is_auditor:
            raise ViolationError(Check.INDEPENDENT_AUDITOR, f"{subject} went to no auditor")
        if self._timeline.final_audit_indexes.get(header, NEVER) <= log_index:
            require_fields(Check.SINGLE_STATE, task, reason=AuditReason.BEST_EFFORT)
            if self._timeline.find_final_auditor(header, log_index) != auditor_index:
                message = f"{subject} is of final work, and auditor {auditor_index} is not drawn"
                raise ViolationError(Check.INDEPENDENT_AUDITOR, message)
            return
        accepted = self._timeline.find_contribution(task.contribution_id)
        if accepted is None or accepted.header != header or accepted.accept_index > log_index:
            raise ViolationError(Check.SINGLE_STATE, f"{subject} names no accepted contribution")
        if task.reason == AuditReason.SAMPLE and accepted.sample_index > log_index:
            raise ViolationError(Check.BEACON_DRAWS, f"the beacon did not draw {subject}")
        final_round = self._timeline.states[-1].final.round_number
        if task.reason not in _REQUIRED_REASONS or slot.round_number > final_round:
            return
        # A repeat lapses with the pass that a conviction voids. If the first audit was required,
        # its own task and the checks of finality still demand a pass.
        had_pass = any(pass_index <= log_index for pass_index, _ in accepted.passes)
        if task.reason == AuditReason.REPEAT and had_pass and not accepted.is_reexecuted:
            return
        attempt = self._timeline.attempts[slot.round_number][-1]
        if attempt.slots.get(slot.host_index) is accepted and not any(
            log_index < pass_index < attempt.final_index for pass_index, _ in accepted.passes
        ):
            raise ViolationError(Check.REQUIRED_AUDITS, f"{subject} had not passed at finality")


def _check_attached_deltas(request: PollRequest, duties: Duties) -> None:
    # The history holds the digest of each delta.
    digests, assignment = tuple(map(bytes, duties.deltas)), duties.assignment
    expected = assignment.stripe_deltas if assignment else ()
    require_equal(Check.IMMUTABLE_OBJECT, "the attached deltas' digests", digests, expected)
    require_fields(Check.SINGLE_STATE, assignment, parent_digest=request.held_weights_digest)


def _check_task_weights(task: AuditTask | DisputeTask) -> None:
    """On the weights of another lineage, an honest party would sign a wrong result."""
    digest = compute_merkle_root(task.stripe_weights)
    base_digest = task.header.body.slot.base_digest
    require_equal(Check.SINGLE_STATE, "the digest of a task's weights", digest, base_digest)
