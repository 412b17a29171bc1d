"""Orders the moves of stripe copies, and follows them. The servers carry them out."""

import asyncio
from collections.abc import Callable, Collection, Sequence
from typing import NamedTuple
from urllib.parse import urlsplit

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.owner.ordering.orders import fetch_orders, issue_actions
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.servers.stripe_plans import plan_balance, plan_drain
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.groups import GroupIndexes, GroupPlan, MoveStatus, PlaceStripes
from roundledger.protocol.nodes import parse_node_name
from roundledger.protocol.rpc import NodeRole

POLL_INTERVAL_MS = 500


class OrderedMoves(NamedTuple):
    groups: GroupIndexes
    # Beyond those that earlier orders had planned.
    move_count: int
    # The aggregators that were given no copy, because status does not show them as active.
    inactive_names: list[str]


async def order_moves(
    session: Session, owner: Owner, drained_names: Collection[str] = ()
) -> OrderedMoves:
    """Drain `drained_names`, or without any, balance. The plan builds on the latest one."""
    reader, groups = Reader(session), owner.run.manifest.stripe_groups
    for order in await fetch_orders(session, owner.run):
        if isinstance(action := order.body.action, PlaceStripes):
            groups = action.plan.stripe_groups
    _, urls = await reader.fetch_run(owner.key.public_key)
    indexes = {name: parse_node_name(name).index for name in NodeRole.AGGREGATOR.select_names(urls)}
    for name in set(drained_names) - indexes.keys():
        raise ConfigurationError(f"{name!r:.40} is not one of {', '.join(indexes)}")
    machines = {index: urlsplit(urls[name]).hostname or "" for name, index in indexes.items()}
    states = {node.node_name: node.state for node in (await reader.fetch_status()).nodes}
    inactive_names = [name for name in indexes if states.get(name) != "active"]
    targets = [index for name, index in indexes.items() if name not in inactive_names]
    if drained_names:
        planned = plan_drain(groups, machines, [indexes[name] for name in drained_names], targets)
    else:
        planned = plan_balance(groups, machines, targets)
    move_count = sum(len({*new} - {*old}) for new, old in zip(planned, groups, strict=True))
    if move_count:
        await issue_actions(session, owner, [PlaceStripes(GroupPlan(stripe_groups=planned))])
    return OrderedMoves(planned, move_count, [i for i in inactive_names if i not in drained_names])


async def wait_for_moves(
    session: Session,
    report_moves: Callable[[Sequence[MoveStatus]], None] = lambda moves: None,
) -> None:
    while moves := (await Reader(session).fetch_status()).stripe_moves:
        report_moves(moves)
        await asyncio.sleep(POLL_INTERVAL_MS / 1000)
