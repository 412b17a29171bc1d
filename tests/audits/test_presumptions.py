"""What a presumption leaves to the referee, and that the history checker notices a wrong one."""

import math

import pytest

from roundledger.harness.checker.inputs import GroundTruth
from roundledger.harness.checker.interpreter import LedgerInterpreter
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import ViolationLog
from roundledger.harness.decisions import derive_decisions
from roundledger.ledger import disputes, presumptions, transition
from roundledger.ledger.audits.presumed_passes import RETAINED_ROUND_COUNT
from roundledger.ledger.duties import list_struck_checks
from roundledger.ledger.retirement import check_retirement
from roundledger.ledger.state import RejectedCommandError
from roundledger.protocol import entries
from roundledger.protocol.history import Finding, Offence
from roundledger.protocol.orders import EndRun, Retire
from roundledger.server.referee.cases import list_cases
from tests.audits.test_probation import FAULTY, create_script


def run_incident(is_game_won=False):
    """Return a script whose faulty key is convicted after round 2, and its fake of round 1."""
    script = create_script()
    script.run_rounds(fakes=[FAULTY])
    script.run_rounds()
    fake = script.get_contribution(1, FAULTY)
    if is_game_won:
        script.apply(script.build_challenge(1, fake.signed_header))
        script.apply(script.build_proved_verdict(fake.signed_header))
    else:
        script.answer_audits()
        script.convict_participant(FAULTY)
    return script, fake


def presume_fakes(script, contribution_ids=None):
    struck_ids = [key for round_ in script.state.rounds.values() for key in round_.struck]
    selection = entries.StruckSelection(contribution_ids=tuple(contribution_ids or struck_ids))
    script.apply(entries.PresumeFakes(selection))


def finish_rounds(script):
    while script.state.head_round < 2:
        if not script.state.current_round:
            script.open_round()
            script.accept_hosts()
        round_ = script.state.current_round
        script.apply(entries.Seal(round_.open_index))
        script.apply(script.build_commit())
    script.settle_rounds()


def list_violations(script, fake_header, execution_ms=math.inf):
    run, log = script.keyed_run.run, ViolationLog()
    truth = GroundTruth(set(), {fake_header}.__contains__, lambda: execution_ms)
    interpreter = LedgerInterpreter(Timeline(run), truth, log)
    for entry, decision in derive_decisions(run, script.encoded_entries):
        interpreter.apply_entry(entry, decision)
    return "\n".join(map(str, log.violations))


def test_referee_still_convicts_the_passer_of_a_presumed_fake():
    script, fake = run_incident()
    [passer] = fake.audits.auditor_indexes
    presume_fakes(script)
    assert fake.finding is Finding.PRESUMED_FALSE and not list_struck_checks(script.state)
    assert fake.signed_header in [case.header for case in list_cases(script.state)]
    script.reexecute_header(fake.signed_header)
    assert script.state.convictions[passer].offence is Offence.FALSE_PASS


def test_passer_of_a_presumed_fake_is_convicted_after_its_round_is_final():
    script, fake = run_incident()
    [passer], header = fake.audits.auditor_indexes, fake.signed_header
    presume_fakes(script)
    finish_rounds(script)
    assert script.state.final_round == 2
    assert header in [case.header for case in list_cases(script.state)]
    script.reexecute_header(header)
    assert script.state.convictions[passer].offence is Offence.FALSE_PASS
    assert not script.state.advisories and not list_violations(script, header.body)
    assert header not in [case.header for case in list_cases(script.state)]


def test_checker_demands_the_conviction_of_that_passer(monkeypatch):
    script, fake = run_incident()
    header = fake.signed_header
    monkeypatch.setattr(disputes, "_list_passing_auditors", lambda *arguments: ())
    presume_fakes(script)
    finish_rounds(script)
    script.reexecute_header(header)
    assert "did not convict participant" in list_violations(script, header.body)


@pytest.mark.parametrize("has_referee", [True, False])
def test_retirement_waits_until_presumed_passes_are_judged_or_have_expired(has_referee):
    script = create_script()
    script.run_rounds(2)
    script.answer_audits()
    script.convict_participant(FAULTY)
    presume_fakes(script)
    finish_rounds(script)
    script.apply_order(EndRun())
    with pytest.raises(RejectedCommandError, match="recheck is open"):
        check_retirement(script.state)
    if has_referee:
        for case in list_cases(script.state):
            script.reexecute_header(case.header)
    else:
        script.time_ms += RETAINED_ROUND_COUNT * script.state.policy.round_ms
    script.apply_order(Retire())
    assert script.state.is_retired and not list_cases(script.state)


@pytest.mark.parametrize("is_game_won", [False, True])
def test_only_the_header_of_a_won_game_holds_its_round_after_a_presumption(is_game_won):
    script, fake = run_incident(is_game_won)
    fake_header = fake.header
    presume_fakes(script)
    assert [taint.first_round for taint in script.state.taints] == [2]
    finish_rounds(script)
    assert script.state.final_round == (0 if is_game_won else 2)
    assert "clean-lineage" not in list_violations(script, fake_header)


def settle_all_struck_work(state, command):
    struck = [item for round_ in state.rounds.values() for item in round_.struck.values()]
    for item in struck:
        item.finding = Finding.PRESUMED_FALSE
    presumptions.rederive_rounds(state, [], struck)


def test_checker_exempts_no_struck_slot_that_the_entry_does_not_name(monkeypatch):
    monkeypatch.setattr(transition, "presume_fakes", settle_all_struck_work)
    script, fake = run_incident()
    fake_header, honest_id = fake.header, script.get_contribution(1, 1).contribution_id
    presume_fakes(script, [fake.contribution_id, honest_id])
    finish_rounds(script)
    assert script.state.final_round == 2
    violations = list_violations(script, fake_header)
    assert "round 2 became final" in violations and "no referee checked the struck" in violations


def test_checker_demands_the_check_of_a_winner_after_a_presumption(monkeypatch):
    monkeypatch.setattr(transition, "presume_fakes", settle_all_struck_work)
    script, fake = run_incident(is_game_won=True)
    fake_header = fake.header
    presume_fakes(script)
    finish_rounds(script)
    assert script.state.final_round == 2
    violations = list_violations(script, fake_header)
    assert "no referee checked the struck slot of host 0" in violations
    assert "no second auditor checked challenger 1" in violations


def test_checker_notices_a_presumption_that_taints_nothing(monkeypatch):
    monkeypatch.setattr(presumptions, "rederive_rounds", lambda *arguments: None)
    script, fake = run_incident()
    fake_header = fake.header
    presume_fakes(script)
    finish_rounds(script)
    assert script.state.final_round == 2
    assert "is not the committed seal of the oldest round" in list_violations(script, fake_header)


@pytest.mark.parametrize(
    ("is_game_won", "execution_rounds", "phrase"),
    [
        (False, 0.5, "queue took at most 1000 ms"),
        (False, 0.6, ""),
        (True, 0.04, "takes only 40 ms"),
        (True, 0.05, ""),
    ],
)
def test_checker_demands_a_busy_referee_or_a_lost_game(is_game_won, execution_rounds, phrase):
    script, _ = run_incident(is_game_won)
    presume_fakes(script)
    messages = list_violations(script, None, execution_rounds * script.state.policy.round_ms)
    assert phrase in messages and bool(messages) == bool(phrase)


def test_lost_game_does_not_excuse_the_recomputation_of_earlier_rounds():
    script = create_script()
    script.run_rounds()
    script.run_rounds(fakes=[FAULTY])
    header = script.get_header(2, FAULTY)
    script.apply(script.build_challenge(1, header))
    script.apply(script.build_proved_verdict(header))
    presume_fakes(script)
    assert "no lost game requires" in list_violations(script, None, 100)
