"""A returned key's header enters no sum before the referee has confirmed one."""

import pytest
from msgspec.structs import replace

from roundledger.ledger.audits.trials import list_trials, needs_trial
from roundledger.ledger.certification import build_final_slot
from roundledger.ledger.state import LedgerState
from roundledger.planning.trials import must_await_trial
from roundledger.protocol import entries
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.orders import EndRun
from roundledger.protocol.probation import ProbationStatus, RequestTrial, Trial
from roundledger.server.referee.cases import Case, list_cases
from tests.audits.test_presumptions import list_violations
from tests.audits.test_probation import FAULTY, create_script, get_status, start_probation
from tests.ledger.script import compute_result
from tests.oracle.test_transition import compare_transitions
from tests.replica.test_planner import ScriptedLeader

OTHERS = (1, 2, 3)


def request_trial(script, variant="honest"):
    header = script.build_header(FAULTY, variant)
    script.apply(RequestTrial(Trial(header=header)))
    return header


def create_returned_script(revision=3):
    script = create_script(revision)
    start_probation(script)
    script.open_round()
    script.accept_hosts(OTHERS)
    return script


def test_false_trial_bans_the_key_without_a_rollback():
    script = create_returned_script()
    header, epoch = request_trial(script, "fake"), script.state.epoch
    script.close_round()
    script.open_round()
    script.reexecute_header(header)
    assert FAULTY in script.state.convictions and get_status(script) is ProbationStatus.EXHAUSTED
    assert script.state.epoch == epoch and not list_trials(script.state)
    assert "participant 0" not in list_violations(script, header.body)


def test_trial_convicts_in_the_round_in_which_the_key_returns():
    script = create_script()
    script.run_rounds(fakes=[FAULTY])
    script.reexecute_header(script.get_header(1, FAULTY))
    script.close_round()
    script.open_round()
    script.advance_time(script.state.policy.window_ms)
    script.reexecute_header(request_trial(script, "fake"))
    assert FAULTY in script.state.convictions


@pytest.mark.parametrize("has_result", [True, False])
def test_correct_or_varying_trial_admits_the_key(has_result):
    script = create_returned_script()
    header = request_trial(script)
    assert must_await_trial(script.state, header.body, script.time_ms)
    if has_result:
        script.reexecute_header(header)
    else:
        script.apply(entries.RecordVariation(header))
    assert not must_await_trial(script.state, header.body, script.time_ms)
    assert get_status(script) is ProbationStatus.ACTIVE and not list_trials(script.state)


def test_confirmed_trial_counts_as_the_referee_s_pass():
    script = create_returned_script()
    script.reexecute_header(header := request_trial(script))
    script.apply(entries.Accept((header,)))
    script.close_round()
    script.settle_rounds()
    [final] = (i for i in script.final_rounds[-1].contributions if i.host_index == FAULTY)
    assert final.is_passed_by_referee and final.is_reexecuted and not final.auditor_indexes
    assert "participant 0" not in list_violations(script, None)


def test_returned_key_needs_its_trial_as_a_substitute_too():
    script = create_returned_script()
    round_, header = script.state.open_round, script.build_header(1, executor_index=FAULTY)
    assert 1 in round_.host_indexes and must_await_trial(script.state, header.body, script.time_ms)


@pytest.mark.parametrize(("revision", "round_count"), [(2, 0), (3, 256)])
def test_key_has_one_trial_at_a_time_until_it_expires(revision, round_count):
    script = create_returned_script(revision)
    script.expect_rejection(RequestTrial(Trial(header=script.build_header(1))), "needs no trial")
    request_trial(script)
    script.close_round()
    script.open_round()
    script.expect_rejection(RequestTrial(Trial(header=script.build_header(FAULTY))), "no trial")
    script.settle_rounds()
    script.time_ms += round_count * script.state.policy.round_ms
    script.apply(entries.Tick())
    assert needs_trial(script.state, FAULTY) and not list_trials(script.state)
    assert [request_trial(script)] == list_trials(script.state)


def test_round_that_needs_the_key_waits_for_its_trial_only_until_the_deadline(monkeypatch):
    script = create_returned_script()
    monkeypatch.setattr(LedgerState, "policy", replace(script.state.policy, min_contributions=4))
    header, deadline_ms = script.build_header(FAULTY).body, script.state.open_round.deadline_ms
    assert must_await_trial(script.state, header, deadline_ms - 1)
    assert not must_await_trial(script.state, header, deadline_ms)


@pytest.mark.parametrize("other_indexes", [OTHERS, ()])
def test_headers_that_arrive_together_at_the_deadline_skip_no_trial(other_indexes):
    script = create_script()
    start_probation(script)
    script.time_ms = script.open_round().deadline_ms
    script.apply(entries.Tick())
    leader = ScriptedLeader(script)
    leader.add_reports(headers=map(script.build_header, (FAULTY, *other_indexes)))
    round_ = script.state.open_round
    assert entries.Accept in leader.apply_plan()
    assert set(round_.filled_slots) == set(other_indexes or [FAULTY])


@pytest.mark.parametrize("variant", ["honest", "fake"])
def test_trial_outlives_its_round(variant):
    script = create_returned_script()
    header, base = request_trial(script, variant), script.state.open_round.base
    script.close_round()
    script.settle_rounds()
    assert list_cases(script.state) == [Case(header, base.stripe_weights)]
    script.reexecute_header(header)
    assert not (needs_trial(script.state, FAULTY) or script.state.advisories)
    assert (FAULTY in script.state.convictions) == (variant == "fake")
    assert "participant 0" not in list_violations(script, variant == "fake" and header.body)
    compare_transitions(script.keyed_run.run.signed_manifest, script.encoded_entries)


def test_late_verdict_on_an_accepted_trial_cannot_omit_the_advisory():
    script = create_returned_script()
    header, parent = request_trial(script, "fake"), script.state.final_commit
    script.apply(entries.Accept((header,)))
    script.close_round()
    script.settle_rounds()
    verdict = Verdict(header, (), compute_result(header.body.slot))
    script.expect_rejection(entries.RecordVerdict(verdict), "needs a dispute or a final_slot")
    contribution = script.final_rounds[-1].contributions[FAULTY]
    script.apply(
        entries.RecordVerdict(verdict, build_final_slot(script.state, parent, contribution))
    )
    assert script.state.advisories and not list_trials(script.state)


def test_complete_run_has_no_trial():
    script = create_returned_script()
    request_trial(script)
    script.close_round()
    script.apply_order(EndRun())
    script.settle_rounds()
    assert not list_cases(script.state)
