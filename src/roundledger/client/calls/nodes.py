"""What a client learns from the owner's orders about nodes."""

from collections.abc import Iterable, Mapping

from roundledger.network.tls import revoke_node_certificate, select_valid_urls
from roundledger.protocol.manifest import Run
from roundledger.protocol.node_set import verify_node_orders
from roundledger.protocol.orders import Order
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import Signed


def apply_node_orders(
    run: Run, node_urls: Mapping[str, str], orders: Iterable[Signed[Order]]
) -> dict[str, str]:
    """Make this process refuse the removed nodes, and return the URLs of those that serve it."""
    nodes = verify_node_orders(run, orders)
    for name in (omitted_names := nodes.removed_names):
        revoke_node_certificate(run.manifest.owner_key, run.run_id, name)
    omitted_names |= set(NodeRole.REPLICA.select_names(nodes.added)).difference(nodes.voter_names)
    urls = select_valid_urls({name: node.url for name, node in nodes.added.items()} | {**node_urls})
    return {name: url for name, url in urls.items() if name not in omitted_names}
