"""Run the production nodes and clients under seeded faults, and check every promise."""

import dataclasses
import gc
import logging
import multiprocessing
import resource
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from typing import NamedTuple

from benchmarks.reporting import create_parser, print_progress, print_result
from roundledger.network.runtime import count_usable_cores
from roundledger.planning.warmup import load_ledger_kernels
from roundledger.protocol.digests import hash_values
from roundledger.protocol.recipe import CodecSpec
from roundledger.training.warmup import compile_kernels
from tests.simulation.configuration import LEDGER_RULES
from tests.simulation.features import FEATURES
from tests.simulation.loop import CURRENT_PROCESS
from tests.simulation.planted_bugs import PLANTED_BUGS, plant_bug
from tests.simulation.recorder import check_recorded_calls
from tests.simulation.scenario import Scenario

MAX_PROCESS_BYTES = 3 * 2**30


class SeedResult(NamedTuple):
    seed: int
    failure: str | None
    trace_digest: str
    counts: Counter
    virtual_seconds: float
    cpu_seconds: float


class TraceFormatter(logging.Formatter):
    def __init__(self, loop):
        super().__init__()
        self._loop = loop

    def format(self, record):
        process = CURRENT_PROCESS.get()
        name = process.name if process else "scenario"
        return f"{self._loop.get_true_time():9.4f} {name:<16} {super().format(record)}"


def run_seed(seed, arguments):
    start_seconds = time.process_time()
    gc.collect()
    set_pattern = partial(dataclasses.replace, corruption_pattern=arguments.field)
    scenario = Scenario(
        seed,
        adjust_configuration=set_pattern,
        feature_name=arguments.feature,
        rules_name=arguments.rules,
    )
    simulation, failure = scenario.simulation, None

    def watch_simulation(watched):
        logging.root.handlers[0].setFormatter(TraceFormatter(watched.loop))
        return check_recorded_calls(watched) if arguments.check_history else nullcontext()

    try:
        with plant_bug(arguments.planted_bug) if arguments.planted_bug else nullcontext():
            scenario.run(watch_simulation)
    except Exception as error:
        failure = f"{type(error).__name__}: {error}"
        if description := simulation.monitor.wrong_value_description:
            failure = f"[{description}] {failure}"
        if arguments.verbose:
            traceback.print_exc()
    return SeedResult(
        seed,
        failure,
        simulation.compute_trace_digest(),
        +simulation.monitor.counts,
        simulation.loop.get_true_time(),
        time.process_time() - start_seconds,
    )


def run_seeds(seeds, arguments):
    compile_kernels([CodecSpec()])
    load_ledger_kernels()
    gc.freeze()  # Collections between seeds need not visit Numba's objects.
    # A wrong round number can make a node allocate without end. It then exits with MemoryError.
    resource.setrlimit(resource.RLIMIT_DATA, (MAX_PROCESS_BYTES, MAX_PROCESS_BYTES))
    process_count = min(arguments.process_count, len(seeds))
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("fork")) as pool:
        for result in pool.map(partial(run_seed, arguments=arguments), seeds):
            if result.failure:
                print_progress(f"seed {result.seed} failed: {result.failure:.400}")
            yield result


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--first-seed", type=int, default=0, help="the first seed")
    parser.add_argument("--seed-count", type=int, default=100, help="the number of seeds")
    parser.add_argument(
        "--process-count", type=int, default=count_usable_cores(), help="parallel processes"
    )
    parser.add_argument(
        "-v", "--verbose", action="count", default=0, help="trace the run; twice adds error replies"
    )
    parser.add_argument("--planted-bug", choices=PLANTED_BUGS, metavar="NAME", help="add this bug")
    parser.add_argument("--check-history", action="store_true", help="add the load test's checker")
    parser.add_argument("--rules", choices=LEDGER_RULES, help="give every seed these ledger rules")
    parser.add_argument("--feature", choices=FEATURES, help="give every seed this feature")
    parser.add_argument(
        "--field", default="", metavar="REGEX", help="corrupt only fields that match this"
    )
    arguments = parser.parse_args()
    if min(arguments.seed_count, arguments.process_count) < 1:
        parser.error("--seed-count and --process-count must be positive")
    logging.basicConfig(level=[logging.CRITICAL, logging.INFO][bool(arguments.verbose)])
    if arguments.verbose > 1:
        logging.getLogger("tests").setLevel(logging.DEBUG)

    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    results = list(run_seeds(seeds, arguments))
    failed_seeds = [result.seed for result in results if result.failure]
    seed_counts = Counter(name for result in results for name in result.counts)
    report = {
        "first_seed": arguments.first_seed,
        "seed_count": len(results),
        "failed_seeds": failed_seeds,
        "seed_counts_by_situation": dict(sorted(seed_counts.items())),
        "virtual_seconds": round(sum(result.virtual_seconds for result in results)),
        "cpu_seconds": round(sum(result.cpu_seconds for result in results), 1),
        "trace_digest": hash_values("traces", [result.trace_digest for result in results]).hex(),
    }
    print_result(report, arguments.json)
    return bool(failed_seeds)


if __name__ == "__main__":
    sys.exit(main())
