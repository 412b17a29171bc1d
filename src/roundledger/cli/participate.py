"""`roundledger join` and `roundledger audit`."""

import inspect
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any, NamedTuple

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


class ParticipantOptions(NamedTuple):
    invite: Invite
    state_directory: StateDirectory = None
    cpu_cores: CpuCores = 1.0
    upload_mbit: UploadLimit = None
    download_mbit: DownloadLimit = None
    cache_mib: CacheLimit = None
    max_audits_per_round: AuditLimit = None
    as_json: JsonOption = False


def _expand_options(command: Callable[..., None]) -> Callable[..., None]:
    """Show Typer the fields of `ParticipantOptions` in place of `command`'s first parameter."""

    def run_command(**arguments: Any) -> None:
        command(ParticipantOptions(*map(arguments.pop, ParticipantOptions._fields)), **arguments)

    _, *own_parameters = inspect.signature(command).parameters.values()
    parameters = [*inspect.signature(ParticipantOptions).parameters.values(), *own_parameters]
    vars(run_command)["__signature__"] = inspect.Signature(parameters)
    run_command.__doc__ = command.__doc__
    return run_command


@_expand_options
def join_run(
    options: ParticipantOptions,
    audit: Annotated[
        bool, typer.Option("--audit", help="Audit others whenever your own update is done.")
    ] = False,
) -> None:
    """Contribute an update to every round. Stop with Ctrl-C, and repeat the command to continue."""
    _run_roles(options, is_host=True, is_auditor=audit)


@_expand_options
def audit_run(
    options: ParticipantOptions,
    round_number: Annotated[
        int | None,
        typer.Option("--round", min=1, help="With --host: audit one contribution and exit."),
    ] = None,
    host_index: Annotated[int | None, typer.Option("--host", min=0, help="See --round.")] = None,
) -> None:
    """Re-execute the contributions that the ledger assigns, and challenge any that differs."""
    if (round_number is None) != (host_index is None):
        raise ConfigurationError("--round and --host must be given together")
    slot = None if round_number is None or host_index is None else (round_number, host_index)
    _run_roles(options, is_host=False, is_auditor=True, audited_slot=slot)


def _run_roles(
    options: ParticipantOptions,
    *,
    is_host: bool,
    is_auditor: bool,
    audited_slot: tuple[int, int] | None = None,
) -> None:
    from roundledger.cli import participant_runner as runner

    invitation = runner.parse_invite(options.invite, needs_host=is_host, needs_auditor=is_auditor)
    limits = runner.build_limits(
        options.cpu_cores, options.upload_mbit, options.download_mbit, options.cache_mib
    )
    settings = runner.build_settings(
        limits, options.max_audits_per_round, is_host=is_host, is_auditor=is_auditor
    )
    directory, as_json = options.state_directory, options.as_json
    if audited_slot:
        runner.audit_one_contribution(invitation, directory, limits, *audited_slot, as_json=as_json)
    else:
        runner.run_participant(invitation, directory, settings, limits, as_json=as_json)
