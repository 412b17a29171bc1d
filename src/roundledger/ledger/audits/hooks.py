"""Everything that the other rules of the ledger tell the audits, or ask of them."""

from collections.abc import Sequence
from operator import attrgetter

import numpy as np

from roundledger.ledger.audits import draws, final_audits, pool, timeouts
from roundledger.ledger.audits.allocation import build_allocation
from roundledger.ledger.audits.coverage import extend_coverages, is_covered
from roundledger.ledger.audits.lifecycle import (
    BACKLOG_REASONS,
    discard_audits,
    refresh_contribution,
)
from roundledger.ledger.audits.pardons import record_unpardoned_header
from roundledger.ledger.audits.passes import void_convicted_passes
from roundledger.ledger.audits.probation import exhaust_violated_probations, find_inherited_count
from roundledger.ledger.audits.standing import find_standing_blocker
from roundledger.ledger.audits.state import RoundAudits
from roundledger.ledger.audits.trials import has_passed_trial
from roundledger.ledger.state import Contribution, LedgerState, Round
from roundledger.ledger.table.layout import (
    MISSING,
    AuditPhase,
    Integers,
    Location,
    ReasonCode,
    RowSet,
)
from roundledger.ledger.table.operations import set_memberships
from roundledger.ledger.table.views import ParticipantAudits, get_contribution, list_contributions
from roundledger.protocol.api.reads import Blocker
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.enrollment import Invite
from roundledger.protocol.identifiers import (
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.manifest import MILLION, AuditPolicy, Coverage


def create_participant_audits(
    state: LedgerState, index: ParticipantIndex, invite: Invite
) -> ParticipantAudits:
    table = state.table
    facts = ParticipantAudits(table, table.add_participant(index))
    facts.rank_key = int.from_bytes(hash_values("rank", state.run_id, index)[:7])
    facts.probation_count, facts.answer_ms = find_inherited_count(state, index), None
    facts.invite_key = invite.invite_key
    return facts


def record_role_change(state: LedgerState, participant_index: ParticipantIndex) -> None:
    """Call after each change of a key's roles, conviction, pardons or probation."""
    audits, index, columns = state.audits, participant_index, state.table.participant_columns
    row, pardons = state.table.participant_rows[index], audits.pardons.get(index)
    columns["is_convicted"][row] = index in state.convictions
    columns["is_active_auditor"][row] = index in state.active_auditors
    columns["is_on_probation"][row] = audits.is_on_probation(index)
    columns["last_pardoned_round"][row] = pardons[-1].last_round if pardons else 0
    if index not in state.active_auditors:
        audits.capacities.pop(index, None)
        if state.rules.draws_at_acceptance and state.participants[index].is_auditor:
            timeouts.remove_auditor(state, index)


def amend_policy(state: LedgerState, policy: AuditPolicy) -> None:
    state.audits.policy = policy


def replace_beacon(state: LedgerState, commitment: Digest) -> None:
    state.audits.beacon_commitment = state.audits.beacon_value = commitment
    state.audits.beacon_position, state.audits.revealed_round = 0, state.final_round
    state.audits.derivation = None
    pool.invalidate_draws(state)


def _adopt_policy(state: LedgerState, audits: RoundAudits) -> None:
    audits.policy = policy = pool.build_round_policy(state)
    columns, row = audits.rows.locate_row()
    columns["is_fully_audited"][row] = policy.sample_ppm == MILLION
    columns["has_repeats"][row] = policy.repeat_ppm > 0
    columns["covers_own_slots"][row] = policy.coverage is Coverage.LATEST


def create_round_audits(state: LedgerState, round_number: RoundNumber) -> RoundAudits:
    """Call once, when `round_number` first opens."""
    audits = RoundAudits(state.table.add_round(round_number), state.audits.policy)
    _adopt_policy(state, audits)
    if state.rules.draws_at_acceptance:
        pool.count_online_round(state)
        if older := state.rounds.get(RoundNumber(round_number - 2)):
            older.audits.allocation = None
        previous = state.rounds.get(RoundNumber(round_number - 1))
        audits.allocation = build_allocation(
            state, previous.audits.allocation if previous else None
        )
    return audits


def record_acceptances(state: LedgerState, headers: Sequence[SignedHeader]) -> None:
    """Call after `headers` have filled their slots, and have become the table's last rows."""
    table = state.table
    rows = np.arange(table.row_count - len(headers), table.row_count)
    added = table.contributions[rows[0] :]
    added["phase"], added["block_audit_id"] = AuditPhase.UNSELECTED.value, MISSING
    added["audit_reason"] = ReasonCode.BEST_EFFORT.value
    if disputed := {dispute.header for dispute in state.disputes}:
        added["is_disputed"] = [item.body in disputed for item in headers]
    if state.rules.draws_at_acceptance:
        if any(round_.audits.removal_counts for round_ in state.open_rounds):
            added["header_count"] = [
                state.rounds[slot.round_number].audits.removal_counts.get(slot.host_index, 0)
                for slot in map(attrgetter("body.slot"), headers)
            ]
        draws.start_audits(table.arrays, rows, state.time_ms)
    for row, item in enumerate(headers if state.audits.pardons else (), rows.item(0)):
        if item.body.executor_index in state.audits.pardons:
            record_unpardoned_header(state, item.body)
            if has_passed_trial(state, item):
                record_referee_pass(state, get_contribution(table, row))


def record_removals(state: LedgerState, round_: Round, rows: Integers) -> None:
    """Call after these contributions have left their slots. A drawn audit survives that."""
    table, items, counts = (
        state.table,
        state.table.contributions.take(rows),
        round_.audits.removal_counts,
    )
    for host_index in table.list_indexes(items["host"]):
        counts[host_index] = counts.get(host_index, 0) + 1
    is_struck = items["strike_index"] != 0
    is_kept = (items["reason"] != 0) | np.isin(rows + table.first_id, list(table.challenges))
    discard_audits(table.arrays, rows[~(is_struck | is_kept)])
    if state.rules.limits_pardons:
        is_kept |= items["executor"] != items["host"]  # See `list_replayable_records`.
    locations, abandoned = table.contributions["location"], rows[is_kept & ~is_struck]
    locations[rows] = np.where(is_struck, Location.STRUCK.value, Location.NONE.value)
    locations[abandoned] = Location.ABANDONED.value
    kept = rows[is_kept | is_struck]
    kept_hosts = table.list_indexes(table.contributions["host"][kept])
    for host_index, contribution_id in zip(kept_hosts, table.list_ids(kept), strict=True):
        round_.removed_ids.setdefault(host_index, []).append(contribution_id)
    for contribution in list_contributions(round_.audits.rows, abandoned):
        round_.abandoned[contribution.contribution_id] = contribution
    for contribution in list_contributions(round_.audits.rows, rows[is_struck]):
        refresh_contribution(state, contribution)
    for row_set in RowSet.UNDRAWN_SAMPLE, RowSet.UNSELECTED:
        set_memberships(table.arrays, row_set.value, rows, False)
    pool.invalidate_draws(state)


def record_removal(state: LedgerState, round_: Round, contribution: Contribution) -> None:
    record_removals(state, round_, contribution.row_array)


def record_seal(state: LedgerState, round_: Round) -> None:
    if state.rules.draws_at_acceptance:
        draws.refresh_sample(round_)
    else:
        _adopt_policy(state, round_.audits)
    round_.audits.is_screened = not (
        round_.audits.policy.screen_count and round_.contribution_count
    )


def record_voided_seal(round_: Round) -> None:
    round_.audits.is_sample_drawn = False
    if round_.audits.draw_index:  # A version 1 round ranks them again at its next seal.
        rows = round_.audits.list_members(RowSet.UNSELECTED)
        set_memberships(round_.table.arrays, RowSet.UNSELECTED.value, rows, False)


def record_convictions(state: LedgerState) -> None:
    """Remove convicted auditors' passes from non-final rounds, with the coverage they gave."""
    exhaust_violated_probations(state)
    final_audits.queue_convicted_work(state)
    final_audits.withdraw_final_audits(state)
    pool.invalidate_draws(state)
    participants = state.table.participants
    participants["covered_indexes"] = participants["final_covered_indexes"]
    for round_ in state.rounds.values():
        void_convicted_passes(state.table.arrays, round_.list_audited_rows(), state.time_ms)


def record_dispute_change(state: LedgerState, contribution: Contribution) -> None:
    """Call after a dispute about `contribution` has opened, and after each verdict on it."""
    pool.invalidate_draws(state)
    refresh_contribution(state, contribution)


def record_referee_pass(state: LedgerState, contribution: Contribution) -> None:
    """The referee re-executed `contribution` and obtained the result in its header."""
    contribution.audits.is_passed_by_referee = True
    extend_coverages(state.table.arrays, contribution.row_array, False)
    refresh_contribution(state, contribution)


def list_liable_auditors(
    state: LedgerState, contribution: Contribution
) -> tuple[ParticipantIndex, ...]:
    """Return the auditors to convict if `contribution` proves false."""
    facts = contribution.audits
    voided_indexes = facts.voided_indexes if state.rules.keeps_liable_passes else ()
    return facts.auditor_indexes + facts.uncounted_indexes + voided_indexes


def has_pending_audit(state: LedgerState, contribution: Contribution) -> bool:
    return state.audits.has_audit(contribution.contribution_id)


def is_assigned(
    state: LedgerState, contribution: Contribution, auditor_index: ParticipantIndex
) -> bool:
    audit = state.audits.find_audit(contribution.contribution_id)
    return audit is not None and audit.is_assigned_to(auditor_index)


def count_backlog_rounds(state: LedgerState) -> int:
    """Count the rounds whose sample or screen audits are unfinished."""
    undrawn = {
        round_.round_number
        for round_ in state.rounds.values()
        if round_.is_sealed and not (round_.audits.is_sample_drawn and round_.audits.is_screened)
    }
    pending = {
        number
        for number, round_ in state.rounds.items()
        if round_.audits.count_members(RowSet.BACKLOG)
    }
    # A challenge hands the audit to the referee, who has yet to finish it.
    disputed = {
        dispute.header.slot.round_number
        for dispute in state.disputes
        if (contribution := state.find_contribution(dispute.header))
        and contribution.audits.reason in BACKLOG_REASONS
        and not contribution.is_reexecuted
        and not (state.rules.draws_at_acceptance and contribution.audits.has_voided_pass)
    }
    return len(undrawn | pending | disputed)


def find_audit_blocker(state: LedgerState, round_: Round, is_window_open: bool) -> Blocker | None:
    """Return why audits keep the committed `round_` from becoming final, if they do."""
    number = round_.round_number
    if not round_.audits.is_sample_drawn:
        return Blocker("sample", f"the sample of round {number} is not drawn")
    if not round_.audits.is_screened:
        return Blocker("screens", f"round {number} is not screened")
    if pending_count := round_.audits.count_members(RowSet.REQUIRED):
        return Blocker("audits", f"round {number} has {pending_count} required audits pending")
    if is_window_open:
        return None
    if not is_covered(state, round_):
        return Blocker("coverage", f"executors of round {number} await a coverage audit")
    if round_.audits.count_members(RowSet.UNDRAWN_REPEAT):
        return Blocker("repeats", f"the repeats of round {number} are not drawn")
    if not state.rules.draws_at_acceptance:
        return None  # The leader applies `find_standing_blocker` itself.
    if blocker := find_standing_blocker(state, round_):
        return blocker
    if state.audits.revealed_round < number:
        return Blocker("reveal", f"the secret of round {number} is not revealed")
    return None
