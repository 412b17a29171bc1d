"""Notices that the ledger was restored from an old copy, and shows the replicas the proof.

Servers that were restored from snapshots of their machines cannot know that. A participant
therefore keeps a recent certificate, and presents it before it works and before it replaces it.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NoReturn, TypeVar

from roundledger.client.calls.session import WITNESS_COUNT, Session
from roundledger.client.duties.context import ParticipantContext
from roundledger.client.events import RequestFailed
from roundledger.concurrency import TaskScope
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.ownership import GET_USED_NUMBERS
from roundledger.protocol.api.participation import Duties
from roundledger.protocol.api.reads import GET_CERTIFICATE, CertificateRead
from roundledger.protocol.api.restores import PRESENT_CERTIFICATE, PresentRequest
from roundledger.protocol.certificates import Cosigned
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.replies import InvalidRequestError, RequestError, UnavailableError

MIN_CHECK_INTERVAL_MS = 1_000
# Times the number of hosts, so that a fleet of any size renews one certificate per interval.
RENEWAL_INTERVAL_MS_PER_HOST = 1_000
RENEWAL_TIMEOUT_MS = 5_000

T = TypeVar("T")


class LedgerRestoredError(RoundledgerError):
    """The ledger has lost entries that this participant has seen."""


class RestoreWatcher:
    def __init__(self, context: ParticipantContext) -> None:
        self._is_presented = False
        self._renewal = asyncio.Event()
        self._host_count = 1
        # The epoch and the final round of the latest duties.
        self._progress: tuple[int, int] | None = None
        self._context = context
        self._exclusions = context.resources.exclusions
        self._position_check = asyncio.Event()
        self._exclusions_check = asyncio.Event()
        self._revision = 0

    def observe_failure(self, error: Exception) -> None:
        position = error.position if isinstance(error, RequestError) else None
        if position and position.log_index < self._context.session.position.log_index:
            self._position_check.set()

    def observe_duties(self, duties: Duties) -> None:
        """A restored ledger can outgrow the position unnoticed, so call this after every poll."""
        self._host_count = max(1, duties.host_count)
        progress = duties.position.epoch, duties.final_round
        if self._context.resources.certificate_store and progress != self._progress:
            self._progress = progress
            self._renewal.set()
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
                    scope.create_task(self._renew_certificates())
                    if not self._is_presented:
                        with suppress(RequestError):  # `work` reports a lasting refusal.
                            await self._present_certificate(context.session)
                        self._is_presented = True
                    return await work()
            except LedgerRestoredError as error:
                self._is_presented = False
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

    async def _renew_certificates(self) -> NoReturn:
        shared = self._context.session
        while True:
            await self._renewal.wait()
            if reports := self._context.resources.verdict_reports:
                with suppress(RequestError):  # The next renewal repeats it.
                    await reports.submit_earlier_reports(self._create_session(RENEWAL_TIMEOUT_MS))
            mean_ms = RENEWAL_INTERVAL_MS_PER_HOST * self._host_count
            await asyncio.sleep(shared.random.uniform(0, 2 * mean_ms) / 1000)
            self._renewal.clear()
            try:
                await self._renew_certificate(self._create_session(RENEWAL_TIMEOUT_MS))
            except UnavailableError:
                self._renewal.set()
            except RequestError:  # No round is final yet.
                continue

    async def _renew_certificate(self, session: Session) -> None:
        store = self._context.resources.certificate_store
        if store and not await self._present_certificate(session):
            if reports := self._context.resources.verdict_reports:
                await reports.renew_report(session)
            reply = await session.call_replica(GET_CERTIFICATE, CertificateRead())
            await store.keep_if_newer(reply.certificate)

    async def _present_certificate(self, session: Session) -> bool:
        """Return whether the ledger has stopped."""
        store = self._context.resources.certificate_store
        if not store or (held := store.certificate) is None:
            return False
        request = PresentRequest(Cosigned(held.finalization, held.cosignatures))
        with suppress(InvalidRequestError):  # The owner has replaced the keys that signed it.
            return (await session.call_replica(PRESENT_CERTIFICATE, request)).is_contradicted
        return False

    def _create_session(self, retry_timeout_ms: int | None = None) -> Session:
        """Return one that sends no `min_log_index`, and whose failures request no checks."""
        shared = self._context.session
        return Session(
            shared.transport,
            shared.replica_names,
            shared.random,
            affinity=self._context.participant_index,
            retry_timeout_ms=retry_timeout_ms,
        )

    async def _verify_exclusions(self) -> None:
        await self._exclusions.fetch_chunk_map(self._context.session, 0)
        if self._exclusions.revision != self._revision:
            raise LedgerRestoredError("the ledger has other exclusions than before")

    async def _verify_position(self) -> None:
        """The read passes a barrier, so a replica that only lags cannot answer with less."""
        session, log_index = self._create_session(), self._context.session.position.log_index
        names: list[str] = []
        for _ in session.replica_names[:WITNESS_COUNT]:
            name, reply = await session.select_replica(
                GET_USED_NUMBERS, Read(), excluded_names=names
            )
            if reply.position.log_index >= log_index:
                return
            names.append(name)
        raise LedgerRestoredError(f"the ledger went back behind log_index={log_index}")
