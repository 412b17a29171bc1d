"""Draws, timeouts and passes that are stale or wrong change nothing."""

import pytest
from msgspec.structs import replace

from roundledger.ledger.audits import allocation, pool
from roundledger.ledger.audits.coverage import is_coverage_due, is_covered, is_predictable
from roundledger.ledger.audits.draw_check import DrawChecker, RevealedBeacon
from roundledger.ledger.audits.draw_generator import DrawGenerator, shuffle_allocation
from roundledger.ledger.audits.draw_inputs import build_draw, hash_draw_inputs
from roundledger.ledger.audits.draws import can_assign
from roundledger.ledger.audits.duties import list_referee_audits
from roundledger.ledger.audits.standing import find_standing_blocker, is_still_verified, is_verified
from roundledger.ledger.audits.state import AuditPhase
from roundledger.ledger.table.layout import KindCode, ReasonCode, RowSet
from roundledger.protocol import entries
from roundledger.protocol.audits import AuditPass, AuditReason
from roundledger.protocol.draws import (
    AuditTimeout,
    DrawAudits,
    DrawKind,
    Recheck,
    RepeatDraw,
    RequestRechecks,
    Selection,
    UpdateAuditors,
)
from roundledger.protocol.errors import CorruptMemoryError, VerificationError
from roundledger.protocol.manifest import MILLION, Coverage
from roundledger.protocol.orders import EndRun, Pardon, Pause, Revoke
from roundledger.protocol.signatures import Signed
from tests.audits.script import AuditScript
from tests.ledger.script import ROUND_MS, SIGNATURE


def accept_round(host_count, auditor_count, **audit_fields):
    """Return a script whose open round 1 has no draw yet, and the contribution of host 0."""
    script = AuditScript(host_count, auditor_count, **audit_fields)
    script.open_round()
    script.accept_hosts()
    return script, script.get_contribution(1, 0)


def create_generator(script):
    return DrawGenerator(script.state, script.keyed_run.beacon.compute_value)


def draw_auditors(generator, contribution):
    return generator.draw_auditors(contribution.row_array)[0]


def list_unassigned_ids(script):
    return script.state.table.list_ids(script.state.table.list_members(RowSet.UNASSIGNED))


def build_command(script, **fields):
    state = script.state
    return DrawAudits(state.audits.pool.version, input_digest=hash_draw_inputs(state), **fields)


def apply_draw(script, contribution, kind, *auditor_indexes):
    """Return whether the draw changed any assignment."""
    script.time_ms += 1
    draw = build_draw(script.state, contribution, kind, *auditor_indexes)
    script.apply(build_command(script, draws=(draw,)))
    audit = script.state.audits.pending.get(contribution.contribution_id)
    return audit and any(item.assigned_ms == script.time_ms for item in audit.assignments.values())


def apply_timeouts(script, *auditor_indexes):
    script.time_ms += script.state.policy.audit_timeout_ms
    timeouts = (AuditTimeout(key, index, False) for key in (0, 99) for index in auditor_indexes)
    script.apply(UpdateAuditors(timeouts=tuple(timeouts)))


def test_counted_draw_needs_an_unassigned_audit_current_facts_and_a_candidate():
    script, contribution = accept_round(1, 4)
    script.apply(UpdateAuditors(online=(0,), offline=(1003,)))
    assert list(script.state.audits.pool.ready) == [1000, 1001, 1002]
    stale = replace(build_draw(script.state, contribution, DrawKind.FRESH, 1000), input_checksum=0)
    script.apply(build_command(script, draws=(stale, replace(stale, round_number=9))))
    assert not list_referee_audits(script.state)
    assert not apply_draw(script, contribution, DrawKind.FRESH, 1003)
    assert not apply_draw(script, contribution, DrawKind.BALANCED, 1000)
    assert apply_draw(script, contribution, DrawKind.DUPLICATE, 1000)
    assert apply_draw(script, contribution, DrawKind.FRESH, 1000)
    assert not apply_draw(script, contribution, DrawKind.FRESH, 1001)
    apply_timeouts(script, 1000)
    assert not apply_draw(script, contribution, DrawKind.REPLACEMENT, 1000)


def test_uncounted_draw_needs_an_independent_online_auditor_that_has_not_had_the_audit():
    script, contribution = accept_round(1, 5)
    participants = script.state.participants
    participants[1002].audits.invite_key = participants[0].audits.invite_key
    script.apply(UpdateAuditors(offline=(1003,)))
    assert apply_draw(script, contribution, DrawKind.DUPLICATE, 1001, 1004)
    script.pass_audit(audit := script.get_audit(1, 0), 1001)
    assert not list_referee_audits(script.state)
    assert apply_draw(script, contribution, DrawKind.FRESH, 1000)
    assert not apply_draw(script, contribution, DrawKind.DUPLICATE, 1000, 1001, 1002, 1003)
    script.convict_participant(1001)
    assert (contribution.audits.uncounted_indexes, list_unassigned_ids(script)) == ((), [])
    script.pass_audit(audit, 1000)
    assert not apply_draw(script, contribution, DrawKind.DUPLICATE, 1004)


def test_depleted_pool_gets_no_draw_and_its_audits_do_not_reach_the_referee():
    script, contribution = accept_round(1, 9)
    participants = script.state.participants
    script.apply(UpdateAuditors(offline=tuple(script.auditors[1:])))
    assert not draw_auditors(create_generator(script), contribution).auditor_indexes
    assert not apply_draw(script, contribution, DrawKind.FRESH, 1000)
    participants[1000].audits.invite_key = participants[0].audits.invite_key
    assert not list_referee_audits(script.state)
    script.apply_order(Revoke(tuple(script.auditors[2:])))
    assert list_referee_audits(script.state)


def test_only_the_first_timeout_of_a_counted_assignment_draws_three_replacements():
    script, contribution = accept_round(1, 6)
    audit = script.get_audit(1, 0)
    apply_draw(script, contribution, DrawKind.DUPLICATE, 1001)
    apply_draw(script, contribution, DrawKind.FRESH, 1000)
    apply_timeouts(script, 1001, 1002, 1000, 1000)
    assert (audit.replacement_count, script.state.audits.pool.lapsed) == (3, {})
    apply_draw(script, contribution, DrawKind.REPLACEMENT, 1002, 1003, 1004)
    apply_timeouts(script, 1002)
    assert (audit.replacement_count, list_unassigned_ids(script)) == (1, [0])


def test_replacements_are_distinct_and_two_of_one_operator_count_once():
    script, contribution = accept_round(1, 3)
    audit, participants = script.get_audit(1, 0), script.state.participants
    participants[1002].audits.invite_key = participants[1001].audits.invite_key
    apply_draw(script, contribution, DrawKind.FRESH, 1000)
    apply_timeouts(script, 1000)
    assert sorted(draw_auditors(create_generator(script), contribution).auditor_indexes) == [
        1001,
        1002,
    ]
    apply_draw(script, contribution, DrawKind.REPLACEMENT, 1001, 1002)
    for key in (0, 99):
        audit_pass = AuditPass(1000, key, bytes(32), bytes(32))
        script.apply(entries.RecordPasses((Signed(audit_pass, SIGNATURE),)))
    script.pass_audit(audit, 1001)
    assert not list_referee_audits(script.state)
    script.pass_audit(audit, 1002)
    assert contribution.audits.auditor_indexes == (1001,)
    assert not is_verified(script.state, contribution)
    script.convict_participant(1001)
    assert contribution.audits.needs_repeat


@pytest.mark.parametrize(
    "change", ["none", "attempt", "refill", "reveal", "outage", "growth", "no position"]
)
def test_only_a_first_draw_uses_the_allocation_and_only_a_secret_and_current_one(change):
    script, contribution = accept_round(1, 8)
    generator = create_generator(script)
    [allocated] = draw_auditors(generator, contribution).auditor_indexes
    number = generator.compute_numbers("sample", contribution.row_array)
    match change:
        case "attempt":
            contribution.audits.attempt = 1
        case "refill":
            contribution.audits.header_count = 1
        case "reveal":
            script.apply(entries.RevealBeacon(script.keyed_run.beacon.compute_value(1)))
            assert generator.compute_numbers("sample", contribution.row_array) != number
        case "outage":
            script.apply(UpdateAuditors(offline=tuple(set(script.auditors) - {allocated})[:2]))
        case "growth":
            for index in (2000, 2001):
                script.enroll(index, is_auditor=True)
            script.apply(UpdateAuditors(online=(2000, 2001)))
        case "no position":
            script.state.rounds[1].audits.allocation.host_indexes = [1000]
            generator = create_generator(script)
    expected = DrawKind.ALLOCATED if change == "none" else DrawKind.FRESH
    assert draw_auditors(generator, contribution).kind is expected


def test_allocation_has_a_position_for_recent_and_new_hosts_and_as_many_unused_ones(monkeypatch):
    monkeypatch.setattr(allocation, "MIN_UNUSED_POSITION_COUNT", 1)
    script = AuditScript(3, 8)
    script.run_rounds(hosts=[0, 1])
    script.enroll(3)
    built = allocation.build_allocation(script.state, None)
    assert (built.host_indexes, built.position_count) == ([0, 1, 3], 6)
    script.apply(UpdateAuditors(offline=tuple(script.auditors[3:])))
    assert allocation.build_allocation(script.state, None) is None


def test_allocation_with_a_wrong_position_count_is_not_shuffled():
    state = AuditScript(3, 8).state
    built = allocation.build_allocation(state, None)
    built.position_count ^= 2**20
    with pytest.raises(CorruptMemoryError, match="position_count"):
        shuffle_allocation(state.table, built, bytes(32))


@pytest.mark.parametrize(("column", "value"), [("is_ready", False), ("last_pardoned_round", 1)])
def test_nothing_is_drawn_from_a_wrong_copy_of_the_pool(column, value):
    script, contribution = accept_round(1, 3)
    script.state.table.participants[column][-1] = value
    with pytest.raises(CorruptMemoryError, match="auditors differ"):
        draw_auditors(create_generator(script), contribution)


def test_lapsed_keys_count_in_the_fleet_unless_audits_would_wait_for_good():
    script = AuditScript(1, 16)
    auditors = script.state.audits.pool
    for ready_count, expected in [(2, 16), (1, 1)]:
        auditors.ready = dict.fromkeys(script.auditors[:ready_count])
        assert pool.compute_fleet_size(script.state, 100 * ROUND_MS) == expected


def test_sample_draw_leaves_later_contributions_undrawn_and_skips_removed_ones():
    script, _ = accept_round(3, 1, sample_ppm=MILLION - 1)
    script.convict_participant(2)
    selections = tuple(Selection(1, host, host, AuditReason.SAMPLE) for host in (0, 2))
    command = build_command(script, next_undrawn_id=1, selections=selections)
    DrawChecker(script.state, script.keyed_run.beacon.compute_value).check_draws(command)
    script.apply(command)
    assert script.state.rounds[1].audits.list_hosts(RowSet.UNDRAWN_SAMPLE) == [1]
    script.apply(build_command(script, selections=(Selection(1, 0, 0, AuditReason.BEST_EFFORT),)))
    assert script.get_audit(1, 0).is_required


def test_replay_judges_exactly_the_secret_draws_that_the_ledger_applies():
    script, contribution = accept_round(2, 2, sample_ppm=0)
    script.run_planner()
    script.seal_round()
    state, generator = script.state, create_generator(script)
    host = 1 - generator.draw_seal_sample(state.rounds[1])
    steered = build_command(script, selections=(Selection(1, host, host, AuditReason.SAMPLE),))
    checker = DrawChecker(state, script.keyed_run.beacon.compute_value)
    with pytest.raises(VerificationError, match="the sample of round 1"):
        checker.check_draws(steered)
    DrawChecker(state, RevealedBeacon(state, ()).get_value).check_draws(steered)
    checker.check_draws(replace(steered, pool_version=0))
    spare = build_draw(state, contribution, DrawKind.SPARE, 1000)
    checker.check_draws(
        build_command(
            script,
            selections=(Selection(1, host, host, AuditReason.COVERAGE),),
            repeats=(RepeatDraw(99, True, 0),),
            draws=(spare, replace(spare, kind=DrawKind.FRESH, input_checksum=0)),
        )
    )
    assert checker.checked_count == 0


def test_only_the_first_draw_of_a_predictable_audit_may_follow_free_capacity():
    script, contribution = accept_round(1, 2, sample_ppm=0, coverage=Coverage.BLOCK)
    assert not is_predictable(
        script.state.table.arrays, contribution.row, ReasonCode.COVERAGE.value
    )
    script, contribution = accept_round(1, 2, sample_ppm=0, coverage=Coverage.LATEST)
    arrays, row = script.state.table.arrays, contribution.row
    assert not is_predictable(arrays, row, ReasonCode.SAMPLE.value)
    arrays.contributions["executor"][row] += 1
    assert not is_predictable(arrays, row, ReasonCode.COVERAGE.value)
    arrays.contributions["executor"][row] -= 1
    script.apply(build_command(script, selections=(Selection(1, 0, 0, AuditReason.COVERAGE),)))
    assert apply_draw(script, contribution, DrawKind.BALANCED, 1000)
    apply_timeouts(script, 1000)
    assert not apply_draw(script, contribution, DrawKind.BALANCED, 1001)


def test_winner_of_a_game_and_anybody_after_a_contrary_pass_may_not_confirm_it():
    script, contribution = accept_round(1, 3)
    challenge = script.build_challenge(1000, contribution.signed_header, "false").challenge.body
    contribution.unconfirmed_challenges = (challenge,)
    table = script.state.table

    def list_eligible():
        kind, rows = KindCode.SPARE.value, table.participant_rows
        return [i for i in script.auditors if can_assign(table.arrays, 0, kind, rows[i], False)]

    assert list_eligible() == [1001, 1002]
    assert apply_draw(script, contribution, DrawKind.FRESH, 1001)
    script.pass_audit(script.get_audit(1, 0), 1001)
    assert list_eligible() == []


def test_share_of_the_passes_is_repeated():
    script, _ = accept_round(12, 2, repeat_ppm=MILLION // 2)
    script.answer_audits()
    contributions = script.state.rounds[1].contributions.values()
    assert {len(item.audits.auditor_indexes) for item in contributions} == {1, 2}


def test_varying_slot_needs_no_audit():
    script, contribution = accept_round(1, 1)
    script.apply(entries.RecordVariation(contribution.signed_header))
    assert not script.state.rounds[1].audits.count_members(RowSet.REQUIRED)


@pytest.mark.parametrize("coverage", [Coverage.LATEST, Coverage.BLOCK])
def test_covering_pass_must_stand_unless_its_slot_varies(coverage):
    script = AuditScript(1, 2, sample_ppm=0, coverage=coverage, repeat_ppm=MILLION)
    script.run_rounds(2)
    first, second = (script.get_contribution(number, 0) for number in (1, 2))
    first.audits.block_audit_id = second.contribution_id
    script.pass_audit(audit := script.get_audit(2, 0), audit.latest_auditor)
    assert second.audits.phase is AuditPhase.PASSED
    assert find_standing_blocker(script.state, script.state.rounds[1])
    script.apply(entries.RecordVariation(second.signed_header))
    assert not find_standing_blocker(script.state, script.state.rounds[1])


@pytest.mark.parametrize("cause", [Pause(), EndRun(), "history bound", "delay"])
def test_coverage_is_due_once_no_further_round_comes(cause):
    script = AuditScript(1, 1, sample_ppm=0, coverage=Coverage.LATEST, coverage_rounds=9)
    script.run_rounds(2)
    state, time_ms = script.state, script.time_ms
    assert not is_coverage_due(state, state.rounds[1], time_ms)
    if cause == "history bound":
        state.amended_policy = replace(state.policy, history_bound=2)
    elif cause == "delay":
        time_ms += ROUND_MS
    else:
        script.apply_order(cause)
    expected = [True, not isinstance(cause, str)]
    assert [is_coverage_due(state, item, time_ms) for item in state.rounds.values()] == expected


def test_recheck_needs_a_final_round_and_only_a_correct_result_verifies():
    script = AuditScript(2, 1, sample_ppm=0)
    script.run_rounds()
    state, headers = script.state, [script.get_header(1, host) for host in (0, 1)]
    request = RequestRechecks(tuple(Recheck(header, ()) for header in headers))
    script.apply(request)
    assert not state.audits.rechecks
    script.settle_rounds()
    assert sum(is_still_verified(state, 1, i) for i in script.final_rounds[0].contributions) == 1
    script.apply(request)
    script.apply(entries.RecordVariation(headers[0]))
    script.apply(script.build_challenge(1000, headers[1], "false", entries.FinalSlot((), ())))
    script.reexecute_header(headers[1])
    assert (state.audits.rechecks, state.audits.rechecked_hosts) == ([], {1: [1]})
    script.apply(RequestRechecks(request.rechecks[1:]))
    assert not state.audits.rechecks


def test_best_effort_audit_holds_nothing_and_gets_a_full_timeout_once_it_is_required():
    script, contribution = accept_round(1, 2, sample_ppm=0, repeat_ppm=MILLION)
    selection = Selection(1, 0, 0, AuditReason.BEST_EFFORT)
    script.apply(build_command(script, selections=(selection,)))
    apply_draw(script, contribution, DrawKind.FRESH, 1000)
    apply_timeouts(script, 1000)
    audit = script.get_audit(1, 0)
    assert not (audit.is_required or audit.replacement_count)
    start_ms, selection = script.time_ms, replace(selection, reason=AuditReason.SAMPLE)
    for _ in range(2):
        script.apply(build_command(script, selections=(selection,)))
        script.time_ms += 1
    assert audit.assignments[1000].assigned_ms == start_ms


@pytest.mark.parametrize("coverage", [Coverage.LATEST, Coverage.BLOCK])
def test_unaudited_work_covers_nothing(coverage):
    script = AuditScript(2, 2, sample_ppm=0, coverage=coverage)
    script.run_rounds(2)
    script.convict_participant(1000)
    assert not is_covered(script.state, script.state.rounds[1])
    assert not script.get_contribution(1, 0).audits.has_voided_pass


def test_pass_of_the_referee_stands_while_the_auditor_is_contradicted():
    script, contribution = accept_round(2, 1)
    script.answer_audits()
    script.enroll(1001, is_auditor=True)
    contribution.audits.is_passed_by_referee = True
    script.apply(script.build_challenge(1001, script.get_header(1, 1), "false"))
    assert is_verified(script.state, contribution)


def test_probation_overrides_the_sample_and_later_passes_stand():
    script = AuditScript(1, 2, sample_ppm=0)
    for index in (0, 1000):
        script.convict_participant(index)
    script.apply_order(Pardon((0, 1000)))
    script.open_round()
    script.accept_hosts()
    script.answer_audits()
    assert len(script.get_contribution(1, 0).audits.auditor_indexes) == 2


def test_empty_round_needs_no_sample_and_no_screens():
    script = AuditScript(1, 1, screen_count=1)
    script.open_round()
    script.apply_order(EndRun())
    script.seal_round()
    audits = script.state.rounds[1].audits
    assert audits.is_sample_drawn and audits.is_screened


def test_full_audits_need_no_block_draw():
    script = AuditScript(2, 1, coverage=Coverage.BLOCK, coverage_rounds=1)
    script.run_rounds()
    script.settle_rounds()
    assert (script.state.final_round, script.state.audits.block_draw_count) == (1, 0)


def test_best_effort_pass_can_be_repeated_and_a_strike_ends_its_repeat():
    script, contribution = accept_round(1, 2, sample_ppm=0, repeat_ppm=MILLION)
    script.apply(build_command(script, selections=(Selection(1, 0, 0, AuditReason.BEST_EFFORT),)))
    apply_draw(script, contribution, DrawKind.FRESH, 1000)
    script.pass_audit(script.get_audit(1, 0), 1000)
    script.run_planner()
    apply_timeouts(script, 1001)
    assert script.get_audit(1, 0).replacement_count == 1
    script.convict_participant(0)
    assert not script.state.audits.pending
