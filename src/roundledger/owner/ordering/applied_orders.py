"""Keeps applied orders in `owner/`, from which `restore` takes those that its ledgers lack."""

from collections.abc import Iterable
from contextlib import suppress

from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.signing import read_order_file, write_order_file
from roundledger.protocol import orders
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.manifest import Run
from roundledger.protocol.profiles import SetProfileVisibility
from roundledger.protocol.signatures import Signed

_DIRECTORY_NAME = "applied-orders"
# Their effect needs no lost entry and no file. Exclusions have their own records.
_KEPT_ACTIONS = (
    orders.AmendAuditPolicy,
    orders.AmendSchedule,
    orders.AmendTiming,
    orders.AmendTraining,
    orders.Reinstate,
    orders.ReinstateInvites,
    orders.Revoke,
    orders.RevokeInvites,
    orders.Withdraw,
    SetProfileVisibility,
)


def save_applied_orders(directory: RunDirectory, applied: Iterable[Signed[orders.Order]]) -> None:
    """`submit` needs no `owner/` and no writable directory."""
    for order in applied if directory.owner_path.is_dir() else ():
        action, name = order.body.action, f"{order.body.sequence_number}.order"
        adds_data = isinstance(action, orders.AmendTraining) and action.change.dataset
        if isinstance(action, _KEPT_ACTIONS) and not adds_data:
            with suppress(RoundledgerError):
                write_order_file(directory.owner_path / _DIRECTORY_NAME / name, [order])


def read_applied_orders(directory: RunDirectory, run: Run) -> list[Signed[orders.Order]]:
    paths = (directory.owner_path / _DIRECTORY_NAME).glob("*.order")
    return [order for path in paths for order in read_order_file(path, run)]
