"""Count the cheaters that capped, honest auditors catch in a sampled run on real processes.

Each round, ten more hosts cheat once, between one honest round before and one after. When they are
through, some of the regular hosts start to cheat in every round, inconspicuously.
"""

import argparse
import asyncio
from dataclasses import dataclass, field
from statistics import fmean

from msgspec.structs import replace

from benchmarks.audited_run import BEACON_LENGTH, start_audited_run
from benchmarks.reporting import create_parser, print_progress, print_result
from roundledger.harness import behaviors
from roundledger.harness.behaviors.base import FakeCreated
from roundledger.harness.fleet import choose_process_count
from roundledger.harness.observer import LedgerObserver
from roundledger.ledger.audits.pardons import list_offenders
from roundledger.ledger.transition import Outcome
from roundledger.network.runtime import count_usable_cores
from roundledger.owner.setup.settings import (
    AuditSettings,
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.protocol import entries
from roundledger.protocol.manifest import Policy

AUDIT_RATE = 0.05
FAKES_PER_ROUND = 10
DROPOUT_RATE = 0.08
MAX_PROCESS_COUNT = 12
MIN_ROUND_SECONDS = 2
CORE_SECONDS_PER_SLOT = 0.03

CONSPICUOUS_CHEATS = {
    "zero": behaviors.ScaleUpdate(0),
    "random": behaviors.RandomizeUpdate(),
    "sign_flipped": behaviors.ScaleUpdate(-1),
    "doubled": behaviors.ScaleUpdate(2),
    "copied": behaviors.CopyUpdate(),
    "resubmitted": behaviors.CopyUpdate(is_own=True),
}
SUBTLE_CHEATS = {
    "flipped_bit": behaviors.FlipBit(step_index=1),
    "stale_weights": behaviors.UseStaleWeights(),
    "backdoor": behaviors.BlendBackdoor(),
    "rare_token": behaviors.PlantRareToken(),
    "skipped_step": behaviors.SkipStep(),
    "false_commitment": behaviors.FalsifyCommitment(),
    "wrong_shard": behaviors.UseWrongShard(),
}


@dataclass
class Cheater:
    cheat_name: str
    first_round: int
    behaviors: tuple[behaviors.AnyBehavior, ...]
    # Ledger times.
    first_commit_ms: int | None = None
    conviction_ms: int | None = None
    # Whether the screens selected its first fake. A rollback gives them further chances.
    is_screened: bool | None = None
    fakes: set = field(default_factory=set)
    final_fake_count: int = 0


def plan_cheaters(options: argparse.Namespace) -> dict[int, Cheater]:
    """Return the cheaters by host index. Those that cheat once follow the regular hosts."""

    def build_forgery(name: str, host_index: int, **rounds: int) -> behaviors.AnyBehavior:
        # The shard of an index that nobody has gives no duplicate for the screens to find.
        fields = {"source_index": 1_000_001 + host_index} if name == "wrong_shard" else {}
        return replace((SUBTLE_CHEATS | CONSPICUOUS_CHEATS)[name], **rounds, **fields)

    cheaters, round_number = {}, 1
    names = [*(SUBTLE_CHEATS if options.subtle else ()), *CONSPICUOUS_CHEATS]
    for number in range(len(names) * options.fakes_per_cheat):
        name, index = names[number // options.fakes_per_cheat], options.hosts + number
        round_number = 2 + number // FAKES_PER_ROUND
        absences = [behaviors.SkipRounds(first_round=round_number + 2)]
        if round_number > 2:
            absences.append(behaviors.SkipRounds(last_round=round_number - 2))
        forgery = build_forgery(name, index, first_round=round_number, last_round=round_number)
        cheaters[index] = Cheater(name, round_number, (forgery, *absences))
    for index in range(options.persistent):
        name, first_round = (
            list(SUBTLE_CHEATS)[index % len(SUBTLE_CHEATS)],
            round_number + 2 + index,
        )
        forgery = build_forgery(name, index, first_round=first_round)
        cheaters[index] = Cheater("persistent", first_round, (forgery,))
    return cheaters


def record_entry(observer: LedgerObserver, cheaters: dict[int, Cheater], outcome: Outcome) -> None:
    state = observer.state
    match None if outcome.rejection else outcome.command:
        case entries.RecordScreens(seal_index, host_indexes):
            round_ = state.get_sealed_round(seal_index)
            for index in cheaters.keys() & round_.contributions.keys():
                cheater = cheaters[index]
                if cheater.is_screened is None and round_.round_number >= cheater.first_round:
                    cheater.is_screened = index in host_indexes
        case entries.Commit():
            for index in cheaters.keys() & state.rounds[state.head_round].contributions.keys():
                if state.head_round >= cheaters[index].first_round:
                    cheaters[index].first_commit_ms = (
                        cheaters[index].first_commit_ms or state.time_ms
                    )
        case entries.RecordVerdict():
            for index in cheaters.keys() & state.convictions.keys():
                cheater = cheaters[index]
                cheater.conviction_ms = cheater.conviction_ms or state.time_ms
                # A sampled fake can be proved between its seal and its commit.
                cheater.first_commit_ms = cheater.first_commit_ms or state.time_ms
        case entries.Finalize():
            print_progress(
                f"{state.time_ms / 1000:.0f} s: round {state.final_round} of {state.last_round} is "
                f"final, head {state.head_round}, {len(list_offenders(state))} convictions"
            )


def summarize_cheaters(cheaters: list[Cheater], round_ms: int) -> dict[str, object]:
    """A cheater that was late for its round, and so never got a fake committed, is no trial."""
    trials = [item for item in cheaters if item.conviction_ms or item.final_fake_count]
    screenings = [item.is_screened for item in trials if item.is_screened is not None]
    delays = [
        (item.conviction_ms - item.first_commit_ms) / round_ms
        for item in trials
        if item.conviction_ms
    ]
    return {
        "cheaters": len(trials),
        "detection_rate": fmean(not item.final_fake_count for item in trials) if trials else None,
        "first_screen_rate": fmean(screenings) if screenings else None,
        "rounds_to_conviction": fmean(delays) if delays else None,
        "fakes_finalized": sum(item.final_fake_count for item in trials),
    }


async def measure_detection(options: argparse.Namespace) -> dict[str, object]:
    cheaters = plan_cheaters(options)
    last_start = max(cheater.first_round for cheater in cheaters.values())
    host_count = max(options.hosts, max(cheaters) + 1)
    settings = RunSettings(
        training=TrainingSettings(program_settings={"shard_count": host_count}),
        rounds=RoundSettings(
            round_seconds=options.round_seconds,
            # The run goes on for long enough to finalize each persistent cheater's first fake.
            last_round=last_start + (Policy().history_bound if options.persistent else 1),
            start_host_count=host_count,
        ),
        audits=AuditSettings(audit_rate=AUDIT_RATE),
        cluster=ClusterSettings(beacon_length=BEACON_LENGTH),
    )
    regular_behaviors = (behaviors.SkipRounds(DROPOUT_RATE),)
    async with start_audited_run(
        settings,
        min(MAX_PROCESS_COUNT, choose_process_count(options.hosts)),
        lambda item: cheaters[item.participant_index].fakes.add(item.event.header),
        [FakeCreated],
        get_behaviors=lambda index: (
            cheaters[index].behaviors if index in cheaters else regular_behaviors
        ),
        audits_per_round=options.audits_per_round,
    ) as (local_run, _, _):
        observer = local_run.observer
        observer.listeners.append(lambda outcome: record_entry(observer, cheaters, outcome))
        state = await observer.wait_for_state(lambda state: state.is_run_complete)
        for cheater in cheaters.values():
            cheater.final_fake_count = await observer.count_finalized(cheater.fakes)

    def summarize_cheats(*names: str) -> dict[str, object]:
        selected = [cheater for cheater in cheaters.values() if cheater.cheat_name in names]
        return summarize_cheaters(selected, state.policy.round_ms)

    conspicuous = summarize_cheats(*CONSPICUOUS_CHEATS)
    guilty_indexes = {index for index, cheater in cheaters.items() if cheater.fakes}
    return {
        "persistent_fakes_finalized": summarize_cheats("persistent")["fakes_finalized"],
        "conspicuous_detection_rate": conspicuous["detection_rate"],
        "honest_convictions": len(set(list_offenders(state)) - guilty_indexes),
        "conspicuous_cheaters": conspicuous["cheaters"],
        **{item.cheat_name: summarize_cheats(item.cheat_name) for item in cheaters.values()},
        "host_count": options.hosts,
        "audits_per_round": options.audits_per_round,
        "final_rounds": state.final_round,
        "contributions_per_round": state.lineage_contribution_count / state.final_round,
        "reexecuted_share": state.lineage_reexecuted_count / state.lineage_contribution_count,
        "rollback_count": state.epoch,
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--hosts", type=int, default=600, help="regular hosts")
    parser.add_argument("--audits-per-round", type=float, default=75, help="of all auditors")
    parser.add_argument("--fakes-per-cheat", type=int, default=30, help="one-time cheaters")
    parser.add_argument("--persistent", type=int, default=6, help="hosts that keep cheating")
    parser.add_argument("--subtle", action="store_true", help="add inconspicuous one-time cheats")
    parser.add_argument("--round-seconds", type=float, help="None: by the number of cores")
    options = parser.parse_args()
    compute_seconds = CORE_SECONDS_PER_SLOT * options.hosts / count_usable_cores()
    options.round_seconds = options.round_seconds or max(MIN_ROUND_SECONDS, compute_seconds)
    print_result(asyncio.run(measure_detection(options)), options.json)


if __name__ == "__main__":
    main()
