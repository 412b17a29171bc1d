"""Goodput of 600 mixed hosts that audit each other, with six convictions and two failovers."""

from benchmarks.reporting import print_result
from benchmarks.scenarios import create_scenario_parser, measure_scenario
from roundledger.harness.loadtest.scenario import read_scenario
from roundledger.protocol.encoding import convert_to_json


def main() -> None:
    parser = create_scenario_parser(__doc__, "fleet.toml")
    parser.add_argument("--seed", type=int, help="overrides the scenario's seed")
    arguments = parser.parse_args()
    scenario = read_scenario(arguments.scenario, seed=arguments.seed)
    report = measure_scenario(scenario)
    print_result(convert_to_json(report), arguments.json)
    if report.violations or report.fakes_finalized:
        raise SystemExit("expected no violation and no finalized fake")


if __name__ == "__main__":
    main()
