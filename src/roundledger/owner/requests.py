"""The owner's requests to a running cluster."""

import asyncio
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager
from random import Random

from roundledger.client.calls.connection import DEFAULT_RETRY_TIMEOUT_MS
from roundledger.client.calls.session import Session
from roundledger.network.http_transport import HttpTransport
from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.orders import issue_actions, submit_signed_orders
from roundledger.owner.ordering.signing import Owner
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.reads import GET_STATUS, Status
from roundledger.protocol.orders import Action, Order
from roundledger.protocol.replies import Position, RequestError, UnavailableError
from roundledger.protocol.signatures import Signed

STATUS_TIMEOUT_MS = 3000


def _create_transport(directory: RunDirectory) -> HttpTransport:
    urls, run_id = directory.read_urls().urls, directory.read_run().run_id
    return HttpTransport(urls, directory.read_trust(), run_id=run_id)


@asynccontextmanager
async def open_session(
    directory: RunDirectory, on_retry: Callable[[Exception], None] | None = None
) -> AsyncIterator[Session]:
    names = directory.list_replica_names()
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


async def fetch_best_status(directory: RunDirectory) -> Status:
    """Ask every replica, and return the leader's status or else the most advanced one."""
    names = directory.list_replica_names()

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
