"""When a round may open, seal and become final.

The transition enforces these conditions, the leader waits for them, and status reports them.
"""

from collections import Counter
from collections.abc import Iterator

from roundledger.ledger.state import Contribution, LedgerState, RejectedCommandError, Round
from roundledger.protocol.api.reads import Blocker
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.manifest import Coverage


def reject_if_blocked(blocker: Blocker | None) -> None:
    if blocker:
        raise RejectedCommandError(blocker.message)


def count_backlog_rounds(state: LedgerState) -> int:
    """Count the rounds whose sample or screen audits are unfinished."""
    reasons = (AuditReason.SAMPLE, AuditReason.SCREEN)
    undrawn = {
        round_.round_number
        for round_ in state.rounds.values()
        if round_.is_sealed and not (round_.is_sample_drawn and round_.is_screened)
    }
    pending = {audit.round_number for audit in state.audits.values() if audit.reason in reasons}
    # A challenge hands the audit to the referee, who has yet to finish it.
    disputed = {
        dispute.header.slot.round_number
        for dispute in state.disputes
        if (contribution := state.find_contribution(dispute.header))
        and contribution.audit_reason in reasons
        and not contribution.is_reexecuted
    }
    return len(undrawn | pending | disputed)


def find_open_blocker(state: LedgerState) -> Blocker | None:
    """Return why the round after the head cannot open, or None if it can."""
    policy = state.policy
    if current := state.current_round:
        return Blocker("round_in_progress", f"round {current.round_number} is {current.phase}")
    if state.head_round < state.last_opened_round:
        return None  # Re-derivation continues at the bounds.
    if state.head_round == state.last_round:
        return Blocker("last_round", f"the run ends with round {state.last_round}")
    if state.is_paused:
        return Blocker("paused", "the owner has paused the run")
    if state.head_round == 0 and len(state.active_hosts) < policy.start_host_count:
        return Blocker(
            "enrollment", f"{len(state.active_hosts)} of {policy.start_host_count} hosts enrolled"
        )
    if len(state.rounds) >= policy.history_bound:
        return Blocker(
            "history_bound", f"history bound reached: {len(state.rounds)} rounds are not final"
        )
    if (backlog := count_backlog_rounds(state)) >= policy.backlog_bound:
        return Blocker(
            "backlog_bound", f"audit backlog bound reached: {backlog} rounds have unfinished audits"
        )
    return None


def find_seal_blocker(state: LedgerState, round_: Round, time_ms: int) -> Blocker | None:
    """Return why the open `round_` cannot seal at `time_ms`, or None if it can."""
    name, filled_count = f"round {round_.round_number}", len(round_.contributions)
    if unfilled_count := len(round_.host_indexes) - filled_count:
        return Blocker("recomputation", f"{name} has {unfilled_count} slots left to recompute")
    if round_.has_roster:
        return None
    is_complete = (
        state.policy.seal_when_complete
        and filled_count > 0
        and state.active_hosts <= round_.host_indexes
    )
    if time_ms < round_.deadline_ms and not is_complete:
        return Blocker("deadline", f"{name} takes updates for {round_.deadline_ms - time_ms} ms")
    if filled_count < state.policy.min_contributions and not state.is_ending:
        return Blocker(
            "min_contributions",
            f"{name} has {filled_count} of min_contributions={state.policy.min_contributions}",
        )
    return None


def is_coverage_due(state: LedgerState, round_: Round, time_ms: int) -> bool:
    """Return whether coverage audits should start on the sealed `round_`.

    They wait for `coverage_rounds` rounds, so that one audit covers several, unless no more come.
    A full disk opens no round until the oldest is final and archived, so a delay counts as well.
    """
    open_round = state.open_round
    last_sealed = state.head_round + (state.current_round is not open_round)
    if last_sealed - round_.round_number + 1 >= round_.audit_policy.coverage_rounds:
        return True
    is_overdue = time_ms >= state.last_deadline_ms + state.policy.round_ms
    if open_round:
        return is_overdue
    is_oldest = round_.round_number == state.final_round + 1
    if is_oldest and is_overdue:
        return True
    return last_sealed == state.last_opened_round and (
        state.is_paused
        or last_sealed == state.last_round
        or (is_oldest and len(state.rounds) >= state.policy.history_bound)
    )


def iterate_uncovered(state: LedgerState, round_: Round) -> Iterator[Contribution]:
    """Yield each contribution that needs a pass of it or of its executor's later work of its kind.

    Substituted slots need one under every coverage rule. See journal/substitute-coverage.md.
    """
    participants, covers_own = state.participants, round_.audit_policy.coverage is Coverage.LATEST
    for contribution in (
        round_.contributions.values() if covers_own else round_.list_substituted_contributions()
    ):
        executor = participants[contribution.signed_header.body.executor_index]
        covered_index = executor.covered_indexes[contribution.is_substituted]
        if covered_index <= contribution.accept_index and not contribution.is_reexecuted:
            yield contribution


def list_unaudited_surplus(round_: Round) -> list[Contribution]:
    """Return the unaudited slots of each substitute that filled more than one slot of `round_`.

    No other pass covers these, so a key has at most one unaudited substituted slot in a round.
    """
    substituted = round_.list_substituted_contributions()
    slot_counts = Counter(item.header.executor_index for item in substituted)
    return [
        item
        for item in substituted
        if slot_counts[item.header.executor_index] > 1 and not item.is_reexecuted
    ]


def _is_covered(state: LedgerState, round_: Round) -> bool:
    if any(iterate_uncovered(state, round_)) or list_unaudited_surplus(round_):
        return False
    return round_.audit_policy.coverage is not Coverage.BLOCK or all(
        item.block_audit_id is not None and item.block_audit_id not in state.audits
        for item in round_.contributions.values()
        if not item.is_substituted
    )


def find_finality_blocker(state: LedgerState, round_: Round, time_ms: int) -> Blocker | None:
    """Return why `round_` cannot become final at `time_ms`, or None if it can."""
    number = round_.round_number
    if number != state.final_round + 1:
        return Blocker("earlier_round", f"round {state.final_round + 1} is not final")
    if round_.commit is None or round_.window_start_ms is None:
        return Blocker("commit", f"round {number} is {round_.phase}, not committed")
    for dispute in state.disputes:
        if dispute.holds_round(round_):
            accused = dispute.header.executor_index
            return Blocker("dispute", f"a challenge of participant {accused} holds round {number}")
    if not round_.is_sample_drawn:
        return Blocker("sample", f"the sample of round {number} is not drawn")
    if not round_.is_screened:
        return Blocker("screens", f"round {number} is not screened")
    if pending_count := sum(
        audit.is_required and audit.round_number == number for audit in state.audits.values()
    ):
        return Blocker("audits", f"round {number} has {pending_count} required audits pending")
    if (remaining_ms := round_.window_start_ms + state.policy.window_ms - time_ms) > 0:
        return Blocker("window", f"round {number} can be challenged for {remaining_ms} ms")
    if not _is_covered(state, round_):
        return Blocker("coverage", f"executors of round {number} await a coverage audit")
    if any(audit.round_number == number for audit in state.undrawn_repeats.values()):
        return Blocker("repeats", f"the repeats of round {number} are not drawn")
    return None
