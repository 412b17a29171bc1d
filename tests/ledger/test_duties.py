import pytest

from roundledger.ledger.duties import find_round_to_complete
from roundledger.protocol.entries import FinalSlot
from tests.ledger.script import AUDITORS, ROUND_MS, LedgerScript


def is_verdict_deferred(script, header, final_slot=None):
    script.open_round()
    script.time_ms += ROUND_MS // 2
    script.apply(script.build_challenge(AUDITORS[0], header, final_slot=final_slot))
    return find_round_to_complete(script.state, *script.state.disputes) is not None


@pytest.mark.parametrize(("oldest_hosts", "expected"), [((0, 1), True), ((1, 2), False)])
def test_verdict_is_deferred_only_while_no_round_can_become_final(oldest_hosts, expected):
    script = LedgerScript()
    script.run_rounds(hosts=oldest_hosts)
    script.run_rounds(fakes=[0])
    assert is_verdict_deferred(script, script.get_header(2, 0)) == expected
    assert (script.get_finality_code() == "dispute") == expected


def test_advisory_is_not_deferred():
    script = LedgerScript()
    script.run_rounds(fakes=[0])
    header = script.get_header(1, 0)
    final_slot = FinalSlot(script.state.get_stripe_weights(header.body), ())
    script.settle_rounds()
    script.run_rounds()
    assert not is_verdict_deferred(script, header, final_slot)
