"""Runs the participant of `roundledger join` or `roundledger audit`, and reports its result."""

import asyncio
import os
import re
import sys
import threading
import traceback
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import typer
from msgspec.structs import replace

from roundledger.cli.output import ExitStatus, create_retry_printer, print_error, print_report
from roundledger.cli.participant_view import ParticipantView, create_views
from roundledger.cli.stop_signals import run_until_stopped
from roundledger.client import volunteer
from roundledger.client.calls.connection import Connection
from roundledger.client.calls.node_urls import add_replica_url
from roundledger.client.duties.auditor import ChallengeOutcome
from roundledger.client.duties.context import ParticipantSettings
from roundledger.client.duties.participant import Departure
from roundledger.client.enrollment.invitation import Invitation, parse_invitation
from roundledger.client.enrollment.link_tokens import parse_link_token
from roundledger.client.enrollment.sign_up import Applicant, summarize_machine
from roundledger.client.events import ChallengeOpened, ParticipantEvent, RequestFailed
from roundledger.client.local.machine import Machine
from roundledger.client.local.saved_options import VolunteerOptions, load_options, save_options
from roundledger.client.local.service import exit_with_service
from roundledger.client.local.state_directory import (
    find_latest_invitation,
    find_state_directory,
    get_key_path,
    list_invitations,
)
from roundledger.client.successors.succession import (
    KeyRefusedError,
    SuccessorReplacedError,
    follow_successor,
)
from roundledger.concurrency import TaskScope, run_concurrently
from roundledger.network.tls import normalize_url
from roundledger.protocol.api.participation import MAX_AUDIT_CAPACITY
from roundledger.protocol.applications import MachineSummary
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import MAX_INTEGER
from roundledger.protocol.enrollment import Invite
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.profiles import Profile, normalize_name
from roundledger.protocol.replies import InvalidRequestError
from roundledger.server.garbage_collection import collect_garbage_periodically

_AUDIT_CAPACITY_PER_THREAD = 8
_EXIT_TIMEOUT_SECONDS = 2
RUN_PREFIX_CHARACTERS = 16
_AUDIT_RESULTS = {
    True: "is correct",
    False: "differs; the referee has settled your challenge",
    None: "differs on this machine, but the referee has not proved it false",
}


class _Volunteer(NamedTuple):
    source: Invitation | Applicant
    directory: Path
    is_auditor: bool

    @property
    def invite(self) -> Invite:
        source = self.source
        return source.invite if isinstance(source, Applicant) else source.invite.body

    def load_invitation(self) -> Invitation | None:
        """Return None while the key of a link awaits its approval."""
        return self.source.load_invitation() if isinstance(self.source, Applicant) else self.source


class ParticipantRunner:
    def __init__(self, command: str, state_directory: Path | None, **given_options: Any) -> None:
        """`command` is join or audit. Options that are None keep their saved or default values."""
        exit_with_service()
        if invites := given_options.pop("invites", None):
            options = VolunteerOptions(
                invites=_split_invites(invites), holds_all_keys=bool(state_directory)
            )
        else:
            state_directory, options = load_options(state_directory, command)
        for option_name in "name", "team":
            if text := given_options.get(option_name):
                given_options[option_name] = normalize_name(text, f"--{option_name}")
        self._options = options = options.override_fields(**given_options)
        self._command = command
        self._link_counts: Counter[bytes] = Counter()
        self._run_ids: set[Digest] = set()
        self._machine_summary: MachineSummary | None = None
        self._examination_lock = asyncio.Lock()
        self._options_lock = asyncio.Lock()
        self._volunteers = [
            self._create_volunteer(
                token, state_directory if options.holds_all_keys or not index else None
            )
            for index, token in enumerate(options.invites)
        ]
        self._directory = self._volunteers[0].directory
        if len(self._run_ids) > 1:
            raise ConfigurationError(
                "the invites are for different runs; start one command for each"
            )
        if len({item.invite.name for item in self._volunteers}) < len(self._volunteers):
            raise ConfigurationError("an invite is given twice")
        self._limits = options.build_limits()

    def _create_volunteer(self, token: str, directory: Path | None) -> _Volunteer:
        """A link that is given several times has one key for each."""
        source: Invitation | Applicant
        if link_token := parse_link_token(token):
            link_id = link_token.link.body.link_id
            source = Applicant(link_token, directory, self._link_counts[link_id])
            self._link_counts[link_id] += 1
            invite, directory, run_id = source.invite, source.directory, link_token.run_id
        else:
            source = parse_invitation(token)
            invite, run_id = source.invite.body, source.run_id
            directory = directory or find_state_directory(source)
        self._run_ids.add(run_id)
        is_host = self._command == "join"
        is_auditor = self._options.audit if is_host else True
        if is_host and not invite.is_host:
            raise ConfigurationError("the invite has no host role; use `roundledger audit` with it")
        if is_auditor and not invite.is_auditor:
            raise ConfigurationError(
                "the invite has no auditor role; use `roundledger join` without --audit"
            )
        is_auditor = invite.is_auditor if is_auditor is None else is_auditor
        return _Volunteer(source, directory, is_auditor)

    def add_url(self, url: str) -> None:
        """Look at `url` too for the volunteer's run, or for its successor."""
        for item in self._volunteers:
            if invitation := item.load_invitation():
                latest = find_latest_invitation(item.directory, invitation)
                add_replica_url(get_key_path(item.directory, latest).with_suffix(".urls"), url)
            elif isinstance(item.source, Applicant):
                item.source.add_url(normalize_url(url))

    def perform_duties(self, *, as_json: bool) -> None:
        """Work until SIGINT or SIGTERM, or until every key is convicted or its run has ended."""
        count, machine = len(self._volunteers), None
        if count > 1:
            machine = Machine(self._limits, self._options.device, count, self._directory)
        views = create_views([item.invite.fixed_index for item in self._volunteers])
        thread_count = self._limits.compute_share(count).thread_count
        settings = ParticipantSettings(
            is_host=self._command == "join",
            audit_capacity=min(MAX_AUDIT_CAPACITY, _AUDIT_CAPACITY_PER_THREAD * thread_count),
            max_parallel_audits=thread_count,
            max_audits_per_round=self._options.max_audits_per_round,
        )
        departures: list[Departure | None] = [None] * count

        async def run_participant(number: int) -> None:
            view = views[number]
            try:
                departures[number] = await self._run_participant(number, settings, view, machine)
            except KeyRefusedError as error:
                if count == 1:
                    raise
                view.show_refusal(str(error))
                departures[number] = Departure.REFUSED

        async def run_participants() -> None:
            async with TaskScope() as scope:
                scope.create_task(collect_garbage_periodically())
                await run_concurrently(map(run_participant, range(count)))

        with _open_runner(as_json) as runner:
            with views[0]:
                run_until_stopped(runner, run_participants)
            for view, departure in zip(views, departures, strict=True):
                _print_summary(
                    view.build_report(departure), view.format_summary(departure), as_json
                )
            if {Departure.CONVICTED, Departure.REFUSED}.intersection(departures):
                raise typer.Exit(1)

    def audit_contribution(
        self,
        round_number: int,
        host_index: ParticipantIndex,
        run_prefix: str | None,
        *,
        as_json: bool,
    ) -> None:
        if len(self._volunteers) > 1:
            raise ConfigurationError("--round and --host need exactly one invite")
        if max(round_number, host_index) > MAX_INTEGER:
            raise ConfigurationError(f"--round and --host must not exceed {MAX_INTEGER}")
        if (invitation := self._volunteers[0].load_invitation()) is None:
            raise ConfigurationError("the owner has not approved this key; apply without --round")
        run_id, challenged_headers = self._select_run(invitation, run_prefix), []
        print_retry = create_retry_printer()

        def handle_event(event: ParticipantEvent) -> None:
            if isinstance(event, RequestFailed):
                print_retry(RoundledgerError(event.message))
            elif isinstance(event, ChallengeOpened):
                challenged_headers.append(event.header)

        async def run_audit() -> ChallengeOutcome:
            async with volunteer.join_run(
                invitation,
                self._directory,
                limits=self._limits,
                device=self._options.device,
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
            outcome = run_until_stopped(runner, run_audit)
            _report_audit(outcome, run_id, round_number, host_index, as_json)

    def _select_run(self, invitation: Invitation, run_prefix: str | None) -> Digest:
        """Every run has its own round numbers, so a wrong guess could call a fake correct."""
        run_ids = [item.run_id for item in list_invitations(self._directory, invitation)]
        prefix = (run_prefix or "").strip().lower()
        if len(matches := [item for item in run_ids if item.hex().startswith(prefix)]) == 1:
            return matches[0]
        raise ConfigurationError(
            "name the run to audit with --run. The invite's run and the successors that this key "
            f"has followed are {', '.join(item.hex()[:RUN_PREFIX_CHARACTERS] for item in run_ids)}"
        )

    async def _run_participant(
        self,
        number: int,
        settings: ParticipantSettings,
        view: ParticipantView,
        machine: Machine | None,
    ) -> Departure:
        source, directory, is_auditor = self._volunteers[number]
        settings = replace(settings, is_auditor=is_auditor)

        def show_failure(error: Exception) -> None:
            view.show_event(RequestFailed(str(error)))

        invitation = (
            await self._apply(source, view, show_failure)
            if isinstance(source, Applicant)
            else source
        )
        while True:
            try:
                async with volunteer.join_run(
                    invitation,
                    directory,
                    settings=settings,
                    limits=self._limits,
                    device=self._options.device,
                    on_event=view.show_event,
                    may_restart_process=True,
                    machine=machine,
                    participant_number=number,
                    name=self._options.name,
                    team=self._options.team,
                ) as participant:
                    await self._save_options(show_failure)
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

    async def _apply(
        self, applicant: Applicant, view: ParticipantView, on_error: Callable[[Exception], None]
    ) -> Invitation:
        async def examine_machine(connection: Connection) -> MachineSummary:
            async with self._examination_lock:
                if self._machine_summary is None:
                    machine = Machine(self._limits, self._options.device)
                    self._machine_summary = await summarize_machine(
                        connection, machine, view.show_examination
                    )
                return self._machine_summary

        async def report_application() -> None:
            view.show_application(applicant.invite.name)
            await self._save_options(on_error)

        profile = Profile(name=self._options.name or "", team=self._options.team or "")
        try:
            return await applicant.wait_for_approval(
                profile, examine_machine, report_application, on_error
            )
        except InvalidRequestError as error:
            raise InvalidRequestError(f"the application is refused: {error}") from error

    async def _save_options(self, on_error: Callable[[Exception], None]) -> None:
        """Call it once the run has a key, so that a failed start replaces no working options."""
        try:
            async with self._options_lock:
                await asyncio.to_thread(save_options, self._directory, self._command, self._options)
        except RoundledgerError as error:
            on_error(
                RoundledgerError(f"{error}; the next start needs the invite and options again")
            )


def _split_invites(words: Sequence[str]) -> tuple[str, ...]:
    """A shell splits a pasted invite at its spaces and line breaks."""
    first, *others = re.split(r"(?i)(?=rl[0-9]{1,4}_)", " ".join(words).replace(",", " "))
    return tuple(others) if others and not re.search(r"\w", first) else (" ".join(words),)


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
