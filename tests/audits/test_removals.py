"""A removal waits for the referee's cases, also if its list of readers lacks their slots."""

import pytest
from msgspec.structs import replace

from roundledger.ledger.order_effects import needs_entry
from roundledger.ledger.state import RejectedCommandError
from roundledger.planning.audits import version2
from roundledger.protocol import entries
from roundledger.protocol.evidence import EquivocationProof
from roundledger.protocol.orders import ExcludeData, Order
from roundledger.protocol.signatures import Signed
from tests.audits.script import AuditScript
from tests.audits.test_revision import REVISION
from tests.ledger.script import SIGNATURE, build_header
from tests.ledger.test_takedowns import RANGES, REMOVAL


def assert_removal_waits(script, removal, settle_case):
    script.apply_order(ExcludeData(RANGES, 2))
    order = Signed(Order(2, removal), SIGNATURE)
    with pytest.raises(RejectedCommandError, match="the referee needs the data"):
        needs_entry(script.state, order)
    settle_case()
    assert needs_entry(script.state, order)


def test_removal_waits_for_a_dispute_about_an_abandoned_header(monkeypatch):
    """The leader of an earlier release finalized its round meanwhile."""
    monkeypatch.setattr(version2, "find_abandoned_dispute", lambda round_: None)
    script = AuditScript(3, 4)
    script.run_rounds(hosts=[0, 2], fakes=[0])
    script.run_rounds(hosts=[1, 2], fakes=[1])
    fake, auditor_index = script.get_header(2, 1), script.get_audit(2, 1).latest_auditor
    script.apply(script.build_challenge(auditor_index, fake))
    script.reexecute_header(script.get_header(1, 0))
    script.close_round()
    script.open_round()
    script.convict_participant(1)
    script.accept_hosts([2])
    script.close_round()
    script.settle_rounds()
    assert script.state.final_round == 2 and not script.final_rounds[1].struck
    assert_removal_waits(script, REMOVAL, lambda: script.reexecute_header(fake))


@pytest.mark.parametrize("removal", [REMOVAL, replace(REMOVAL, readers=())])
def test_removal_waits_for_the_trial_of_an_equivocation(removal):
    script = AuditScript(1, 1)
    script.apply(REVISION)
    script.run_rounds()
    first = script.get_header(1, 0)
    script.settle_rounds()
    proof = EquivocationProof(first, build_header(first.body.slot, 0, "b"))
    script.apply(entries.SuspectEquivocation(proof))
    assert_removal_waits(script, removal, lambda: script.apply(entries.RecordVariation(first)))
