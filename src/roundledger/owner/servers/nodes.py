"""Adds and removes replicas and aggregators, and records that in the run directory."""

import secrets
from collections.abc import Callable, Sequence
from functools import partial, reduce

from roundledger.client.calls.session import Session
from roundledger.network.http_transport import HttpTransport
from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.orders import fetch_orders, issue_actions
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.requests import fetch_best_status, open_session
from roundledger.owner.servers.node_directories import create_node, is_same_location
from roundledger.owner.servers.referees import record_membership
from roundledger.owner.servers.replica_changes import ReplicaChanger
from roundledger.protocol.manifest import Run
from roundledger.protocol.node_set import NodeSet, create_node_set, merge_node_orders
from roundledger.protocol.nodes import AddNode, NodeRecord
from roundledger.protocol.orders import Action, Order
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import Signed
from roundledger.server.ledger_identity.markers import read_origin_marker, write_floor
from roundledger.server.node_table import read_node_set, write_node_set
from roundledger.storage.disk import FileDisk


def derive_nodes(run: Run, applied: Sequence[Signed[Order]]) -> NodeSet:
    return reduce(NodeSet.apply_order, applied, create_node_set(run.manifest))


async def synchronize_nodes(session: Session, directory: RunDirectory) -> NodeSet:
    """Return the ledger's nodes, once the run directory and `session` have them too.

    A machine that is replaced from its copy in nodes/ thus finds the present replicas.
    """
    run = directory.read_run()
    nodes = derive_nodes(run, applied := await fetch_orders(session, run))
    record_membership(directory, [order.body.action for order in applied])
    for disk in map(FileDisk, [directory.path, *directory.nodes_path.glob("*/")]):
        stored = read_node_set(disk, run)
        if (merged := merge_node_orders(run, stored, nodes.orders)) is not stored:
            # A node of a local cluster writes this file too.
            write_node_set(disk, run, merged, writer_name=secrets.token_hex(8))
    if isinstance(transport := session.transport, HttpTransport):
        urls = {name: node.url for name, node in nodes.added.items()}
        transport.add_node_urls({name: urls[name] for name in urls.keys() - transport.node_urls})
    session.replica_names = nodes.voter_names
    return nodes


async def synchronize_if_serving(directory: RunDirectory) -> bool:
    """Return whether a replica serves. It does not retry, because the caller may be offline."""
    try:
        is_serving = (await fetch_best_status(directory)).is_serving
    except UnavailableError:
        return False
    if is_serving:
        async with open_session(directory) as session:
            await synchronize_nodes(session, directory)
    return is_serving


def record_floor(directory: RunDirectory, floor: int) -> None:
    """A replica's floor must outlast its machine."""
    run_id = directory.read_run().run_id
    for disk in map(FileDisk, directory.nodes_path.glob(f"{NodeRole.REPLICA}-*/")):
        if floor > read_origin_marker(disk, run_id).floor:
            write_floor(disk, run_id, floor)


async def add_node(
    session: Session,
    owner: Owner,
    role: NodeRole,
    machine: str,
    port: int | None = None,
    report_node: Callable[[NodeRecord], None] = lambda node: None,
) -> NodeRecord:
    """Write its directory, and admit it.

    The call continues an equal one that was interrupted before `report_node` had returned.
    """
    actions = [order.body.action for order in owner.list_unconfirmed_orders()]
    removed_names = (await synchronize_nodes(session, owner.directory)).removed_names
    earlier_nodes = [
        action.node
        for action in actions
        if isinstance(action, AddNode)
        and action.node.id.role is role
        and action.node.id.name not in removed_names
        and is_same_location(action.node, machine, port)
    ]
    applied = await fetch_orders(session, owner.run)
    with owner.lock_files():
        node = (
            earlier_nodes[0] if earlier_nodes else create_node(owner, role, machine, port, applied)
        )
    await issue_actions(session, owner, [AddNode(node)], keeps_records=True)
    await synchronize_nodes(session, owner.directory)
    report_node(node)
    owner.delete_unconfirmed_order(AddNode(node))
    return node


def build_changer(
    session: Session,
    owner: Owner,
    report_wait: Callable[[str], None] = lambda cause: None,
    timeout_ms: float = float("inf"),
) -> ReplicaChanger:
    async def issue_action(action: Action) -> None:
        await issue_actions(session, owner, [action])
        await synchronize_nodes(session, owner.directory)

    return ReplicaChanger(
        session,
        partial(synchronize_nodes, session, owner.directory),
        issue_action,
        partial(record_floor, owner.directory),
        report_wait,
        timeout_ms,
    )
