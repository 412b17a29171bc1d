"""Compare rules for auditing substituted slots. See journal/substitute-coverage.md.

Run it as `python -m experiments.substitute_coverage`. The model of `roundledger plan` takes the
workload of scenarios/goodput.toml through one rollback, with the production planner of substitutes
and the load test's distribution of compute times.
"""

import argparse
import json
import math
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from itertools import product
from statistics import fmean
from unittest.mock import patch

from roundledger.ledger import conditions
from roundledger.ledger.audits import coverage
from roundledger.ledger.state import Contribution
from roundledger.owner.forecast.model import LedgerModel, Workload
from roundledger.planning import audits as planning
from roundledger.planning.substitutes import LateSlots, plan_substitutes
from roundledger.protocol import entries
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.evidence import EquivocationProof
from roundledger.protocol.manifest import Policy
from roundledger.protocol.signatures import Signed

POLICY = Policy(round_ms=3000, window_ms=12_000, substitute_timeout_ms=500, audit_timeout_ms=6000)
HOST_COUNT, DROPOUT_RATE, STRAGGLER_RATE = 600, 0.08, 0.05
MEDIAN_COMPUTE_MS, COMPUTE_SPREAD, UPLOAD_MS, STEP_MS = 300, 0.5, 100, 20
ROLLBACK_ROUND, LAST_ROUND = 30, 70
OFFENDER = 0
DIGEST, SIGNATURE = bytes(32), bytes(64)


def list_all_unaudited(round_):
    return [item for item in round_.list_substituted_contributions() if not item.is_reexecuted]


# By rule: the replacement of `list_unaudited_surplus`, and whether the two kinds are separate.
RULES = {
    "shared coverage": (lambda round_: [], False),
    "one audit per substitute": (lambda round_: [], True),
    "that, and all of several in a round": (coverage.list_unaudited_surplus, True),
    "every substituted slot": (list_all_unaudited, True),
}


def sign_header(slot, executor_index, update_digest=DIGEST):
    return Signed(Header(slot, executor_index, update_digest, DIGEST), SIGNATURE)


class RollbackModel(LedgerModel):
    def __init__(self, audits_per_round, leaver_count, fast_count, seed):
        super().__init__(POLICY, Workload(HOST_COUNT, audits_per_round, 10, DROPOUT_RATE), seed)
        self._leaver_count = leaver_count
        self._late_slots = LateSlots(self._state)
        self._speeds = [self._draw_factor() for _ in range(HOST_COUNT)]
        self._speeds[:fast_count] = [0] * fast_count
        self._durations_ms = defaultdict(dict)
        self.depth = self.rederived_ms = self.peak_round_count = 0
        self.substituted = []

    def _draw_factor(self):
        return self._random.lognormvariate(0, COMPUTE_SPREAD / math.sqrt(2))

    def _get_duration_ms(self, round_number, executor_index):
        durations_ms = self._durations_ms[round_number]
        if executor_index not in durations_ms:
            duration_ms = MEDIAN_COMPUTE_MS * self._speeds[executor_index] * self._draw_factor()
            if self._random.random() < STRAGGLER_RATE:
                duration_ms = POLICY.round_ms / 3 * self._random.paretovariate(1.5)
            durations_ms[executor_index] = duration_ms + UPLOAD_MS
        return durations_ms[executor_index]

    def _fill_round(self):
        state = self._state
        if state.head_round == ROLLBACK_ROUND and not state.epoch:
            self._roll_back()
        if conditions.find_open_blocker(state) is None:
            super()._fill_round()
            round_ = state.open_round
            late = [
                (duration_ms, host)
                for host in round_.contributions
                if (duration_ms := self._get_duration_ms(round_.round_number, host))
                > POLICY.substitute_timeout_ms
            ]
            self._late_slots._late_hosts[round_.round_number] = {
                host: None for _, host in sorted(late)
            }
        if state.epoch:
            self.peak_round_count = max(self.peak_round_count, len(state.rounds))

    def _roll_back(self):
        state, start_ms = self._state, self._time_ms
        self.depth, slot = len(state.rounds), Slot(1, DIGEST, OFFENDER)
        headers = sign_header(slot, OFFENDER), sign_header(slot, OFFENDER, b"1" * 32)
        self._apply_command(entries.RecordEquivocation(EquivocationProof(*headers)))
        offline_count = self._leaver_count + round(DROPOUT_RATE * HOST_COUNT)
        offline_hosts = set(self._random.sample(range(1, HOST_COUNT), offline_count))
        while state.head_round < state.last_opened_round:
            self._rederive_round(offline_hosts)
        self.rederived_ms = self._time_ms - start_ms

    def _rederive_round(self, offline_hosts):
        state = self._state
        self._apply_command(entries.OpenRound(state.head_round + 1))
        round_, live_hosts = state.open_round, state.active_hosts - offline_hosts
        number = round_.round_number
        # By (host, executor): when the upload ends.
        jobs = {
            (host, host): self._time_ms + self._get_duration_ms(number, host)
            for host in round_.list_unfilled_hosts()
            if host in live_hosts
        }
        while round_.list_unfilled_hosts():
            self._time_ms += STEP_MS
            headers = tuple(
                sign_header(Slot(number, round_.base_digest, host), executor)
                for (host, executor), end_ms in sorted(jobs.items(), key=lambda item: item[1])
                if end_ms <= self._time_ms and host not in round_.contributions
            )
            self._apply_command(entries.Accept(headers))
            suspected = sorted(round_.host_indexes & offline_hosts)
            suspected += self._late_slots.predict_late_hosts(round_)
            if command := plan_substitutes(state, self._time_ms, live_hosts, suspected):
                self._apply_command(command)
                for item in command.appointments:
                    duration_ms = self._get_duration_ms(number, item.substitute_index)
                    jobs[item.host_index, item.substitute_index] = self._time_ms + duration_ms
            self._complete_audits()
            self._assign_audits()
        self._close_round()
        self.substituted += [
            item
            for host, item in round_.contributions.items()
            if item.header.executor_index != host
        ]

    def _apply_command(self, command):
        if isinstance(command, entries.Commit):
            # Each epoch needs its own checkpoints, or every contribution would be kept.
            result = type(command.results[0])(*[self._state.epoch.to_bytes(32)] * 4)
            command = entries.Commit(command.seal_index, (result,))
        super()._apply_command(command)


def measure_case(case):
    workload, rule, seed = case
    list_surplus, is_separate = RULES[rule]
    with ExitStack() as stack:
        for module in (coverage, planning):
            stack.enter_context(patch.object(module, "list_unaudited_surplus", list_surplus))
        if not is_separate:
            stack.enter_context(patch.object(Contribution, "is_substituted", False))
        model = RollbackModel(*workload, seed)
        rounds = model.trace_rounds(LAST_ROUND)[ROLLBACK_ROUND - 1 : LAST_ROUND]
    unaudited_counts = Counter(
        (item.header.slot.round_number, item.header.executor_index)
        for item in model.substituted
        if not item.is_reexecuted
    )
    elapsed_ms = rounds[-1].commit_ms - rounds[0].commit_ms
    lags_ms = [item.final_ms - item.commit_ms for item in rounds[:20]]
    return {
        "depth": model.depth,
        "rederivation_seconds": model.rederived_ms / 1000,
        "substituted_slots": len(model.substituted),
        "substitutes": len({item.header.executor_index for item in model.substituted}),
        "audited": sum(item.is_reexecuted for item in model.substituted),
        "max_unaudited_per_key_and_round": max(unaudited_counts.values(), default=0),
        "peak_non_final_rounds": model.peak_round_count,
        "lag_rounds": fmean(lags_ms) / POLICY.round_ms,
        "seconds_lost_at_bounds": (elapsed_ms - (len(rounds) - 1) * POLICY.round_ms) / 1000,
    }


def main():
    argparse.ArgumentParser(description=__doc__).parse_args()
    seeds = range(3)
    # Audits per round, hosts that have left, and hosts that compute in no time.
    cases = list(product([(150, 0, 0), (150, 120, 40), (75, 0, 0)], RULES))
    with ProcessPoolExecutor(4) as pool:
        results = pool.map(measure_case, [(*case, seed) for case in cases for seed in seeds])
        for case in cases:
            runs = [next(results) for _ in seeds]
            means = {name: round(fmean(run[name] for run in runs), 1) for name in runs[0]}
            print(json.dumps([case, means]), flush=True)


if __name__ == "__main__":
    main()
