from roundledger.ledger.audits.duties import group_audit_tasks
from roundledger.ledger.duties import find_open_slots
from roundledger.protocol import entries, orders
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.audits import AuditReason
from tests.ledger.script import AUDITORS, ROUND_MS, LedgerScript


def list_sampled_hosts(round_):
    contributions = round_.contributions.items()
    return [host for host, item in contributions if item.audits.reason is AuditReason.SAMPLE]


def build_script_with_absent_host():
    """Return a ledger in which round 2 is being re-derived and only host 1 is missing."""
    script = LedgerScript()
    script.run_rounds(2)
    script.convict_participant(0)
    script.run_rounds()
    script.open_round()
    script.accept_hosts([2, 3])
    return script


def test_new_lineage_equals_a_run_without_the_offender_and_final_rounds_stay():
    script, expected = LedgerScript(), LedgerScript()
    for ledger in (script, expected):
        ledger.run_rounds()
        ledger.settle_rounds()
        ledger.run_rounds(hosts=[1, 2])
    expected.run_rounds(3, hosts=[1, 2, 3])
    script.run_rounds(3)
    script.convict_participant(0)

    assert (script.state.epoch, script.state.final_round, script.state.head_round) == (1, 1, 2)
    script.run_rounds(3)
    assert script.state.head_commit.results == expected.state.head_commit.results


def test_conviction_without_a_slot_keeps_head_and_epoch():
    script = LedgerScript()
    script.run_rounds(2, hosts=[1, 2])
    script.convict_participant(0)
    assert (script.state.epoch, script.state.head_round) == (0, 2)


def test_commit_of_an_abandoned_seal_is_rejected():
    script = LedgerScript()
    script.open_round()
    script.accept_hosts()
    script.seal_round()
    stale_commit = script.build_commit()
    script.convict_participant(0)
    script.open_round()
    script.seal_round()
    script.expect_rejection(stale_commit, "not a current seal")


def test_kept_round_keeps_its_window_and_recomputed_round_gets_a_new_one():
    script = LedgerScript(40)
    script.run_rounds(2)
    first, second = script.state.rounds.values()
    offender, other_sampled = list_sampled_hosts(first)
    script.time_ms += 500
    script.convict_participant(offender)
    script.run_rounds(2)

    assert (first.window_start_ms, second.window_start_ms) == (ROUND_MS, script.time_ms)
    assert other_sampled in list_sampled_hosts(first)
    assert len(list_sampled_hosts(first)) == len(list_sampled_hosts(second)) == 2


def test_drawn_audit_survives_with_its_base_and_holds_finality():
    script = LedgerScript(audit={"sample_ppm": 1_000_000}, window_ms=0)
    script.run_rounds(2)
    old_header = script.get_header(2, 1)
    old_weights = script.state.get_stripe_weights(old_header.body)
    script.convict_participant(0)
    script.run_rounds(2)
    script.assign_audits()
    for audit in list(script.state.audits.pending.values()):
        if audit.signed_header != old_header:
            script.pass_audit(audit)
    script.finalize_ready_rounds()

    [[task]] = group_audit_tasks(script.state).values()
    assert (task.header, task.stripe_weights) == (old_header, old_weights)
    assert (script.state.final_round, script.get_finality_code()) == (1, "audits")


def test_roster_admits_no_newcomer_and_seals_only_when_full():
    script = build_script_with_absent_host()
    script.enroll(7)
    script.accept_hosts([7])
    script.time_ms += 100 * ROUND_MS
    round_ = script.state.open_round
    script.expect_rejection(entries.Seal(round_.open_index), "1 slots left")
    assert round_.host_indexes == {1, 2, 3}


def test_revoked_host_is_substituted_at_once_and_keeps_the_credit():
    script = build_script_with_absent_host()
    script.apply_order(orders.Revoke((1,)))
    assert script.appoint_substitutes([2]) == (entries.Appointment(1, 2),)
    script.apply(entries.Accept((script.build_header(1, executor_index=2),)))
    script.close_round()
    script.settle_rounds()
    assert [script.state.participants[host].credited_round_count for host in range(3)] == [0, 2, 2]


def test_convicted_substitute_leaves_the_slot_in_the_roster():
    script = build_script_with_absent_host()
    script.time_ms += 100
    script.appoint_substitutes(AUDITORS[:1])
    script.apply(entries.Accept((script.build_header(1, "fake", AUDITORS[0]),)))
    script.close_round()
    script.convict_participant(AUDITORS[0])

    assert (script.state.epoch, script.state.head_round) == (2, 1)
    assert script.open_round().list_unfilled_hosts() == [1]
    assert find_open_slots(script.state, AUDITORS[0])[1] == ()


def test_unsealed_round_reopens_for_everyone_and_owes_accepted_slots():
    script = LedgerScript()
    script.run_rounds()
    script.open_round()
    script.accept_hosts([0, 1])
    script.time_ms += 700
    script.convict_participant(0)
    script.run_rounds()
    round_ = script.open_round()
    script.accept_hosts([2])

    assert round_.deadline_ms == script.time_ms + ROUND_MS
    assert (round_.host_indexes, round_.list_unfilled_hosts()) == ({1, 2}, [1])


def test_conviction_during_rederivation_strikes_rounds_that_have_not_reopened():
    script = LedgerScript()
    script.run_rounds(4)
    script.convict_participant(0)
    script.run_rounds(2)
    script.convict_participant(1)
    rounds = script.state.rounds.values()
    assert [(item.phase, item.host_indexes) for item in rounds] == [(Phase.ABANDONED, {2, 3})] * 4


def test_candidate_with_many_presences_gets_no_more_slots_than_another():
    script = LedgerScript(5)
    script.run_rounds(2)
    script.convict_participant(0)
    script.run_rounds()
    script.open_round()
    script.time_ms += script.state.policy.substitute_timeout_ms
    appointments = script.appoint_substitutes([AUDITORS[0]] * 10 + [AUDITORS[1]])
    assert sorted(item.substitute_index for item in appointments) == [*AUDITORS[:2]]
