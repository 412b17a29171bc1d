"""The life of a round: open, accept, seal, commit, finalize.

A round that a rollback abandoned passes through the same functions again.
"""

from collections.abc import Sequence
from operator import attrgetter

from roundledger.ledger.admission import Admission, judge_header
from roundledger.ledger.amendments import names_slot_level
from roundledger.ledger.audits import hooks as audit_hooks
from roundledger.ledger.audits.finalization import list_final_contributions, record_finalization
from roundledger.ledger.bases import build_head_base, find_abandoned_base, list_retained_commits
from roundledger.ledger.conditions import (
    find_finality_blocker,
    find_open_blocker,
    find_seal_blocker,
    reject_if_blocked,
)
from roundledger.ledger.levels import build_upper_level
from roundledger.ledger.lifecycle import RoundEvent, advance_phase
from roundledger.ledger.state import (
    LedgerState,
    RejectedCommandError,
    Round,
)
from roundledger.ledger.table.layout import Location
from roundledger.ledger.table.storage import join_digests, read_column
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.contributions import SignedHeader, hash_header
from roundledger.protocol.encoding import encode
from roundledger.protocol.entries import Appointment
from roundledger.protocol.history import CommittedRound, FinalRound
from roundledger.protocol.identifiers import (
    LogIndex,
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.losses import RoundLoss

# A round that opens within this share of its length after the last deadline keeps the cadence.
CADENCE_TOLERANCE_PERCENT = 10


def open_round(state: LedgerState, round_number: RoundNumber) -> None:
    if round_number != state.head_round + 1:
        raise RejectedCommandError(f"round {round_number} does not follow {state.head_round}")
    reject_if_blocked(find_open_blocker(state))
    base = build_head_base(state)
    round_ms, delay_ms = state.policy.round_ms, state.time_ms - state.last_deadline_ms
    keeps_cadence = (
        round_number > max(1, state.last_opened_round)
        and 0 <= 100 * delay_ms <= CADENCE_TOLERANCE_PERCENT * round_ms
    )
    state.last_deadline_ms = round_ms + (state.last_deadline_ms if keeps_cadence else state.time_ms)

    if round_number not in state.rounds:
        upper_level = build_upper_level(state, round_number)
        audits = audit_hooks.create_round_audits(state, round_number)
        state.rounds[round_number] = Round(round_number, audits, base, upper_level)
        state.rounds[round_number].window_ms = state.policy.window_ms
    round_ = state.rounds[round_number]
    advance_phase(round_, RoundEvent.OPEN)
    if round_.base_digest != base.digest:
        if len(rows := round_.list_rows()):
            round_.filled_slots.clear()
            audit_hooks.record_removals(state, round_, rows)
        if state.rules.drops_appointments_with_base:
            round_.substitutions.clear()
    round_.base, round_.open_index = base, state.log_index
    round_.opened_ms, round_.deadline_ms = state.time_ms, state.last_deadline_ms
    round_.stripe_weights[base.digest] = base.stripe_weights


def _add_rows(state: LedgerState, signed_headers: Sequence[SignedHeader]) -> None:
    table, headers = state.table, [item.body for item in signed_headers]
    added = table.add_contributions(state.log_index, list(map(encode, signed_headers)))
    added["round_number"] = read_column(headers, "slot.round_number")
    added["host"] = table.find_participants(map(attrgetter("slot.host_index"), headers))
    added["executor"] = table.find_participants(map(attrgetter("executor_index"), headers))
    added["header_digest"] = join_digests(hash_header(state.run_id, item) for item in headers)
    added["location"], added["work_factor"] = Location.SLOT.value, 1
    if any(round_.upper_level for round_ in state.open_rounds):
        added["work_factor"] = [
            state.rounds[item.slot.round_number].get_work_factor(item.slot.host_index)
            for item in headers
        ]


def accept_headers(state: LedgerState, headers: Sequence[SignedHeader]) -> None:
    admissible = [i for i in headers if judge_header(state, i.body) is Admission.ADMISSIBLE]
    accepted: list[SignedHeader] = []
    for signed_header in admissible:
        header = signed_header.body
        round_, host_index = state.rounds[header.slot.round_number], header.slot.host_index
        if host_index in round_.filled_slots or not names_slot_level(state, signed_header):
            continue
        round_.filled_slots[host_index] = state.next_contribution_id
        state.next_contribution_id += 1  # type: ignore[assignment]
        round_.host_indexes.add(host_index)
        if header.executor_index != host_index:
            round_.substitute_indexes.add(header.executor_index)
        # New work gets a full window.
        round_.window_start_ms = None
        accepted.append(signed_header)
    if accepted:
        _add_rows(state, accepted)
        audit_hooks.record_acceptances(state, accepted)


def can_substitute(
    state: LedgerState, round_: Round, host_index: ParticipantIndex, candidate: ParticipantIndex
) -> bool:
    return (
        candidate != host_index
        and (candidate in state.active_hosts or candidate in state.active_auditors)
        and candidate not in round_.substitutions.get(host_index, ())
    )


def appoint_substitutes(
    state: LedgerState, open_index: LogIndex, appointments: Sequence[Appointment]
) -> None:
    round_ = state.get_open_round(open_index)
    unfilled_hosts = set(round_.list_unfilled_hosts())
    for appointment in appointments:
        host_index, substitute_index = appointment.host_index, appointment.substitute_index
        if host_index in unfilled_hosts and can_substitute(
            state, round_, host_index, substitute_index
        ):
            round_.substitutions.setdefault(host_index, {})[substitute_index] = state.time_ms
            round_.appointed_hosts.setdefault(substitute_index, {})[host_index] = None


def seal_round(state: LedgerState, open_index: LogIndex) -> None:
    round_ = state.get_open_round(open_index)
    reject_if_blocked(find_seal_blocker(state, round_, state.time_ms))
    advance_phase(round_, RoundEvent.SEAL)
    round_.seal_index, round_.has_roster = state.log_index, True
    audit_hooks.record_seal(state, round_)


def commit_round(
    state: LedgerState, seal_index: LogIndex, results: tuple[StripeResult, ...]
) -> None:
    round_ = state.get_sealed_round(seal_index)
    if round_.round_number > state.head_round + 1:
        raise RejectedCommandError(f"round {state.head_round + 1} is not committed")
    if len(results) != (stripe_count := state.manifest.recipe.stripe_count):
        raise RejectedCommandError(f"commit has {len(results)} results for {stripe_count} stripes")
    advance_phase(round_, RoundEvent.COMMIT)
    parent = state.build_checkpoint(state.head_commit)
    state.head_round = round_.round_number
    round_.commit = CommittedRound(
        round_number=round_.round_number,
        parent_digest=parent.compute_weights_digest(),
        seal_index=seal_index,
        commit_index=state.log_index,
        committed_ms=state.time_ms,
        contribution_count=round_.contribution_count,
        results=results,
    )
    if round_.window_start_ms is None:
        round_.window_start_ms = state.time_ms
        round_.window_ms = max(round_.window_ms, state.policy.window_ms)


def finalize_round(state: LedgerState, seal_index: LogIndex) -> FinalRound:
    round_ = state.get_sealed_round(seal_index)
    if round_.commit is None:
        raise RejectedCommandError(f"round {round_.round_number} is not committed")
    reject_if_blocked(find_finality_blocker(state, round_, state.time_ms))

    advance_phase(round_, RoundEvent.FINALIZE)
    contributions = list_final_contributions(state, round_)
    record_finalization(state, round_)
    base_commit = find_abandoned_base(state, round_)
    state.final_commit = round_.commit
    if round_.loss_micronats is not None:
        state.add_final_loss(RoundLoss(round_.round_number, round_.loss_micronats))
    del state.rounds[round_.round_number]
    return FinalRound(
        commit=round_.commit,
        link=state.link,
        finalized_ms=state.time_ms,
        loss_micronats=round_.loss_micronats,
        lineage_contribution_count=state.lineage_contribution_count,
        lineage_reexecuted_count=state.lineage_reexecuted_count,
        contributions=contributions,
        base_commit=base_commit,
        retained_commits=tuple(list_retained_commits(state, round_.round_number)),
        struck=round_.list_struck_contributions(),
    )
