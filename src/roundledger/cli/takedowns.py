"""`data`."""

from __future__ import annotations

import re
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

from roundledger.cli.options import JsonOption, RunDirectoryArgument
from roundledger.cli.orders import (
    OutputOption,
    YesOption,
    confirm_action,
    issue_order,
    prepare_signing,
    print_notes,
    query_cluster,
    report_other_runs,
    save_orders,
    submit_and_report,
)
from roundledger.cli.output import print_report
from roundledger.protocol.errors import ConfigurationError

if TYPE_CHECKING:
    from roundledger.client.calls.session import Session
    from roundledger.owner.ordering.signing import Owner
    from roundledger.owner.takedown.fingerprints import Fingerprint
    from roundledger.owner.takedown.planner import TakedownPlanner
    from roundledger.protocol.orders import Order
    from roundledger.protocol.signatures import Signed
    from roundledger.protocol.takedowns import ChunkRange, RoundReaders

T = TypeVar("T")

app = typer.Typer()

_ABSENT_MESSAGE = "the documents are not in the dataset: they are erased already, or do not match"

_DocumentsOption = Annotated[
    list[Path] | None, typer.Option("--document", help="A file with documents to find. Repeatable.")
]
_BytesOption = Annotated[
    list[str] | None,
    typer.Option(
        "--bytes", help="The first and last byte, such as 4096-6143, or 2:0-99 in added dataset 2."
    ),
]
_TextFieldOption = Annotated[
    str | None, typer.Option(help="The JSON key or Parquet column. Default: that of run.toml.")
]


@app.command("add")
def add_data(
    directory: RunDirectoryArgument,
    data: Annotated[
        list[str], typer.Option(help="A text file; for a Llama, as for `init`. Repeatable.")
    ],
    weight: Annotated[float, typer.Option(help="Its share of the samples, above 0 and up to 1.")],
    text_field: _TextFieldOption = None,
    is_confirmed: YesOption = False,
    as_json: JsonOption = False,
) -> None:
    """Mix another dataset into the rounds that have not opened. This cannot be undone."""
    from roundledger.owner.added_data import DatasetAddition
    from roundledger.owner.ordering.signing import Owner
    from roundledger.protocol.added_data import MAX_WEIGHT_PPM

    if not 1 / MAX_WEIGHT_PPM <= weight <= 1:
        raise ConfigurationError(f"--weight {weight} is not between {1 / MAX_WEIGHT_PPM:f} and 1")
    owner, field_name = Owner(directory), text_field or _read_text_field(directory)
    addition, weight_ppm = DatasetAddition(owner, print_notes), round(weight * MAX_WEIGHT_PPM)
    prepare_signing(owner, None)
    addition.select_files(data, field_name)
    confirm_action(f"Publish these files, and take {weight:.2%} of the samples", is_confirmed)
    query_cluster(owner.directory, lambda session: addition.write_dataset(session, field_name))
    action = query_cluster(
        owner.directory, lambda session: addition.store_dataset(session, weight_ppm)
    )
    if action and (dataset := action.change.dataset):
        issue_order(directory, action, None, as_json)
        print_notes(f"Dataset {dataset.index} has {dataset.spec.byte_count:,} bytes.")
    else:
        print_report({"orders": []}, "The run has this dataset already.", as_json=as_json)


@app.command("rounds")
def list_reading_rounds(
    directory: RunDirectoryArgument,
    documents: _DocumentsOption = None,
    byte_ranges: _BytesOption = None,
    text_field: _TextFieldOption = None,
    as_json: JsonOption = False,
) -> None:
    """List the committed rounds that read the chunks of some documents."""
    ranges, _ = _locate_chunks(
        directory, documents or [], byte_ranges or [], text_field, includes_erased=True
    )
    if not ranges:
        raise ConfigurationError(_ABSENT_MESSAGE)
    readers = _query_planner(directory, lambda planner: planner.list_readers(ranges))
    print_report(
        {"chunks": ranges, "rounds": readers},
        f"{len(readers)} rounds read the {sum(item.stop - item.start for item in ranges)} chunks.",
        *(
            f"  round {item.round_number}: hosts {' '.join(map(str, item.host_indexes))}"
            for item in readers
        ),
        as_json=as_json,
    )


@app.command("exclude")
def exclude_data(
    directory: RunDirectoryArgument,
    documents: _DocumentsOption = None,
    byte_ranges: _BytesOption = None,
    text_field: _TextFieldOption = None,
    output: OutputOption = None,
    skip_related_runs: Annotated[
        bool, typer.Option("--skip-related-runs", help="Do not exclude the data in successors.")
    ] = False,
    is_confirmed: YesOption = False,
    as_json: JsonOption = False,
) -> None:
    """Keep documents out of the rounds that have not opened. This cannot be undone."""
    ranges, fingerprints = _locate_chunks(directory, documents or [], byte_ranges or [], text_field)
    from roundledger.owner.ordering.orders import issue_actions
    from roundledger.owner.ordering.signing import Owner
    from roundledger.owner.takedown.documents import (
        DocumentRecord,
        save_applied_ranges,
        save_documents,
    )
    from roundledger.owner.takedown.planner import build_exclusion
    from roundledger.owner.takedown.sealed_fingerprints import seal_records
    from roundledger.owner.takedown.successors import SuccessorExclusion
    from roundledger.protocol.replies import InvalidRequestError

    owner = Owner(directory)
    if not ranges:
        save_documents(owner.directory.owner_path, DocumentRecord(ranges, fingerprints, ()))
        _upload_applied_records(owner)
        raise ConfigurationError(f"{_ABSENT_MESSAGE}; only successors are now checked for them")
    action = build_exclusion(owner.run.manifest.recipe, ranges)
    confirm_action(f"Exclude {sum(item.stop - item.start for item in ranges)} chunks", is_confirmed)
    named_ranges = _parse_byte_ranges(directory, byte_ranges or [])

    async def hash_ranges(planner: TakedownPlanner) -> list[Fingerprint]:
        await planner.fingerprint_ranges(named_ranges, is_offline=output is not None)
        return planner.fingerprints

    fingerprints += _query_planner(directory, hash_ranges)
    record = DocumentRecord(
        ranges, fingerprints, [(item.start, item.stop) for item in named_ranges]
    )
    new_paths = save_documents(owner.directory.owner_path, record)
    is_unconfirmed = any(item.body.action == action for item in owner.list_unconfirmed_orders())
    new_ranges = ranges
    if (documents or not output) and not is_unconfirmed:
        new_ranges = _query_planner(directory, lambda planner: planner.select_new_ranges(ranges))
        action = build_exclusion(owner.run.manifest.recipe, new_ranges or ranges[:1])
    sealed = seal_records(owner, [record])
    if output:
        issue_order(directory, action, output, as_json, sealed)
        return
    if new_ranges:
        issue = partial(issue_actions, owner=owner, actions=[action])
        try:
            submit_and_report(owner.directory, issue, as_json, sealed, skip_related_runs)
        except InvalidRequestError:  # A refusal is final, so no successor is checked for this data.
            for path in new_paths:
                path.unlink(missing_ok=True)
            raise
    else:
        save_applied_ranges(owner.directory.owner_path, ranges)
        _upload_applied_records(owner)
        print_report({"orders": []}, "These chunks are excluded already.", as_json=as_json)
        report_other_runs(owner.directory, action, skip_related_runs)
    if not skip_related_runs:
        field_name = text_field or (_read_text_field(directory) if documents else "")
        exclusion = SuccessorExclusion(
            owner, documents or [], field_name, named_ranges, fingerprints, print_notes
        )
        query_cluster(owner.directory, exclusion.exclude_in_successors)


@app.command("discard")
def discard_exclusion(
    file: Annotated[Path, typer.Argument(help="The owner/excluded-*.bin that a refusal names.")],
    as_json: JsonOption = False,
) -> None:
    """Declare that an exclusion which was signed with --output was never submitted.

    Successors may then train on its data.
    """
    from roundledger.client.calls.reader import Reader
    from roundledger.owner.directory import RunDirectory
    from roundledger.owner.takedown.documents import discard_record
    from roundledger.protocol.replies import UnavailableError
    from roundledger.protocol.takedowns import merge_exclusions

    path, ranges = file.resolve(), tuple["ChunkRange", ...]()
    directory = RunDirectory(path.parent.parent)
    try:
        takedowns = query_cluster(directory, lambda session: Reader(session).fetch_takedowns())
        ranges = merge_exclusions(takedowns.exclusions)
    except UnavailableError as error:
        print_notes(f"Not checked: that the ledger lacks this exclusion: {error}")
    discard_record(path, ranges)
    message = f"Discarded {file}. Delete its order file too, which can still be submitted."
    print_report({"discarded": str(path)}, message, as_json=as_json)


@app.command("remove")
def remove_data(
    directory: RunDirectoryArgument,
    output: OutputOption = None,
    skip_related_runs: Annotated[
        bool, typer.Option("--skip-related-runs", help="Go on if a parent or successor is silent.")
    ] = False,
    skip_updates: Annotated[
        bool, typer.Option("--skip-updates", help="Do not save the updates that read the data.")
    ] = False,
    is_confirmed: YesOption = False,
    as_json: JsonOption = False,
) -> None:
    """Make the aggregators erase all excluded data. This cannot be undone."""
    from roundledger.owner.ordering.orders import issue_actions
    from roundledger.owner.ordering.signing import Owner
    from roundledger.owner.takedown.shared_mirror import check_mirror_readers

    owner = Owner(directory)  # The planner writes to `owner/`, so raise first if that is missing.
    action = _query_planner(directory, lambda planner: planner.build_removal())
    _upload_applied_records(owner)
    count = sum(len(item.host_indexes) for item in action.readers)
    if indexes := _query_planner(directory, lambda planner: planner.list_proof_indexes(action)):
        print_notes(
            f"Not erased: the ledger entries {', '.join(map(str, indexes))} judge contributions "
            "that read the data. If release 0.2.0 logged one, its fraud proof can hold the text."
        )
    if (shards := owner.run.manifest.recipe.shards) and shards.url:
        query_cluster(
            owner.directory,
            lambda session: check_mirror_readers(
                session, owner.run, action.chunks.ranges, skips_silent_runs=skip_related_runs
            ),
        )
        print_notes(
            f"Not erased: {shards.url}. If another run reads that mirror, run `data exclude` and "
            "`data remove` there before you erase it, or that run can stop."
        )
    if count and not skip_updates and not _has_archive(owner.directory.nodes_path):
        _save_updates(owner, action.readers)
    confirm_action(f"Erase data that re-executing {count} contributions needs", is_confirmed)
    actions = _query_planner(directory, lambda planner: planner.plan_orders(action))
    prepare_signing(owner, output)
    if not actions:
        print_report({"orders": []}, "The data is removed already.", as_json=as_json)
    elif output:
        save_orders(owner, actions, output, "Pass it to `roundledger submit`.", as_json)
    else:

        async def issue_parts(session: Session) -> list[Signed[Order]]:
            # One call each, because a repeated command completes them, and not `submit`.
            return [(await issue_actions(session, owner, [item]))[0] for item in actions]

        submit_and_report(owner.directory, issue_parts, as_json)


def _save_updates(owner: Owner, readers: Sequence[RoundReaders]) -> None:
    from roundledger.owner.takedown.saved_updates import UpdateSaver
    from roundledger.server.aggregator.store.saved_updates import SAVED_DIRECTORY_NAME

    path, manifest = owner.directory.path, owner.run.manifest
    print_notes(
        "The aggregators under nodes/ have no archive, so the updates that read the data are saved "
        f"in {path / SAVED_DIRECTORY_NAME}. A group that loses every disk needs that directory. To "
        "accept that loss instead, pass --skip-updates."
    )
    query_cluster(
        owner.directory, lambda session: UpdateSaver(session, manifest, path).save_updates(readers)
    )


def _upload_applied_records(owner: Owner) -> None:
    from roundledger.owner.takedown.documents import read_applied_records
    from roundledger.owner.takedown.sealed_fingerprints import seal_records, upload_records

    sealed = seal_records(owner, read_applied_records(owner.directory.owner_path))
    query_cluster(
        owner.directory, lambda session: upload_records(session, owner.run.manifest, sealed)
    )


def _has_archive(nodes_path: Path) -> bool:
    from roundledger.server.config import NodeDirectory

    with suppress(ConfigurationError):
        configs = [NodeDirectory(path).read_config() for path in nodes_path.glob("aggregator-*")]
        return bool(configs) and all(config.settings.aggregator.archive for config in configs)
    return False


def _parse_byte_ranges(directory: Path, texts: list[str]) -> list[range]:
    from roundledger.owner.directory import RunDirectory
    from roundledger.protocol.added_data import get_byte_offsets

    spec, byte_ranges = RunDirectory(directory).read_run().manifest.recipe.dataset, []
    for text in texts:
        match = re.fullmatch(r"(?:([0-9]{1,3}):)?([0-9]{1,15})-([0-9]{1,15})", text.strip())
        if not match or int(match[2]) > int(match[3]):
            raise ConfigurationError(f"--bytes {text!r:.40} is not a range like 4096-6143")
        start = get_byte_offsets(int(match[1] or 0), spec).start
        byte_ranges.append(range(start + int(match[2]), start + int(match[3]) + 1))
    return byte_ranges


def _read_text_field(path: Path) -> str:
    from roundledger.owner.directory import RunDirectory
    from roundledger.owner.setup.settings import RunSettings
    from roundledger.storage.settings_files import read_settings

    directory, model = RunDirectory(path), None
    if directory.read_run().manifest.recipe.shards and directory.run_file_path.exists():
        model = read_settings(directory.run_file_path, RunSettings).model
    return model.text_field if model else "text"


def _locate_chunks(
    directory: Path,
    documents: list[Path],
    range_texts: list[str],
    text_field: str | None,
    includes_erased: bool = False,
) -> tuple[tuple[ChunkRange, ...], list[Fingerprint]]:
    if not (documents or range_texts):
        raise ConfigurationError("name the data with --document or --bytes")
    byte_ranges = _parse_byte_ranges(directory, range_texts)
    field_name = text_field or (_read_text_field(directory) if documents else "")

    async def locate_data(
        planner: TakedownPlanner,
    ) -> tuple[tuple[ChunkRange, ...], list[Fingerprint]]:
        ranges = await planner.locate_chunks(byte_ranges, documents, field_name, includes_erased)
        return ranges, planner.fingerprints

    return _query_planner(directory, locate_data)


def _query_planner(directory: Path, query: Callable[[TakedownPlanner], Awaitable[T]]) -> T:
    from roundledger.owner.directory import RunDirectory
    from roundledger.owner.takedown.planner import TakedownPlanner

    run_directory = RunDirectory(directory)

    async def run_query(session: Session) -> T:
        planner = TakedownPlanner(run_directory, session)
        planner.report_note = print_notes
        return await query(planner)

    return query_cluster(run_directory, run_query)
