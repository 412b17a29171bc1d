"""The order and the time of spare audits, and when they precede duplicates."""

from collections import Counter

import pytest

from roundledger.ledger.audits.draw_generator import DrawGenerator
from roundledger.ledger.audits.renewals import build_renewal
from roundledger.owner.forecast.fleet import Workload
from roundledger.owner.forecast.simulation import FleetSimulation
from roundledger.owner.setup.settings import AuditSettings, RunSettings
from roundledger.planning.audit_planner import create_audit_planner
from roundledger.planning.audits.queues import select_unanswered
from roundledger.planning.audits.spares import SpareQueue
from roundledger.protocol.draws import AuditorWeight, DrawAudits, DrawKind, UpdateAuditors
from tests.audits.test_repeats import create_script


def create_queue():
    """The first two auditors have three times the weight of the others."""
    script = create_script(host_count=200, auditor_count=10, repeat_ppm=0, best_effort=False)
    state, heavy = script.state, script.auditors[:2]
    weights = tuple(AuditorWeight(index, 1 + 2 * (index in heavy)) for index in script.auditors)
    script.apply(UpdateAuditors(weights=weights))
    round_ = script.open_round()
    script.accept_hosts()
    script.run_planner()
    auditors = {
        script.get_contribution(1, draw.host_index).row: draw.auditor_indexes[0]
        for draw in script.list_draws()
    }
    spares = SpareQueue(state, DrawGenerator(state, script.keyed_run.beacon.compute_value))
    rows = round_.list_rows()
    spares.add_rows(rows, state.table.find_participants(map(auditors.get, rows)), script.time_ms)
    return script, auditors, spares


def test_audits_of_a_key_with_a_large_share_get_spares_first():
    script, auditors, spares = create_queue()
    rows = spares.take_rows(1, script.time_ms + 2 * script.state.policy.round_ms)
    order = [auditors[row] in script.auditors[:2] for row in rows]
    assert Counter(order[:60]) == {True: 60} and len(order) == 200


def test_time_of_a_draw_does_not_tell_when_its_spare_is_assigned():
    script, _, spares = create_queue()
    times_ms = (script.time_ms + i * script.state.policy.round_ms // 4 for i in range(2, 7))
    first_count, *counts = (len(list(spares.take_rows(1, time_ms))) for time_ms in times_ms)
    assert first_count <= 2 and min(counts) >= 30 and first_count + sum(counts) == 200


@pytest.fixture(params=[1, 3])
def revision(request, monkeypatch):
    """From revision 2 on, spares run only if the limit on repeats leaves passes unrepeated."""
    monkeypatch.setattr("roundledger.planning.audits.repeats.compute_max_repeat_ppm", lambda *_: 0)
    return request.param


def test_auditor_that_withholds_its_pass_does_not_delay_the_spare(revision):
    script = create_script(revision=revision, repeat_ppm=1)
    script.run_rounds()
    script.answer_audits()  # Which measures the auditors.
    script.open_round()
    script.accept_hosts([0])
    script.run_planner()
    [drawn_index] = script.list_draws()[-1].auditor_indexes
    for _ in range(7):
        script.advance_time(script.state.policy.round_ms // 4)
        script.answer_audits(lambda index, task: index != drawn_index)
    assert not script.get_contribution(2, 0).is_reexecuted
    assert 2 in {draw.round_number for draw in script.list_draws(DrawKind.SPARE)}


def replace_leader(script):
    script.planner = create_audit_planner(script.state, [script.keyed_run.beacon])
    script.connect_auditors(script.auditors)


def renew_beacon(script):
    script.apply(build_renewal(script.state, [script.keyed_run.beacon], bytes(32)))


def lose_spares(script):
    """The auditors that get these spares never answer them."""
    script.advance_time(2 * script.state.policy.round_ms)
    assert 2 in {draw.round_number for draw in script.list_draws(DrawKind.SPARE)}


@pytest.mark.parametrize("interrupt", [replace_leader, renew_beacon, lose_spares])
def test_every_contribution_with_one_pass_gets_an_answered_spare(interrupt, revision):
    script = create_script(host_count=2, revision=revision, repeat_ppm=1)
    for _ in range(2):
        script.run_rounds()
        script.answer_audits()
    rows = script.state.rounds[2].list_rows()
    interrupt(script)
    spares = script.list_draws(DrawKind.SPARE)
    lost = {(draw.contribution_id, *draw.auditor_indexes) for draw in spares}
    for _ in range(6):
        script.run_rounds()
        for _ in range(4):
            script.answer_audits(lambda index, task: (task.contribution_id, index) not in lost)
            script.advance_time(script.state.policy.round_ms // 4)
    assert not select_unanswered(script.state.table, rows).any()


def count_optional_draws(duties, **audit_fields):
    class CountingSimulation(FleetSimulation):
        def apply_command(self, command):
            if isinstance(command, DrawAudits) and self.state.last_opened_round > 5:
                counts.update(draw.kind for draw in command.draws)
            return super().apply_command(command)

    workload, counts = Workload(100, dropout_rate=0.08, duties=duties, auditing_share=1), Counter()
    policy = RunSettings(audits=AuditSettings(**audit_fields)).build_policy()
    CountingSimulation(policy, workload, seed=0).run_rounds(8)
    return counts[DrawKind.DUPLICATE], counts[DrawKind.SPARE]


@pytest.mark.parametrize(
    ("duties", "is_busy"), [((0.19, 0.26, 0.36, 0.49, 0.68), True), ((0.05, 0.1, 0.68), False)]
)
def test_spares_precede_duplicates_in_a_busy_fleet(duties, is_busy):
    max_duplicate_count, _ = count_optional_draws(duties, repeat_rate=0)  # It has no spares.
    duplicate_count, spare_count = count_optional_draws(duties)
    assert max_duplicate_count > 20 and spare_count > 300
    assert (duplicate_count < max_duplicate_count / 4) == is_busy


def test_a_new_leader_finds_the_spares_of_a_runs_first_moments():
    script, _, spares = create_queue()
    spares.clear_rows()
    script.state.rounds[1].audits.policy = RunSettings().build_policy().audit
    assert script.time_ms < script.state.policy.round_ms
    spares.start_period(script.time_ms)
    assert len(list(spares.take_rows(1, script.time_ms + script.state.policy.round_ms))) == 200
