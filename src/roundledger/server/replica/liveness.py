"""Tells the leader, in batches, who polls this replica, and keeps the leader's view."""

import asyncio
from collections import Counter
from collections.abc import Callable

from roundledger.concurrency import get_monotonic_ms, wait_for_event
from roundledger.protocol.api.participation import Presence
from roundledger.protocol.replies import RequestError
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.peer_api import LEADER_REPORT_LIVENESS, LeaderView, LivenessReport
from roundledger.server.replica.presence import PresenceTable

# New presences are reported after the shortest interval, and all presences after the longest.
MIN_REPORT_INTERVAL_MS = 10
VIEW_INTERVAL_MS = 250
FULL_REPORT_INTERVAL_MS = 750


class LivenessReporter:
    def __init__(self, cluster: Cluster) -> None:
        self.view = LeaderView()
        # Whether a leader has seen this process active, and has said if it is verified.
        self.has_leader_answered = False
        self.presence = PresenceTable()
        self.view_listeners: list[Callable[[], None]] = []
        self._cluster = cluster
        self._poll_counts: Counter[Presence] = Counter()
        # Since the last full report, with those whose polls were in progress then.
        self._recent_presences: dict[Presence, None] = {}
        self._new_presences: list[Presence] = []
        self._recent_nodes: dict[str, None] = {}
        self._is_report_due = asyncio.Event()

    def start_poll(self, presence: Presence) -> None:
        self._poll_counts[presence] += 1
        if presence not in self._recent_presences:
            self._recent_presences[presence] = None
            self._new_presences.append(presence)
            self._is_report_due.set()

    def finish_poll(self, presence: Presence) -> None:
        self._poll_counts[presence] -= 1

    def observe_node(self, node_name: str) -> None:
        self._recent_nodes[node_name] = None

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._send_reports())
            while True:
                await self._cluster.role_changes.wait_for_change()
                self._is_report_due.set()

    async def _send_reports(self) -> None:
        forks, reported_term, full_report_due_ms = self._cluster.forks, None, 0
        while True:
            await wait_for_event(self._is_report_due, VIEW_INTERVAL_MS)
            self._is_report_due.clear()
            presences, self._new_presences = self._new_presences, []
            term, now_ms = self._cluster.log.term, get_monotonic_ms()
            if term != reported_term or now_ms >= full_report_due_ms:
                reported_term, full_report_due_ms = term, now_ms + FULL_REPORT_INTERVAL_MS
                presences = list(self._recent_presences)
                self._poll_counts = +self._poll_counts  # Drops the zero counts.
                self._recent_presences = dict.fromkeys(self._poll_counts)
            report = LivenessReport(
                tuple(presences), tuple(self._recent_nodes), forks.build_verification()
            )
            self._recent_nodes = {}
            try:
                self.view = await self._cluster.call_leader(LEADER_REPORT_LIVENESS, report)
            except RequestError:
                self.view, reported_term = LeaderView(), None
                self._recent_presences |= dict.fromkeys(presences)
            forks.merge_verification(verification := self.view.verification)
            self.has_leader_answered |= self._cluster.log.nonce in verification.member_nonces
            if verification.member_nonces and not self.has_leader_answered:
                self._is_report_due.set()
            self.presence.update_sets(self.view.online, get_monotonic_ms())
            for listener in self.view_listeners:
                listener()
            await asyncio.sleep(MIN_REPORT_INTERVAL_MS / 1000)
