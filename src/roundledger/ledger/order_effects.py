"""Whether an order's effect holds. Replicas report success only then, in runs of every version."""

from typing import cast

from msgspec.structs import replace

from roundledger.ledger.invites import list_selected_indexes
from roundledger.ledger.participants import check_order
from roundledger.ledger.state import LedgerState, RejectedCommandError
from roundledger.ledger.takedowns import check_pending_rechecks, check_unlisted_cases
from roundledger.protocol import nodes, orders
from roundledger.protocol.enrollment import format_invite_id
from roundledger.protocol.groups import PlaceStripes
from roundledger.protocol.manifest import AuditPolicy, Coverage
from roundledger.protocol.profiles import SetProfileVisibility
from roundledger.protocol.signatures import Signed

_REVOCATIONS = orders.Revoke, orders.RevokeInvites
_REINSTATEMENTS = orders.Reinstate, orders.ReinstateInvites


def _list_subjects(state: LedgerState, action: orders.Action) -> set[int | bytes]:
    """Return the participant indexes and invite ids that a revocation or its reversal names."""
    if isinstance(action, orders.Revoke | orders.Reinstate):
        return set(action.participant_indexes)
    if isinstance(action, orders.RevokeInvites | orders.ReinstateInvites):
        return {*action.selection.invite_ids, *list_selected_indexes(state, action.selection)}
    return set()


def _undoes_action(state: LedgerState, later: orders.Action, earlier: orders.Action) -> bool:
    if isinstance(earlier, _REVOCATIONS + _REINSTATEMENTS):
        is_opposite = isinstance(earlier, _REVOCATIONS) != isinstance(later, _REVOCATIONS)
        return is_opposite and bool(_list_subjects(state, earlier) & _list_subjects(state, later))
    match earlier, later:
        case (orders.Pause(), orders.Resume()) | (
            orders.Resume(),
            orders.Pause() | orders.EndRun() | orders.HandOver(),
        ):
            return True
        case orders.ReplaceReplicaKey(first_index), orders.ReplaceReplicaKey(second_index):
            return first_index == second_index
        case SetProfileVisibility(first), SetProfileVisibility(second):
            shared_indexes = set(first.participant_indexes) & set(second.participant_indexes)
            return first.is_hidden != second.is_hidden and bool(shared_indexes)
        case orders.AddReferee(first_index), orders.RemoveReferee(second_index):
            return first_index == second_index
        case nodes.AddNode(node), nodes.RemoveNode(removed_node):
            return node.id == removed_node
        case (
            orders.AmendAuditPolicy()
            | nodes.ChangeReplicas()
            | orders.AmendTiming()
            | orders.AmendSchedule()
            | orders.AmendTraining()
            | orders.ReplaceBeacon()
            | orders.HandOver()
            | PlaceStripes(),
            _,
        ):
            return type(later) is type(earlier) and later != earlier
    return False


def _check_withdrawn_trust(state: LedgerState, action: orders.Action) -> None:
    """A replaced key or a removed referee may have leaked, so no order brings it back."""
    applied = [item.body.action for item in state.orders]
    if isinstance(action, orders.AddReferee):
        if orders.RemoveReferee(action.referee_index) in applied:
            raise RejectedCommandError(
                f"referee-{action.referee_index} was removed for good; "
                "`roundledger amend add-referee` creates a new one"
            )
    elif isinstance(action, orders.ReplaceReplicaKey):
        used_keys = {item.public_key for item in applied if isinstance(item, type(action))}
        used_keys.update(state.manifest.replica_keys)
        if action.public_key in used_keys.difference(state.nodes.replica_keys.values()):
            raise RejectedCommandError(
                f"key {action.public_key.hex()} was replaced for good; "
                "`roundledger amend keys` creates a new one"
            )


def _check_version_1_policy(state: LedgerState, policy: AuditPolicy) -> None:
    """Each seal of a version 1 run adopts the latest policy, also the seal after a rollback."""
    if state.rules.draws_at_acceptance or not state.rounds:
        return
    current = state.audits.policy
    weakened = {
        "sample_ppm": policy.sample_ppm < current.sample_ppm,
        "repeat_ppm": policy.repeat_ppm < current.repeat_ppm,
        "screen_count": policy.screen_count < current.screen_count,
        "coverage": current.coverage not in (Coverage.NONE, policy.coverage),
        "coverage_rounds": policy.coverage_rounds > current.coverage_rounds,
    }
    if names := [name for name, is_weakened in weakened.items() if is_weakened]:
        raise RejectedCommandError(
            f"a version 1 run would apply the weaker {' and '.join(names)} to rounds that have "
            f"opened, and round {state.last_opened_round} is not final; run `roundledger pause`, "
            "wait until every round is final, and repeat the order"
        )


def _check_reinstated_ancestor_keys(state: LedgerState, action: orders.Action) -> None:
    """Until an inherited key enrolls, its index and its invite id are revoked separately."""
    subjects = _list_subjects(state, action)
    for index, key in state.registry.ancestor_keys.items():
        if index in state.participants or not subjects & {index, key.invite_id}:
            continue
        if index in state.revocations and index not in subjects:
            raise RejectedCommandError(f"participant {index} stays revoked; name its index too")
        if key.invite_id in state.revoked_invites and key.invite_id not in subjects:
            raise RejectedCommandError(
                f"participant {index} stays revoked; name {format_invite_id(key.invite_id)} too"
            )


def check_new_order(state: LedgerState, signed_order: Signed[orders.Order]) -> None:
    """Replicas check this before they log an order. The transition has only `check_order`."""
    action = signed_order.body.action
    _check_withdrawn_trust(state, action)
    check_order(state, signed_order)
    if isinstance(action, _REINSTATEMENTS):
        _check_reinstated_ancestor_keys(state, action)
    if isinstance(action, orders.AmendAuditPolicy):
        _check_version_1_policy(state, action.policy)
    if isinstance(action, orders.AmendSchedule):
        try:
            action.schedule.check_peak(state.manifest.recipe.optimizer.rate_shift)
        except ValueError as error:
            raise RejectedCommandError(str(error)) from error
    if isinstance(action, orders.RemoveData):
        check_pending_rechecks(state, action)
        check_unlisted_cases(state)


def needs_entry(state: LedgerState, signed_order: Signed[orders.Order]) -> bool:
    """Return False for a retry whose effect holds. Raise if no entry can give that effect."""
    order, applied = signed_order.body, [item.body for item in state.orders]
    if isinstance(named := order.action, _REINSTATEMENTS):
        if isinstance(named, orders.ReinstateInvites):  # A link's convicted keys stay convicted.
            named = orders.ReinstateInvites(replace(named.selection, link_ids=()))
        for index in sorted(state.convictions.keys() & _list_subjects(state, named)):
            raise RejectedCommandError(
                f"participant {index} is convicted, and `reinstate` undoes only a revocation"
            )
    if order not in applied:
        check_new_order(state, signed_order)
        return True
    later_orders = applied[applied.index(order) + 1 :]
    is_convicted_again = isinstance(order.action, orders.Pardon) and any(
        index in state.convictions for index in order.action.participant_indexes
    )
    if (
        is_convicted_again
        or any(_undoes_action(state, item.action, order.action) for item in later_orders)
        or (isinstance(order.action, orders.Resume) and state.is_paused)
    ):
        message = f"order {order.sequence_number} was applied earlier and has been undone"
        if isinstance(
            order.action, orders.ReplaceReplicaKey | orders.ReplaceBeacon | orders.AddReferee
        ):
            raise RejectedCommandError(f"{message} for good")
        raise RejectedCommandError(
            f"{message}; `roundledger submit --sign-again` gives it a new number"
        )
    return False


def find_handover_order(state: LedgerState) -> Signed[orders.Order] | None:
    signed_orders = reversed(state.orders)
    return next(
        (item for item in signed_orders if isinstance(item.body.action, orders.HandOver)), None
    )


def find_handover(state: LedgerState) -> orders.HandOver | None:
    order = find_handover_order(state)
    return cast(orders.HandOver, order.body.action) if order else None
