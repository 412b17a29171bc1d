"""A challenger that wins by a fraud proof is checked by a second auditor, or by the referee."""

import pytest

from roundledger.ledger.audits.duties import list_referee_audits
from roundledger.protocol import entries
from roundledger.protocol.history import Offence
from roundledger.protocol.orders import Revoke
from tests.ledger.script import AUDITORS, LedgerScript
from tests.ledger.test_audits import get_offences

CHALLENGER = AUDITORS[0]


def build_challenged_script(variant):
    """Return a ledger in which `CHALLENGER` disputes a fake that nothing selected for an audit."""
    script = LedgerScript(40, window_ms=0)
    script.run_rounds(2, fakes=range(40))
    contributions = script.state.rounds[2].contributions.values()
    header = next(item.signed_header for item in contributions if item.audits.reason is None)
    script.apply(script.build_challenge(CHALLENGER, header, variant))
    return script, header


def win_challenge(variant):
    """Return the ledger, re-derived and final up to the challenged round, and its one audit."""
    script, header = build_challenged_script(variant)
    script.apply(script.build_proved_verdict(header))
    script.run_rounds(2)
    script.assign_audits()
    for audit in list(script.state.audits.pending.values()):
        if audit.signed_header != header:
            script.pass_audit(audit)
    script.finalize_ready_rounds()
    assert (script.state.final_round, script.get_finality_code()) == (1, "audits")
    [audit] = script.state.audits.pending.values()
    return script, audit


def build_confirmation(script, auditor_index, audit, variant="honest"):
    command = script.build_challenge(auditor_index, audit.signed_header, variant)
    return entries.ConfirmChallenge(command.challenge)


def list_convicted_auditors(script):
    return {index: offence for index, offence in get_offences(script).items() if index in AUDITORS}


def test_only_the_assigned_auditor_confirms_and_only_with_the_same_result():
    script, audit = win_challenge("honest")
    [assignee] = audit.assignees
    for auditor_index in set(AUDITORS) - {assignee}:
        script.expect_rejection(build_confirmation(script, auditor_index, audit), "has no audit")
    script.expect_rejection(build_confirmation(script, assignee, audit, "false"), "has no audit")
    script.apply(build_confirmation(script, assignee, audit))
    assert assignee != CHALLENGER
    assert (script.get_finality_code(), list_convicted_auditors(script)) == (None, {})


@pytest.mark.parametrize("variants", [("false", "honest"), ("honest", "false"), ("false", "other")])
def test_other_result_convicts_whoever_is_wrong_even_after_the_round_is_final(variants):
    script, audit = win_challenge(variants[0])
    auditors = (CHALLENGER, audit.assignees[-1])
    script.apply(script.build_challenge(auditors[1], audit.signed_header, variants[1]))
    script.finalize_ready_rounds()
    assert script.state.final_round == 2
    script.expect_rejection(script.build_proved_verdict(audit.signed_header), "re-execution")
    script.reexecute_header(audit.signed_header)
    assert list_convicted_auditors(script) == {
        index: Offence.FALSE_CHALLENGE
        for index, variant in zip(auditors, variants, strict=True)
        if variant != "honest"
    }
    assert script.state.advisories == []


def test_pass_of_the_convicted_header_goes_to_the_referee():
    script, audit = win_challenge("false")
    passer = audit.assignees[-1]
    script.pass_audit(audit)
    script.assign_audits()
    assert not any(item.assignees for item in script.state.audits.pending.values())
    [task] = list_referee_audits(script.state)
    script.reexecute_header(task.header)
    assert list_convicted_auditors(script) == {
        CHALLENGER: Offence.FALSE_CHALLENGE,
        passer: Offence.FALSE_PASS,
    }


def test_referee_checks_a_challenger_that_is_the_only_live_auditor():
    script, audit = win_challenge("false")
    script.assign_audits([CHALLENGER])
    [task] = list_referee_audits(script.state)
    assert task.header == audit.signed_header
    script.reexecute_header(task.header)
    assert list_convicted_auditors(script) == {CHALLENGER: Offence.FALSE_CHALLENGE}


def test_header_that_a_rollback_dropped_needs_a_reexecution():
    script, header = build_challenged_script("false")
    script.convict_participant(header.body.executor_index)
    script.expect_rejection(script.build_proved_verdict(header), "re-execution")


def test_revoked_assignee_cannot_confirm():
    script, audit = win_challenge("honest")
    [assignee] = audit.assignees
    script.apply_order(Revoke((assignee,)))
    script.expect_rejection(build_confirmation(script, assignee, audit), "has no audit")
