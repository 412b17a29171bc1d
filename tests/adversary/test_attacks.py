"""Every behaviour against a running cluster. Host 0 is honest in each attack.

An attack passes if exactly the expected parties are convicted, for the expected offence and
operation, if no fake is final without an advisory, and if offline replay confirms all of it.
"""

from dataclasses import replace
from typing import get_args

import pytest

from roundledger.harness import behaviors
from roundledger.harness.behaviors import (
    AuditHost,
    ChallengeFalsely,
    ContradictCommitment,
    CorruptOperation,
    Equivocate,
    Leave,
    ScaleUpdate,
    StaySilent,
)
from roundledger.owner.setup.settings import AuditSettings, TrainingSettings
from roundledger.protocol.history import Offence
from tests.adversary.runner import Attack, Party, play_in_simulation, play_on_processes
from tests.client.scenarios import SMALL_DECODER
from tests.support.convictions import get_convictions

# It sets the round rate.
HONEST_HOST = Party((behaviors.Straggle(100),))
# With a short move timeout, a slow machine turns a fraud proof into a re-execution.
SHORT_MOVES = {"move_timeout_seconds": 0.5}
FALSE_RESULT = (Offence.FALSE_OPERATION, Offence.FALSE_HEADER)
FALSE_CHALLENGE = (Offence.FALSE_OPERATION, Offence.FALSE_CHALLENGE)
SPARSE_AUDITS = AuditSettings(audit_rate=0.05, screen_count=0, coverage_rounds=3, best_effort=False)


def build_proved_cheater(behavior, operation_name="update/0"):
    return Party((behavior,), offences=(Offence.FALSE_OPERATION,), operation_name=operation_name)


def build_cheater(*tactics, offences=FALSE_RESULT, **fields):
    return Party((CorruptOperation(step_index=1, **fields), *tactics), offences=offences)


def build_false_challenger(*tactics, **fields):
    return Party((ChallengeFalsely(), *tactics), "challenger", offences=FALSE_CHALLENGE, **fields)


def build_auditor(start_condition=None):
    return Party(role="auditor", start_condition=start_condition)


FALSE_RESULTS = Attack(
    {
        0: HONEST_HOST,
        1: build_proved_cheater(behaviors.RandomizeUpdate(first_round=2)),
        2: build_proved_cheater(ScaleUpdate(0, first_round=2)),
        3: build_proved_cheater(ScaleUpdate(2, first_round=2)),
        4: build_proved_cheater(ScaleUpdate(-1, first_round=2)),
        5: build_proved_cheater(behaviors.CopyUpdate()),
        6: build_proved_cheater(behaviors.CopyUpdate(is_own=True)),
        7: build_proved_cheater(behaviors.BlendBackdoor(first_round=2)),
        8: build_proved_cheater(behaviors.GrindSample(first_round=2)),
        9: build_proved_cheater(behaviors.UseStaleWeights(), "load_weights"),
        # Its proof would hold training data, so the re-execution convicts.
        10: Party((behaviors.UseWrongShard(),), offences=(Offence.FALSE_HEADER,)),
        11: build_proved_cheater(behaviors.FlipBit(1, operation_index=1), "step1/embedding"),
        12: Party((behaviors.FalsifyCommitment(),), offences=(Offence.FALSE_HEADER,)),
        13: build_cheater(ContradictCommitment(), offences=(Offence.FALSE_HEADER,)),
        14: build_auditor(),
        15: build_auditor(),
        16: build_proved_cheater(behaviors.PlantRareToken(first_round=2)),
        17: Party((behaviors.IgnoreSubstitutions(),)),
    },
    AuditSettings(audit_rate=0.05, screen_count=1, coverage_rounds=3, best_effort=False),
    training=TrainingSettings(program_settings=SMALL_DECODER, stripe_count=2),
)

# No audit is assigned until the challenges alone have convicted these.
DISPUTE_LOSERS = {*range(3, 11), *range(13, 68)}
DISPUTE_TACTICS = Attack(
    {
        0: HONEST_HOST,
        # Honest work whose executor is offline, or loses on purpose.
        1: Party((Leave(2),)),
        2: Party((ContradictCommitment(),)),
        3: build_cheater(StaySilent(), offences=(Offence.FALSE_HEADER,)),
        4: build_cheater(behaviors.DelayMoves()),
        5: Party((behaviors.SkipStep(),), offences=FALSE_RESULT),
        **dict.fromkeys(range(6, 11), build_cheater()),
        11: Party((AuditHost(3), AuditHost(4), AuditHost(5)), "challenger"),
        # They challenge and vanish again and again, one truthfully and one falsely.
        12: Party((AuditHost(6), AuditHost(7), AuditHost(8), StaySilent()), "challenger"),
        13: build_false_challenger(AuditHost(0), StaySilent()),
        # Both parties lie.
        14: build_false_challenger(AuditHost(9)),
        # A colluder forfeits, to have its partner cleared.
        15: build_false_challenger(AuditHost(10), StaySilent()),
        16: build_false_challenger(AuditHost(1), start_condition=lambda state: state.revocations),
        17: build_false_challenger(AuditHost(2)),
        **dict.fromkeys(range(18, 43), build_false_challenger(AuditHost(0), StaySilent())),
        **dict.fromkeys(range(43, 68), build_false_challenger(AuditHost(2))),
        68: build_auditor(lambda state: get_convictions(state).keys() >= DISPUTE_LOSERS),
        69: build_auditor(lambda state: get_convictions(state).keys() >= DISPUTE_LOSERS),
    },
    SPARSE_AUDITS,
    SHORT_MOVES,
)


def has_rederived_round_two(state):
    return state.epoch and state.head_round >= 2


AUDITOR_TACTICS = Attack(
    {
        0: HONEST_HOST,
        1: Party((CorruptOperation(),), offences=FALSE_RESULT),
        # Its one fake is abandoned before any auditor sees it, and it then recomputes honestly.
        2: build_cheater(first_round=2, max_fake_count=1),
        3: Party((behaviors.ForceRollback(2, first_round=2),), offences=(Offence.EQUIVOCATION,)),
        4: Party((behaviors.IgnoreAudits(),), "auditor"),
        5: Party(
            (behaviors.GuessPasses(),),
            "auditor",
            refusals={"guessed_pass": "do not open the trace commitment"},
        ),
        6: Party(
            (behaviors.CopyPasses(),),
            "auditor",
            refusals=dict.fromkeys(["replayed_pass", "copied_pass"], "do not match knowledge"),
        ),
        7: Party(
            (behaviors.PassFakes(),), "auditor", has_rederived_round_two, (Offence.FALSE_PASS,)
        ),
        # 4 to 6 answer no repeat of a pass of 7, so the referee runs them.
        8: build_auditor(lambda state: 7 in get_convictions(state)),
        9: Party(
            (behaviors.ResendPasses(request_count=1, interval_ms=200),),
            "auditor",
            lambda state: 7 in get_convictions(state),
        ),
    },
    AuditSettings(audit_rate=1, repeat_rate=1, screen_count=0),
    {"audit_timeout_seconds": 0.3},
)

FORGED_MESSAGES = Attack(
    {
        0: HONEST_HOST,
        # The false header arrives first, so an audit can overtake the second one.
        1: Party(
            (Equivocate(first_round=4),), offences=(Offence.EQUIVOCATION, Offence.FALSE_HEADER)
        ),
        2: Party((Equivocate("committed", first_round=4),), offences=(Offence.EQUIVOCATION,)),
        3: Party((Equivocate("final"),), offences=(Offence.EQUIVOCATION,)),
        4: Party(
            (behaviors.SignOtherSlot(0),),
            refusals={"other_slot": "may not fill it", "other_executor": "signature is not valid"},
        ),
        5: Party(
            (behaviors.ReplayUploads(),),
            refusals=dict.fromkeys(["other_round", "other_base", "other_run"], "signature is not"),
        ),
        # The conviction of 6 after it has left gives the slot of 7 in round 2 to substitute 8.
        6: build_cheater(Leave(3), offences=(Offence.FALSE_HEADER,)),
        7: Party((Leave(3),)),
        8: Party((CorruptOperation(timing="as_substitute"),), "challenger", offences=FALSE_RESULT),
        9: build_auditor(lambda state: state.revocations),
        10: build_auditor(lambda state: state.revocations),
        11: build_auditor(lambda state: 8 in get_convictions(state)),
    },
    SPARSE_AUDITS,
    SHORT_MOVES,
    substitute_indexes=(8, 11),
)

TIMED_FAKES = Attack(
    {
        0: HONEST_HOST,
        # One last honest round covers the fake before it.
        1: build_cheater(Leave(3), last_round=1),
        2: build_cheater(timing="after_pass"),
        3: Party((AuditHost(1, "final"), AuditHost(2, "final")), "challenger"),
        4: build_auditor(),
        5: build_auditor(),
        **dict.fromkeys(range(6, 16), Party()),
    },
    SPARSE_AUDITS,
    SHORT_MOVES,
    allows_final_fakes=True,
)

# The sample takes the fake of host 1 in 9% of the runs, and all five almost never.
FIVE_TIMED_FAKES = replace(
    TIMED_FAKES,
    parties={
        **TIMED_FAKES.parties,
        **dict.fromkeys(range(16, 20), TIMED_FAKES.parties[1]),
        20: Party(tuple(AuditHost(index, "final") for index in range(16, 20)), "challenger"),
    },
)

FULLY_AUDITED_FAKES = Attack(
    {
        0: HONEST_HOST,
        1: build_cheater(last_round=1),
        2: build_cheater(timing="after_pass"),
        **dict.fromkeys(range(3, 12), Party(role="volunteer")),
    },
    AuditSettings(audit_rate=1, screen_count=0),
)

ATTACKS = {
    "false_results": FALSE_RESULTS,
    "dispute_tactics": DISPUTE_TACTICS,
    "auditor_tactics": AUDITOR_TACTICS,
    "forged_messages": FORGED_MESSAGES,
    "timed_fakes": TIMED_FAKES,
    "fully_audited_fakes": FULLY_AUDITED_FAKES,
}


@pytest.mark.parametrize("name", ATTACKS)
def test_attack_on_real_processes(name, tmp_path):
    play_on_processes(ATTACKS[name], tmp_path)


@pytest.mark.parametrize("name", ATTACKS)
def test_attack_in_simulation_with_duplicated_messages(name, tmp_path):
    attack = (ATTACKS | {"timed_fakes": FIVE_TIMED_FAKES})[name]
    assert (
        bool(play_in_simulation(attack, tmp_path, seed=0).advisories) == attack.allows_final_fakes
    )


def test_attacks_use_every_dishonest_behavior():
    parties = [party for attack in ATTACKS.values() for party in attack.parties.values()]
    used_types = {type(behavior) for party in parties for behavior in party.behaviors}
    assert set(get_args(behaviors.AnyBehavior)) - used_types == {behaviors.SkipRounds}
