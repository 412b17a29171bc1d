"""The first seal of a round with far fewer contributions than the one before."""

import pytest

from roundledger.ledger.duties import list_struck_checks
from roundledger.planning.low_participation import (
    MAX_RETURN_COUNT,
    MAX_STALE_PRESENCE_MS,
    LowParticipationDelay,
)
from roundledger.protocol.api.participation import Presence
from roundledger.protocol.entries import RecordVariation, Seal
from roundledger.protocol.orders import EndRun, Pardon, Revoke
from roundledger.server.replica.presence import pack_presence
from tests.audits.script import AuditScript
from tests.ledger.script import LedgerScript
from tests.replica.test_planner import STEP_MS, ScriptedLeader

HOST_COUNT = 10
ROUND_MS = 4000


def create_leader():
    script = LedgerScript(HOST_COUNT, round_ms=ROUND_MS)
    script.run_rounds()
    script.open_round()
    return ScriptedLeader(script)


def wait_for_seal(leader, live_hosts, timeout_ms):
    """Return the time until the seal, or None."""
    for elapsed_ms in range(STEP_MS, timeout_ms + 1, STEP_MS):
        leader.planner.add_presences(
            [pack_presence(Presence(i, 0, True)) for i in live_hosts], leader.now_ms
        )
        if Seal in leader.advance_time(STEP_MS):
            return elapsed_ms
    return None


def test_overdue_round_gets_a_full_length_after_hosts_return():
    leader = create_leader()
    assert wait_for_seal(leader, [], 15_000) is None
    leader.script.accept_hosts([0])
    assert wait_for_seal(leader, range(HOST_COUNT), ROUND_MS // 2) is None
    assert leader.planner.round_blocker.code == "thin_round"
    leader.script.accept_hosts(range(1, HOST_COUNT - 1))
    assert wait_for_seal(leader, range(HOST_COUNT), ROUND_MS) == ROUND_MS // 2


def test_update_from_before_an_outage_does_not_seal_the_round():
    leader = create_leader()
    leader.script.accept_hosts([0])
    assert wait_for_seal(leader, [], 15_000) is None
    leader.script.accept_hosts(range(1, HOST_COUNT))
    assert wait_for_seal(leader, range(HOST_COUNT), ROUND_MS) == STEP_MS


def test_open_polls_of_hosts_that_are_cut_off_do_not_start_the_wait():
    leader = create_leader()
    leader.script.accept_hosts([0])
    assert wait_for_seal(leader, range(HOST_COUNT), 15_000) is None
    leader.script.accept_hosts(range(1, HOST_COUNT - 1))
    assert wait_for_seal(leader, range(HOST_COUNT), ROUND_MS) == ROUND_MS


def test_hosts_that_stay_online_without_contributing_delay_the_seal_for_a_bounded_time():
    leader = create_leader()
    leader.script.accept_hosts([0])
    assert wait_for_seal(leader, range(HOST_COUNT), MAX_STALE_PRESENCE_MS + 2 * ROUND_MS)


def test_overdue_round_after_a_thin_one_does_not_seal_on_the_first_arrival():
    script = create_leader().script
    script.accept_hosts([0])
    script.seal_round()
    script.apply(script.build_commit())
    script.open_round()
    leader = ScriptedLeader(script)
    assert wait_for_seal(leader, [], 15_000) is None
    script.accept_hosts([0])
    assert wait_for_seal(leader, [0], ROUND_MS // 2) is None


def test_fleet_that_shrank_loses_one_round_length_once():
    leader = create_leader()
    leader.script.accept_hosts([0])
    assert abs(wait_for_seal(leader, [0], 3 * ROUND_MS) - 2 * ROUND_MS) <= 2 * STEP_MS
    leader.script.apply(leader.script.build_commit())
    leader.script.open_round()
    leader.script.accept_hosts([0])
    assert wait_for_seal(leader, [0], 3 * ROUND_MS) == ROUND_MS


def test_key_that_keeps_returning_delays_the_seal_for_a_bounded_time():
    script = create_leader().script
    script.accept_hosts([0])
    guard, round_ = LowParticipationDelay(script.state, 40), script.state.open_round
    blockers = [
        guard.find_seal_blocker(
            round_, round_.deadline_ms + step * ROUND_MS // 4, lambda step=step: 1 + step % 2
        )
        for step in range(2 * MAX_RETURN_COUNT + 5)
    ]
    assert all(blockers[: 2 * MAX_RETURN_COUNT]) and blockers[-1] is None


@pytest.mark.parametrize("is_varying", [False, True], ids=["pardoned", "varying"])
def test_round_does_not_wait_for_hosts_that_can_no_longer_fill_their_slots(is_varying):
    script = AuditScript(2, 1)
    script.run_rounds()
    script.settle_rounds()
    script.open_round()
    script.accept_hosts(fakes=[0, 1])
    for header in [script.get_header(2, index) for index in (0, 1)]:
        script.apply(RecordVariation(header)) if is_varying else script.reexecute_header(header)
    leader = ScriptedLeader(script)
    if not is_varying:
        for check in list_struck_checks(script.state):
            script.reexecute_header(check.header)
        script.apply_order(Pardon((0, 1)))
    while not script.state.rounds[2].is_sealed:
        assert wait_for_seal(leader, range(2), 2 * ROUND_MS)


def is_seal_delayed(guard, round_, delay_ms=0, live_count=1):
    return bool(guard.find_seal_blocker(round_, round_.deadline_ms + delay_ms, lambda: live_count))


@pytest.mark.parametrize("cause", ["roster", "end", "minimum share", "growth"])
def test_round_that_is_not_thin_or_can_gain_nothing_seals_at_its_deadline(cause):
    script = create_leader().script
    round_ = script.state.open_round
    script.accept_hosts(range(1 if cause in ("roster", "end") else 4))
    if cause == "roster":
        script.seal_round()
    elif cause == "end":
        script.apply_order(EndRun())
    elif cause == "growth":
        script.enroll(HOST_COUNT)
    assert not is_seal_delayed(LowParticipationDelay(script.state, 40), round_)


def test_wait_starts_at_the_first_update_and_ends_at_the_usual_count():
    script = create_leader().script
    guard, round_ = LowParticipationDelay(script.state, 40), script.state.open_round
    script.enroll(HOST_COUNT)
    for delay_ms in (0, MAX_STALE_PRESENCE_MS):
        assert is_seal_delayed(guard, round_, delay_ms)
    script.accept_hosts(range(HOST_COUNT))
    assert not is_seal_delayed(guard, round_, MAX_STALE_PRESENCE_MS)


def test_wait_ends_once_all_active_hosts_delivered_and_does_not_reach_the_next_round():
    script = create_leader().script
    guard, round_ = LowParticipationDelay(script.state, 40), script.state.open_round
    assert is_seal_delayed(guard, round_)
    script.apply_order(Revoke((0,)))
    script.accept_hosts()
    assert not is_seal_delayed(guard, round_)
    script.close_round()
    round_ = script.open_round()
    script.accept_hosts(range(1, 6))
    assert not is_seal_delayed(guard, round_, live_count=5)


def test_plans_during_an_outage_do_not_use_up_the_extensions():
    script = create_leader().script
    script.accept_hosts([0])
    guard, round_ = LowParticipationDelay(script.state, 40), script.state.open_round
    for _ in range(MAX_RETURN_COUNT):
        assert is_seal_delayed(guard, round_, live_count=0)
    for delay_ms, live_count in ((0, 2), (1, 3), (2 * ROUND_MS, 4)):
        assert is_seal_delayed(guard, round_, MAX_STALE_PRESENCE_MS + delay_ms, live_count)


def test_round_with_the_usual_contributions_needs_no_count_of_live_hosts():
    script = create_leader().script
    script.accept_hosts(range(HOST_COUNT - 1))
    delay, round_ = LowParticipationDelay(script.state, 50), script.state.open_round
    assert not delay.find_seal_blocker(round_, round_.deadline_ms, lambda: pytest.fail("counted"))
