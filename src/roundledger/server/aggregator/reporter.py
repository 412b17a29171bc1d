"""Tells the leader what this aggregator holds: at every change, and periodically."""

import asyncio
from collections.abc import Callable, Collection
from typing import NoReturn

from msgspec.structs import replace

from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger.audits.pardons import precedes_pardon
from roundledger.planning.intervals import (
    compute_batching_ms,
    compute_remaining_ms,
    scale_timeout_ms,
)
from roundledger.protocol.api.nodes import REPORT_STRIPES, AggregatorReport
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.ingest.pending import Stage
from roundledger.server.aggregator.ingest.relay import compute_spacing_ms
from roundledger.server.aggregator.member import GroupMember, SharedComponents
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.aggregator.store.changes import compute_routine_delay_ms

# Short, because the first commit after a failover waits for the reports.
RETRY_INTERVAL_MS = 25
# A quorum write is slow if it takes longer than both of these.
MIN_SLOW_WRITE_MS = 250
SLOW_WRITE_ROUND_FRACTION = 1 / 200
# A seal waits for the end of slow writes, which no event announces.
SLOW_WRITE_CHECK_MS = 50
# Headers wait for others for at most this share of the time to the deadline.
BATCHING_REMAINING_FRACTION = 1 / 32
DISK_CHECKS_PER_ROUTINE_DELAY = 3


class Reporter:
    def __init__(
        self,
        shared: SharedComponents,
        settings: AggregatorSettings,
        members: Collection[GroupMember],
        awaits_exclusion: Callable[[], bool],
    ) -> None:
        self._context = shared.context
        self._changes = shared.reportable
        self._settings = settings
        self._interval_ms = scale_timeout_ms(
            shared.context.run.manifest, settings.report_interval_ms
        )
        self._ledger = shared.ledger
        self._space = shared.space
        self._admission = shared.backlog.admission
        self._members = members
        self._awaits_exclusion = awaits_exclusion
        self._leadership_id = 0
        # This process's anchor rejects any snapshot from before the confirmation.
        self._is_history_confirmed = False
        self._reported_status: object = None
        self._next_report_ms = 0
        self._next_recomputation_ms = 0
        self._has_reported_slow_writes = asyncio.Event()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._watch_disk())
            tasks.create_task(self._watch_slow_writes())
            await self._changes.run_reconciler(
                self._send_report, RETRY_INTERVAL_MS, max(1, self._interval_ms // 2)
            )

    async def _watch_disk(self) -> NoReturn:
        while True:
            delay_ms = compute_routine_delay_ms(self._ledger.state) / DISK_CHECKS_PER_ROUTINE_DELAY
            await asyncio.sleep(max(self._settings.report_interval_ms, delay_ms) / 1000)
            had_space = self._space.can_open_round()
            await self._space.measure_disk()
            if had_space != self._space.can_open_round():
                self._changes.notify()

    async def _watch_slow_writes(self) -> NoReturn:
        while True:
            await self._has_reported_slow_writes.wait()
            await asyncio.sleep(SLOW_WRITE_CHECK_MS / 1000)
            if not self._has_slow_writes(get_monotonic_ms()):
                self._has_reported_slow_writes.clear()
                self._changes.notify()

    def _has_slow_writes(self, now_ms: int) -> bool:
        round_ms = self._ledger.state.policy.round_ms
        max_start_ms = now_ms - max(MIN_SLOW_WRITE_MS, SLOW_WRITE_ROUND_FRACTION * round_ms)
        return self._admission.is_delaying_uploads() or any(
            member.pending.has_unfinished_write(max_start_ms) for member in self._members
        )

    async def _send_report(self) -> None:
        leadership_id = max(self._leadership_id, self._ledger.leadership_id)
        # A new leader has none of the earlier reports, and a rollback discards them.
        report_key = leadership_id, self._ledger.state.epoch
        unreported, stripes = [], []
        for member in self._members:
            entries = [
                entry
                for entry in member.pending.updates.values()
                if entry.stage is Stage.DURABLE
                and entry.report_key != report_key
                and not precedes_pardon(self._ledger.state, entry.header.body, entry.log_index)
            ]
            unreported += entries
            stripe = member.build_report(tuple(entry.header for entry in entries))
            digests = tuple(entry.check_digest for entry in entries if entry.check_digest)
            stripes.append(replace(stripe, check_digests=digests))
        if self._awaits_exclusion():  # The leader opens no round while a group rebuilds.
            stripes = [replace(stripe, is_rebuilding=True) for stripe in stripes]
        holdings = [
            (stripe.seal_results, stripe.held_seal_indexes, stripe.is_rebuilding)
            for stripe in stripes
        ]
        now_ms = get_monotonic_ms()
        if has_slow_writes := self._has_slow_writes(now_ms):
            self._has_reported_slow_writes.set()
        is_unchecked = not self._is_history_confirmed and any(
            member.guard.is_archive_unchecked for member in self._members
        )
        status = report_key, self._space.can_open_round(), has_slow_writes, holdings, is_unchecked
        if not unreported and status == self._reported_status and now_ms < self._next_report_ms:
            return
        report = AggregatorReport(
            self._context.node_index,
            tuple(stripes),
            self._space.can_open_round(),
            leadership_id,
            self._context.file_system_id,
            self._space.compute_reservation(),
            has_slow_writes,
            self._ledger.state.log_index,
            is_unchecked,
        )
        self._reported_status = None  # A call that fails may still have reached the leader.
        reply = await self._ledger.call_replica(REPORT_STRIPES, report)
        if reply.leadership_id < leadership_id:
            raise UnavailableError(f"the report reached the deposed leader {reply.leader_name}")
        self._reported_status = status
        self._is_history_confirmed |= reply.is_history_confirmed
        self._next_report_ms = now_ms + self._interval_ms
        self._space.neighbor_reservation = reply.neighbor_reservation
        if reply.split_stripes and now_ms >= self._next_recomputation_ms:
            self._next_recomputation_ms = now_ms + self._ledger.state.policy.round_ms
            for member in self._members:
                if member.stripe.index in reply.split_stripes:
                    member.deriver.request_recomputation()
        for entry in unreported:
            entry.report_key = report_key
        if reply.leadership_id > leadership_id:
            self._leadership_id = reply.leadership_id
            self._changes.notify()
        elif unreported:
            state = self._ledger.state
            batching_ms = min(
                compute_batching_ms(state) // 2,
                int(compute_remaining_ms(state) * BATCHING_REMAINING_FRACTION),
            )
            due_ms = now_ms + max(compute_spacing_ms(state), batching_ms)
            if (delay_ms := due_ms - get_monotonic_ms()) > 0:
                await asyncio.sleep(delay_ms / 1000)
