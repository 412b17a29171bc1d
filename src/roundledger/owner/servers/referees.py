"""Prepares the orders, and the node directory, that add a referee to a run or remove one."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.owner.directory import ClusterUrls, RunDirectory
from roundledger.owner.ordering.orders import fetch_orders
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.servers.credentials import (
    read_peer_certificates,
)
from roundledger.owner.servers.node_directories import (
    create_node,
    is_same_location,
    read_node_configs,
)
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.nodes import RemoveNode
from roundledger.protocol.orders import Action, AddReferee, Order, RemoveReferee
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import Signed
from roundledger.server.config import NodeConfig
from roundledger.server.referee_orders import describe_referee, find_added_node
from roundledger.storage.settings_files import read_settings

# A node also takes the next port.


def find_unconfirmed_referee(owner: Owner, machine: str, port: int | None) -> AddReferee | None:
    """Return the action of an equal command whose outcome is unknown."""
    for order in owner.list_unconfirmed_orders():
        action = order.body.action
        if isinstance(action, AddReferee) and is_same_location(
            describe_referee(action), machine, port
        ):
            return action
    return None


def create_referee(
    owner: Owner, machine: str, port: int | None, applied: Sequence[Signed[Order]]
) -> AddReferee:
    node = create_node(owner, NodeRole.REFEREE, machine, port, applied)
    return AddReferee(node.id.index, node.url, node.peer_address, node.certificate_pem)


def apply_membership(urls: dict[str, str], actions: Iterable[Action]) -> dict[str, str]:
    """A URL that `urls` already has takes precedence, because a node can move."""
    urls = dict(urls)
    for action in actions:
        if node := find_added_node(action):
            urls.setdefault(node.id.name, node.url)
        elif isinstance(action, RemoveReferee):
            urls.pop(NodeRole.REFEREE.format_name(action.referee_index), None)
        elif isinstance(action, RemoveNode):
            urls.pop(action.node.name, None)
    return urls


def _build_removal(node_name: str, names: Sequence[str]) -> RemoveReferee:
    if node_name not in names:
        raise ConfigurationError(f"the run has no referee {node_name!r}; it has {', '.join(names)}")
    return RemoveReferee(int(node_name.rpartition("-")[2]))


def plan_offline_removal(directory: RunDirectory, node_name: str) -> RemoveReferee:
    """The ledger refuses the order if it would leave no referee."""
    names = NodeRole.REFEREE.select_names(read_peer_certificates(directory))
    return _build_removal(node_name, names)


async def plan_removal(session: Session, owner: Owner, node_name: str) -> RemoveReferee:
    """Take the referees from the cluster, because urls.toml lacks unconfirmed orders."""
    _, urls = await Reader(session).fetch_run(owner.key.public_key)
    actions = [order.body.action for order in await fetch_orders(session, owner.run)]
    record_membership(owner.directory, actions)
    for action in (order.body.action for order in owner.list_unconfirmed_orders()):
        if isinstance(action, AddReferee | RemoveReferee) and action in actions:
            if NodeRole.REFEREE.format_name(action.referee_index) != node_name:
                continue
            if isinstance(action, RemoveReferee):
                return action
            owner.delete_unconfirmed_order(action)  # A later `add-referee` needs a new index.
    names = NodeRole.REFEREE.select_names(apply_membership(urls, actions))
    if names == [node_name]:
        raise ConfigurationError(f"{node_name} is the only referee; add another one first")
    return _build_removal(node_name, names)


def record_membership(directory: RunDirectory, actions: Iterable[Action]) -> None:
    """Apply confirmed `actions` to urls.toml, from which `up` takes the nodes to start."""
    cluster = read_settings(directory.urls_path, ClusterUrls)
    if (urls := apply_membership(cluster.urls, actions)) != cluster.urls:
        replace(cluster, urls=urls).write(directory.urls_path)


def share_referee_addresses(directory: RunDirectory, node_name: str) -> bool:
    """Copy an added node's addresses into each node.toml without them. Return whether any was.

    Such a node takes them from the order, which keeps the added node's first machine.
    """
    own_path = directory.get_node_directory(node_name).path / "node.toml"
    if not own_path.exists():
        return False
    peer_address = read_settings(own_path, NodeConfig).addresses.peers[node_name]
    url = read_settings(directory.urls_path, ClusterUrls).urls[node_name]
    configs = [
        item for item in read_node_configs(directory) if node_name not in item.addresses.peers
    ]
    for config in configs:
        config.addresses.peers[node_name], config.addresses.urls[node_name] = peer_address, url
        directory.get_node_directory(config.node_name).write_config(config)
    return bool(configs)
