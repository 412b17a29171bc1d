"""The latency of 3,000 readers during rounds, and the time that they add to a round."""

import statistics
from collections.abc import Sequence

from msgspec.structs import replace

from benchmarks.reporting import print_result
from benchmarks.scenarios import create_scenario_parser, measure_scenario
from roundledger.harness.loadtest.report import Distribution, LoadReport
from roundledger.harness.loadtest.scenario import read_scenario


def list_reads(reports: Sequence[LoadReport], *operations: str) -> list[Distribution]:
    return [
        value for report in reports for key in operations if (value := report.read_seconds[key])
    ]


def find_worst_p99(reports: Sequence[LoadReport], *operations: str) -> float:
    return max(value.p99 for value in list_reads(reports, *operations))


def list_round_medians(reports: Sequence[LoadReport]) -> list[float]:
    return [report.round_seconds.p50 for report in reports if report.round_seconds]


def main() -> None:
    parser = create_scenario_parser(__doc__, "reads.toml")
    parser.add_argument("--repeats", type=int, default=3, help="runs with and without readers")
    arguments = parser.parse_args()
    if arguments.repeats < 1:
        parser.error(f"--repeats={arguments.repeats} must be positive")
    scenario = read_scenario(arguments.scenario)
    baselines, reports = [], []
    for _ in range(arguments.repeats):
        baselines.append(measure_scenario(replace(scenario, readers=())))
        reports.append(measure_scenario(scenario))
    with_readers, without_readers = map(list_round_medians, (reports, baselines))
    ratio = statistics.median(with_readers) / statistics.median(without_readers)
    violations = [text for report in baselines + reports for text in report.violation_messages]
    result = {
        "status_p99_seconds": find_worst_p99(reports, "status"),
        "proof_p99_seconds": find_worst_p99(reports, "certificate", "inclusion_proof"),
        "download_p99_seconds": find_worst_p99(reports, "download"),
        "status_count": sum(value.count for value in list_reads(reports, "status")),
        "download_count": sum(value.count for value in list_reads(reports, "download")),
        "round_time_increase": round(ratio - 1, 4),
        "round_seconds_with_readers": with_readers,
        "round_seconds_without_readers": without_readers,
        "violations": len(violations),
    }
    print_result(result, arguments.json)
    if violations:
        raise SystemExit("\n".join(violations))


if __name__ == "__main__":
    main()
