"""First audits go to the fastest keys and precede repeats, which fill the remaining time."""

from collections import Counter

import numpy as np
import pytest

from benchmarks.modelled_referee import RefereeSimulation
from roundledger.ledger.audits.duties import OVERDUE_ROUND_COUNT, group_audit_tasks
from roundledger.ledger.audits.pool import MAX_SHARE_PERCENT
from roundledger.ledger.audits.shares import TOTAL_SHARE, compute_ready_shares
from roundledger.owner.forecast.fleet import Workload
from roundledger.owner.setup.settings import RunSettings
from roundledger.planning.audits import idle_work
from roundledger.planning.audits.idle_work import MIN_GAIN, compute_min_gain
from roundledger.planning.audits.pacing import BACKLOG_MARGIN, find_pace_blocker
from roundledger.planning.audits.weights import Devices, divide_audits
from roundledger.protocol import entries
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.draws import AuditorWeight, DrawAudits, DrawKind, SetRepeatWeights
from tests.audits.test_repeats import create_script
from tests.ledger.script import ROUND_MS

DUTIES = (0.2, 0.28, 0.38, 0.51, 0.69)


def set_weights(script, indexes):
    weights = (AuditorWeight(index, int(index in indexes)) for index in script.auditors)
    script.apply(SetRepeatWeights(tuple(weights)))


def list_repeaters(script, round_number):
    contributions = script.state.rounds[round_number].iterate_contributions()
    return [item.audits.auditor_indexes[1] for item in contributions]


def test_earlier_revision_rejects_the_entry():
    create_script(revision=2).expect_rejection(SetRepeatWeights(()), "revision 3")


def test_repeats_follow_their_own_weights():
    script = create_script(host_count=40, auditor_count=10, revision=3)
    script.run_planner()
    script.open_round()
    script.accept_hosts()
    set_weights(script, script.auditors[:5])
    script.answer_audits()
    first_indexes = {i.auditor_indexes[0] for i in script.list_draws(DrawKind.ALLOCATED)}
    assert first_indexes - set(script.auditors[:5])
    assert set(list_repeaters(script, 1)) == set(script.auditors[:5])


def test_no_weight_exceeds_the_cap():
    script = create_script(auditor_count=20, revision=3)
    set_weights(script, script.auditors[:1])
    shares = compute_ready_shares(script.state.audits.pool, script.auditors, is_repeat=True)
    assert shares.max() == TOTAL_SHARE * MAX_SHARE_PERCENT // (100 * 20)


def test_new_weights_reject_a_draw_from_the_former_ones():
    script = create_script(revision=3)
    script.open_round()
    script.accept_hosts()
    draws = script.planner.plan_commands(script.time_ms)[0]
    set_weights(script, script.auditors[:4])
    script.expect_rejection(draws, "pool_version")


def test_old_repeats_follow_first_audits_until_their_round_awaits_only_them():
    script = create_script(host_count=40, auditor_count=4, revision=3)
    script.planner._tracker._timeouts.plan_timeouts = lambda time_ms: ()
    script.run_planner()
    for _ in range(OVERDUE_ROUND_COUNT):
        script.run_rounds()
        script.answer_audits(lambda index, task: task.reason is AuditReason.SAMPLE)
    script.run_rounds()
    script.run_planner()
    queues = group_audit_tasks(script.state).values()
    assert {tasks[0].reason for tasks in queues} == {AuditReason.SAMPLE}
    script.answer_audits(
        lambda _, task: task.header.body.slot.round_number == 1 and task.header.body.slot.host_index
    )
    slots = [tasks[0].header.body.slot for tasks in group_audit_tasks(script.state).values()]
    assert (1, 0) in [(slot.round_number, slot.host_index) for slot in slots]


def test_key_whose_repeat_times_out_counts_as_overdue():
    script = create_script(host_count=40, auditor_count=4, revision=3)
    script.run_planner()
    script.run_rounds()
    for _ in range(2):
        script.answer_audits(lambda index, task: task.reason is AuditReason.SAMPLE)
        script.run_planner()
    set_weights(script, script.auditors)
    queues, planner = group_audit_tasks(script.state), script.planner._tracker._timeouts
    repeats = {
        (task.contribution_id, index)
        for index, tasks in queues.items()
        for task in tasks
        if task.reason is AuditReason.REPEAT
    }
    timeouts = planner.plan_timeouts(script.state.time_ms + 10 * ROUND_MS)
    timed_out = repeats & {(item.contribution_id, item.auditor_index) for item in timeouts}
    assert timed_out
    assert {index for _, index in timed_out} <= planner.overdue_rounds.keys()


def divide_among_hosts(duties):
    count = len(duties)
    devices, lengths = Devices(np.array(duties), np.ones(count, bool)), np.zeros(count, np.int64)
    return divide_audits(devices, (lengths, lengths), (count, count), max_share=2.5 / count)


def test_each_device_ends_its_audits_at_the_same_time():
    first, repeats = divide_among_hosts(duties := np.repeat(DUTIES, 4))
    assert (first.sum(), repeats.sum()) == pytest.approx((20, 20), abs=1e-3)
    assert first[:8].sum() > 14 and not first[-1]
    assert np.ptp((1 + first + repeats) * duties) < 1e-3


def test_few_very_fast_keys_get_no_more_repeats_than_the_usual_fast_ones():
    first, repeats = divide_among_hosts([0.05, *np.repeat(DUTIES, 4)])
    assert first[0] == pytest.approx(2.5) and repeats[0] < 1.01 * repeats[1] < 2


class RecordedSimulation(RefereeSimulation):
    def __init__(self):
        self.accepted_ms, self.delays_ms, self.draw_counts = {}, {}, Counter()
        workload = Workload(100, dropout_rate=0.08, duties=DUTIES, auditing_share=1)
        super().__init__(RunSettings().build_policy(), workload, 0, 0.19)

    def apply_command(self, command):
        first_id, outcome = self.state.next_contribution_id, super().apply_command(command)
        round_ = self.state.rounds.get(self.state.last_opened_round)
        if round_ is None or round_.round_number < 8:
            return outcome
        for key in range(first_id, self.state.next_contribution_id):
            self.accepted_ms[key] = self.time_ms
        for item in command.passes if isinstance(command, entries.RecordPasses) else ():
            if (key := item.body.contribution_id) in self.accepted_ms:
                self.delays_ms.setdefault(key, self.time_ms - self.accepted_ms[key])
        is_late = 0.6 <= (self.time_ms - round_.opened_ms) / self.state.policy.round_ms < 0.85
        for draw in command.draws if is_late and isinstance(command, DrawAudits) else ():
            machine = self.machines[draw.auditor_indexes[0]]
            if machine.median_ms < 0.45 * self.state.policy.round_ms:
                self.draw_counts[machine.offline_end_ms > self.time_ms] += 1
        return outcome


@pytest.fixture(scope="module")
def busy_fleet():
    model = RecordedSimulation()
    while model.state.head_round < 30:
        model.run_tick()
    return model


def test_busy_fleet_reexecutes_most_updates_within_a_round(busy_fleet):
    delays = np.array(list(busy_fleet.delays_ms.values())) / busy_fleet.state.policy.round_ms
    assert len(delays) > 1500 and np.percentile(delays, 90) <= 1.2


def test_busy_fleet_draws_no_host_whose_slot_is_overdue(busy_fleet):
    counts = busy_fleet.draw_counts
    assert counts[False] > 500 and counts[True] < 0.02 * counts[False]


def test_rounds_keep_their_recent_interval_while_repeats_near_the_history_bound():
    script = create_script(revision=3)
    script.run_planner()
    for _ in range(script.state.policy.history_bound - BACKLOG_MARGIN):
        assert find_pace_blocker(script.state, script.time_ms) is None
        script.time_ms += ROUND_MS
        script.run_rounds()
        script.answer_audits(lambda index, task: task.reason is AuditReason.SAMPLE)
    assert find_pace_blocker(script.state, script.time_ms).code == "audit_pace"
    script.answer_audits()
    assert find_pace_blocker(script.state, script.time_ms) is None


def test_duplicates_must_gain_more_while_repeats_are_behind_unless_rollbacks_recur():
    script = create_script(revision=3)
    script.run_planner()
    for _ in range(4):
        script.run_rounds()
        script.answer_audits(lambda index, task: task.reason is AuditReason.SAMPLE)
    gains = []
    for index in range(2):
        script.convict_participant(index)
        gains.append(compute_min_gain(script.state, script.time_ms))
    assert gains[0] > 3 * MIN_GAIN and gains[1] == MIN_GAIN
    assert compute_min_gain(script.state, script.time_ms + 4 * ROUND_MS) > 3 * MIN_GAIN


def test_auditor_without_any_audit_runs_duplicates_that_gain_little(monkeypatch):
    monkeypatch.setattr(idle_work, "compute_min_gain", lambda state, time_ms: 100)
    workload = Workload(40, duties=(0.05, *DUTIES), auditing_share=1)
    model, kinds = RefereeSimulation(RunSettings().build_policy(), workload, 0, 0.19), Counter()
    apply_command = model.apply_command

    def count_draws(command):
        kinds.update(draw.kind for draw in getattr(command, "draws", ()))
        return apply_command(command)

    model.apply_command = count_draws
    model.run_rounds(2)
    assert kinds[DrawKind.DUPLICATE] > 10
