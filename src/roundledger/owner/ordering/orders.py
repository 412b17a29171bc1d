"""Submits orders, so that a refusal is final and a repeated command applies its order once.

A request without a reply can arrive after the cause of a refusal has passed. Only an applied order
with a higher number makes it harmless, and only the owner's key can sign one.

| Replies to one order | With the owner's key | With only the order's file |
|---|---|---|
| One is applied | Applied | Applied |
| All are refused | Refused | Refused |
| One is refused, and one has none | Log `EMPTY_ACTION`, then ask again | Unknown until superseded |
| None | Unknown, and kept in `owner/` for a repetition | Unknown |
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import NamedTuple

from roundledger.client.calls.session import Session
from roundledger.network.http_transport import HttpTransport
from roundledger.owner.ordering.signing import Owner
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.ownership import GET_USED_NUMBERS, LIST_ORDERS, OrdersRead
from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.protocol.manifest import Run
from roundledger.protocol.order_authorization import normalize_order
from roundledger.protocol.orders import Action, HandOver, Order, Pardon, Pause, Reinstate, Resume
from roundledger.protocol.replies import InvalidRequestError, RequestError, UnavailableError
from roundledger.protocol.rpc import Endpoint, ReplyT, RequestT, Transport
from roundledger.protocol.signatures import Signed, verify_signature
from roundledger.server.config import NodeDirectory

# It has no effect but that of every order: none with a lower number applies afterwards.
EMPTY_ACTION = Reinstate(())


class _Refusal(NamedTuple):
    error: InvalidRequestError
    # Whether every request got a reply.
    is_final: bool


@dataclass
class _CountingTransport:
    transport: Transport
    call_count: int = 0

    async def call(
        self,
        node_name: str,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        *,
        timeout_ms: int,
    ) -> ReplyT:
        self.call_count += 1
        return await self.transport.call(node_name, endpoint, request, timeout_ms=timeout_ms)


def describe_order(order: Signed[Order]) -> str:
    return f"{order.body.sequence_number} ({order.body.action.__struct_config__.tag})"


def present_credential(session: Session, credential: str) -> None:
    if credential and isinstance(session.transport, HttpTransport):
        session.transport.credential = credential


async def fetch_last_number(session: Session) -> int:
    return (await session.call_replica(GET_USED_NUMBERS, Read())).last_order_number


async def skip_used_numbers(session: Session, owner: Owner) -> int:
    """Return the number of the ledger's last order."""
    used = await session.call_replica(GET_USED_NUMBERS, Read())
    owner.skip_used_numbers(used.invite_count, used.last_order_number)
    return used.last_order_number


async def fetch_orders(session: Session, run: Run) -> list[Signed[Order]]:
    """Return every order that the ledger applied before this call."""
    orders: list[Signed[Order]] = []
    after_number, last_number = 0, await fetch_last_number(session)
    while after_number < last_number and (
        page := (await session.call_replica(LIST_ORDERS, OrdersRead(after_number))).orders
    ):
        for order in page:
            after_number = verify_signature(
                run.run_id, order, run.manifest.owner_key
            ).sequence_number
        orders += page
    return orders


async def fetch_handover(session: Session, run: Run) -> HandOver | None:
    """Return the run's latest hand-over."""
    actions = [order.body.action for order in reversed(await fetch_orders(session, run))]
    return next((item for item in actions if isinstance(item, HandOver)), None)


async def _send_order(session: Session, order: Signed[Order]) -> _Refusal | None:
    """Return None if the order is applied, and raise if its outcome is unknown."""
    transport = _CountingTransport(session.transport)
    request = OrderRequest(normalize_order(order))
    try:
        await session.call(session.replica_names, SUBMIT_ORDER, request, transport=transport)
    except InvalidRequestError as error:
        return _Refusal(error, is_final=transport.call_count == 1)
    return None


async def confirm_order(session: Session, order: Signed[Order]) -> bool:
    """Submit `order`, and return whether its effect holds. An applied order is not logged again."""
    return await _send_order(session, order) is None


@contextmanager
def _report_unknown_outcome(order: Signed[Order]) -> Iterator[None]:
    try:
        yield
    except UnavailableError as error:
        raise UnavailableError(
            f"the outcome of order {describe_order(order)} is unknown; repeating the command "
            f"applies it only once: {error}"
        ) from error


@contextmanager
def _report_applied_orders(orders: list[Signed[Order]]) -> Iterator[None]:
    try:
        yield
    except RequestError as error:
        if not orders:
            raise
        raise type(error)(
            f"order {', '.join(map(describe_order, orders))} is in the ledger, but the next one "
            f"is not confirmed; `roundledger submit --sign-again` completes the file: {error}"
        ) from error


async def _submit_signed_order(session: Session, order: Signed[Order]) -> None:
    if (refusal := await _send_order(session, order)) is None:
        return
    if refusal.is_final:
        raise refusal.error
    if await fetch_last_number(session) < order.body.sequence_number:
        raise UnavailableError(f"one attempt got no reply, and another: {refusal.error}")
    if not await confirm_order(session, order):
        raise refusal.error


async def submit_signed_orders(session: Session, orders: Sequence[Signed[Order]]) -> None:
    applied: list[Signed[Order]] = []
    for order in orders:
        with _report_applied_orders(applied), _report_unknown_outcome(order):
            await _submit_signed_order(session, order)
        applied.append(order)


async def _settle_order(
    session: Session, owner: Owner, order: Signed[Order], earlier: Signed[Order] | None
) -> Signed[Order]:
    """Return the order that took effect, or raise a refusal that no late request can overturn."""
    if (refusal := await _send_order(session, order)) is None:
        return order
    if earlier or not refusal.is_final:
        await confirm_order(session, owner.sign_order(EMPTY_ACTION))
        for candidate in filter(None, (order, earlier)):
            if await confirm_order(session, candidate):
                return candidate
    owner.delete_unconfirmed_order(order.body.action)
    raise refusal.error


async def _is_undone_by_run(session: Session, run: Run, order: Order) -> bool:
    """Return whether the refused `order` had applied until a conviction or a divergence."""
    if not isinstance(order.action, Pardon | Resume):
        return False
    applied = [item.body for item in await fetch_orders(session, run)]
    if order not in applied:
        return False
    later_actions = [item.action for item in applied[applied.index(order) :]]
    return isinstance(order.action, Pardon) or Pause() not in later_actions


async def _issue_order(
    session: Session, owner: Owner, action: Action, sign_order: Callable[[Action], Signed[Order]]
) -> Signed[Order]:
    unconfirmed = (item for item in owner.list_unconfirmed_orders() if item.body.action == action)
    if earlier := next(unconfirmed, None):
        with _report_unknown_outcome(earlier):
            if await confirm_order(session, earlier):
                # Its number is old, but the owner expects each command to supersede earlier files.
                await confirm_order(session, owner.sign_order(EMPTY_ACTION))
                return earlier
            if await _is_undone_by_run(session, owner.run, earlier.body):
                owner.delete_unconfirmed_order(action)
                raise InvalidRequestError(
                    f"order {describe_order(earlier)} of the interrupted command was applied, and "
                    "the run has undone it since; repeating the command now issues a second one"
                )
    order = sign_order(action)
    owner.save_unconfirmed_order(order)
    with _report_unknown_outcome(order):
        return await _settle_order(session, owner, order, earlier)


async def issue_actions(
    session: Session,
    owner: Owner,
    actions: Sequence[Action],
    sign_order: Callable[[Action], Signed[Order]] | None = None,
    *,
    keeps_records: bool = False,
) -> list[Signed[Order]]:
    """Number `actions` after the ledger's last order, because `owner/` may be an old backup.

    With `keeps_records`, the caller deletes the record of each order once it has reported it.
    """
    present_credential(session, owner.format_credential())
    last_number = await skip_used_numbers(session, owner)
    # A replica that lacks these would let the next order supersede them.
    holder = NodeDirectory(owner.directory.owner_path)
    probations = (item.probation_order for item in holder.read_inherited_invites().values())
    for inherited in (*filter(None, probations), *holder.read_initial_orders(owner.run)):
        if inherited.body.sequence_number > last_number:
            await confirm_order(session, inherited)
    orders: list[Signed[Order]] = []
    for action in actions:
        with _report_applied_orders(orders):
            order = await _issue_order(session, owner, action, sign_order or owner.sign_order)
        if keeps_records:
            owner.keep_unreported_order(action)
        else:
            owner.delete_unconfirmed_order(action)
        orders.append(order)
    return orders
