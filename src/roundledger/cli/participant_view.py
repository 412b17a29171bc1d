"""Shows a volunteer's progress: one line per notable event, above a live status line."""

import math
import sys
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Self, TextIO, cast

from rich.console import Console
from rich.text import Text

from roundledger.cli.output import escape_text
from roundledger.cli.pace_diagnosis import PaceDiagnosis
from roundledger.client import events
from roundledger.client.duties.participant import Departure
from roundledger.client.events import ParticipantEvent, ProgressChanged, SlotOutcome
from roundledger.client.volunteer import ResourceLimits
from roundledger.protocol.contributions import Slot
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.probation import ProbationStatus

_MIN_FAILURE_LINE_INTERVAL_SECONDS = 10
_OUTCOME_LINES = {
    SlotOutcome.ACCEPTED: ("update accepted", "green"),
    SlotOutcome.SUPERSEDED: ("another executor was faster; the host keeps the credit", ""),
    SlotOutcome.LATE: ("the round closed before the update arrived", "yellow"),
    SlotOutcome.STALE_BASE: ("a rollback replaced the base weights", "yellow"),
    SlotOutcome.INVALID: ("update refused", "red"),
    SlotOutcome.CANCELLED: ("work stopped before an acceptance was confirmed", "yellow"),
}
_INITIAL_PROGRESS = ProgressChanged(0, None, 0, 0, is_revoked=False, waiting_for=None)
_DEPARTURE_LINES = {
    None: "Stopped; repeat the command to continue.",
    Departure.RUN_COMPLETE: "The run is complete.",
    Departure.CONVICTED: "This key is convicted of signing a false result and cannot take part.",
    Departure.REFUSED: "The run does not admit this key.",
}
_PROBATION_LINES = {
    ProbationStatus.PENDING: "This key signed a false result, and its recent work is removed. "
    "Check your hardware. It continues by itself, on probation.",
    ProbationStatus.ACTIVE: "This key is on probation until the owner lifts it: its updates are "
    "audited twice, it runs no audits, and another false result bans it.",
}


class _OptionalOutput:
    """Standard output, of which a closed pipe or a full disk must not end the work."""

    def __init__(self) -> None:
        self._stream = sys.stdout

    def __getattr__(self, name: str) -> object:
        return getattr(self._stream, name)

    def write(self, text: str) -> None:
        with suppress(OSError):
            print(text, end="", file=self._stream, flush=True)

    def flush(self) -> None:
        return


class ParticipantView:
    def __init__(self, participant_index: ParticipantIndex | None, label: str = "") -> None:
        self._label = label
        # None until the ledger has assigned it.
        self._participant_index = participant_index
        self._console = Console(
            file=cast(TextIO, _OptionalOutput()), highlight=False, soft_wrap=True
        )
        self._activity = "connecting and running the self-test"
        self._status = self._console.status(self._activity, refresh_per_second=4)
        # None until the run has answered a poll.
        self._progress: ProgressChanged | None = None
        self._passed_audit_count = 0
        self._last_audited_round = 0
        self._challenge_count = 0
        self._last_failure_time = -math.inf
        self._diagnosis: PaceDiagnosis | None = None

    def __enter__(self) -> Self:
        self._status.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._status.stop()

    def show_start(
        self, manifest: Manifest, index: ParticipantIndex, key_path: Path, limits: ResourceLimits
    ) -> None:
        self._participant_index = index
        self._progress, self._last_audited_round = None, 0  # Those of a predecessor.
        self._diagnosis = PaceDiagnosis(manifest, index, limits)
        self._print_line(f"Connected to {manifest.name!r}. The self-test passed.")
        self._print_line(f"Your key is {key_path}; the invite works with this key only.")

    def show_handover(self, url: str) -> None:
        self._print_line(f"The run is complete. Waiting for its successor at {url}.")

    def show_examination(self, message: str) -> None:
        self._print_line(message, "dim")

    def show_application(self, invite_name: str) -> None:
        self._print_line(f"Application {invite_name} waits for the owner. Leave this running.")
        self._status.update(Text.assemble(self._label, "waiting for the owner's approval"))

    def show_refused_claim(self) -> None:
        self._print_line("The successor has no invite for this key; ask the owner for one.", "red")

    def show_refusal(self, message: str) -> None:
        self._print_line(message, "red")

    def show_unused_auditor_role(self) -> None:
        self._print_line(
            "With --no-audit, other volunteers audit in your stead, and rounds may slow down.",
            "yellow",
        )

    def show_event(self, event: ParticipantEvent) -> None:
        match event:
            case events.Enrolled(index):
                self._participant_index = ParticipantIndex(index)
                self._print_line(f"Enrolled as participant {self._participant_index}.")
            case ProgressChanged():
                self._show_progress(event)
            case events.SlotStarted(slot):
                self._activity = f"{self._format_slot(slot)}: downloading"
            case events.WeightsLoaded(slot):
                self._activity = f"{self._format_slot(slot)}: computing"
            case events.HeaderSigned(header):
                self._activity = f"{self._format_slot(header.slot)}: uploading"
            case events.SlotEnded(slot, outcome):
                message, style = _OUTCOME_LINES[outcome]
                self._print_line(
                    f"{self._format_slot(slot)}: {message} {self._format_totals()}", style
                )
                self._activity = self._describe_wait()
            case events.AuditPassed(slot):
                self._show_passed_audit(slot)
            case events.ChallengeOpened(header):
                self._challenge_count += 1
                self._print_line(f"{self._format_slot(header.slot)}: challenged", "yellow")
            case events.DisputeJoined(header):
                self._print_line(f"{self._format_slot(header.slot)}: answering the referee")
            case events.DisputeLeft(header, reason):
                self._print_line(
                    f"{self._format_slot(header.slot)}: left the dispute: {reason}", "red"
                )
            case events.RequestFailed(message):
                self._show_failure(message)
        if self._diagnosis and (advice := self._diagnosis.observe_event(event, time.monotonic())):
            self._print_line(advice, "yellow")
        self._status.update(
            Text.assemble(
                self._label, escape_text(self._activity), (f"  {self._format_totals()}", "dim")
            )
        )

    def build_report(self, departure: Departure | None) -> dict[str, object]:
        return {
            "participant_index": self._participant_index,
            "outcome": departure or "stopped",
            "credited_rounds": self._progress and self._progress.credited_round_count,
            "final_round": self._progress and self._progress.final_round,
            "probation": self._progress and self._progress.probation,
            "passed_audits": self._passed_audit_count,
            "challenges": self._challenge_count,
        }

    def format_summary(self, departure: Departure | None) -> str:
        return f"{self._label}{_DEPARTURE_LINES[departure]} {self._format_totals()}".rstrip()

    def _show_progress(self, progress: ProgressChanged) -> None:
        previous, self._progress = self._progress or _INITIAL_PROGRESS, progress
        if progress.epoch > previous.epoch:
            self._print_line(f"The run is in epoch {progress.epoch}, after a rollback.", "yellow")
        if progress.is_revoked != previous.is_revoked:
            change = "revoked" if progress.is_revoked else "reinstated"
            self._print_line(f"The owner has {change} this key.", "yellow")
        if progress.probation != previous.probation and progress.probation in _PROBATION_LINES:
            self._print_line(_PROBATION_LINES[progress.probation], "yellow")
        if progress.waiting_for not in (None, previous.waiting_for):
            self._print_line(f"waiting: {progress.waiting_for}", "dim")
        self._activity = self._describe_wait()

    def _show_passed_audit(self, slot: Slot) -> None:
        """Print at most one line per round, because an auditor can pass hundreds in each."""
        self._passed_audit_count += 1
        if slot.round_number > self._last_audited_round:
            self._last_audited_round = slot.round_number
            self._print_line(f"{self._format_slot(slot)}: audit passed {self._format_totals()}")

    def _show_failure(self, message: str) -> None:
        self._activity = f"retrying: {message}"
        if time.monotonic() - self._last_failure_time >= _MIN_FAILURE_LINE_INTERVAL_SECONDS:
            self._last_failure_time = time.monotonic()
            self._print_line(message, "yellow")

    def _describe_wait(self) -> str:
        progress = self._progress or _INITIAL_PROGRESS
        if progress.is_revoked:
            return "waiting: the owner has revoked this key"
        if progress.probation is ProbationStatus.PENDING:
            return "waiting: the probation of this key has not started"
        return f"waiting: {progress.waiting_for or 'the next round has not opened'}"

    def _format_slot(self, slot: Slot) -> str:
        is_own = slot.host_index == self._participant_index
        return f"round {slot.round_number}" + ("" if is_own else f", host {slot.host_index}")

    def _format_totals(self) -> str:
        totals = []
        if progress := self._progress:
            totals.append(f"credited rounds: {progress.credited_round_count}")
            totals.append(f"latest final round: {progress.final_round}")
        if self._passed_audit_count or self._challenge_count:
            totals.append(f"audits: {self._passed_audit_count + self._challenge_count}")
        return f"({', '.join(totals)})" if totals else ""

    def _print_line(self, message: str, style: str = "") -> None:
        timestamp = (time.strftime("%H:%M:%S  "), "dim")
        self._console.print(Text.assemble(timestamp, self._label, (escape_text(message), style)))


def create_views(indexes: Sequence[ParticipantIndex | None]) -> list[ParticipantView]:
    """Return views that share the first one's status line. Enter only that one."""
    labels = [f"invite {number + 1}: " for number in range(len(indexes))] if indexes[1:] else [""]
    views = list(map(ParticipantView, indexes, labels))
    for view in views:
        view._console, view._status = views[0]._console, views[0]._status
    return views
