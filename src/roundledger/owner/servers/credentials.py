"""Issues and rotates the secrets of nodes.

Every function writes into `nodes/NAME/` of the run directory, whether or not the rest of that
node's directory is still there. The owner copies the result over the deployed directories.
"""

import time
from collections.abc import Collection, Mapping
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

from roundledger.network.certificates import (
    PeerCertificate,
    RunAuthority,
    build_peer_certificate,
    decode_peer_certificates,
    decode_server_host,
    encode_peer_key,
)
from roundledger.network.tls import parse_address
from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.signing import Owner, generate_seed
from roundledger.owner.setup.placement import normalize_host
from roundledger.protocol.beacon import build_beacon_chain
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.protocol.nodes import parse_node_name
from roundledger.protocol.orders import Action, ReplaceBeacon, ReplaceReplicaKey
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import SigningKey
from roundledger.server.config import SERVER_IDENTITY_FILE
from roundledger.storage.local_files import MAX_RECORD_FILE_BYTES, read_file, write_file


def issue_peer_identities(
    directory: RunDirectory,
    node_names: Collection[str],
    kept_certificates: Mapping[str, bytes],
    generation: int,
    *,
    updates_all_nodes: bool = True,
) -> None:
    """Give each of `node_names` a new peer key, and the new allowlist to them or to every node."""
    certificates = dict(kept_certificates)
    for name in node_names:
        seed = generate_seed()
        certificates[name] = build_peer_certificate(name, seed, generation)
        path = directory.get_node_directory(name).peer_identity_path
        write_file(path, encode_peer_key(seed) + certificates[name], is_secret=True)
    allowlist = b"".join(certificates.values())
    write_file(directory.peers_path, allowlist)
    for name in certificates if updates_all_nodes else node_names:
        write_file(directory.get_node_directory(name).peers_path, allowlist)


def issue_server_identities(
    directory: RunDirectory, authority: RunAuthority, hosts: Mapping[str, str]
) -> None:
    """Give each node of `hosts` a certificate for clients, and add `authority` to ca.pem."""
    for name, host in hosts.items():
        path = directory.get_node_directory(name).path / SERVER_IDENTITY_FILE
        write_file(path, authority.issue_server_identity(name, host), is_secret=True)
    roots = _read_pem(directory.authority_path) if directory.authority_path.exists() else b""
    write_file(directory.authority_path, roots + authority.root_certificate)


def _read_host(directory: RunDirectory, node_name: str) -> str:
    urls = directory.read_urls().urls
    if node_name not in urls:
        raise ConfigurationError(f"the run has no node {node_name!r}; it has {', '.join(urls)}")
    return normalize_host(urlsplit(urls[node_name]).hostname or "")


def _is_proxy(directory: RunDirectory, node_name: str, host: str) -> bool:
    """A proxy has its own certificate, and a renamed machine a new peer address."""
    with suppress(RoundledgerError):
        peers = directory.get_node_directory(node_name).read_config().addresses.peers.values()
        is_peer = any(parse_address(peer)[0] == host for peer in peers)
        return directory.read_urls().own_certificates and not is_peer
    return False


def reissue_server_identity(owner: Owner, node_name: str) -> None:
    """Certify `node_name` for the host that urls.toml names now."""
    directory = owner.directory
    authority = owner.create_authority(read_key_generation(directory))
    issue_server_identities(directory, authority, {node_name: _read_host(directory, node_name)})


def rotate_beacon(owner: Owner, replica_names: Collection[str] = ()) -> ReplaceBeacon:
    """Give `replica_names`, by default all replicas, a new beacon chain. Return its activation."""
    beacon = build_beacon_chain(generate_seed())
    for name in replica_names or NodeRole.REPLICA.select_names(owner.directory.read_urls().urls):
        owner.directory.get_node_directory(name).add_beacon(beacon)
    return ReplaceBeacon(beacon.commitment)


def rotate_node_keys(owner: Owner, node_name: str, lost_generation: int = 0) -> list[Action]:
    """Replace the secrets that the run issued to a node. Return the actions that activate them."""
    directory = owner.directory
    replica_names = NodeRole.REPLICA.select_names(directory.read_urls().urls)
    if node_name in replica_names and node_name not in directory.list_replica_names():
        raise ConfigurationError(
            f"{node_name} has no vote, and could get one with its leaked key; "
            "run `roundledger servers remove` first"
        )
    certificates = read_peer_certificates(directory)
    hosts = _read_certified_hosts(directory)
    # A removed node has no URL, but its certificate is still valid for its machine.
    if node_name in directory.read_urls().urls or node_name not in certificates:
        host = _read_host(directory, node_name)
        hosts[node_name] = hosts[node_name] if _is_proxy(directory, node_name, host) else host
    # A restored directory lacks the latest generation, and another computer has only its clock.
    latest = max(read_key_generation(directory), owner.read_saved_number("key-generation"))
    generation = max(latest + 1, lost_generation + 1, time.time_ns() // 1_000_000)
    # It can also hold other nodes' keys that have leaked and been replaced since.
    issue_server_identities(directory, owner.create_authority(generation), hosts)
    # Only urls.toml lists a node that another copy of the run directory has added.
    issue_peer_identities(directory, {*certificates, *hosts, node_name}, certificates, generation)
    directory.revoke_certificates([(node_name, generation)])
    if not NodeRole.REPLICA.select_names([node_name]):
        return []
    if node_name not in directory.list_replica_names():
        return [rotate_beacon(owner)]  # Its signing key counts for nothing.
    seed = generate_seed()
    directory.get_node_directory(node_name).add_replica_key(seed)
    replica_index = parse_node_name(node_name).index
    return [ReplaceReplicaKey(replica_index, SigningKey(seed).public_key), rotate_beacon(owner)]


def list_kept_secrets(node_name: str) -> list[str]:
    """Describe what `rotate_node_keys` cannot replace. Only the server's node.toml is current."""
    secrets = [
        "A volunteer or reader accepts the old keys/server.pem until it has reached a node with a "
        "new one. Until then, whoever intercepts its traffic to that host name can pose as a node. "
        "To end that, move the machine to another name.",
        "If node.toml has a [tls] key_file, get a new certificate and revoke the old one.",
    ]
    if NodeRole.AGGREGATOR.select_names([node_name]):
        secrets.append(
            "If node.toml has an archive, replace its secret key at the store and on every "
            "aggregator. The old one can delete archived updates."
        )
    return secrets


def read_peer_certificates(directory: RunDirectory) -> dict[str, bytes]:
    return {name: peer.pem for name, peer in _read_peers(directory).items()}


def read_key_generation(directory: RunDirectory) -> int:
    return max(peer.generation for peer in _read_peers(directory).values())


def _read_peers(directory: RunDirectory) -> dict[str, PeerCertificate]:
    try:
        return decode_peer_certificates(_read_pem(directory.peers_path))
    except ValueError as error:
        raise ConfigurationError(f"{directory.peers_path} is damaged: {error}") from error


def _read_certified_hosts(directory: RunDirectory) -> dict[str, str]:
    """urls.toml can name a cache or lack a referee, so it only replaces a lost certificate."""
    hosts = {name: _read_host(directory, name) for name in directory.read_urls().urls}
    for name in read_peer_certificates(directory):
        if host := read_certified_host(directory, name):
            hosts[name] = host
    return hosts


def read_certified_host(directory: RunDirectory, node_name: str) -> str | None:
    path = directory.get_node_directory(node_name).path / SERVER_IDENTITY_FILE
    with suppress(RoundledgerError, ValueError):
        return decode_server_host(_read_pem(path))
    return None


def _read_pem(path: Path) -> bytes:
    return read_file(path, MAX_RECORD_FILE_BYTES)
