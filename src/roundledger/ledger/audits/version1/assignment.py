"""Who runs each audit.

The beacon ranks all auditors for each audit, and the first candidate in that ranking gets it.
Going on or off line can therefore forgo an audit, but cannot attract another.
"""

from collections.abc import Sequence, Set
from itertools import islice

from roundledger.ledger.audits.coverage import is_predictable
from roundledger.ledger.audits.pool import compute_takeover_ms
from roundledger.ledger.audits.state import Audit
from roundledger.ledger.audits.version1.offers import list_offers
from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.compilation import kernel
from roundledger.ledger.table.layout import MISSING, Arrays, Status
from roundledger.ledger.table.operations import add_assignment, change_status, find_assignment
from roundledger.ledger.table.views import REASON_CODES
from roundledger.protocol.digests import hash_values
from roundledger.protocol.entries import AuditCapacity
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)

# A Mersenne prime: an affine map modulo it is a random permutation.
_RANK_MODULUS = 2**61 - 1
# A ranking starts with this many random indexes. If most participants audit, one of those is a
# candidate, and the others need not be ranked.
_PROBE_COUNT = 16


def get_excluded_auditors(state: LedgerState, audit: Audit) -> set[ParticipantIndex]:
    contribution = state.get_audited_contribution(audit)
    excluded = {audit.host_index, audit.executor_index, *contribution.audits.auditor_indexes}
    if challenges := contribution.unconfirmed_challenges:
        if contribution.audits.auditor_indexes:
            # A pass contradicts the challengers, and only the referee can convict either side.
            return set(state.participants)
        excluded.update(challenge.challenger_index for challenge in challenges)
    return excluded


def needs_referee(
    state: LedgerState, audit: Audit, live_auditors: Set[ParticipantIndex], time_ms: int
) -> bool:
    """Return whether `audit` is required, and exclusions leave it no auditor that answers.

    If no auditor is live, or all are late, audits wait, since their work would overload a referee.
    """
    if not audit.is_required:
        return False
    unavailable = get_excluded_auditors(state, audit)
    if time_ms >= audit.deadline_ms and not live_auditors.isdisjoint(unavailable):
        unavailable.update(audit.assignees)
    return (live_auditors or state.active_auditors) <= unavailable


def list_referee_audits(state: LedgerState) -> list[Audit]:
    """Include those that have waited too long. The transition uses only `needs_referee`."""
    live_auditors, time_ms, offers = (
        state.audits.capacities.keys(),
        state.time_ms,
        list_offers(state),
    )
    return [
        audit
        for audit in offers.iterate_audits(offers.is_required)
        if needs_referee(state, audit, live_auditors, time_ms)
        or time_ms >= compute_audit_takeover_ms(state, audit)
    ]


def compute_audit_takeover_ms(state: LedgerState, audit: Audit) -> int:
    if not state.audits.capacities:
        return compute_takeover_ms(state)
    opened_ms = state.rounds[audit.round_number].opened_ms
    return compute_takeover_ms(state, max(opened_ms, audit.deadline_ms))


def list_due_audits(
    state: LedgerState,
    live_auditors: Set[ParticipantIndex],
    time_ms: int,
    max_count: int | None = None,
) -> list[Audit]:
    """Return the unassigned and overdue audits that another of `live_auditors` may run."""

    def is_due(audit: Audit) -> bool:
        return (
            # A screen can precede the round's first beacon value.
            state.rounds[audit.round_number].audits.draw_index > 0
            and not live_auditors <= {*get_excluded_auditors(state, audit), *audit.assignees[-1:]}
            and not needs_referee(state, audit, live_auditors, time_ms)
        )

    offers = list_offers(state)
    is_current = (offers.assignees != MISSING) & (time_ms < offers.deadlines_ms)
    is_current &= state.table.participants["is_active_auditor"][offers.assignees]
    return list(islice(filter(is_due, offers.iterate_audits(~is_current)), max_count))


def _rank_first(
    state: LedgerState, audit: Audit, pool: Set[ParticipantIndex], skipped: Set[ParticipantIndex]
) -> ParticipantIndex:
    """Return the member of `pool - skipped` that comes first in the ranking for `audit`."""
    round_ = state.rounds[audit.round_number]
    seed = hash_values(
        "assignment", state.run_id, round_.audits.beacon_value, audit.contribution_id
    )
    factor, offset = int.from_bytes(seed[:8]), int.from_bytes(seed[8:16])
    for probe_number in range(_PROBE_COUNT):
        index = (probe_number * factor + offset) % _RANK_MODULUS % round_.audits.probe_modulus
        if index in pool and index not in skipped:
            return ParticipantIndex(index)
    participants = state.participants
    return min(
        pool - skipped,
        key=lambda index: (participants[index].audits.rank_key * factor + offset) % _RANK_MODULUS,
    )


@kernel
def _offer_audit(table: Arrays, row: int, auditor: int, deadline_ms: int) -> None:
    """Make `auditor` the last assignee."""
    position = find_assignment(table, row, auditor, Status.OFFERED)
    if position == MISSING:
        add_assignment(table, row, auditor, Status.OFFERED).time_ms = deadline_ms
    else:
        change_status(table, row, position, Status.OFFERED).time_ms = deadline_ms


def _assign_audit(
    state: LedgerState, audit: Audit, preferred_auditors: Set[ParticipantIndex]
) -> ParticipantIndex:
    """Prefer auditors that have not had `audit`. Failing that, return it to the earliest one."""
    live_auditors, excluded = state.audits.capacities.keys(), get_excluded_auditors(state, audit)
    skipped = excluded.union(audit.assignees)
    pool = live_auditors if preferred_auditors <= skipped else preferred_auditors
    if pool <= skipped:
        auditor_index = next(index for index in audit.assignees if index in pool - excluded)
    else:
        auditor_index = _rank_first(state, audit, pool, skipped)
    table, deadline_ms = state.table, state.time_ms + state.policy.audit_timeout_ms
    table.reserve_assignments(1)
    _offer_audit(table.arrays, audit.row, table.participant_rows[auditor_index], deadline_ms)
    return auditor_index


def assign_audits(
    state: LedgerState, capacity_changes: Sequence[AuditCapacity], max_count: int | None
) -> None:
    capacities = state.audits.capacities
    for change in capacity_changes:
        if change.capacity and change.auditor_index in state.active_auditors:
            capacities[change.auditor_index] = change.capacity
        else:
            capacities.pop(change.auditor_index, None)
    balanced_audits = []
    for audit in list_due_audits(state, capacities.keys(), state.time_ms, max_count):
        reason = REASON_CODES[audit.reason]
        if not audit.assignees and is_predictable(state.table.arrays, audit.row, reason):
            balanced_audits.append(audit)
        else:
            _assign_audit(state, audit, capacities.keys())
    if not balanced_audits:
        return
    free_capacities = list_offers(state).count_free_capacities(capacities, counts_optional=False)
    for audit in balanced_audits:
        auditor_index = _assign_audit(state, audit, free_capacities.keys())
        free_capacities[auditor_index] -= 1
        if free_capacities[auditor_index] <= 0:
            del free_capacities[auditor_index]
