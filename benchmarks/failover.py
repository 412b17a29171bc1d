"""The time from a leader's death, while 600 hosts upload at once, until the next commit."""

from benchmarks.reporting import print_result
from benchmarks.scenarios import create_scenario_parser, measure_scenario
from roundledger.harness.loadtest.scenario import read_scenario
from roundledger.protocol.encoding import convert_to_json


def main() -> None:
    arguments = create_scenario_parser(__doc__, "failover.toml").parse_args()
    report = measure_scenario(read_scenario(arguments.scenario))
    samples = [fault.next_commit_seconds for fault in report.faults]
    if not samples or None in samples:
        raise SystemExit(f"expected a commit after each fault: {report.faults}")
    lost_count = sum(report.lost_due_slots.values())
    result = {
        "failover_seconds": max(filter(None, samples)),
        "samples_seconds": samples,
        "round_seconds": convert_to_json(report.round_seconds),
        "due_slots": report.due_slots,
        "lost_updates": lost_count,
        "violations": report.violations,
    }
    print_result(result, arguments.json)
    if report.violations or lost_count:
        raise SystemExit(f"{lost_count} updates lost; violations: {report.violation_messages}")


if __name__ == "__main__":
    main()
