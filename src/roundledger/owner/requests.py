"""The owner's requests to a running cluster."""

import asyncio
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from random import Random

from roundledger.client.connection import DEFAULT_RETRY_TIMEOUT_MS
from roundledger.client.session import Session
from roundledger.network.http_transport import HttpTransport
from roundledger.owner.directory import RunDirectory
from roundledger.owner.orders import issue_actions, submit_signed_orders
from roundledger.owner.signing import Owner
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.ownership import (
    EXCHANGE_INVITE_COUNT,
    GET_USED_NUMBERS,
    InviteCountReply,
    IssuedInvites,
    IssuedInvitesMessage,
)
from roundledger.protocol.api.reads import GET_STATUS, Status
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.orders import Action, Order
from roundledger.protocol.replies import Position, RequestError, UnavailableError
from roundledger.protocol.signatures import Signed, verify_signature

STATUS_TIMEOUT_MS = 3000


def _create_transport(directory: RunDirectory) -> HttpTransport:
    urls, run_id = directory.read_urls().urls, directory.read_run().run_id
    return HttpTransport(urls, directory.read_trust(), run_id=run_id)


@asynccontextmanager
async def open_session(
    directory: RunDirectory, on_retry: Callable[[Exception], None] | None = None
) -> AsyncIterator[Session]:
    names = directory.read_run().manifest.list_replica_names()
    async with _create_transport(directory) as transport:
        session = Session(transport, names, Random(), retry_timeout_ms=DEFAULT_RETRY_TIMEOUT_MS)
        session.on_retry = on_retry
        yield session


async def submit_orders(
    directory: RunDirectory,
    orders: Sequence[Signed[Order]],
    on_retry: Callable[[Exception], None] | None = None,
) -> Position:
    """Return once all of `orders` are in the ledger. Submitting one again changes nothing."""
    async with open_session(directory, on_retry) as session:
        await submit_signed_orders(session, orders)
    return session.position


async def issue_orders(
    owner: Owner, actions: Sequence[Action], on_retry: Callable[[Exception], None] | None = None
) -> tuple[list[Signed[Order]], Position]:
    """Sign `actions`, and return once their effects hold."""
    async with open_session(owner.directory, on_retry) as session:
        return await issue_actions(session, owner, actions), session.position


async def refresh_counters(owner: Owner) -> None:
    """Skip the numbers that the ledger has seen, or raise `RequestError` within seconds."""
    node_name = (await fetch_best_status(owner.directory)).node_name
    async with _create_transport(owner.directory) as transport:
        used = await transport.call(
            node_name, GET_USED_NUMBERS, Read(), timeout_ms=STATUS_TIMEOUT_MS
        )
    owner.skip_used_numbers(used.invite_count, used.order_count)


async def _send_invite_count(
    owner: Owner, replica_name: str, invite_count: int, first_index: int | None = None
) -> InviteCountReply | None:
    run_id = owner.run.run_id
    request = IssuedInvitesMessage(owner.key.sign(run_id, IssuedInvites(invite_count)), first_index)
    with suppress(RoundledgerError):  # `invite` also works offline.
        async with _create_transport(owner.directory) as transport:
            reply = await transport.call(
                replica_name, EXCHANGE_INVITE_COUNT, request, timeout_ms=STATUS_TIMEOUT_MS
            )
        verify_signature(run_id, reply.issued, owner.key.public_key)
        return reply
    return None


async def exchange_invite_count(
    owner: Owner, replica_names: Sequence[str]
) -> dict[str, InviteCountReply]:
    """Raise the counts of `owner` and of each replica to the other's. Return the replies."""
    own_count = owner.count_invites()
    results = await asyncio.gather(
        *(_send_invite_count(owner, name, own_count) for name in replica_names)
    )
    replies = {name: reply for name, reply in zip(replica_names, results, strict=True) if reply}
    counts = (reply.issued.body.invite_count for reply in replies.values())
    if (highest_count := max(counts, default=0)) > own_count:
        owner.raise_invite_count(highest_count)
    return replies


async def reserve_invite_indexes(
    owner: Owner, replica_names: Sequence[str], indexes: range
) -> int | None:
    """Return the count of a replica that refuses `indexes`, or None if none does."""
    # In a fixed order, so that the loser of a race has reserved nothing and leaves no gap.
    for name in sorted(replica_names):
        reply = await _send_invite_count(owner, name, indexes.stop, indexes.start)
        if reply and reply.is_reservation_refused:
            return reply.issued.body.invite_count
    return None


async def fetch_best_status(directory: RunDirectory) -> Status:
    """Ask every replica, and return the leader's status or else the most advanced one."""
    names = directory.read_run().manifest.list_replica_names()

    async def fetch_status(name: str) -> Status | str:
        try:
            return await transport.call(name, GET_STATUS, Read(), timeout_ms=STATUS_TIMEOUT_MS)
        except RequestError as error:
            return str(error)

    async with _create_transport(directory) as transport:
        results = await asyncio.gather(*map(fetch_status, names))
    statuses = [result for result in results if isinstance(result, Status)]
    if not statuses:
        raise UnavailableError(f"none of the {len(names)} replicas answered; {results[0]}")
    return max(statuses, key=_rank_status)


def _rank_status(status: Status) -> tuple[bool, bool, int]:
    return status.is_serving, status.node_name == status.leader_name, status.position.log_index
