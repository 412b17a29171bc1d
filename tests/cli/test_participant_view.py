from pathlib import Path
from unittest.mock import Mock

from roundledger.cli.participant_view import ParticipantView
from roundledger.client.events import AuditPassed, ProgressChanged
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.contributions import Slot


def test_an_auditor_prints_one_line_per_round(capsys):
    view = ParticipantView(participant_index=9)
    for round_number, host_index in [(1, 0), (1, 1), (2, 1), (1, 2)]:
        slot = Slot(round_number, bytes(32), host_index)
        view.show_event(AuditPassed(slot, AuditReason.SAMPLE))
    first_line, second_line = capsys.readouterr().out.splitlines()
    assert "round 1, host 0: audit passed" in first_line
    assert "round 2, host 1: audit passed" in second_line
    assert "audits: 3" in second_line
    assert view.build_report(None)["passed_audits"] == 4


def test_totals_are_unknown_until_the_run_has_answered():
    view = ParticipantView(participant_index=9)
    assert view.build_report(None)["credited_rounds"] is None
    assert view.format_summary(None) == "Stopped; repeat the command to continue."
    view.show_event(ProgressChanged(0, 1, 0, 0, is_revoked=False, waiting_for=None))
    assert view.build_report(None)["credited_rounds"] == 0


def test_successor_starts_without_its_predecessor_s_epoch_and_rounds(capsys):
    view = ParticipantView(participant_index=9)
    for epoch, round_number in [(1, 7), (0, 1)]:
        view.show_start(Mock(), 9, Path("key"), Mock())
        view.show_event(ProgressChanged(epoch, 1, 0, 0, is_revoked=False, waiting_for=None))
        view.show_event(AuditPassed(Slot(round_number, bytes(32), 0), AuditReason.SAMPLE))
    output = capsys.readouterr().out
    assert (output.count("after a rollback"), output.count("audit passed")) == (1, 2)
