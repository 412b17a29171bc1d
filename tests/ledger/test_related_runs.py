"""What a ledger logs from its ancestors and its successor, and what retirement closes."""

import pytest
from msgspec.structs import replace

from roundledger.ledger.authentication import verify_command_signatures
from roundledger.ledger.certification import list_key_replacements, list_withdrawals
from roundledger.ledger.credit_losses import list_reported_losses
from roundledger.ledger.related_runs.verdicts import list_verdicts
from roundledger.protocol import entries, orders
from roundledger.protocol.closing import ClosingReason
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.history import Offence
from roundledger.protocol.probation import InheritedProbation, InheritProbation
from roundledger.protocol.signatures import Signed
from tests.audits.script import AuditScript
from tests.audits.test_revision import build_final_slot, build_finalization, reexecute_final_header
from tests.ledger.script import SIGNATURE
from tests.support.related_runs import build_successor, sign_closing, sign_report
from tests.support.runs import derive_key

AUDITOR = 1000


class RunScript(AuditScript):
    """Two hosts and one auditor, which passes every contribution."""

    def __init__(self, keyed_run=None, host_count=2):
        super().__init__(host_count, 1, keyed_run=keyed_run)
        self.apply(entries.ActivateRevision(2))

    def finalize_round(self, fakes=()):
        """Return the header of host 0."""
        self.run_rounds(fakes=fakes)
        header = self.get_header(self.state.head_round, 0)
        self.settle_rounds()
        return header

    def hand_over(self, owner_key=None, host_count=2):
        self.apply_order(orders.HandOver(("https://successor.invalid",), system_roots=False))
        successor = build_successor(self.keyed_run, build_finalization(self), owner_key=owner_key)
        return RunScript(successor, host_count)

    def build_report(self, round_number=1):
        report = sign_report(
            self.keyed_run,
            advisories=tuple(self.state.advisories),
            credit_losses=list_reported_losses(self.state),
            earlier_run_ids=tuple(item.link.run_id for item in self.state.related.ancestors[1:]),
            finalization=build_finalization(self, round_number) if round_number else None,
            is_retired=self.state.is_retired,
            key_replacements=list_key_replacements(self.state),
            verdicts=list_verdicts(self.state),
            withdrawals=list_withdrawals(self.state),
        )
        return entries.RecordReport(report)

    def build_closing(self, **fields):
        closing = sign_closing(self.keyed_run, build_finalization(self), **fields)
        return entries.RecordClosing(closing)

    def get_statuses(self):
        return build_finalization(self).ancestors


def create_lineage(fakes=(0,), **options):
    """Return a parent with one final round, its successor with another, and the parent's header."""
    parent = RunScript()
    header = parent.finalize_round(fakes)
    successor = parent.hand_over(**options)
    successor.finalize_round()
    return parent, successor, header


def test_fake_proved_in_the_parent_reaches_the_successor():
    parent, successor, fake = create_lineage()
    successor.apply(parent.build_report())
    earlier = build_finalization(successor)
    successor.run_rounds()
    reexecute_final_header(parent, fake)

    successor.apply(parent.build_report())

    (status,) = successor.get_statuses()
    assert status.advisories == tuple(parent.state.advisories) != earlier.ancestors[0].advisories
    assert build_finalization(successor).as_of == successor.state.link
    offences = {index: item.offence for index, item in successor.state.convictions.items()}
    assert offences == {0: Offence.RELATED_RUN, AUDITOR: Offence.RELATED_RUN}
    assert list(successor.state.rounds[2].contributions) == [1]
    assert build_finalization(successor).reexecuted_count == 0  # The false passer's other passes.
    successor.expect_rejection(parent.build_report(), "already holds")
    parent.expect_rejection(successor.build_report(None), "already holds")


def test_false_pass_in_the_successor_voids_the_passes_in_the_parent():
    parent, successor, _ = create_lineage(fakes=())
    successor.apply(parent.build_report())
    reexecute_final_header(successor, successor.finalize_round(fakes=[0]))
    assert [(i.unaudited_count, i.false_passer_count) for i in successor.get_statuses()] == [(0, 1)]

    parent.apply(successor.build_report(None))
    successor.apply(parent.build_report())

    assert build_finalization(parent).reexecuted_count == 0
    assert [(i.unaudited_count, i.false_passer_count) for i in successor.get_statuses()] == [(2, 0)]


def test_run_of_another_owner_imports_only_advisories():
    parent, successor, fake = create_lineage(owner_key=derive_key("stranger"))
    reexecute_final_header(parent, fake)
    successor.apply(parent.build_report())
    assert successor.get_statuses()[0].advisories and not successor.state.convictions
    successor.convict_participant(1)
    parent.expect_rejection(successor.build_report(None), "no ancestor or successor")


def test_key_that_enrolls_later_is_convicted_at_its_enrollment():
    parent, successor, _ = create_lineage(fakes=(), host_count=1)
    parent.convict_participant(1)
    successor.apply(parent.build_report())
    successor.enroll(1)
    assert list(successor.state.convictions) == [1] and 1 not in successor.state.active_hosts


def test_same_index_with_another_invite_is_not_convicted():
    parent, successor, _ = create_lineage(fakes=())
    parent.convict_participant(1)
    verdicts = [replace(item, invite_key=bytes(32)) for item in list_verdicts(parent.state)]
    successor.apply(entries.RecordReport(sign_report(parent.keyed_run, verdicts=tuple(verdicts))))
    assert not successor.state.convictions


def test_pardons_are_not_undone():
    parent = RunScript(host_count=3)
    parent.convict_participant(2)
    parent.apply_order(orders.Pardon((2,)))
    parent.finalize_round()
    successor = parent.hand_over(host_count=3)
    parent.convict_participant(1, round_number=9)
    parent.apply_order(orders.Pardon((1,)))

    successor.apply(parent.build_report())
    assert list(successor.state.convictions) == [1]  # Only the earlier pardon was inherited.
    successor.apply_order(orders.Pardon((1,)))
    successor.expect_rejection(parent.build_report(), "already holds")


def test_advisory_of_the_grandparent_arrives_through_either_run():
    grandparent, parent, fake = create_lineage()
    direct, indirect = parent.hand_over(), parent.hand_over()
    direct.expect_rejection(grandparent.build_report(), "no ancestor")
    direct.apply(parent.build_report())
    reexecute_final_header(grandparent, fake)
    direct.apply(grandparent.build_report())
    parent.apply(grandparent.build_report())
    indirect.apply(parent.build_report())
    for script in (direct, indirect):
        statuses = [item.status for item in script.state.related.ancestors]
        assert [bool(item.advisories) for item in statuses] == [False, True]
        assert set(script.state.convictions) == {0, AUDITOR}


def test_false_pass_reaches_the_grandparent_without_the_parent():
    grandparent, parent, _ = create_lineage(fakes=())
    child = parent.hand_over()
    reexecute_final_header(child, child.finalize_round(fakes=[0]))
    grandparent.expect_rejection(child.build_report(None), "no ancestor or successor")
    child.apply(parent.build_report())
    grandparent.apply(child.build_report(None))
    assert build_finalization(grandparent).reexecuted_count == 0


def test_older_report_removes_nothing():
    parent, successor, fake = create_lineage()
    old_report = parent.build_report()
    reexecute_final_header(parent, fake)
    successor.apply(parent.build_report())
    successor.expect_rejection(old_report, "already holds")


def test_report_of_replaced_keys_or_of_another_checkpoint_is_rejected():
    parent, successor, _ = create_lineage()
    old_report = parent.build_report()
    forked = replace(build_finalization(parent), checkpoint=parent.state.build_checkpoint(None))
    report = entries.RecordReport(sign_report(parent.keyed_run, finalization=forked))
    successor.expect_rejection(report, "another checkpoint")
    parent.apply_order(orders.ReplaceReplicaKey(0, bytes(32)))
    successor.apply(parent.build_report())
    successor.expect_rejection(old_report, "has replaced a key")


def test_closing_statement_closes_the_ancestor_and_a_later_report_still_counts():
    parent, successor, fake = create_lineage()
    successor.apply(parent.build_closing())
    successor.expect_rejection(parent.build_closing(), "already holds")
    assert [(i.is_closed, i.advisories) for i in successor.get_statuses()] == [(True, ())]
    parent.state.last_round = 2  # As in the history that a restore has lost.
    parent.finalize_round()
    reexecute_final_header(parent, fake)

    successor.apply(parent.build_report(round_number=2))

    (status,) = successor.get_statuses()
    assert status.is_closed and status.advisories and 0 in successor.state.convictions


def test_retired_run_takes_no_further_verdict():
    parent, successor, fake = create_lineage()
    challenge = parent.build_challenge(AUDITOR, fake, final_slot=build_final_slot(parent, fake))
    parent.expect_rejection(parent.build_closing(), "not retired")
    retire = entries.ApplyOrder(Signed(orders.Order(9, orders.Retire()), SIGNATURE))
    successor.expect_rejection(retire, "not complete")

    parent.apply(retire)

    withdrawal = orders.Order(10, orders.Withdraw(1, None, "reason", None, None))
    parent.expect_rejection(challenge, "retired")
    parent.expect_rejection(entries.ApplyOrder(Signed(withdrawal, SIGNATURE)), "retired")
    successor.convict_participant(1)
    parent.expect_rejection(successor.build_report(None), "already holds")
    parent.apply(parent.build_closing())
    successor.apply(parent.build_report())
    assert successor.get_statuses()[0].is_closed


def test_retirement_waits_for_an_open_dispute():
    parent, _, fake = create_lineage()
    parent.apply(parent.build_challenge(AUDITOR, fake, final_slot=build_final_slot(parent, fake)))
    retire = entries.ApplyOrder(Signed(orders.Order(9, orders.Retire()), SIGNATURE))
    parent.expect_rejection(retire, "dispute")


def test_signatures_of_the_other_run_are_verified():
    parent, successor, _ = create_lineage()
    report, closing = parent.build_report().report, parent.build_closing().closing
    run, state = successor.keyed_run.run, successor.state
    for command in (entries.RecordReport(report), entries.RecordClosing(closing)):
        verify_command_signatures(run, state, command)
    minority = replace(report.notice, cosignatures=report.notice.cosignatures[:1])
    retired = replace(report.notice, body=replace(report.notice.body, is_retired=True))
    for command in (
        entries.RecordReport(replace(report, notice=minority)),
        entries.RecordReport(replace(report, notice=retired)),
        entries.RecordClosing(replace(closing, signature=SIGNATURE)),
    ):
        with pytest.raises(VerificationError):
            verify_command_signatures(run, state, command)


def test_pardon_between_the_last_round_and_the_hand_over_is_inherited():
    parent = RunScript(host_count=3)
    parent.finalize_round()
    parent.apply_order(orders.EndRun())
    parent.convict_participant(2, round_number=9)
    parent.apply_order(orders.Pardon((2,)))
    successor = parent.hand_over(host_count=3)

    successor.apply(parent.build_report())

    assert not successor.state.convictions


def create_probation():
    """Return a run whose hand-over has started the probation of host 2."""
    parent = RunScript(host_count=3)
    parent.finalize_round()
    parent.run_rounds(fakes=[2])
    parent.time_ms += parent.state.policy.window_ms // 2
    parent.reexecute_header(parent.get_header(2, 2))
    parent.close_round()
    parent.apply_order(orders.HandOver(("https://successor.invalid",), system_roots=False))
    parent.advance_time(parent.state.policy.window_ms // 2)
    parent.pass_all_audits()
    parent.finalize_ready_rounds()
    parent.run_planner()
    assert parent.state.audits.is_on_probation(2)
    assert parent.time_ms < parent.state.audits.probations[2].start_ms
    return parent


def test_probation_that_the_hand_over_starts_is_inherited():
    parent = create_probation()
    successor = parent.hand_over()
    inherited = InheritedProbation(is_active=True, participant_index=2)
    successor.apply_order(InheritProbation(inherited))
    successor.enroll(2)

    successor.apply(parent.build_report())

    assert not successor.state.convictions


def test_probation_that_a_restore_has_lost_starts_again():
    parent = create_probation()
    successor = parent.hand_over(host_count=3)

    successor.apply(parent.build_report(None))

    assert list(successor.state.convictions) == [2]
    successor.advance_time(successor.state.policy.window_ms)
    successor.run_planner()
    assert successor.state.audits.is_on_probation(2) and not successor.state.convictions


@pytest.mark.parametrize("is_closing_first", [False, True])
def test_report_without_a_round_adds_what_the_closing_statement_lacks(is_closing_first):
    parent, successor, fake = create_lineage()
    closing = parent.build_closing()
    reexecute_final_header(parent, fake)
    parent.apply_order(orders.Withdraw(1, None, "reason", None, None))
    report = parent.build_report(None)

    for command in (closing, report) if is_closing_first else (report, closing):
        successor.apply(command)

    (status,) = successor.get_statuses()
    assert len(status.advisories) == len(status.withdrawals) == 1
    successor.expect_rejection(report, "already holds")


def test_false_pass_that_a_restore_lost_is_counted_once_a_report_shows_it():
    parent = RunScript()
    parent.finalize_round()
    closing = parent.build_closing(reason=ClosingReason.RESTORED)
    successor = RunScript(build_successor(parent.keyed_run, build_finalization(parent)))
    successor.apply(closing)
    successor.finalize_round()
    reexecute_final_header(parent, parent.finalize_round(fakes=[0]))

    successor.apply(parent.build_report(None))

    assert [(i.unaudited_count, i.false_passer_count) for i in successor.get_statuses()] == [(0, 1)]


@pytest.mark.parametrize("revision", [2, 3])
def test_revision_3_logs_a_withdrawal_that_omits_the_continued_round(revision):
    parent = RunScript()
    parent.finalize_round()
    parent.finalize_round()
    successor = RunScript(build_successor(parent.keyed_run, build_finalization(parent, 2)))
    successor.finalize_round()
    if revision == 3:
        successor.apply(entries.ActivateRevision(3))
    parent.apply_order(withdrawal := orders.Withdraw(1, 1, "reason", None, None))
    successor.apply(parent.build_report(2))
    assert successor.state.related.ancestors[0].other_withdrawals == (withdrawal,) * (revision == 3)
    assert not successor.get_statuses()[0].withdrawals
    successor.expect_rejection(parent.build_report(2), "already holds")
