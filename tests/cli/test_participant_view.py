from roundledger.cli.participant_view import ParticipantView
from roundledger.client.events import AuditPassed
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
