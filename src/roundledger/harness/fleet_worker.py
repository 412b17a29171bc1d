"""One process of a fleet. Its participants share verified data, but no key and no connection."""

import asyncio
import socket
import time
from collections import defaultdict
from collections.abc import Callable, Mapping
from functools import partial
from random import Random
from typing import Protocol
from weakref import WeakSet

from roundledger.client.calls.node_urls import NodeFollower
from roundledger.client.download.weights_cache import WeightsCache
from roundledger.client.duties.context import RunResources
from roundledger.client.events import RequestFailed, ServersChanged
from roundledger.client.execution.compute import ComputeEngine
from roundledger.concurrency import TaskScope
from roundledger.harness.fleet_messages import (
    Action,
    FleetEvent,
    WorkerCommand,
    WorkerReport,
    WorkerSetup,
    read_message,
    write_message,
)
from roundledger.harness.scripted import HarnessEvent, ParticipantSpec, ScriptedParticipant
from roundledger.network.http_transport import HttpTransport
from roundledger.network.runtime import scale_garbage_collector, tune_garbage_collector
from roundledger.network.tls import ServerTrust
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.manifest import verify_manifest
from roundledger.protocol.rpc import Transport
from roundledger.protocol.upload_credentials import format_credential
from roundledger.storage.installed_programs import verify_installed_program
from roundledger.training.registry import load_program

REPORT_DELAY_SECONDS = 0.01
CONNECTIONS_PER_PARTICIPANT = 2


class UrlUser(Protocol):
    def replace_node_urls(self, node_urls: Mapping[str, str]) -> None: ...


class FleetWorker:
    def __init__(self, setup: WorkerSetup, writer: asyncio.StreamWriter, scope: TaskScope) -> None:
        run, settings = (
            verify_manifest(setup.manifest, setup.manifest.body.owner_key),
            setup.settings,
        )
        cache = WeightsCache(
            run.manifest.recipe,
            settings.cache_bytes,
            transfers_every_delta=settings.transfers_every_delta,
        )
        self._resources = RunResources(run, setup.node_urls, cache)
        self._pool = ComputeEngine(settings.thread_count)
        self._setup = setup
        self._writer = writer
        self._scope = scope
        # By participant index. A cloned key has several.
        self._participants: defaultdict[int, dict[asyncio.Task[None], ScriptedParticipant]] = (
            defaultdict(dict)
        )
        self._events: list[FleetEvent] = []
        self._completed_count = 0
        self._node_urls = dict(setup.node_urls)
        self._transports: WeakSet[UrlUser] = WeakSet()
        # One follows the run's nodes for all participants.
        self._follower: NodeFollower | None = None

    async def execute_command(self, command: WorkerCommand) -> None:
        targets = {
            task: participant
            for index in command.participant_indexes
            for task, participant in self._participants[index].items()
        }
        match command.action:
            case Action.START:
                for spec in command.specs:
                    self.start_participant(spec)
                scale_garbage_collector(CONNECTIONS_PER_PARTICIPANT * len(self._participants))
                await asyncio.sleep(0)  # A task that is cancelled before it starts reports nothing.
            case Action.STOP:
                for task in targets:
                    task.cancel()
                await asyncio.gather(*targets, return_exceptions=True)
            case Action.PAUSE:
                for participant in targets.values():
                    participant.pause()
            case Action.RESUME:
                for participant in targets.values():
                    participant.resume()

    def report_completion(self) -> None:
        self._completed_count += 1
        self._send_report()

    def start_participant(self, spec: ParticipantSpec) -> None:
        transport = HttpTransport(
            self._node_urls,
            spec.invitation.trust,
            run_id=spec.invitation.run_id,
            credential=format_credential(
                spec.invitation.run_id, spec.participant_index, spec.derive_signing_key()
            ),
            upload_bytes_per_second=spec.upload_bytes_per_second,
            download_bytes_per_second=spec.download_bytes_per_second,
        )
        self._follow_urls(transport, spec.invitation.trust)
        participant = self.create_participant(spec, transport)

        async def run_participant() -> None:
            async with transport:
                await participant.run()

        task = self._scope.create_task(run_participant())
        self._participants[spec.participant_index][task] = participant
        task.add_done_callback(self._participants[spec.participant_index].pop)

    def create_participant(
        self, spec: ParticipantSpec, transport: Transport
    ) -> ScriptedParticipant:
        on_event = partial(self._record_event, spec.participant_index)
        return ScriptedParticipant(spec, self._resources, self._pool, transport, Random(), on_event)

    def _follow_urls(self, user: UrlUser, trust: ServerTrust) -> None:
        self._transports.add(user)
        if self._follower is None:
            self._start_follower(HttpTransport(self._node_urls, trust))

    def _start_follower(self, transport: HttpTransport) -> None:
        def replace_urls(node_urls: dict[str, str]) -> None:
            self._node_urls |= node_urls
            for item in self._transports:
                item.replace_node_urls(node_urls)

        async def follow_nodes() -> None:
            async with transport:
                await follower.run()

        self._transports.add(transport)
        follower = NodeFollower(transport, self._resources, self._node_urls, replace_urls, Random())
        self._follower = follower
        self._scope.create_task(follow_nodes())

    def _record_event(self, participant_index: ParticipantIndex, event: HarnessEvent) -> None:
        if self._follower and isinstance(event, RequestFailed | ServersChanged):
            self._follower.refresh_requested.set()
        event_names = self._setup.settings.event_names
        if event_names is None or type(event).__name__ in event_names:
            if not self._events:
                asyncio.get_running_loop().call_later(REPORT_DELAY_SECONDS, self._send_report)
            self._events.append(FleetEvent(time.monotonic(), participant_index, event))

    def _send_report(self) -> None:
        events, self._events = self._events, []
        write_message(self._writer, WorkerReport(self._completed_count, events))


async def serve_fleet(
    descriptor: int,
    create_worker: Callable[[WorkerSetup, asyncio.StreamWriter, TaskScope], FleetWorker],
) -> None:
    reader, writer = await asyncio.open_unix_connection(sock=socket.socket(fileno=descriptor))
    setup = await read_message(reader, WorkerSetup)
    manifest = setup.manifest.body
    digests = manifest.program_digest, manifest.extensions.self_test_digests
    verify_installed_program(load_program(manifest.recipe), *digests)
    async with TaskScope() as scope:
        worker = create_worker(setup, writer, scope)
        tune_garbage_collector()
        while True:
            worker.report_completion()
            await worker.execute_command(await read_message(reader, WorkerCommand))
