"""The processes that each run a share of a scenario's readers until SIGTERM."""

import asyncio
import itertools
import os
import signal
import sys
import time
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import ExitStack, asynccontextmanager, suppress
from enum import StrEnum
from pathlib import Path

import uvloop
from msgspec import Struct

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.client.download.downloads import MAX_RANGE_BYTES
from roundledger.client.download.transfers import Downloader
from roundledger.concurrency import TaskScope
from roundledger.harness.fleet import FleetError
from roundledger.harness.loadtest.history import iterate_records, write_records
from roundledger.harness.loadtest.plan import LoadPlan, read_plan
from roundledger.harness.loadtest.recording import CallLog, RecordingTransport
from roundledger.harness.loadtest.scenario import ReaderGroup
from roundledger.harness.processes import start_child
from roundledger.network.http_transport import HttpTransport
from roundledger.network.runtime import count_usable_cores, tune_garbage_collector
from roundledger.network.tls import ServerTrust
from roundledger.protocol.api.browsing import (
    LIST_HOST_SLOTS,
    LIST_ROUND_SLOTS,
    HostSlotsRead,
    RoundSlotsRead,
)
from roundledger.protocol.api.reads import Status
from roundledger.protocol.contributions import Slot
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.manifest import compute_run_id
from roundledger.protocol.replies import RequestError

LATENCIES_DIRECTORY = "latencies"
READERS_PER_PROCESS = 400
# The standard deviation of the logarithm of a reader's rate.
ACTIVITY_SPREAD = 1.0
# Small, so that a read of the lineage spans requests and can span a rollback.
ROUNDS_PER_PAGE = 4
ROUND_POLL_SECONDS = 0.05


class Operation(StrEnum):
    STATUS = "status"
    CERTIFICATE = "certificate"
    INCLUSION_PROOF = "inclusion_proof"
    LINEAGE = "lineage"
    ROUND = "round"
    INCIDENTS = "incidents"
    DOWNLOAD = "download"


# Every operation starts with a read of the status. These are the weights of all but downloads.
OPERATION_WEIGHTS = {
    Operation.STATUS: 48,
    Operation.CERTIFICATE: 20,
    Operation.INCLUSION_PROOF: 20,
    Operation.LINEAGE: 10,
    Operation.INCIDENTS: 1.8,
    Operation.ROUND: 0.2,
}


class ReadLatency(Struct, frozen=True, array_like=True, gc=False):
    """The time of one operation, with its retries and failovers."""

    operation: Operation
    start_seconds: float
    seconds: float
    has_capped_link: bool


def iterate_latencies(history_directory: Path) -> Iterator[ReadLatency]:
    for path in (history_directory / LATENCIES_DIRECTORY).glob("*.bin"):
        yield from iterate_records(path, ReadLatency)


class _LoadReader:
    def __init__(
        self, plan: LoadPlan, group: ReaderGroup, session: Session, latencies: list[ReadLatency]
    ) -> None:
        self._plan = plan
        self._group = group
        self._reader = Reader(session)
        self._downloader = Downloader(session, plan.manifest)
        self._random = session.random
        self._latencies = latencies

    async def run(self) -> None:
        """Start times do not depend on replies, so a slow server does not get less load."""
        activity = self._random.lognormvariate(-(ACTIVITY_SPREAD**2) / 2, ACTIVITY_SPREAD)
        rate = activity / (self._group.interval_seconds or self._plan.round_seconds)
        next_seconds = time.monotonic()
        if self._group.join_round == 1:
            next_seconds += self._random.expovariate(rate)
        while True:
            await asyncio.sleep(next_seconds - time.monotonic())
            next_seconds += self._random.expovariate(rate)
            start_seconds = time.monotonic()
            status = await self._reader.fetch_status()
            self._record_latency(Operation.STATUS, start_seconds)
            if (operation := self._choose_operation(status)) is not Operation.STATUS:
                start_seconds = time.monotonic()
                # The history holds each error and each digest, and its checker judges them.
                with suppress(RequestError, VerificationError):
                    await self._run_operation(operation, status)
                self._record_latency(operation, start_seconds)

    def _record_latency(self, operation: Operation, start_seconds: float) -> None:
        is_capped = self._group.download_bytes_per_second is not None
        seconds = time.monotonic() - start_seconds
        self._latencies.append(ReadLatency(operation, start_seconds, seconds, is_capped))

    def _choose_operation(self, status: Status) -> Operation:
        if self._random.random() < self._group.download_rate:
            operation = Operation.DOWNLOAD
        else:
            [operation] = self._random.choices([*OPERATION_WEIGHTS], [*OPERATION_WEIGHTS.values()])
        reads_head = operation in (Operation.LINEAGE, Operation.ROUND, Operation.INCIDENTS)
        has_subject = status.head_round if reads_head else status.final_round
        return operation if has_subject else Operation.STATUS

    def _choose_final_round(self, status: Status) -> int:
        """Return the latest, or an older one whose age has a Pareto distribution."""
        if self._random.random() < self._group.hot_rate:
            return status.final_round
        return max(1, status.final_round - int(self._random.paretovariate(1)))

    async def _run_operation(self, operation: Operation, status: Status) -> None:
        reader, epoch = self._reader, status.position.epoch
        match operation:
            case Operation.CERTIFICATE:
                await reader.fetch_certificate(self._choose_final_round(status))
            case Operation.INCLUSION_PROOF:
                groups = [indexes for group, indexes in self._plan.list_groups() if group.is_host]
                [indexes] = self._random.choices(groups, [*map(len, groups)])
                round_number = self._choose_final_round(status)
                await reader.fetch_inclusion_proof(
                    round_number, ParticipantIndex(self._random.choice(indexes))
                )
            case Operation.LINEAGE:
                for first in range(status.final_round or 1, status.head_round + 1, ROUNDS_PER_PAGE):
                    last = min(status.head_round, first + ROUNDS_PER_PAGE - 1)
                    await reader.list_rounds(first, last, epoch)
            case Operation.ROUND:
                if headers := (await reader.fetch_round(status.head_round, epoch)).headers:
                    await self._read_slot_pages(self._random.choice(headers).body.slot, epoch)
            case Operation.INCIDENTS:
                await reader.fetch_incidents()
            case Operation.DOWNLOAD:
                round_number = self._choose_final_round(status)
                is_latest = round_number == status.final_round
                await self._download_checkpoint(None if is_latest else round_number)

    async def _read_slot_pages(self, slot: Slot, epoch: int) -> None:
        call_replica = self._reader.session.call_replica
        await call_replica(LIST_ROUND_SLOTS, RoundSlotsRead(slot.round_number, epoch=epoch))
        await call_replica(LIST_HOST_SLOTS, HostSlotsRead(slot.host_index, epoch=epoch))
        await self._reader.fetch_participant(slot.host_index)

    async def _download_checkpoint(self, round_number: int | None) -> None:
        finalization = (await self._reader.fetch_certificate(round_number)).finalization
        for index, digest in enumerate(finalization.checkpoint.stripe_weights):
            download = self._downloader.plan_weights(index, finalization.round_number, digest)
            # As with a plain HTTP client, a slow reader then holds a large reply at the server.
            download.range_bytes = MAX_RANGE_BYTES
            await self._downloader.complete_download(download)


async def _wait_for_round(reader: Reader, round_number: int) -> None:
    while True:
        if (await reader.fetch_status()).head_round + 1 >= round_number:
            return
        await asyncio.sleep(ROUND_POLL_SECONDS)


async def _run_readers(directory: Path, process_index: int, process_count: int) -> None:
    plan, log = read_plan(directory), CallLog(directory)
    trust = ServerTrust(plan.manifest.owner_key, plan.system_roots)
    run_id = compute_run_id(plan.manifest)
    latencies: list[ReadLatency] = []

    @asynccontextmanager
    async def open_session(name: str, rate: float | None = None) -> AsyncIterator[Session]:
        async with HttpTransport(
            plan.node_urls, trust, run_id=run_id, download_bytes_per_second=rate
        ) as inner:
            transport, random = RecordingTransport(inner, log, name), plan.create_random(name)
            yield Session(transport, plan.manifest.list_replica_names(), random)

    async def run_reader(index: int, group: ReaderGroup) -> None:
        async with open_session(f"reader-{index}", group.download_bytes_per_second) as session:
            await _LoadReader(plan, group, session, latencies).run()

    async def run_group(group: ReaderGroup, indexes: range) -> None:
        async with open_session(f"reader-group-{indexes.start}") as session, TaskScope() as readers:
            if group.join_round > 1:
                await _wait_for_round(Reader(session), group.join_round)
            for index in indexes:
                readers.create_task(run_reader(index, group))
            if group.leave_round:
                await _wait_for_round(Reader(session), group.leave_round)
            else:
                await stop_event.wait()

    stop_event = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop_event.set)
    groups = plan.scenario.readers
    stop_indexes = itertools.accumulate(group.count for group in groups)
    tune_garbage_collector()
    async with TaskScope() as scope:
        for group, stop_index in zip(groups, stop_indexes, strict=True):
            if indexes := range(stop_index - group.count, stop_index)[process_index::process_count]:
                scope.create_task(run_group(group, indexes))
        print("started", flush=True)
        await stop_event.wait()
    log.flush()
    write_records(directory / LATENCIES_DIRECTORY / f"{process_index}.bin", latencies)


@asynccontextmanager
async def run_reader_processes(
    plan: LoadPlan, directory: Path, log_path: Path, cores: Sequence[int]
) -> AsyncIterator[None]:
    """Run the readers during the block, on any core if `cores` is empty."""
    reader_count = sum(group.count for group in plan.scenario.readers)
    process_count = min(-(-reader_count // READERS_PER_PROCESS), len(cores) or count_usable_cores())
    processes = []
    with ExitStack() as stack:
        for index in range(process_count):
            arguments = [str(directory), str(index), str(process_count)]
            process = start_child(__name__, arguments, log_path=log_path, use_pipes=True)
            processes.append(process)
            stack.enter_context(process.stdin)
            stack.enter_context(process.stdout)
            stack.callback(process.kill)
            if cores:
                os.sched_setaffinity(process.pid, cores)
        for process in processes:
            await asyncio.to_thread(process.stdout.readline)
        yield
        for process in processes:
            process.send_signal(signal.SIGTERM)
        for process in processes:
            if await process.wait_for_exit():
                raise FleetError(f"a reader process failed; see {log_path}")


if __name__ == "__main__":
    uvloop.run(_run_readers(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])))
