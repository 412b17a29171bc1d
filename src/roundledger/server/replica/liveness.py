"""Tells the leader, in batches, who polls this replica, and keeps the leader's view."""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable

from roundledger.concurrency import get_monotonic_ms, wait_for_event
from roundledger.ledger.state import LedgerState
from roundledger.planning.intervals import compute_batching_ms, scale_timeout_ms
from roundledger.protocol.replies import RequestError
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.peer_api import LEADER_REPORT_LIVENESS, LeaderView, LivenessReport
from roundledger.server.replica.presence import PresenceTable

# New presences are reported after the shortest interval, and all presences after the longest.
MIN_REPORT_INTERVAL_MS = 10
VIEW_INTERVAL_MS = 250
FULL_REPORT_INTERVAL_MS = 750
# The leader draws audits only once per batching interval.
REPORTS_PER_BATCH = 4


class PollTracker(ABC):
    """Reports who polls this process. Presences are packed."""

    def __init__(self, state: LedgerState, interval_ms: int) -> None:
        """Without news, a report is due after `interval_ms`."""
        self.view = LeaderView()
        self.view_listeners: list[Callable[[], None]] = []
        self._state = state
        self._interval_ms = interval_ms
        # Of the polls in progress.
        self._poll_counts: dict[int, int] = {}
        # Since the last full report, with those whose polls were in progress then.
        self._recent_presences: dict[int, object] = {}
        # Those of the last full report.
        self._reported_presences: dict[int, object] = {}
        self._new_presences: list[int] = []
        self._is_report_due = asyncio.Event()
        # None after a failed report.
        self._reported_number: int | None = None

    def start_poll(self, presence: int) -> None:
        self._poll_counts[presence] = self._poll_counts.get(presence, 0) + 1
        if presence not in self._recent_presences:
            self._recent_presences[presence] = None
            if presence not in self._reported_presences:
                self._new_presences.append(presence)
                self._is_report_due.set()

    def finish_poll(self, presence: int) -> None:
        if poll_count := self._poll_counts.pop(presence) - 1:
            self._poll_counts[presence] = poll_count

    def has_polls(self) -> bool:
        """Return whether any poll is in progress, or was since the last full report."""
        return bool(self._recent_presences)

    async def send_reports(self) -> None:
        full_report_due_ms = 0
        while True:
            has_failed = self._reported_number is None
            delay_ms = min(self._interval_ms, full_report_due_ms - get_monotonic_ms())
            await wait_for_event(self._is_report_due, VIEW_INTERVAL_MS if has_failed else delay_ms)
            self._is_report_due.clear()
            presences, self._new_presences = tuple(self._new_presences), []
            number, now_ms = self._get_report_number(), get_monotonic_ms()
            is_full_report_due = now_ms + MIN_REPORT_INTERVAL_MS >= full_report_due_ms
            if number != self._reported_number or is_full_report_due:
                self._reported_number, full_report_due_ms = number, now_ms + FULL_REPORT_INTERVAL_MS
                self._reported_presences = self._recent_presences
                self._recent_presences = dict(self._poll_counts)
                presences = tuple(self._reported_presences)
            if not await self._send_report(presences):
                self._reported_number = None
                self._recent_presences |= dict.fromkeys(presences)
            spacing_ms = compute_batching_ms(self._state) // REPORTS_PER_BATCH
            await asyncio.sleep(max(MIN_REPORT_INTERVAL_MS, spacing_ms) / 1000)

    @abstractmethod
    def _get_report_number(self) -> int:
        """When this changes, the receiver may lack what was reported before."""

    @abstractmethod
    async def _send_report(self, presences: tuple[int, ...]) -> bool:
        """Return whether the report arrived."""


class LivenessReporter(PollTracker):
    def __init__(self, cluster: Cluster, state: LedgerState) -> None:
        super().__init__(state, scale_timeout_ms(cluster.context.run.manifest, VIEW_INTERVAL_MS))
        # Whether a leader has seen this process active, and has said if it is verified.
        self.has_leader_answered = False
        self.presence = PresenceTable()
        # What `_get_report_number` of this replica's gateways returns.
        self.report_number = 0
        self._cluster = cluster
        self._answered_term: int | None = None
        self._gateway_presences: list[int] = []
        self._recent_nodes: dict[str, None] = {}

    def add_presences(self, presences: Iterable[int]) -> None:
        """Pass on a gateway's report, once."""
        self._gateway_presences += presences
        self._is_report_due.set()

    def observe_node(self, node_name: str) -> None:
        self._recent_nodes[node_name] = None

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.send_reports())
            while True:
                await self._cluster.role_changes.wait_for_change()
                self._is_report_due.set()

    def _get_report_number(self) -> int:
        return self._cluster.log.term

    async def _send_report(self, presences: tuple[int, ...]) -> bool:
        forks, term = self._cluster.forks, self._cluster.log.term
        report = LivenessReport(
            (*presences, *self._gateway_presences),
            tuple(self._recent_nodes),
            forks.build_verification(),
        )
        self._gateway_presences, self._recent_nodes = [], {}
        try:
            self.view = await self._cluster.call_leader(LEADER_REPORT_LIVENESS, report)
        except RequestError:
            self.view, self._answered_term = LeaderView(), None
        else:
            self.report_number += term != self._answered_term
            self._answered_term = term
        forks.merge_verification(verification := self.view.verification)
        self.has_leader_answered |= self._cluster.log.nonce in verification.member_nonces
        if verification.member_nonces and not self.has_leader_answered:
            self._is_report_due.set()
        self.presence.update_sets(self.view.online, get_monotonic_ms())
        for listener in self.view_listeners:
            listener()
        return self._answered_term is not None
