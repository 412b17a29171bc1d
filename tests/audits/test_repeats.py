"""Every pass is repeated, up to the replicas' limit on added audits."""

from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.modelled_referee import RefereeSimulation
from roundledger.ledger.audits.duties import group_audit_tasks
from roundledger.ledger.table.layout import RowSet
from roundledger.owner.forecast.fleet import Workload
from roundledger.owner.setup.settings import RunSettings
from roundledger.planning.audits.auditors import WEIGHT_PER_AUDIT
from roundledger.planning.audits.repeats import compute_optional_rate, select_repeat_ppm
from roundledger.protocol import entries
from roundledger.protocol.draws import RepeatRate, SetRepeatRate
from roundledger.protocol.manifest import MILLION
from roundledger.protocol.orders import AmendAuditPolicy
from tests.audits.script import AuditScript
from tests.audits.test_presumptions import list_violations

BASE_PPM = 100_000


def create_script(host_count=8, auditor_count=8, revision=2, **audit_fields):
    fields = {"repeat_ppm": BASE_PPM, "best_effort": True} | audit_fields
    script = AuditScript(host_count, auditor_count, **fields)
    script.apply(entries.ActivateRevision(revision))
    return script


def set_rate(script, repeat_ppm):
    script.apply(SetRepeatRate(RepeatRate(repeat_ppm=repeat_ppm)))


def test_rate_applies_only_to_rounds_that_have_never_opened_and_never_lowers_the_policy():
    script = create_script()
    script.planner.plan_commands = lambda time_ms: []
    for repeat_ppm in (MILLION, 0, 0):
        script.open_round()
        set_rate(script, repeat_ppm)
        script.accept_hosts()
        script.seal_round()
        script.apply(script.build_commit())
    script.reexecute_header(script.get_header(1, 0))
    rates = [round_.audits.policy.repeat_ppm for round_ in script.state.rounds.values()]
    assert rates == [BASE_PPM, MILLION, BASE_PPM]


@pytest.mark.parametrize("fields", [{"repeat_ppm": 0}, {"best_effort": False}, {"sample_ppm": 1}])
def test_policy_without_optional_repeats_keeps_its_rate(fields):
    script = create_script()
    set_rate(script, MILLION)
    script.apply_order(AmendAuditPolicy(policy := replace(script.state.audits.policy, **fields)))
    assert script.open_round().audits.policy == policy


def test_earlier_revision_rejects_the_entry():
    command = SetRepeatRate(RepeatRate(repeat_ppm=MILLION))
    create_script(revision=1).expect_rejection(command, "revision 2")


def run_idle_rounds(script, round_count):
    for _ in range(round_count):
        script.run_rounds()
        script.answer_audits()
    return [round_.audits.policy.repeat_ppm for round_ in script.state.rounds.values()]


def test_late_audits_do_not_lower_the_rate():
    script = create_script()
    for _ in range(5):
        script.run_rounds()
    script.run_planner()
    assert script.state.table.count_members(RowSet.REQUIRED) == 5 * 8
    assert script.open_round().audits.policy.repeat_ppm == MILLION


def test_few_keys_that_stall_do_not_lower_the_rate():
    script = create_script(host_count=20, auditor_count=20)
    assert run_idle_rounds(script, 10)[-1] >= 900_000
    for _ in range(5):
        script.run_rounds()
        script.answer_audits(lambda index, task: index not in script.auditors[:2])
    assert script.state.table.count_members(RowSet.REQUIRED) > 4
    assert script.open_round().audits.policy.repeat_ppm == MILLION


@pytest.mark.parametrize("counts_gaps", [True, False])
def test_passes_while_ledger_time_stands_still_show_no_higher_speed(counts_gaps):
    """Each host takes 0.9 rounds for its slot, and each auditor 0.8 for an audit."""
    script = create_script()
    for round_number in range(1, 6):
        script.open_round()
        script.time_ms += 900
        script.accept_hosts()
        script.run_planner()
        if round_number != 3:
            script.time_ms += 800
        elif counts_gaps:
            script.planner.elapsed_time.record_gap(script.time_ms, 800)
        for index, tasks in group_audit_tasks(script.state).items():
            for task in tasks:
                if audit := script.state.audits.pending.get(task.contribution_id):
                    script.pass_audit(audit, index)
        script.close_round()
    assert (max(script.state.audits.pool.weights.values()) > 5 * WEIGHT_PER_AUDIT) != counts_gaps


def test_idle_auditors_pass_every_contribution_twice():
    script = create_script()
    script.run_planner()
    assert set(run_idle_rounds(script, 12)) == {MILLION}
    for round_ in script.state.rounds.values():
        assert {len(item.audits.auditor_indexes) for item in round_.iterate_contributions()} == {2}
    script.settle_rounds()
    assert script.state.final_round == 12 and not list_violations(script, None)


@pytest.mark.parametrize(("operator_count", "expected_ppm"), [(3, BASE_PPM), (4, MILLION)])
def test_few_operators_do_not_leave_the_repeats_to_the_referee(operator_count, expected_ppm):
    script = create_script(auditor_count=20)
    keys = script.state.table.participants["invite_key"]
    rows = script.state.table.find_participants(script.auditors)
    keys[rows] = keys[rows[np.arange(20) % operator_count]]
    script.run_rounds()
    script.run_planner()
    assert script.open_round().audits.policy.repeat_ppm == expected_ppm


def test_extra_audits_of_a_large_fleet_share_one_limit():
    script = create_script(auditor_count=20)
    assert select_repeat_ppm(script.state, host_count=1_000) == 200_000
    script.run_rounds()
    set_rate(script, 600_000)
    assert compute_optional_rate(script.state) == 250 - 8 * 0.5


@pytest.mark.parametrize(("host_count", "expected_ppm"), [(220, MILLION), (230, 600_000)])
def test_repeats_take_the_share_of_the_spares_only_to_repeat_every_pass(host_count, expected_ppm):
    assert select_repeat_ppm(create_script().state, host_count) == expected_ppm


@pytest.mark.parametrize("slowdown", [1, 1.2])
def test_a_busy_fleet_finalizes_only_contributions_with_two_passes(slowdown):
    class CheckedSimulation(RefereeSimulation):
        def apply_command(self, command):
            outcome = super().apply_command(command)
            # Round 1 of the model opens before any auditor is online.
            if outcome and outcome.final_round and self.state.final_round > 1:
                items = outcome.final_round.contributions
                pass_counts.update(
                    len(i.auditor_indexes) for i in items if not i.is_passed_by_referee
                )
            return outcome

    duties = tuple(slowdown * duty for duty in (0.19, 0.26, 0.36, 0.49, 0.68))
    workload = Workload(60, dropout_rate=0.08, duties=duties, auditing_share=1)
    pass_counts = Counter()
    CheckedSimulation(RunSettings().build_policy(), workload, 0, 0.19).run_rounds(24)
    assert pass_counts.total() > 500 and min(pass_counts) >= 2
