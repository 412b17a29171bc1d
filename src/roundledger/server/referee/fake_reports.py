"""Hints from outsiders. See journal/witnesses.md.

Anybody can send one, so the referee executes them one at a time, only while it is idle, and logs
nothing unless its own result differs too.
"""

import asyncio
import logging
from collections.abc import Callable, Iterable
from typing import NoReturn

from roundledger.client.calls.reader import Reader
from roundledger.client.execution.reference import fetch_base_weights
from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger.takedowns import has_removed_data
from roundledger.protocol.api.watching import FakeReport, FakeReportReply
from roundledger.protocol.audits import get_claimed_result
from roundledger.protocol.contributions import Header
from roundledger.protocol.errors import CorruptMemoryError, RoundledgerError
from roundledger.protocol.rpc import caller_address
from roundledger.server.caching import LruCache
from roundledger.server.follower import LedgerFollower
from roundledger.server.key_limits import MAX_TRACKED_KEY_COUNT, KeyLimiter
from roundledger.server.referee.cases import Case
from roundledger.server.referee.evaluator import Evaluator
from roundledger.server.referee.suspect_cases import SuspectCases
from roundledger.server.waiting import ChangeNotifier

MAX_PENDING_COUNT = 64
# After a false report, its address is ignored for this many round lengths.
SUSPENSION_ROUND_COUNT = 100
# And the referee pauses for this multiple of the time that the report took.
PAUSE_FACTOR = 9

logger = logging.getLogger(__name__)


class FakeReports:
    def __init__(
        self,
        follower: LedgerFollower,
        evaluator: Evaluator,
        suspect_cases: SuspectCases,
        notify_change: Callable[[], None],
    ) -> None:
        self._follower = follower
        self._evaluator = evaluator
        self._suspect_cases = suspect_cases
        self._notify_change = notify_change
        self._limiter = KeyLimiter(lambda: follower.state.position)
        # By address, oldest first. Each has one at a time.
        self._pending: dict[str, Header] = {}
        self._suspended_until_ms: LruCache[str, int] = LruCache(MAX_TRACKED_KEY_COUNT)
        self._is_reproduced: LruCache[Header, bool] = LruCache(MAX_PENDING_COUNT)
        self._current: Case | None = None
        self._is_idle = False
        self._changes = ChangeNotifier()

    async def submit_report(self, request: FakeReport) -> FakeReportReply:
        await self._limiter.delay_reply(None)
        await self._follower.wait_for_index(request.min_log_index)
        address = caller_address.get()
        is_suspended = get_monotonic_ms() < (self._suspended_until_ms.get(address) or 0)
        is_full = address in self._pending or len(self._pending) >= MAX_PENDING_COUNT
        if not (is_suspended or is_full):
            self._pending[address] = request.header
            self._changes.notify()
        return FakeReportReply(
            self._follower.state.position,
            is_taken=self._pending.get(address) == request.header,
            is_reproduced=self._is_reproduced.get(request.header),
            has_suspected_fake=any(True for _ in self._suspect_cases),
        )

    def append_case(self, cases: Iterable[Case]) -> list[Case]:
        """Return the referee's `cases`, and behind them the report that is being executed."""
        ordered = list(cases)
        self._is_idle = not ordered
        self._changes.notify()
        return [*ordered, self._current] if self._current else ordered

    async def run(self) -> NoReturn:
        while True:
            await self._changes.wait_until(lambda: bool(self._is_idle and self._pending), None)
            (address, header), start_ms = next(iter(self._pending.items())), get_monotonic_ms()
            is_false = False
            try:
                is_false = self._is_reproduced.put(header, not await self._check_report(header))
            except CorruptMemoryError:
                raise
            except RoundledgerError as error:
                logger.info("cannot check the reported fake of %s: %s", header.slot, error)
            self._current, now_ms = None, get_monotonic_ms()
            if is_false:
                duration_ms = SUSPENSION_ROUND_COUNT * self._follower.state.policy.round_ms
                self._suspended_until_ms.put(address, now_ms + duration_ms)
            del self._pending[address]
            await asyncio.sleep(PAUSE_FACTOR * (now_ms - start_ms) / 1000)

    async def _check_report(self, header: Header) -> bool:
        """Return False if the referee's execution confirms `header`."""
        self._current = case = await self._find_case(header)
        if case is None:  # A verdict or a rollback can overtake a true report.
            return True
        self._notify_change()
        execution = await self._evaluator.execute_slot(
            case.slot, case.stripe_weights, case.named_digest
        )
        result = execution.compute_result(self._follower.state.run_id, case.slot)
        if result == get_claimed_result(header):
            return False
        await self._suspect_cases.add_case(case)
        return True

    async def _find_case(self, header: Header) -> Case | None:
        state, slot = self._follower.state, header.slot
        if has_removed_data(state, slot) or any(item.slot == slot for item in state.advisories):
            return None
        if contribution := state.find_contribution(header):
            return Case(contribution.signed_header, state.get_stripe_weights(header))
        if not 0 < slot.round_number <= state.final_round:
            return None
        reader = Reader(self._evaluator.downloader.session)
        reader.session.observe_position(state.position)
        reply = await reader.fetch_round(slot.round_number)
        if signed_header := next((item for item in reply.headers if item.body == header), None):
            return Case(signed_header, await fetch_base_weights(reader, state.manifest, reply))
        return None
