"""Issues and rotates the secrets of nodes.

Every function writes into `nodes/NAME/` of the run directory, whether or not the rest of that
node's directory is still there. The owner copies the result over the deployed directories.
"""

from collections.abc import Collection, Mapping
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

from roundledger.network.certificates import (
    RunAuthority,
    build_peer_certificate,
    decode_peer_certificates,
    encode_peer_key,
    list_key_ids,
)
from roundledger.owner.directory import RunDirectory
from roundledger.owner.placement import normalize_host
from roundledger.owner.signing import Owner, generate_seed
from roundledger.protocol.beacon import build_beacon_chain
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.protocol.orders import Action, ReplaceBeacon, ReplaceReplicaKey
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import SigningKey
from roundledger.server.config import SERVER_IDENTITY_FILE
from roundledger.storage.local_files import MAX_RECORD_FILE_BYTES, read_file, write_file


def issue_peer_identities(
    directory: RunDirectory,
    node_names: Collection[str],
    kept_certificates: Mapping[str, bytes],
    *,
    updates_all_nodes: bool = True,
) -> None:
    """Give each of `node_names` a new peer key, and the new allowlist to them or to every node."""
    certificates = dict(kept_certificates)
    for name in node_names:
        seed = generate_seed()
        certificates[name] = build_peer_certificate(name, seed)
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


def reissue_server_identity(owner: Owner, node_name: str) -> None:
    """Certify `node_name` for the host that urls.toml names now."""
    urls = owner.directory.read_urls().urls
    if node_name not in urls:
        raise ConfigurationError(f"the run has no node {node_name!r}; it has {', '.join(urls)}")
    host = normalize_host(urlsplit(urls[node_name]).hostname or "")
    issue_server_identities(owner.directory, owner.create_authority(), {node_name: host})


def rotate_beacon(owner: Owner) -> ReplaceBeacon:
    """Give every replica a new beacon chain. Return the action that activates it."""
    beacon = build_beacon_chain(generate_seed())
    for name in owner.run.manifest.list_replica_names():
        owner.directory.get_node_directory(name).add_beacon(beacon)
    return ReplaceBeacon(beacon.commitment)


def rotate_node_keys(owner: Owner, node_name: str) -> list[Action]:
    """Replace the secrets that the run issued to a node. Return the actions that activate them."""
    directory = owner.directory
    certificates = read_peer_certificates(directory)
    authority_ids = _read_authority_ids(directory, node_name)
    reissue_server_identity(owner, node_name)
    directory.revoke_certificates((node_name, item) for item in authority_ids)
    # A restored directory can hold other nodes' keys that have leaked and been replaced since.
    issue_peer_identities(directory, {*certificates, node_name}, certificates)
    replica_names = owner.run.manifest.list_replica_names()
    if node_name not in replica_names:
        return []
    seed = generate_seed()
    directory.get_node_directory(node_name).add_replica_key(seed)
    replica_index = replica_names.index(node_name)
    return [ReplaceReplicaKey(replica_index, SigningKey(seed).public_key), rotate_beacon(owner)]


def list_kept_secrets(node_name: str) -> list[str]:
    """Describe what `rotate_node_keys` cannot replace. Only the server's node.toml is current."""
    secrets = [
        "The old keys/server.pem cannot be revoked for volunteers and readers: whoever intercepts "
        "their traffic to its host name can still pose as a node. To end that, move the machine to "
        "another name.",
        "If node.toml has a [tls] key_file, get a new certificate and revoke the old one.",
    ]
    if NodeRole.AGGREGATOR.select_names([node_name]):
        secrets.append(
            "If node.toml has an archive, replace its secret key at the store and on every "
            "aggregator. The old one can delete archived updates."
        )
    return secrets


def read_peer_certificates(directory: RunDirectory) -> dict[str, bytes]:
    try:
        peers = decode_peer_certificates(_read_pem(directory.peers_path))
    except ValueError as error:
        raise ConfigurationError(f"{directory.peers_path} is damaged: {error}") from error
    return {name: peer.pem for name, peer in peers.items()}


def _read_authority_ids(directory: RunDirectory, node_name: str) -> set[bytes]:
    """Return those that may have certified the node. A lost file must not prevent a rotation."""
    authority_ids: set[bytes] = set()
    identity_path = directory.get_node_directory(node_name).path / SERVER_IDENTITY_FILE
    for path in (directory.authority_path, identity_path):
        with suppress(RoundledgerError, ValueError):
            authority_ids.update(list_key_ids(_read_pem(path)))
    return authority_ids


def _read_pem(path: Path) -> bytes:
    return read_file(path, MAX_RECORD_FILE_BYTES)
