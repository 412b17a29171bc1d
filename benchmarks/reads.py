"""The latency of 3,000 readers during rounds, and the time that they add to a round."""

import os
import statistics
from collections.abc import Sequence

from msgspec.structs import replace

from benchmarks.reporting import print_result
from benchmarks.scenarios import create_scenario_parser, measure_scenario
from roundledger.harness.loadtest.report import Distribution, LoadReport, SteadyState
from roundledger.harness.loadtest.scenario import read_scenario


def get_steady_state(report: LoadReport) -> SteadyState:
    if report.steady_state is None:
        raise SystemExit("fewer than two commits follow the first finalization: raise last_round")
    return report.steady_state


def list_reads(runs: Sequence[SteadyState], *operations: str) -> list[Distribution]:
    return [value for run in runs for key in operations if (value := run.read_seconds.get(key))]


def find_worst_p99(runs: Sequence[SteadyState], *operations: str) -> float:
    return max(value.p99 for value in list_reads(runs, *operations))


def compute_rate(runs: Sequence[SteadyState], operation: str) -> int:
    """A rate below the scenario's shows that the readers did not keep to their schedule."""
    read_count = sum(value.count for value in list_reads(runs, operation))
    return round(read_count / sum(run.seconds for run in runs))


def summarize_runs(runs: list[SteadyState], baselines: list[SteadyState]) -> dict[str, object]:
    with_readers = [run.round_seconds.p50 for run in runs]
    without_readers = [run.round_seconds.p50 for run in baselines]
    ratio = statistics.median(with_readers) / statistics.median(without_readers)
    return {
        "status_p99_seconds": find_worst_p99(runs, "status"),
        "proof_p99_seconds": find_worst_p99(runs, "certificate", "inclusion_proof"),
        "download_p99_seconds": find_worst_p99(runs, "download"),
        "status_reads_per_second": compute_rate(runs, "status"),
        "downloads_per_second": compute_rate(runs, "download"),
        "round_time_increase": round(ratio - 1, 4),
        "round_seconds_with_readers": with_readers,
        "round_seconds_without_readers": without_readers,
    }


def main() -> None:
    cores = sorted(os.sched_getaffinity(0))
    parser = create_scenario_parser(__doc__, "reads.toml")
    parser.add_argument("--repeats", type=int, default=3, help="runs with and without readers")
    parser.add_argument(
        "--reader-cores",
        type=int,
        default=len(cores) // 5,
        help="cores that only the readers' processes use, in both arms; 0 shares all cores",
    )
    arguments = parser.parse_args()
    if arguments.repeats < 1:
        parser.error(f"--repeats={arguments.repeats} must be positive")
    if not 0 <= arguments.reader_cores < len(cores):
        parser.error(f"--reader-cores={arguments.reader_cores} must be from 0 to {len(cores) - 1}")
    scenario, reader_cores = read_scenario(arguments.scenario), cores[: arguments.reader_cores]
    # Nodes and hosts inherit this affinity. Real readers do not take their cores either.
    os.sched_setaffinity(0, cores[arguments.reader_cores :])
    baselines, reports = [], []
    for _ in range(arguments.repeats):
        baselines.append(measure_scenario(replace(scenario, readers=())))
        reports.append(measure_scenario(scenario, reader_cores))
    os.sched_setaffinity(0, cores)
    violations = [text for report in baselines + reports for text in report.violation_messages]
    result = summarize_runs([*map(get_steady_state, reports)], [*map(get_steady_state, baselines)])
    result |= {"reader_core_count": len(reader_cores), "violations": len(violations)}
    print_result(result, arguments.json)
    if violations:
        raise SystemExit("\n".join(violations))


if __name__ == "__main__":
    main()
