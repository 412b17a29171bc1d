"""Which orders the ledger takes, and when the retry of one may report success."""

import pytest

from roundledger.ledger.order_effects import find_handover, needs_entry
from roundledger.ledger.state import RejectedCommandError
from roundledger.protocol import orders
from roundledger.protocol.entries import ApplyOrder
from roundledger.protocol.schedule import Schedule
from roundledger.protocol.signatures import Signed
from tests.audits.script import AuditScript
from tests.ledger.script import SIGNATURE, LedgerScript

FIRST_KEY, SECOND_KEY = bytes(32), b"\1" * 32
TIMING = orders.AmendTiming(500, 1, 1, 1, 1)
ADD_REFEREE = orders.AddReferee(1, "", "", "")
REPLACE_KEY = orders.ReplaceReplicaKey(0, FIRST_KEY)


def build_order(sequence_number, action):
    return Signed(orders.Order(sequence_number, action), SIGNATURE)


@pytest.mark.parametrize(
    ("action", "compatible", "contrary"),
    [
        (orders.Revoke((0,)), orders.Reinstate((1,)), orders.Reinstate((0,))),
        (orders.Pause(), orders.Pause(), orders.Resume()),
        (orders.Resume(), TIMING, orders.EndRun()),
        (
            REPLACE_KEY,
            orders.ReplaceReplicaKey(1, b"\2" * 32),
            orders.ReplaceReplicaKey(0, SECOND_KEY),
        ),
        (ADD_REFEREE, orders.RemoveReferee(2), orders.RemoveReferee(1)),
        (TIMING, TIMING, orders.AmendTiming(600, 1, 1, 1, 1)),
        (TIMING, orders.Pause(), orders.AmendTiming(600, 1, 1, 1, 1)),
    ],
)
def test_retry_succeeds_until_a_later_order_undoes_it(action, compatible, contrary):
    script, order = AuditScript(2, 0), build_order(1, action)
    assert needs_entry(script.state, order)
    script.apply_order(action)
    script.apply_order(compatible)
    assert not needs_entry(script.state, order)
    script.apply_order(contrary)
    with pytest.raises(RejectedCommandError, match="has been undone"):
        needs_entry(script.state, order)


def test_order_fails_if_the_ledger_itself_prevents_its_effect():
    script = AuditScript(2, 0)
    script.convict_participant(0)
    script.apply_order(orders.Pardon((0,)))
    script.apply_order(orders.Resume())
    assert not any(needs_entry(script.state, order) for order in script.state.orders)
    script.run_rounds(fakes=[0])
    script.reexecute_header(script.get_header(1, 0))
    script.state.is_paused = True  # As after a divergence.
    reinstatement, stale = build_order(3, orders.Reinstate((0,))), build_order(2, orders.Pause())
    for order in (*script.state.orders, reinstatement, stale):
        with pytest.raises(RejectedCommandError):
            needs_entry(script.state, order)


def test_replica_key_must_be_new_and_version_1_timing_is_fixed():
    script = LedgerScript()
    for action, text in [
        (orders.ReplaceReplicaKey(3, FIRST_KEY), "no replica_index=3"),
        (orders.ReplaceReplicaKey(0, script.state.nodes.replica_keys[1]), "already a replica key"),
        (TIMING, "is fixed"),
    ]:
        script.expect_rejection(ApplyOrder(build_order(1, action)), text)


def test_amendments_apply_after_a_handover_and_never_to_an_opened_round():
    script, handover = AuditScript(2, 0), orders.HandOver((), system_roots=False)
    script.open_round()
    schedules = (orders.AmendSchedule(Schedule(first_step)) for first_step in (1, 9))
    for action in (handover, TIMING, *schedules):
        script.apply_order(action)
    assert [item.first_step for item in script.state.amended_schedules] == [2, 9]
    assert (script.state.policy.round_ms, find_handover(script.state)) == (500, handover)
