"""The owner's orders that change a run's replicas and aggregators."""

from typing import Annotated

from msgspec import Meta

from roundledger.protocol.encoding import NamedRecord, Record
from roundledger.protocol.manifest import MAX_NODES_PER_ROLE, MAX_REPLICA_COUNT
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import PublicKey

NodeIndex = Annotated[int, Meta(ge=0, le=MAX_NODES_PER_ROLE - 1)]
_Text = Annotated[str, Meta(max_length=4_096)]


class NodeId(NamedRecord, frozen=True, kw_only=True):
    index: NodeIndex
    role: NodeRole

    @property
    def name(self) -> str:
        return self.role.format_name(self.index)


def parse_node_name(node_name: str) -> NodeId:
    role, _, index = node_name.rpartition("-")
    return NodeId(index=int(index), role=NodeRole(role))


class NodeRecord(NamedRecord, frozen=True, kw_only=True):
    # The node's certificate among nodes.
    certificate_pem: _Text
    id: NodeId
    peer_address: _Text
    # What a replica cosigns with once it votes.
    replica_key: PublicKey | None = None
    url: _Text


class ReplicaKey(NamedRecord, frozen=True, kw_only=True):
    index: NodeIndex
    public_key: PublicKey


class AddNode(Record, frozen=True, tag="add_node"):
    """Admit a replica that does not vote yet, or an aggregator without stripes. Revision 2."""

    node: NodeRecord


class RemoveNode(Record, frozen=True, tag="remove_node"):
    """Make every node and client refuse a node that has no duty left, for good. Revision 2."""

    node: NodeId


class ChangeReplicas(Record, frozen=True, tag="change_replicas"):
    """Give one replica a vote, or withdraw one vote. Revision 2.

    It lists all voters by index, so that no selection of orders yields a set that the owner never
    signed.
    """

    voters: Annotated[tuple[ReplicaKey, ...], Meta(min_length=1, max_length=MAX_REPLICA_COUNT)]


NodeChange = AddNode | RemoveNode | ChangeReplicas
