"""Prepares the orders, and the node directory, that add a referee to a run or remove one."""

from itertools import count

from msgspec.structs import replace

from roundledger.network.tls import is_loopback, parse_address
from roundledger.owner.credentials import (
    issue_peer_identities,
    issue_server_identities,
    read_peer_certificates,
)
from roundledger.owner.directory import ClusterUrls, RunDirectory
from roundledger.owner.placement import NodeLocation, Placement, normalize_host
from roundledger.owner.signing import Owner
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.orders import AddReferee, RemoveReferee
from roundledger.protocol.rpc import NodeRole
from roundledger.server.config import NodeConfig, TlsSettings, write_manifest
from roundledger.storage.settings_files import read_settings


def _read_node_configs(directory: RunDirectory) -> list[NodeConfig]:
    paths = sorted(directory.nodes_path.glob("*/node.toml"))
    if not paths:
        raise ConfigurationError(
            f"copy the node.toml of any node to {directory.nodes_path}/NAME/ first; "
            "a new referee needs the addresses in it"
        )
    return [directory.get_node_directory(path.parent.name).read_config() for path in paths]


def create_referee(owner: Owner, machine: str, port: int | None) -> AddReferee:
    """Write the directory of a referee, with an index that the run has never used."""
    directory, host = owner.directory, normalize_host(machine)
    configs, certificates = _read_node_configs(directory), read_peer_certificates(directory)
    peers = {name: address for item in configs for name, address in item.addresses.peers.items()}
    addresses = list(map(parse_address, peers.values()))
    if is_loopback(host) != is_loopback(addresses[0][0]):
        raise ConfigurationError(f"{machine=} mixes loopback with other addresses")
    if port is None:
        peer_ports = [peer_port for peer_host, peer_port in addresses if peer_host == host]
        port = max(peer_ports) + 1 if peer_ports else min(item[1] for item in addresses) - 1
    index = next(item for item in count() if NodeRole.REFEREE.format_name(item) not in certificates)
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
    issue_server_identities(directory, owner.create_authority(), {node.name: host})
    issue_peer_identities(directory, [node.name], certificates)
    certificate = read_peer_certificates(directory)[node.name].decode()
    return AddReferee(index, own.urls[node.name], own.peers[node.name], certificate)


def plan_removal(directory: RunDirectory, node_name: str) -> RemoveReferee:
    names = NodeRole.REFEREE.select_names(directory.read_urls().urls)
    if node_name not in names:
        raise ConfigurationError(f"the run has no referee {node_name!r}; it has {', '.join(names)}")
    if len(names) == 1:
        raise ConfigurationError(f"{node_name} is the only referee; add another one first")
    return RemoveReferee(int(node_name.rpartition("-")[2]))


def record_membership(directory: RunDirectory, action: AddReferee | RemoveReferee) -> None:
    """Update urls.toml, from which `up` takes the nodes to start."""
    cluster = read_settings(directory.urls_path, ClusterUrls)
    name = NodeRole.REFEREE.format_name(action.referee_index)
    if isinstance(action, AddReferee):
        cluster.urls[name] = action.url
    else:
        del cluster.urls[name]
    cluster.write(directory.urls_path)
