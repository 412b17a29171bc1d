import copy

import pytest

from roundledger.ledger import losses
from roundledger.ledger.state import RejectedCommandError
from roundledger.protocol.entries import ApplyOrder, RecordLateLoss
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.orders import AmendSchedule, Order
from roundledger.protocol.schedule import Schedule
from roundledger.protocol.signatures import Signed
from tests.ledger.script import SIGNATURE, LedgerScript
from tests.support.runs import build_test_run


def record_loss(script, command):
    """The script drives version 1 audits, so only this entry sees a version 2 manifest."""
    state = copy.copy(script.state)
    state.manifest = build_test_run(PolicyV2()).run.manifest
    losses.record_late_loss(state, command)
    script.state.late_losses = state.late_losses


def test_the_loss_of_a_rolled_back_commit_is_rejected_before_and_after_finality():
    script = LedgerScript()
    script.run_rounds(fakes=[0])
    command = RecordLateLoss(1, script.state.head_commit.seal_index, 5)
    script.convict_participant(0)
    with pytest.raises(RejectedCommandError, match="seal_index"):
        record_loss(script, command)
    script.run_rounds()
    script.settle_rounds()
    assert script.state.final_round == 1
    with pytest.raises(RejectedCommandError, match="was rolled back"):
        record_loss(script, command)


def test_the_state_thins_its_losses_and_keeps_the_newest(monkeypatch):
    monkeypatch.setattr(losses, "MAX_LATE_LOSSES", 2)
    script = LedgerScript()
    script.run_rounds(3)
    script.settle_rounds()
    for number, final_round in enumerate(script.final_rounds, 1):
        record_loss(script, RecordLateLoss(number, final_round.commit.seal_index, 10 - number))
    assert script.state.late_losses == {1: 9, 3: 7}


def test_a_version_1_run_takes_neither_late_losses_nor_schedules():
    script = LedgerScript()
    order = ApplyOrder(Signed(Order(1, AmendSchedule(Schedule())), SIGNATURE))
    for command in (RecordLateLoss(1, 1, 5), order):
        script.expect_rejection(command, "version 1")
