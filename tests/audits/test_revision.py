"""The rules of revision 1, each beside the rule that it replaces."""

import pytest

from roundledger.harness.checker.reads import ReadChecker
from roundledger.ledger import certification
from roundledger.ledger.audits.standing import is_still_verified
from roundledger.protocol import entries
from roundledger.protocol.draws import DrawKind
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.history import Offence
from roundledger.protocol.orders import AmendAuditPolicy, AmendSchedule, Pardon
from roundledger.protocol.schedule import Schedule, compute_rate_ppm
from tests.audits.script import AuditScript
from tests.audits.test_guards import apply_draw
from tests.compatibility.generate_version2_ledgers import RandomScript, list_voided
from tests.harness.test_checker_rules import build_timeline, list_violations
from tests.ledger.script import SAMPLE_ONLY, compute_result

REVISION = entries.ActivateRevision(1)
BOTH_RULES = pytest.mark.parametrize("is_revised", [False, True])


def create_script(is_revised, host_count=2, auditor_count=1):
    script = AuditScript(host_count, auditor_count)
    if is_revised:
        script.apply(REVISION)
    return script


def build_final_slot(script, header):
    slot = header.body.slot
    contributions = script.final_rounds[slot.round_number - 1].contributions
    [contribution] = (item for item in contributions if item.host_index == slot.host_index)
    return certification.build_final_slot(script.state, None, contribution)


def reexecute_final_header(script, header):
    verdict = Verdict(header, (), compute_result(header.body.slot))
    script.apply(entries.RecordVerdict(verdict, build_final_slot(script, header)))


def build_finalization(script, round_number=None):
    final_rounds, unaudited_counts = script.final_rounds[:round_number], {}
    for final_round in final_rounds:
        certification.add_unaudited_counts(unaudited_counts, final_round)
    voided = list_voided(script.state, final_rounds)
    return certification.build_finalization(
        script.state, final_rounds[-1], bytes(32), unaudited_counts, voided
    )


def test_revision_applies_once_and_not_to_version_1():
    script = create_script(is_revised=True)
    assert script.state.certificate_link == script.state.link
    script.expect_rejection(REVISION, "does not apply")
    AuditScript(1, 1, version=1).expect_rejection(REVISION, "does not apply")


@BOTH_RULES
@pytest.mark.parametrize("is_fake_final", [False, True])
def test_earlier_conviction_does_not_hide_a_false_pass(is_revised, is_fake_final):
    script = create_script(is_revised)
    script.run_rounds(hosts=[0])
    script.settle_rounds()
    script.run_rounds(fakes=[1])
    fake = script.get_header(2, 1)
    script.settle_rounds() if is_fake_final else script.answer_audits()
    script.convict_participant(1000)
    assert build_finalization(script, 1).reexecuted_count == 1
    reexecute_final_header(script, fake) if is_fake_final else script.reexecute_header(fake)
    assert script.state.convictions[1000].offence is Offence.EQUIVOCATION
    assert build_finalization(script, 1).reexecuted_count == (not is_revised)
    if not is_revised:
        script.apply(REVISION)
    finalization = build_finalization(script, 1)
    assert (finalization.reexecuted_count, finalization.as_of) == (0, script.state.link)


def test_disproved_pass_convicts_once_and_voids_no_pass_after_the_pardon():
    script = create_script(is_revised=True)
    script.run_rounds(fakes=[1])
    fake = script.get_header(1, 1)
    script.settle_rounds()
    script.convict_participant(1000)
    reexecute_final_header(script, fake)
    script.apply_order(Pardon((1000,)))
    script.connect_auditors([1000])
    script.run_rounds()
    script.settle_rounds()
    verdict = Verdict(fake, (), compute_result(fake.body.slot))
    command = entries.RecordVerdict(verdict, build_final_slot(script, fake))
    script.expect_rejection(command, "already settled")
    [contribution] = script.final_rounds[1].contributions
    script.convict_participant(1000, round_number=9)
    assert contribution.auditor_indexes == (1000,)
    assert is_still_verified(script.state, 2, contribution)


@BOTH_RULES
def test_fake_after_a_pardon_convicts_although_its_round_is_final(is_revised):
    script = create_script(is_revised, auditor_count=2)
    script.open_round()
    script.convict_participant(0)
    script.apply_order(Pardon((0,)))
    script.accept_hosts(fakes=[0])
    fake = script.get_header(1, 0)
    script.close_round()
    script.settle_rounds()
    reexecute_final_header(script, fake)
    assert (0 in script.state.convictions) == is_revised


def test_second_pardon_covers_a_fake_after_the_first():
    script = create_script(is_revised=True, auditor_count=2)
    script.open_round()
    script.convict_participant(0)
    script.apply_order(Pardon((0,)))
    script.accept_hosts(fakes=[0])
    fake = script.get_header(1, 0)
    script.close_round()
    script.settle_rounds()
    script.run_rounds(hosts=[1])
    script.run_rounds(fakes=[0])
    script.reexecute_header(script.get_header(3, 0))
    script.apply_order(Pardon((0,)))
    reexecute_final_header(script, fake)
    assert 0 not in script.state.convictions


@BOTH_RULES
def test_uncounted_pass_of_a_final_fake_convicts(is_revised):
    script = create_script(is_revised, host_count=1, auditor_count=2)
    script.run_rounds(fakes=[0])
    script.run_planner()
    contribution, audit = script.get_contribution(1, 0), script.get_audit(1, 0)
    [idle_index] = set(script.auditors) - set(audit.assignments)
    apply_draw(script, contribution, DrawKind.DUPLICATE, idle_index)
    script.pass_audit(audit, idle_index)
    script.answer_audits()
    script.settle_rounds()
    reexecute_final_header(script, contribution.signed_header)
    assert (idle_index in script.state.convictions) == is_revised


@BOTH_RULES
@pytest.mark.parametrize("is_challenged_when_final", [False, True])
def test_certificate_keeps_a_pass_of_the_referee(is_revised, is_challenged_when_final):
    script = create_script(is_revised, host_count=1)
    script.run_rounds()
    script.answer_audits()
    header = script.get_header(1, 0)
    script.enroll(1001, is_host=False, is_auditor=True)
    if is_challenged_when_final:
        script.settle_rounds()
    final_slot = build_final_slot(script, header) if is_challenged_when_final else None
    script.apply(script.build_challenge(1001, header, "false", final_slot))
    script.reexecute_header(header)
    script.settle_rounds()
    for index in (0, 1000):
        script.convict_participant(index)
    assert build_finalization(script).reexecuted_count == is_revised


@BOTH_RULES
def test_work_after_a_pardon_is_not_that_of_a_key_convicted_later(is_revised):
    script = create_script(is_revised, host_count=3, auditor_count=2)
    script.apply_order(AmendAuditPolicy(SAMPLE_ONLY))

    def count_unaudited(round_count):
        for _ in range(round_count):
            script.run_rounds()
            script.settle_rounds()
        contributions = (i for item in script.final_rounds for i in item.contributions)
        return sum(not item.is_reexecuted for item in contributions if item.host_index == 0)

    earlier_count = count_unaudited(6)
    script.convict_participant(0)
    script.apply_order(Pardon((0,)))
    script.state.participants[0].audits.probation_count = 0
    total_count = count_unaudited(6)
    assert 0 < earlier_count < total_count
    counts = [build_finalization(script, number).unaudited_convicted_count for number in (6, 12)]
    assert counts == [earlier_count, earlier_count if is_revised else total_count]
    script.convict_participant(0, round_number=20)
    assert build_finalization(script).unaudited_convicted_count == total_count


@BOTH_RULES
def test_amended_schedule_applies_from_the_next_round_after_empty_rounds(is_revised):
    script = create_script(is_revised)
    script.run_rounds(3, hosts=[1])
    script.convict_participant(1)
    script.apply_order(AmendSchedule(Schedule(peak_ppm=7)))
    assert script.state.list_schedules(3) == []
    # Rounds 1 to 3 are empty, so round 4 is step 1.
    rate_ppm = compute_rate_ppm([Schedule(), *script.state.list_schedules(4)], 1)
    assert (rate_ppm == 7) == is_revised


@pytest.mark.parametrize("seed", [0, 1, 2, 3, 111, 300])
def test_checker_derives_the_same_convictions_and_certificates_of_a_random_ledger(seed):
    script = RandomScript(seed)
    script.run_actions(200 * (seed % 2))
    script.apply(REVISION)
    finalizations = []
    for _ in range(60):
        script.run_actions(10)
        finalizations += [build_finalization(script)] if script.final_rounds else []
    script.apply(entries.Tick())
    assert list_violations(script) == []
    checker = ReadChecker(build_timeline(script))
    for finalization in finalizations:
        checker._check_lineage_claims(finalization)


def test_earlier_conviction_hides_no_false_pass_in_version_1():
    script = AuditScript(2, 1, version=1)
    script.run_rounds(hosts=[0])
    script.run_rounds(hosts=[1], fakes=[1])
    fake = script.get_header(2, 1)
    script.settle_rounds()
    script.convict_participant(1000)
    assert build_finalization(script, 1).reexecuted_count == 1
    reexecute_final_header(script, fake)
    finalization = build_finalization(script, 1)
    assert (finalization.reexecuted_count, finalization.as_of) == (0, script.state.link)
    ReadChecker(build_timeline(script))._check_lineage_claims(finalization)


@pytest.mark.parametrize("version", [1, 2])
def test_pass_that_was_voided_before_its_fake_became_final_unrevised_is_disproved(version):
    script = AuditScript(2, 1, version=version)
    script.run_rounds(hosts=[0])
    script.settle_rounds()
    script.run_rounds(hosts=[1], fakes=[1])
    fake = script.get_header(2, 1)
    script.answer_audits()
    script.convict_participant(1000)
    script.enroll(1001, is_host=False, is_auditor=True)
    script.connect_auditors([1001])
    script.settle_rounds()
    if version == 2:
        script.apply(REVISION)
    assert build_finalization(script, 1).reexecuted_count == 1
    reexecute_final_header(script, fake)
    finalization = build_finalization(script, 1)
    assert (finalization.reexecuted_count, finalization.as_of) == (0, script.state.link)
    ReadChecker(build_timeline(script))._check_lineage_claims(finalization)
