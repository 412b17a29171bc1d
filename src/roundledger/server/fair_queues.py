"""Queues in which client addresses take turns, and the nodes' own work goes first."""

import asyncio
from collections import OrderedDict, deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import partial

from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import NODE_ADDRESS, caller_address, is_request_abandoned

# As on a full link, the nodes leave an eighth to the clients.
MAX_CONSECUTIVE_NODE_GRANTS = 7
MAX_REQUESTER_COUNT = 16

_AddressListener = Callable[[str], None]


class Requesters:
    """The addresses that await one shared computation, which takes the earliest of their turns."""

    def __init__(self) -> None:
        self.addresses: dict[str, None] = {}
        self.listeners: list[_AddressListener] = []

    def add_address(self, address: str) -> None:
        has_room = len(self.addresses) < MAX_REQUESTER_COUNT or address == NODE_ADDRESS
        if has_room and address not in self.addresses:
            self.addresses[address] = None
            for listener in self.listeners:
                listener(address)


# Set within a shared computation.
shared_requesters: ContextVar[Requesters | None] = ContextVar("shared_requesters", default=None)


@contextmanager
def observe_requesters(listener: _AddressListener) -> Iterator[None]:
    """Pass each address that awaits the current task, now or during the block, to `listener`."""
    if (requesters := shared_requesters.get()) is None:
        listener(caller_address.get())
        yield
        return
    for address in requesters.addresses:
        listener(address)
    requesters.listeners.append(listener)
    try:
        yield
    finally:
        requesters.listeners.remove(listener)


class FairSemaphore:
    """Grants permits round-robin by address, so an address's backlog delays only itself.

    A wait raises `UnavailableError` if its client has disconnected, or after `timeout_ms`.
    """

    def __init__(self, permit_count: int = 1, *, timeout_ms: int | None = None) -> None:
        self._free_count = permit_count
        self._timeout_ms = timeout_ms
        # A waiter is in the queue of each of its requesters, and may already be done.
        self._queues: OrderedDict[str, deque[asyncio.Future[None]]] = OrderedDict()
        self._node_grant_count = 0

    async def __aenter__(self) -> None:
        if self._free_count:
            self._free_count -= 1
            return
        waiter: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        try:
            await self._wait_for_grant(waiter)
        except BaseException:
            if not waiter.cancel() and not waiter.cancelled():
                self._release_permit()
            raise

    async def __aexit__(self, *_: object) -> None:
        self._release_permit()

    async def _wait_for_grant(self, waiter: asyncio.Future[None]) -> None:
        timeout_ms = self._timeout_ms
        try:
            with observe_requesters(partial(self._enqueue_waiter, waiter)):
                async with asyncio.timeout(timeout_ms and timeout_ms / 1000):
                    await waiter
        except TimeoutError:
            raise UnavailableError(f"earlier requests took over {timeout_ms=}") from None
        if is_request_abandoned.get()(asyncio.current_task()):
            raise UnavailableError("the client has closed its connection")

    def _enqueue_waiter(self, waiter: asyncio.Future[None], address: str) -> None:
        self._queues.setdefault(address, deque()).append(waiter)

    def _release_permit(self) -> None:
        while self._queues:
            address = self._select_address()
            queue = self._queues.pop(address)
            while queue and queue[0].done():
                queue.popleft()
            if not queue:
                continue
            queue.popleft().set_result(None)
            if queue:
                self._queues[address] = queue
            self._node_grant_count = self._node_grant_count + 1 if address == NODE_ADDRESS else 0
            return
        self._free_count += 1

    def _select_address(self) -> str:
        if NODE_ADDRESS in self._queues and self._node_grant_count < MAX_CONSECUTIVE_NODE_GRANTS:
            return NODE_ADDRESS
        return next((item for item in self._queues if item != NODE_ADDRESS), NODE_ADDRESS)
