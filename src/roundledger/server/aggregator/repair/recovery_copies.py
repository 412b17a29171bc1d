"""Gives the archive what `restore` needs: the ledger, certificates and each stripe's state.

Nothing waits for these copies. See journal/recovery-from-the-archive.md.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple, NoReturn, TypeVar

from roundledger.concurrency import get_monotonic_ms, retry_until_success, run_concurrently
from roundledger.protocol.api.reads import (
    GET_CERTIFICATE,
    READ_ENTRIES,
    CertificateRead,
    EntriesRead,
)
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.early_copies import MIN_UPLOAD_BYTES_PER_MS
from roundledger.server.aggregator.repair.scrubber import MEAN_DOWNLOAD_BYTES, compute_pause_ms
from roundledger.server.aggregator.repair.takeovers import TAKEOVER_DELAY_MS
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.aggregator.store.archive import encode_checked
from roundledger.server.aggregator.store.archived_rounds import ARCHIVE_BLOCK_BYTES
from roundledger.server.aggregator.store.durability import compute_min_age_ms, wait_for_durability
from roundledger.server.aggregator.store.recovery_archive import (
    SPAN_ENTRY_COUNT,
    WINDOW_ROUND_COUNT,
    LedgerSegment,
    RecoveryObjects,
    get_span_start,
)
from roundledger.server.aggregator.store.states import SnapshotKey, StateStore
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.tasks import LOGGED_FAILURE_COUNT, RECOVERABLE_ERRORS
from roundledger.server.problems import ProblemRegistry
from roundledger.storage.disk import DamagedRecordError

ValueT = TypeVar("ValueT")

logger = logging.getLogger(__name__)

POLL_INTERVAL_MS = 1_000
RETRY_DELAY_MS = 5_000
# A process that starts, or whose archive was down, copies the certificates of this many rounds.
RECENT_ROUND_COUNT = 2 * WINDOW_ROUND_COUNT
# The states of these many windows stay. The rounds that follow the latest may not be archived yet.
KEPT_WINDOW_COUNT = 2
# After an outage of the group, states of this many earlier windows are searched and deleted.
SEARCHED_WINDOW_COUNT = 8


async def _retry_until_done(action: Callable[[], Awaitable[ValueT]]) -> ValueT:
    def log_failure(error: Exception, failure_count: int) -> None:
        if failure_count == LOGGED_FAILURE_COUNT:
            logger.warning("a copy for `restore` keeps failing: %s", error)

    return await retry_until_success(action, RECOVERABLE_ERRORS, RETRY_DELAY_MS, log_failure)


class _Milestone(NamedTuple):
    """The ledger is copied whenever one of these has changed."""

    final_round: int = 0
    link_index: int = 0
    order_count: int = 0
    participant_count: int = 0


@dataclass
class _Cursor:
    next_index: int
    # The segment before `next_index`, until it has been compared with the replicas' ledger.
    unverified: LedgerSegment | None = None
    certified_round: int = 0
    link_index: int = 0


class LedgerCopier:
    """The first member of stripe 0's group copies at once, and the others check that later."""

    def __init__(
        self,
        ledger: LedgerView,
        objects: RecoveryObjects,
        settings: AggregatorSettings,
        get_rank: Callable[[], int],
        problems: ProblemRegistry,
    ) -> None:
        self._ledger = ledger
        self._objects = objects
        self._settings = settings
        self._get_rank = get_rank
        self._problems = problems
        # The entries before this one are the scrubber's.
        self._confirmed_index = get_span_start(ledger.state.log_index)
        self._confirmed = _Milestone()

    async def run(self) -> None:
        """The second follower replaces what the store has lost before it was durable."""
        age_ms = compute_min_age_ms(self._settings.archive_durability_ms)
        await run_concurrently(
            [
                self._follow_ledger(0, is_confirming=False),
                self._follow_ledger(age_ms + POLL_INTERVAL_MS, is_confirming=True),
            ]
        )

    async def _follow_ledger(self, delay_ms: int, *, is_confirming: bool) -> NoReturn:
        cursor, copied = _Cursor(self._confirmed_index), _Milestone()
        while True:
            await asyncio.sleep(POLL_INTERVAL_MS / 1000)
            state = self._ledger.state
            counts = len(state.orders), len(state.participants)
            milestone = _Milestone(state.final_round, state.certificate_link.log_index, *counts)
            if milestone != copied:
                copy_milestone = partial(self._copy_milestone, cursor, milestone, state.log_index)
                await asyncio.sleep((self._get_rank() * TAKEOVER_DELAY_MS + delay_ms) / 1000)
                await _retry_until_done(copy_milestone)
                copied = milestone
                if is_confirming:
                    self._confirmed_index, self._confirmed = cursor.next_index, milestone

    async def check_objects(self) -> None:
        """This also copies the entries that precede the archive, the latest first."""
        await asyncio.sleep(self._get_rank() * TAKEOVER_DELAY_MS / 1000)
        last_index = min(self._confirmed_index - 1, self._ledger.state.log_index)
        for start in reversed(range(1, last_index + 1, SPAN_ENTRY_COUNT)):
            stop = min(last_index, start + SPAN_ENTRY_COUNT - 1)
            with suppress(*RECOVERABLE_ERRORS):
                await self._copy_entries(_Cursor(start), stop, is_paced=True)
        if (confirmed := self._confirmed).final_round:
            await self._copy_certificate(confirmed.final_round, confirmed.link_index)

    async def _copy_milestone(self, cursor: _Cursor, milestone: _Milestone, log_index: int) -> None:
        await self._copy_entries(cursor, log_index)
        await self._require_agreement(cursor, log_index)
        final_round, link_index = milestone.final_round, milestone.link_index
        first_round = max(cursor.certified_round, final_round - RECENT_ROUND_COUNT) + 1
        if link_index != cursor.link_index:
            first_round = max(1, min(first_round, final_round))
        for number in range(first_round, final_round + 1):
            await self._copy_certificate(number, link_index)
            cursor.certified_round = number
        cursor.link_index = link_index

    async def _copy_certificate(self, round_number: int, link_index: int) -> None:
        key = self._objects.format_certificate_key(round_number, link_index)
        async with self._objects.client.lock_key(key):
            if await self._objects.find_certificate(key) is None:
                request = CertificateRead(round_number, min_log_index=self._ledger.state.log_index)
                reply = await self._ledger.call_replica(GET_CERTIFICATE, request)
                await self._objects.client.write_object(key, encode_checked(reply.certificate))

    async def _copy_entries(
        self, cursor: _Cursor, last_index: int, *, is_paced: bool = False
    ) -> None:
        objects, rate = self._objects, self._settings.archive_scrub_requests_per_second
        while (first_index := cursor.next_index) <= last_index:
            async with objects.client.lock_key(objects.format_segment_key(first_index)):
                if found := await objects.find_segment(first_index):
                    segment = cursor.unverified = found
                else:
                    await self._require_agreement(cursor, last_index)
                    span_end = get_span_start(first_index) + SPAN_ENTRY_COUNT - 1
                    entries = await self._fetch_entries(first_index, min(last_index, span_end))
                    await objects.write_segment(segment := LedgerSegment(first_index, entries))
            cursor.next_index = segment.last_index + 1
            if found and is_paced:
                await asyncio.sleep((1 + sum(map(len, found.entries)) / MEAN_DOWNLOAD_BYTES) / rate)

    async def _require_agreement(self, cursor: _Cursor, log_index: int) -> None:
        """Nodes from an old backup must not append their history to the one that they lack."""
        if (segment := cursor.unverified) is None or log_index < segment.first_index:
            return
        index = min(log_index, segment.last_index)
        (entry,) = await self._fetch_entries(index, index)
        if entry != segment.entries[index - segment.first_index]:
            message = (
                f"the archive has another entry at log_index={index} than the replicas' ledger, "
                f"so it gets no further ones. To abandon that history, move {self._objects.prefix} "
                "out of the archive and restart the aggregators"
            )
            self._problems.report_problem("archive_conflict", message, subject="ledger")
            raise VerificationError(message)
        if index == segment.last_index:
            cursor.unverified = None

    async def _fetch_entries(self, first_index: int, last_index: int) -> tuple[bytes, ...]:
        """Return the first entry of the range, and as many others as fit one reply."""
        request = EntriesRead(first_index, last_index - first_index + 1, min_log_index=last_index)
        entries = await self._ledger.read_confirmed(READ_ENTRIES, request, lambda i: i.entries)
        if not entries:
            raise UnavailableError(f"the replicas sent no entry at log_index={first_index}")
        return entries


class StateCopier:
    """Copies one final snapshot per window. Each further member checks that later in the window."""

    def __init__(
        self,
        store: StripeStore,
        states: StateStore,
        objects: RecoveryObjects,
        peers: PeerGroup,
        pacer: BulkPacer,
        memory_lock: asyncio.Lock,
    ) -> None:
        """With `memory_lock`, a process copies the state of one stripe at a time."""
        self._store = store
        self._stripe = store.stripe
        self._states = states
        self._objects = objects
        self._peers = peers
        self._pacer = pacer
        self._memory_lock = memory_lock

    async def run(self) -> NoReturn:
        settings, checked_window, next_check_ms = self._stripe.settings, -1, 0
        request_count = (
            self._stripe.held_stripe_count * self._stripe.state_bytes // ARCHIVE_BLOCK_BYTES
        )
        scrub_ms = 1000 * request_count // settings.archive_scrub_requests_per_second
        pause_ms = int(compute_pause_ms(settings, scrub_ms))
        while True:
            await asyncio.sleep(POLL_INTERVAL_MS / 1000)
            round_number = self._states.get_final_snapshot_round()
            window, offset = divmod(round_number, WINDOW_ROUND_COUNT)
            share = WINDOW_ROUND_COUNT // len(self._peers.member_names)
            rank = self._peers.get_rank(window + self._stripe.index)
            is_checked = window == checked_window and get_monotonic_ms() < next_check_ms
            if round_number and offset >= rank * share and not is_checked:
                await asyncio.sleep(rank * TAKEOVER_DELAY_MS / 1000)
                while await _retry_until_done(partial(self._copy_state, window)):
                    await wait_for_durability(settings.archive_durability_ms)
                    await asyncio.sleep(POLL_INTERVAL_MS / 1000)
                checked_window = window
                next_check_ms = get_monotonic_ms() + scrub_ms + pause_ms

    async def _copy_state(self, window: int) -> bool:
        """Return whether a state was written. Once one is there, delete the outdated ones."""
        objects, index = self._objects, self._stripe.index
        if await objects.has_state(index, window):
            last_outdated = window - KEPT_WINDOW_COUNT
            first_outdated = max(0, last_outdated - SEARCHED_WINDOW_COUNT)
            try:
                for outdated in range(first_outdated, last_outdated + 1):
                    await objects.delete_state(self._stripe, outdated)
            except UnavailableError:
                # Retries must not delay the next window's copy, which repeats the deletions.
                if self._states.get_final_snapshot_round() // WINDOW_ROUND_COUNT == window:
                    raise
            return False
        # After an outage, each earlier member first gets the time for the uploads of its process.
        stripe = self._stripe
        upload_ms = stripe.held_stripe_count * stripe.state_bytes // MIN_UPLOAD_BYTES_PER_MS
        wait_ms = self._peers.get_rank(window + index) * (TAKEOVER_DELAY_MS + upload_ms)
        if (delay_ms := objects.client.outage_end_ms + wait_ms - get_monotonic_ms()) > 0:
            await asyncio.sleep(delay_ms / 1000)
            return await self._copy_state(window)
        async with self._memory_lock:
            await self._pacer.wait_for_distribution()
            number = self._states.get_final_snapshot_round()
            for key in self._states.list_snapshots():
                if key.round_number == number:
                    await self._write_snapshot(key, window)
                    return True
        raise UnavailableError(f"{self._stripe.directory} has no snapshot of a final round")

    async def _write_snapshot(self, key: SnapshotKey, window: int) -> None:
        """The open file outlasts its deletion. The commit's digests verify what is read."""
        commit = await self._store.load_commit(key.round_number)
        try:
            with closing(await asyncio.to_thread(self._states.get_file(key).open_parts)) as parts:
                await self._objects.write_state(
                    self._stripe,
                    window,
                    commit,
                    parts.read_range,
                    self._pacer.wait_for_distribution,
                )
        except (DamagedRecordError, VerificationError):
            await self._states.check_snapshot(key)
            raise
