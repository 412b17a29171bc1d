"""The audits that the state asks of auditors and of the referee."""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from roundledger.ledger.audits import eligibility
from roundledger.ledger.audits.final_audits import iterate_referee_targets
from roundledger.ledger.audits.lifecycle import AUDIT_PRIORITIES
from roundledger.ledger.audits.state import Audit
from roundledger.ledger.audits.version1 import assignment
from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.layout import MISSING, ReasonCode, Status
from roundledger.ledger.table.storage import read_column
from roundledger.protocol.api.participation import AuditTask
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.draws import DrawAudits, DrawKind, Recheck
from roundledger.protocol.entries import AssignAudits, Command, RecordPasses, RevealBeacon, Tick
from roundledger.protocol.final_audits import FinalAuditTarget
from roundledger.protocol.identifiers import (
    ContributionId,
    ParticipantIndex,
)
from roundledger.protocol.probation import StartProbation

# A repeat follows all first audits and duplicates until its round is this old.
DEFERRED_ROUND_COUNT = 3
# From this age on, finality waits for it, so it precedes the first audits of later rounds.
OVERDUE_ROUND_COUNT = 5
_UNCOUNTED_REASONS = {
    DrawKind.DUPLICATE: AuditReason.DUPLICATE,
    DrawKind.SPARE: AuditReason.BEST_EFFORT,
}


def is_urgent(state: LedgerState, audit: Audit) -> bool:
    """Return whether hosts may train on the contribution without anybody having re-executed it."""
    return (
        audit.reason.is_first_audit
        and not state.get_audited_contribution(audit).audits.uncounted_indexes
    )


def rank_repeat(state: LedgerState, round_number: int) -> float:
    """Return the position of a repeat of `round_number` among the rounds of first audits."""
    is_overdue = round_number + OVERDUE_ROUND_COUNT <= state.last_opened_round
    return round_number if is_overdue else round_number + DEFERRED_ROUND_COUNT + 0.5


def _build_tasks(
    state: LedgerState, audits: Iterable[Audit], auditor_index: ParticipantIndex | None = None
) -> tuple[AuditTask, ...]:
    def build_task(audit: Audit) -> AuditTask:
        reason, signed_header = audit.reason, audit.signed_header
        if auditor_index is not None and (kind := audit.find_kind(auditor_index)):
            if reason.is_first_audit and not is_urgent(state, audit):
                is_counted = kind not in _UNCOUNTED_REASONS
                reason = AuditReason.REPEAT if is_counted else AuditReason.BEST_EFFORT
            else:
                reason = _UNCOUNTED_REASONS.get(kind, reason)
        stripe_weights = state.get_stripe_weights(signed_header.body)
        return AuditTask(audit.contribution_id, reason, signed_header, stripe_weights)

    def get_priority(task: AuditTask) -> tuple[int, float]:
        reason, round_number = task.reason, task.header.body.slot.round_number
        if reason is AuditReason.DUPLICATE:
            reason = AuditReason.SAMPLE  # The sort is stable, so a later draw cannot displace it.
        elif reason is AuditReason.REPEAT and state.rules.draws_at_acceptance:
            if round_number + DEFERRED_ROUND_COUNT > state.last_opened_round:
                return AUDIT_PRIORITIES[AuditReason.DUPLICATE], state.last_opened_round + 1
            return AUDIT_PRIORITIES[AuditReason.SAMPLE], rank_repeat(state, round_number)
        return AUDIT_PRIORITIES[reason], round_number

    return tuple(sorted(map(build_task, audits), key=get_priority))


def _build_final_task(item: FinalAuditTarget | Recheck) -> AuditTask:
    """A final round keeps no contribution ids, so only the header identifies the task."""
    return AuditTask(ContributionId(0), AuditReason.BEST_EFFORT, item.header, item.stripe_weights)


def get_audit_queues(state: LedgerState) -> Mapping[ParticipantIndex, Iterable[ContributionId]]:
    """Return the ids of each auditor's audits. The result is valid until the next entry."""
    if state.rules.draws_at_acceptance:
        return state.audits.queues
    queues = defaultdict(list)
    for audit in state.audits.iterate_audits():
        # An overdue audit is offered to all who ever had it, which needs no further entry.
        is_overdue = state.time_ms >= audit.deadline_ms
        for index in audit.assignees if is_overdue else audit.assignees[-1:]:
            if index in state.active_auditors:
                queues[index].append(audit.contribution_id)
    return queues


def list_audit_tasks(
    state: LedgerState,
    queues: Mapping[ParticipantIndex, Iterable[ContributionId]],
    auditor_index: ParticipantIndex,
) -> tuple[AuditTask, ...]:
    """Return the auditor's tasks in order of priority. `queues` is from `get_audit_queues`."""
    tasks: tuple[AuditTask, ...] = ()
    if ids := queues.get(auditor_index):
        tasks = _build_tasks(state, map(state.audits.get_audit, ids), auditor_index)
    for audit in state.audits.final_audits.values():
        if audit.auditor_index == auditor_index:
            tasks += (_build_final_task(audit.target),)
    return tasks


def group_audit_tasks(state: LedgerState) -> dict[int, tuple[AuditTask, ...]]:
    queues = get_audit_queues(state)
    final_indexes = (audit.auditor_index for audit in state.audits.final_audits.values())
    indexes = (index for index in (*queues, *final_indexes) if index is not None)
    return {index: list_audit_tasks(state, queues, index) for index in indexes}


def list_tasked_auditors(state: LedgerState, command: Command) -> list[ParticipantIndex]:
    """Return the keys whose tasks or probation `command` has just changed."""
    audits = state.audits.iterate_audits()
    match command:
        case DrawAudits():
            return [index for draw in command.draws for index in draw.auditor_indexes]
        case RecordPasses(passes) if state.rules.draws_at_acceptance:
            # A duplicate's pass lowers the priority of the drawn auditor's task.
            table = state.table
            rows = table.find_rows(read_column(passes, "body.contribution_id"))
            rows = rows[rows != MISSING]
            rows = rows[table.contributions["audit_reason"][rows] <= ReasonCode.SCREEN.value]
            if not len(rows):
                return []
            return table.list_indexes(table.list_assignments(rows, Status.ASSIGNED)[1]["auditor"])
        case RevealBeacon():
            drawn = (i for i in state.audits.final_audits.values() if i.drawn_ms == state.time_ms)
            return [audit.auditor_index for audit in drawn if audit.auditor_index is not None]
        case StartProbation(target):
            return [target.participant_index]
        case AssignAudits():
            deadline_ms = state.time_ms + state.policy.audit_timeout_ms
            return [audit.assignees[-1] for audit in audits if audit.deadline_ms == deadline_ms]
        case Tick() if not state.rules.draws_at_acceptance:
            overdue = (audit for audit in audits if state.time_ms >= audit.deadline_ms)
            return [index for audit in overdue for index in audit.assignees[:-1]]
        case _:
            return []


def list_referee_audits(state: LedgerState) -> tuple[AuditTask, ...]:
    """Return the referee's tasks in order of priority. Those of final rounds are best-effort."""
    audits = state.audits
    if not state.rules.draws_at_acceptance:
        return _build_tasks(state, assignment.list_referee_audits(state))
    ids = state.table.list_ids(eligibility.list_referee_rows(state))
    tasks = _build_tasks(state, map(audits.get_audit, ids))
    return (
        tasks
        + tuple(map(_build_final_task, audits.rechecks))
        + tuple(map(_build_final_task, iterate_referee_targets(state)))
    )
