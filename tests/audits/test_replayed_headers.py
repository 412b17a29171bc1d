"""A header from before a pardon, which the referee never checked, does not convict again."""

import pytest

from roundledger.ledger.admission import Admission, judge_upload
from roundledger.protocol import entries
from roundledger.protocol.api.nodes import AggregatorReport, StripeReport
from roundledger.protocol.manifest import MILLION
from roundledger.protocol.orders import Pardon
from roundledger.server.referee.cases import list_cases
from roundledger.server.replica.leader.planner import Planner
from roundledger.server.replica.settings import ReplicaSettings
from tests.audits.script import AuditScript
from tests.audits.test_revision import REVISION
from tests.harness.test_checker_rules import list_violations

HOST, PARDONED = 1, 2


class LeaderScript(AuditScript):
    """A leader's planner follows it, and decides which reported headers it accepts."""

    leader = None

    def start_leader(self):
        self.leader = Planner(self.state, 1, ReplicaSettings(), [self.keyed_run.beacon])

    def append(self, command):
        outcome = super().append(command)
        if self.leader:
            self.leader.observe_entry(outcome)
        return outcome

    def report_header(self, header, log_index=None):
        stripes = (StripeReport(0, (header,), (), ()),)
        self.leader.add_report(AggregatorReport(0, stripes, True, 1, log_index=log_index), 0)

    def accept_reported_headers(self):
        self.apply(entries.Accept(self.leader._headers.take_admissible()))

    def appoint_substitute(self, executor_index):
        appointment = entries.Appointment(HOST, executor_index)
        self.apply(entries.AppointSubstitutes(self.state.open_round.open_index, (appointment,)))

    def substitute_slot(self, variant, executor_index):
        self.appoint_substitute(executor_index)
        header = self.build_header(HOST, variant, executor_index)
        self.apply(entries.Accept((header,)))
        return header

    def run_referee(self):
        while cases := list_cases(self.state):
            self.reexecute_header(cases[0].header)

    def fake_second_round(self, variant, executor_index):
        """Return the fake, with round 3 open on it."""
        fake = self.substitute_slot(variant, executor_index)
        self.close_round()
        self.open_round()
        return fake


@pytest.mark.parametrize("sample_ppm", [1, MILLION])
@pytest.mark.parametrize("variant", ["fake", "honest"])
def test_old_header_for_a_base_that_returns_is_accepted_only_if_it_is_correct(variant, sample_ppm):
    script = LeaderScript(6, 1, sample_ppm=sample_ppm)
    script.apply(REVISION)
    script.run_rounds(hosts=[0, HOST], fakes=[0])
    script.run_rounds(2, hosts=[HOST])
    script.reexecute_header(script.get_header(1, 0))
    script.close_round()
    script.open_round()
    fake = script.fake_second_round("a", 3)
    header = script.substitute_slot(variant, PARDONED)
    script.reexecute_header(fake)
    script.reexecute_header(script.fake_second_round("b", 4))
    script.convict_participant(PARDONED)
    script.apply_order(Pardon((PARDONED,)))
    script.fake_second_round("a", 5)
    script.appoint_substitute(PARDONED)
    assert script.build_header(HOST, variant, PARDONED) == header
    script.start_leader()
    script.report_header(header)
    script.accept_reported_headers()
    assert script.state.find_contribution(header.body) is None
    script.run_referee()
    script.accept_reported_headers()
    is_accepted = script.state.find_contribution(header.body) is not None
    assert is_accepted == (variant == "honest")
    assert is_accepted or judge_upload(script.state, header) is Admission.DISPROVED
    assert PARDONED not in script.state.convictions
    assert list_violations(script) == []


def test_leader_does_not_accept_a_fake_that_was_pending_at_its_executors_conviction():
    script = LeaderScript(3, 1)
    script.apply(REVISION)
    script.start_leader()
    script.open_round()
    script.report_header(script.build_header(PARDONED, "fake"))
    script.convict_participant(PARDONED)
    script.accept_reported_headers()
    script.apply_order(Pardon((PARDONED,)))
    script.accept_reported_headers()
    assert not script.state.open_round.contributions


@pytest.mark.parametrize("is_pardon_first", [False, True])
def test_leader_ignores_a_report_from_before_a_conviction(is_pardon_first):
    script = LeaderScript(3, 1)
    script.apply(REVISION)
    script.start_leader()
    script.open_round()
    fake, log_index = script.build_header(PARDONED, "fake"), script.state.log_index
    script.convict_participant(PARDONED)
    if not is_pardon_first:
        script.report_header(fake, log_index)
    script.apply_order(Pardon((PARDONED,)))
    if is_pardon_first:
        script.report_header(fake, log_index)
    script.report_header(correct := script.build_header(PARDONED), script.state.log_index)
    script.accept_reported_headers()
    assert script.get_header(1, PARDONED) == correct
