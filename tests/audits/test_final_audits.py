"""A suspicion about final work ends only with a verdict or with two passes."""

import pytest

from roundledger.harness.checker.duties import DutyChecker
from roundledger.harness.checker.violations import ViolationError
from roundledger.ledger.audits import final_audits
from roundledger.ledger.audits.duties import group_audit_tasks
from roundledger.ledger.audits.presumed_passes import RETAINED_ROUND_COUNT
from roundledger.ledger.certification import build_final_slot
from roundledger.protocol import entries
from roundledger.protocol.audits import AuditPass
from roundledger.protocol.contributions import hash_header
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.final_audits import FinalAuditBatch, FinalAuditTarget, RequestFinalAudits
from roundledger.protocol.history import Offence
from roundledger.protocol.orders import Pardon
from roundledger.protocol.signatures import Signed
from roundledger.server.referee.cases import list_cases
from tests.audits.script import AuditScript
from tests.audits.test_presumptions import (
    finish_rounds,
    list_violations,
    presume_fakes,
    run_incident,
)
from tests.audits.test_trials import OTHERS
from tests.harness.test_checker_rules import build_timeline
from tests.ledger.script import SIGNATURE, compute_result
from tests.oracle.test_transition import compare_transitions


class FinalFake:
    """Host 0 has a fake in the final round 1 and is convicted, so that round is audited again."""

    def __init__(self, revision=3, auditor_count=5):
        self.script = script = AuditScript(2, auditor_count)
        script.apply(entries.ActivateRevision(revision))
        script.run_rounds(fakes=[0])
        self.header = script.get_header(1, 0)
        script.answer_audits()
        script.settle_rounds()
        script.convict_participant(0)
        self.slot = build_final_slot(script.state, None, script.final_rounds[0].contributions[0])
        target = FinalAuditTarget(
            header=self.header,
            passer_indexes=self.slot.auditor_indexes,
            stripe_weights=self.slot.stripe_weights,
        )
        batch = FinalAuditBatch(executor_index=0, first_round=1, last_round=1, targets=(target,))
        script.apply(RequestFinalAudits(batch))

    @property
    def audits(self):
        return list(self.script.state.audits.final_audits.values())

    def draw_auditor(self):
        """Each final round has a reveal."""
        self.script.run_rounds()
        self.script.answer_audits(lambda _, task: task.reason.is_required)
        self.script.advance_time(self.script.state.policy.window_ms)
        self.script.finalize_ready_rounds()
        return self.audits[0].auditor_index

    def pass_audit(self, index):
        digest = hash_header(self.script.state.run_id, self.header.body)
        signed = Signed(AuditPass(index, 0, digest, bytes(32)), SIGNATURE)
        self.script.apply(entries.RecordPasses((signed, signed)))
        return index

    def verify_ledger(self):
        script = self.script
        compare_transitions(script.keyed_run.run.signed_manifest, script.encoded_entries)
        assert not list_violations(script, self.header.body)


@pytest.mark.parametrize(("revision", "pass_count"), [(2, 1), (3, 2)])
def test_final_audit_ends_with_the_passes_of_different_auditors(revision, pass_count):
    fake = FinalFake(revision)
    passers = list(fake.slot.auditor_indexes)
    passers += (fake.pass_audit(fake.draw_auditor()) for _ in range(pass_count))
    assert len(set(passers)) == len(passers) and not fake.audits
    fake.verify_ledger()


def test_first_passer_of_a_final_fake_is_convicted():
    fake = FinalFake()
    passer = fake.pass_audit(fake.draw_auditor())
    verdict = Verdict(fake.header, (), compute_result(fake.header.body.slot))
    fake.script.apply(entries.RecordVerdict(verdict, fake.slot))
    assert fake.script.state.convictions[passer].offence is Offence.FALSE_PASS
    fake.verify_ledger()


def test_checker_demands_the_conviction_of_the_first_passer(monkeypatch):
    monkeypatch.setattr("roundledger.ledger.disputes._list_passing_auditors", lambda *_: ())
    fake = FinalFake()
    passer = fake.pass_audit(fake.draw_auditor())
    verdict = Verdict(fake.header, (), compute_result(fake.header.body.slot))
    fake.script.apply(entries.RecordVerdict(verdict, fake.slot))
    assert f"did not convict participant {passer}" in list_violations(fake.script, fake.header.body)


def test_checker_demands_the_drawn_auditor_of_a_task():
    fake = FinalFake()
    script, index = fake.script, fake.draw_auditor()
    [task] = (item for item in group_audit_tasks(script.state)[index] if item.header == fake.header)
    other_index = min(set(script.auditors) - {index, *fake.slot.auditor_indexes})
    drawn_index = script.state.log_index
    fake.pass_audit(index)
    checker = DutyChecker(build_timeline(script))
    checker._check_audit_task(index, task, drawn_index)
    for auditor_index, log_index in (other_index, drawn_index), (index, script.state.log_index):
        with pytest.raises(ViolationError, match="is not drawn"):
            checker._check_audit_task(auditor_index, task, log_index)


def test_checker_refuses_the_draw_of_an_earlier_passer(monkeypatch):
    fake = FinalFake()
    monkeypatch.setattr(final_audits, "_draw_auditor", lambda *_: fake.slot.auditor_indexes[0])
    fake.draw_auditor()
    assert "has executed or passed that slot" in list_violations(fake.script, None)


def test_checker_refuses_the_pass_of_a_key_that_was_not_drawn(monkeypatch):
    def find_any_audit(state, audit_pass):
        return state.audits.final_audits.get(audit_pass.header_digest)

    monkeypatch.setattr(final_audits, "find_final_audit", find_any_audit)
    monkeypatch.setattr("roundledger.harness.decisions.find_final_audit", find_any_audit)
    fake = FinalFake()
    excluded = {fake.draw_auditor(), *fake.slot.auditor_indexes}
    fake.pass_audit(min(set(fake.script.auditors) - excluded))
    assert "was not drawn for its final audit" in list_violations(fake.script, None)


def test_pass_of_a_key_that_is_convicted_meanwhile_does_not_count():
    fake = FinalFake()
    fake.script.convict_participant(fake.pass_audit(fake.draw_auditor()))
    for _ in range(2):
        fake.pass_audit(fake.draw_auditor())
    assert not fake.audits
    fake.verify_ledger()


@pytest.mark.parametrize("revision", [2, 3])
def test_pardon_returns_no_final_audit_from_before_the_conviction(revision):
    fake = FinalFake(revision)
    script, index = fake.script, fake.draw_auditor()
    script.convict_participant(index)
    script.apply_order(Pardon((index,)))
    tasks = group_audit_tasks(script.state).get(index, ())
    assert [task.header for task in tasks] == ([] if revision == 3 else [fake.header])
    assert (fake.draw_auditor() == index) == (revision == 2)
    fake.verify_ledger()


def test_referee_runs_the_second_execution_if_no_other_auditor_may():
    fake = FinalFake(auditor_count=2)
    fake.pass_audit(fake.draw_auditor())
    assert fake.draw_auditor() is None
    assert fake.header in [case.header for case in list_cases(fake.script.state)]


def test_presumed_pass_overtakes_struck_work_once_half_of_its_time_is_over():
    script, fake = run_incident()
    header = fake.signed_header
    presume_fakes(script)
    finish_rounds(script)
    script.run_rounds(hosts=OTHERS)
    script.convict_participant(1, round_number=3)
    struck = script.state.rounds[3].list_records(1)[0].signed_header

    def list_headers():
        return [item.header for item in list_cases(script.state) if item.header in (header, struck)]

    assert list_headers() == [struck, header]
    script.time_ms += RETAINED_ROUND_COUNT // 2 * script.state.policy.round_ms
    script.apply(entries.Tick())
    assert list_headers() == [header, struck]
