"""The ledger assigns the index of an invite that has an id."""

import pytest

from roundledger.ledger.order_effects import needs_entry
from roundledger.ledger.state import RejectedCommandError
from roundledger.protocol.entries import ApplyOrder, Enroll
from roundledger.protocol.orders import (
    InviteSelection,
    Order,
    Reinstate,
    ReinstateInvites,
    Revoke,
    RevokeInvites,
)
from roundledger.protocol.signatures import Signed
from tests.ledger.script import SIGNATURE, LedgerScript


@pytest.fixture
def script():
    return LedgerScript(host_count=0, auditors=())


def redeem_invite(script, number, min_index=0):
    enrollment = script.keyed_run.build_id_enrollment(number, min_index)
    script.apply(Enroll(enrollment))
    return script.state.invite_indexes[enrollment.invite.body.invite_id]


def select_invite(script, number):
    invite = script.keyed_run.build_id_enrollment(number).invite.body
    return InviteSelection(invite_ids=(invite.invite_id,))


def test_indexes_follow_the_order_of_enrollment(script):
    assert [redeem_invite(script, number) for number in (70, 3, 12)] == [0, 1, 2]
    other_key = script.keyed_run.build_id_enrollment(3, key_label="other")
    script.expect_rejection(Enroll(other_key), "already redeemed")


def test_invites_that_name_their_index_keep_it(script):
    script.apply_order(Revoke((4,)))
    assert [redeem_invite(script, number, min_index=3) for number in (1, 2)] == [3, 5]
    script.enroll(1)
    script.enroll(9)
    assert redeem_invite(script, 3) == 10


def test_revocation_by_id_bars_only_that_invite(script):
    script.apply_order(RevokeInvites(select_invite(script, 1)))
    assert redeem_invite(script, 2) == 0
    script.expect_rejection(Enroll(script.keyed_run.build_id_enrollment(1)), "is revoked")
    script.apply_order(ReinstateInvites(select_invite(script, 1)))
    assert redeem_invite(script, 1) == 1

    script.apply_order(RevokeInvites(select_invite(script, 1)))
    assert script.state.active_hosts == {0}
    script.apply_order(Reinstate((1,)))
    assert script.state.active_hosts == {0, 1}
    with pytest.raises(RejectedCommandError, match="has been undone"):
        needs_entry(script.state, script.state.orders[-2])


def test_revocation_of_an_unassigned_index_is_rejected(script):
    selection = InviteSelection(min_assigned_index=2, participant_indexes=(1, 2))
    order = ApplyOrder(Signed(Order(1, RevokeInvites(selection)), SIGNATURE))
    script.expect_rejection(order, "participant 2 has not enrolled")
    redeem_invite(script, 1, min_index=2)
    script.apply(order)
    assert set(script.state.revocations) == {1, 2}
