"""A node directory: everything that one node needs. The node stores its state elsewhere."""

from pathlib import Path
from typing import Literal

from msgspec import Struct

from roundledger.network.certificates import decode_peer_certificates, decode_peer_key
from roundledger.network.peer_handshake import PeerIdentity
from roundledger.network.settings import HttpSettings, PeerSettings
from roundledger.protocol.api.ownership import InheritedInvite
from roundledger.protocol.beacon import BeaconChain
from roundledger.protocol.encoding import Record, Unsigned
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.inheritance import MAX_INHERITANCE_BYTES
from roundledger.protocol.manifest import Run, SignedManifest, verify_manifest
from roundledger.protocol.orders import Order
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import KeySeed, Signed, SigningKey, verify_signature
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.health.settings import HealthSettings
from roundledger.server.referee.settings import RefereeSettings
from roundledger.server.replica.settings import ReplicaSettings
from roundledger.storage.local_files import (
    MAX_RECORD_FILE_BYTES,
    read_file,
    read_record_file,
    write_file,
    write_record_file,
)
from roundledger.storage.settings_files import format_settings, read_settings

MANIFEST_FILE = "manifest.bin"
INVITES_FILE = "keys/invites.bin"
INITIAL_ORDERS_FILE = "keys/initial-orders.bin"
SERVER_IDENTITY_FILE = "keys/server.pem"


class NodeSettings(Struct, frozen=True, forbid_unknown_fields=True):
    """Tuning. A node uses http, peer, health and the table of its own role."""

    http: HttpSettings = HttpSettings()
    peer: PeerSettings = PeerSettings()
    health: HealthSettings = HealthSettings()
    replica: ReplicaSettings = ReplicaSettings()
    aggregator: AggregatorSettings = AggregatorSettings()
    referee: RefereeSettings = RefereeSettings()


class Addresses(Struct, frozen=True, forbid_unknown_fields=True):
    # HOST:PORT on which this node serves clients.
    listen: str
    # HOST:PORT on which this node serves other nodes.
    peer_listen: str
    # Where this node reaches each node.
    peers: dict[str, str]
    # Where clients reach each node. Replicas publish this table. A URL may name a cache.
    urls: dict[str, str]


class TlsSettings(Struct, frozen=True, forbid_unknown_fields=True):
    # Without TLS, every address must be loopback.
    enabled: bool = True
    # The PEM files presented to clients. The node loads them again when they change.
    certificate_file: str = SERVER_IDENTITY_FILE
    key_file: str = SERVER_IDENTITY_FILE


class NodeConfig(Struct, frozen=True, forbid_unknown_fields=True):
    """One roundledger node. Paths are relative to this file. Changes apply at the next start."""

    format_version: Literal[1]
    role: NodeRole
    index: Unsigned
    addresses: Addresses
    # All of the node's state. With an empty one, it recovers that from its peers.
    data_directory: str = "data"
    tls: TlsSettings = TlsSettings()
    settings: NodeSettings = NodeSettings()

    @property
    def node_name(self) -> str:
        return self.role.format_name(self.index)


class _KeyFile(Record, frozen=True):
    seed: KeySeed


def write_key_file(path: Path, seed: KeySeed) -> None:
    write_record_file(path, "key", _KeyFile(seed), is_secret=True)


def read_key_file(path: Path) -> KeySeed:
    return read_record_file(path, "key", _KeyFile, is_secret=True).seed


def write_manifest(directory: Path, run: Run) -> None:
    write_record_file(directory / MANIFEST_FILE, "manifest", run.signed_manifest)


def read_manifest(directory: Path) -> Run:
    signed = read_record_file(directory / MANIFEST_FILE, "manifest", SignedManifest)
    return verify_manifest(signed, signed.body.owner_key)


class NodeDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.config_path = path / "node.toml"
        # The certificate of every node, and this node's own with its private key.
        self.peers_path = path / "peers.pem"
        self.peer_identity_path = path / "keys" / "peer.pem"
        self.dataset_path = path / "dataset.txt"
        self.shards_path = path / "shards"

    def read_config(self) -> NodeConfig:
        return read_settings(self.config_path, NodeConfig)

    def write_config(self, config: NodeConfig) -> None:
        write_file(self.config_path, format_settings(config, sparse_tables=("settings.",)).encode())

    def get_initial_weights_path(self, stripe_index: int) -> Path:
        """Return the file that holds a stripe of the parent checkpoint, if the run has one."""
        return self.path / "initial-weights" / f"{stripe_index}.int32"

    def get_initial_optimizer_path(self, stripe_index: int) -> Path:
        return self.get_initial_weights_path(stripe_index).with_suffix(".optimizer")

    def write_inherited_invites(self, invites: list[InheritedInvite]) -> None:
        write_record_file(self.path / INVITES_FILE, "invites", invites, is_secret=True)

    def read_inherited_invites(self) -> dict[int, InheritedInvite]:
        if not (path := self.path / INVITES_FILE).exists():
            return {}
        invites = read_record_file(
            path, "invites", list[InheritedInvite], is_secret=True, max_bytes=MAX_INHERITANCE_BYTES
        )
        return {item.invite.body.participant_index: item for item in invites}

    def write_initial_orders(self, orders: list[Signed[Order]]) -> None:
        write_record_file(self.path / INITIAL_ORDERS_FILE, "initial-orders", orders)

    def read_initial_orders(self, run: Run) -> list[Signed[Order]]:
        """Return the orders that `run` starts with, after the probations of inherited invites."""
        if not (path := self.path / INITIAL_ORDERS_FILE).exists():
            return []
        orders = read_record_file(
            path, "initial-orders", list[Signed[Order]], max_bytes=MAX_INHERITANCE_BYTES
        )
        try:
            for order in orders:
                verify_signature(run.run_id, order, run.manifest.owner_key)
        except VerificationError:  # The directory was installed over an earlier run's.
            return []
        return orders

    def read_peer_identity(self, run: Run, node_name: str) -> PeerIdentity:
        identity = read_file(self.peer_identity_path, MAX_RECORD_FILE_BYTES, is_secret=True)
        try:
            key = SigningKey(decode_peer_key(identity))
            peers = decode_peer_certificates(read_file(self.peers_path, MAX_RECORD_FILE_BYTES))
        except ValueError as error:
            raise ConfigurationError(
                f"{self.peer_identity_path} or {self.peers_path} is damaged: {error}"
            ) from error
        peer_keys = {name: certificate.public_key for name, certificate in peers.items()}
        if peer_keys.get(node_name) != key.public_key:
            raise ConfigurationError(
                f"{self.peers_path} does not list {self.peer_identity_path} for {node_name}"
            )
        return PeerIdentity(run.run_id, node_name, key, peer_keys, peers[node_name].generation)

    # A rotation adds files and replaces none, because the ledger decides when a key takes effect.

    def add_replica_key(self, seed: KeySeed) -> None:
        name = f"signing-{SigningKey(seed).public_key.hex()[:16]}.key"
        write_key_file(self.path / "keys" / name, seed)

    def add_beacon(self, beacon: BeaconChain, *, is_delivered: bool = False) -> None:
        """A running node stores a delivered chain beside `keys/`, which it may not write to."""
        directory = self.path if is_delivered else self.path / "keys"
        path = directory / f"beacon-{beacon.commitment.hex()[:16]}.key"
        write_record_file(path, "beacon", beacon, is_secret=True)

    def read_replica_keys(self) -> list[SigningKey]:
        return [SigningKey(read_key_file(path)) for path in self._find_key_files("signing")]

    def read_beacons(self) -> list[BeaconChain]:
        paths = self._find_key_files("beacon") + sorted(self.path.glob("beacon-*.key"))
        return [read_record_file(path, "beacon", BeaconChain, is_secret=True) for path in paths]

    def _find_key_files(self, kind: str) -> list[Path]:
        pattern = f"keys/{kind}-*.key"
        if paths := sorted(self.path.glob(pattern)):
            return paths
        raise ConfigurationError(f"{self.path} has no file {pattern}, which a replica needs")
