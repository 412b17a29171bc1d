"""What the owner's commands share: signing, saving, submitting and reporting an order."""

from __future__ import annotations

import sys
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

from roundledger.cli.options import check_new_file
from roundledger.cli.output import create_retry_printer, escape_text, print_report
from roundledger.protocol.errors import ConfigurationError

if TYPE_CHECKING:
    from roundledger.client.calls.session import Session
    from roundledger.owner.directory import RunDirectory
    from roundledger.owner.ordering.signing import Owner
    from roundledger.protocol.api.fingerprints import SealedFingerprints
    from roundledger.protocol.orders import Action, Order
    from roundledger.protocol.replies import Position
    from roundledger.protocol.signatures import Signed

    # The hashes that the aggregators keep for an exclusion.
    _Fingerprints = Sequence[Signed[SealedFingerprints]]

T = TypeVar("T")

OutputOption = Annotated[
    Path | None,
    typer.Option(help="Sign offline: write the order to this file, for `roundledger submit`."),
]
YesOption = Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")]


def confirm_action(question: str, is_confirmed: bool) -> None:
    """Ask only in a terminal, so that scripts need no option."""
    if sys.stdin.isatty() and not is_confirmed:
        typer.confirm(f"{question}? This cannot be undone.", abort=True, err=True)


def confirm_end(directory: Path, is_confirmed: bool) -> None:
    confirm_action(f"End the run in {escape_text(str(directory))}", is_confirmed)


def print_notes(*lines: str) -> None:
    """Print to standard error, so that `--json` hides none of `lines`."""
    for line in lines:
        print(escape_text(line), file=sys.stderr, flush=True)


def query_cluster(directory: RunDirectory, query: Callable[[Session], Awaitable[T]]) -> T:
    import asyncio

    from roundledger.owner.requests import open_session

    async def run_query() -> T:
        async with open_session(directory, create_retry_printer()) as session:
            return await query(session)

    return asyncio.run(run_query())


def prepare_signing(owner: Owner, output: Path | None) -> None:
    """Raise if no order could be signed and saved. Call it before any key is written."""
    from tempfile import TemporaryFile

    check_new_file(output)
    owner.check_counters()
    if output:
        try:
            output.parent.mkdir(parents=True, exist_ok=True)
            TemporaryFile(dir=output.parent).close()
        except OSError as error:
            raise ConfigurationError(f"cannot write {output}: {error.strerror}") from error


def issue_order(
    directory: Path,
    action: Action,
    output: Path | None,
    as_json: bool,
    fingerprints: _Fingerprints = (),
) -> None:
    from roundledger.owner.ordering.signing import Owner

    owner = Owner(directory)
    prepare_signing(owner, output)
    sign_or_issue(owner, action, output, as_json, fingerprints)


def sign_or_issue(
    owner: Owner,
    action: Action,
    output: Path | None,
    as_json: bool,
    fingerprints: _Fingerprints = (),
) -> None:
    from roundledger.owner.ordering.orders import issue_actions

    if output:
        save_orders(
            owner, [action], output, "Pass it to `roundledger submit`.", as_json, fingerprints
        )
    else:
        submit_and_report(
            owner.directory,
            lambda session: issue_actions(session, owner, [action]),
            as_json,
            fingerprints,
        )


def save_orders(
    owner: Owner,
    actions: Sequence[Action],
    output: Path,
    next_step: str,
    as_json: bool,
    fingerprints: _Fingerprints = (),
) -> None:
    from roundledger.owner.ordering.signing import write_order_file

    orders = [owner.sign_order(action) for action in actions]
    owner.save_number("order-number", orders[-1].body.sequence_number)
    write_order_file(
        output, orders, owner.directory.read_revocations(), fingerprints, owner.format_credential()
    )
    report = {"orders": [order.body for order in orders], "output": str(output)}
    print_report(report, f"Wrote {output}. {next_step}", as_json=as_json)


def submit_and_report(
    directory: RunDirectory,
    submit_orders: Callable[[Session], Awaitable[Sequence[Signed[Order]]]],
    as_json: bool,
    fingerprints: _Fingerprints = (),
    reports_successor: bool = True,
) -> None:
    from roundledger.owner.ordering.applied_orders import save_applied_orders
    from roundledger.owner.ordering.orders import describe_order
    from roundledger.owner.servers.referees import record_membership
    from roundledger.owner.takedown.documents import save_applied_ranges
    from roundledger.protocol.orders import ExcludeData

    async def submit_and_locate(session: Session) -> tuple[Sequence[Signed[Order]], Position]:
        return await submit_orders(session), session.position

    orders, position = query_cluster(directory, submit_and_locate)
    save_applied_orders(directory, orders)
    actions = [order.body.action for order in orders]
    exclusions = [action for action in actions if isinstance(action, ExcludeData)]
    for exclusion in exclusions:
        save_applied_ranges(directory.owner_path, exclusion.ranges)
    if fingerprints:
        _upload_fingerprints(directory, fingerprints)
    print_report(
        {"orders": [order.body for order in orders], "position": position},
        *(f"Order {describe_order(order)} is in the ledger." for order in orders),
        as_json=as_json,
    )
    record_membership(directory, actions)
    for action in actions:
        report_other_runs(directory, action, reports_successor)


def _upload_fingerprints(directory: RunDirectory, fingerprints: _Fingerprints) -> None:
    from roundledger.owner.takedown.sealed_fingerprints import upload_records
    from roundledger.protocol.replies import UnavailableError

    manifest = directory.read_run().manifest
    try:
        query_cluster(directory, lambda session: upload_records(session, manifest, fingerprints))
    except UnavailableError as error:
        raise UnavailableError(
            f"the exclusion is in the ledger, but {error}; repeat this command"
        ) from error


def report_other_runs(directory: RunDirectory, action: Action, reports_successor: bool) -> None:
    """Call it after the order, so that either it or a concurrent `hand-over` sees the other."""
    from roundledger.owner.ordering.orders import fetch_orders
    from roundledger.protocol.orders import (
        ExcludeData,
        HandOver,
        Pardon,
        Reinstate,
        ReinstateInvites,
        Revoke,
        RevokeInvites,
    )
    from roundledger.protocol.profiles import SetProfileVisibility
    from roundledger.protocol.replies import RequestError

    match action:
        case ExcludeData():
            advice = "exclude the data there too"
        case Revoke() | RevokeInvites():
            advice = "revoke the participants there too"
        case SetProfileVisibility():
            advice = "repeat the command there"
        case Reinstate() | ReinstateInvites() | Pardon():
            advice = "a participant that it has not inherited needs a new invite"
        case _:
            return
    parent = directory.read_run().manifest.parent
    if parent and isinstance(action, ExcludeData):
        print_notes(
            f"This run continues run {parent.run_id.hex()}. If that run or an earlier one has "
            "the data, its servers publish it until you take it down there too."
        )
    if parent and isinstance(action, SetProfileVisibility):
        print_notes(
            f"This run continues run {parent.run_id.hex()}. While that run or an earlier one "
            f"is online, {advice}."
        )
    if not reports_successor:
        return
    try:
        orders = query_cluster(
            directory, lambda session: fetch_orders(session, directory.read_run())
        )
    except RequestError as error:
        print_notes(f"If the run has a successor, {advice}. Not checked: {error}")
        return
    applied = [order.body.action for order in orders]
    if any(isinstance(item, HandOver) for item in applied):
        print_notes(f"The run was handed over. If its successor exists, {advice}.")
    if parent and isinstance(action, Reinstate):
        revoked = (item.participant_indexes for item in applied if isinstance(item, Revoke))
        has_other_form = any(isinstance(item, RevokeInvites) for item in applied)
        if not has_other_form and (indexes := set(action.participant_indexes).difference(*revoked)):
            print_notes(
                f"This run has never revoked participant {min(indexes)}. "
                "A key that an earlier run revoked needs a new invite."
            )
