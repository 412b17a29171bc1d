"""The rules of the orders that change the run's nodes or the keys of its replicas."""

from roundledger.ledger.groups import check_placement, holds_stripes, place_stripes
from roundledger.ledger.state import LedgerState, RejectedCommandError
from roundledger.protocol.groups import PlaceStripes
from roundledger.protocol.node_set import KeyChange, NodeSet
from roundledger.protocol.nodes import (
    AddNode,
    ChangeReplicas,
    NodeChange,
    NodeId,
    NodeRecord,
    RemoveNode,
    ReplicaKey,
)
from roundledger.protocol.orders import Action, Order, ReplaceReplicaKey
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import Signed


def check_node_order(state: LedgerState, action: Action) -> None:
    """Accept an `action` of any other kind."""
    if isinstance(action, NodeChange) and not state.rules.changes_nodes:
        raise RejectedCommandError("the servers of a version 1 run are fixed; use `hand-over`")
    match action:
        case ReplaceReplicaKey(replica_index, public_key):
            if replica_index not in state.nodes.replica_keys:
                raise RejectedCommandError(f"the run has no {replica_index=}")
            if public_key in state.nodes.replica_keys.values():
                raise RejectedCommandError(f"key {public_key.hex()} is already a replica key")
        case AddNode(node):
            _check_addition(state.nodes, node)
        case RemoveNode(node):
            _check_removal(state, node)
        case ChangeReplicas(voters):
            _check_voters(state.nodes, voters)
        case PlaceStripes():
            check_placement(state, action)


def apply_node_order(state: LedgerState, order: Signed[Order]) -> None:
    """Ignore an `order` of any other kind."""
    state.nodes = state.nodes.apply_order(order)
    if isinstance(order.body.action, KeyChange):
        state.key_replacement_indexes.append(state.log_index)
        state.certificate_link = state.link
    if isinstance(order.body.action, PlaceStripes):
        place_stripes(state, order.body.action)


def _check_addition(nodes: NodeSet, node: NodeRecord) -> None:
    name, role = node.id.name, node.id.role
    if role is NodeRole.REFEREE:
        raise RejectedCommandError("`roundledger amend add-referee` adds a referee")
    if name in nodes.initial_names or name in nodes.added:
        raise RejectedCommandError(f"the run has already had a node {name}")
    if (node.replica_key is None) == (role is NodeRole.REPLICA):
        raise RejectedCommandError(f"a replica needs a replica_key, and no other node, as {name}")


def _check_removal(state: LedgerState, node: NodeId) -> None:
    if not state.nodes.has_node(node.name):
        raise RejectedCommandError(f"the run has no replica or aggregator {node.name}")
    if node.name in state.nodes.voter_names:
        raise RejectedCommandError(f"{node.name} still votes")
    if node.role is NodeRole.AGGREGATOR and holds_stripes(state, node.index):
        raise RejectedCommandError(
            f"{node.name} still holds stripes; see `roundledger servers drain`"
        )


def _check_voters(nodes: NodeSet, voters: tuple[ReplicaKey, ...]) -> None:
    indexes, keys = [voter.index for voter in voters], {voter.public_key for voter in voters}
    changed = set(voters) ^ set(nodes.voters)
    if indexes != sorted(set(indexes)) or len(keys) != len(voters) or len(changed) != 1:
        raise RejectedCommandError(
            f"the voters {indexes} must be the present ones, {list(nodes.replica_keys)}, with "
            "their present keys and with one more or one fewer"
        )
    if (voter := changed.pop()) in nodes.voters:
        return
    name = NodeRole.REPLICA.format_name(voter.index)
    # The key of a former voter may have been replaced because it leaked.
    if name not in nodes.added or any(voter in item.voters for item in nodes.voter_changes):
        raise RejectedCommandError(f"{name} is no added replica that has yet to vote")
    if not nodes.has_node(name) or nodes.added[name].replica_key != voter.public_key:
        raise RejectedCommandError(f"{name} is removed, or has another replica_key")
