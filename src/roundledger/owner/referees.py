"""Prepares the orders, and the node directory, that add a referee to a run or remove one."""

from collections.abc import Iterable, Sequence
from contextlib import suppress
from itertools import count

from msgspec.structs import replace

from roundledger.client.reader import Reader
from roundledger.client.session import Session
from roundledger.network.tls import is_loopback, parse_address
from roundledger.owner.credentials import (
    issue_peer_identities,
    issue_server_identities,
    read_key_generation,
    read_peer_certificates,
)
from roundledger.owner.directory import ClusterUrls, RunDirectory
from roundledger.owner.orders import fetch_orders
from roundledger.owner.placement import NodeLocation, Placement, normalize_host
from roundledger.owner.signing import Owner
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.orders import Action, AddReferee, Order, RemoveReferee
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import Signed
from roundledger.server.config import NodeConfig, TlsSettings, write_manifest
from roundledger.server.referee_orders import verify_key_generation, verify_referee_order
from roundledger.storage.settings_files import read_settings

# A node also takes the next port.
MAX_PORT = 65_534


def _read_node_configs(directory: RunDirectory) -> list[NodeConfig]:
    paths = sorted(directory.nodes_path.glob("*/node.toml"))
    if not paths:
        raise ConfigurationError(
            f"copy the node.toml of any node to {directory.nodes_path}/NAME/ first; "
            "a new referee needs the addresses in it"
        )
    return [directory.get_node_directory(path.parent.name).read_config() for path in paths]


def _select_port(addresses: Sequence[tuple[str, int]], host: str, port: int | None) -> int:
    """`addresses` has the host and the peer port of each node."""
    peer_ports = [peer_port for peer_host, peer_port in addresses if peer_host == host]
    if port is None:
        port = max(peer_ports) + 1 if peer_ports else min(item[1] for item in addresses) - 1
    if not 1 <= port <= MAX_PORT:
        raise ConfigurationError(f"{port=} is not in 1..{MAX_PORT}; choose another --port")
    return port


def find_unconfirmed_referee(owner: Owner, machine: str, port: int | None) -> AddReferee | None:
    """Return the action of an equal command whose outcome is unknown."""
    for order in owner.list_unconfirmed_orders():
        if isinstance(action := order.body.action, AddReferee):
            host, peer_port = parse_address(action.peer_address)
            if host == normalize_host(machine) and port in (None, peer_port - 1):
                return action
    return None


def create_referee(
    owner: Owner, machine: str, port: int | None, applied: Sequence[Signed[Order]]
) -> AddReferee:
    """Write the directory of a referee, with an index that the run has never used.

    A restored run directory lacks the referees of the latest `applied` orders.
    """
    directory, host = owner.directory, normalize_host(machine)
    configs, certificates = _read_node_configs(directory), read_peer_certificates(directory)
    peers = {name: address for item in configs for name, address in item.addresses.peers.items()}
    generation, used_names = read_key_generation(directory), set(certificates)
    addresses = list(map(parse_address, peers.values()))
    for action in (order.body.action for order in applied):
        if isinstance(action, AddReferee):
            with suppress(ConfigurationError):  # Nodes ignore such an order too.
                verify_referee_order(action)
                used_names.add(name := NodeRole.REFEREE.format_name(action.referee_index))
                if name not in peers:
                    addresses.append(parse_address(action.peer_address))
                verify_key_generation(action, generation)
                certificates.setdefault(name, action.certificate_pem.encode())
                peers.setdefault(name, action.peer_address)
    if is_loopback(host) != is_loopback(addresses[0][0]):
        raise ConfigurationError(f"{machine=} mixes loopback with other addresses")
    port = _select_port(addresses, host, port)
    index = next(item for item in count() if NodeRole.REFEREE.format_name(item) not in used_names)
    node, template = NodeLocation(NodeRole.REFEREE, index, host, port), configs[0]
    own = Placement((node,), (), template.tls.enabled).build_addresses(node)
    config = NodeConfig(
        format_version=1,
        role=node.role,
        index=index,
        addresses=replace(own, peers=peers | own.peers, urls=directory.read_urls().urls | own.urls),
        tls=TlsSettings(enabled=template.tls.enabled),
        settings=template.settings,
    )
    node_directory = directory.get_node_directory(node.name)
    node_directory.write_config(config)
    write_manifest(node_directory.path, owner.run)
    issue_server_identities(directory, owner.create_authority(generation), {node.name: host})
    # The other nodes accept it only through the order.
    issue_peer_identities(directory, [node.name], certificates, generation, updates_all_nodes=False)
    certificate = read_peer_certificates(directory)[node.name].decode()
    return AddReferee(index, own.urls[node.name], own.peers[node.name], certificate)


def apply_membership(urls: dict[str, str], actions: Iterable[Action]) -> dict[str, str]:
    """A URL that `urls` already has takes precedence, because a referee can move."""
    urls = dict(urls)
    for action in actions:
        if isinstance(action, AddReferee):
            urls.setdefault(NodeRole.REFEREE.format_name(action.referee_index), action.url)
        elif isinstance(action, RemoveReferee):
            urls.pop(NodeRole.REFEREE.format_name(action.referee_index), None)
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
    """Copy an added referee's addresses into each node.toml without them. Return whether any was.

    Such a node takes them from the order, which keeps the referee's first machine.
    """
    own_path = directory.get_node_directory(node_name).path / "node.toml"
    if not NodeRole.REFEREE.select_names([node_name]) or not own_path.exists():
        return False
    peer_address = read_settings(own_path, NodeConfig).addresses.peers[node_name]
    url = read_settings(directory.urls_path, ClusterUrls).urls[node_name]
    configs = [
        item for item in _read_node_configs(directory) if node_name not in item.addresses.peers
    ]
    for config in configs:
        config.addresses.peers[node_name], config.addresses.urls[node_name] = peer_address, url
        directory.get_node_directory(config.node_name).write_config(config)
    return bool(configs)
