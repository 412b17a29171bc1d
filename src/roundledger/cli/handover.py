"""`hand-over`."""

from pathlib import Path
from typing import Annotated

import typer

from roundledger.cli.creation import report_run
from roundledger.cli.downstream import (
    AncestorKeysOption,
    AncestorUrlsOption,
    parse_ancestor_sources,
)
from roundledger.cli.options import JsonOption, RunDirectoryArgument
from roundledger.cli.orders import YesOption, confirm_end, print_notes, query_cluster
from roundledger.cli.output import print_report


def hand_over_run(
    directory: RunDirectoryArgument,
    successor_directory: Annotated[Path, typer.Argument(help="The directory of the new run.")],
    draft: Annotated[
        bool, typer.Option("--draft", help="Only write the new run.toml, to edit it first.")
    ] = False,
    round_number: Annotated[
        int | None,
        typer.Option(
            "--round", min=1, help="Continue from this final round, with an empty optimizer state."
        ),
    ] = None,
    ancestor_urls: AncestorUrlsOption = None,
    ancestor_keys: AncestorKeysOption = None,
    skip_ancestors: Annotated[
        bool, typer.Option("--skip-ancestors", help="Go on if an earlier run is silent or a fork.")
    ] = False,
    skip_exclusions: Annotated[
        bool,
        typer.Option(
            "--skip-exclusions", help="Go on if only an inherited chunk recurs, such as a licence."
        ),
    ] = False,
    drop_added_data: Annotated[
        bool, typer.Option("--drop-added-data", help="Leave out the datasets of `data add`.")
    ] = False,
    is_confirmed: YesOption = False,
    as_json: JsonOption = False,
) -> None:
    """End a run, and create a successor with its owner key, participants and optimizer state.

    Running volunteers join the successor as soon as its nodes are up.
    """
    from roundledger.owner.directory import RunDirectory
    from roundledger.owner.ordering.signing import Owner
    from roundledger.owner.setup.creation import create_run, format_run_file
    from roundledger.owner.setup.settings import RunSettings
    from roundledger.owner.succession.handover import Predecessor, fetch_successor_draft
    from roundledger.owner.succession.successor_cluster import copy_archive_secrets
    from roundledger.owner.takedown.successors import save_successor_path
    from roundledger.storage.local_files import write_file
    from roundledger.storage.settings_files import read_settings

    owner, successor = Owner(directory), RunDirectory(successor_directory)
    successor.check_unused()
    if not (path := successor.run_file_path).exists():
        settings, files = query_cluster(
            owner.directory, lambda session: fetch_successor_draft(session, owner)
        )
        for name, data in files.items():
            write_file(successor.path / name, data)
        write_file(path, format_run_file(settings).encode())
    if draft:
        message = f"Edit {path}, then repeat the command without --draft."
        print_report({"run_file": str(path)}, message, as_json=as_json)
        return
    settings = read_settings(path, RunSettings)
    ancestors = parse_ancestor_sources(ancestor_urls, ancestor_keys, allows_fork=skip_ancestors)
    confirm_end(directory, is_confirmed)
    predecessor = Predecessor(
        owner,
        print_notes,
        ancestors,
        skip_ancestors,
        round_number,
        skip_exclusions,
        drop_added_data,
    )
    created = create_run(
        successor_directory, settings, predecessor=predecessor, report_note=print_notes
    )
    save_successor_path(owner.directory, successor)
    print_notes(*copy_archive_secrets(owner.directory, successor, settings.nodes))
    report_run(created, as_json)
