"""Time both replay modes against their unavoidable work on the same cores.

Use `taskset` to choose the cores. The input is generated unless `--export` already exists.
"""

from roundledger.network.runtime import limit_blas_threads

limit_blas_threads()

# ruff: noqa: E402
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.generated_export import generate_export
from benchmarks.reporting import (
    create_parser,
    measure_seconds,
    print_result,
    summarize_samples,
)
from roundledger.ledger.authentication import verify_command_signatures
from roundledger.ledger.state import create_state
from roundledger.network.runtime import count_usable_cores, tune_garbage_collector
from roundledger.protocol.digests import hash_object
from roundledger.training.aggregation import StripeSum
from roundledger.training.layout import get_update_bytes
from roundledger.training.sequential import SequentialRun
from roundledger.verify.exporting.export_directory import (
    UPDATE_BATCH_BYTES,
    ExportDirectory,
    open_export,
)
from roundledger.verify.replaying.ledger_scan import scan_ledger
from roundledger.verify.replaying.replay import replay_export

EXECUTION_SAMPLE_COUNT = 200
# Three float64 matrices of this order fit in half of a 48 KiB level-1 cache.
PROBE_MATRIX_ORDER = 32
PROBE_PRODUCT_COUNT = 500_000


def read_cpu_seconds() -> float:
    """Return the CPU time of this process and of its children that have exited."""
    return sum(os.times()[:4])


def measure_processes(work: Callable[[int], object], process_count: int) -> float:
    """Return the harmonic mean time of `work(index)` in processes that start together.

    It includes neither the start of a process nor any imbalance between them.
    """
    context = multiprocessing.get_context("fork")
    barrier, seconds = context.Barrier(process_count), context.Array("d", process_count)

    def run_work(index: int) -> None:
        tune_garbage_collector()
        barrier.wait()
        seconds[index] = measure_seconds(partial(work, index))

    processes = [context.Process(target=run_work, args=(index,)) for index in range(process_count)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
        if process.exitcode:
            raise SystemExit(f"a measuring process exited with code {process.exitcode}")
    return statistics.harmonic_mean(seconds[:])


class FloorWork:
    """Reads, hashes and sums every update, and checks every signature. It does nothing else."""

    def __init__(self, directory: ExportDirectory) -> None:
        self._directory = directory
        self._state = create_state(directory.run)
        entries = directory.iterate_entries(directory.read_certificate().finalization.as_of)
        outcomes = [entry.outcome for entry in scan_ledger(self._state, entries)]
        self._commands = [item.command for item in outcomes if item.command]
        self._commits = [item.final_round.commit for item in outcomes if item.final_round]
        self._seconds: Counter[str] = Counter()

    def run_share(self, share_count: int, share_index: int) -> dict[str, float]:
        """Do one of `share_count` equal shares, and return the CPU seconds of each stage."""
        self._seconds.clear()
        run, commands = self._directory.run, self._commands[share_index::share_count]
        # Alternating spreads the memory traffic of the updates over the whole time.
        for index, commit in enumerate(self._commits):
            with self._time_stage("signatures"):
                for command in commands[index :: len(self._commits)]:
                    verify_command_signatures(run, self._state, command)
            start = share_index * commit.contribution_count // share_count
            stop = (share_index + 1) * commit.contribution_count // share_count
            for stripe_index in range(run.manifest.recipe.stripe_count) if start < stop else ():
                self._sum_updates(commit.round_number, stripe_index, start, stop)
        return dict(self._seconds)

    def _sum_updates(self, round_number: int, stripe_index: int, start: int, stop: int) -> None:
        recipe = self._directory.run.manifest.recipe
        size, stripe_sum = get_update_bytes(recipe, stripe_index), StripeSum(recipe, stripe_index)
        buffer = np.empty((max(1, UPDATE_BATCH_BYTES // size), size), np.uint8)
        with self._directory.get_updates_path(round_number, stripe_index).open("rb") as file:
            file.seek(start * size)
            for first in range(start, stop, len(buffer)):
                payloads = [row.data for row in buffer[: stop - first]]
                with self._time_stage("reading"):
                    file.readinto(buffer[: stop - first])
                with self._time_stage("hashing"):
                    for payload in payloads:
                        hash_object(payload)
                with self._time_stage("summing"):
                    stripe_sum.add_payloads(payloads)

    @contextmanager
    def _time_stage(self, name: str) -> Iterator[None]:
        start = time.thread_time()
        yield
        self._seconds[name] += time.thread_time() - start


def measure_default_mode(directory: ExportDirectory, repeat_count: int) -> dict[str, object]:
    """A replay raises unless it reproduces the certified checkpoint."""
    core_count, floor = count_usable_cores(), FloorWork(directory)
    replay = partial(replay_export, directory.root, thread_count=core_count)
    command = [sys.executable, "-m", "roundledger", "replay", str(directory.root)]
    run_command = partial(subprocess.run, command, check=True, capture_output=True)
    replay()  # Loads the kernels and fills the page cache.
    samples = defaultdict(list)
    for _ in range(repeat_count):
        stage_seconds = floor.run_share(1, 0)
        samples["floor_seconds"].append(sum(stage_seconds.values()) / core_count)
        seconds = measure_processes(partial(floor.run_share, core_count), core_count)
        samples["measured_floor_seconds"].append(seconds)
        cpu_start = read_cpu_seconds()
        samples["replay_seconds"].append(measure_seconds(replay))
        samples["replay_cpu_seconds"].append(read_cpu_seconds() - cpu_start)
        samples["command_seconds"].append(measure_seconds(run_command))
    medians = {name: statistics.median(values) for name, values in samples.items()}
    return {
        "stage_cpu_seconds": stage_seconds,
        **{name: summarize_samples(values) for name, values in samples.items()},
        "floor_ratio": medians["replay_seconds"] / medians["floor_seconds"],
        "measured_floor_ratio": medians["replay_seconds"] / medians["measured_floor_seconds"],
    }


def estimate_physical_cores() -> float:
    """Return the speed-up of a kernel that saturates the FMA units and uses no shared cache.

    Hardware threads of one core share those units, also where a hypervisor hides the topology.
    """
    shape = (PROBE_PRODUCT_COUNT, PROBE_MATRIX_ORDER, PROBE_MATRIX_ORDER)
    left, right, output = (
        np.lib.stride_tricks.as_strided(matrix, shape, (0, *matrix.strides))
        for matrix in np.ones((3, *shape[1:]))
    )
    measure = partial(measure_processes, lambda _: np.matmul(left, right, out=output))
    return count_usable_cores() * measure(1) / measure(count_usable_cores())


def measure_reexecution(directory: ExportDirectory, contribution_count: int) -> dict[str, object]:
    core_count = count_usable_cores()
    run = SequentialRun(directory.run.manifest.recipe, directory.read_dataset())
    run.execute_slot(0)

    def execute_samples(_: int) -> None:
        for host_index in range(EXECUTION_SAMPLE_COUNT):
            run.execute_slot(host_index)

    def measure_rate(process_count: int) -> float:
        """Return the best of three, in contributions per second."""
        seconds = min(measure_processes(execute_samples, process_count) for _ in range(3))
        return process_count * EXECUTION_SAMPLE_COUNT / seconds

    single_rate, independent_rate = measure_rate(1), measure_rate(core_count)
    physical_core_count = statistics.median(estimate_physical_cores() for _ in range(3))
    seconds = measure_seconds(
        partial(replay_export, directory.root, reexecute=True, thread_count=core_count)
    )
    rate = contribution_count / seconds
    return {
        "reexecute_seconds": seconds,
        "contributions_per_second": {
            "one_process": single_rate,
            "independent_processes": independent_rate,
            "replay": rate,
        },
        "estimated_physical_core_count": physical_core_count,
        "reexecute_efficiency": rate / (core_count * single_rate),
        "efficiency_against_physical_cores": rate / (physical_core_count * single_rate),
        "efficiency_against_independent_processes": rate / independent_rate,
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--export", type=Path, help="a directory that keeps the export")
    parser.add_argument("--hosts", type=int, default=600, help="hosts of a new export")
    parser.add_argument("--rounds", type=int, default=100, help="rounds of a new export")
    parser.add_argument("--repeats", type=int, default=3, help="runs of the default mode")
    parser.add_argument("--skip-reexecute", action="store_true", help="time the default mode only")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="roundledger-benchmark-") as temporary_directory:
        root = options.export or Path(temporary_directory) / "export"
        if not root.exists():
            generate_export(root, options.hosts, options.rounds)
            os.sync()  # Write-back would otherwise compete with the measurements.
        directory = open_export(root, None)
        finalization = directory.read_certificate().finalization
        result = {
            "final_rounds": finalization.round_number,
            "contribution_count": finalization.lineage_contribution_count,
            **measure_default_mode(directory, options.repeats),
        }
        if not options.skip_reexecute:
            result |= measure_reexecution(directory, finalization.lineage_contribution_count)
    print_result(result, options.json)


if __name__ == "__main__":
    main()
