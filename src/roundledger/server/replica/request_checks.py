"""What replicas refuse to log.

These checks are stricter than the transition, whose rules must stay those of stored ledgers.
"""

from collections.abc import Iterable

from roundledger.ledger.disputes import (
    check_assigned_limit,
    check_challenge,
    check_equivocation,
    check_replayed_challenge,
    has_varied,
)
from roundledger.ledger.invites import check_enrollment
from roundledger.ledger.levels import check_level_report
from roundledger.ledger.order_effects import check_new_order
from roundledger.ledger.related_runs.authority import check_new_related_command
from roundledger.ledger.retirement import check_not_retired
from roundledger.ledger.state import LedgerState, RejectedCommandError
from roundledger.ledger.suspicions import check_suspicion, uses_suspicions
from roundledger.protocol import entries, orders
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.levels import RecordLevel
from roundledger.protocol.rpc import NodeRole
from roundledger.server.referee_orders import (
    find_added_node,
    list_referee_names,
    verify_node_record,
)


def check_request(state: LedgerState, command: entries.Command, node_names: Iterable[str]) -> None:
    """Raise `RejectedCommandError` if `command` must not be logged after `state`."""
    check_not_retired(state, command)
    match command:
        case entries.RecordReport() | entries.RecordClosing():
            check_new_related_command(state, command)
        case RecordLevel(report):
            check_level_report(state, report.body)
        case entries.Enroll(enrollment):
            check_enrollment(state, enrollment)
        case entries.ApplyOrder(order):
            check_new_order(state, order)
            _check_referee_order(state, order.body.action, node_names)
        case entries.OpenDispute(challenge):
            check_replayed_challenge(state, challenge.body)
            check_challenge(state, command)
            check_assigned_limit(state, challenge.body)
        case entries.RecordEquivocation(proof):
            check_equivocation(state, proof)
            # A second referee's trial can end after the first one's variation.
            if uses_suspicions(state) and has_varied(state, proof.first.body.slot):
                raise RejectedCommandError("a referee has found that the slot's result varies")
        case entries.SuspectEquivocation(proof):
            check_suspicion(state, proof)


def _check_referee_order(
    state: LedgerState, action: orders.Action, node_names: Iterable[str]
) -> None:
    if node := find_added_node(action):
        try:
            verify_node_record(node)
        except ConfigurationError as error:
            raise RejectedCommandError(str(error)) from error
    if isinstance(action, orders.AddReferee):
        name = NodeRole.REFEREE.format_name(action.referee_index)
        is_added = name in list_referee_names(state, ())
        if is_added and all(order.body.action != action for order in state.orders):
            raise RejectedCommandError(
                f"{name} has another certificate or address in the ledger; run "
                "`roundledger amend add-referee` without --output"
            )
    elif isinstance(action, orders.RemoveReferee):
        name = NodeRole.REFEREE.format_name(action.referee_index)
        if list_referee_names(state, node_names) == [name]:
            raise RejectedCommandError(f"{name} is the only referee; add another one first")
