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
from roundledger.client.invitation import parse_invitation
from roundledger.client.participant import Departure
from roundledger.client.state_directory import find_state_directory, get_key_path
from roundledger.client.succession import find_latest_invitation, follow_successor
from roundledger.client.weights_cache import DEFAULT_CACHE_BYTES
from roundledger.protocol.api.participation import MAX_AUDIT_CAPACITY
from roundledger.protocol.encoding import MAX_INTEGER, MEBIBYTE
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)

_BYTES_PER_MEGABIT = 125_000
_AUDIT_CAPACITY_PER_THREAD = 8


def build_limits(
    cpu_cores: float, upload_mbit: float | None, download_mbit: float | None, cache_mib: int | None
) -> volunteer.ResourceLimits:
    return volunteer.ResourceLimits(
        cpu_cores=cpu_cores,
        upload_bytes_per_second=upload_mbit and upload_mbit * _BYTES_PER_MEGABIT,
        download_bytes_per_second=download_mbit and download_mbit * _BYTES_PER_MEGABIT,
        cache_bytes=cache_mib * MEBIBYTE if cache_mib else DEFAULT_CACHE_BYTES,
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
        departure = None
        view = ParticipantView(self._invitation.invite.body.participant_index)
        with view, suppress(asyncio.CancelledError, KeyboardInterrupt):
            departure = asyncio.run(self._run_participant(settings, view))
        print_report(view.build_report(departure), view.format_summary(departure), as_json=as_json)
        if departure is Departure.CONVICTED:
            raise typer.Exit(1)

    def audit_contribution(
        self, round_number: int, host_index: ParticipantIndex, *, as_json: bool
    ) -> None:
        if max(round_number, host_index) > MAX_INTEGER:
            raise ConfigurationError(f"--round and --host must not exceed {MAX_INTEGER}")
        is_correct = asyncio.run(self._run_audit(round_number, host_index))
        result = "is correct" if is_correct else "differs; the referee has settled your challenge"
        print_report(
            {"round_number": round_number, "host_index": host_index, "is_correct": is_correct},
            f"The contribution of host {host_index} to round {round_number} {result}.",
            as_json=as_json,
        )

    async def _run_participant(
        self, settings: ParticipantSettings, view: ParticipantView
    ) -> Departure:
        invitation, directory = self._invitation, self._directory
        task = cast(asyncio.Task[Departure], asyncio.current_task())
        # Windows has no such handlers, and `asyncio.run` cancels the task at Ctrl-C.
        for signal_number in (signal.SIGINT, signal.SIGTERM) if os.name == "posix" else ():
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        while True:
            invitation = find_latest_invitation(directory, invitation)
            async with volunteer.join_run(
                invitation,
                directory,
                settings=settings,
                limits=self._limits,
                device=self._device,
                on_event=view.show_event,
                may_restart_process=True,
            ) as participant:
                view.show_start(
                    participant.manifest, get_key_path(directory, invitation), self._limits
                )
                if invitation.invite.body.is_auditor and not settings.is_auditor:
                    view.show_unused_auditor_role()
                departure = await participant.run()
            if participant.handover is None:
                return departure
            view.show_handover(participant.handover.replica_urls[0])
            if not await follow_successor(invitation, directory, participant.handover):
                return departure

    async def _run_audit(self, round_number: int, host_index: ParticipantIndex) -> bool:
        async with volunteer.join_run(
            self._invitation,
            self._directory,
            limits=self._limits,
            device=self._device,
            may_restart_process=True,
        ) as participant:
            is_correct = await participant.audit_contribution(round_number, host_index)
            await participant.answer_disputes()
            return is_correct
