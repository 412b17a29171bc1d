"""`roundledger doctor`."""

from __future__ import annotations

import sys
from typing import TYPE_CHECKING, Annotated

import typer

from roundledger.cli.downstream import query_run
from roundledger.cli.options import JsonOption
from roundledger.cli.output import ExitStatus, escape_text, print_report
from roundledger.cli.participate import CacheLimit, CpuCores, Device

if TYPE_CHECKING:
    from roundledger.client.calls.session import Session
    from roundledger.client.local.machine_report import MachineReport
    from roundledger.protocol.manifest import Run


def check_machine(
    url: Annotated[str, typer.Argument(help="The URL of any replica.")],
    owner_key: Annotated[str, typer.Option(help="The owner's public key, from the owner.")],
    cpu_cores: CpuCores = None,
    device: Device = None,
    cache_mib: CacheLimit = None,
    as_json: JsonOption = False,
) -> None:
    """Check whether this machine can contribute to a run, and how fast. It needs no invite."""
    from roundledger.client.calls.reader import Reader
    from roundledger.client.local.examination import describe_work, examine_machine
    from roundledger.client.local.machine import Machine
    from roundledger.client.local.saved_options import VolunteerOptions

    async def fetch_work(session: Session, run: Run) -> tuple[Run, MachineReport]:
        return run, await describe_work(Reader(session), run)

    def print_progress(message: str) -> None:
        print(escape_text(message), file=sys.stderr, flush=True)

    options = VolunteerOptions(invites=()).override_fields(
        cpu_cores=cpu_cores, device=device, cache_mib=cache_mib
    )
    machine = Machine(options.build_limits(), options.device)
    run, work = query_run(url, owner_key, fetch_work)
    report = examine_machine(run, work, machine, print_progress)
    print_report(report, *_format_report(report), as_json=as_json)
    if not report.can_contribute:
        raise typer.Exit(ExitStatus.FAILURE)


def _format_report(report: MachineReport) -> list[str]:
    from roundledger.protocol.amendments import LOCAL_STEPS

    round_seconds, lines = report.round_seconds, []
    for speed in report.devices:
        seconds = speed.compute_contribution_seconds(report.program_settings.get(LOCAL_STEPS, 1))
        rate = f", {speed.tokens_per_second:,.0f} tokens/s" if speed.tokens_per_second else ""
        lines.append(
            f"{speed.device}: passed the self-test; a contribution takes {seconds:.3g} s, "
            f"{seconds / round_seconds:.0%} of a round{rate}"
        )
    return [
        *lines,
        f"Transfers: up to {report.weights_bytes / 1e6:,.1f} MB at the start, and then "
        f"{report.upload_bytes_per_round / 1e6:,.1f} MB up and "
        f"{report.download_bytes_per_round / 1e6:,.1f} MB down in each round of "
        f"{round_seconds:g} s. This machine's link was not measured.",
        f"This machine cannot contribute: {report.problem}"
        if report.problem
        else "This machine can contribute. Ask the run's owner for an invite.",
    ]
