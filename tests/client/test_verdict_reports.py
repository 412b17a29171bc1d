"""A volunteer hands the convictions that it has seen to the run's successor."""

from unittest.mock import AsyncMock, Mock

from msgspec.structs import replace

from roundledger.client.successors.verdict_reports import VerdictReports
from roundledger.protocol.api.related_runs import SUBMIT_VERDICTS, ReportRequest
from roundledger.protocol.certificates import Cosigned
from roundledger.protocol.contributions import Slot
from roundledger.protocol.history import Conviction, Offence
from roundledger.protocol.manifest import ParentLink, sign_manifest
from roundledger.protocol.related_runs import KeyVerdict, VerdictNotice, VerdictReport
from tests.simulation.loop import SimulatedLoop
from tests.support.runs import build_test_run

KEYED_RUN = build_test_run()
PARENT = KEYED_RUN.run
SUCCESSOR = sign_manifest(
    replace(PARENT.manifest, parent=ParentLink(PARENT.run_id, 1, bytes(32), 0)), KEYED_RUN.owner_key
)


def build_report(verdict_count):
    slot = Slot(round_number=1, base_digest=bytes(32), host_index=0)
    convictions = (Conviction(i, 9, Offence.FALSE_PASS, slot, None) for i in range(verdict_count))
    verdicts = tuple(
        KeyVerdict(conviction=item, invite_key=bytes(32), run_id=PARENT.run_id)
        for item in convictions
    )
    notice = Cosigned(VerdictNotice(verdicts=verdicts), ())
    return VerdictReport(manifest=PARENT.signed_manifest, notice=notice)


def test_longest_report_survives_a_restored_ledger_and_is_submitted_once(tmp_path):
    for verdict_count in (0, 2, 1, 0):
        session = Mock(
            call_replica=AsyncMock(return_value=Mock(report=build_report(verdict_count)))
        )
        SimulatedLoop().run(VerdictReports(PARENT, tmp_path / "parent.key").renew_report(session))
    (tmp_path / "damaged.verdicts").write_bytes(b"")
    session, reports = AsyncMock(), VerdictReports(SUCCESSOR, tmp_path / "successor.key")
    for _ in range(2):
        SimulatedLoop().run(reports.submit_earlier_reports(session))
    session.call_replica.assert_awaited_once_with(SUBMIT_VERDICTS, ReportRequest(build_report(2)))
