"""`revoke`, `reinstate`, `pause`, `resume`, `end` and `submit`."""

from __future__ import annotations

import re
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from roundledger.cli.options import JsonOption, RunDirectoryArgument, check_new_file
from roundledger.cli.output import create_retry_printer, print_report
from roundledger.protocol.errors import ConfigurationError

if TYPE_CHECKING:
    from roundledger.owner.directory import RunDirectory
    from roundledger.owner.signing import Owner
    from roundledger.protocol.orders import Action, Order
    from roundledger.protocol.signatures import Signed

OutputOption = Annotated[
    Path | None,
    typer.Option(help="Sign offline: write the order to this file, for `roundledger submit`."),
]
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
    """Undo a revocation. A conviction is permanent."""
    from roundledger.protocol.orders import Reinstate

    issue_order(directory, Reinstate(parse_indexes(participants)), output, as_json)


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
    directory: RunDirectoryArgument, output: OutputOption = None, as_json: JsonOption = False
) -> None:
    """Make the latest opened round the last one. This cannot be undone."""
    from roundledger.protocol.orders import EndRun

    issue_order(directory, EndRun(), output, as_json)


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
    from roundledger.owner.directory import RunDirectory
    from roundledger.owner.signing import Owner, read_order_file

    run_directory = RunDirectory(directory)
    orders = read_order_file(order_file, run_directory.read_run())
    if sign_again:
        orders = tuple(Owner(directory).sign_order(order.body.action) for order in orders)
    _submit_and_report(run_directory, orders, as_json)


def issue_order(directory: Path, action: Action, output: Path | None, as_json: bool) -> None:
    from roundledger.owner.signing import Owner

    check_new_file(output)
    owner = Owner(directory)
    if output:
        save_orders(owner, [action], output, "Pass it to `roundledger submit`.", as_json)
    else:
        _submit_and_report(owner.directory, [owner.sign_order(action)], as_json)


def save_orders(
    owner: Owner, actions: Sequence[Action], output: Path, next_step: str, as_json: bool
) -> None:
    from roundledger.owner.signing import write_order_file

    orders = [owner.sign_order(action) for action in actions]
    write_order_file(output, orders)
    report = {"orders": [order.body for order in orders], "output": str(output)}
    print_report(report, f"Wrote {output}. {next_step}", as_json=as_json)


def parse_indexes(arguments: Sequence[str]) -> tuple[int, ...]:
    from roundledger.owner.signing import MAX_PARTICIPANTS_PER_ORDER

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
    return tuple(sorted(indexes))


def _submit_and_report(
    directory: RunDirectory, orders: Sequence[Signed[Order]], as_json: bool
) -> None:
    import asyncio

    from roundledger.owner.requests import submit_orders

    position = asyncio.run(submit_orders(directory, orders, create_retry_printer()))
    bodies = [order.body for order in orders]
    lines = [
        f"Order {body.sequence_number} ({body.action.__struct_config__.tag}) is in the ledger."
        for body in bodies
    ]
    print_report({"orders": bodies, "position": position}, *lines, as_json=as_json)
