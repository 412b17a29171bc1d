"""`submit --sign-again`: completes an order file, and never brings a replaced secret back."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from roundledger.client.calls.session import Session
from roundledger.owner.ordering.orders import (
    confirm_order,
    describe_order,
    fetch_orders,
    issue_actions,
    skip_used_numbers,
)
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.servers.credentials import read_peer_certificates
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.order_authorization import MIN_AUTHORIZED_NUMBER
from roundledger.protocol.orders import (
    Action,
    AddReferee,
    Order,
    RemoveReferee,
    ReplaceBeacon,
    ReplaceReplicaKey,
)
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import Signed


@dataclass
class Renumbering:
    # The ledger's orders that give the file's actions their effect.
    orders: list[Signed[Order]] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)


def _replaces_secret(later: Action, earlier: Action) -> bool:
    match earlier, later:
        case ReplaceReplicaKey(first), ReplaceReplicaKey(second):
            return first == second and later != earlier
        case AddReferee(first), RemoveReferee(second):
            return first == second
        case ReplaceBeacon(), ReplaceBeacon():
            return later != earlier
    return False


def _is_latest_rotation(
    owner: Owner, orders: Sequence[Signed[Order]], applied: Sequence[Signed[Order]]
) -> bool:
    """Return whether `orders` replace a replica's key, and no later leak has replaced another."""
    original_numbers = owner.read_original_numbers()
    numbers = {
        order.action: original_numbers.get(order.action) or order.sequence_number
        for order in (item.body for item in (*applied, *orders))
        if isinstance(order.action, ReplaceReplicaKey)
    }
    latest_action = max(numbers, key=numbers.__getitem__, default=None)
    return any(item.body.action == latest_action for item in orders)


def _find_replacement(
    owner: Owner, order: Order, applied: Sequence[Signed[Order]], is_latest_rotation: bool
) -> Signed[Order] | None:
    """Return an order that has replaced the secret of `order`, or activated a newer secret."""
    original_numbers, is_applied = owner.read_original_numbers(), False
    own_number = original_numbers.get(order.action) or order.sequence_number
    for item in applied:
        number = original_numbers.get(item.body.action) or item.body.sequence_number
        # Earlier releases recorded no age, so their beacon may be one from before the leak.
        is_ignored = (
            is_latest_rotation
            and isinstance(order.action, ReplaceBeacon)
            and not original_numbers.get(item.body.action)
            and number < MIN_AUTHORIZED_NUMBER
        )
        is_later = is_applied or (number > own_number and not is_ignored)
        if is_later and _replaces_secret(item.body.action, order.action):
            return item
        is_applied |= item.body.action == order.action
    return None


def _check_known_age(owner: Owner, order: Signed[Order], replacement: Signed[Order]) -> None:
    """The ledger's number misleads if that order was signed again, or under a wrong clock."""
    if not owner.read_original_numbers().get(replacement.body.action):
        raise ConfigurationError(
            f"owner/ has no record of order {describe_order(replacement)}, whose secret may be "
            f"newer or older than that of order {describe_order(order)}; nothing was submitted. "
            "To replace it, repeat `roundledger amend`"
        )


def _check_referee_key(owner: Owner, action: AddReferee) -> None:
    name = NodeRole.REFEREE.format_name(action.referee_index)
    if read_peer_certificates(owner.directory).get(name) != action.certificate_pem.encode():
        raise ConfigurationError(
            f"the key of {name} was replaced after the order was signed; "
            "`roundledger amend add-referee` creates a new referee"
        )


async def sign_orders_again(
    session: Session, owner: Owner, orders: Sequence[Signed[Order]]
) -> Renumbering:
    """Apply those of `orders` whose effect is missing. All are checked before the first is sent."""
    await skip_used_numbers(session, owner)
    applied, result, numbers = await fetch_orders(session, owner.run), Renumbering(), {}
    is_latest_rotation = _is_latest_rotation(owner, orders, applied)
    for order in orders:
        action = order.body.action
        equal_orders = [item for item in applied if item.body.action == action]
        if replacement := _find_replacement(owner, order.body, applied, is_latest_rotation):
            if not (equal_orders or isinstance(action, AddReferee)):
                _check_known_age(owner, order, replacement)
            cause = f"{describe_order(order)} is replaced by order {describe_order(replacement)}"
            # A rotation's key is still needed when a later order has replaced only its beacon.
            if not isinstance(action, ReplaceBeacon) or len(orders) == 1:
                raise ConfigurationError(f"order {cause} for good; nothing was submitted")
            result.notes.append(f"Order {cause}, and is not needed.")
        elif equal_orders and await confirm_order(session, equal_orders[-1]):
            owner.delete_unconfirmed_order(action)
            result.orders.append(equal_orders[-1])
        else:
            if isinstance(action, AddReferee):
                _check_referee_key(owner, action)
            numbers[action] = order.body.sequence_number
    result.orders += await issue_actions(
        session, owner, list(numbers), lambda action: owner.sign_order(action, numbers[action])
    )
    return result
