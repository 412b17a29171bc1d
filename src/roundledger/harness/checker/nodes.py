"""The run's replicas and aggregators, as docs/reference/formats.md defines the orders that
change them."""

from collections.abc import Mapping
from dataclasses import dataclass, field, replace

from roundledger.harness.checker.violations import Check, require_equal
from roundledger.protocol.api.reads import RunReply
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.node_set import create_node_set
from roundledger.protocol.nodes import AddNode, ChangeReplicas, NodeChange, RemoveNode
from roundledger.protocol.orders import ReplaceReplicaKey
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import PublicKey


@dataclass(frozen=True)
class NodeTerms:
    # By the name of each node that the run has ever had: whether it still belongs to the run.
    members: Mapping[str, bool]
    # These two are by replica index. A learner has been added and has never voted.
    voter_keys: Mapping[int, PublicKey]
    learner_keys: Mapping[int, PublicKey] = field(default_factory=dict)


def build_initial_nodes(manifest: Manifest) -> NodeTerms:
    names = create_node_set(manifest).initial_names
    return NodeTerms(dict.fromkeys(names, True), dict(enumerate(manifest.replica_keys)))


def change_nodes(nodes: NodeTerms, action: NodeChange | ReplaceReplicaKey) -> NodeTerms | None:
    """Return None if `action` has no effect."""
    keys, learner_keys = nodes.voter_keys, nodes.learner_keys
    match action:
        case ReplaceReplicaKey(index, key) if index in keys and key not in keys.values():
            return replace(nodes, voter_keys={**keys, index: key})
        case AddNode(node) if node.id.name not in nodes.members:
            if node.id.role is not (NodeRole.REPLICA if node.replica_key else NodeRole.AGGREGATOR):
                return None
            added_keys = {node.id.index: node.replica_key} if node.replica_key else {}
            members = {**nodes.members, node.id.name: True}
            return NodeTerms(members, keys, {**learner_keys, **added_keys})
        case RemoveNode(node) if nodes.members.get(node.name):
            if node.role is NodeRole.REPLICA:
                if node.index in keys:
                    return None
                learner_keys = {i: key for i, key in learner_keys.items() if i != node.index}
            return NodeTerms({**nodes.members, node.name: False}, keys, learner_keys)
        case ChangeReplicas(voters):
            listed = [(voter.index, voter.public_key) for voter in voters]
            options = [sorted(keys.items() ^ {item}) for item in {**keys, **learner_keys}.items()]
            if listed in options and len({key for _, key in listed}) == len(listed):
                learner_keys = dict(learner_keys.items() - listed)
                return NodeTerms(nodes.members, dict(listed), learner_keys)
    return None


def check_published_nodes(nodes: NodeTerms, reply: RunReply) -> None:
    listed_names = [name for name in reply.node_urls if nodes.members.get(name) is False]
    require_equal(Check.OWNER_ORDER, "removed nodes in node_urls", listed_names, [])
    actions = [order.body.action for order in reply.node_orders]
    removed_names = {item.node.name for item in actions if isinstance(item, RemoveNode)}
    expected_names = {name for name, is_member in nodes.members.items() if not is_member}
    require_equal(Check.OWNER_ORDER, "removed nodes", removed_names, expected_names)
    for change in [item for item in actions if isinstance(item, ChangeReplicas)][-1:]:
        indexes = {voter.index for voter in change.voters}
        require_equal(Check.OWNER_ORDER, "voters", indexes, set(nodes.voter_keys))
