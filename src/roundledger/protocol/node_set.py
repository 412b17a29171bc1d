"""The replicas and aggregators of a run: those of its manifest, changed by the owner's orders."""

from collections.abc import Iterable

from msgspec.structs import replace

from roundledger.protocol.encoding import Record
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import Manifest, Run
from roundledger.protocol.nodes import (
    AddNode,
    ChangeReplicas,
    NodeChange,
    NodeRecord,
    RemoveNode,
    ReplicaKey,
)
from roundledger.protocol.orders import Order, ReplaceReplicaKey
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import PublicKey, Signed, verify_signature

# Every cosigned statement lists the orders with these actions.
KeyChange = ReplaceReplicaKey | ChangeReplicas


class NodeSet(Record, frozen=True):
    initial_names: tuple[str, ...]
    # The replicas that vote and cosign, by ascending index.
    voters: tuple[ReplicaKey, ...]
    # Those that have changed the set or a replica's key.
    orders: tuple[Signed[Order], ...] = ()

    @property
    def last_number(self) -> int:
        return self.orders[-1].body.sequence_number if self.orders else 0

    @property
    def replica_keys(self) -> dict[int, PublicKey]:
        return {voter.index: voter.public_key for voter in self.voters}

    @property
    def voter_names(self) -> list[str]:
        return [NodeRole.REPLICA.format_name(voter.index) for voter in self.voters]

    @property
    def added(self) -> dict[str, NodeRecord]:
        """By name, including the nodes that have been removed since."""
        actions = (order.body.action for order in self.orders)
        return {item.node.id.name: item.node for item in actions if isinstance(item, AddNode)}

    @property
    def removed_names(self) -> set[str]:
        actions = (order.body.action for order in self.orders)
        return {item.node.name for item in actions if isinstance(item, RemoveNode)}

    @property
    def removals(self) -> tuple[Signed[Order], ...]:
        return tuple(order for order in self.orders if isinstance(order.body.action, RemoveNode))

    @property
    def voter_changes(self) -> list[ChangeReplicas]:
        actions = (order.body.action for order in self.orders)
        return [item for item in actions if isinstance(item, ChangeReplicas)]

    @property
    def voter_additions(self) -> tuple[Signed[Order], ...]:
        names = self.voter_names
        return tuple(
            order
            for order in self.orders
            if isinstance(action := order.body.action, AddNode) and action.node.id.name in names
        )

    def list_names(self, role: NodeRole | None = None) -> list[str]:
        """Return the present nodes, the oldest first."""
        names, removed_names = dict.fromkeys([*self.initial_names, *self.added]), self.removed_names
        return [name for name in names if name not in removed_names and name.startswith(role or "")]

    def has_node(self, node_name: str) -> bool:
        return node_name in self.list_names()

    def apply_order(self, order: Signed[Order]) -> "NodeSet":
        """Return this object if `order` is of another kind."""
        match order.body.action:
            case ReplaceReplicaKey(index, public_key):
                voters = tuple(
                    replace(voter, public_key=public_key) if voter.index == index else voter
                    for voter in self.voters
                )
            case ChangeReplicas(voters):
                pass
            case AddNode() | RemoveNode():
                voters = self.voters
            case _:
                return self
        return NodeSet(self.initial_names, voters, (*self.orders, order))


def create_node_set(manifest: Manifest) -> NodeSet:
    aggregator_names = map(NodeRole.AGGREGATOR.format_name, range(manifest.aggregator_count))
    return NodeSet(
        (*manifest.list_replica_names(), *aggregator_names),
        tuple(ReplicaKey(index=i, public_key=key) for i, key in enumerate(manifest.replica_keys)),
    )


def verify_node_orders(run: Run, orders: Iterable[Signed[Order]]) -> NodeSet:
    """Only a current ledger shows that no order is missing."""
    nodes = create_node_set(run.manifest)
    for signed_order in orders:
        order = verify_signature(run.run_id, signed_order, run.manifest.owner_key)
        if not isinstance(action := order.action, NodeChange | ReplaceReplicaKey) or (
            isinstance(action, ReplaceReplicaKey) and action.replica_index not in nodes.replica_keys
        ):
            raise VerificationError(f"order {order.sequence_number} replaces no replica's key")
        if order.sequence_number <= nodes.last_number:
            raise VerificationError("the key replacements and node changes are out of sequence")
        nodes = nodes.apply_order(signed_order)
    return nodes


def merge_node_orders(run: Run, nodes: NodeSet, orders: Iterable[Signed[Order]]) -> NodeSet:
    """Return `nodes` with those of `orders` that it lacks. Each source may have omitted some."""
    known = {order.body.sequence_number: order for order in nodes.orders}
    merged = {order.body.sequence_number: order for order in orders} | known
    if len(merged) == len(known):
        return nodes
    return verify_node_orders(run, (merged[number] for number in sorted(merged)))
