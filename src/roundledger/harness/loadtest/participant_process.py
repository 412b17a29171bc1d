"""A fleet worker whose participants follow the scenario and record their calls."""

import asyncio
import copy
import itertools
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path
from random import Random

import uvloop

from roundledger.client.download.weights_cache import WeightsCache
from roundledger.client.duties.context import RunResources
from roundledger.client.execution.compute import ComputeEngine
from roundledger.concurrency import TaskScope
from roundledger.harness.behaviors import Leave
from roundledger.harness.behaviors.base import BehaviorContext
from roundledger.harness.fleet_messages import Action, WorkerCommand, WorkerSetup
from roundledger.harness.fleet_worker import serve_fleet
from roundledger.harness.lean.participant import LeanParticipant
from roundledger.harness.lean.worker import LeanFleetWorker
from roundledger.harness.loadtest.plan import ParticipantPlan, read_plan
from roundledger.harness.loadtest.recording import CallLog, RecordingTransport
from roundledger.harness.loadtest.scenario import ParticipantGroup
from roundledger.harness.loadtest.traffic import DropoutRunner, TrafficState, TrafficTransport
from roundledger.harness.scripted import HarnessEvent, ParticipantSpec, ScriptedParticipant
from roundledger.protocol.rpc import Transport
from roundledger.training.dataset import PartialDataset


class _LoadParticipant(ScriptedParticipant):
    def __init__(
        self,
        spec: ParticipantSpec,
        resources: RunResources,
        pool: ComputeEngine,
        transport: Transport,
        random: Random,
        on_event: Callable[[HarnessEvent], None],
        state: TrafficState,
        schedule_restart: Callable[[], None],
    ) -> None:
        self._state = state
        self._schedule_restart = schedule_restart
        self._retry_scope = TaskScope()
        super().__init__(spec, resources, pool, transport, random, on_event)

    def install_behaviors(self, spec: ParticipantSpec, context: BehaviorContext) -> None:
        context.transport = TrafficTransport(context, self._state, self._retry_scope, self._kill)
        context.engine.pace = self._state.plan.get_job_seconds
        context.runner = DropoutRunner(context, self._state.plan)
        if leave_round := self._state.plan.group.leave_round:
            Leave(leave_round).install_wrappers(context)
        super().install_behaviors(spec, context)

    async def run(self) -> None:
        async with self._retry_scope:
            await super().run()

    def _kill(self) -> None:
        if self._task and not self._task.done() and not self._task.cancelling():
            self.stop()
            self._schedule_restart()


class _LoadWorker(LeanFleetWorker):
    def __init__(
        self, directory: Path, setup: WorkerSetup, writer: asyncio.StreamWriter, scope: TaskScope
    ) -> None:
        super().__init__(setup, writer, scope)
        self._plan = read_plan(directory)
        self._log = CallLog(directory)
        self._states: dict[int, TrafficState] = {}
        self._restart_timers: list[tuple[int, asyncio.TimerHandle]] = []
        self._start_numbers = itertools.count()

    async def execute_command(self, command: WorkerCommand) -> None:
        if command.action is Action.STOP:
            for participant_index, timer in self._restart_timers:
                if participant_index in command.participant_indexes:
                    timer.cancel()
        await super().execute_command(command)
        self._log.flush()

    def create_participant(
        self, spec: ParticipantSpec, transport: Transport
    ) -> ScriptedParticipant:
        index = spec.participant_index
        if index not in self._states:
            self._states[index] = TrafficState(ParticipantPlan(self._plan, index))
        state, name = self._states[index], f"participant-{index}.{next(self._start_numbers)}"
        return _LoadParticipant(
            spec,
            self._select_resources(state.plan.group),
            self._pool,
            RecordingTransport(transport, self._log, name, index),
            self._plan.create_random(name),
            partial(self._record_event, index),
            state,
            partial(self._schedule_restart, spec, state.plan.group.restart_seconds),
        )

    def create_lean_participant(
        self, spec: ParticipantSpec, transport: Transport
    ) -> LeanParticipant:
        index = spec.participant_index
        name = f"participant-{index}.{next(self._start_numbers)}"
        return LeanParticipant(
            spec,
            self._resources,
            RecordingTransport(transport, self._log, name, index),
            self._plan.create_random(name),
            partial(self._record_event, index),
            ParticipantPlan(self._plan, index),
        )

    def _schedule_restart(self, spec: ParticipantSpec, delay_seconds: float) -> None:
        timer = asyncio.get_running_loop().call_later(delay_seconds, self.start_participant, spec)
        self._restart_timers.append((spec.participant_index, timer))

    def _select_resources(self, group: ParticipantGroup) -> RunResources:
        """A shared cache would spare a new process its download, or stall behind a slow one."""
        needs_own_cache = (
            group.join_round > 1
            or group.kill_rate
            or group.download_bytes_per_second
            or group.round_trip_seconds
            or group.behaviors
            or any(group.name in fault.targets for fault in self._plan.scenario.faults)
        )
        if not needs_own_cache:
            return self._resources
        resources, recipe = copy.copy(self._resources), self._plan.manifest.recipe
        resources.weights_cache = WeightsCache(recipe)
        resources.dataset = PartialDataset(recipe.dataset)
        return resources


if __name__ == "__main__":
    uvloop.run(serve_fleet(int(sys.argv[1]), partial(_LoadWorker, Path(sys.argv[2]))))
