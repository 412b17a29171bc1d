"""Applies the logged results of the draws of a version 2 ledger, and its timeouts and reveals."""

from roundledger.protocol.audits import AuditReason
from roundledger.protocol.draws import (
    UNCOUNTED_KINDS,
    AuditTimeout,
    Draw,
    DrawAudits,
    DrawKind,
    RepeatDraw,
    Target,
    UpdateAuditors,
)
from roundledger.protocol.identifiers import ParticipantIndex
from tests.oracle.frozen.audits import pool as auditor_pool
from tests.oracle.frozen.audits.coverage import draw_blocks, is_predictable
from tests.oracle.frozen.audits.draw_generator import compute_input_checksum
from tests.oracle.frozen.audits.eligibility import is_candidate, may_audit
from tests.oracle.frozen.audits.lifecycle import (
    PHASE_RULES,
    is_fully_audited,
    refresh_audit,
    select_contribution,
    withdraw_assignment,
)
from tests.oracle.frozen.audits.state import Audit, AuditAssignment, AuditPhase
from tests.oracle.frozen.state import Contribution, LedgerState, RejectedCommandError, Round

# The first timeout of an audit without a pass draws this many replacements. Two passes end it.
FIRST_REPLACEMENT_COUNT = 3


def find_target(state: LedgerState, target: Target) -> Contribution | None:
    """Return None if a rollback or a finalization dropped it after the leader had chosen it."""
    if (round_ := state.rounds.get(target.round_number)) is None:
        return None
    contribution = round_.find_contribution(target.host_index)
    if contribution and contribution.contribution_id == target.contribution_id:
        return contribution
    return round_.abandoned.get(target.contribution_id)


def find_draw_target(state: LedgerState, draw: Draw | RepeatDraw) -> Contribution | None:
    """Return None if the leader drew from other facts: stale ones, or damaged ones."""
    if isinstance(draw, Draw):
        target = find_target(state, draw)
    else:
        audit = state.audits.undrawn_repeats.get(draw.contribution_id)
        target = state.get_audited_contribution(audit) if audit else None
    return (
        target if target and compute_input_checksum(state, target) == draw.input_checksum else None
    )


def check_draw_inputs(state: LedgerState, command: DrawAudits) -> None:
    if command.pool_version != (version := state.audits.pool.version):
        raise RejectedCommandError(
            f"pool_version={command.pool_version} is not the current {version}"
        )
    if command.input_digest != auditor_pool.hash_draw_inputs(state):
        raise RejectedCommandError("input_digest does not match the state")


def start_audit(state: LedgerState, round_: Round, contribution: Contribution) -> None:
    header, header_counts = contribution.signed_header.body, round_.audits.header_counts
    host_index, executor = header.slot.host_index, state.participants[header.executor_index].audits
    contribution.audits.header_count = header_counts.get(host_index, 0)
    header_counts[host_index] = contribution.audits.header_count + 1
    if executor.probation_count or state.audits.is_on_probation(header.executor_index):
        executor.probation_count = max(0, executor.probation_count - 1)
        contribution.audits.needs_repeat = True
    if contribution.audits.needs_repeat or is_fully_audited(state, round_):
        select_contribution(state, round_, host_index, AuditReason.SAMPLE)
    else:
        round_.audits.undrawn_hosts[host_index] = None


def refresh_sample(round_: Round) -> None:
    if needs_seal_sample(round_):
        reasons = (item.audits.reason for item in round_.iterate_contributions())
        round_.audits.is_sample_drawn = (
            AuditReason.SAMPLE in reasons or not round_.contribution_count
        )


def needs_seal_sample(round_: Round) -> bool:
    return round_.is_sealed and not (round_.audits.is_sample_drawn or round_.audits.undrawn_hosts)


def can_assign(
    state: LedgerState, contribution: Contribution, kind: DrawKind, auditor_index: ParticipantIndex
) -> bool:
    key, facts = contribution.contribution_id, contribution.audits
    if kind not in UNCOUNTED_KINDS:
        return (
            key in state.audits.unassigned_ids
            and is_candidate(state, contribution, auditor_index)
            and not auditor_pool.is_pool_depleted(state.audits.pool)
            and (kind is not DrawKind.BALANCED or can_balance(state, contribution, facts.reason))
        )
    return (
        kind in PHASE_RULES[facts.phase].kept_kinds
        and auditor_index in state.audits.pool.online
        and key not in state.audits.get_queue(auditor_index)
        and auditor_index not in facts.uncounted_indexes
        and may_audit(state, contribution, auditor_index)
    )


def can_balance(state: LedgerState, contribution: Contribution, reason: AuditReason | None) -> bool:
    return not contribution.audits.attempt and is_predictable(state, contribution, reason)


def _apply_draw(state: LedgerState, draw: Draw) -> None:
    audits, key = state.audits, draw.contribution_id
    if (contribution := find_draw_target(state, draw)) is None:
        return
    indexes = [i for i in draw.auditor_indexes if can_assign(state, contribution, draw.kind, i)]
    if not indexes:
        return
    if not audits.has_audit(key):
        audits.add_audit(Audit(key, contribution.signed_header, AuditReason.BEST_EFFORT))
    audit, allocated_counts = audits.get_audit(key), audits.pool.allocated_counts
    forces_repeat = draw.kind is DrawKind.REPLACEMENT or auditor_pool.is_pool_short(audits.pool)
    for index in indexes:
        audit.assignments[index] = AuditAssignment(draw.kind, state.time_ms, forces_repeat)
        audits.enqueue_audit(index, key)
    if draw.kind not in UNCOUNTED_KINDS:
        contribution.audits.attempt += 1
        audit.replacement_count = 0
        del audits.unassigned_ids[key]
        for index in indexes if audit.is_required and draw.kind is not DrawKind.BALANCED else ():
            allocated_counts[index] = allocated_counts.get(index, 0) + 1


def apply_draws(state: LedgerState, command: DrawAudits) -> None:
    audits = state.audits
    check_draw_inputs(state, command)
    for round_ in state.rounds.values():
        for host_index in list(round_.audits.undrawn_hosts):
            undrawn = round_.get_contribution(host_index)
            if undrawn.contribution_id < command.next_undrawn_id:
                del round_.audits.undrawn_hosts[host_index]
                if undrawn.audits.reason is None:
                    round_.audits.unselected_hosts[host_index] = None
    for selection in command.selections:
        if contribution := find_target(state, selection):
            round_ = state.rounds[selection.round_number]
            if round_.find_contribution(selection.host_index) is contribution:
                select_contribution(state, round_, selection.host_index, selection.reason)
    for round_ in state.rounds.values():
        refresh_sample(round_)
    for repeat in command.repeats:
        if contribution := find_draw_target(state, repeat):
            contribution.audits.needs_repeat = repeat.is_repeated
            refresh_audit(state, contribution)
    if command.block_seed:
        audits.block_draw_count += 1
        draw_blocks(state, command.block_seed)
    for draw in command.draws:
        _apply_draw(state, draw)


def _apply_timeout(state: LedgerState, timeout: AuditTimeout) -> None:
    audit = state.audits.find_audit(timeout.contribution_id)
    start_ms = state.time_ms - state.policy.audit_timeout_ms
    assignment = audit.assignments.get(timeout.auditor_index) if audit else None
    if not (audit and audit.is_required and assignment and assignment.is_counted):
        return
    if assignment.is_expired or assignment.assigned_ms > start_ms:
        return
    contribution = state.get_audited_contribution(audit)
    is_first = contribution.audits.phase is AuditPhase.PENDING and not any(
        item.is_expired for item in audit.assignments.values()
    )
    audit.replacement_count += FIRST_REPLACEMENT_COUNT if is_first else 1
    assignment.is_expired = True
    refresh_audit(state, contribution)
    if timeout.is_lapse:
        state.audits.pool.lapsed[timeout.auditor_index] = False


def update_auditors(state: LedgerState, command: UpdateAuditors) -> None:
    for timeout in command.timeouts:
        _apply_timeout(state, timeout)
    state.audits.pool.next_weights |= {
        item.auditor_index: item.weight
        for item in command.weights
        if item.auditor_index in state.active_auditors
    }
    auditor_pool.change_members(state, command.online, command.offline)


def remove_auditor(state: LedgerState, auditor_index: ParticipantIndex) -> None:
    """Take a revoked or convicted key out of the pool, and have its audits drawn again."""
    for contribution_id in list(state.audits.get_queue(auditor_index)):
        audit = state.audits.get_audit(contribution_id)
        withdraw_assignment(state, audit, auditor_index)
        refresh_audit(state, state.get_audited_contribution(audit))
    auditor_pool.change_members(state, (), (auditor_index,))
