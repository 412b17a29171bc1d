"""Runs the participant of `roundledger join` or `roundledger audit`, and reports its result."""

import asyncio
import os
import signal
from contextlib import suppress
from pathlib import Path
from typing import cast

import typer

from roundledger.cli.output import print_report
from roundledger.cli.participant_view import ParticipantView
from roundledger.client import volunteer
from roundledger.client.context import ParticipantSettings
from roundledger.client.invitation import Invitation, parse_invitation
from roundledger.client.participant import Departure
from roundledger.client.weights_cache import DEFAULT_CACHE_BYTES
from roundledger.protocol.api.participation import MAX_AUDIT_CAPACITY
from roundledger.protocol.encoding import MAX_INTEGER, MEBIBYTE
from roundledger.protocol.errors import ConfigurationError

_BYTES_PER_MEGABIT = 125_000
_AUDIT_CAPACITY_PER_THREAD = 8


def parse_invite(token: str, *, needs_host: bool, needs_auditor: bool) -> Invitation:
    invitation = parse_invitation(token)
    if needs_host and not invitation.invite.body.is_host:
        raise ConfigurationError("the invite has no host role; use `roundledger audit` with it")
    if needs_auditor and not invitation.invite.body.is_auditor:
        raise ConfigurationError(
            "the invite has no auditor role; use `roundledger join` without --audit"
        )
    return invitation


def build_settings(
    limits: volunteer.ResourceLimits,
    max_audits_per_round: float | None,
    *,
    is_host: bool,
    is_auditor: bool,
) -> ParticipantSettings:
    thread_count = limits.thread_count
    return ParticipantSettings(
        is_host=is_host,
        is_auditor=is_auditor,
        audit_capacity=min(MAX_AUDIT_CAPACITY, _AUDIT_CAPACITY_PER_THREAD * thread_count),
        max_parallel_audits=thread_count,
        max_audits_per_round=max_audits_per_round,
    )


def build_limits(
    cpu_cores: float, upload_mbit: float | None, download_mbit: float | None, cache_mib: int | None
) -> volunteer.ResourceLimits:
    return volunteer.ResourceLimits(
        cpu_cores=cpu_cores,
        upload_bytes_per_second=upload_mbit and upload_mbit * _BYTES_PER_MEGABIT,
        download_bytes_per_second=download_mbit and download_mbit * _BYTES_PER_MEGABIT,
        cache_bytes=cache_mib * MEBIBYTE if cache_mib else DEFAULT_CACHE_BYTES,
    )


def _get_default_directory(invitation: Invitation) -> Path:
    state_home = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state")
    return state_home / "roundledger" / volunteer.format_participant_id(invitation)


def run_participant(
    invitation: Invitation,
    state_directory: Path | None,
    settings: ParticipantSettings,
    limits: volunteer.ResourceLimits,
    *,
    as_json: bool,
) -> None:
    directory = state_directory or _get_default_directory(invitation)
    participant_index = invitation.invite.body.participant_index

    async def perform_duties() -> Departure:
        task = cast(asyncio.Task[Departure], asyncio.current_task())
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        async with volunteer.join_run(
            invitation, directory, settings=settings, limits=limits, on_event=view.show_event
        ) as participant:
            view.show_start(participant.manifest, volunteer.get_key_path(directory, invitation))
            return await participant.run()

    departure = None
    with ParticipantView(participant_index) as view, suppress(asyncio.CancelledError):
        departure = asyncio.run(perform_duties())
    report = view.build_report(departure)
    print_report(report, view.format_summary(departure), as_json=as_json)
    if departure is Departure.CONVICTED:
        raise typer.Exit(1)


def audit_one_contribution(
    invitation: Invitation,
    state_directory: Path | None,
    limits: volunteer.ResourceLimits,
    round_number: int,
    host_index: int,
    *,
    as_json: bool,
) -> None:
    if max(round_number, host_index) > MAX_INTEGER:
        raise ConfigurationError(f"--round and --host must not exceed {MAX_INTEGER}")

    async def audit_contribution() -> bool:
        directory = state_directory or _get_default_directory(invitation)
        async with volunteer.join_run(invitation, directory, limits=limits) as participant:
            await participant.enroll()
            is_correct = await participant.audit_contribution(round_number, host_index)
            await participant.answer_disputes()
            return is_correct

    is_correct = asyncio.run(audit_contribution())
    result = "is correct" if is_correct else "differs; the referee has settled your challenge"
    print_report(
        {"round_number": round_number, "host_index": host_index, "is_correct": is_correct},
        f"The contribution of host {host_index} to round {round_number} {result}.",
        as_json=as_json,
    )
