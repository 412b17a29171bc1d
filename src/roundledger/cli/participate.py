"""`roundledger join` and `roundledger audit`."""

from pathlib import Path
from typing import Annotated

import typer

from roundledger.cli.options import JsonOption
from roundledger.protocol.errors import ConfigurationError

MAX_CPU_CORES = 64

Invites = Annotated[
    list[str] | None,
    typer.Argument(
        envvar="ROUNDLEDGER_INVITE",
        help="An invite or a sign-up link from the run's owner, or one for each GPU. Default: "
        "those of the last start, with its options.",
        show_default=False,
    ),
]
StateDirectory = Annotated[
    Path | None,
    typer.Option(help="Holds your key. Default: one per invite in ~/.local/state/roundledger."),
]
Url = Annotated[
    str | None, typer.Option(help="A replica of the run or its successor, if all have moved.")
]
CpuCores = Annotated[
    float | None,
    typer.Option(
        min=0.01, max=MAX_CPU_CORES, help="CPU limit; 0.5 is half of one core. Default: 1."
    ),
]
UploadLimit = Annotated[float | None, typer.Option(min=0.001, help="Upload limit in Mbit/s.")]
DownloadLimit = Annotated[float | None, typer.Option(min=0.001, help="Download limit in Mbit/s.")]
CacheLimit = Annotated[
    int | None,
    typer.Option(min=1, help="Memory for versions of the weights. Default: up to 1024."),
]
Device = Annotated[
    str | None,
    typer.Option(help="cpu, or GPUs such as cuda:0,cuda:2. Default: every GPU, or else the CPU."),
]
AuditLimit = Annotated[float | None, typer.Option(help="Limit on audits per round length.")]
DisplayName = Annotated[
    str | None, typer.Option(help="Your public name in the rankings. An empty one removes it.")
]
Team = Annotated[str | None, typer.Option(help="The public name of your team, likewise.")]


def join_run(
    invites: Invites = None,
    audit: Annotated[
        bool | None,
        typer.Option(
            "--audit/--no-audit",
            help="Audit others whenever your own update is done. Default: if the invite allows it.",
            show_default=False,
        ),
    ] = None,
    state_directory: StateDirectory = None,
    url: Url = None,
    cpu_cores: CpuCores = None,
    device: Device = None,
    upload_mbit: UploadLimit = None,
    download_mbit: DownloadLimit = None,
    cache_mib: CacheLimit = None,
    max_audits_per_round: AuditLimit = None,
    name: DisplayName = None,
    team: Team = None,
    as_json: JsonOption = False,
) -> None:
    """Contribute an update to every round. Stop with Ctrl-C, and continue without arguments."""
    from roundledger.cli.participant_runner import ParticipantRunner

    runner = ParticipantRunner(
        "join",
        state_directory,
        invites=invites,
        audit=audit,
        cpu_cores=cpu_cores,
        device=device,
        upload_mbit=upload_mbit,
        download_mbit=download_mbit,
        cache_mib=cache_mib,
        max_audits_per_round=max_audits_per_round,
        name=name,
        team=team,
    )
    if url:
        runner.add_url(url)
    runner.perform_duties(as_json=as_json)


def audit_run(
    invites: Invites = None,
    round_number: Annotated[
        int | None,
        typer.Option("--round", min=1, help="With --host: audit one contribution and exit."),
    ] = None,
    host_index: Annotated[int | None, typer.Option("--host", min=0, help="See --round.")] = None,
    run_prefix: Annotated[
        str | None,
        typer.Option("--run", help="With --round, after a hand-over: the start of the run's id."),
    ] = None,
    state_directory: StateDirectory = None,
    url: Url = None,
    cpu_cores: CpuCores = None,
    device: Device = None,
    upload_mbit: UploadLimit = None,
    download_mbit: DownloadLimit = None,
    cache_mib: CacheLimit = None,
    max_audits_per_round: AuditLimit = None,
    name: DisplayName = None,
    team: Team = None,
    as_json: JsonOption = False,
) -> None:
    """Re-execute the contributions that the ledger assigns, and challenge any that differs."""
    from roundledger.cli.participant_runner import ParticipantRunner
    from roundledger.protocol.identifiers import ParticipantIndex

    if (round_number is None) != (host_index is None):
        raise ConfigurationError("--round and --host must be given together")
    if run_prefix is not None and round_number is None:
        raise ConfigurationError("--run needs --round and --host")
    runner = ParticipantRunner(
        "audit",
        state_directory,
        invites=invites,
        cpu_cores=cpu_cores,
        device=device,
        upload_mbit=upload_mbit,
        download_mbit=download_mbit,
        cache_mib=cache_mib,
        max_audits_per_round=max_audits_per_round,
        name=name,
        team=team,
    )
    if url:
        runner.add_url(url)
    if round_number is None or host_index is None:
        runner.perform_duties(as_json=as_json)
    else:
        runner.audit_contribution(
            round_number, ParticipantIndex(host_index), run_prefix, as_json=as_json
        )
