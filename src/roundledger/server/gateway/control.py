"""How a node starts a gateway process, and steers its load."""

from roundledger.network.settings import HttpSettings
from roundledger.protocol.api.common import Empty
from roundledger.protocol.encoding import Message, Positive, Unsigned
from roundledger.protocol.manifest import SignedManifest
from roundledger.protocol.rpc import Endpoint, NodeRole
from roundledger.protocol.signatures import KeySeed, PublicKey
from roundledger.server.replica.settings import ReplicaSettings

LOAD_INTERVAL_MS = 500


class CertificateSetup(Message, frozen=True):
    chain_path: str
    key_path: str
    # The one that the node serves. The files may hold one that it has refused.
    leaf: bytes
    check_interval_ms: Positive


class GatewaySetup(Message, frozen=True):
    """The standard input of a gateway. Its keys serve only its connection to the node."""

    manifest: SignedManifest
    node_urls: dict[str, str]
    role: NodeRole
    node_name: str
    node_address: str
    node_key: PublicKey
    gateway_name: str
    gateway_seed: KeySeed
    node_pid: Positive
    channel_descriptor: Unsigned
    replica_settings: ReplicaSettings
    http_settings: HttpSettings
    request_limits: dict[str, int]
    certificate: CertificateSetup | None


class LoadReport(Message, frozen=True):
    # By Prometheus name.
    metrics: dict[str, float]
    # From `LinkScheduler.describe_overload`.
    overload: str | None = None


class LoadShare(Message, frozen=True):
    # The gateways among which the node's limits are divided.
    process_count: Positive
    surplus_connection_count: Unsigned
    # As in `CertificateSetup`. A gateway that serves another one loads its files at once.
    leaf: bytes
    # The owner can add and remove nodes.
    node_urls: dict[str, str]


class PageReply(Message, frozen=True):
    body: bytes
    header_lines: bytes


REPORT_LOAD = Endpoint("gateway_load", LoadReport, LoadShare, "Offer to take connections.")
GET_METRICS = Endpoint("gateway_metrics", Empty, PageReply, "The node's metrics page.")
