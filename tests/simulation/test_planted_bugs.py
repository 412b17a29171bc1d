"""Each planted bug is reported, by the right checker, within a fixed range of seeds.

No test depends on one lucky seed. A bug that few random scenarios expose gets a narrower scenario
in which at least a quarter of the seeds do, so a change of timing only changes which one is first.
"""

import dataclasses
from functools import partial

import pytest
from msgspec.structs import replace

from roundledger.harness.behaviors import ChallengeFalsely, CorruptOperation, Equivocate, Straggle
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.manifest import MILLION, AuditPolicy, Coverage
from tests.simulation import faults
from tests.simulation.adversaries import SendSecondUpdate
from tests.simulation.checkers import ViolationError
from tests.simulation.configuration import ParticipantPlan
from tests.simulation.node_changes import add_replica_on_slow_disks
from tests.simulation.planted_bugs import PLANTED_BUGS, plant_bug
from tests.simulation.scenario import Scenario
from tests.simulation.stripe_moves import move_stripes

SEEDS = range(40)


def adjust_configuration(configuration, offender, **policy_fields):
    """Audit every contribution of two honest hosts and of `offender`, on a small cluster."""
    auditor = ParticipantPlan(is_host=False, is_auditor=True)
    audit = AuditPolicy(sample_ppm=MILLION, screen_count=0, coverage=Coverage.NONE, repeat_ppm=0)
    defaults = {"round_ms": 600, "history_bound": 16, "seal_when_complete": False, "audit": audit}
    return dataclasses.replace(
        configuration,
        policy=replace(configuration.policy, **defaults | policy_fields),
        participants=(ParticipantPlan(), ParticipantPlan(), auditor, offender),
        replica_count=3,
        stripe_groups=((0, 1, 2),),
        uses_decoder=False,
        has_archive=False,
    )


def narrow_scenario(fault, *behaviors, is_auditor=False, **policy_fields):
    offender = ParticipantPlan(is_auditor=is_auditor, behaviors=behaviors)
    adjust = partial(adjust_configuration, offender=offender, **policy_fields)
    return {"faults": [fault], "adjust_configuration": adjust}


def narrow_to_replica_addition(**options):
    def follow_nodes(configuration):
        configuration = adjust_configuration(configuration, ParticipantPlan())
        return dataclasses.replace(configuration, follows_nodes=True)

    fault = partial(add_replica_on_slow_disks, **options)
    return {"faults": [fault], "adjust_configuration": follow_nodes, "rules_name": "selective"}


ROLLBACK_SCENARIO = narrow_scenario(
    faults.slow_down_participants,
    Equivocate(first_round=4),
    window_ms=2_500,
    substitute_timeout_ms=1,
)
NARROWED_SCENARIOS = {
    "keep_updates_on_tainted_bases": {"rules_name": "selective"}
    | narrow_scenario(faults.kill_referees, Straggle(550), CorruptOperation(first_round=3)),
    "wait_long_for_silent_substitutes": {"feature_name": "unresponsive_keys"},
    "delete_updates_too_early": {"feature_name": "retention"},
    "release_a_copy_before_it_is_replaced": {"rules_name": "selective"}
    | narrow_scenario(move_stripes, window_ms=0),
    "promote_a_learner_before_it_has_the_ledger": narrow_to_replica_addition(slows_learner=True),
    "count_a_learner_in_the_quorum": narrow_to_replica_addition(slows_learner=False),
    "inherit_banned_keys": {
        "feature_name": "hand_over",
        "adjust_configuration": partial(
            adjust_configuration, offender=ParticipantPlan(behaviors=(Equivocate(),))
        ),
    },
    "restore_without_the_optimizer_state": {"feature_name": "lost_run"},
    "log_unchecked_entries": {
        "feature_name": "wrong_command",
        "adjust_configuration": partial(dataclasses.replace, corruption_pattern="Commit.results"),
    },
    "vote_before_rejoin": narrow_scenario(faults.wipe_quorum_intersection),
    "accept_host_and_substitute": ROLLBACK_SCENARIO,
    "reuse_updates_of_the_abandoned_base": ROLLBACK_SCENARIO,
    "seal_before_recomputation_ends": ROLLBACK_SCENARIO,
    "show_abandoned_contributions": ROLLBACK_SCENARIO,
    "keep_the_window_of_recomputed_work": ROLLBACK_SCENARIO,
    "finalize_substituted_slots_without_coverage": narrow_scenario(
        faults.slow_down_participants,
        Equivocate(first_round=4),
        window_ms=2_500,
        substitute_timeout_ms=1,
        audit=AuditPolicy(sample_ppm=0, screen_count=0, best_effort=False),
    ),
    "answer_before_catching_up": narrow_scenario(faults.cut_all_power),
    "finalize_with_an_open_challenge": narrow_scenario(
        faults.kill_referees, CorruptOperation(first_round=3), window_ms=0
    ),
    "finalize_with_pending_audits": narrow_scenario(faults.pause_auditors, window_ms=0),
    "exceed_the_backlog_bound": narrow_scenario(faults.pause_auditors, backlog_bound=1),
    "advance_ledger_time_by_the_wall_clock": narrow_scenario(faults.step_clocks),
    "convict_an_executor_who_is_silent": narrow_scenario(
        faults.kill_participants, ChallengeFalsely(), is_auditor=True, move_timeout_ms=1
    ),
    "forget_late_headers": narrow_scenario(
        faults.pause_auditors, SendSecondUpdate(delay_ms=1_500, last_round=1)
    ),
    "skip_the_repair_of_final_rounds": narrow_scenario(faults.wipe_disks, window_ms=0),
}


def find_broken_promise(bug_name, seed):
    scenario = Scenario(
        seed,
        **{"rules_name": "version_1", "feature_name": "none"}
        | NARROWED_SCENARIOS.get(bug_name, {}),
    )
    try:
        with plant_bug(bug_name):
            scenario.run()
    except ViolationError as violation:
        return violation.promise
    except RoundledgerError:
        pass  # A node noticed the bug first, which says nothing about the checkers.
    return None


@pytest.mark.parametrize("bug_name", PLANTED_BUGS)
def test_planted_bug_is_caught(bug_name):
    broken_promises = (find_broken_promise(bug_name, seed) for seed in SEEDS)
    assert PLANTED_BUGS[bug_name].promise in broken_promises


@pytest.mark.parametrize("slows_learner", [False, True])
def test_replica_addition_passes_without_a_bug(slows_learner):
    scenario = Scenario(0, **narrow_to_replica_addition(slows_learner=slows_learner))
    scenario.run()
    assert scenario.simulation.monitor.counts["voter_change"] == 1
