"""Lets any number of concurrent reads share one confirmation of the commit index."""

import asyncio
from collections.abc import Awaitable, Callable

from roundledger.consensus.core import Consensus
from roundledger.consensus.settings import LogSettings
from roundledger.protocol.api.common import Empty
from roundledger.protocol.replies import RequestError
from roundledger.protocol.rpc import NodeRole, Service, Transport
from roundledger.server.replica.log.endpoints import GET_READ_INDEX, ReadIndexReply


class ReadIndexes:
    def __init__(
        self,
        get_core: Callable[[], Consensus],
        transport: Transport,
        service: Service,
        settings: LogSettings,
        request_flush: Callable[[Callable[[], bool]], Awaitable[None]],
    ) -> None:
        """`request_flush` sends the core's messages, and returns once its argument is true."""
        self._get_core = get_core
        self._transport = transport
        self._retry_interval_ms = settings.retry_interval_ms
        self._request_flush = request_flush
        service.bind(GET_READ_INDEX, self._confirm_commit_index)
        # An ordered set. A waiter that times out removes itself.
        self._waiters: dict[asyncio.Future[int], None] = {}
        self._has_waiters = asyncio.Event()

    async def get_read_index(self) -> int:
        """Return the result of a fetch that began after this call; an earlier one may be stale."""
        waiter: asyncio.Future[int] = asyncio.get_running_loop().create_future()
        self._waiters[waiter] = None
        self._has_waiters.set()
        try:
            return await waiter
        finally:
            del self._waiters[waiter]

    async def run(self) -> None:
        while True:
            await self._has_waiters.wait()
            self._has_waiters.clear()
            while waiters := [waiter for waiter in self._waiters if not waiter.done()]:
                try:
                    read_index = await self._fetch_read_index()
                except RequestError:
                    await asyncio.sleep(self._retry_interval_ms / 1000)
                    continue
                for waiter in waiters:
                    if not waiter.done():
                        waiter.set_result(read_index)

    async def _fetch_read_index(self) -> int:
        core = self._get_core()
        if core.leader_index is None or core.leader_index == core.own.replica_index:
            reply = await self._confirm_commit_index(Empty())
        else:
            name = NodeRole.REPLICA.format_name(core.leader_index)
            timeout_ms = core.timer.contact_timeout_ms
            reply = await self._transport.call(name, GET_READ_INDEX, Empty(), timeout_ms=timeout_ms)
        return reply.commit_index

    async def _confirm_commit_index(self, _: Empty) -> ReadIndexReply:
        core = self._get_core()
        term = core.term
        leadership = core.get_leadership(term)
        # Until the term's first entry commits, earlier commits may be unknown to this leader.
        read_index = max(core.log.commit_index, leadership.first_index)
        sequence = leadership.request_heartbeat()
        await self._request_flush(
            lambda: core.get_leadership(term).is_confirmed(core.own, sequence)
        )
        return ReadIndexReply(read_index)
