"""The audits that the state asks of auditors and of the referee."""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from roundledger.ledger.audits import eligibility
from roundledger.ledger.audits.final_audits import iterate_referee_targets
from roundledger.ledger.audits.lifecycle import AUDIT_PRIORITIES
from roundledger.ledger.audits.version1 import assignment
from roundledger.ledger.audits.version1.offers import list_offers
from roundledger.ledger.state import LedgerState, Round
from roundledger.ledger.table.layout import MISSING, KindCode, ReasonCode, RowSet, Status
from roundledger.ledger.table.storage import Table, read_column
from roundledger.ledger.table.views import REASONS
from roundledger.protocol.api.participation import AuditTask
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.draws import DrawAudits, Recheck
from roundledger.protocol.encoding import decode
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
# Repeats with their own weights can fill a fleet's idle time for many rounds. They follow all first
# audits until their round is overdue, and has only this percentage of its audits left.
LAST_AUDIT_PERCENT = 12
_UNCOUNTED_REASONS = {
    KindCode.DUPLICATE.value: AuditReason.DUPLICATE,
    KindCode.SPARE.value: AuditReason.BEST_EFFORT,
}
_ASSIGNED, _UNCOUNTED = Status.ASSIGNED.value, Status.UNCOUNTED.value


def awaits_last_audits(state: LedgerState, round_: Round, max_percent: int) -> bool:
    """Return whether `round_` is overdue, with at most `max_percent` of its audits pending."""
    pending_count = round_.audits.count_members(RowSet.REQUIRED)
    return (
        round_.round_number + OVERDUE_ROUND_COUNT <= state.last_opened_round
        and 100 * pending_count <= max_percent * round_.contribution_count
    )


def rank_repeat(state: LedgerState, round_: Round, has_pass: bool) -> float:
    """Return the position of an audit that is not the first execution among those that are.

    Those rank as their round numbers. `has_pass` is false if only a duplicate has passed.
    """
    number = round_.round_number
    if has_pass and state.audits.pool.repeat_weights:
        is_overdue = awaits_last_audits(state, round_, LAST_AUDIT_PERCENT)
        return number if is_overdue else number + state.policy.history_bound + DEFERRED_ROUND_COUNT
    is_overdue = number + OVERDUE_ROUND_COUNT <= state.last_opened_round
    return number if is_overdue else number + DEFERRED_ROUND_COUNT + 0.5


def _find_task_reason(table: Table, row: int, auditor: int | None) -> AuditReason:
    """A first audit is less urgent once a duplicate's auditor has re-executed the contribution."""
    columns, assignments, kind, is_answered = table.columns, table.assignment_columns, 0, False
    statuses = assignments["status"]
    for position in range(columns["start"][row], columns["stop"][row]):
        is_answered |= statuses[position] == _UNCOUNTED
        if statuses[position] == _ASSIGNED and assignments["auditor"][position] == auditor:
            kind = assignments["kind"][position]
    reason = REASONS[int(columns["audit_reason"][row])]
    if kind and is_answered and reason.is_first_audit:
        return AuditReason.BEST_EFFORT if kind in _UNCOUNTED_REASONS else AuditReason.REPEAT
    return _UNCOUNTED_REASONS.get(kind, reason)


def _build_tasks(
    state: LedgerState, ids: Iterable[ContributionId], auditor_index: ParticipantIndex | None = None
) -> tuple[AuditTask, ...]:
    table = state.table
    auditor = None if auditor_index is None else table.participant_rows.get(auditor_index)

    def build_task(key: ContributionId) -> AuditTask:
        header = decode(table.get_encoded_header(row := key - table.first_id), SignedHeader)
        reason = _find_task_reason(table, row, auditor)
        return AuditTask(key, reason, header, state.get_stripe_weights(header.body))

    def get_priority(task: AuditTask) -> tuple[int, float]:
        reason, round_number = task.reason, task.header.body.slot.round_number
        if reason is AuditReason.DUPLICATE:
            reason = AuditReason.SAMPLE  # The sort is stable, so a later draw cannot displace it.
        elif reason is AuditReason.REPEAT and state.rules.draws_at_acceptance:
            has_pass = bool(table.columns["pass_count"][task.contribution_id - table.first_id])
            rank = rank_repeat(state, state.rounds[round_number], has_pass)
            is_deferred = rank > state.last_opened_round + 1
            reason = AuditReason.DUPLICATE if is_deferred else AuditReason.SAMPLE
            return AUDIT_PRIORITIES[reason], rank
        return AUDIT_PRIORITIES[reason], round_number

    tasks = tuple(map(build_task, ids))
    return tuple(sorted(tasks, key=get_priority)) if len(tasks) > 1 else tasks


def _build_final_task(item: FinalAuditTarget | Recheck) -> AuditTask:
    """A final round keeps no contribution ids, so only the header identifies the task."""
    return AuditTask(ContributionId(0), AuditReason.BEST_EFFORT, item.header, item.stripe_weights)


def get_audit_queues(state: LedgerState) -> Mapping[ParticipantIndex, Iterable[ContributionId]]:
    """Return the ids of each auditor's audits. The result is valid until the next entry."""
    if state.rules.draws_at_acceptance:
        return state.audits.queues
    queues, table, offers = defaultdict(list), state.table, list_offers(state)
    offsets, items = table.list_assignments(offers.rows, Status.OFFERED)
    # An overdue audit is offered to all who ever had it, which needs no further entry.
    is_offered = state.time_ms >= offers.deadlines_ms[offsets]
    is_offered |= items["auditor"] == offers.assignees[offsets]
    is_offered &= table.participants["is_active_auditor"][items["auditor"]]
    ids = table.list_ids(offers.rows[offsets[is_offered]])
    for index, key in zip(table.list_indexes(items["auditor"][is_offered]), ids, strict=True):
        queues[index].append(key)
    return queues


def list_audit_tasks(
    state: LedgerState,
    queues: Mapping[ParticipantIndex, Iterable[ContributionId]],
    auditor_index: ParticipantIndex,
) -> tuple[AuditTask, ...]:
    """Return the auditor's tasks in order of priority. `queues` is from `get_audit_queues`."""
    tasks: tuple[AuditTask, ...] = ()
    if ids := queues.get(auditor_index):
        tasks = _build_tasks(state, ids, auditor_index)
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
            offers, deadline_ms = list_offers(state), state.time_ms + state.policy.audit_timeout_ms
            return offers.list_assignees(offers.deadlines_ms == deadline_ms)
        case Tick() if not state.rules.draws_at_acceptance:
            offers = list_offers(state)
            overdue = offers.iterate_audits(state.time_ms >= offers.deadlines_ms)
            return [index for audit in overdue for index in audit.assignees[:-1]]
        case _:
            return []


def list_referee_audits(state: LedgerState) -> tuple[AuditTask, ...]:
    """Return the referee's tasks in order of priority. Those of final rounds are best-effort."""
    audits = state.audits
    if not state.rules.draws_at_acceptance:
        return _build_tasks(
            state, (i.contribution_id for i in assignment.list_referee_audits(state))
        )
    ids = state.table.list_ids(eligibility.list_referee_rows(state))
    tasks = _build_tasks(state, ids)
    return (
        tasks
        + tuple(map(_build_final_task, audits.rechecks))
        + tuple(map(_build_final_task, iterate_referee_targets(state)))
    )
