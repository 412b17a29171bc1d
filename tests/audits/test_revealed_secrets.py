"""No draw uses a beacon value that is public."""

import pytest

from roundledger.ledger.audits.dealer import Dealer
from tests.audits.script import AuditScript


def start_script():
    script = AuditScript(2, 3)
    script.run_rounds()
    return script


def reveal_first_secret(script):
    script.time_ms += script.state.policy.window_ms
    script.pass_all_audits()
    if (script.state.audits.revealed_round, script.state.final_round) != (1, 0):
        pytest.fail("round 1 is not between its reveal and its finality")
    return script.state.audits.beacon_value


def find_next_secret(script):
    """Return the value from which the next draw of round 1 would come."""
    values = []

    def compute_value(position):
        values.append(script.keyed_run.beacon.compute_value(position))
        return values[-1]

    Dealer(script.state, compute_value).compute_number("sample", script.get_contribution(1, 1))
    return values[0]


def test_round_that_a_challenge_holds_after_its_reveal_draws_from_another_secret():
    script = start_script()
    public_value = reveal_first_secret(script)
    script.apply(script.build_challenge(1000, script.get_header(1, 0), "false"))
    assert find_next_secret(script) != public_value


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no restored node knows the reveal")
def test_restored_ledger_draws_from_no_secret_that_the_lost_one_revealed():
    assert find_next_secret(start_script()) != reveal_first_secret(start_script())
