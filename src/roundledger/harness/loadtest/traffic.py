"""The speed, absences, link and retries that a scenario gives a participant."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field

from roundledger.concurrency import TaskScope, get_monotonic_ms
from roundledger.harness.behaviors.base import BehaviorContext, RunnerWrapper, TransportWrapper
from roundledger.harness.loadtest.plan import ParticipantPlan
from roundledger.protocol.api.participation import Duties
from roundledger.protocol.api.stripes import UPLOAD_STRIPE, StripeUpload
from roundledger.protocol.contributions import Slot
from roundledger.protocol.replies import Assignment, RequestError, UnavailableError
from roundledger.protocol.rpc import Endpoint, ReplyT, RequestT
from roundledger.training.dataset import Dataset
from roundledger.training.execution import Execution
from roundledger.training.weights import Weights

# A retry follows after MAX_RETRY_ROUNDS * u ** RETRY_SKEW rounds for a uniform u, so that some
# race with the first attempt and some arrive after the commit.
MAX_RETRY_ROUNDS = 2
RETRY_SKEW = 4
# About how long an upload takes on a link without a cap.
MIN_UPLOAD_SECONDS = 0.005


@dataclass
class TrafficState:
    """What outlives a restart of the participant, so that each planned event happens once."""

    plan: ParticipantPlan
    highest_round: int = 0
    offline_until_ms: float = 0
    killed_rounds: set[int] = field(default_factory=set)


class DropoutRunner(RunnerWrapper):
    def __init__(self, context: BehaviorContext, plan: ParticipantPlan) -> None:
        super().__init__(context)
        self._plan = plan

    async def execute_slot(self, slot: Slot, weights: Weights, dataset: Dataset) -> Execution:
        round_plan = self._plan.draw_round(slot.round_number)
        if round_plan.is_offline and slot.host_index == self.context.participant_index:
            await asyncio.Future()  # The host skips the round, even if a rollback reopens it.
        return await self.inner.execute_slot(slot, weights, dataset)


class TrafficTransport(TransportWrapper):
    """`scope` runs the retries. `kill_participant` stops the participant and restarts it later."""

    def __init__(
        self,
        context: BehaviorContext,
        state: TrafficState,
        scope: TaskScope,
        kill_participant: Callable[[], None],
    ) -> None:
        super().__init__(context)
        self._state = state
        self._group = state.plan.group
        self._scope = scope
        self._kill_participant = kill_participant

    async def call(
        self,
        node_name: str,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        *,
        timeout_ms: int,
    ) -> ReplyT:
        await self._traverse_link()
        if isinstance(request, StripeUpload):
            self._schedule_kill(request)
            for _ in range(self._group.retry_count):
                self._scope.create_task(self._repeat_upload(request, timeout_ms))
        reply = await self.inner.call(node_name, endpoint, request, timeout_ms=timeout_ms)
        if self.context.random.random() < self._group.lost_reply_rate:
            await asyncio.sleep(timeout_ms / 1000)
            raise UnavailableError(f"the scenario dropped the reply of {node_name}")
        if isinstance(reply, Duties) and reply.assignment:
            self._observe_assignment(reply.assignment)
        await self._traverse_link()
        return reply

    async def _traverse_link(self) -> None:
        if (offline_ms := self._state.offline_until_ms - get_monotonic_ms()) >= 1:
            await asyncio.sleep(offline_ms / 1000)
            raise UnavailableError("the scenario took this participant offline")
        if self._group.round_trip_seconds:
            await asyncio.sleep(self._group.round_trip_seconds / 2)

    def _observe_assignment(self, assignment: Assignment) -> None:
        state = self._state
        if assignment.round_number > state.highest_round:
            state.highest_round = assignment.round_number
            if state.plan.draw_round(assignment.round_number).is_offline:
                state.offline_until_ms = get_monotonic_ms() + (assignment.remaining_ms or 0)

    def _schedule_kill(self, upload: StripeUpload) -> None:
        state, round_number = self._state, upload.header.body.slot.round_number
        if round_number in state.killed_rounds or not state.plan.draw_round(round_number).is_killed:
            return
        state.killed_rounds.add(round_number)
        rate = self._group.upload_bytes_per_second
        upload_seconds = MIN_UPLOAD_SECONDS + (len(upload.payload) / rate if rate else 0)
        delay_seconds = self.context.random.uniform(0, upload_seconds)
        asyncio.get_running_loop().call_later(delay_seconds, self._kill_participant)

    async def _repeat_upload(self, upload: StripeUpload, timeout_ms: int) -> None:
        random, manifest = self.context.random, self.context.resources.run.manifest
        max_delay_seconds = MAX_RETRY_ROUNDS * self._state.plan.round_seconds
        await asyncio.sleep(max_delay_seconds * random.random() ** RETRY_SKEW)
        node_name = random.choice(manifest.list_group_names(upload.proof.leaf_index))
        with suppress(RequestError):
            await self._traverse_link()
            await self.inner.call(node_name, UPLOAD_STRIPE, upload, timeout_ms=timeout_ms)
