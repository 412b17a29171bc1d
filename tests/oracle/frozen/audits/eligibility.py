"""Who may audit a contribution in a version 2 ledger, and when the referee must."""

from roundledger.protocol.identifiers import ParticipantIndex
from tests.oracle.frozen.audits.pardons import is_round_pardoned
from tests.oracle.frozen.audits.pool import (
    MIN_READY_DIVISOR,
    compute_takeover_ms,
    is_pool_absent,
    is_pool_depleted,
)
from tests.oracle.frozen.audits.state import Audit
from tests.oracle.frozen.state import Contribution, LedgerState


def may_audit(
    state: LedgerState, contribution: Contribution, auditor_index: ParticipantIndex
) -> bool:
    header, passed_indexes = contribution.signed_header.body, contribution.audits.auditor_indexes
    party_indexes = (header.slot.host_index, header.executor_index, *passed_indexes)
    for challenge in contribution.unconfirmed_challenges:
        # A pass contradicts the challengers, and only the referee can convict either side.
        if passed_indexes or challenge.challenger_index == auditor_index:
            return False
    # Certificates count none of its passes in such a round.
    if state.audits.pardons and is_round_pardoned(state, auditor_index, header.slot.round_number):
        return False
    participants = state.participants
    invite_key = participants[auditor_index].audits.invite_key
    return invite_key not in [participants[index].audits.invite_key for index in party_indexes]


def is_candidate(
    state: LedgerState, contribution: Contribution, auditor_index: ParticipantIndex
) -> bool:
    """Return whether a draw for `contribution` covers `auditor_index`.

    A duplicate excludes nobody, or being idle at the right time would change the odds.
    """
    audit = state.audits.find_audit(contribution.contribution_id)
    assignment = audit.assignments.get(auditor_index) if audit else None
    return (
        auditor_index in state.audits.pool.ready
        and not (assignment and assignment.is_counted)
        and may_audit(state, contribution, auditor_index)
    )


def needs_referee(state: LedgerState, audit: Audit) -> bool:
    """Return whether `audit` is required, and exclusions leave it no auditor that answers.

    If the auditors are absent, or all are late, audits wait first, to spare the referee.
    """
    if not audit.is_required or audit.has_current_assignment:
        return False
    contribution, pool = state.get_audited_contribution(audit), state.audits.pool
    if is_pool_absent(state):
        return True
    if is_pool_depleted(pool):
        # A lapsed key that may audit nothing gets no probe, so it cannot end the depletion.
        is_fleet_online = MIN_READY_DIVISOR * len(pool.online) >= max(1, pool.established_size)
        indexes = pool.online if is_fleet_online else state.active_auditors
        return not any(may_audit(state, contribution, index) for index in indexes)
    if any(is_candidate(state, contribution, index) for index in pool.ready):
        return False
    is_overdue = state.time_ms >= compute_takeover_ms(state, audit.last_assigned_ms)
    return is_overdue or not all(may_audit(state, contribution, index) for index in pool.ready)
