"""`init` and `invite`."""

from __future__ import annotations

import shlex
import sys
from contextlib import suppress
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from roundledger.cli.options import (
    JsonOption,
    MachinesOption,
    RunDirectoryArgument,
    check_new_file,
    parse_owner_key,
)
from roundledger.cli.orders import print_notes
from roundledger.cli.output import print_report
from roundledger.cli.sizing_options import AdmittedShareOption, MachineReportsOption
from roundledger.protocol.errors import ConfigurationError

if TYPE_CHECKING:
    from roundledger.owner.ordering.signing import Owner
    from roundledger.owner.setup.settings import RunSettings
    from roundledger.protocol.manifest import Manifest

_UNCHECKED_PARENT = (
    "Not checked: the advisories that the parent run logged after the download (--parent-url). "
    "`fetch` and `verify` will say that they cannot account for that run."
)


class InviteRole(StrEnum):
    HOST = "host"
    AUDITOR = "auditor"
    BOTH = "both"


def initialize_run(
    directory: RunDirectoryArgument,
    draft: Annotated[
        bool, typer.Option("--draft", help="Only write run.toml, to edit it before signing.")
    ] = False,
    name: Annotated[str | None, typer.Option(help="The run's name.")] = None,
    text: Annotated[
        list[Path] | None, typer.Option(help="The training text. Repeat it to concatenate files.")
    ] = None,
    model: Annotated[
        str | None, typer.Option(help="Train a Llama: a Hub name, a directory or a config.json.")
    ] = None,
    data: Annotated[
        list[Path] | None,
        typer.Option(help="With --model: a file, directory or glob of text, JSONL or Parquet."),
    ] = None,
    validation_data: Annotated[
        list[Path] | None, typer.Option(help="With --model: the held-out data.")
    ] = None,
    tokenizer: Annotated[str | None, typer.Option(help="With --model: another tokenizer.")] = None,
    random_weights: Annotated[
        bool, typer.Option("--random-weights", help="With --model: train from scratch.")
    ] = False,
    license_file: Annotated[
        Path | None, typer.Option("--license", help="With --model: the checkpoints' licence file.")
    ] = None,
    machines: MachinesOption = None,
    replicas: Annotated[int | None, typer.Option(help="The number of replicas.")] = None,
    round_seconds: Annotated[float | None, typer.Option(help="The length of a round.")] = None,
    rounds: Annotated[int | None, typer.Option(help="End the run after this round.")] = None,
    machine_reports: MachineReportsOption = None,
    admitted_share: AdmittedShareOption = None,
    first_port: Annotated[int | None, typer.Option(help="The lowest port on each server.")] = None,
    checkpoint: Annotated[
        Path | None, typer.Option("--from", help="Start from this fetched, final checkpoint.")
    ] = None,
    owner_key: Annotated[
        str | None, typer.Option(help="With --from: the public key of that checkpoint's owner.")
    ] = None,
    parent_urls: Annotated[
        list[str] | None,
        typer.Option("--parent-url", help="With --from: a replica to ask for newer advisories."),
    ] = None,
    parent_directory: Annotated[
        Path | None, typer.Option(help="With --from: that run's directory, for its exclusions.")
    ] = None,
    skip_exclusions: Annotated[
        bool, typer.Option("--skip-exclusions", help="With --from: go on despite exclusions.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Create keys, the signed manifest and one directory per node from DIRECTORY/run.toml.

    If that file does not exist, it is written from the options and the defaults.
    """
    from roundledger.owner.directory import RunDirectory
    from roundledger.owner.setup.creation import create_run, format_run_file
    from roundledger.owner.setup.settings import RunSettings
    from roundledger.protocol.amendments import LOCAL_STEPS
    from roundledger.storage.local_files import write_file
    from roundledger.storage.settings_files import read_settings, update_settings_file

    if (checkpoint is None) != (owner_key is None):
        raise ConfigurationError("--from and --owner-key must be given together")
    if (parent_urls or parent_directory or skip_exclusions) and checkpoint is None:
        raise ConfigurationError(
            "--skip-exclusions, --parent-directory or --parent-url needs --from"
        )
    text_files = [str(path.absolute()) for path in text or ()]
    parent = {
        "owner_key": owner_key,
        "urls": parent_urls or [],
        "directory": parent_directory and str(parent_directory.absolute()),
        "skip_exclusions": skip_exclusions,
    }
    defaults = _build_defaults(checkpoint, owner_key)
    if checkpoint and defaults.training.program == "llama":
        model = model or str(checkpoint)
    model_options = {
        "source": _resolve_source(model),
        "data": [str(path.absolute()) for path in data or ()],
        "validation_data": [str(path.absolute()) for path in validation_data or ()],
        "tokenizer": _resolve_source(tokenizer),
        "random_weights": random_weights,
        "license_file": license_file and str(license_file.absolute()),
    }
    if any(model_options.values()) and not (model and data):
        raise ConfigurationError("training a Llama needs both --model and --data")
    options: dict[str, object] = {
        "model": model_options if model else None,
        "training.program": "llama" if model else None,
        "name": name,
        "parent": checkpoint and {"checkpoint": str(checkpoint.absolute()), **parent},
        "training.text_file": text_files[0] if len(text_files) == 1 else text_files or None,
        "cluster.machines": machines or None,
        "cluster.replica_count": replicas,
        "cluster.first_port": first_port,
        "rounds.round_seconds": round_seconds,
        "rounds.last_round": rounds,
    }
    overrides = {key: value for key, value in options.items() if value is not None}
    run_directory = RunDirectory(directory)
    run_directory.check_unused()
    run_file_path = run_directory.run_file_path
    needs_size = bool(machine_reports) or admitted_share is not None
    if overrides or draft or not run_file_path.exists():
        settings = _apply_overrides(defaults, overrides)
        if needs_size:
            settings = _size_work(settings, machine_reports, admitted_share)
        # An interrupted attempt with the same options has written an equal file.
        if run_file_path.exists() and (
            draft or run_file_path.read_bytes() != format_run_file(settings).encode()
        ):
            raise ConfigurationError(
                f"{run_file_path} already exists; edit it and repeat the command without "
                f"{'--draft' if draft else 'the options for ' + ', '.join(overrides)}"
            )
    else:
        settings = read_settings(run_file_path, RunSettings)
        if needs_size:
            settings = _size_work(settings, machine_reports, admitted_share)
            values = {
                "training.upper_step_factor": settings.training.upper_step_factor,
                f"training.program_settings.{LOCAL_STEPS}": settings.training.program_settings[
                    LOCAL_STEPS
                ],
            }
            update_settings_file(run_file_path, values, settings)
    if draft:
        write_file(run_file_path, format_run_file(settings).encode())
        command = f"roundledger init {shlex.quote(str(directory))}"
        message = f"Wrote {run_file_path}. Edit it, then run: {command}"
        print_report({"run_file": str(run_file_path)}, message, as_json=as_json)
    else:
        report_run(create_run(directory, settings, report_note=print_notes), as_json)
        for archive in settings.nodes.aggregator.list_archives():
            secret_path = run_directory.nodes_path / "aggregator-*" / archive.secret_key_file
            print_notes(
                f"Before the aggregators start, save the secret key of bucket {archive.bucket!r} "
                f"as {secret_path}, with mode 0600."
            )


def _size_work(
    settings: RunSettings, paths: list[Path] | None, admitted_share: float | None
) -> RunSettings:
    from roundledger.owner.setup.work_sizing import (
        WorkSizer,
        apply_size,
        describe_size,
        read_reports,
    )

    size = WorkSizer(settings, read_reports(paths or ())).choose_size(admitted_share)
    print_notes(describe_size(size))
    return apply_size(settings, size)


def _resolve_source(name: str | None) -> str | None:
    """Return an absolute path, or `name` unchanged if it can only be a name on the Hub."""
    return str(Path(name).absolute()) if name and Path(name).exists() else name


def _build_defaults(checkpoint: Path | None, owner_key: str | None) -> RunSettings:
    from roundledger.owner.setup.parent import load_parent_checkpoint
    from roundledger.owner.setup.settings import RunSettings

    if checkpoint is None or owner_key is None:
        return RunSettings()
    parent = load_parent_checkpoint(checkpoint, parse_owner_key(owner_key))
    return RunSettings(training=parent.build_training_settings())


def _apply_overrides(defaults: RunSettings, overrides: dict[str, object]) -> RunSettings:
    import msgspec

    from roundledger.storage.settings_files import convert_settings

    document = msgspec.to_builtins(defaults)
    for dotted_name, value in overrides.items():
        try:
            msgspec.json.encode(value)
        except UnicodeEncodeError as error:
            raise ConfigurationError(f"options: {dotted_name}={value!r} is not UTF-8") from error
        table_name, _, name = dotted_name.rpartition(".")
        (document[table_name] if table_name else document)[name] = value
    return convert_settings(document, type(defaults), "options")


def _describe_schedule(manifest: Manifest) -> str:
    from roundledger.protocol.manifest import MILLION

    (schedule,), shift = manifest.recipe.schedules, manifest.recipe.optimizer.rate_shift
    rate_ppm = schedule.compute_rate_ppm(manifest.initial_step_count + 1)
    return (
        f"The learning rate starts at {rate_ppm / MILLION:g} x 2^-{shift}, with "
        f"peak_rate = {schedule.peak_ppm / MILLION:g}."
    )


def report_run(owner: Owner, as_json: bool) -> None:
    from roundledger.ledger.audits.explanations import describe_assurance, describe_demand
    from roundledger.storage.closing_files import PARENT_CLOSING_NAME

    manifest, urls = owner.run.manifest, owner.directory.read_urls().urls
    path = shlex.quote(str(owner.directory.path))
    is_closed = (owner.directory.path / PARENT_CLOSING_NAME).exists()
    is_unchecked = manifest.parent and not (manifest.parent_urls or is_closed)
    print_report(
        {
            "run_id": owner.run.run_id,
            "owner_key": manifest.owner_key,
            "node_urls": urls,
            "manifest": manifest,
        },
        f"Created run {manifest.name!r} with {manifest.recipe.parameter_count:,} parameters.",
        f"  run id     {owner.run.run_id.hex()}",
        f"  owner key  {manifest.owner_key.hex()}",
        *(f"  {name:<13} {url}" for name, url in urls.items()),
        *([_UNCHECKED_PARENT] if is_unchecked else []),
        *([_describe_schedule(manifest)] if manifest.parent else []),
        describe_assurance(manifest.policy.audit),
        describe_demand(manifest.policy),
        "The training data will be public: anyone who reaches the servers can download it.",
        f"Publish the owner key. Back up {owner.directory.owner_path}; no server needs it.",
        f"Start all nodes here:  roundledger up {path}",
        f"Or each on its server: roundledger node {path}/nodes/NAME",
        f"Invite a volunteer:    roundledger invite {path}",
        as_json=as_json,
    )


def _check_run_needs_hosts(owner: Owner, role: InviteRole) -> None:
    """A complete run opens no round, but still takes the challenges of `audit --round`."""
    import asyncio

    from roundledger.owner.requests import fetch_best_status
    from roundledger.protocol.replies import RequestError

    status = None
    with suppress(RequestError):  # `invite` also works offline.
        status = asyncio.run(fetch_best_status(owner.directory))
    advice = "To let somebody check its final rounds, pass --role auditor"
    message = f"the run was handed over, so run `invite` on its successor's directory. {advice}"
    if status and status.is_run_complete and status.successor_urls:
        raise ConfigurationError(message)
    if not status and (marker_path := owner.directory.handover_marker_path).exists():
        raise ConfigurationError(
            f"{message}. If a restore has undone the hand-over, delete {marker_path}"
        )
    if status and status.is_run_complete:
        if role == InviteRole.HOST:
            raise ConfigurationError(f"the run has ended, so it needs no host. {advice}")
        print_notes("The run has ended, so its invites serve only for `audit --round`.")


def select_role(owner: Owner, role: InviteRole | None) -> InviteRole:
    # Volunteers of a version 1 run may not audit, and an absent auditor holds finality.
    role = role or (
        InviteRole.BOTH if owner.run.manifest.rules.draws_at_acceptance else InviteRole.HOST
    )
    if role != InviteRole.AUDITOR:
        _check_run_needs_hosts(owner, role)
    return role


def create_invites(
    directory: RunDirectoryArgument,
    count: Annotated[int, typer.Option(min=1, help="The number of invites.")] = 1,
    role: Annotated[
        InviteRole | None,
        typer.Option(
            case_sensitive=False,
            help="What the holder may do. Default: both, or host in a version 1 run.",
        ),
    ] = None,
    operator: Annotated[
        str | None,
        typer.Option(help="Who runs these keys. One operator's keys never audit each other."),
    ] = None,
    output: Annotated[
        Path | None, typer.Option(help="Write a CSV file with mode 0600 instead of printing.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Print one invite per line. Each is a secret, and enrolls one key.

    Keep the id of each, by which `revoke` names it.
    """
    from roundledger.client.enrollment.invitation import format_invitation
    from roundledger.owner.enrollment.token_generations import sign_key_generation
    from roundledger.owner.ordering.signing import Owner
    from roundledger.storage.local_files import write_file

    check_new_file(output)
    owner = Owner(directory)
    role = select_role(owner, role)
    invitations = owner.issue_invitations(
        count,
        is_host=role != InviteRole.AUDITOR,
        is_auditor=role != InviteRole.HOST,
        operator=operator,
    )
    generation = sign_key_generation(owner)
    tokens = {item.invite.body.name: format_invitation(item, generation) for item in invitations}
    summary = f"Created {count} invite{'s' * (count > 1)} with role {role}."
    if output:
        rows = "".join(f"{invite_id},{token}\n" for invite_id, token in tokens.items())
        write_file(output, f"invite_id,invite\n{rows}".encode(), is_secret=True)
        report = {"invite_ids": list(tokens), "output": str(output)}
        print_report(report, f"{summary} Wrote {output}.", as_json=as_json)
    else:
        print(f"{summary} Invite ids, in order: {' '.join(tokens)}", file=sys.stderr)
        report = {"invite_ids": list(tokens), "invites": list(tokens.values())}
        print_report(report, *tokens.values(), as_json=as_json)
