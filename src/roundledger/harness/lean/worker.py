"""The process of a fleet. It runs lean participants beside the real ones."""

import asyncio
import sys
from functools import partial
from random import Random

import uvloop
from msgspec import structs

from roundledger.concurrency import TaskScope
from roundledger.harness.fleet_messages import Action, WorkerCommand, WorkerSetup
from roundledger.harness.fleet_worker import CONNECTIONS_PER_PARTICIPANT, FleetWorker, serve_fleet
from roundledger.harness.lean.participant import InstantPace, LeanParticipant
from roundledger.harness.lean.transport import ConnectionPool, LeanTransport
from roundledger.harness.scripted import ParticipantSpec
from roundledger.network.runtime import scale_garbage_collector
from roundledger.protocol.rpc import Transport
from roundledger.protocol.upload_credentials import format_credential


class LeanFleetWorker(FleetWorker):
    def __init__(self, setup: WorkerSetup, writer: asyncio.StreamWriter, scope: TaskScope) -> None:
        super().__init__(setup, writer, scope)
        self._connections: ConnectionPool | None = None
        # By participant index. A lean participant can be stopped, but neither paused nor cloned.
        self._lean_tasks: dict[int, asyncio.Task[None]] = {}

    async def execute_command(self, command: WorkerCommand) -> None:
        if command.action is Action.STOP:
            tasks = list(filter(None, map(self._lean_tasks.get, command.participant_indexes)))
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        await super().execute_command(command)
        if command.action is Action.START and self._lean_tasks:
            scale_garbage_collector(
                CONNECTIONS_PER_PARTICIPANT * len(self._participants) + len(self._lean_tasks)
            )

    def start_participant(self, spec: ParticipantSpec) -> None:
        if not spec.is_lean:
            super().start_participant(spec)
            return
        index, run_id = spec.participant_index, self._resources.run.run_id
        if self._connections is None:
            self._connections = ConnectionPool(self._node_urls, spec.invitation.trust)
            self._follow_urls(self._connections, spec.invitation.trust)
        credential = format_credential(run_id, index, spec.derive_signing_key())
        participant = self.create_lean_participant(
            spec, LeanTransport(self._connections, credential)
        )

        async def run_participant() -> None:
            if await participant.run() is None:
                self.start_participant(structs.replace(spec, is_lean=False))

        task = self._scope.create_task(run_participant())
        self._lean_tasks[index] = task

    def create_lean_participant(
        self, spec: ParticipantSpec, transport: Transport
    ) -> LeanParticipant:
        on_event = partial(self._record_event, spec.participant_index)
        return LeanParticipant(spec, self._resources, transport, Random(), on_event, InstantPace())


if __name__ == "__main__":
    uvloop.run(serve_fleet(int(sys.argv[1]), LeanFleetWorker))
