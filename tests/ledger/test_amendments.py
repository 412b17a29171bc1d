"""Rounds sealed under different audit policies are non-final at the same time."""

from msgspec.structs import replace

from roundledger.ledger.planning import needs_beacon
from roundledger.protocol.manifest import Coverage
from roundledger.protocol.orders import AmendAuditPolicy
from tests.ledger.script import LedgerScript


def test_one_reveal_suffices_after_an_amendment_shortens_the_blocks():
    script = LedgerScript(20, audit={"coverage": Coverage.BLOCK, "coverage_rounds": 5})
    script.run_rounds()
    script.apply_order(AmendAuditPolicy(replace(script.state.audit_policy, coverage_rounds=1)))
    script.run_rounds()
    assert script.state.beacon_position == 2
    assert not needs_beacon(script.state, script.time_ms)
