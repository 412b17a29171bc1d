"""Amendments of the audit policy and of the beacon, while rounds are not final."""

from msgspec.structs import replace

from roundledger.planning.audits.version1 import needs_beacon
from roundledger.protocol.entries import ApplyOrder
from roundledger.protocol.manifest import Coverage
from roundledger.protocol.orders import AmendAuditPolicy, EndRun, Order, ReplaceBeacon, Resume
from roundledger.protocol.signatures import Signed
from tests.ledger.script import SIGNATURE, LedgerScript


def test_one_reveal_suffices_after_an_amendment_shortens_the_blocks():
    script = LedgerScript(20, audit={"coverage": Coverage.BLOCK, "coverage_rounds": 5})
    script.run_rounds()
    script.apply_order(AmendAuditPolicy(replace(script.state.audits.policy, coverage_rounds=1)))
    script.run_rounds()
    assert script.state.audits.beacon_position == 2
    assert not needs_beacon(script.state, script.time_ms)


def test_order_that_is_signed_again_does_not_rewind_the_beacon():
    script = LedgerScript()
    script.apply_order(ReplaceBeacon(bytes(32)))
    for commitment in (bytes(32), script.state.manifest.beacon_commitment):
        order = Signed(Order(2, ReplaceBeacon(commitment)), SIGNATURE)
        script.expect_rejection(ApplyOrder(order), "already used")


def test_resume_after_the_end_is_rejected():
    script = LedgerScript()
    script.run_rounds()
    script.apply_order(EndRun())
    script.expect_rejection(ApplyOrder(Signed(Order(2, Resume()), SIGNATURE)), "cannot be resumed")
