"""Goodput, and the round lengths lost per conviction, in variants of the goodput benchmark's fleet.

Each case keeps the honest groups of the scenario and drops its cheaters and faults.
"""

import argparse
from collections.abc import Callable

from msgspec.structs import replace

from benchmarks.detection import CONSPICUOUS_CHEATS, SUBTLE_CHEATS
from benchmarks.reporting import print_result
from benchmarks.scenarios import create_scenario_parser, measure_scenario
from roundledger.harness import behaviors
from roundledger.harness.loadtest.scenario import (
    Fault,
    FaultKind,
    LedgerEvent,
    Scenario,
    read_scenario,
)
from roundledger.owner.setup.settings import TrainingSettings
from roundledger.protocol.encoding import convert_to_json
from roundledger.protocol.manifest import Rederivation

# Weights of auditors have settled by then.
FIRST_INCIDENT_ROUND = 5
DEADLINE_ROUND_FRACTION = 0.95
SYNTHETIC_TRAINING = TrainingSettings("synthetic", program_settings={"parameter_count": 1000})


class FleetBuilder:
    """Each method changes the scenario that `build_scenario` returns."""

    def __init__(self, scenario: Scenario, round_count: int) -> None:
        self._scenario = scenario
        self._rounds = replace(scenario.run.rounds, last_round=round_count)
        self._audits = scenario.run.audits
        self._round_count = round_count
        self._classes = [group for group in scenario.participants if not group.behaviors]
        self._groups = list(self._classes)
        self._faults: list[Fault] = []

    def build_scenario(self) -> Scenario:
        run = replace(self._scenario.run, rounds=self._rounds, audits=self._audits)
        groups = (replace(item, name=f"{item.name}.{i}") for i, item in enumerate(self._groups))
        return replace(
            self._scenario, run=run, participants=tuple(groups), faults=tuple(self._faults)
        )

    def change_groups(self, **changes: object) -> None:
        self._groups = [replace(group, **changes) for group in self._groups]

    def change_half(self, build_changes: Callable[[int], dict[str, object]]) -> None:
        """`build_changes` takes the round after a fifth of the run."""
        self._groups = [
            replace(group, count=(group.count + extra) // 2, **changes)
            for group in self._groups
            for extra, changes in enumerate([build_changes(self._round_count // 5), {}])
        ]

    def remove_readers(self) -> None:
        self._scenario = replace(self._scenario, readers=())

    def recompute_fully(self) -> None:
        self._rounds = replace(self._rounds, rederivation=Rederivation.FULL)

    def silence_auditors(self, count: int = 30) -> None:
        """The keys are consecutive, and among the fastest."""
        silence, fastest = behaviors.IgnoreAudits(first_round=FIRST_INCIDENT_ROUND), self._groups[0]
        self._groups[:1] = [
            replace(fastest, count=count, behaviors=(silence,)),
            replace(fastest, count=fastest.count - count),
        ]

    def use_one_speed(self, round_fraction: float, **changes: object) -> None:
        self.change_groups(compute_seconds=round_fraction * self._rounds.round_seconds, **changes)

    def use_two_speeds(self) -> None:
        count = sum(group.count for group in self._classes)
        fastest, slowest = self._classes[0], self._classes[-1]
        self._groups = [
            replace(fastest, count=count * 3 // 10),
            replace(slowest, count=count * 7 // 10),
        ]

    def replace_keys(self) -> None:
        """Every key stays for ten rounds."""
        self._groups = [
            replace(
                group,
                count=round(group.count / 10),
                join_round=max(1, number),
                leave_round=number + 10,
            )
            for number in range(-8, self._round_count + 1)
            for group in self._groups
        ]

    def add_accidents(self, interval_rounds: int = 3) -> None:
        for index, number in enumerate(self._list_incident_rounds(interval_rounds)):
            self._add_key(_build_fake(number), speed_class=index % len(self._classes))

    def add_catalogue(self) -> None:
        """Every second round, one new key for each kind of cheat uses it once."""
        for number in self._list_incident_rounds(2):
            for cheat in (SUBTLE_CHEATS | CONSPICUOUS_CHEATS).values():
                forgery = replace(cheat, first_round=number, max_fake_count=1)
                self._add_key(forgery, join_round=number - 3)

    def add_accusations(self) -> None:
        for number in self._list_incident_rounds(3):
            self._add_key(behaviors.ChallengeFalsely(first_round=number), behaviors.DelayMoves())

    def add_resender(self) -> None:
        self._add_key(behaviors.ResendPasses(request_count=120))

    def add_equivocations(self) -> None:
        for number in self._list_incident_rounds(3):
            self._add_key(behaviors.Equivocate("committed", first_round=number, last_round=number))

    def add_attackers(self, *, floods: bool = False, colludes: bool = False) -> None:
        """Each fakes at the deadline. A colluder exposes a fake that passed, three rounds later."""
        deadline_ms = round(1000 * DEADLINE_ROUND_FRACTION * self._rounds.round_seconds)
        for number in self._list_incident_rounds(3):
            tactics = [
                behaviors.Straggle(deadline_ms, first_round=number, last_round=number),
                _build_fake(number),
                behaviors.DelayMoves(),
            ]
            if floods:
                tactics += [
                    behaviors.IgnoreAudits(first_round=number - 2, last_round=number),
                    behaviors.ChallengeFalsely(first_round=number + 1),
                ]
            if colludes:
                tactics += [behaviors.PassFakes(), behaviors.Equivocate(first_round=number + 4)]
            self._add_key(*tactics)

    def add_old_fakes(self) -> None:
        """Under a 5% sample, an equivocation exposes each fake after three more commits."""
        self._audits = replace(self._audits, audit_rate=0.05, best_effort=False)
        for number in self._list_incident_rounds(8):
            exposure = behaviors.Equivocate(
                "committed", first_round=number + 3, last_round=number + 3
            )
            self._add_key(behaviors.FlipBit(first_round=number, max_fake_count=1), exposure)

    def slow_down(self, factor: float) -> None:
        """Lengthen rounds and executions alike, so that fewer cores can carry the fleet."""
        self._rounds = replace(self._rounds, round_seconds=factor * self._rounds.round_seconds)
        get_seconds = self._scenario.get_compute_seconds
        self._classes, self._groups = (
            [replace(group, compute_seconds=factor * get_seconds(group)) for group in groups]
            for groups in (self._classes, self._groups)
        )

    def lengthen_window(self, round_count: int) -> None:
        self._rounds = replace(
            self._rounds, window_seconds=round_count * self._rounds.round_seconds
        )

    def isolate_leader_in_disputes(self) -> None:
        self._faults += [
            Fault(
                FaultKind.ISOLATE,
                ("leader-machine",),
                LedgerEvent.DISPUTE,
                number,
                duration_seconds=10,
            )
            for number in self._list_incident_rounds(6)
        ]

    def _list_incident_rounds(self, interval_rounds: int) -> range:
        window_rounds = round((self._rounds.window_seconds or 0) / self._rounds.round_seconds)
        first_round = max(FIRST_INCIDENT_ROUND, window_rounds + 2)
        return range(first_round, self._round_count - 5, interval_rounds)

    def _add_key(
        self, *key_behaviors: behaviors.AnyBehavior, speed_class: int = 0, join_round: int = 1
    ) -> None:
        template = replace(
            self._classes[speed_class], dropout_rate=0, straggler_rate=0, lost_reply_rate=0
        )
        template = replace(template, join_round=join_round)
        self._groups.append(replace(template, name="offender", count=1, behaviors=key_behaviors))


def _build_fake(round_number: int) -> behaviors.CorruptOperation:
    return behaviors.CorruptOperation(first_round=round_number, max_fake_count=1)


CASES: dict[str, Callable[[FleetBuilder], None]] = {
    "honest": lambda fleet: None,
    "no-readers": FleetBuilder.remove_readers,
    "half-speed": lambda fleet: fleet.slow_down(2),
    "half-leave": lambda fleet: fleet.change_half(lambda number: {"leave_round": number}),
    "half-silent": lambda fleet: fleet.change_half(
        lambda number: {"behaviors": (behaviors.IgnoreAudits(first_round=number),)}
    ),
    "silent-auditors": FleetBuilder.silence_auditors,
    "resent-passes": FleetBuilder.add_resender,
    "new-keys": FleetBuilder.replace_keys,
    "busy": lambda fleet: fleet.use_one_speed(0.75),
    "burst": lambda fleet: fleet.use_one_speed(0.4, compute_spread=0),
    "two-speeds": FleetBuilder.use_two_speeds,
    "lost-replies": lambda fleet: fleet.change_groups(lost_reply_rate=0.05),
    "full-rederivation": FleetBuilder.recompute_fully,
    "long-window": lambda fleet: fleet.lengthen_window(14),
    "history-bound": lambda fleet: fleet.lengthen_window(15),
    "accidents": FleetBuilder.add_accidents,
    "catalogue": FleetBuilder.add_catalogue,
    "accusations": FleetBuilder.add_accusations,
    "equivocations": FleetBuilder.add_equivocations,
    "late-fakes": FleetBuilder.add_attackers,
    "hostile": lambda fleet: fleet.add_attackers(floods=True),
    "colluding": lambda fleet: fleet.add_attackers(colludes=True),
    "old-fakes": FleetBuilder.add_old_fakes,
    "partitions": FleetBuilder.isolate_leader_in_disputes,
}


def build_case(arguments: argparse.Namespace) -> Scenario:
    scenario = read_scenario(
        arguments.scenario, replica_count=arguments.replicas, seed=arguments.seed
    )
    if arguments.synthetic:
        scenario = replace(scenario, run=replace(scenario.run, training=SYNTHETIC_TRAINING))
    if arguments.synthetic or arguments.no_readers:
        scenario = replace(scenario, readers=())
    fleet = FleetBuilder(scenario, arguments.rounds)
    for name in arguments.case or ["honest"]:
        CASES[name](fleet)
    return fleet.build_scenario()


def create_case_parser() -> argparse.ArgumentParser:
    parser = create_scenario_parser(__doc__, "fleet.toml")
    parser.add_argument("--case", choices=CASES, action="append", help="repeat it to combine cases")
    parser.add_argument("--rounds", type=int, default=100, help="the length of the run")
    parser.add_argument("--seed", type=int, help="overrides the scenario's seed")
    parser.add_argument("--replicas", type=int, help="overrides the scenario's replica count")
    parser.add_argument(
        "--synthetic", action="store_true", help="a cheap program and no readers, for 8 cores"
    )
    parser.add_argument("--no-readers", action="store_true", help="drop the scenario's readers")
    return parser


def main() -> None:
    arguments = create_case_parser().parse_args()
    report = measure_scenario(build_case(arguments))
    print_result(convert_to_json(report), arguments.json)
    if report.violations:
        raise SystemExit(f"the history has {report.violations} violations")


if __name__ == "__main__":
    main()
