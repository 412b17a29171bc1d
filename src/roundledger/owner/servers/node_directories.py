"""Writes the directory of a node that joins a run in progress."""

import os
import shutil
import stat
from collections.abc import Sequence
from contextlib import suppress
from itertools import count

from msgspec.structs import replace

from roundledger.network.tls import is_loopback, parse_address
from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.signing import Owner, generate_seed
from roundledger.owner.servers.credentials import (
    issue_peer_identities,
    issue_server_identities,
    read_key_generation,
    read_peer_certificates,
)
from roundledger.owner.setup.placement import NodeLocation, Placement, normalize_host
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.nodes import NodeId, NodeRecord
from roundledger.protocol.orders import Order
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import Signed, SigningKey
from roundledger.server.config import (
    INITIAL_ORDERS_FILE,
    INVITES_FILE,
    NodeConfig,
    NodeDirectory,
    TlsSettings,
    write_manifest,
)
from roundledger.server.ledger_identity.markers import TRACKING_FILE_NAME
from roundledger.server.referee_orders import (
    find_added_node,
    verify_key_generation,
    verify_node_record,
)
from roundledger.storage.disk import FileDisk
from roundledger.storage.local_files import replace_file, write_file
from roundledger.verify.exporting.export_directory import ExportDirectory

MAX_PORT = 65_534
# What all nodes of a role have in common, as patterns in a node directory.
_SHARED_FILES = {
    NodeRole.REPLICA: ("keys/beacon-*.key", INVITES_FILE, INITIAL_ORDERS_FILE, "*closing*"),
    NodeRole.AGGREGATOR: ("dataset.txt", "shards/**/*"),
    NodeRole.REFEREE: (),
}


def read_node_configs(directory: RunDirectory) -> list[NodeConfig]:
    paths = sorted(directory.nodes_path.glob("*/node.toml"))
    if not paths:
        raise ConfigurationError(
            f"copy the node.toml of any node to {directory.nodes_path}/NAME/ first; "
            "a new node needs the addresses in it"
        )
    return [directory.get_node_directory(path.parent.name).read_config() for path in paths]


def is_same_location(node: NodeRecord, machine: str, port: int | None) -> bool:
    host, peer_port = parse_address(node.peer_address)
    return host == normalize_host(machine) and port in (None, peer_port - 1)


def create_node(
    owner: Owner, role: NodeRole, machine: str, port: int | None, applied: Sequence[Signed[Order]]
) -> NodeRecord:
    """Write the directory of a node, with an index that the run has never used.

    A restored run directory lacks the nodes of the latest `applied` orders.
    """
    directory, host = owner.directory, normalize_host(machine)
    configs, certificates = read_node_configs(directory), read_peer_certificates(directory)
    peers = {name: address for item in configs for name, address in item.addresses.peers.items()}
    generation, used_names = read_key_generation(directory), set(certificates)
    addresses = list(map(parse_address, peers.values()))
    for added in filter(None, (find_added_node(order.body.action) for order in applied)):
        with suppress(ConfigurationError):  # Nodes ignore such an order too.
            verify_node_record(added)
            used_names.add(name := added.id.name)
            if name not in peers:
                addresses.append(parse_address(added.peer_address))
            verify_key_generation(added, generation)
            certificates.setdefault(name, added.certificate_pem.encode())
            peers.setdefault(name, added.peer_address)
    if is_loopback(host) != is_loopback(addresses[0][0]):
        raise ConfigurationError(f"{machine=} mixes loopback with other addresses")
    template = _select_template(directory, configs, role)
    index = next(item for item in count() if role.format_name(item) not in used_names)
    node = NodeLocation(role, index, host, _select_port(addresses, host, port))
    own = Placement((node,), (), template.tls.enabled).build_addresses(node)
    config = NodeConfig(
        format_version=1,
        role=role,
        index=index,
        addresses=replace(own, peers=peers | own.peers, urls=directory.read_urls().urls | own.urls),
        tls=TlsSettings(enabled=template.tls.enabled),
        settings=template.settings,
    )
    node_directory, replica_key = directory.get_node_directory(node.name), None
    node_directory.write_config(config)
    write_manifest(node_directory.path, owner.run)
    _copy_shared_files(directory.get_node_directory(template.node_name), node_directory, config)
    if role is NodeRole.AGGREGATOR:
        _copy_backup_dataset(ExportDirectory(directory.history_path, owner.run), node_directory)
    if role is NodeRole.REPLICA:
        node_directory.add_replica_key(seed := generate_seed())
        replica_key = SigningKey(seed).public_key
        write_file(node_directory.path / TRACKING_FILE_NAME, b"")
    issue_server_identities(directory, owner.create_authority(generation), {node.name: host})
    # The other nodes accept it only through the order.
    issue_peer_identities(directory, [node.name], certificates, generation, updates_all_nodes=False)
    return NodeRecord(
        certificate_pem=read_peer_certificates(directory)[node.name].decode(),
        id=NodeId(index=index, role=role),
        peer_address=own.peers[node.name],
        replica_key=replica_key,
        url=own.urls[node.name],
    )


def _select_template(
    directory: RunDirectory, configs: Sequence[NodeConfig], role: NodeRole
) -> NodeConfig:
    """A removed node's directory lacks the secrets of later rotations."""
    names = directory.read_urls().urls
    for config in configs:
        path = directory.get_node_directory(config.node_name).path
        has_files = any(any(path.glob(pattern)) for pattern in _SHARED_FILES[role])
        has_files |= role is NodeRole.AGGREGATOR and directory.history_path.is_dir()
        if config.role is role and config.node_name in names and has_files:
            return config
    if role is NodeRole.REFEREE:
        return configs[0]
    raise ConfigurationError(
        f"copy the directory of any {role}, without its data, to {directory.nodes_path}/NAME/ "
        f"first; a new {role} shares its settings and some of its files"
    )


def _copy_shared_files(source: NodeDirectory, target: NodeDirectory, config: NodeConfig) -> None:
    paths = [path for pattern in _SHARED_FILES[config.role] for path in source.path.glob(pattern)]
    if config.role is NodeRole.AGGREGATOR:
        archives = config.settings.aggregator.list_archives()
        paths += [source.path / archive.secret_key_file for archive in archives]
    link_directories = set()
    for path in paths:
        if not (path.is_file() and path.resolve().is_relative_to(source.path.resolve())):
            continue
        target_path = target.path / path.relative_to(source.path)
        if path.is_relative_to(source.shards_path):
            target_path.parent.mkdir(parents=True, exist_ok=True)
            target_path.unlink(missing_ok=True)
            os.link(path, target_path)  # As `init` does, because a dataset can have terabytes.
            link_directories.add(target_path.parent)
        else:
            is_secret = not path.stat().st_mode & stat.S_IROTH
            with replace_file(target_path, is_secret=is_secret) as temporary_path:
                shutil.copyfile(path, temporary_path)
    disk = FileDisk(target.path)
    for link_directory in link_directories:
        disk.sync_names(link_directory.absolute())


def _copy_backup_dataset(history: ExportDirectory, target: NodeDirectory) -> None:
    """A backup has one copy of the datasets, outside its nodes' directories."""
    stored = history.stored_dataset
    for path in stored.text_path, stored.removed_path, *stored.shards_path.rglob("*"):
        name = path.relative_to(history.root)
        target_path = target.dataset_path if path == stored.text_path else target.path / name
        if path.is_file() and not target_path.exists():
            with replace_file(target_path) as temporary_path:
                shutil.copyfile(path, temporary_path)


def _select_port(addresses: Sequence[tuple[str, int]], host: str, port: int | None) -> int:
    """`addresses` has the host and the peer port of each node."""
    peer_ports = [peer_port for peer_host, peer_port in addresses if peer_host == host]
    if port is None:
        port = max(peer_ports) + 1 if peer_ports else min(item[1] for item in addresses) - 1
    if not 1 <= port <= MAX_PORT:
        raise ConfigurationError(f"{port=} is not in 1..{MAX_PORT}; choose another --port")
    return port
