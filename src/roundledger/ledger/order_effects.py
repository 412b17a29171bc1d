"""Whether an order's effect holds. Replicas report success only then, in runs of every version."""

from roundledger.ledger.participants import check_order
from roundledger.ledger.state import LedgerState, RejectedCommandError
from roundledger.ledger.takedowns import check_pending_rechecks
from roundledger.protocol import orders
from roundledger.protocol.signatures import Signed


def _undoes_action(later: orders.Action, earlier: orders.Action) -> bool:
    match earlier, later:
        case (orders.Revoke(first), orders.Reinstate(second)) | (
            orders.Reinstate(first),
            orders.Revoke(second),
        ):
            return not set(first).isdisjoint(second)
        case (orders.Pause(), orders.Resume()) | (
            orders.Resume(),
            orders.Pause() | orders.EndRun() | orders.HandOver(),
        ):
            return True
        case orders.ReplaceReplicaKey(first_index), orders.ReplaceReplicaKey(second_index):
            return first_index == second_index
        case orders.AddReferee(first_index), orders.RemoveReferee(second_index):
            return first_index == second_index
        case (
            orders.AmendAuditPolicy()
            | orders.AmendTiming()
            | orders.AmendSchedule()
            | orders.ReplaceBeacon()
            | orders.HandOver(),
            _,
        ):
            return type(later) is type(earlier) and later != earlier
    return False


def needs_entry(state: LedgerState, signed_order: Signed[orders.Order]) -> bool:
    """Return False for a retry whose effect holds. Raise if no entry can give that effect."""
    order, applied = signed_order.body, [item.body for item in state.orders]
    if isinstance(order.action, orders.Reinstate):
        for index in order.action.participant_indexes:
            if index in state.convictions:
                raise RejectedCommandError(
                    f"participant {index} is convicted, and `reinstate` undoes only a revocation"
                )
    if order not in applied:
        check_order(state, signed_order)
        if isinstance(order.action, orders.RemoveData):
            check_pending_rechecks(state, order.action)
        return True
    later_orders = applied[applied.index(order) + 1 :]
    is_convicted_again = isinstance(order.action, orders.Pardon) and any(
        index in state.convictions for index in order.action.participant_indexes
    )
    if (
        is_convicted_again
        or any(_undoes_action(item.action, order.action) for item in later_orders)
        or (isinstance(order.action, orders.Resume) and state.is_paused)
    ):
        raise RejectedCommandError(
            f"order {order.sequence_number} was applied earlier and has been undone; "
            "`roundledger submit --sign-again` gives it a new number"
        )
    return False


def find_handover(state: LedgerState) -> orders.HandOver | None:
    actions = (item.body.action for item in reversed(state.orders))
    return next((action for action in actions if isinstance(action, orders.HandOver)), None)
