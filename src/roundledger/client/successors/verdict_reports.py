"""Carries a run's convictions, advisories and withdrawals to its successor after a restore."""

import asyncio
from contextlib import suppress
from pathlib import Path

from roundledger.client.calls.session import Session
from roundledger.protocol.api.related_runs import (
    GET_VERDICTS,
    SUBMIT_VERDICTS,
    ReportRequest,
    VerdictsRead,
)
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.manifest import Run
from roundledger.protocol.related_runs import VerdictReport
from roundledger.protocol.replies import InvalidRequestError
from roundledger.storage.local_files import read_record_file, write_record_file

_FILE_KIND = "verdicts"
_SUFFIX = f".{_FILE_KIND}"


class VerdictReports:
    """Keeps the cosigned report of `run` beside `key_path`, once it has such a record."""

    def __init__(self, run: Run, key_path: Path) -> None:
        self._run = run
        self._path = key_path.with_suffix(_SUFFIX)
        self._saved = _read_report(self._path)
        self._are_earlier_reports_submitted = False

    async def renew_report(self, session: Session) -> None:
        report = (await session.call_replica(GET_VERDICTS, VerdictsRead())).report
        saved_count = _count_records(self._saved) if self._saved else 0
        # Records only accumulate, so a shorter report is that of a replica that lags or is a copy.
        if report != self._saved and _count_records(report) >= max(1, saved_count):
            with suppress(RoundledgerError, OSError):  # The directory may be read-only or full.
                await asyncio.to_thread(write_record_file, self._path, _FILE_KIND, report)
                self._saved = report

    async def submit_earlier_reports(self, session: Session) -> None:
        """Submit those of the owner's other runs. The ledger logs only what it lacks."""
        if self._are_earlier_reports_submitted:
            return
        for report in await asyncio.to_thread(self._read_earlier_reports):
            with suppress(InvalidRequestError):  # That run is not related to this one.
                await session.call_replica(SUBMIT_VERDICTS, ReportRequest(report))
        self._are_earlier_reports_submitted = True

    def _read_earlier_reports(self) -> list[VerdictReport]:
        manifest = self._run.manifest
        paths = sorted(self._path.parent.glob(f"*{_SUFFIX}")) if manifest.parent else []
        return [
            report
            for report in filter(None, map(_read_report, paths))
            if report.manifest.body.owner_key == manifest.owner_key
            and report.manifest != self._run.signed_manifest
        ]


def _count_records(report: VerdictReport) -> int:
    notice = report.notice.body
    return len(notice.verdicts) + len(notice.advisories) + len(notice.withdrawals)


def _read_report(path: Path) -> VerdictReport | None:
    with suppress(RoundledgerError):
        return read_record_file(path, _FILE_KIND, VerdictReport)
    return None
