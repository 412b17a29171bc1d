"""Hints from outsiders. See journal/witnesses.md.

Anybody can send one, so the referee executes them one at a time, once it is idle or the report is
overdue, and logs nothing unless its own result differs too.
"""

import asyncio
import logging
from collections.abc import Callable, Iterable
from contextlib import suppress
from enum import IntEnum
from typing import NoReturn

from roundledger.client.calls.reader import Reader
from roundledger.client.execution.reference import fetch_base_weights
from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger.takedowns import has_removed_data
from roundledger.protocol.api.watching import FakeReport, FakeReportReply
from roundledger.protocol.audits import get_claimed_result
from roundledger.protocol.contributions import Header
from roundledger.protocol.errors import CorruptMemoryError, RoundledgerError
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.rpc import caller_address
from roundledger.protocol.signatures import PublicKey
from roundledger.protocol.upload_credentials import (
    FIRST_WITNESS_INDEX,
    CredentialVerifier,
    list_witness_keys,
)
from roundledger.server.caching import LruCache
from roundledger.server.follower import LedgerFollower
from roundledger.server.key_limits import MAX_TRACKED_KEY_COUNT, KeyLimiter
from roundledger.server.referee.cases import Case
from roundledger.server.referee.evaluator import Evaluator
from roundledger.server.referee.suspect_cases import SuspectCases
from roundledger.server.serving import find_active_key
from roundledger.server.waiting import ChangeNotifier

# Of anonymous senders. A key always has room for one.
MAX_PENDING_COUNT = 64
# After a false report, its sender is ignored for this many round lengths.
SUSPENSION_ROUND_COUNT = 100
# And reports of its rank wait for this multiple of the time that the report took.
PAUSE_FACTOR = 9
# A report that has had its turn for this many round lengths ranks like a hint.
OVERDUE_ROUND_COUNT = 1

logger = logging.getLogger(__name__)


class _Rank(IntEnum):
    # Or the owner.
    WITNESS = 0
    PARTICIPANT = 1
    ANONYMOUS = 2


class FakeReports:
    def __init__(
        self,
        follower: LedgerFollower,
        evaluator: Evaluator,
        suspect_cases: SuspectCases,
        notify_change: Callable[[], None],
        has_mismatch: Callable[[], bool],
    ) -> None:
        """While `has_mismatch`, no report becomes overdue: a wrong referee's answer would keep an
        equally wrong volunteer waiting.
        """
        self._has_mismatch = has_mismatch
        self._follower = follower
        self._evaluator = evaluator
        self._suspect_cases = suspect_cases
        self._notify_change = notify_change
        self._limiter = KeyLimiter(lambda: follower.state.position)
        self._credentials = CredentialVerifier(follower.state.run_id, self._find_key)
        # By sender, which is a key or an address, oldest first. Each has one at a time.
        self._pending: dict[_Rank, dict[str, Header]] = {rank: {} for rank in _Rank}
        # The end of each rank's pause, or the later arrival of a report in its empty queue.
        self._turn_ms = dict.fromkeys(_Rank, 0)
        self._suspended_until_ms: LruCache[str, int] = LruCache(MAX_TRACKED_KEY_COUNT)
        self._is_reproduced: LruCache[Header, bool] = LruCache(MAX_PENDING_COUNT)
        self._current: Case | None = None
        self._is_idle = False
        # The time from which the next or the current report is overdue.
        self._overdue_ms = 0
        self._changes = ChangeNotifier()

    async def submit_report(self, request: FakeReport) -> FakeReportReply:
        await self._limiter.delay_reply(None)
        await self._follower.wait_for_index(request.min_log_index)
        rank, sender = self._identify_sender(request)
        pending = self._pending[rank]
        is_suspended = get_monotonic_ms() < (self._suspended_until_ms.get(sender) or 0)
        is_full = rank is _Rank.ANONYMOUS and len(pending) >= MAX_PENDING_COUNT
        if not (is_suspended or is_full or sender in pending):
            if not pending:
                self._turn_ms[rank] = max(self._turn_ms[rank], get_monotonic_ms())
            pending[sender] = request.header
            self._changes.notify()
        return FakeReportReply(
            self._follower.state.position,
            is_taken=pending.get(sender) == request.header,
            is_reproduced=self._is_reproduced.get(request.header),
            has_suspected_fake=any(True for _ in self._suspect_cases),
        )

    def append_case(self, cases: Iterable[Case]) -> list[Case]:
        """Return the referee's `cases`, and behind them the report that is being executed."""
        ordered = list(cases)
        self._is_idle = not ordered
        self._changes.notify()
        return [*ordered, self._current] if self._current else ordered

    def find_overdue_case(self) -> Case | None:
        return self._current if get_monotonic_ms() >= self._overdue_ms else None

    async def run(self) -> NoReturn:
        while True:
            rank, header = await self._wait_for_report()
            start_ms = get_monotonic_ms()
            is_false = False
            try:
                is_false = self._is_reproduced.put(header, not await self._check_report(header))
            except CorruptMemoryError:
                raise
            except RoundledgerError as error:
                logger.info("cannot check the reported fake of %s: %s", header.slot, error)
            self._current, now_ms = None, get_monotonic_ms()
            self._remove_reports(header, is_false=is_false)
            self._turn_ms[rank] = now_ms + PAUSE_FACTOR * (now_ms - start_ms)

    def _find_key(self, index: ParticipantIndex) -> PublicKey | None:
        state = self._follower.state
        return find_active_key(state, index) or list_witness_keys(state.manifest).get(index)

    def _identify_sender(self, request: FakeReport) -> tuple[_Rank, str]:
        if (index := self._credentials.find_signer(request.credential)) is None:
            return _Rank.ANONYMOUS, caller_address.get()
        return _Rank.WITNESS if index >= FIRST_WITNESS_INDEX else _Rank.PARTICIPANT, f"key {index}"

    async def _wait_for_report(self) -> tuple[_Rank, Header]:
        """Within a rank, contributions to non-final rounds go first: a rollback can undo them."""
        await self._changes.wait_until(lambda: any(self._pending.values()), None)
        while True:
            await self._changes.wait_until(lambda: self._is_idle or not self._has_mismatch(), None)
            overdue_delay_ms = OVERDUE_ROUND_COUNT * self._follower.state.policy.round_ms
            rank = self._select_rank(overdue_delay_ms)
            turn_ms = self._turn_ms[rank]
            self._overdue_ms = turn_ms + overdue_delay_ms
            delay_ms = (turn_ms if self._is_idle else self._overdue_ms) - get_monotonic_ms()
            if delay_ms <= 0:
                break
            with suppress(TimeoutError):
                async with asyncio.timeout(delay_ms / 1000):
                    await self._changes.wait_for_change()
        headers = list(self._pending[rank].values())
        return rank, next(filter(self._follower.state.find_contribution, headers), headers[0])

    def _select_rank(self, overdue_delay_ms: int) -> _Rank:
        """Return the rank with the earliest turn. Until that is overdue, higher ranks go first."""
        now_ms = get_monotonic_ms()
        turns_ms = {rank: self._turn_ms[rank] for rank in _Rank if self._pending[rank]}
        earliest = min(turns_ms, key=turns_ms.__getitem__)
        if not self._is_idle or now_ms >= turns_ms[earliest] + overdue_delay_ms:
            return earliest
        return next((rank for rank, turn_ms in turns_ms.items() if turn_ms <= now_ms), earliest)

    def _remove_reports(self, header: Header, *, is_false: bool) -> None:
        """One execution answers all reports of `header`."""
        duration_ms = SUSPENSION_ROUND_COUNT * self._follower.state.policy.round_ms
        for pending in self._pending.values():
            for sender in [sender for sender, item in pending.items() if item == header]:
                del pending[sender]
                if is_false:
                    self._suspended_until_ms.put(sender, get_monotonic_ms() + duration_ms)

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
