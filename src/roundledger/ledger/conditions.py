"""When a round may open, seal and become final.

The transition enforces these conditions, the leader waits for them, and status reports them.
"""

from roundledger.ledger.audits import hooks as audit_hooks
from roundledger.ledger.state import LedgerState, RejectedCommandError, Round
from roundledger.protocol.api.reads import Blocker


def reject_if_blocked(blocker: Blocker | None) -> None:
    if blocker:
        raise RejectedCommandError(blocker.message)


def find_open_blocker(state: LedgerState) -> Blocker | None:
    """Return why the round after the head cannot open, or None if it can."""
    policy = state.policy
    if current := state.current_round:
        return Blocker("round_in_progress", f"round {current.round_number} is {current.phase}")
    if state.head_round < state.last_opened_round:
        return None  # Re-derivation continues at the bounds.
    if state.head_round == state.last_round:
        return Blocker("last_round", f"the run ends with round {state.last_round}")
    if state.losses.is_diverged:
        return Blocker("diverged", state.losses.describe_divergence())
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
    if (backlog := audit_hooks.count_backlog_rounds(state)) >= policy.backlog_bound:
        return Blocker(
            "backlog_bound", f"audit backlog bound reached: {backlog} rounds have unfinished audits"
        )
    return None


def count_delivered_slots(state: LedgerState, round_: Round) -> int:
    """Include those that active hosts cannot fill again, after a pardon or a varying result."""
    return round_.contribution_count + len(round_.removed_hosts & state.active_hosts)


def find_seal_blocker(state: LedgerState, round_: Round, time_ms: int) -> Blocker | None:
    """Return why the open `round_` cannot seal at `time_ms`, or None if it can."""
    name, filled_count = f"round {round_.round_number}", round_.contribution_count
    if unfilled_count := len(round_.host_indexes) - filled_count:
        return Blocker("recomputation", f"{name} has {unfilled_count} slots left to recompute")
    if round_.has_roster:
        return None
    excused_hosts = round_.removed_hosts if state.rules.seals_without_removed_hosts else set()
    is_complete = (
        state.policy.seal_when_complete
        and filled_count > 0
        and state.active_hosts - round_.host_indexes <= excused_hosts
    )
    if time_ms < round_.deadline_ms and not is_complete:
        seconds = (round_.deadline_ms - time_ms) / 1000
        return Blocker("deadline", f"{name} takes updates for {seconds:,.1f} s")
    delivered_count = count_delivered_slots(state, round_)
    if delivered_count < state.policy.min_contributions and not state.is_ending:
        return Blocker(
            "min_contributions",
            f"{name} has {filled_count} of min_contributions={state.policy.min_contributions}",
        )
    return None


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
    if state.suspicions:
        accused = state.suspicions[0].first.body.executor_index
        return Blocker("dispute", f"a referee must check two results of participant {accused}")
    if unchecked_count := sum(item.finding is None for item in round_.struck.values()):
        return Blocker(
            "struck",
            f"a referee must re-execute {unchecked_count} struck updates of round {number}",
        )
    remaining_ms = round_.window_start_ms + state.get_window_ms(round_) - time_ms
    if blocker := audit_hooks.find_audit_blocker(state, round_, is_window_open=remaining_ms > 0):
        return blocker
    if remaining_ms > 0:
        return Blocker(
            "window", f"round {number} can be challenged for {remaining_ms / 1000:,.1f} s"
        )
    return None
