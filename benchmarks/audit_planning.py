"""The leader's CPU time for the audits of a fully audited fleet, without network or signatures."""

import time
from collections import Counter
from functools import partial
from unittest.mock import patch

from benchmarks.reporting import create_parser, print_result
from roundledger.ledger.audits.draw_check import DrawChecker
from roundledger.ledger.audits.round_secrets import compute_beacon_value
from roundledger.owner.forecast import simulation
from roundledger.owner.forecast.fleet import Workload
from roundledger.owner.settings import RoundSettings, RunSettings
from roundledger.protocol.draws import DrawAudits

WARM_UP_ROUND_COUNT = 2
# The leader plans this often in a fleet of 6,000.
PLANNING_INTERVAL_SECONDS = 0.06


def measure_planning(host_count: int, round_seconds: float, round_count: int) -> dict[str, float]:
    policy, seconds = RunSettings(rounds=RoundSettings(round_seconds)).build_policy(), Counter()
    workload = Workload(host_count, dropout_rate=0.08, auditing_share=1)
    model = simulation.FleetSimulation(policy, workload, seed=0)
    checker = DrawChecker(model.state, partial(compute_beacon_value, model.state, [model.beacon]))
    plan_commands = model.planner.plan_commands

    def measure_call(name, function, *arguments):
        start = time.process_time()
        result = function(*arguments)
        seconds[name] += time.process_time() - start
        return result

    def plan_and_check(time_ms):
        commands = measure_call("planning_cores", plan_commands, time_ms)
        if commands and isinstance(commands[0], DrawAudits):
            measure_call("entry_check_cores", checker.check_draws, commands[0])
        return commands

    apply_entry = partial(measure_call, "transition_cores", simulation.apply_entry)
    tick_count = round(round_seconds / PLANNING_INTERVAL_SECONDS)
    with (
        patch.multiple(simulation, apply_entry=apply_entry, TICKS_PER_ROUND=tick_count),
        patch.object(model.planner, "plan_commands", plan_and_check),
    ):
        model.run_rounds(WARM_UP_ROUND_COUNT)
        seconds.clear()
        start_ms = model.time_ms
        while model.time_ms < start_ms + round_count * policy.round_ms:
            model.run_tick()
    return {name: 1000 * total / (model.time_ms - start_ms) for name, total in seconds.items()}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--hosts", type=int, default=6000, help="that all audit")
    parser.add_argument("--round-seconds", type=float, default=5, help="the length of a round")
    parser.add_argument("--rounds", type=int, default=4, help="measured, after a warm-up")
    options = parser.parse_args()
    print_result(
        measure_planning(options.hosts, options.round_seconds, options.rounds), options.json
    )


if __name__ == "__main__":
    main()
