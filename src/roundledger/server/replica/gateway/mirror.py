"""A gateway's copy of its replica's state, and of whether that replica serves."""

import asyncio
from collections.abc import Callable

from msgspec.structs import replace

from roundledger.concurrency import get_monotonic_ms, wait_for_event
from roundledger.ledger.state import LedgerState
from roundledger.ledger.transition import apply_entry
from roundledger.protocol.checksums import is_intact
from roundledger.protocol.errors import CorruptMemoryError
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.protocol.rpc import Transport
from roundledger.server.gateway.endpoints import CALL_TIMEOUT_MS, RETRY_DELAY_MS
from roundledger.server.replica.api.ledger_source import LedgerSource
from roundledger.server.replica.cluster import BRIEF_WAIT_MS
from roundledger.server.replica.gateway import endpoints
from roundledger.server.replica.settings import ReplicaSettings
from roundledger.server.shared_calls import SharedCalls
from roundledger.server.state_digests import StateDigests
from roundledger.server.waiting import ChangeNotifier

# From the start of the call that returned a view. Afterwards, requests ask the replica first.
VIEW_LIFETIME_MS = 3 * endpoints.FOLLOW_WAIT_MS
# A gateway without polls, such as a busy leader's, fetches entries only this often.
IDLE_INTERVAL_MS = 400


class LedgerMirror(LedgerSource):
    """`run` raises `CorruptMemoryError` if the copy differs from the original."""

    def __init__(
        self, state: LedgerState, transport: Transport, replica_name: str, settings: ReplicaSettings
    ) -> None:
        super().__init__(state, settings)
        self.next_refresh_number = 1
        self.applied_index: int = state.log_index
        self.view = endpoints.ReplicaView(f"the gateway of {replica_name} has not caught up yet")
        self.view_listeners: list[Callable[[], None]] = []
        # Notified after each reply of the replica, and after each failure.
        self.changes = ChangeNotifier()
        self.has_caught_up = False
        self._transport = transport
        self._replica_name = replica_name
        self._view_expiry_ms = 0
        self._is_current = False
        self._waiter_count = 0
        self._is_needed = asyncio.Event()
        self._digests = StateDigests()
        self._digests.hash_state(state, self.applied_index)
        self._barriers = SharedCalls(self._run_barrier)

    async def run(self, has_polls: Callable[[], object]) -> None:
        while True:
            if self._is_current and not (has_polls() or self._waiter_count):
                self._is_needed.clear()
                await wait_for_event(self._is_needed, IDLE_INTERVAL_MS)
            request = endpoints.FollowRequest(self.applied_index + 1, self.view)
            start_ms, refresh_number = get_monotonic_ms(), self._start_refresh()
            try:
                reply = await self._transport.call(
                    self._replica_name,
                    endpoints.FOLLOW_REPLICA,
                    request,
                    timeout_ms=CALL_TIMEOUT_MS,
                )
            except RequestError as error:
                self._update_view(replace(self.view, refusal=str(error)))
                await asyncio.sleep(RETRY_DELAY_MS / 1000)
            else:
                self._view_expiry_ms = start_ms + VIEW_LIFETIME_MS
                self._apply_reply(reply)
                if self._is_current and self.is_available():
                    self.refreshed_number = refresh_number

    def is_available(self) -> bool:
        return self.view.refusal is None

    async def catch_up(self, barrier: endpoints.Barrier = endpoints.Barrier.APPLIED) -> None:
        await self._barriers.join_call(barrier)

    async def synchronize(self) -> None:
        await self.catch_up(endpoints.Barrier.COMMITTED)

    async def wait_for_index(self, log_index: int, timeout_ms: int = BRIEF_WAIT_MS) -> None:
        """Only the replica refuses a request, because this copy may merely be slow."""
        state = self.state
        self._is_needed.set()  # Also for a poll that is about to park.
        is_ready = (state.log_index >= log_index and self.is_available()) or await self._wait_until(
            lambda: state.log_index >= log_index and self.is_available(), timeout_ms
        )
        if not is_ready or get_monotonic_ms() >= self._view_expiry_ms:
            await self.catch_up()
        if state.log_index < log_index:
            raise UnavailableError(
                f"log_index={state.log_index} is behind min_log_index={log_index}"
            )

    def _start_refresh(self) -> int:
        self.next_refresh_number += 1
        return self.next_refresh_number - 1

    async def _wait_until(self, condition: Callable[[], bool], timeout_ms: int) -> bool:
        self._is_needed.set()
        self._waiter_count += 1
        try:
            return await self.changes.wait_until(condition, timeout_ms)
        finally:
            self._waiter_count -= 1

    async def _run_barrier(self, barrier: endpoints.Barrier) -> None:
        timeout_ms, request = CALL_TIMEOUT_MS, endpoints.BarrierRequest(barrier)
        refresh_number = self._start_refresh()
        try:
            reply = await self._transport.call(
                self._replica_name, endpoints.PASS_BARRIER, request, timeout_ms=timeout_ms
            )
        except UnavailableError as error:
            error.position = None  # This copy may not have reached it.
            raise
        log_index = reply.position.log_index
        if not await self._wait_until(lambda: self.applied_index >= log_index, timeout_ms):
            raise UnavailableError(f"the gateway of {self._replica_name} is behind {log_index=}")
        self.refreshed_number = refresh_number

    def _apply_reply(self, reply: endpoints.FollowReply) -> None:
        self._applied_ms = get_monotonic_ms() - reply.elapsed_ms
        numbered = list(enumerate(reply.entries, self.applied_index + 1))
        check_index = max((index for index, payload in numbered if not payload), default=0)
        for log_index, encoded_entry in numbered:
            outcome = apply_entry(self.state, encoded_entry)
            self.applied_index = log_index
            self._memoized_values.clear()
            if log_index == check_index:
                self._digests.hash_state(self.state, log_index)
            for listener in self.entry_listeners:
                listener(outcome)
        check = reply.state_check
        if self.state.log_index != self.applied_index or (
            check
            and is_intact(check)
            and self._digests.contradicts(check, self.state, self.applied_index)
        ):
            raise CorruptMemoryError(f"the state differs from that of {self._replica_name}")
        self._is_current = self.applied_index >= reply.position.log_index
        self.has_caught_up |= self._is_current
        self._update_view(reply.view)

    def _update_view(self, view: endpoints.ReplicaView) -> None:
        self.view = view
        for listener in self.view_listeners:
            listener()
        self.changes.notify()
