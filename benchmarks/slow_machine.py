"""Goodput of the honest fleet while one machine, with all its nodes, is slow or distant."""

from msgspec.structs import replace

from benchmarks.fleets import FIRST_INCIDENT_ROUND, build_case, create_case_parser
from benchmarks.reporting import print_result
from benchmarks.scenarios import measure_scenario
from roundledger.harness.loadtest.scenario import Fault, FaultKind
from roundledger.protocol.encoding import convert_to_json


def main() -> None:
    parser = create_case_parser()
    parser.description = __doc__
    parser.add_argument("--target", default="leader-machine", help="as in a scenario's faults")
    condition = parser.add_mutually_exclusive_group(required=True)
    condition.add_argument("--slowdown-factor", type=float, help="of the machine's processes")
    condition.add_argument("--latency-seconds", type=float, help="added in each direction")
    arguments = parser.parse_args()
    fault = Fault(
        FaultKind.SLOW_CPU if arguments.slowdown_factor else FaultKind.SLOW_NETWORK,
        (arguments.target,),
        round=FIRST_INCIDENT_ROUND,
        duration_seconds=0,
        until_round=arguments.rounds,
        latency_seconds=arguments.latency_seconds,
        slowdown_factor=arguments.slowdown_factor,
    )
    scenario = build_case(arguments)
    report = measure_scenario(replace(scenario, faults=(*scenario.faults, fault)))
    print_result(convert_to_json(report), arguments.json)
    if report.violations:
        raise SystemExit(f"the history has {report.violations} violations")


if __name__ == "__main__":
    main()
