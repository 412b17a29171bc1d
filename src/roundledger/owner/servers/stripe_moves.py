"""Orders the moves of stripe copies, and follows them. The servers carry them out."""

import asyncio
from collections.abc import Callable, Collection, Sequence
from itertools import chain
from typing import NamedTuple
from urllib.parse import urlsplit

from roundledger.client.calls.groups import fetch_groups
from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.owner.ordering.orders import fetch_orders, issue_actions
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.servers.stripe_plans import plan_balance, plan_drain
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.groups import (
    GroupIndexes,
    GroupPlan,
    Move,
    MoveStatus,
    PlaceStripes,
    StripeGroup,
    format_aggregator_names,
)
from roundledger.protocol.nodes import parse_node_name
from roundledger.protocol.rpc import NodeRole

POLL_INTERVAL_MS = 500


class OrderedMoves(NamedTuple):
    groups: GroupIndexes
    # Beyond those that earlier orders had planned.
    move_count: int
    # The aggregators that were given no copy, because status does not show them as active.
    inactive_names: list[str]
    # The aggregators that an earlier plan had emptied, and that a drain has to use again.
    refilled_names: list[str]


def _rebuild_move(members: Sequence[int], status: MoveStatus) -> Move | None:
    """Return None if the move has advanced since `members` were read."""
    target = parse_node_name(status.target_name).index
    sources = [parse_node_name(name).index for name in status.source_names]
    is_copying = status.phase == "copying"
    for position, index in enumerate(members):
        if index in (sources if is_copying else [target]):
            leaving_indexes = tuple(source for source in sources if source != index)
            learner_index = target if is_copying else None
            return Move(0, position, learner_index, leaving_indexes, status.required_round)
    return None


def rebuild_groups(
    members: GroupIndexes, planned: GroupIndexes, statuses: Sequence[MoveStatus]
) -> list[StripeGroup]:
    """Return the ledger's groups, as far as the sequence of their next moves depends on them."""
    moves = {i.stripe_index: _rebuild_move(members[i.stripe_index], i) for i in statuses}
    return [
        StripeGroup(member_indexes, planned[index], moves.get(index))
        for index, member_indexes in enumerate(members)
    ]


async def order_moves(
    session: Session, owner: Owner, drained_names: Collection[str] = ()
) -> OrderedMoves:
    """Drain `drained_names`, or without any, balance. The plan builds on the latest one."""
    reader, groups = Reader(session), owner.run.manifest.stripe_groups
    used_indexes: set[int] = set()
    for order in await fetch_orders(session, owner.run):
        if isinstance(action := order.body.action, PlaceStripes):
            used_indexes.update(*groups)
            groups = action.plan.stripe_groups
    _, urls = await reader.fetch_run(owner.key.public_key)
    indexes = {name: parse_node_name(name).index for name in NodeRole.AGGREGATOR.select_names(urls)}
    for name in set(drained_names) - indexes.keys():
        raise ConfigurationError(f"{name!r:.40} is not one of {', '.join(indexes)}")
    machines = {index: urlsplit(urls[name]).hostname or "" for name, index in indexes.items()}
    members, status = await fetch_groups(session, owner.run.manifest), await reader.fetch_status()
    present = rebuild_groups(members, groups, status.stripe_moves)
    states = {node.node_name: node.state for node in status.nodes}
    inactive_names = [name for name in indexes if states.get(name) != "active"]
    targets = [index for name, index in indexes.items() if name not in inactive_names]
    if drained_names:
        drained, emptied = [indexes[i] for i in drained_names], used_indexes.difference(*groups)
        planned = plan_drain(present, machines, drained, targets, emptied)
    else:
        planned, emptied = plan_balance(present, machines, targets), set()
    move_count = sum(len({*new} - {*old}) for new, old in zip(planned, groups, strict=True))
    if move_count:
        await issue_actions(session, owner, [PlaceStripes(GroupPlan(stripe_groups=planned))])
    return OrderedMoves(
        planned,
        move_count,
        [name for name in inactive_names if name not in drained_names],
        format_aggregator_names(sorted(emptied.intersection(chain.from_iterable(planned)))),
    )


async def wait_for_moves(
    session: Session,
    report_moves: Callable[[Sequence[MoveStatus]], None] = lambda moves: None,
) -> None:
    while moves := (await Reader(session).fetch_status()).stripe_moves:
        report_moves(moves)
        await asyncio.sleep(POLL_INTERVAL_MS / 1000)


async def confirm_placement(
    session: Session, owner: Owner, drained_names: Collection[str]
) -> GroupIndexes:
    """Return the ledger's groups once the moves have ended. Later orders may have changed them."""
    groups = await fetch_groups(session, owner.run.manifest)
    holder_names = format_aggregator_names(sorted(set(chain.from_iterable(groups))))
    if names := ", ".join(name for name in holder_names if name in drained_names):
        raise ConfigurationError(
            f"the drain of {names} did not finish, because a later `servers drain` or `servers "
            "balance` has changed the plan; keep its disk, and repeat this command"
        )
    return groups
