"""Waiting for a condition, for a shared operation, or for a call that may be aborted."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.protocol.rpc import CheckedTransport, Endpoint, ReplyT, RequestT, Transport

ItemT = TypeVar("ItemT")


class ChangeNotifier:
    """Wakes every task that is waiting at the time of `notify`."""

    def __init__(self) -> None:
        self._waiters: dict[asyncio.Future[None], None] = {}

    def notify(self) -> None:
        for waiter in self._waiters:
            if not waiter.done():
                waiter.set_result(None)
        self._waiters.clear()

    async def wait_for_change(self) -> None:
        waiter = asyncio.get_running_loop().create_future()
        self._waiters[waiter] = None
        try:
            await waiter
        finally:
            self._waiters.pop(waiter, None)

    async def wait_until(self, condition: Callable[[], object], timeout_ms: int | None) -> bool:
        """Return whether `condition` holds within `timeout_ms`. None waits without a limit."""
        if condition():
            return True
        # `asyncio.timeout` costs several times as much as a timer, and every upload waits here.
        loop = asyncio.get_running_loop()
        is_expired = False

        def expire_wait() -> None:
            nonlocal is_expired
            is_expired = True
            if not waiter.done():
                waiter.set_result(None)

        timer = None if timeout_ms is None else loop.call_later(timeout_ms / 1000, expire_wait)
        try:
            while not is_expired:
                waiter: asyncio.Future[None] = loop.create_future()
                self._waiters[waiter] = None
                await waiter
                if condition():
                    return True
            return False
        finally:
            self._waiters.pop(waiter, None)
            if timer:
                timer.cancel()


class Batcher(Generic[ItemT]):
    """Processes one batch at a time. Each item joins a batch that starts after its submission."""

    def __init__(
        self,
        process_batch: Callable[[list[ItemT]], Awaitable[object]],
        compute_delay_ms: Callable[[], int] = int,
    ) -> None:
        """`compute_delay_ms` returns for how long a batch's first item waits for others."""
        self._process_batch = process_batch
        self._compute_delay_ms = compute_delay_ms
        self._queue: list[tuple[ItemT, asyncio.Future[str | None]]] = []
        self._has_items = asyncio.Event()

    async def submit_item(self, item: ItemT) -> None:
        """Return once `item` is processed, or raise `UnavailableError` if its batch fails."""
        completion: asyncio.Future[str | None] = asyncio.get_running_loop().create_future()
        self._queue.append((item, completion))
        self._has_items.set()
        if failure := await completion:
            raise UnavailableError(failure)

    async def run(self) -> None:
        while True:
            await self._has_items.wait()
            if delay_ms := self._compute_delay_ms():
                await asyncio.sleep(delay_ms / 1000)
            self._has_items.clear()
            batch, self._queue = self._queue, []
            failure = None
            try:
                await self._process_batch([item for item, _ in batch])
            except RequestError as error:
                failure = str(error)
            for _, completion in batch:
                if not completion.done():
                    completion.set_result(failure)


class AbortableCalls:
    """A `Transport` whose calls to a node can be ended early, once that node is known to fail."""

    def __init__(self, transport: Transport) -> None:
        self._transport = CheckedTransport(transport)
        self._called_names: dict[asyncio.Timeout, str] = {}

    async def call(
        self,
        node_name: str,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        *,
        timeout_ms: int,
    ) -> ReplyT:
        try:
            async with asyncio.timeout(None) as scope:
                self._called_names[scope] = node_name
                return await self._transport.call(
                    node_name, endpoint, request, timeout_ms=timeout_ms
                )
        except TimeoutError:
            raise UnavailableError(f"{node_name} stopped answering") from None
        finally:
            del self._called_names[scope]

    def abort_calls(self, node_name: str) -> None:
        for scope, called_name in self._called_names.items():
            if called_name == node_name and scope.when() is None:
                scope.reschedule(0)
