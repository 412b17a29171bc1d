"""The owner's `Retire` order, after which the run's verdicts and withdrawals never change.

No stored ledger has that order, so its rule holds in every version.
"""

from roundledger.protocol import entries, orders
from roundledger.protocol.draws import RequestRechecks
from roundledger.protocol.games import OpenLateGame, RecordGame
from tests.oracle.frozen.audits.presumed_passes import list_presumed_passes
from tests.oracle.frozen.state import LedgerState, RejectedCommandError

_CLOSED_COMMANDS = (
    entries.OpenDispute,
    entries.RecordVerdict,
    entries.ConfirmChallenge,
    entries.RecordEquivocation,
    entries.SuspectEquivocation,
    entries.RecordVariation,
    OpenLateGame,
    RecordGame,
    RequestRechecks,
)
_CLOSED_ACTIONS = (orders.Withdraw, orders.Pardon)
UNSETTLED_REASON = "a dispute or a recheck is open"


def check_retirement(state: LedgerState) -> None:
    """Raise unless every question about the run's work is settled."""
    if not state.is_run_complete:
        raise RejectedCommandError("the run is not complete; end it, and wait for its last round")
    audits = state.audits
    has_rechecks = audits.rechecks or audits.final_ranges or audits.final_audits
    if state.disputes or state.suspicions or has_rechecks or list_presumed_passes(state):
        raise RejectedCommandError(f"{UNSETTLED_REASON}; try again once a referee has settled it")


def check_not_retired(state: LedgerState, command: entries.Command) -> None:
    """Raise if `command` could change what the closing statement of a retired run says."""
    if state.is_retired and (
        isinstance(command, _CLOSED_COMMANDS)
        or (
            isinstance(command, entries.ApplyOrder)
            and isinstance(command.order.body.action, _CLOSED_ACTIONS)
        )
    ):
        raise RejectedCommandError(
            "the owner has retired the run, which takes no further challenge, verdict, pardon "
            "or withdrawal"
        )
