"""Which servers a run has, and whether the owner can change its voting replicas now."""

from collections.abc import Sequence

from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.reads import build_read_route
from roundledger.protocol.beacon import BeaconChain
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Message, Unsigned
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.node_set import NodeSet
from roundledger.protocol.nodes import ChangeReplicas, RemoveNode
from roundledger.protocol.orders import Order
from roundledger.protocol.rpc import Endpoint, NodeRole, Route
from roundledger.protocol.signatures import NamedStatement, Signed


class NodeOrdersReply(Message, frozen=True):
    # Those about nodes and replicas' keys that this node has seen in the ledger or at a peer.
    orders: tuple[Signed[Order], ...]
    # For a client that knows only a replica which does not serve. The URLs are the voters'.
    run_id: Digest | None = None
    replica_urls: tuple[str, ...] = ()


class BeaconDelivery(NamedStatement, frozen=True, kw_only=True):
    """A secret, which no node logs or passes on. An order activates the chain."""

    DOMAIN = "beacon-delivery"

    chain: BeaconChain


class DeliveryRequest(Message, frozen=True):
    delivery: Signed[BeaconDelivery]


class DeliveryReply(Message, frozen=True):
    # Of the replica that has synced the chain.
    replica_index: Unsigned


class ReplicaReport(Message, frozen=True):
    replica_index: Unsigned
    # It has applied what was committed before the request, as an active voter or as a learner.
    is_current: bool
    # The old entries and final rounds that it has yet to copy from its peers.
    uncopied_count: Unsigned
    # The number of committed changes of the voters that its node directory records.
    floor: Unsigned


class ReplicaReports(Message, frozen=True):
    # The voters of the replicated log, which follow the owner's orders as soon as that is safe.
    voter_indexes: tuple[Unsigned, ...]
    # Of the changes of those voters.
    change_count: Unsigned
    # The voters for which a cold quorum waits.
    unsuspended_indexes: tuple[Unsigned, ...]
    # Of the replicas that answer.
    replicas: tuple[ReplicaReport, ...]

    def explain_untimely_order(
        self, nodes: NodeSet, action: ChangeReplicas | RemoveNode
    ) -> str | None:
        """Return what an order about a replica must wait for, in a ledger with `nodes`."""
        cause = self.explain_incomplete_change(list(nodes.replica_keys))
        if isinstance(action, RemoveNode):
            return cause
        indexes = tuple(voter.index for voter in action.voters)
        # Such an order withdraws one that the log could not follow.
        is_withdrawal = indexes == self.voter_indexes
        return None if is_withdrawal else cause or self._explain_unready_voters(indexes)

    def explain_incomplete_change(self, ordered_indexes: Sequence[int]) -> str | None:
        """Return None if these are the voters, and no former ones can form a quorum again."""
        if differing := set(ordered_indexes).symmetric_difference(self.voter_indexes):
            return f"the vote of {_format_names(differing)} has not changed yet"
        stored = {item.replica_index for item in self.replicas if item.floor >= self.change_count}
        if len(stored.intersection(ordered_indexes)) < compute_majority(len(ordered_indexes)):
            names = _format_names(set(ordered_indexes) - stored)
            return f"{names} must first record the last change in the node directory"
        return None

    def _explain_unready_voters(self, voter_indexes: Sequence[int]) -> str | None:
        """Return None if any new one of these, and a majority, hold the whole ledger now."""
        causes = dict.fromkeys(voter_indexes, "does not answer")
        for item in self.replicas:
            if item.replica_index not in causes:
                continue
            if not item.is_current:
                causes[item.replica_index] = "has not caught up"
            elif item.uncopied_count:
                causes[item.replica_index] = "is still copying old records"
            else:
                del causes[item.replica_index]
        ready, majority = {*voter_indexes} - causes.keys(), compute_majority(len(voter_indexes))
        # A new voter is not active yet, so it helps only in a cold quorum.
        has_quorum = len(ready.intersection(self.voter_indexes)) >= majority or (
            len(ready) >= majority and causes.keys().isdisjoint(self.unsuspended_indexes)
        )
        if has_quorum and causes.keys() <= set(self.voter_indexes):
            return None
        return "; ".join(f"{_format_names({index})} {cause}" for index, cause in causes.items())


def _format_names(replica_indexes: set[int]) -> str:
    return ", ".join(map(NodeRole.REPLICA.format_name, sorted(replica_indexes)))


GET_NODE_ORDERS = Endpoint(
    "get_node_orders",
    Empty,
    NodeOrdersReply,
    "The owner's orders about servers. Any node answers, also without the ledger.",
    Route(None, "GET", "/v1/node-orders"),
)
GET_REPLICA_REPORTS = Endpoint(
    "get_replica_reports",
    Empty,
    ReplicaReports,
    "The voters of the replicated log, and how far each replica has caught up.",
    build_read_route("/v1/replicas"),
)
DELIVER_BEACON = Endpoint(
    "deliver_beacon",
    DeliveryRequest,
    DeliveryReply,
    "Store a beacon chain that the owner has signed. It needs no quorum.",
    Route(NodeRole.REPLICA, "POST", "/v1/beacon-chains"),
)
