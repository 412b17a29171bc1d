"""Many participants, spread over worker processes.

async with Fleet(run, node_urls, log_directory, process_count=4, on_event=events.append) as fleet:
    await fleet.start_participants(ParticipantSpec(invitation) for invitation in invitations)
"""

import asyncio
import socket
from collections.abc import Callable, Iterable, Sequence
from contextlib import AsyncExitStack, suppress
from pathlib import Path
from typing import Any, Self

from roundledger.concurrency import TaskScope
from roundledger.harness.fleet_messages import (
    Action,
    FleetEvent,
    FleetSettings,
    WorkerCommand,
    WorkerReport,
    WorkerSetup,
    read_message,
    write_message,
)
from roundledger.harness.processes import STOP_TIMEOUT_SECONDS, ChildProcess, start_child
from roundledger.harness.scripted import ParticipantSpec
from roundledger.network.runtime import count_usable_cores
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.manifest import Run

# Starting a worker costs about a second of CPU, which fewer participants do not repay.
MIN_PARTICIPANTS_PER_PROCESS = 24
# A lean participant's cost is mostly that of waking its process, which a busy process saves.
LEAN_PARTICIPANTS_PER_REAL_ONE = 50


class FleetError(RoundledgerError):
    """A worker process exited."""


def choose_process_count(participant_count: int, lean_count: int = 0) -> int:
    """Use up to three quarters of the cores, which leaves the rest to the nodes.

    `lean_count` of the participants are lean.
    """
    participant_count += lean_count // LEAN_PARTICIPANTS_PER_REAL_ONE - lean_count
    core_count = count_usable_cores()
    return max(
        1, min(core_count - core_count // 4, participant_count // MIN_PARTICIPANTS_PER_PROCESS)
    )


class _WorkerHandle:
    def __init__(self, process: ChildProcess, writer: asyncio.StreamWriter, log_path: Path) -> None:
        self.pid = process.pid
        self._process = process
        self._writer = writer
        self._log_path = log_path
        self._sent_count = 0
        self.idle_event = asyncio.Event()

    def send_message(self, message: WorkerSetup | WorkerCommand) -> None:
        self._sent_count += 1
        self.idle_event.clear()
        write_message(self._writer, message)

    async def read_reports(
        self, reader: asyncio.StreamReader, on_event: Callable[[FleetEvent], None]
    ) -> None:
        while True:
            try:
                report = await read_message(reader, WorkerReport)
            except (asyncio.IncompleteReadError, ConnectionError) as error:
                with suppress(TimeoutError):  # It prints its traceback after closing the socket.
                    await asyncio.wait_for(self._process.wait_for_exit(), STOP_TIMEOUT_SECONDS)
                last_line = self._log_path.read_text(errors="replace").strip().rpartition("\n")[2]
                raise FleetError(
                    f"a fleet process exited; {self._log_path} ends with: {last_line}"
                ) from error
            for event in report.events:
                on_event(event)
            if report.completed_count == self._sent_count:
                self.idle_event.set()


class Fleet:
    """An async context manager. If a worker exits, the block is cancelled and raises `FleetError`.

    Each method returns once all workers have carried it out and their earlier events are delivered.
    `worker_command` is a module that calls `serve_fleet`, followed by further arguments for it.
    """

    def __init__(
        self,
        run: Run,
        node_urls: dict[str, str],
        log_directory: Path,
        *,
        process_count: int,
        on_event: Callable[[FleetEvent], None],
        settings: FleetSettings | None = None,
        worker_command: Sequence[str] = ("roundledger.harness.lean.worker",),
    ) -> None:
        self._worker_command = worker_command
        self._setup = WorkerSetup(run.signed_manifest, node_urls, settings or FleetSettings())
        self._log_directory = log_directory
        self._process_count = process_count
        self._on_event = on_event
        self._workers: list[_WorkerHandle] = []
        self._exit_stack = AsyncExitStack()

    async def __aenter__(self) -> Self:
        async with AsyncExitStack() as stack:
            # The scope ends first, so that no reader sees a worker being killed.
            worker_stack = await stack.enter_async_context(AsyncExitStack())
            scope = await stack.enter_async_context(TaskScope())
            for _ in range(self._process_count):
                await self._start_worker(worker_stack, scope)
            self._exit_stack = stack.pop_all()
        return self

    async def __aexit__(self, *exception_info: Any) -> None:
        await self._exit_stack.__aexit__(*exception_info)

    def get_pids(self) -> list[int]:
        return [worker.pid for worker in self._workers]

    async def start_participants(self, specs: Iterable[ParticipantSpec]) -> None:
        await self._wait_for_workers()  # Participants of all workers then start together.
        shares: list[list[ParticipantSpec]] = [[] for _ in self._workers]
        for spec in specs:
            shares[spec.participant_index % len(shares)].append(spec)
        for worker, share in zip(self._workers, shares, strict=True):
            worker.send_message(WorkerCommand(Action.START, specs=tuple(share)))
        await self._wait_for_workers()

    async def stop_participants(self, participant_indexes: Iterable[ParticipantIndex]) -> None:
        """End participants at whatever they are doing, and close their connections."""
        await self._broadcast_action(Action.STOP, participant_indexes)

    async def pause_participants(self, participant_indexes: Iterable[ParticipantIndex]) -> None:
        await self._broadcast_action(Action.PAUSE, participant_indexes)

    async def resume_participants(self, participant_indexes: Iterable[ParticipantIndex]) -> None:
        await self._broadcast_action(Action.RESUME, participant_indexes)

    async def _start_worker(self, stack: AsyncExitStack, scope: TaskScope) -> None:
        log_path = self._log_directory / f"fleet-{len(self._workers)}.log"
        parent_socket, child_socket = socket.socketpair()
        with child_socket:
            descriptor = child_socket.fileno()
            process = start_child(
                self._worker_command[0],
                [str(descriptor), *self._worker_command[1:]],
                log_path=log_path,
                pass_descriptors=[descriptor],
            )
        stack.callback(process.kill)
        reader, writer = await asyncio.open_unix_connection(sock=parent_socket)
        stack.callback(writer.close)
        worker = _WorkerHandle(process, writer, log_path)
        worker.send_message(self._setup)
        scope.create_task(worker.read_reports(reader, self._on_event))
        self._workers.append(worker)

    async def _broadcast_action(
        self, action: Action, participant_indexes: Iterable[ParticipantIndex]
    ) -> None:
        command = WorkerCommand(action, participant_indexes=tuple(participant_indexes))
        for worker in self._workers:
            worker.send_message(command)
        await self._wait_for_workers()

    async def _wait_for_workers(self) -> None:
        for worker in self._workers:
            await worker.idle_event.wait()
