"""`roundledger join` and `roundledger audit`."""

import asyncio
import os
import signal
from contextlib import suppress
from pathlib import Path
from typing import Annotated, cast

import typer

from roundledger.cli.options import JsonOption
from roundledger.cli.output import print_report
from roundledger.cli.participant_view import ParticipantView
from roundledger.client import volunteer
from roundledger.client.context import ParticipantSettings
from roundledger.client.invitation import Invitation, parse_invitation
from roundledger.client.participant import Departure
from roundledger.client.weights_cache import DEFAULT_CACHE_BYTES
from roundledger.network.settings import MEBIBYTE
from roundledger.protocol.api.participation import MAX_AUDIT_CAPACITY
from roundledger.protocol.encoding import MAX_INTEGER
from roundledger.protocol.errors import ConfigurationError

_BYTES_PER_MEGABIT = 125_000
_AUDIT_CAPACITY_PER_THREAD = 8

Invite = Annotated[
    str, typer.Argument(envvar="ROUNDLEDGER_INVITE", help="The token from the run's owner.")
]
StateDirectory = Annotated[
    Path | None,
    typer.Option(help="Holds your key. Default: one per invite in ~/.local/state/roundledger."),
]
CpuCores = Annotated[
    float,
    typer.Option(min=0.01, max=MAX_AUDIT_CAPACITY, help="CPU limit; 0.5 is half of one core."),
]
UploadLimit = Annotated[float | None, typer.Option(min=0.001, help="Upload limit in Mbit/s.")]
DownloadLimit = Annotated[float | None, typer.Option(min=0.001, help="Download limit in Mbit/s.")]
CacheLimit = Annotated[int, typer.Option(min=1, help="Memory for versions of the weights, in MiB.")]
AuditLimit = Annotated[float | None, typer.Option(help="Limit on audits per round length.")]


def join_run(
    invite: Invite,
    audit: Annotated[
        bool, typer.Option("--audit", help="Audit others whenever your own update is done.")
    ] = False,
    state_directory: StateDirectory = None,
    cpu_cores: CpuCores = 1.0,
    upload_mbit: UploadLimit = None,
    download_mbit: DownloadLimit = None,
    cache_mib: CacheLimit = DEFAULT_CACHE_BYTES // MEBIBYTE,
    max_audits_per_round: AuditLimit = None,
    as_json: JsonOption = False,
) -> None:
    """Contribute an update to every round. Stop with Ctrl-C, and repeat the command to continue."""
    invitation = _parse_invite(invite, needs_host=True, needs_auditor=audit)
    limits = _build_limits(cpu_cores, upload_mbit, download_mbit, cache_mib)
    settings = _build_settings(limits, max_audits_per_round, is_host=True, is_auditor=audit)
    _run_participant(invitation, state_directory, settings, limits, as_json=as_json)


def audit_run(
    invite: Invite,
    round_number: Annotated[
        int | None,
        typer.Option(
            "--round", min=1, max=MAX_INTEGER, help="With --host: audit one contribution and exit."
        ),
    ] = None,
    host_index: Annotated[
        int | None, typer.Option("--host", min=0, max=MAX_INTEGER, help="See --round.")
    ] = None,
    state_directory: StateDirectory = None,
    cpu_cores: CpuCores = 1.0,
    upload_mbit: UploadLimit = None,
    download_mbit: DownloadLimit = None,
    cache_mib: CacheLimit = DEFAULT_CACHE_BYTES // MEBIBYTE,
    max_audits_per_round: AuditLimit = None,
    as_json: JsonOption = False,
) -> None:
    """Re-execute the contributions that the ledger assigns, and challenge any that differs."""
    invitation = _parse_invite(invite, needs_host=False, needs_auditor=True)
    limits = _build_limits(cpu_cores, upload_mbit, download_mbit, cache_mib)
    settings = _build_settings(limits, max_audits_per_round, is_host=False, is_auditor=True)
    if round_number is None and host_index is None:
        _run_participant(invitation, state_directory, settings, limits, as_json=as_json)
        return
    if round_number is None or host_index is None:
        raise ConfigurationError("--round and --host must be given together")

    async def audit_contribution() -> bool:
        directory = state_directory or _get_default_directory(invitation)
        async with volunteer.join_run(invitation, directory, limits=limits) as participant:
            await participant.enroll()
            return await participant.audit_contribution(round_number, host_index)

    is_correct = asyncio.run(audit_contribution())
    result = "is correct" if is_correct else "differs; the referee will settle your challenge"
    print_report(
        {"round_number": round_number, "host_index": host_index, "is_correct": is_correct},
        f"The contribution of host {host_index} to round {round_number} {result}.",
        as_json=as_json,
    )


def _parse_invite(token: str, *, needs_host: bool, needs_auditor: bool) -> Invitation:
    invitation = parse_invitation(token)
    if needs_host and not invitation.invite.body.is_host:
        raise ConfigurationError("the invite has no host role; use `roundledger audit` with it")
    if needs_auditor and not invitation.invite.body.is_auditor:
        raise ConfigurationError(
            "the invite has no auditor role; use `roundledger join` without --audit"
        )
    return invitation


def _build_settings(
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


def _build_limits(
    cpu_cores: float, upload_mbit: float | None, download_mbit: float | None, cache_mib: int
) -> volunteer.ResourceLimits:
    return volunteer.ResourceLimits(
        cpu_cores=cpu_cores,
        upload_bytes_per_second=upload_mbit and upload_mbit * _BYTES_PER_MEGABIT,
        download_bytes_per_second=download_mbit and download_mbit * _BYTES_PER_MEGABIT,
        cache_bytes=cache_mib * MEBIBYTE,
    )


def _get_default_directory(invitation: Invitation) -> Path:
    state_home = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state")
    return state_home / "roundledger" / volunteer.format_participant_id(invitation)


def _run_participant(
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
