"""`revoke`, `reinstate`, `pardon`, `pause`, `resume`, `end`, `withdraw` and `submit`."""

from __future__ import annotations

import re
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from roundledger.cli.options import JsonOption, RunDirectoryArgument, check_new_file
from roundledger.cli.output import create_retry_printer, escape_text, print_report
from roundledger.protocol.errors import ConfigurationError

if TYPE_CHECKING:
    from roundledger.owner.signing import Owner
    from roundledger.protocol.identifiers import ParticipantIndex
    from roundledger.protocol.orders import Action, Order
    from roundledger.protocol.replies import Position
    from roundledger.protocol.signatures import Signed

OutputOption = Annotated[
    Path | None,
    typer.Option(help="Sign offline: write the order to this file, for `roundledger submit`."),
]
YesOption = Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")]
_ParticipantsArgument = Annotated[
    list[str], typer.Argument(help="Participant indexes or ranges, such as 7 10-19.")
]


def revoke_participants(
    directory: RunDirectoryArgument,
    participants: _ParticipantsArgument,
    output: OutputOption = None,
    as_json: JsonOption = False,
) -> None:
    """Bar participants from rounds that have not opened. Their accepted work stays.

    The index of an unredeemed invite withdraws that invite.
    """
    from roundledger.protocol.orders import Revoke

    issue_order(directory, Revoke(parse_indexes(participants)), output, as_json)


def reinstate_participants(
    directory: RunDirectoryArgument,
    participants: _ParticipantsArgument,
    output: OutputOption = None,
    as_json: JsonOption = False,
) -> None:
    """Undo a revocation. For a conviction, see `pardon`."""
    from roundledger.protocol.orders import Reinstate

    issue_order(directory, Reinstate(parse_indexes(participants)), output, as_json)


def pardon_participants(
    directory: RunDirectoryArgument,
    participants: _ParticipantsArgument,
    output: OutputOption = None,
    as_json: JsonOption = False,
) -> None:
    """Let convicted participants take part again, for example after a hardware repair.

    Their removed work stays removed, and their next 32 contributions are audited twice.
    """
    from roundledger.protocol.orders import Pardon

    issue_order(directory, Pardon(parse_indexes(participants)), output, as_json)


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


def confirm_action(question: str, is_confirmed: bool) -> None:
    """Ask only in a terminal, so that scripts need no option."""
    if sys.stdin.isatty() and not is_confirmed:
        typer.confirm(f"{question}? This cannot be undone.", abort=True, err=True)


def confirm_end(directory: Path, is_confirmed: bool) -> None:
    confirm_action(f"End the run in {escape_text(str(directory))}", is_confirmed)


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
    confirm_action(f"Withdraw the rounds {match[0]}", is_confirmed)
    issue_order(directory, action, output, as_json)


def submit_order_file(
    directory: RunDirectoryArgument,
    order_file: Annotated[Path, typer.Argument(help="A file that --output wrote.")],
    sign_again: Annotated[
        bool,
        typer.Option("--sign-again", help="Renumber superseded orders. Needs the owner's key."),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Submit signed orders. DIRECTORY needs only manifest.bin and urls.toml."""
    import asyncio

    from roundledger.owner.directory import RunDirectory
    from roundledger.owner.requests import submit_orders
    from roundledger.owner.signing import Owner, read_order_file

    run_directory = RunDirectory(directory)
    orders = read_order_file(order_file, run_directory.read_run())
    if sign_again:
        _issue_and_report(Owner(directory), [order.body.action for order in orders], as_json)
    else:
        position = asyncio.run(submit_orders(run_directory, orders, create_retry_printer()))
        _report_orders(orders, position, as_json)


def issue_order(directory: Path, action: Action, output: Path | None, as_json: bool) -> None:
    from roundledger.owner.signing import Owner

    check_new_file(output)
    owner = Owner(directory)
    if output:
        save_orders(owner, [action], output, "Pass it to `roundledger submit`.", as_json)
    else:
        _issue_and_report(owner, [action], as_json)


def save_orders(
    owner: Owner, actions: Sequence[Action], output: Path, next_step: str, as_json: bool
) -> None:
    from roundledger.owner.signing import write_order_file

    orders = [owner.sign_order(action) for action in actions]
    write_order_file(output, orders)
    report = {"orders": [order.body for order in orders], "output": str(output)}
    print_report(report, f"Wrote {output}. {next_step}", as_json=as_json)


def parse_indexes(arguments: Sequence[str]) -> tuple[ParticipantIndex, ...]:
    from roundledger.owner.signing import MAX_PARTICIPANTS_PER_ORDER
    from roundledger.protocol.identifiers import ParticipantIndex

    indexes: set[int] = set()
    for word in " ".join(arguments).replace(",", " ").split() or [""]:
        match = re.fullmatch(r"([0-9]{1,15})(?:-([0-9]{1,15}))?", word)
        index_range = range(int(match[1]), int(match[2] or match[1]) + 1) if match else None
        if not index_range:
            raise ConfigurationError(f"{word!r:.40} is not a participant index or a range like 3-9")
        indexes.update(index_range[: MAX_PARTICIPANTS_PER_ORDER + 1])
        if len(indexes) > MAX_PARTICIPANTS_PER_ORDER:
            raise ConfigurationError(
                f"one order can name at most {MAX_PARTICIPANTS_PER_ORDER} participants"
            )
    return tuple(map(ParticipantIndex, sorted(indexes)))


def _issue_and_report(owner: Owner, actions: Sequence[Action], as_json: bool) -> None:
    import asyncio

    from roundledger.owner.requests import issue_orders

    orders, position = asyncio.run(issue_orders(owner, actions, create_retry_printer()))
    _report_orders(orders, position, as_json)


def _report_orders(orders: Sequence[Signed[Order]], position: Position, as_json: bool) -> None:
    bodies = [order.body for order in orders]
    lines = [
        f"Order {body.sequence_number} ({body.action.__struct_config__.tag}) is in the ledger."
        for body in bodies
    ]
    print_report({"orders": bodies, "position": position}, *lines, as_json=as_json)
