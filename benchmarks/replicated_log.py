"""Commit latency, throughput, restart, catch-up and failover of the log, one process a replica."""

import asyncio
import multiprocessing
import shutil
import socket
import statistics
import tempfile
import time
from contextlib import closing, suppress
from pathlib import Path
from random import SystemRandom

import psutil
import uvloop

from benchmarks.reporting import create_parser, print_result, summarize_samples
from roundledger.consensus.settings import LogSettings
from roundledger.consensus.status import LogStatus
from roundledger.network.peer_handshake import PeerIdentity
from roundledger.network.peer_server import PeerServer
from roundledger.network.peer_transport import PeerTransport
from roundledger.network.settings import PeerSettings
from roundledger.protocol.encoding import Message
from roundledger.protocol.replies import Position, UnavailableError
from roundledger.protocol.rpc import Endpoint, NodeRole, Service
from roundledger.protocol.signatures import SigningKey
from roundledger.server.replica.log.replicated_log import ReplicatedLog
from roundledger.storage.disk import FileDisk

DRIVER_NAME = "driver"
TIMEOUT_MS = 120_000
# Long enough for the election timeout to return to its default after one doubling.
FAILOVER_INTERVAL_SECONDS = 11


class Workload(Message, frozen=True):
    writer_count: int
    commits_per_writer: int
    entries_per_commit: int
    entry_bytes: int


RUN_WORKLOAD = Endpoint("run_workload", Workload, list[float], "Return each commit's latency.")
GET_STATUS = Endpoint("get_status", int, LogStatus, "Return the log's status.")


def build_payload(log_index, entry_bytes):
    return log_index.to_bytes(8) * (entry_bytes // 8)


def build_identity(node_name, addresses):
    keys = {name: SigningKey(name.encode().ljust(32)) for name in [*addresses, DRIVER_NAME]}
    public_keys = {name: key.public_key for name, key in keys.items()}
    return PeerIdentity(bytes(32), node_name, keys[node_name], public_keys)


async def serve_replica(replica_index, addresses, listener, path, applied_index):
    async def commit_entries(workload):
        start, term = time.perf_counter(), log.term
        indexes = range(log.last_index + 1, log.last_index + 1 + workload.entries_per_commit)
        log.propose([build_payload(index, workload.entry_bytes) for index in indexes], term)
        while log.applied_index < indexes[-1]:
            if not log.is_leader:
                raise UnavailableError("the leader changed during the workload")
            await log.wait_for_change()
        return 1000 * (time.perf_counter() - start)

    async def run_writer(workload):
        return [await commit_entries(workload) for _ in range(workload.commits_per_writer)]

    async def run_workload(workload):
        results = await asyncio.gather(*map(run_writer, [workload] * workload.writer_count))
        return [latency_ms for latencies_ms in results for latency_ms in latencies_ms]

    async def get_status(_):
        return log.get_status()

    async def check_entries():
        async for batch in log.follow():
            for log_index, payload in batch:
                if payload != build_payload(log_index, len(payload)):
                    raise RuntimeError(f"wrong payload at {log_index=}")

    identity = build_identity(NodeRole.REPLICA.format_name(replica_index), addresses)
    transport = PeerTransport(addresses, identity, PeerSettings(), None)
    service = Service(lambda: Position(0, 0))
    environment = (FileDisk(path), transport, service, SystemRandom(), LogSettings())
    log = ReplicatedLog(replica_index, len(addresses), *environment, applied_index)
    service.bind(RUN_WORKLOAD, run_workload)
    service.bind(GET_STATUS, get_status)
    server = PeerServer(service, identity, PeerSettings())
    await asyncio.gather(log.run(), check_entries(), server.serve(listener, None))


def run_replica(*arguments):
    uvloop.run(serve_replica(*arguments))


class Driver:
    def __init__(self, path, replica_count):
        self._path = path
        self._context = multiprocessing.get_context("forkserver")
        # Keeps most imports out of the restart times.
        self._context.set_forkserver_preload(
            [ReplicatedLog.__module__, PeerServer.__module__, "psutil", "uvloop"]
        )
        self.names = [NodeRole.REPLICA.format_name(index) for index in range(replica_count)]
        self._listeners = [socket.create_server(("127.0.0.1", 0)) for _ in self.names]
        self._addresses = {
            name: f"127.0.0.1:{listener.getsockname()[1]}"
            for name, listener in zip(self.names, self._listeners, strict=True)
        }
        identity = build_identity(DRIVER_NAME, self._addresses)
        self._transport = PeerTransport(self._addresses, identity, PeerSettings(), None)
        self._processes = {}

    def start_replica(self, index, applied_index=0):
        path = self._path / self.names[index]
        arguments = (index, self._addresses, self._listeners[index], path, applied_index)
        self._processes[index] = self._context.Process(target=run_replica, args=arguments)
        self._processes[index].start()

    def kill_replica(self, index):
        process = self._processes.pop(index)
        process.kill()
        process.join()

    def close(self):
        self._transport.close()
        for index in list(self._processes):
            self.kill_replica(index)

    async def wait_until_available(self):
        """Return a status once every live replica serves under a live leader."""
        async with asyncio.timeout(TIMEOUT_MS / 1000):
            for index in self._processes:
                while True:
                    with suppress(UnavailableError):
                        status = await self._call(index, GET_STATUS, 0)
                        if status.is_available and status.leader_index in self._processes:
                            break
                    await asyncio.sleep(0.005)
        return status

    async def measure_workload(self, workload):
        leader_index = (await self.wait_until_available()).leader_index
        start = time.perf_counter()
        latencies_ms = await self._call(leader_index, RUN_WORKLOAD, workload)
        entry_count = len(latencies_ms) * workload.entries_per_commit
        return {
            "entries_per_second": round(entry_count / (time.perf_counter() - start)),
            "p50_ms": statistics.median(latencies_ms),
            "p99_ms": statistics.quantiles(latencies_ms, n=100)[-1],
        }

    async def measure_restart(self, is_disk_empty):
        status = await self.wait_until_available()
        index = (status.leader_index + 1) % len(self.names)
        leader = psutil.Process(self._processes[status.leader_index].pid)
        self.kill_replica(index)
        if is_disk_empty:
            shutil.rmtree(self._path / self.names[index])
        start = time.perf_counter()
        self.start_replica(index, 0 if is_disk_empty else status.commit_index)
        await self.wait_until_available()
        return {
            "entry_count": status.commit_index,
            "seconds": time.perf_counter() - start,
            "leader_rss_megabytes": leader.memory_info().rss // 10**6,
        }

    async def measure_failover_seconds(self):
        await asyncio.sleep(FAILOVER_INTERVAL_SECONDS)
        status = await self.wait_until_available()
        start = time.perf_counter()
        self.kill_replica(status.leader_index)
        await self.wait_until_available()
        seconds = time.perf_counter() - start
        self.start_replica(status.leader_index, status.commit_index)
        return seconds

    async def _call(self, index, endpoint, request):
        name = self.names[index]
        return await self._transport.call(name, endpoint, request, timeout_ms=TIMEOUT_MS)


async def measure_log(path, replica_count, entry_count, failover_count):
    bulk_workload = Workload(4, max(1, entry_count // 4000), 1000, 200)
    with closing(Driver(path, replica_count)) as driver:
        for index in range(replica_count):
            driver.start_replica(index)
        return {
            "one_writer_200": await driver.measure_workload(Workload(1, 2000, 1, 200)),
            "600_writers_200": await driver.measure_workload(Workload(600, 160, 1, 200)),
            "restart_short_log": await driver.measure_restart(is_disk_empty=False),
            "one_writer_120k": await driver.measure_workload(Workload(1, 500, 1, 120_000)),
            "batches_of_1000": await driver.measure_workload(bulk_workload),
            "restart_long_log": await driver.measure_restart(is_disk_empty=False),
            "restart_empty_disk": await driver.measure_restart(is_disk_empty=True),
            "failover_seconds": summarize_samples(
                [await driver.measure_failover_seconds() for _ in range(failover_count)]
            ),
        }


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--replicas", type=int, choices=(3, 5), default=3, help="replica count")
    parser.add_argument("--entries", type=int, default=200_000, help="entries to add in bulk")
    parser.add_argument("--failovers", type=int, default=5, help="how often to kill the leader")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        result = uvloop.run(
            measure_log(Path(directory), arguments.replicas, arguments.entries, arguments.failovers)
        )
    print_result(result, arguments.json)


if __name__ == "__main__":
    main()
