"""Notices that the owner has restored the ledger from a backup under a running participant."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NoReturn, TypeVar

from roundledger.client.context import ParticipantContext
from roundledger.client.events import RequestFailed
from roundledger.client.session import WITNESS_COUNT, Session
from roundledger.concurrency import TaskScope
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.ownership import GET_USED_NUMBERS
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.replies import RequestError

MIN_CHECK_INTERVAL_MS = 1_000

T = TypeVar("T")


class LedgerRestoredError(RoundledgerError):
    """The ledger has lost entries that this participant has seen."""


class RestoreWatcher:
    def __init__(self, context: ParticipantContext) -> None:
        self._context = context
        self._exclusions = context.resources.exclusions
        self._position_check = asyncio.Event()
        self._exclusions_check = asyncio.Event()
        self._revision = 0

    def observe_failure(self, error: Exception) -> None:
        position = error.position if isinstance(error, RequestError) else None
        if position and position.log_index < self._context.session.position.log_index:
            self._position_check.set()

    def check_exclusions(self) -> None:
        """A restored ledger can outgrow the position unnoticed, so call this after every poll."""
        if self._exclusions.is_contradicted or self._exclusions.revision != self._revision:
            self._exclusions_check.set()

    async def repeat_after_restores(self, work: Callable[[], Awaitable[T]]) -> T:
        """Cancel `work` after a restore, with its uploads and results, and start it again."""
        context = self._context
        while True:
            self._revision = self._exclusions.revision
            try:
                async with TaskScope() as scope:
                    for event, check in (
                        (self._position_check, self._verify_position),
                        (self._exclusions_check, self._verify_exclusions),
                    ):
                        scope.create_task(self._run_checks(event, check))
                    return await work()
            except LedgerRestoredError as error:
                context.session.forget_position()
                context.challenge_results.clear()
                self._exclusions.forget_rounds()
                context.emit_event(RequestFailed(f"{error}; continuing from its present state"))

    async def _run_checks(
        self, requested: asyncio.Event, check: Callable[[], Awaitable[None]]
    ) -> NoReturn:
        while True:
            await requested.wait()
            requested.clear()
            with suppress(RequestError):  # The next poll or failure requests another check.
                await check()
            interval_ms = max(MIN_CHECK_INTERVAL_MS, self._context.session.min_hedge_ms)
            await asyncio.sleep(interval_ms / 1000)

    async def _verify_exclusions(self) -> None:
        await self._exclusions.fetch_chunk_map(self._context.session, 0)
        if self._exclusions.revision != self._revision:
            raise LedgerRestoredError("the ledger has other exclusions than before")

    async def _verify_position(self) -> None:
        """The read passes a barrier, so a replica that only lags cannot answer with less."""
        shared = self._context.session
        log_index = shared.position.log_index
        # A session of its own sends no `min_log_index`, and its failures request no further checks.
        session = Session(shared.transport, shared.replica_names, shared.random)
        names: list[str] = []
        for _ in session.replica_names[:WITNESS_COUNT]:
            name, reply = await session.select_replica(
                GET_USED_NUMBERS, Read(), excluded_names=names
            )
            if reply.position.log_index >= log_index:
                return
            names.append(name)
        raise LedgerRestoredError(f"the ledger went back behind log_index={log_index}")
