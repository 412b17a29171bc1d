"""The CPU time of the ledger, the audit planner and the draw check, without network or signatures.

Each figure is in microseconds per contribution, or in milliseconds for the longest call.
"""

import gc
import time
from collections import Counter
from functools import partial
from unittest.mock import patch

from benchmarks.reporting import create_parser, print_result
from roundledger.ledger.audits.draw_check import DrawChecker
from roundledger.ledger.audits.hooks import record_convictions
from roundledger.ledger.audits.round_secrets import compute_beacon_value
from roundledger.ledger.snapshots import encode_canonical_state, hash_state
from roundledger.ledger.state import decode_state
from roundledger.ledger.transition import apply_entry
from roundledger.owner.forecast import simulation
from roundledger.owner.forecast.fleet import Workload
from roundledger.owner.setup.settings import AuditSettings, RoundSettings, RunSettings
from roundledger.planning.warmup import load_ledger_kernels
from roundledger.protocol.draws import DrawAudits

PLANS_PER_ROUND = 40
CONTRIBUTIONS_PER_SECOND = 1200


def measure_planning(host_count: int, audit_rate: float, round_count: int) -> dict[str, object]:
    total_seconds, max_seconds = Counter(), Counter()

    def measure_call(name, function, *arguments):
        start_seconds = time.thread_time()
        result = function(*arguments)
        seconds = time.thread_time() - start_seconds
        name = name or type(result.command).__name__
        total_seconds[name] += seconds
        max_seconds[name] = max(max_seconds[name], seconds)
        return result

    rounds = RoundSettings(host_count / CONTRIBUTIONS_PER_SECOND)
    policy = RunSettings(rounds=rounds, audits=AuditSettings(audit_rate=audit_rate)).build_policy()
    model = simulation.FleetSimulation(
        policy, Workload(host_count, dropout_rate=0.08, auditing_share=1), seed=0
    )
    state, plan_commands = model.state, model.planner.plan_commands
    checker = DrawChecker(state, partial(compute_beacon_value, state, [model.beacon]))

    def plan_and_check(time_ms):
        commands = measure_call("planning", plan_commands, time_ms)
        if commands and isinstance(commands[0], DrawAudits):
            measure_call("draw_check", checker.check_draws, commands[0])
        return commands

    model.planner.plan_commands = plan_and_check
    apply_measured = partial(measure_call, None, apply_entry)
    with patch.multiple(simulation, apply_entry=apply_measured, TICKS_PER_ROUND=PLANS_PER_ROUND):
        while state.head_round < round_count:
            model.run_tick()
    scale = 1e6 / state.next_contribution_id
    costs_us = {name: round(scale * seconds, 1) for name, seconds in total_seconds.items()}
    measure_call("state_hash", hash_state, state)
    encoded_state = measure_call("state_encoding", encode_canonical_state, state)
    measure_call("state_decoding", decode_state, encoded_state)
    measure_call("conviction", record_convictions, state)
    return {
        "non_final_rounds": len(state.rounds),
        "state_mb": round(len(encoded_state) / 1e6, 1),
        "us_per_contribution": {name: cost for name, cost in costs_us.items() if cost},
        "longest_call_ms": {name: round(1000 * seconds) for name, seconds in max_seconds.items()},
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--hosts", type=int, default=6000, help="that all audit")
    parser.add_argument("--audit-rate", type=float, default=1, help="the sampled share")
    parser.add_argument("--rounds", type=int, default=8, help="that commit")
    options = parser.parse_args()
    load_ledger_kernels()
    gc.disable()  # The modelled fleet's objects would count as the leader's.
    print_result(measure_planning(options.hosts, options.audit_rate, options.rounds), options.json)


if __name__ == "__main__":
    main()
