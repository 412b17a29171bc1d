"""Assembles a gateway. It answers polls and verifies passes, and relays all other requests."""

import asyncio
from functools import partial
from typing import Any

from roundledger.concurrency import retry_until_success
from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.participation import ENROLL, POLL_DUTIES
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.manifest import Run
from roundledger.protocol.replies import Position, RequestError
from roundledger.protocol.rpc import Endpoint, Service, Transport
from roundledger.protocol.signatures import PublicKey
from roundledger.server.gateway.base import Gateway
from roundledger.server.gateway.endpoints import RETRY_DELAY_MS
from roundledger.server.key_limits import KeyLimiter
from roundledger.server.replica.api.attached_deltas import DeltaCache
from roundledger.server.replica.api.duties import DutyService
from roundledger.server.replica.api.pass_batches import PassMerger
from roundledger.server.replica.api.passes import PassService
from roundledger.server.replica.gateway import endpoints
from roundledger.server.replica.gateway.enrollments import EnrollmentFilter
from roundledger.server.replica.gateway.mirror import LedgerMirror
from roundledger.server.replica.leader.entry_checks import SignatureCache
from roundledger.server.replica.liveness import FULL_REPORT_INTERVAL_MS, PollTracker
from roundledger.server.replica.peer_api import LeaderView
from roundledger.server.replica.settings import ReplicaSettings
from roundledger.server.replica.state.snapshots import decode_snapshot
from roundledger.server.serving import find_active_key


class ReplicaGateway(Gateway):
    """Until it has a current copy of the state, it relays polls and passes too."""

    def __init__(
        self,
        run: Run,
        settings: ReplicaSettings,
        transport: Transport,
        replica_name: str,
        request_limits: dict[str, int],
    ) -> None:
        super().__init__(transport, replica_name, request_limits)
        self.mirror: LedgerMirror | None = None
        self._run = run
        self._settings = settings
        self._duties: DutyService | None = None
        self._limiters: list[KeyLimiter] = []
        # Its positions are checked against the copy. The replica has checked the relayed ones.
        self._local_service = Service(
            self._get_position, lambda: self.mirror.applied_index if self.mirror else 0
        )

    def find_key(self, participant_index: ParticipantIndex) -> PublicKey | None:
        return find_active_key(self.mirror.state, participant_index) if self.mirror else None

    def collect_metrics(self) -> dict[str, float]:
        poll_count = self._duties.count_parked_polls() if self._duties else 0
        return {"roundledger_replica_parked_polls": poll_count}

    def divide_limits(self, process_count: int) -> None:
        for limiter in self._limiters:
            limiter.process_count = process_count

    async def run(self) -> None:
        snapshot = await retry_until_success(
            partial(self.call_node, endpoints.GET_SNAPSHOT, Empty()),
            RequestError,
            RETRY_DELAY_MS,
        )
        state = decode_snapshot(self._run, snapshot.data).state
        del snapshot
        mirror = LedgerMirror(state, self._transport, self.node_name, self._settings)
        polls, deltas = _RelayedPolls(self, mirror), _RelayedDeltas(self, self._run)
        duties = self._duties = DutyService(mirror, polls, deltas)
        merger = PassMerger(mirror, partial(self.call_node, endpoints.RECORD_PASSES))
        signatures = SignatureCache(self._run, state)
        passes = PassService(mirror, signatures, merger)
        enrollments = EnrollmentFilter(mirror, signatures, self._relay)
        self._local_service.bind(ENROLL, enrollments.enroll)
        self._local_service.bind(POLL_DUTIES, duties.poll_duties)
        passes.bind_endpoints(self._local_service)
        self.mirror, self._limiters = mirror, [duties.limiter, passes.limiter, enrollments.limiter]
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(duties.run(mirror.is_available, mirror.changes))
            tasks.create_task(merger.run())
            tasks.create_task(polls.send_reports())
            tasks.create_task(mirror.run(polls.has_polls))

    def _get_position(self) -> Position:
        return self.mirror.state.position if self.mirror else Position(0, 0)

    async def _serve_request(self, endpoint: Endpoint[Any, Any], request: Any) -> Any:
        if (
            self.mirror
            and self.mirror.has_caught_up
            and endpoint.name in self._local_service.bindings
        ):
            return await self._local_service.dispatch(endpoint, request)
        return await self._relay.relay_request(endpoint, request)


class _RelayedPolls(PollTracker):
    def __init__(self, gateway: Gateway, mirror: LedgerMirror) -> None:
        super().__init__(mirror.state, FULL_REPORT_INTERVAL_MS)
        self._gateway = gateway
        self._mirror = mirror
        mirror.view_listeners.append(self._observe_view)

    def _observe_view(self) -> None:
        view = self._mirror.view
        self.view = LeaderView(view.round_blocker, busy_replica_name=view.busy_replica_name)
        if view.report_number != self._reported_number:
            self._is_report_due.set()
        for listener in self.view_listeners:
            listener()

    def _get_report_number(self) -> int:
        return self._mirror.view.report_number

    async def _send_report(self, presences: tuple[int, ...]) -> bool:
        try:
            if presences:
                report = endpoints.PresenceReport(presences)
                await self._gateway.call_node(endpoints.REPORT_PRESENCES, report)
        except RequestError:
            return False
        return True


class _RelayedDeltas(DeltaCache):
    def __init__(self, gateway: Gateway, run: Run) -> None:
        super().__init__(run.manifest)
        self._gateway = gateway

    async def fetch_deltas(self, commit: CommittedRound, host_count: int) -> None:
        try:
            reply = await self._gateway.call_node(endpoints.GET_DELTAS, Empty())
        except RequestError:
            return  # Hosts download the deltas themselves.
        self.digests, self.deltas = reply.digests, reply.deltas
