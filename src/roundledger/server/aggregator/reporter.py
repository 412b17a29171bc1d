"""Tells the leader what this aggregator holds: at every change, and periodically."""

import asyncio
from collections.abc import Sequence
from typing import NoReturn

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.api.nodes import REPORT_STRIPES, AggregatorReport
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.member import GroupMember, SharedComponents
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.storage.disk import StorageError

# Short, because the first commit after a failover waits for the reports.
RETRY_INTERVAL_MS = 25


class Reporter:
    def __init__(
        self,
        shared: SharedComponents,
        settings: AggregatorSettings,
        ledger: LedgerView,
        members: Sequence[GroupMember],
    ) -> None:
        self._context = shared.context
        self._changes = shared.reportable
        self._settings = settings
        self._ledger = ledger
        self._members = members
        self._leadership_id = 0
        self._reported_status: object = None
        self._next_report_ms = 0
        self.free_bytes = 0

    async def run(self) -> None:
        await self._measure_disk()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._watch_disk())
            await self._changes.run_reconciler(
                self._send_report, RETRY_INTERVAL_MS, max(1, self._settings.report_interval_ms // 2)
            )

    def has_disk_space(self) -> bool:
        """Return whether one more round of every host's updates fits, with its compacted copy."""
        update_bytes = sum(member.stripe.payload_bytes for member in self._members)
        round_bytes = update_bytes * len(self._ledger.state.active_hosts)
        return self.free_bytes > self._settings.min_free_bytes + 2 * round_bytes

    async def _measure_disk(self) -> None:
        try:
            self.free_bytes = await asyncio.to_thread(self._context.disk.get_free_bytes)
        except StorageError:
            self.free_bytes = 0

    async def _watch_disk(self) -> NoReturn:
        while True:
            await asyncio.sleep(self._settings.report_interval_ms / 1000)
            await self._measure_disk()

    async def _send_report(self) -> None:
        leadership_id = max(self._leadership_id, self._ledger.leadership_id)
        # A new leader has none of the earlier reports, and a rollback discards them.
        report_key = leadership_id, self._ledger.state.epoch
        unreported, stripes = [], []
        for member in self._members:
            entries = [
                entry
                for entry in member.pending.updates.values()
                if entry.is_durable and entry.report_key != report_key
            ]
            unreported += entries
            stripes.append(member.build_report(tuple(entry.header for entry in entries)))
        holdings = [(stripe.seal_results, stripe.held_seal_indexes) for stripe in stripes]
        status = report_key, self.has_disk_space(), holdings
        now_ms = get_monotonic_ms()
        if not unreported and status == self._reported_status and now_ms < self._next_report_ms:
            return
        report = AggregatorReport(
            self._context.node_index, tuple(stripes), self.has_disk_space(), leadership_id
        )
        self._reported_status = None  # A call that fails may still have reached the leader.
        reply = await self._ledger.call_replica(REPORT_STRIPES, report)
        if reply.leadership_id < leadership_id:
            raise UnavailableError(f"the report reached the deposed leader {reply.leader_name}")
        self._reported_status = status
        self._next_report_ms = now_ms + self._settings.report_interval_ms
        for entry in unreported:
            entry.report_key = report_key
        if reply.leadership_id > leadership_id:
            self._leadership_id = reply.leadership_id
            self._changes.notify()
