"""Orders that change the nodes of a test run."""

from functools import cache

from roundledger.network.certificates import build_peer_certificate
from roundledger.protocol.nodes import (
    AddNode,
    ChangeReplicas,
    NodeRecord,
    RemoveNode,
    ReplicaKey,
    parse_node_name,
)
from roundledger.protocol.rpc import NodeRole
from tests.support.runs import derive_key, derive_seed


def build_addition(name):
    node_id = parse_node_name(name)
    key = derive_key("replica", node_id.index).public_key
    return AddNode(
        NodeRecord(
            certificate_pem=_build_certificate(name),
            id=node_id,
            peer_address=f"{name}.invalid:1",
            replica_key=key if node_id.role is NodeRole.REPLICA else None,
            url=f"https://{name}.invalid",
        )
    )


def build_removal(name):
    return RemoveNode(parse_node_name(name))


def build_voter_change(*indexes):
    keys = (derive_key("replica", index).public_key for index in indexes)
    return ChangeReplicas(
        tuple(ReplicaKey(index=i, public_key=key) for i, key in zip(indexes, keys, strict=True))
    )


@cache
def _build_certificate(name):
    """Its serial number is random."""
    return build_peer_certificate(name, derive_seed("peer", name)).decode()
