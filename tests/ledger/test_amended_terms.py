"""No order lowers what an opened round requires."""

from itertools import product

import pytest
from msgspec.structs import replace

from roundledger.ledger.order_effects import check_new_order
from roundledger.ledger.state import LedgerState, RejectedCommandError
from roundledger.protocol.manifest import Coverage
from roundledger.protocol.orders import AmendAuditPolicy, AmendTiming, Order
from roundledger.protocol.signatures import Signed
from tests.audits.test_presumptions import list_violations
from tests.audits.test_probation import create_script
from tests.ledger.script import SIGNATURE, LedgerScript
from tests.oracle.test_transition import compare_transitions

WINDOWS_MS = (1_000, 4_000)


def amend_window(script, window_ms):
    timing = AmendTiming(*(getattr(script.state.policy, i) for i in AmendTiming.__struct_fields__))
    script.apply_order(replace(timing, window_ms=window_ms))


def measure_window_ms(script, windows_ms):
    """Amend the window before round 1 opens, before it commits, and after that."""
    amend_window(script, windows_ms[0])
    script.open_round()
    script.accept_hosts()
    amend_window(script, windows_ms[1])
    script.close_round()
    committed_ms = script.time_ms
    amend_window(script, windows_ms[2])
    script.answer_audits()
    while not script.state.final_round:
        script.advance_time(250)
        script.finalize_ready_rounds()
    return script.time_ms - committed_ms


@pytest.mark.parametrize("windows_ms", list(product(WINDOWS_MS, repeat=3)))
def test_round_has_the_longest_window_of_its_opening_its_commit_and_the_present(windows_ms):
    script = create_script()
    assert measure_window_ms(script, windows_ms) == max(windows_ms)
    assert not list_violations(script, None)
    compare_transitions(script.keyed_run.run.signed_manifest, script.encoded_entries)


def test_revision_2_applies_the_present_window():
    script = create_script(revision=2)
    assert measure_window_ms(script, (4_000, 4_000, 1_000)) == 1_000
    assert not list_violations(script, None)


def test_shorter_window_applies_to_the_next_round():
    script = create_script()
    measure_window_ms(script, (4_000, 4_000, 1_000))
    script.run_rounds()
    script.settle_rounds()
    assert script.state.final_round == 2


def test_checker_notices_a_shortened_window(monkeypatch):
    monkeypatch.setattr(LedgerState, "get_window_ms", lambda state, _: state.policy.window_ms)
    script = create_script()
    measure_window_ms(script, (4_000, 1_000, 1_000))
    assert "of its window elapsed" in list_violations(script, None)


@pytest.mark.parametrize(
    ("name", "strong_value", "weak_value"),
    [
        ("sample_ppm", 1_000_000, 50_000),
        ("repeat_ppm", 100_000, 0),
        ("screen_count", 1, 0),
        ("coverage", Coverage.LATEST, Coverage.NONE),
        ("coverage_rounds", 1, 6),
    ],
)
def test_version_1_takes_a_weaker_audit_policy_only_without_non_final_rounds(
    name, strong_value, weak_value
):
    def check_amendment(script, value):
        action = AmendAuditPolicy(replace(script.state.audits.policy, **{name: value}))
        check_new_order(script.state, Signed(Order(1, action), SIGNATURE))

    strong, weak = (LedgerScript(audit={name: value}) for value in (strong_value, weak_value))
    for script in (strong, weak):
        script.run_rounds()
    check_amendment(weak, strong_value)
    with pytest.raises(RejectedCommandError, match=f"{name}.*round 1 is not final"):
        check_amendment(strong, weak_value)
    strong.settle_rounds()
    check_amendment(strong, weak_value)
