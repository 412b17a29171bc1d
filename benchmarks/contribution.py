"""Time one decoder contribution, with its trace commitment, against the plain NumPy path."""

import os

# BLAS reads this when NumPy is imported. The NumPy path must use one core too.
os.environ["OPENBLAS_NUM_THREADS"] = "1"

import statistics
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from benchmarks.reporting import (
    create_parser,
    measure_seconds,
    print_result,
    summarize_samples,
)
from roundledger.network.runtime import count_usable_cores
from roundledger.protocol.contributions import Slot, compute_trace_commitment
from roundledger.protocol.digests import DIGEST_BYTES, Digest
from roundledger.training.dataset import WholeDataset, load_default_text
from roundledger.training.execution import execute_contribution
from roundledger.training.program import Program
from roundledger.training.registry import build_recipe
from roundledger.training.sequential import SequentialRun

RUN_ID = bytes(DIGEST_BYTES)
PRETRAINING_ROUNDS = 5


def measure_contributions(
    local_steps: int, host_count: int, repeat_count: int, thread_count: int
) -> dict[str, object]:
    dataset = WholeDataset(load_default_text())
    run = SequentialRun(build_recipe(settings={"local_steps": local_steps}), dataset)
    for _ in range(PRETRAINING_ROUNDS):
        run.advance_round(range(host_count))
    expected: dict[int, tuple[Digest, Digest]] = {}

    def compute_header(program: Program, host_index: int) -> None:
        slot = Slot(run.round_count + 1, run.weights.digest, host_index)
        execution = execute_contribution(program, slot, run.weights, dataset)
        commitment = compute_trace_commitment(RUN_ID, slot, execution.step_digests)
        digests = (execution.update_digest, commitment)
        if expected.setdefault(host_index, digests) != digests:
            raise SystemExit(f"two executions for host_index={host_index} have different digests")

    def measure_median_ms(program: Program) -> float:
        calls = (partial(compute_header, program, index) for index in range(host_count))
        return 1000 * statistics.median(map(measure_seconds, calls))

    numpy_program = run.program.remove_fused_paths()
    host_indexes = list(range(host_count)) * thread_count
    fused_ms, numpy_ms, threaded_rates = [], [], []
    with ThreadPoolExecutor(thread_count) as pool:
        for _ in range(repeat_count):
            numpy_ms.append(measure_median_ms(numpy_program))
            fused_ms.append(measure_median_ms(run.program))
            seconds = measure_seconds(
                lambda: list(pool.map(partial(compute_header, run.program), host_indexes))
            )
            threaded_rates.append(len(host_indexes) / seconds)
    return {
        "contribution_ms": statistics.median(fused_ms),
        "numpy_ms": statistics.median(numpy_ms),
        "speedup": statistics.median(numpy_ms) / statistics.median(fused_ms),
        "contribution_ms_per_repeat": summarize_samples(fused_ms),
        "numpy_ms_per_repeat": summarize_samples(numpy_ms),
        "thread_count": thread_count,
        "threaded_contributions_per_second": summarize_samples(threaded_rates),
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--local-steps", type=int, default=4, help="SGD steps per contribution")
    parser.add_argument("--hosts", type=int, default=32, help="contributions per repeat")
    parser.add_argument("--repeats", type=int, default=5, help="alternations of the two paths")
    parser.add_argument(
        "--threads", type=int, default=min(8, count_usable_cores()), help="pool size"
    )
    options = parser.parse_args()
    result = measure_contributions(
        options.local_steps, options.hosts, options.repeats, options.threads
    )
    print_result(result, options.json)


if __name__ == "__main__":
    main()
