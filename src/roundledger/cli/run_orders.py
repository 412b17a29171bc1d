"""`pause`, `resume`, `end`, `withdraw` and `submit`."""

from __future__ import annotations

import re
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from roundledger.cli.options import JsonOption, RunDirectoryArgument
from roundledger.cli.orders import (
    OutputOption,
    YesOption,
    confirm_action,
    confirm_end,
    issue_order,
    print_notes,
    query_cluster,
    submit_and_report,
)
from roundledger.cli.output import escape_text, print_report
from roundledger.protocol.errors import ConfigurationError

if TYPE_CHECKING:
    from roundledger.client.calls.session import Session
    from roundledger.owner.directory import RunDirectory
    from roundledger.protocol.orders import Action, Order
    from roundledger.protocol.signatures import Signed


def pause_run(
    directory: RunDirectoryArgument, output: OutputOption = None, as_json: JsonOption = False
) -> None:
    """Open no new round. Audits, disputes, re-derivation and finalization continue."""
    from roundledger.protocol.orders import Pause

    issue_order(directory, Pause(), output, as_json)


def resume_run(
    directory: RunDirectoryArgument, output: OutputOption = None, as_json: JsonOption = False
) -> None:
    """Undo a pause."""
    from roundledger.protocol.orders import Resume

    issue_order(directory, Resume(), output, as_json)


def end_run(
    directory: RunDirectoryArgument,
    output: OutputOption = None,
    is_confirmed: YesOption = False,
    as_json: JsonOption = False,
) -> None:
    """Make the latest opened round the last one. This cannot be undone."""
    from roundledger.protocol.orders import EndRun

    confirm_end(directory, is_confirmed)
    issue_order(directory, EndRun(), output, as_json)


def withdraw_rounds(
    directory: RunDirectoryArgument,
    rounds: Annotated[str, typer.Argument(help="Such as 40, 40-55, or 40- for all from 40 on.")],
    reason: Annotated[str, typer.Option(help="Shown to every user, in at most 200 characters.")],
    recommend_round: Annotated[int | None, typer.Option(help="A round to use instead.")] = None,
    successor: Annotated[str | None, typer.Option(help="The id of a run to use instead.")] = None,
    output: OutputOption = None,
    is_confirmed: YesOption = False,
    as_json: JsonOption = False,
) -> None:
    """Tell users, in the certificates, not to use the checkpoints of some rounds."""
    from roundledger.owner.directory import RunDirectory
    from roundledger.protocol.identifiers import RoundNumber
    from roundledger.protocol.orders import Withdraw
    from roundledger.protocol.signatures import parse_public_key

    match = re.fullmatch(r"([0-9]{1,15})(-([0-9]{1,15})?)?", rounds.strip())
    if match is None:
        raise ConfigurationError(f"{rounds!r:.40} is not a round or a range like 40-55 or 40-")
    last_round = match[3] if match[2] else match[1]
    action = Withdraw(
        int(match[1]),
        int(last_round) if last_round else None,
        escape_text(reason),
        recommend_round,
        None if successor is None else parse_public_key(successor, "--successor"),
    )
    if not action.includes_round(RoundNumber(action.first_round)):
        raise ConfigurationError(f"the range {rounds!r} is empty")
    if recommend_round is not None and action.includes_round(RoundNumber(recommend_round)):
        raise ConfigurationError(f"--recommend-round {recommend_round} is itself withdrawn")
    if recommend_round and not output:
        query_cluster(
            RunDirectory(directory), lambda session: _check_recommended_round(session, action)
        )
    confirm_action(f"Withdraw the rounds {match[0]}", is_confirmed)
    issue_order(directory, action, output, as_json)


async def _check_recommended_round(session: Session, action: Action) -> None:
    """A notice stays in the certificates for good."""
    from roundledger.client.calls.reader import Reader
    from roundledger.protocol.identifiers import RoundNumber
    from roundledger.protocol.orders import Withdraw

    if not (isinstance(action, Withdraw) and (round_number := action.recommended_round)):
        return
    reader = Reader(session)
    await reader.fetch_takedowns()  # Its read barrier makes the next two reads current.
    if action in (notices := (await reader.fetch_incidents()).withdrawals):
        return
    if round_number > (await reader.fetch_status()).head_round:
        raise ConfigurationError(f"--recommend-round {round_number} is not committed")
    if any(notice.includes_round(RoundNumber(round_number)) for notice in notices):
        raise ConfigurationError(f"--recommend-round {round_number} is withdrawn")


def submit_order_file(
    directory: RunDirectoryArgument,
    order_file: Annotated[Path, typer.Argument(help="A file that --output or `retire` wrote.")],
    sign_again: Annotated[
        bool,
        typer.Option("--sign-again", help="Complete a superseded file. Needs the owner's key."),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Submit signed orders. DIRECTORY needs only manifest.bin and urls.toml."""
    from roundledger.client.local.state_directory import read_record_kind
    from roundledger.owner.directory import RunDirectory
    from roundledger.owner.ordering.amendments import check_remaining_rate
    from roundledger.owner.ordering.orders import present_credential, submit_signed_orders
    from roundledger.owner.ordering.renumbering import sign_orders_again
    from roundledger.owner.ordering.signing import (
        Owner,
        read_order_credential,
        read_order_file,
        read_order_fingerprints,
        read_order_revocations,
    )
    from roundledger.storage.closing_files import CLOSING_KIND

    if read_record_kind(order_file) == CLOSING_KIND:
        _submit_closing(RunDirectory(directory), order_file, as_json)
        return
    orders = read_order_file(order_file, RunDirectory(directory).read_run())
    run_directory = RunDirectory(directory, read_order_revocations(order_file))
    owner = Owner(directory) if sign_again else None

    async def submit_file(session: Session) -> Sequence[Signed[Order]]:
        credential = owner.format_credential() if owner else read_order_credential(order_file)
        present_credential(session, credential)
        await _check_removals(run_directory, session, orders)
        for order in orders:
            await _check_recommended_round(session, order.body.action)
            await check_remaining_rate(session, run_directory.read_run(), order.body.action)
        if owner is None:
            await submit_signed_orders(session, orders)
            return orders
        renumbering = await sign_orders_again(session, owner, orders)
        print_notes(*renumbering.notes)
        return renumbering.orders

    submit_and_report(run_directory, submit_file, as_json, read_order_fingerprints(order_file))


def _submit_closing(directory: RunDirectory, path: Path, as_json: bool) -> None:
    from roundledger.protocol.api.related_runs import SUBMIT_CLOSING, ClosingRequest
    from roundledger.storage.closing_files import read_closing_file

    request = ClosingRequest(read_closing_file(path))
    reply = query_cluster(directory, lambda session: session.call_replica(SUBMIT_CLOSING, request))
    report = {"orders": [], "position": reply.position}
    print_report(report, "The closing statement is in the ledger.", as_json=as_json)


async def _check_removals(
    directory: RunDirectory, session: Session, orders: Sequence[Signed[Order]]
) -> None:
    from roundledger.protocol.orders import RemoveData

    actions = (order.body.action for order in orders)
    if removals := [action for action in actions if isinstance(action, RemoveData)]:
        from roundledger.owner.takedown.planner import TakedownPlanner
        from roundledger.protocol.removals import merge_removals

        try:
            planner = TakedownPlanner(directory, session)
        except ConfigurationError as error:  # `submit` does not require the run's plug-in.
            print_notes(f"Not checked: that the removal lists all of its readers: {error}")
        else:
            await planner.check_readers(merge_removals(removals))
