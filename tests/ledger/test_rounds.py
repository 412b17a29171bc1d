import random

import pytest

from roundledger.ledger.admission import Admission, judge_header
from roundledger.ledger.conditions import find_open_blocker
from roundledger.ledger.duties import find_open_slots
from roundledger.protocol import entries, orders
from roundledger.protocol.contributions import Slot
from tests.ledger.script import AUDITORS, ROUND_MS, LedgerScript, build_header


def test_round_becomes_final_only_after_commit_audits_and_window():
    script = LedgerScript()
    round_ = script.open_round()
    script.accept_hosts()
    script.expect_rejection(entries.Seal(round_.open_index), "takes updates for 1.0 s")
    script.seal_round()
    finalize = entries.Finalize(round_.seal_index)
    script.expect_rejection(finalize, "not committed")
    script.apply(script.build_commit())
    script.expect_rejection(finalize, "sample of round 1 is not drawn")
    script.reveal_beacon()
    script.expect_rejection(finalize, "1 required audits pending")
    script.pass_all_audits()
    script.time_ms += 4 * ROUND_MS - 1
    script.expect_rejection(finalize, "can be challenged for 0.0 s")
    script.time_ms += 1
    script.apply(finalize)

    [final_round] = script.final_rounds
    assert [item.host_index for item in final_round.contributions] == [0, 1, 2, 3]
    assert final_round.lineage_reexecuted_count == 1
    assert script.state.rounds == {}


def test_rounds_become_final_in_order():
    script = LedgerScript(window_ms=0)
    script.run_rounds(2)
    script.pass_all_audits()
    script.expect_rejection(entries.Finalize(script.state.rounds[2].seal_index), "round 1 is not")


def test_retry_counts_once_and_sealed_set_is_fixed():
    script = LedgerScript()
    round_ = script.open_round()
    first, second = script.build_header(0), script.build_header(0, "fake")
    late = script.build_header(1)
    script.apply(entries.Accept((first, first, second)))
    script.seal_round()
    script.apply(entries.Accept((second, late)))

    assert [item.signed_header for item in round_.contributions.values()] == [first]
    assert judge_header(script.state, first.body) is Admission.ACCEPTED
    assert judge_header(script.state, second.body) is Admission.EQUIVOCATION
    assert judge_header(script.state, late.body) is Admission.ROUND_CLOSED


@pytest.mark.parametrize(
    ("round_number", "base_digest", "host_index", "executor_index", "expected"),
    [
        (2**53 - 1, None, 0, 0, Admission.ROUND_NOT_OPEN),
        (1, bytes(32), 0, 0, Admission.STALE_BASE),
        (1, None, 0, 1, Admission.NOT_ELIGIBLE),
        (1, None, 77, 1, Admission.NOT_ELIGIBLE),
        (1, None, AUDITORS[0], AUDITORS[0], Admission.NOT_ELIGIBLE),
        (1, None, 77, 77, Admission.NOT_ENROLLED),
    ],
)
def test_inadmissible_header_reserves_no_slot(
    round_number, base_digest, host_index, executor_index, expected
):
    script = LedgerScript()
    round_ = script.open_round()
    slot = Slot(round_number, base_digest or round_.base_digest, host_index)
    header = build_header(slot, executor_index)
    assert judge_header(script.state, header.body) is expected
    script.apply(entries.Accept((header,)))
    assert round_.contributions == {}


def test_sample_depends_on_neither_arrival_order_nor_update_bytes():
    def draw_sample(shuffle_seed, beacon_seed=0):
        script = LedgerScript(60, seed=beacon_seed)
        hosts = random.Random(shuffle_seed).sample(range(60), 60)
        script.run_rounds(hosts=hosts, fakes=hosts[-5:])
        return {
            audit.signed_header.body.slot.host_index
            for audit in script.state.audits.pending.values()
        }

    expected = draw_sample(0)
    assert len(expected) == 3
    assert all(draw_sample(shuffle_seed) == expected for shuffle_seed in range(1, 10))
    assert draw_sample(0, beacon_seed=1) != expected


def test_deadlines_keep_cadence_and_a_delayed_round_gets_its_full_length():
    script = LedgerScript()
    script.run_rounds()
    script.time_ms += 60
    assert script.open_round().deadline_ms == 2 * ROUND_MS
    script.accept_hosts()
    script.close_round()
    script.time_ms += 400
    assert script.open_round().deadline_ms == script.time_ms + ROUND_MS


def test_first_seal_needs_min_contributions():
    script = LedgerScript(min_contributions=2)
    seal = entries.Seal(script.open_round().open_index)
    script.accept_hosts([0])
    script.time_ms += 5 * ROUND_MS
    script.expect_rejection(seal, "1 of min_contributions=2")
    script.accept_hosts([1])
    script.apply(seal)


def test_seal_when_complete_waits_for_every_host():
    script = LedgerScript(seal_when_complete=True)
    seal = entries.Seal(script.open_round().open_index)
    script.accept_hosts([0, 1, 2])
    script.expect_rejection(seal, "takes updates")
    script.accept_hosts([3])
    script.apply(seal)


@pytest.mark.parametrize(
    ("backlog_bound", "round_count", "code"), [(8, 8, "backlog_bound"), (99, 16, "history_bound")]
)
def test_bounds_delay_new_rounds_but_not_rederivation(backlog_bound, round_count, code):
    script = LedgerScript(backlog_bound=backlog_bound)
    script.run_rounds(round_count)
    script.expect_rejection(entries.OpenRound(round_count + 1), "bound reached")
    script.convict_participant(0)
    script.run_rounds(round_count)
    assert find_open_blocker(script.state).code == code
    assert script.state.final_round == 0
    script.settle_rounds()
    assert find_open_blocker(script.state) is None


def test_challenged_sample_audit_stays_in_the_backlog_until_the_verdict():
    script = LedgerScript(host_count=1, backlog_bound=1)
    script.run_rounds()
    header = script.get_header(1, 0)
    script.apply(script.build_challenge(AUDITORS[0], header, "false"))
    script.expect_rejection(entries.OpenRound(2), "backlog bound reached")
    script.reexecute_header(header)
    assert find_open_blocker(script.state) is None


def test_invite_and_key_enroll_once():
    script = LedgerScript()
    script.expect_rejection(entries.Enroll(script.keyed_run.build_enrollment(0)), "redeemed")
    script.apply_order(orders.Revoke((9,)))
    script.expect_rejection(entries.Enroll(script.keyed_run.build_enrollment(9)), "revoked")


def test_revocation_bars_only_future_rounds():
    script = LedgerScript()
    script.open_round()
    script.apply_order(orders.Revoke((0,)))
    assert find_open_slots(script.state, 0)[1] == (0,)
    script.accept_hosts([0, 1])
    script.close_round()
    script.open_round()
    assert find_open_slots(script.state, 0)[1] == ()
    script.apply_order(orders.Reinstate((0,)))
    assert find_open_slots(script.state, 0)[1] == (0,)


def test_reinstatement_does_not_undo_a_conviction():
    script = LedgerScript()
    script.convict_participant(0)
    script.apply_order(orders.Reinstate((0,)))
    assert 0 not in script.state.active_hosts


def test_order_cannot_be_replayed():
    script = LedgerScript()
    script.apply_order(orders.Pause())
    script.expect_rejection(entries.OpenRound(1), "paused")
    script.apply_order(orders.Resume())
    script.expect_rejection(entries.ApplyOrder(script.state.orders[0]), "already applied")
    script.open_round()


def test_ended_run_completes_even_if_its_last_round_is_empty():
    script = LedgerScript()
    script.run_rounds()
    script.open_round()
    script.apply_order(orders.EndRun())
    script.close_round()
    script.expect_rejection(entries.OpenRound(3), "ends with round 2")
    script.settle_rounds()
    assert script.state.is_run_complete
