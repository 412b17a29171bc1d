"""Time both replay modes against the CPU time of their unavoidable work.

Without `--export`, the input comes from `roundledger demo` and is deleted afterwards.
"""

from roundledger.network.runtime import limit_blas_threads
from roundledger.training.layout import get_update_bytes

limit_blas_threads()

# ruff: noqa: E402
import argparse
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from benchmarks.reporting import (
    create_parser,
    measure_seconds,
    print_result,
    summarize_samples,
)
from roundledger.ledger.authentication import verify_command_signatures
from roundledger.network.runtime import count_usable_cores
from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import hash_object
from roundledger.training.aggregation import StripeSum
from roundledger.training.execution import execute_contribution
from roundledger.training.registry import build_initial_weights, load_program
from roundledger.verify.export_directory import ExportDirectory, open_export
from roundledger.verify.ledger_scan import scan_ledger
from roundledger.verify.replay import replay_export

EXECUTION_SAMPLE_COUNT = 300


def read_cpu_seconds() -> float:
    """Return the CPU time of this process and of its children that have exited."""
    return sum(os.times()[:4])


def measure_stages(directory: ExportDirectory) -> dict[str, float]:
    """Return the CPU seconds of each unavoidable stage of the default mode, on one thread."""
    run, recipe = directory.run, directory.run.manifest.recipe
    seconds: Counter[str] = Counter()

    @contextmanager
    def time_stage(name: str) -> Iterator[None]:
        start = time.thread_time()
        yield
        seconds[name] += time.thread_time() - start

    def process_updates(round_number: int, stripe_index: int, update_count: int) -> None:
        payload = bytearray(get_update_bytes(recipe, stripe_index))
        stripe_sum = StripeSum(recipe, stripe_index)
        with directory.get_updates_path(round_number, stripe_index).open("rb") as file:
            for _ in range(update_count):
                with time_stage("reading"):
                    file.readinto(payload)
                with time_stage("hashing"):
                    hash_object(payload)
                with time_stage("summing"):
                    stripe_sum.add_payloads([payload])

    as_of = directory.read_certificate().finalization.as_of
    for entry in scan_ledger(run, directory.iterate_entries(as_of)):
        if entry.outcome.command:
            with time_stage("signatures"):
                verify_command_signatures(run, entry.state, entry.outcome.command)
        for stripe_index in range(recipe.stripe_count) if entry.final_contributions else ():
            process_updates(entry.state.final_round, stripe_index, len(entry.final_contributions))
    return dict(seconds)


def measure_execution_seconds(directory: ExportDirectory) -> float:
    """Return the mean time of one contribution on one thread."""
    program, dataset = load_program(directory.run.manifest.recipe), directory.read_dataset()
    weights = build_initial_weights(program)
    slots = iter(Slot(1, weights.digest, index) for index in range(EXECUTION_SAMPLE_COUNT + 1))
    _, *samples = (
        measure_seconds(lambda: execute_contribution(program, next(slots), weights, dataset))
        for _ in range(EXECUTION_SAMPLE_COUNT + 1)
    )
    return statistics.mean(samples)


def measure_replays(options: argparse.Namespace) -> dict[str, object]:
    directory, thread_count = open_export(options.export, None), options.threads
    finalization = directory.read_certificate().finalization

    def measure_replay(reexecute: bool) -> float:
        """A replay raises unless it reproduces the certified checkpoint."""
        return measure_seconds(
            lambda: replay_export(options.export, reexecute=reexecute, thread_count=thread_count)
        )

    measure_replay(reexecute=False)  # Loads the kernels and fills the page cache.
    replay_seconds, replay_cpu_seconds, floor_seconds = [], [], []
    for _ in range(options.repeats):
        stage_seconds = measure_stages(directory)
        floor_seconds.append(sum(stage_seconds.values()) / thread_count)
        cpu_start = read_cpu_seconds()
        replay_seconds.append(measure_replay(reexecute=False))
        replay_cpu_seconds.append(read_cpu_seconds() - cpu_start)
    result = {
        "final_rounds": finalization.round_number,
        "contribution_count": finalization.lineage_contribution_count,
        "thread_count": thread_count,
        "stage_cpu_seconds": stage_seconds,
        "floor_seconds": summarize_samples(floor_seconds),
        "replay_seconds": summarize_samples(replay_seconds),
        "replay_cpu_seconds": summarize_samples(replay_cpu_seconds),
        "floor_ratio": statistics.median(replay_seconds) / statistics.median(floor_seconds),
    }
    if not options.skip_reexecute:
        serial_seconds = measure_execution_seconds(directory) * result["contribution_count"]
        result["reexecute_seconds"] = seconds = measure_replay(reexecute=True)
        result["reexecute_efficiency"] = serial_seconds / (thread_count * seconds)
    return result


def create_export(directory: Path, host_count: int, round_count: int) -> Path:
    sizes = ["--hosts", str(host_count), "--rounds", str(round_count)]
    command = [sys.executable, "-m", "roundledger", "demo", *sizes, "--directory", str(directory)]
    subprocess.run(command, check=True, stdout=sys.stderr)
    return directory / "export"


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--export", type=Path, help="the directory of an existing export")
    parser.add_argument("--hosts", type=int, default=600, help="hosts of a new export")
    parser.add_argument("--rounds", type=int, default=100, help="rounds of a new export")
    parser.add_argument(
        "--threads", type=int, default=count_usable_cores(), help="cores of the replay"
    )
    parser.add_argument("--repeats", type=int, default=3, help="runs of the default mode")
    parser.add_argument("--skip-reexecute", action="store_true", help="time the default mode only")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="roundledger-benchmark-") as directory:
        if options.export is None:
            options.export = create_export(Path(directory) / "run", options.hosts, options.rounds)
        print_result(measure_replays(options), options.json)


if __name__ == "__main__":
    main()
