"""A node's checks of its own machine, and the endpoints that report its health."""

import asyncio
import errno
import hashlib
import time
from collections import deque
from collections.abc import Callable
from contextlib import closing
from typing import NoReturn

from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.health import GET_HEALTH, GET_READINESS, Health, Problem
from roundledger.protocol.encoding import MAX_INTEGER, MEBIBYTE
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import NodeRole
from roundledger.server.health.settings import HealthSettings
from roundledger.server.node import Node, NodeContext
from roundledger.storage.disk import Disk, StorageError

PROBE_FILE_NAME = "disk-probe"
# About 20 ms of hashing, which is long against a wait for the interpreter lock.
BENCHMARK_BYTES = 16 * MEBIBYTE
# The fastest sample counts, because the node's own load delays some of them.
BENCHMARK_SAMPLE_COUNT = 5
# After the first samples, a run with long rounds takes three per round.
MAX_BENCHMARK_INTERVAL_MS = 30_000


class SelfChecks:
    def __init__(
        self, node: Node, context: NodeContext, node_name: str, settings: HealthSettings
    ) -> None:
        # The HTTP server needs the complete service, so it is built later and replaces this.
        self.count_round_requests: Callable[[], int] = int
        self._node = node
        self._context = context
        self._node_name = node_name
        self._settings = settings
        self._start_id = context.random.randint(1, MAX_INTEGER)
        self._benchmarks_us: deque[int] = deque(maxlen=BENCHMARK_SAMPLE_COUNT)
        node.service.bind(GET_HEALTH, self._get_health)
        node.service.bind(GET_READINESS, self._get_readiness)

    def is_ready(self) -> bool:
        problems = self._context.problems.list_problems()
        return self._node.is_ready() and not any(item.is_disabling for item in problems)

    async def watch_disk(self) -> NoReturn:
        """A disk that hangs raises no error, and an idle node would not notice one that fails."""
        problems, timeout_ms = self._context.problems, self._settings.disk_timeout_ms
        while True:
            await asyncio.sleep(self._settings.self_check_interval_ms / 1000)
            write = asyncio.ensure_future(asyncio.to_thread(_probe_disk, self._context.disk))
            await asyncio.wait([write], timeout=timeout_ms / 1000)
            if not write.done():
                message = f"a synced write has taken over disk_timeout_ms={timeout_ms}"
                problems.report_problem("disk_stalled", message, is_disabling=True)
            error = await write
            problems.clear_problem("disk_stalled")
            failure = error and ("disk_full" if error.errno == errno.ENOSPC else "disk_failing")
            for code in ("disk_full", "disk_failing"):
                if error and code == failure:
                    message = f"cannot write to the data directory: {error.strerror}"
                    problems.report_problem(code, message, subject="probe", is_disabling=True)
                else:
                    problems.clear_problem(code, subject="probe")

    async def watch_processor(self) -> NoReturn:
        while True:
            interval_ms = self._settings.self_check_interval_ms
            if len(self._benchmarks_us) == BENCHMARK_SAMPLE_COUNT:
                round_ms = self._node.state.policy.round_ms
                interval_ms = max(interval_ms, min(MAX_BENCHMARK_INTERVAL_MS, round_ms // 3))
            await asyncio.sleep(interval_ms / 1000)
            self._benchmarks_us.append(await asyncio.to_thread(_measure_benchmark_us))

    async def _get_health(self, _request: Empty) -> Health:
        context, samples = self._context, self._benchmarks_us
        return Health(
            self._node.service.get_position(),
            context.run.run_id,
            self._node_name,
            self.is_ready(),
            (*context.problems.list_problems(), *self._list_vote_problems()),
            start_id=self._start_id,
            unreachable_peers=context.observations.list_unreachable_nodes(),
            round_request_count=self.count_round_requests(),
            benchmark_us=min(samples) if len(samples) == samples.maxlen else None,
        )

    def _list_vote_problems(self) -> list[Problem]:
        name = self._node_name
        if not name.startswith(NodeRole.REPLICA) or name in self._context.nodes.voter_names:
            return []
        message = (
            "it has no vote, and answers no client; unless you are removing it, "
            f"`roundledger servers promote DIR {name}` gives it one once it has caught up"
        )
        return [Problem("learner", message, 0, is_disabling=True)]

    async def _get_readiness(self, request: Empty) -> Health:
        if (health := await self._get_health(request)).is_ready:
            return health
        causes = "; ".join(item.message for item in health.problems if item.is_disabling)
        raise UnavailableError(causes or f"{self._node_name} has not caught up with the cluster")


def _probe_disk(disk: Disk) -> OSError | None:
    """Return the cause of a failure, whose `strerror` names no local path."""
    try:
        with closing(disk.open_file(PROBE_FILE_NAME, create=True)) as file:
            file.append([b"\0"])
            file.sync()
            file.truncate(0)
    except StorageError as error:
        cause = error.__cause__
        return cause if isinstance(cause, OSError) else OSError(errno.EIO, "I/O error")
    return None


def _measure_benchmark_us() -> int:
    data = bytes(BENCHMARK_BYTES)
    start_ns = time.perf_counter_ns()
    hashlib.blake2b(data)
    return (time.perf_counter_ns() - start_ns) // 1000
