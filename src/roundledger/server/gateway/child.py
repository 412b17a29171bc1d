"""One gateway process, as its node sees it."""

import asyncio
import socket
import subprocess
import sys
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import IO, cast

from roundledger.concurrency import TaskScope, get_monotonic_ms, wait_for_event
from roundledger.network.listener import wait_until_readable
from roundledger.protocol.encoding import encode
from roundledger.server.gateway.control import LOAD_INTERVAL_MS, GatewaySetup
from roundledger.server.gateway.handoff import ConnectionSender

PROCESS_MODULE = "roundledger.server.gateway.process"
CONNECTIONS_METRIC = "roundledger_http_connections"
CPU_METRIC = "roundledger_gateway_cpu_seconds_total"
# Both count intervals without a load report, so a pause of the whole node does not count.
MAX_SILENT_INTERVALS_FOR_CONNECTIONS = 6
MAX_SILENT_INTERVALS = 60
MAX_UNSENT_CONNECTIONS = 1_024
USAGE_REPORT_COUNT = 5


class GatewayChild:
    def __init__(self) -> None:
        # From the latest load report. Empty before the first.
        self.metrics: dict[str, float] = {}
        self.overload: str | None = None
        # As reported, plus those passed to it since.
        self.connection_count = 0
        self._silent_count = 0
        # The time and the CPU seconds of each recent report.
        self._usage: deque[tuple[int, float]] = deque(maxlen=USAGE_REPORT_COUNT)
        self._channel, self._child_channel = socket.socketpair()
        self.sender = ConnectionSender(self._channel)

    def takes_connections(self) -> bool:
        return (
            bool(self.metrics)
            and self._silent_count <= MAX_SILENT_INTERVALS_FOR_CONNECTIONS
            and len(self.sender.unsent_connections) < MAX_UNSENT_CONNECTIONS
        )

    def add_connection(self, connection: socket.socket) -> None:
        self.connection_count += 1
        self.sender.add_connection(connection)

    def record_load(self, metrics: dict[str, float]) -> None:
        self.metrics, self._silent_count = metrics, 0
        self.connection_count = int(metrics[CONNECTIONS_METRIC])
        self._usage.append((get_monotonic_ms(), metrics[CPU_METRIC]))

    def compute_core_share(self) -> float:
        if len(self._usage) < USAGE_REPORT_COUNT:
            return 0
        (start_ms, start_seconds), *_, (end_ms, end_seconds) = self._usage
        return 1000 * (end_seconds - start_seconds) / max(1, end_ms - start_ms)

    async def run(self, build_setup: Callable[[int], GatewaySetup]) -> str:
        """Return why the process ended. `build_setup` takes the descriptor of its channel."""
        with self._channel, self._child_channel:
            descriptor = self._child_channel.fileno()
            # Unlike the event loop's own spawn, this does not copy the node's page tables.
            process = subprocess.Popen(  # noqa: ASYNC220
                [sys.executable, "-P", "-m", PROCESS_MODULE],
                stdin=subprocess.PIPE,
                pass_fds=[descriptor],
            )
            try:
                self._child_channel.close()
                data = encode(build_setup(descriptor))
                async with TaskScope() as scope:
                    scope.create_task(asyncio.to_thread(_write_input, process, data))
                    scope.create_task(self.sender.run())
                    has_exited = await self._wait_for_exit()
            finally:
                process.kill()
                exit_status = await asyncio.to_thread(process.wait)
        return f"it exited with status {exit_status}" if has_exited else "it stopped answering"

    async def _wait_for_exit(self) -> bool:
        """Return False if the process hangs. It writes nothing, so input means that it ended."""
        is_closed = asyncio.Event()
        async with TaskScope() as scope:
            reader = scope.create_task(wait_until_readable(self._channel))
            reader.add_done_callback(lambda _: is_closed.set())
            while not is_closed.is_set() and self._silent_count < MAX_SILENT_INTERVALS:
                self._silent_count += 1
                await wait_for_event(is_closed, LOAD_INTERVAL_MS)
            return is_closed.is_set()


def _write_input(process: subprocess.Popen[bytes], data: bytes) -> None:
    with suppress(BrokenPipeError), cast(IO[bytes], process.stdin) as pipe:
        pipe.write(data)
