"""The long poll through which participants learn what to do."""

import asyncio
from collections.abc import Callable

from roundledger.concurrency import run_concurrently
from roundledger.ledger import duties
from roundledger.ledger.audits.duties import get_audit_queues, list_audit_tasks
from roundledger.ledger.authentication import get_public_key
from roundledger.ledger.conditions import find_open_blocker
from roundledger.ledger.levels import build_level_duties
from roundledger.ledger.order_effects import find_handover
from roundledger.ledger.transition import Outcome
from roundledger.protocol.api.common import MAX_WAIT_MS
from roundledger.protocol.api.participation import AuditTask, Duties, PollRequest, Presence
from roundledger.protocol.entries import OpenRound
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.signatures import Signed, verify_signature
from roundledger.server.key_limits import KeyLimiter
from roundledger.server.polls import ParkedPolls
from roundledger.server.replica.api.attached_deltas import DeltaCache
from roundledger.server.replica.api.duty_versions import DutyVersions
from roundledger.server.replica.api.ledger_source import LedgerSource
from roundledger.server.replica.cluster import BRIEF_WAIT_MS
from roundledger.server.replica.liveness import PollTracker
from roundledger.server.replica.presence import pack_presence
from roundledger.server.waiting import ChangeNotifier

# Allows for clones of a key, and for polls whose connection broke unnoticed.
MAX_POLLS_PER_PARTICIPANT = 32


class DutyService:
    def __init__(self, ledger: LedgerSource, liveness: PollTracker, deltas: DeltaCache) -> None:
        self._ledger = ledger
        self._state = ledger.state
        self._liveness = liveness
        self._deltas = deltas
        self._has_opened_round = asyncio.Event()
        self._versions = DutyVersions(ledger.state)
        self.limiter = KeyLimiter(lambda: ledger.state.position)
        # All three by participant index.
        self._served_versions: dict[int, int] = {}
        self._verified_presences: dict[int, Signed[Presence]] = {}
        self._polls: ParkedPolls[int] = ParkedPolls()
        self._leader_blocker_code: str | None = None
        ledger.entry_listeners.append(self._observe_entry)
        liveness.view_listeners.append(self._observe_leader_view)

    def count_parked_polls(self) -> int:
        return len(self._polls)

    async def run(self, is_available: Callable[[], bool], changes: ChangeNotifier) -> None:
        """`changes` is notified whenever the result of `is_available` changes."""
        await run_concurrently(
            [self._announce_rounds(), self._end_polls_in_outages(is_available, changes)]
        )

    async def _announce_rounds(self) -> None:
        while True:
            await self._has_opened_round.wait()
            self._has_opened_round.clear()
            if commit := self._state.head_commit:
                await self._deltas.fetch_deltas(commit, len(self._state.active_hosts))
            self._polls.wake_polls(None)

    async def _end_polls_in_outages(
        self, is_available: Callable[[], bool], changes: ChangeNotifier
    ) -> None:
        """End the parked polls whenever this replica stops serving for longer than an election."""
        while True:
            await changes.wait_until(lambda: not is_available(), None)
            if not await changes.wait_until(is_available, BRIEF_WAIT_MS):
                self._polls.wake_polls(None)
                await changes.wait_until(is_available, None)

    async def poll_duties(self, request: PollRequest) -> Duties:
        index = request.presence.body.participant_index
        async with self.limiter.track_request(index) as tracked:
            await self._wait_for_duties(request)
            version = self._versions.get_version(index)
            tracked.has_effect = self._served_versions.get(index) != version
            self._served_versions[index] = version
        if not tracked.has_effect:  # The limiter may have waited.
            await self._ledger.wait_for_index(request.min_log_index, timeout_ms=0)
        return self._build_duties(index, request)

    async def _wait_for_duties(self, request: PollRequest) -> None:
        presence = request.presence.body
        index = presence.participant_index
        ledger, refresh_number = self._ledger, self._ledger.next_refresh_number
        if self._verified_presences.get(index) != request.presence:
            await ledger.catch_up()
            # A ledger that has lost the enrollment must not make the participant leave.
            await ledger.wait_for_index(request.min_log_index)
            await self._verify_presence(request.presence)
        await ledger.wait_for_index(request.min_log_index)
        self._liveness.start_poll(packed := pack_presence(presence))
        try:
            if request.wait_ms and request.known_version == self._versions.get_version(index):
                await self._park_poll(index, min(request.wait_ms, MAX_WAIT_MS))
            # The calls that fetch entries during a wait make this one needless.
            if ledger.refreshed_number < refresh_number:
                await ledger.catch_up()
            await ledger.wait_for_index(request.min_log_index, timeout_ms=0)
        finally:
            self._liveness.finish_poll(packed)

    async def _verify_presence(self, presence: Signed[Presence]) -> None:
        state, index = self._state, presence.body.participant_index
        if index not in state.participants:
            await self._ledger.synchronize()
        await self._polls.pacer.wait_for_turn()
        verify_signature(state.run_id, presence, get_public_key(state, index))
        self._verified_presences[index] = presence

    async def _park_poll(self, participant_index: ParticipantIndex, wait_ms: int) -> None:
        if (poll_count := self._polls.count_polls(participant_index)) >= MAX_POLLS_PER_PARTICIPANT:
            raise UnavailableError(
                f"participant {participant_index} has {poll_count} polls in progress",
                retry_after_ms=wait_ms,
            )
        await self._polls.park_poll(participant_index, wait_ms)

    def _observe_entry(self, outcome: Outcome) -> None:
        participant_indexes = self._versions.observe_entry(outcome)
        if self._deltas.is_enabled and isinstance(outcome.command, OpenRound):
            self._has_opened_round.set()
        else:
            self._polls.wake_polls(participant_indexes)

    def _observe_leader_view(self) -> None:
        blocker = self._liveness.view.round_blocker
        code = blocker.code if blocker and not self._state.current_round else None
        if code not in (None, self._leader_blocker_code):
            self._polls.wake_polls(None)
        self._leader_blocker_code = code

    def _list_audit_tasks(self, participant_index: ParticipantIndex) -> tuple[AuditTask, ...]:
        state = self._state
        if participant_index not in state.active_auditors:
            return ()
        queues = self._ledger.memoize("audit_queues", lambda: get_audit_queues(state))
        return list_audit_tasks(state, queues, participant_index)

    def _describe_delay(self) -> str | None:
        blocker = self._ledger.memoize("open_blocker", lambda: find_open_blocker(self._state))
        blocker = self._liveness.view.round_blocker or blocker
        return blocker.message if blocker else None

    def _build_duties(self, index: ParticipantIndex, request: PollRequest) -> Duties:
        state = self._state
        round_, open_slots = duties.find_open_slots(state, index)
        assignment = duties.build_assignment(state, self._ledger.estimate_time_ms(), round_)
        is_head_new = round_ is not None and round_.base.commit != state.head_commit
        return Duties(
            position=state.position,
            version=self._versions.get_version(index),
            assignment=assignment,
            open_slots=open_slots,
            audits=self._list_audit_tasks(index),
            disputes=duties.list_dispute_tasks(state, index)
            if state.disputes or state.open_games
            else (),
            credited_round_count=state.participants[index].credited_round_count,
            final_round=state.final_round,
            is_revoked=index in state.revocations,
            is_convicted=index in state.convictions,
            probation=state.audits.get_probation_status(index),
            is_run_complete=state.is_run_complete,
            levels=build_level_duties(state, index, round_, open_slots),
            round_ms=state.amended_policy.round_ms if state.amended_policy else None,
            handover=find_handover(state) if state.is_run_complete else None,
            waiting_for=None if assignment else self._describe_delay(),
            deltas=self._deltas.get_deltas(assignment, request.held_weights_digest)
            if assignment and open_slots
            else (),
            head_commit=state.head_commit if is_head_new else None,
            busy_replica_name=self._liveness.view.busy_replica_name,
            host_count=len(state.active_hosts),
            node_order_number=state.nodes.last_number,
            exclusions_digest=self._ledger.memoize(
                "amendments", lambda: state.amendments.compute_named_digest()
            ),
            move_timeout_ms=state.amended_policy.move_timeout_ms if state.amended_policy else None,
        )
