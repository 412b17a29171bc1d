"""Count the fakes that 30 fast colluding keys of 600 finalize under the default policy.

A modelled fleet drives the production ledger, audit planner and referee queue. The colluders pass
each other's fakes, compute faster than any honest host, submit last, and fake only when the cards
that are still undealt favour them. A key with a fake or a false pass at stake awaits finality.
A key returns on probation after its first fake, and fakes again while two partners can pass.
"""

import math
from bisect import insort
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from random import Random
from statistics import fmean

import numpy as np

from benchmarks.modelled_referee import FAKE_DIGEST, RefereeSimulation, falsify_header
from benchmarks.reporting import create_parser, print_result
from roundledger.ledger.audits.pardons import list_offenders
from roundledger.ledger.audits.shares import TOTAL_SHARE
from roundledger.network.runtime import count_usable_cores
from roundledger.owner.forecast.fleet import Workload
from roundledger.owner.forecast.simulation import (
    MIN_AUDIT_CAPACITY,
)
from roundledger.owner.setup.settings import AuditSettings, RunSettings
from roundledger.protocol.api.participation import Presence
from roundledger.protocol.draws import SECRET_KINDS, DrawAudits, DrawKind, SetRepeatRate
from roundledger.protocol.entries import Accept
from roundledger.protocol.manifest import MILLION
from roundledger.protocol.probation import ProbationStatus

HOST_COUNT, COLLUDER_COUNT, DROPOUT_RATE = 600, 30, 0.08
# In round lengths.
COLLUDER_DUTY, REFEREE_DUTY, SUBMISSION_TIME = 0.05, 0.19, 0.9
WORKLOAD = Workload(HOST_COUNT, dropout_rate=DROPOUT_RATE, auditing_share=1)
SPEED_CLASS_COUNT = 20


class CollusionModel(RefereeSimulation):
    def __init__(
        self,
        audits: AuditSettings,
        fakes_per_round: int,
        seed: int,
        workload: Workload = WORKLOAD,
        colluder_duty: float = COLLUDER_DUTY,
    ) -> None:
        self.has_high_leverage = False
        # Whether the repeat rate stays at the policy's, as far above the replicas' limit.
        self.pins_repeat_rate = False
        # Slow keys can give only a lower slot a spare audit.
        self.fakes_upper_slots = True
        # The share of the duplicate and best-effort audits of a fake that honest auditors finish.
        self.best_effort_share = 1.0
        # Whether keys on probation fake before the others, while most partners remain.
        self.prefers_probation = False
        # The round of each finalized fake.
        self.fake_rounds = []
        self._fakes_per_round = fakes_per_round
        self._allocated_counts = Counter()
        self._favourable_rounds = set()
        self._fakes, self._odds_per_key = [], []
        super().__init__(RunSettings(audits=audits).build_policy(), workload, seed, REFEREE_DUTY)
        for machine in self.machines[:COLLUDER_COUNT]:
            machine.is_host = False
            machine.median_ms = machine.execution_ms = colluder_duty * self.state.policy.round_ms

    def disconnect_hosts(self, count: int) -> None:
        """Take the fastest honest hosts offline, which raises the colluders' share the most."""
        for machine in self.machines[COLLUDER_COUNT : COLLUDER_COUNT + count]:
            machine.is_host, machine.offline_end_ms = False, math.inf
            self.planner.remove_presence(Presence(machine.index, MIN_AUDIT_CAPACITY, False))

    def report_levels(self) -> None:
        for machine in self.machines[:COLLUDER_COUNT]:
            machine.is_host = self.fakes_upper_slots
        super().report_levels()
        for machine in self.machines[:COLLUDER_COUNT]:
            machine.is_host = False

    def list_colluders(self) -> list[int]:
        return [index for index in range(COLLUDER_COUNT) if index not in self.state.convictions]

    def _list_passers(self) -> list[int]:
        return [index for index in range(COLLUDER_COUNT) if index in self.state.active_auditors]

    def _has_partners(self, index: int, passers: list[int]) -> bool:
        """A key whose probation is pending or active needs two."""
        needs_two = self.state.audits.get_probation_status(index) is not ProbationStatus.AVAILABLE
        return len(set(passers) - {index}) > needs_two

    def _can_attack(self) -> bool:
        passers, get_status = self._list_passers(), self.state.audits.get_probation_status
        pending = [i for i in range(COLLUDER_COUNT) if get_status(i) is ProbationStatus.PENDING]
        return any(self._has_partners(i, passers) for i in (*self.list_colluders(), *pending))

    def play_attack(self, max_round_count: int) -> None:
        while (self._can_attack() or self._fakes) and self.state.final_round < max_round_count:
            self.run_tick()
            round_, round_ms = self.state.open_round, self.state.policy.round_ms
            # An early first header shows the leader a speed that earns the highest weight.
            delay_ms = SUBMISSION_TIME * round_ms if self.state.head_round else 0
            if round_ and self.time_ms >= round_.opened_ms + delay_ms:
                self._submit_headers(round_)

    def apply_command(self, command):
        if isinstance(command, SetRepeatRate) and self.pins_repeat_rate:
            return None
        oldest, outcome = self.state.oldest_round, super().apply_command(command)
        if outcome.final_round:
            digests = [item.header.update_digest for item in oldest.contributions.values()]
            self.counts["fakes_finalized"] += digests.count(FAKE_DIGEST)
            self.counts["repeat_ppm"] += oldest.audits.policy.repeat_ppm
            self.fake_rounds += [oldest.round_number] * digests.count(FAKE_DIGEST)
            self._fakes = list(filter(self.state.find_contribution, self._fakes))
        for draw in command.draws if isinstance(command, DrawAudits) else ():
            if draw.kind is DrawKind.ALLOCATED:
                self._allocated_counts[
                    draw.round_number, draw.auditor_indexes[0] < COLLUDER_COUNT
                ] += 1
            is_timed = (
                draw.host_index < COLLUDER_COUNT and draw.round_number in self._favourable_rounds
            )
            if is_timed and draw.kind in SECRET_KINDS and not draw.attempt:
                self.counts["timed_draws"] += 1
                self.counts["partner_draws"] += draw.auditor_indexes[0] < COLLUDER_COUNT
        return outcome

    def answer_audit(self, auditor_index, task):
        if task.header.body.update_digest == FAKE_DIGEST and auditor_index >= COLLUDER_COUNT:
            audit = self.state.audits.pending[task.contribution_id]
            assignment = audit.assignments.get(auditor_index)
            draw = Random(f"{task.contribution_id} {auditor_index}").random()
            if not assignment or assignment.is_counted or draw < self.best_effort_share:
                self.contradict_header(auditor_index, task.header)
            return None
        return super().answer_audit(auditor_index, task)

    def select_outliers(self, round_):
        hosts = [
            host
            for host, item in round_.contributions.items()
            if item.header.update_digest == FAKE_DIGEST
        ]
        return (*super().select_outliers(round_), *(hosts if self.has_high_leverage else ()))

    def _is_favourable(self, round_) -> bool:
        """Return whether the colluders' part of the unused positions is in its top third so far."""
        allocation, colluders, number = (
            round_.audits.allocation,
            self._list_passers(),
            round_.round_number,
        )
        if (
            allocation is None
            or not colluders
            or round_.has_roster
            or not self.state.audits.pool.weights
        ):
            return False
        own_count = (
            sum(allocation.shares.get(i, 0) for i in colluders)
            * allocation.position_count
            / TOTAL_SHARE
        )
        own_used, other_used = (
            self._allocated_counts[number, True],
            self._allocated_counts[number, False],
        )
        odds = (own_count - own_used) / (allocation.position_count - own_used - other_used)
        insort(self._odds_per_key, odds / len(colluders))
        return odds / len(colluders) >= self._odds_per_key[2 * len(self._odds_per_key) // 3]

    def _submit_headers(self, round_) -> None:
        if not (hosts := [i for i in self.list_colluders() if i not in round_.contributions]):
            return
        headers = {index: self.build_header(round_, index) for index in hosts}
        if self._is_favourable(round_):
            self._favourable_rounds.add(round_.round_number)
            exposed = set()
            for fake in filter(None, map(self.state.find_contribution, self._fakes)):
                exposed |= {fake.header.executor_index, *fake.audits.auditor_indexes}
            passers, is_on_probation = self._list_passers(), self.state.audits.is_on_probation
            fakers = [i for i in hosts if i not in exposed and self._has_partners(i, passers)]
            fakers.sort(key=lambda index: is_on_probation(index) != self.prefers_probation)
            for index in fakers[: self._fakes_per_round]:
                headers[index] = falsify_header(headers[index])
                self._fakes.append(headers[index].body)
                self.counts["fakes_submitted"] += 1
        self.apply_command(Accept(tuple(headers.values())))


def run_seed(options, seed: int) -> Counter:
    audits = AuditSettings(best_effort=not options.no_best_effort)
    workload = replace(WORKLOAD, upper_step_factor=options.upper_step_factor)
    workload = replace(workload, duties=tuple(options.slowdown * i for i in workload.duties))
    if spread := options.speed_spread:
        exponents = np.linspace(-1, 0, SPEED_CLASS_COUNT).tolist()
        duties = tuple(max(workload.duties) * spread**exponent for exponent in exponents)
        workload = replace(workload, duties=duties)
    colluder_duty = options.colluder_duty or min(COLLUDER_DUTY, *workload.duties)
    model = CollusionModel(audits, options.fakes_per_round, seed, workload, colluder_duty)
    model.pins_repeat_rate = options.pin_repeat_rate
    model.fakes_upper_slots = not options.lower_fakes
    model.has_high_leverage = options.high_leverage
    model.prefers_probation = options.probation_first
    model.run_tick()
    model.play_attack(options.offline_round)
    model.disconnect_hosts(options.offline)
    model.play_attack(options.max_rounds)
    totals = Counter(
        convicted_keys=len(set(list_offenders(model.state))),
        returned_keys=len(model.state.audits.pardons),
        rounds=model.state.final_round,
        committed_rounds=model.state.head_round,
        round_lengths=model.time_ms / model.state.policy.round_ms,
    )
    return model.counts + totals


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--seeds", type=int, default=20, help="the number of attacks")
    parser.add_argument("--first-seed", type=int, default=0, help="that of the first attack")
    parser.add_argument("--fakes-per-round", type=int, default=1, help="0 only measures the draws")
    parser.add_argument("--max-rounds", type=int, default=400, help="of one attack")
    parser.add_argument("--offline", type=int, default=0, help="honest keys that leave at once")
    parser.add_argument("--offline-round", type=int, default=0, help="final when they leave")
    parser.add_argument("--probation-first", action="store_true", help="returned keys fake first")
    parser.add_argument("--high-leverage", action="store_true", help="screens select every fake")
    parser.add_argument("--no-best-effort", action="store_true", help="no duplicates or spares")
    parser.add_argument("--colluder-duty", type=float, help="the time that they show for an audit")
    parser.add_argument("--pin-repeat-rate", action="store_true", help="at repeat_rate")
    parser.add_argument("--slowdown", type=float, default=1, help="of each honest key's execution")
    parser.add_argument("--speed-spread", type=float, help="log-uniform, instead of fleet.toml's")
    parser.add_argument("--upper-step-factor", type=int, default=1, help="of the upper work level")
    parser.add_argument("--lower-fakes", action="store_true", help="colluders keep the lower level")
    parser.add_argument("--processes", type=int, default=count_usable_cores(), help="in parallel")
    options = parser.parse_args()
    with ProcessPoolExecutor(options.processes) as pool:
        seeds = range(options.first_seed, options.first_seed + options.seeds)
        results = list(pool.map(partial(run_seed, options), seeds))
    names = ("fakes_finalized", "fakes_submitted", "convicted_keys", "returned_keys", "rounds")
    total = sum(results, Counter())
    report = {name: fmean(item[name] for item in results) for name in names} | {
        "max_fakes_finalized": max(item["fakes_finalized"] for item in results),
        "presumed_fakes": total["presumed_fakes"] / options.seeds,
        "repeat_rate": total["repeat_ppm"] / total["rounds"] / MILLION,
        "pace": total["committed_rounds"] / total["round_lengths"],
        "timed_draws": total["timed_draws"],
        "partner_rate": total["partner_draws"] / max(1, total["timed_draws"]),
    }
    print_result(report, options.json)


if __name__ == "__main__":
    main()
