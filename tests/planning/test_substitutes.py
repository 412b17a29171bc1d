"""Who gets the unfilled slots of a recomputed round, and when."""

import math

import pytest

from roundledger.ledger.duties import find_open_slots
from roundledger.protocol.entries import Accept, Appointment
from tests.ledger.script import AUDITORS, LedgerScript

OFFENDER, ABSENT = 0, 1
ROUND_MS = 90_000
# Of an executor that usually takes 1 s: 1.25 times that, a round trip and the spacing of entries.
TIMEOUT_MS = 1250 + 50 + 60


def reopen_round(durations_ms):
    """Host i took `durations_ms[i]` in two rounds, and now recomputes the second."""
    script = LedgerScript(len(durations_ms), round_ms=ROUND_MS, substitute_timeout_ms=ROUND_MS)
    for _ in range(2):
        opened_ms = script.open_round().opened_ms
        for duration_ms in sorted(set(durations_ms)):
            script.time_ms = opened_ms + duration_ms
            script.accept_hosts([i for i, item in enumerate(durations_ms) if item == duration_ms])
        script.close_round()
    script.convict_participant(OFFENDER)
    script.run_rounds()
    script.open_round()
    return script


def fill_slots(script, hosts, elapsed_ms):
    script.time_ms = script.state.open_round.opened_ms + elapsed_ms
    script.accept_hosts(hosts)


def test_idle_fast_host_takes_the_slowest_slot_and_no_slot_that_it_would_finish_later():
    script = reopen_round([1000, 60_000, 80_000, 1000, 1000, 1000, 1500])
    fill_slots(script, [3], 1000)
    assert script.appoint_substitutes(range(1, 7)) == (Appointment(2, 3),)
    fill_slots(script, [4, 5], 1000)
    assert [item.host_index for item in script.appoint_substitutes(range(1, 7))] == [1]


def test_host_times_out_soon_after_its_usual_duration():
    script = reopen_round([1000] * 4)
    fill_slots(script, [2, 3], 1000)
    assert script.appoint_substitutes([2]) == ()
    script.time_ms = script.substitutes.next_timeout_ms
    assert script.time_ms - script.state.open_round.opened_ms == TIMEOUT_MS
    assert script.appoint_substitutes([2]) == (Appointment(ABSENT, 2),)


def test_timeout_doubles_the_substitutes_and_nobody_loses_eligibility():
    script, idle_hosts = reopen_round([1000] * 18), range(2, 18)
    fill_slots(script, idle_hosts, 1000)
    counts = []
    for _ in range(5):
        counts.append(len(script.appoint_substitutes(idle_hosts, offline={ABSENT})))
        script.time_ms += TIMEOUT_MS - 1
        assert script.appoint_substitutes(idle_hosts, offline={ABSENT}) == ()
        script.time_ms += 1
    assert counts == [1, 1, 2, 4, 8]
    assert all(find_open_slots(script.state, index)[1] == (ABSENT,) for index in range(1, 18))


@pytest.mark.parametrize("silent_count", [6, 30])
def test_fast_silent_substitutes_cost_a_few_of_their_own_durations(silent_count):
    silent_hosts = range(2, 2 + silent_count)
    script = reopen_round([1000 if i in silent_hosts else 60_000 for i in range(100)])
    fill_slots(script, silent_hosts, 1000)
    fill_slots(script, range(silent_hosts.stop, 100), 60_000)
    start_ms = script.time_ms
    while all(
        item.substitute_index in silent_hosts
        for item in script.appoint_substitutes(range(2, 100), offline={ABSENT})
    ):
        script.time_ms += 100
    assert script.time_ms - start_ms <= TIMEOUT_MS * math.log2(silent_count)


def test_appointment_of_an_earlier_rollback_blocks_no_new_one():
    script = reopen_round([1000] * 5)
    fill_slots(script, [2], 1000)
    assert script.appoint_substitutes([2], offline={ABSENT}) == (Appointment(ABSENT, 2),)
    script.convict_participant(4)
    script.run_rounds()
    script.open_round()
    appointments = script.appoint_substitutes(AUDITORS, offline={ABSENT, 2})
    assert {item.host_index for item in appointments} == {ABSENT, 2}


def test_last_slots_are_hedged_before_their_timeout():
    script = reopen_round([1000] * 41)
    fill_slots(script, range(4, 41), 1000)
    assert script.appoint_substitutes(range(1, 41)) == ()
    fill_slots(script, [3], 1000)
    assert [item.host_index for item in script.appoint_substitutes(range(1, 41))] == [1, 2]
    assert script.appoint_substitutes(range(1, 41)) == ()


# The entries of 59 hosts are 118 ms apart.
@pytest.mark.parametrize(("filled_count", "expected_ms"), [(40, 1300 + 118), (10, 3 * ROUND_MS)])
def test_substitutes_wait_while_much_of_a_large_round_is_late(filled_count, expected_ms):
    script = reopen_round([1000] * 60)
    fill_slots(script, range(1, 1 + filled_count), 1000)
    script.time_ms = script.state.open_round.opened_ms + expected_ms - 1
    assert script.appoint_substitutes(range(60)) == ()
    script.time_ms += 1
    assert len(script.appoint_substitutes(range(60))) == min(filled_count, 59 - filled_count)


def test_second_slot_of_a_sampled_round_goes_to_a_substitute_only_as_the_last_resort():
    script = reopen_round([1000, 60_000, 60_000, 60_000, 1000, 30_000])
    fill_slots(script, [4], 1000)
    (first,) = script.appoint_substitutes([4])
    script.time_ms += 1000
    script.apply(Accept((script.build_header(first.host_index, executor_index=4),)))
    assert script.appoint_substitutes([4]) == ()
    fill_slots(script, [5], 30_000)
    appointments = script.appoint_substitutes([4, 5], offline={1, 2, 3})
    assert [item.substitute_index for item in appointments] == [5, 4]


@pytest.mark.parametrize(("seal_when_complete", "expected_ms"), [(False, 87_300), (True, 1000)])
def test_restarted_round_gets_substitutes_only_if_they_advance_its_seal(
    seal_when_complete, expected_ms
):
    policy = {"round_ms": ROUND_MS, "seal_when_complete": seal_when_complete}
    script = LedgerScript(4, **policy)
    for round_number in (1, 2):
        script.time_ms = script.open_round().opened_ms + 1000
        script.accept_hosts()
        if round_number == 1:
            script.close_round()
    script.convict_participant(OFFENDER)
    script.run_rounds()
    assert not script.open_round().has_roster
    fill_slots(script, [2, 3], 1000)
    while not (appointments := script.appoint_substitutes([2], offline={ABSENT})):
        script.time_ms += 100
    assert appointments == (Appointment(ABSENT, 2),)
    assert script.time_ms - script.state.open_round.opened_ms == expected_ms
