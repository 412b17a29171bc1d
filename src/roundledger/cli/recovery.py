"""`backup` and `restore`."""

from __future__ import annotations

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from roundledger.cli.creation import report_run
from roundledger.cli.options import JsonOption, RunDirectoryArgument
from roundledger.cli.orders import YesOption, confirm_action, print_notes, query_cluster
from roundledger.cli.output import print_report
from roundledger.protocol.errors import ConfigurationError

if TYPE_CHECKING:
    from roundledger.owner.recovery.history import RecoveredHistory


def back_up_run(
    directory: RunDirectoryArgument,
    output: Annotated[Path, typer.Argument(help="A new directory, or an earlier backup.")],
    as_json: JsonOption = False,
) -> None:
    """Copy the owner's files, the ledger, the dataset and the latest final checkpoint.

    The run keeps training meanwhile. The backup holds the owner's key.
    """
    from roundledger.owner.ordering.signing import Owner
    from roundledger.owner.recovery.backup import write_backup

    owner = Owner(directory)
    report = query_cluster(owner.directory, lambda session: write_backup(session, owner, output))
    if report.optimizer_round != report.round_number:
        print_notes(
            f"Not saved: the optimizer state of round {report.round_number}, which the aggregators "
            "no longer held. To save it, repeat the command while the run is paused."
        )
    print_report(
        {"output": str(output), **vars(report)},
        f"Backed up round {report.round_number} and {report.log_index} ledger entries to {output}.",
        as_json=as_json,
    )


def restore_run(
    directory: Annotated[Path, typer.Argument(help="A backup, or the lost run's directory.")],
    successor_directory: Annotated[Path, typer.Argument(help="The directory of the new run.")],
    source_paths: Annotated[
        list[Path] | None,
        typer.Option(
            "--from", help="A backup, export, checkpoint, certificate or closing statement."
        ),
    ] = None,
    round_number: Annotated[
        int | None, typer.Option("--round", min=1, help="Give up the final rounds after this one.")
    ] = None,
    draft: Annotated[
        bool, typer.Option("--draft", help="Only write the new run.toml, to edit it first.")
    ] = False,
    skip_archive: Annotated[
        bool, typer.Option("--skip-archive", help="Go on without the run's archive.")
    ] = False,
    skip_exclusions: Annotated[
        bool, typer.Option("--skip-exclusions", help="Go on if a lost exclusion is unknown.")
    ] = False,
    skip_unreadable: Annotated[
        bool, typer.Option("--skip-unreadable", help="Go on with what each source gives.")
    ] = False,
    drop_added_data: Annotated[
        bool, typer.Option("--drop-added-data", help="Go on without lost added datasets.")
    ] = False,
    reset_optimizer: Annotated[
        bool, typer.Option("--reset-optimizer", help="Go on if no optimizer state survived.")
    ] = False,
    change_release: Annotated[
        bool, typer.Option("--change-release", help="Accept another release of the plug-in.")
    ] = False,
    is_confirmed: YesOption = False,
    as_json: JsonOption = False,
) -> None:
    """Close a run whose servers are lost, and create a successor from its newest checkpoint.

    The successor has the same addresses, and running volunteers join it once its nodes are up.
    """
    from roundledger.cli.recovery_sources import create_scratch_directory, open_sources
    from roundledger.owner.directory import RunDirectory
    from roundledger.owner.ordering.signing import Owner
    from roundledger.owner.recovery.history import recover_history, select_round
    from roundledger.owner.recovery.restore import Restoration
    from roundledger.owner.setup.creation import format_run_file
    from roundledger.owner.setup.settings import RunSettings
    from roundledger.owner.succession.successor_cluster import (
        check_settled_hosts,
        copy_archive_secrets,
    )
    from roundledger.storage.closing_files import PARENT_CLOSING_NAME
    from roundledger.storage.local_files import write_file
    from roundledger.storage.settings_files import read_settings

    owner, successor = Owner(directory), RunDirectory(successor_directory)
    successor.check_unused()
    if not (draft or successor.run_file_path.exists()):
        check_settled_hosts(owner.directory, (), "Pass --draft and check cluster.machines")
    with create_scratch_directory(successor.path) as scratch_path:
        opened = open_sources(
            owner, source_paths or [], scratch_path, print_notes, skips_archive=skip_archive
        )
        history = recover_history(owner.run, opened.sources)
        _check_problems(history, skip_unreadable)
        print_notes(*_describe_history(history))
        restoration = Restoration(
            owner,
            opened.sources,
            history,
            print_notes,
            skips_exclusions=skip_exclusions,
            drops_added_data=drop_added_data,
            resets_optimizer=reset_optimizer,
            changes_release=change_release,
            prepare_closing=opened.hold_run,
        )
        round_number = round_number or select_round(history)
        path = successor.run_file_path
        is_drafted = path.exists()
        settings = (
            read_settings(path, RunSettings)
            if is_drafted
            else restoration.build_settings(round_number)
        )
        restoration.check_draft(settings, round_number)
        if draft:
            if not is_drafted:
                write_file(path, format_run_file(settings).encode())
            message = f"Edit {path}, then repeat the command without --draft."
            print_report({"run_file": str(path)}, message, as_json=as_json)
            return
        confirm_action(f"Close the run, and continue from round {round_number}", is_confirmed)
        created = restoration.create_successor(successor.path, settings, round_number)
        for source_directory in restoration.list_directories():  # Each adds what is missing.
            notes = copy_archive_secrets(source_directory, successor, settings.nodes)
    print_notes(
        *notes,
        f"The lost run's closing statement is {successor.path / PARENT_CLOSING_NAME}.",
    )
    report_run(created, as_json)


def _check_problems(history: RecoveredHistory, skips_unreadable: bool) -> None:
    if history.problems and not skips_unreadable:
        raise ConfigurationError(
            f"cannot read {'; nor '.join(history.problems)}. That source can have later rounds and "
            "orders; repair it, or pass --skip-unreadable to go on without them"
        )
    print_notes(*(f"Not read: {text}." for text in history.problems))


def _describe_history(history: RecoveredHistory) -> list[str]:
    state, finalization = history.state, history.certificate.finalization
    lines = [
        f"The newest certificate is that of round {finalization.round_number}, from "
        f"{history.certificate_source_name}.",
        f"The ledger is known up to entry {state.log_index}, from {history.ledger.source.name}. "
        "Repeat any later order in the new run. Whoever enrolled later enrolls again by itself, "
        "unless a release up to 0.3.0 issued its invite.",
    ]
    if history.is_handed_over:
        lines.append("The run was handed over, and no source of its successor is read.")
    if history.lost_order_count:
        lines.append(f"Later orders that are taken from owner/: {history.lost_order_count}.")
    if history.unknown_indexes:
        lines.append(
            f"Not barred: the revoked participants {sorted(history.unknown_indexes)}, which "
            "enrolled later. Revoke their invites by id in the new run."
        )
    if history.has_gap:
        lines.append(
            f"The entries up to at least {finalization.as_of.log_index} existed. An export would "
            "have them."
        )
    if state.final_round > finalization.round_number:
        lines.append(
            f"The rounds up to {state.final_round} were final too. A checkpoint of a later round "
            "would keep it."
        )
    if history.advisories or history.withdrawals:
        lines.append(
            f"The run has {len(history.advisories)} advisories and {len(history.withdrawals)} "
            "withdrawals. The new run's checkpoints carry those of the round that it continues."
        )
    return lines
