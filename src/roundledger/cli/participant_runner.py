"""Runs the participant of `roundledger join` or `roundledger audit`, and reports its result."""

import asyncio
import os
import signal
import sys
import threading
import traceback
from collections.abc import Awaitable, Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import TypeVar, cast

import typer

from roundledger.cli.output import ExitStatus, create_retry_printer, print_error, print_report
from roundledger.cli.participant_view import ParticipantView
from roundledger.cli.stop_signals import STOP_SIGNALS
from roundledger.client import volunteer
from roundledger.client.auditor import ChallengeOutcome
from roundledger.client.context import ParticipantSettings
from roundledger.client.events import ChallengeOpened, ParticipantEvent, RequestFailed
from roundledger.client.invitation import parse_invitation
from roundledger.client.node_urls import add_replica_url
from roundledger.client.participant import Departure
from roundledger.client.state_directory import (
    find_latest_invitation,
    find_state_directory,
    get_key_path,
    list_invitations,
)
from roundledger.client.succession import SuccessorReplacedError, follow_successor
from roundledger.protocol.api.participation import MAX_AUDIT_CAPACITY
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import MAX_INTEGER, MEBIBYTE
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)

_BYTES_PER_MEGABIT = 125_000
_AUDIT_CAPACITY_PER_THREAD = 8
_EXIT_TIMEOUT_SECONDS = 2
RUN_PREFIX_CHARACTERS = 16
_AUDIT_RESULTS = {
    True: "is correct",
    False: "differs; the referee has settled your challenge",
    None: "differs on this machine, but the referee has not proved it false",
}

T = TypeVar("T")


def build_limits(
    cpu_cores: float, upload_mbit: float | None, download_mbit: float | None, cache_mib: int | None
) -> volunteer.ResourceLimits:
    return volunteer.ResourceLimits(
        cpu_cores=cpu_cores,
        upload_bytes_per_second=upload_mbit and upload_mbit * _BYTES_PER_MEGABIT,
        download_bytes_per_second=download_mbit and download_mbit * _BYTES_PER_MEGABIT,
        cache_bytes=cache_mib and cache_mib * MEBIBYTE,
    )


class ParticipantRunner:
    def __init__(
        self,
        token: str,
        state_directory: Path | None,
        limits: volunteer.ResourceLimits,
        device: str,
        *,
        is_host: bool,
        is_auditor: bool | None,
    ) -> None:
        """With `is_auditor` None, the participant audits if its invite has that role."""
        self._invitation = invitation = parse_invitation(token)
        if is_host and not invitation.invite.body.is_host:
            raise ConfigurationError("the invite has no host role; use `roundledger audit` with it")
        if is_auditor and not invitation.invite.body.is_auditor:
            raise ConfigurationError(
                "the invite has no auditor role; use `roundledger join` without --audit"
            )
        self._directory = state_directory or find_state_directory(invitation)
        self._limits = limits
        self._is_host = is_host
        self._device = device
        self._is_auditor = invitation.invite.body.is_auditor if is_auditor is None else is_auditor

    def add_url(self, url: str) -> None:
        """Look at `url` too for the volunteer's run, or for its successor."""
        latest = find_latest_invitation(self._directory, self._invitation)
        add_replica_url(get_key_path(self._directory, latest).with_suffix(".urls"), url)

    def perform_duties(self, max_audits_per_round: float | None, *, as_json: bool) -> None:
        """Work until SIGINT, SIGTERM, a conviction or the end of the run."""
        thread_count = self._limits.thread_count
        settings = ParticipantSettings(
            is_host=self._is_host,
            is_auditor=self._is_auditor,
            audit_capacity=min(MAX_AUDIT_CAPACITY, _AUDIT_CAPACITY_PER_THREAD * thread_count),
            max_parallel_audits=thread_count,
            max_audits_per_round=max_audits_per_round,
        )
        view = ParticipantView(self._invitation.invite.body.fixed_index)
        with _open_runner(as_json) as runner:
            with view:
                work = partial(self._run_participant, settings, view)
                departure = _run_until_stopped(runner, work)
            _print_summary(view.build_report(departure), view.format_summary(departure), as_json)
            if departure is Departure.CONVICTED:
                raise typer.Exit(1)

    def audit_contribution(
        self,
        round_number: int,
        host_index: ParticipantIndex,
        run_prefix: str | None,
        *,
        as_json: bool,
    ) -> None:
        if max(round_number, host_index) > MAX_INTEGER:
            raise ConfigurationError(f"--round and --host must not exceed {MAX_INTEGER}")
        run_id, challenged_headers = self._select_run(run_prefix), []
        print_retry = create_retry_printer()

        def handle_event(event: ParticipantEvent) -> None:
            if isinstance(event, RequestFailed):
                print_retry(RoundledgerError(event.message))
            elif isinstance(event, ChallengeOpened):
                challenged_headers.append(event.header)

        async def run_audit() -> ChallengeOutcome:
            async with volunteer.join_run(
                self._invitation,
                self._directory,
                limits=self._limits,
                device=self._device,
                on_event=handle_event,
                may_restart_process=True,
                run_id=run_id,
            ) as participant:
                is_correct = await participant.audit_contribution(round_number, host_index)
                await participant.answer_disputes()
                if is_correct:
                    return ChallengeOutcome(is_correct=True, is_challenger_convicted=False)
                return await participant.fetch_challenge_outcome(challenged_headers[-1])

        with _open_runner(as_json) as runner:
            outcome = _run_until_stopped(runner, run_audit)
            _report_audit(outcome, run_id, round_number, host_index, as_json)

    def _select_run(self, run_prefix: str | None) -> Digest:
        """Every run has its own round numbers, so a wrong guess could call a fake correct."""
        run_ids = [item.run_id for item in list_invitations(self._directory, self._invitation)]
        prefix = (run_prefix or "").strip().lower()
        if len(matches := [item for item in run_ids if item.hex().startswith(prefix)]) == 1:
            return matches[0]
        raise ConfigurationError(
            "name the run to audit with --run. The invite's run and the successors that this key "
            f"has followed are {', '.join(item.hex()[:RUN_PREFIX_CHARACTERS] for item in run_ids)}"
        )

    async def _run_participant(
        self, settings: ParticipantSettings, view: ParticipantView
    ) -> Departure:
        invitation, directory = self._invitation, self._directory

        def show_failure(error: Exception) -> None:
            view.show_event(RequestFailed(str(error)))

        while True:
            try:
                async with volunteer.join_run(
                    invitation,
                    directory,
                    settings=settings,
                    limits=self._limits,
                    device=self._device,
                    on_event=view.show_event,
                    may_restart_process=True,
                ) as participant:
                    key_path = get_key_path(
                        directory, find_latest_invitation(directory, invitation, participant.run_id)
                    )
                    view.show_start(
                        participant.manifest, participant.participant_index, key_path, self._limits
                    )
                    if invitation.invite.body.is_auditor and not settings.is_auditor:
                        view.show_unused_auditor_role()
                    departure = await participant.run()
            except SuccessorReplacedError as error:
                show_failure(error)
                continue
            if participant.handover is None:
                return departure
            view.show_handover(participant.handover.replica_urls[0])
            if not await follow_successor(
                invitation, directory, participant.handover, show_failure, run_id=participant.run_id
            ):
                view.show_refused_claim()
                return departure


@contextmanager
def _open_runner(as_json: bool) -> Iterator[asyncio.Runner]:
    """After the block, exit with its result instead of waiting long for the runner's threads.

    A self-test or a step cannot be interrupted, and can take minutes. No file needs a clean exit.
    """
    with ExitStack() as stack, asyncio.Runner() as runner:
        try:
            yield runner
        finally:
            exit_process = partial(_exit_immediately, sys.exception(), as_json)
            (timer := threading.Timer(_EXIT_TIMEOUT_SECONDS, exit_process)).start()
            stack.callback(timer.cancel)


def _exit_immediately(error: BaseException | None, as_json: bool) -> None:
    try:
        if isinstance(error, RoundledgerError | OSError):
            print_error(error, as_json=as_json)
        elif error and not isinstance(error, typer.Exit):
            traceback.print_exception(error)
    finally:
        os._exit(ExitStatus.FAILURE if error else 0)


def _run_until_stopped(runner: asyncio.Runner, work: Callable[[], Awaitable[T]]) -> T | None:
    """Return None if SIGINT or SIGTERM arrives first."""

    async def run_work() -> T:
        task = cast(asyncio.Task[T], asyncio.current_task())
        # Windows has no such handlers, and `runner` cancels the task at Ctrl-C.
        if os.name == "posix":
            for signal_number in STOP_SIGNALS:
                asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)
        return await work()

    with suppress(asyncio.CancelledError, KeyboardInterrupt):
        return runner.run(run_work())
    return None


def _report_audit(
    outcome: ChallengeOutcome | None,
    run_id: Digest,
    round_number: int,
    host_index: ParticipantIndex,
    as_json: bool,
) -> None:
    is_convicted = bool(outcome and outcome.is_challenger_convicted)
    report = {
        "run_id": run_id,
        "round_number": round_number,
        "host_index": host_index,
        "is_correct": outcome and outcome.is_correct,
        "outcome": "convicted" if is_convicted else "complete" if outcome else "stopped",
    }
    result = _AUDIT_RESULTS[outcome.is_correct] if outcome else "has no result yet: stopped"
    line = (
        f"In run {run_id.hex()[:RUN_PREFIX_CHARACTERS]}, the contribution of host "
        f"{host_index} to round {round_number} {result}."
    )
    if is_convicted:
        line += " This key is convicted of signing a false result; check your hardware."
    _print_summary(report, line, as_json)
    if is_convicted:
        raise typer.Exit(1)


def _print_summary(report: object, line: str, as_json: bool) -> None:
    """Ctrl-C also ends the reader of a pipe, and that is no error."""
    try:
        print_report(report, line, as_json=as_json)
    except OSError:
        # The interpreter flushes the stream again at its exit.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
