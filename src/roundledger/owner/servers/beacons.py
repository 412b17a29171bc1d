"""Replaces the beacon chain, from which a removed replica's directory predicts every audit."""

import asyncio
from collections.abc import Iterable, Sequence
from contextlib import suppress

from roundledger.client.calls.session import Session
from roundledger.concurrency import run_concurrently
from roundledger.owner.ordering.orders import fetch_orders, issue_actions, present_credential
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.servers.credentials import rotate_beacon
from roundledger.owner.servers.nodes import derive_nodes
from roundledger.protocol.api.servers import DELIVER_BEACON, BeaconDelivery, DeliveryRequest
from roundledger.protocol.beacon import BeaconChain
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.node_set import NodeSet
from roundledger.protocol.nodes import RemoveNode
from roundledger.protocol.orders import Order, ReplaceBeacon
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import Signed

DELIVERY_TIMEOUT_MS = 10_000


async def replace_exposed_beacon(session: Session, owner: Owner) -> list[str]:
    """Order a new chain unless no removed replica has the active one. Return those that lack it.

    A repeated call delivers that chain again, for the replicas that were down.
    """
    applied = await fetch_orders(session, owner.run)
    nodes, action = derive_nodes(owner.run, applied), _find_later_beacon(applied)
    names = nodes.list_names(NodeRole.REPLICA)
    # A chain is in the directory of each recipient. That of another copy has unknown recipients.
    chain = action and _find_chain(owner, names, action)
    if action and chain and not _find_chain(owner, nodes.removed_names, action):
        return list(await _deliver_chain(session, owner, chain, names))
    while True:
        failed_names = await _order_new_chain(session, owner, nodes)
        nodes = derive_nodes(owner.run, await fetch_orders(session, owner.run))
        if nodes.removed_names.isdisjoint(names):
            return failed_names
        names = nodes.list_names(NodeRole.REPLICA)  # A concurrent command has removed a recipient.


async def _order_new_chain(session: Session, owner: Owner, nodes: NodeSet) -> list[str]:
    names = nodes.list_names(NodeRole.REPLICA)
    with owner.lock_files():
        action = await asyncio.to_thread(rotate_beacon, owner, names)
    if not (chain := _find_chain(owner, names, action)):
        raise ConfigurationError(f"cannot read the new chain in {owner.directory.nodes_path}")
    failures = await _deliver_chain(session, owner, chain, names)
    # A leader without the chain could neither draw audits nor finalize.
    if len(set(nodes.voter_names) - failures.keys()) < compute_majority(len(nodes.voters)):
        causes = "; ".join(f"{name}: {cause}" for name, cause in failures.items())
        raise UnavailableError(
            f"the removed replica still knows the beacon chain, because no majority has stored "
            f"a new one ({causes}); repeat the command"
        )
    await issue_actions(session, owner, [action])
    return list(failures)


def _find_later_beacon(applied: Sequence[Signed[Order]]) -> ReplaceBeacon | None:
    """Return the last replacement, if it follows the last removal of a replica."""
    for action in (order.body.action for order in reversed(applied)):
        if isinstance(action, ReplaceBeacon):
            return action
        if isinstance(action, RemoveNode) and action.node.role is NodeRole.REPLICA:
            break
    return None


def _find_chain(owner: Owner, names: Iterable[str], action: ReplaceBeacon) -> BeaconChain | None:
    for name in names:
        with suppress(ConfigurationError):
            for chain in owner.directory.get_node_directory(name).read_beacons():
                if chain.commitment == action.commitment:
                    return chain
    return None


async def _deliver_chain(
    session: Session, owner: Owner, chain: BeaconChain, names: Sequence[str]
) -> dict[str, str]:
    """Return the cause of each failure by node name."""
    request = DeliveryRequest(owner.key.sign(owner.run.run_id, BeaconDelivery(chain=chain)))
    present_credential(session, owner.format_credential())

    async def deliver_chain(name: str) -> str | None:
        try:
            reply = await session.transport.call(
                name, DELIVER_BEACON, request, timeout_ms=DELIVERY_TIMEOUT_MS
            )
        except RequestError as error:
            return str(error)
        other_name = NodeRole.REPLICA.format_name(reply.replica_index)
        return None if other_name == name else f"its URL leads to {other_name}"

    causes = await run_concurrently(map(deliver_chain, names))
    return {name: cause for name, cause in zip(names, causes, strict=True) if cause is not None}
