"""Proofs, rankings, the dashboard and successors count the same credit, without proved fakes."""

import pytest

from roundledger.ledger.certification import build_credit_notice, build_final_slot
from roundledger.ledger.credit_losses import list_reported_losses
from roundledger.protocol import entries
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.orders import Pardon
from roundledger.server.replica.admission.credit import build_inheritance
from tests.audits.script import AuditScript
from tests.audits.test_revision import reexecute_final_header
from tests.ledger.script import compute_result
from tests.ledger.test_related_runs import AUDITOR, RunScript
from tests.ledger.test_sign_up import hand_over
from tests.oracle.test_transition import compare_transitions

HOST, SUBSTITUTE, CHEATER = range(3)


def finalize_fake(executor_index):
    """Round 2 is recomputed, and becomes final with a fake in the slot of `HOST`."""
    script = AuditScript(3, 1)
    script.apply(entries.ActivateRevision(3))
    script.run_rounds(fakes=[CHEATER])
    first_fake = script.get_header(1, CHEATER)
    script.run_rounds()
    script.reexecute_header(first_fake)
    script.close_round()
    round_ = script.open_round()
    script.apply(
        entries.AppointSubstitutes(round_.open_index, (entries.Appointment(HOST, SUBSTITUTE),))
    )
    fake = script.build_header(HOST, "fake", executor_index)
    script.apply(entries.Accept((fake, script.build_header(SUBSTITUTE))))
    script.close_round()
    script.reexecute_header(next(iter(round_.struck.values())).signed_header)
    script.settle_rounds()
    assert script.state.final_round == 2
    return script, fake


@pytest.mark.parametrize("is_challenged", [False, True])
@pytest.mark.parametrize(
    ("executor_index", "expected_rounds"), [(HOST, [1, 2]), (SUBSTITUTE, [2, 2])]
)
def test_proved_fake_costs_only_its_executor_and_its_passer(
    executor_index, expected_rounds, is_challenged
):
    script, fake = finalize_fake(executor_index)
    state, [passer], (first, second) = script.state, script.auditors, script.final_rounds
    audited_steps = state.participants[passer].audits.audited_step_count
    final_slot = build_final_slot(state, first.commit, second.contributions[HOST])
    if is_challenged:
        script.enroll(9, is_host=False, is_auditor=True)
        script.apply(script.build_challenge(9, fake, final_slot=final_slot))
    verdict = Verdict(fake, (), compute_result(fake.body.slot))
    script.apply(entries.RecordVerdict(verdict, None if is_challenged else final_slot))
    script.apply_order(Pardon((executor_index, passer)))

    inherited = {key.participant_index: key.credit for key in build_inheritance(state).keys}
    for index, round_count in enumerate(expected_rounds):
        assert build_credit_notice(state, index).credited_round_count == round_count
        assert state.participants[index].credited_round_count == round_count
        assert inherited[index].round_count == round_count
    slot_steps = state.manifest.recipe.program.settings["local_steps"]
    for index, slot_count in (HOST, 1), (SUBSTITUTE, 2):
        assert inherited[index].executed_step_count == slot_count * slot_steps
    assert inherited[passer].audited_step_count == audited_steps - slot_steps > 0
    compare_transitions(script.keyed_run.run.signed_manifest, script.encoded_entries)


def get_credits(script):
    keys = build_inheritance(script.state).keys
    return {key.participant_index: key.credit for key in keys}


def prove_final_fake(script, fake):
    """The passer's pardon lets the script go on."""
    reexecute_final_header(script, fake)
    script.apply_order(Pardon((HOST, AUDITOR)))


@pytest.mark.parametrize("is_proved_before", [False, True])
@pytest.mark.parametrize("is_closing", [False, True])
def test_fake_of_an_ancestor_costs_its_credit_once_in_each_successor(is_proved_before, is_closing):
    parent = RunScript()
    parent.apply(entries.ActivateRevision(3))
    parent.finalize_round()
    fake = parent.finalize_round(fakes=[HOST])
    earned = get_credits(parent)
    if is_proved_before:
        prove_final_fake(parent, fake)
    successor = hand_over(parent)
    successor.finalize_round()
    if not is_proved_before:
        reexecute_final_header(parent, fake)
    expected = get_credits(parent)
    assert [index for index in earned if earned[index] != expected[index]] == [HOST, AUDITOR]

    if is_closing:
        successor.apply(parent.build_closing(credit_losses=list_reported_losses(parent.state)))
    else:
        successor.apply(report := parent.build_report(2))
        successor.expect_rejection(report, "already holds")
    inherited = successor.state.registry.ancestor_keys
    assert {index: key.credit for index, key in inherited.items()} == expected
    assert build_inheritance(successor.state).deducted_slots == (fake.body.slot,)
    compare_transitions(successor.keyed_run.run.signed_manifest, successor.encoded_entries)
