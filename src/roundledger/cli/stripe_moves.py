"""`servers balance` and `servers drain`."""

from __future__ import annotations

import time
from collections import Counter
from collections.abc import Sequence
from itertools import chain
from typing import TYPE_CHECKING, Annotated

import typer

from roundledger.cli.options import JsonOption, RunDirectoryArgument
from roundledger.cli.orders import prepare_signing, print_notes, query_cluster
from roundledger.cli.output import print_report

if TYPE_CHECKING:
    from pathlib import Path

    from roundledger.client.calls.session import Session
    from roundledger.owner.servers.stripe_moves import OrderedMoves
    from roundledger.protocol.groups import MoveStatus

PROGRESS_INTERVAL_SECONDS = 10

_WaitOption = Annotated[bool, typer.Option(help="Show the progress until every copy has moved.")]


def balance_stripes(
    directory: RunDirectoryArgument, wait: _WaitOption = True, as_json: JsonOption = False
) -> None:
    """Spread the copies of the stripes evenly over the active aggregators."""
    _move_stripes(directory, [], wait, as_json)


def drain_aggregators(
    directory: RunDirectoryArgument,
    nodes: Annotated[list[str], typer.Argument(help="Names such as aggregator-2. It may be dead.")],
    wait: _WaitOption = True,
    as_json: JsonOption = False,
) -> None:
    """Move every copy from these aggregators to the others, so that they can be removed."""
    _move_stripes(directory, [name.strip().lower() for name in nodes], wait, as_json)


def _move_stripes(directory: Path, drained_names: list[str], wait: bool, as_json: bool) -> None:
    from roundledger.owner.ordering.signing import Owner
    from roundledger.owner.servers.nodes import synchronize_nodes
    from roundledger.owner.servers.stripe_moves import (
        confirm_placement,
        order_moves,
        wait_for_moves,
    )
    from roundledger.protocol.groups import format_aggregator_names

    prepare_signing(owner := Owner(directory), None)
    next_seconds = 0.0

    def print_progress(moves: Sequence[MoveStatus]) -> None:
        nonlocal next_seconds
        if time.monotonic() >= next_seconds:
            next_seconds = time.monotonic() + PROGRESS_INTERVAL_SECONDS
            print_notes(*(f"Stripe {i.stripe_index}: {i.describe_progress()}." for i in moves))

    async def run_moves(session: Session) -> OrderedMoves:
        await synchronize_nodes(session, owner.directory)
        moves = await order_moves(session, owner, drained_names)
        print_notes(*(f"{i} is not active, so it gets no copy." for i in moves.inactive_names))
        if names := ", ".join(moves.refilled_names):
            print_notes(f"This undoes the drain of {names}: no other aggregator can take a copy.")
        if moves.move_count:
            print_notes(f"Copies to move: {moves.move_count}. They continue if this command ends.")
        if wait:
            await wait_for_moves(session, print_progress)
            return moves._replace(groups=await confirm_placement(session, owner, drained_names))
        return moves

    moves = query_cluster(owner.directory, run_moves)
    counts = Counter(format_aggregator_names(sorted(chain.from_iterable(moves.groups))))
    summary = ", ".join(f"{name}: {count}" for name, count in counts.items())
    print_report(
        {"stripe_groups": moves.groups, "move_count": moves.move_count},
        f"{'Copies' if wait else 'Planned copies'} per aggregator: {summary}.",
        *(f"Then run: roundledger servers remove DIR {name}" for name in drained_names),
        as_json=as_json,
    )
