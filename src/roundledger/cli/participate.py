"""`roundledger join` and `roundledger audit`."""

from pathlib import Path
from typing import Annotated

import typer

from roundledger.cli.options import JsonOption
from roundledger.protocol.errors import ConfigurationError

MAX_CPU_CORES = 64

Invite = Annotated[
    str, typer.Argument(envvar="ROUNDLEDGER_INVITE", help="The token from the run's owner.")
]
StateDirectory = Annotated[
    Path | None,
    typer.Option(help="Holds your key. Default: one per invite in ~/.local/state/roundledger."),
]
CpuCores = Annotated[
    float,
    typer.Option(min=0.01, max=MAX_CPU_CORES, help="CPU limit; 0.5 is half of one core."),
]
UploadLimit = Annotated[float | None, typer.Option(min=0.001, help="Upload limit in Mbit/s.")]
DownloadLimit = Annotated[float | None, typer.Option(min=0.001, help="Download limit in Mbit/s.")]
CacheLimit = Annotated[
    int | None, typer.Option(min=1, help="Memory for versions of the weights. Default: 1024 MiB.")
]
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
    cache_mib: CacheLimit = None,
    max_audits_per_round: AuditLimit = None,
    as_json: JsonOption = False,
) -> None:
    """Contribute an update to every round. Stop with Ctrl-C, and repeat the command to continue."""
    from roundledger.cli import participant_runner as runner

    invitation = runner.parse_invite(invite, needs_host=True, needs_auditor=audit)
    limits = runner.build_limits(cpu_cores, upload_mbit, download_mbit, cache_mib)
    settings = runner.build_settings(limits, max_audits_per_round, is_host=True, is_auditor=audit)
    runner.run_participant(invitation, state_directory, settings, limits, as_json=as_json)


def audit_run(
    invite: Invite,
    round_number: Annotated[
        int | None,
        typer.Option("--round", min=1, help="With --host: audit one contribution and exit."),
    ] = None,
    host_index: Annotated[int | None, typer.Option("--host", min=0, help="See --round.")] = None,
    state_directory: StateDirectory = None,
    cpu_cores: CpuCores = 1.0,
    upload_mbit: UploadLimit = None,
    download_mbit: DownloadLimit = None,
    cache_mib: CacheLimit = None,
    max_audits_per_round: AuditLimit = None,
    as_json: JsonOption = False,
) -> None:
    """Re-execute the contributions that the ledger assigns, and challenge any that differs."""
    from roundledger.cli import participant_runner as runner

    invitation = runner.parse_invite(invite, needs_host=False, needs_auditor=True)
    limits = runner.build_limits(cpu_cores, upload_mbit, download_mbit, cache_mib)
    settings = runner.build_settings(limits, max_audits_per_round, is_host=False, is_auditor=True)
    if round_number is None and host_index is None:
        runner.run_participant(invitation, state_directory, settings, limits, as_json=as_json)
        return
    if round_number is None or host_index is None:
        raise ConfigurationError("--round and --host must be given together")
    runner.audit_one_contribution(
        invitation, state_directory, limits, round_number, host_index, as_json=as_json
    )
