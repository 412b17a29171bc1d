"""Goodput of 600 hosts under churn, two convictions and two leader failures. Writes about 45 GB."""

from benchmarks.reporting import print_result
from benchmarks.scenarios import create_scenario_parser, measure_scenario
from roundledger.harness.loadtest.scenario import read_scenario
from roundledger.protocol.encoding import convert_to_json


def main() -> None:
    arguments = create_scenario_parser(__doc__, "goodput.toml").parse_args()
    scenario = read_scenario(arguments.scenario)
    report = measure_scenario(scenario)
    print_result(convert_to_json(report), arguments.json)
    cheater_count = sum(group.count for group in scenario.participants if group.behaviors)
    if report.violations or report.fakes_finalized or len(report.rollbacks) != cheater_count:
        raise SystemExit(f"expected {cheater_count} rollbacks, no violation and no finalized fake")


if __name__ == "__main__":
    main()
