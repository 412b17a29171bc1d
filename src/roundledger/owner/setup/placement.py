"""Assigns nodes to machines and ports, and stripes to aggregators."""

import ipaddress
import math
import re
from collections import Counter
from dataclasses import dataclass

from msgspec.structs import replace

from roundledger.network.tls import format_address, is_loopback
from roundledger.owner.setup.settings import ClusterSettings
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.rpc import NodeRole
from roundledger.server.config import Addresses
from roundledger.training.layout import compute_stripe_groups

LOOPBACK_HOST = "127.0.0.1"
# A process has one event loop, which receives and relays the updates of all its stripes. Each
# further process follows the ledger too. See journal/fixed-cost-of-a-stripe.md.
MAX_PARAMETERS_PER_PROCESS = 320_000_000
# One thread derives a stripe. See journal/fixed-cost-of-a-stripe.md.
MAX_STRIPE_PARAMETERS = 80_000_000
# Small stripes take their optimizer steps in parallel, but each costs a request per host and round.
SMALL_STRIPE_PARAMETERS, MAX_SMALL_STRIPE_COUNT = 2**25, 8
MIN_STRIPE_PARAMETERS = 2**23
# The fullest machine's stripes over the mean.
MAX_IMBALANCE = 1.25
_HOST_NAME = re.compile(r"(?=.{1,253}$)([a-z0-9_-]{1,63}\.)*(?![0-9]+$)[a-z0-9_-]{1,63}")


@dataclass(frozen=True)
class NodeLocation:
    role: NodeRole
    index: int
    host: str
    # Clients connect to this port, and nodes to the next one.
    port: int

    @property
    def name(self) -> str:
        return self.role.format_name(self.index)


@dataclass(frozen=True)
class Placement:
    nodes: tuple[NodeLocation, ...]
    stripe_groups: tuple[tuple[int, ...], ...]
    uses_tls: bool

    def build_urls(self) -> dict[str, str]:
        scheme = "https" if self.uses_tls else "http"
        return {
            node.name: f"{scheme}://{format_address(node.host, node.port)}" for node in self.nodes
        }

    def build_addresses(self, node: NodeLocation) -> Addresses:
        # A public name often resolves to an address that no local interface has.
        wildcard = "::" if ":" in node.host else "0.0.0.0"
        listen_host = node.host if is_loopback(node.host) else wildcard
        return Addresses(
            listen=format_address(listen_host, node.port),
            peer_listen=format_address(listen_host, node.port + 1),
            peers={peer.name: format_address(peer.host, peer.port + 1) for peer in self.nodes},
            urls=self.build_urls(),
        )


def normalize_host(host: str) -> str:
    name = host.strip().lower()
    try:
        return str(ipaddress.ip_address(name.removeprefix("[").removesuffix("]")))
    except ValueError:
        if _HOST_NAME.fullmatch(name):
            return name
    raise ConfigurationError(
        f"machine {host!r} must be an ASCII host name or an IP address, without scheme or port"
    )


def plan_placement(cluster: ClusterSettings, stripe_count: int) -> Placement:
    hosts = [normalize_host(host) for host in cluster.machines] or [LOOPBACK_HOST]
    if len(set(hosts)) != len(hosts):
        raise ConfigurationError(f"machines={hosts} names a machine twice")
    referee_hosts = list(map(normalize_host, cluster.referee_machines)) or hosts
    machines = list(dict.fromkeys(hosts + referee_hosts))
    if len(set(map(is_loopback, machines))) != 1:
        raise ConfigurationError(f"{machines=} mixes loopback with other addresses")
    aggregator_count = cluster.aggregator_count or max(cluster.count_replicas(), len(hosts))
    copy_count = cluster.copy_count or min(cluster.count_replicas(), aggregator_count)
    if aggregator_count > stripe_count * copy_count and cluster.aggregator_count:
        raise ConfigurationError(
            f"{aggregator_count=} exceeds {stripe_count=} times {copy_count=}, "
            "so an aggregator would hold nothing"
        )
    aggregator_count = min(aggregator_count, stripe_count * copy_count)
    default_referee_count = min(len(referee_hosts), compute_majority(cluster.count_replicas()))
    node_counts = {
        NodeRole.REPLICA: cluster.count_replicas(),
        NodeRole.AGGREGATOR: aggregator_count,
        NodeRole.REFEREE: cluster.referee_count or default_referee_count,
    }
    nodes = []
    used_port_counts: Counter[str] = Counter()
    for role, node_count in node_counts.items():
        role_hosts = referee_hosts if role is NodeRole.REFEREE else hosts
        for index in range(node_count):
            host = role_hosts[index % len(role_hosts)]
            port = cluster.first_port + used_port_counts[host]
            nodes.append(NodeLocation(role, index, host, port))
            used_port_counts[host] += 2
    stripe_groups = compute_stripe_groups(stripe_count, aggregator_count, copy_count)
    _check_separate_machines(stripe_groups, len(hosts))
    uses_tls = cluster.tls_on_loopback or not is_loopback(hosts[0])
    return Placement(tuple(nodes), stripe_groups, uses_tls)


def choose_stripe_count(
    cluster: ClusterSettings, parameter_count: int, requested_count: int
) -> int:
    """Unless `requested_count` exceeds 1, add stripes until the machines hold similar shares."""
    min_count = max(
        min(-(-parameter_count // SMALL_STRIPE_PARAMETERS), MAX_SMALL_STRIPE_COUNT),
        -(-parameter_count // MAX_STRIPE_PARAMETERS),
    )
    machine_count = max(1, len(cluster.machines))
    copy_count = cluster.copy_count or cluster.count_replicas()

    def is_balanced(stripe_count: int) -> bool:
        mean_count = stripe_count * copy_count / machine_count
        return math.ceil(mean_count) <= MAX_IMBALANCE * mean_count

    if requested_count > 1:
        return max(requested_count, min_count)
    counts = range(min_count, parameter_count // MIN_STRIPE_PARAMETERS + 1)
    return next(filter(is_balanced, counts), max(counts, default=min_count))


def choose_aggregator_count(cluster: ClusterSettings, recipe: Recipe) -> ClusterSettings:
    """Give each machine more processes than one if their number is unset and the model is large."""
    if cluster.aggregator_count or not cluster.machines:
        return cluster
    groups = plan_placement(cluster, recipe.stripe_count).stripe_groups
    base_count, copy_count = 1 + max(map(max, groups)), len(groups[0])
    process_count = min(
        -(-recipe.parameter_count * copy_count // (base_count * MAX_PARAMETERS_PER_PROCESS)),
        recipe.stripe_count * copy_count // base_count,
    )
    # Otherwise a group could have two members on one machine.
    if process_count <= 1 or base_count % len(cluster.machines):
        return cluster
    return replace(cluster, aggregator_count=process_count * base_count, copy_count=copy_count)


def _check_separate_machines(
    stripe_groups: tuple[tuple[int, ...], ...], machine_count: int
) -> None:
    """A group that wraps around the last aggregator can have two members on one machine."""
    for stripe_index, group in enumerate(stripe_groups):
        if len({index % machine_count for index in group}) < min(len(group), machine_count):
            raise ConfigurationError(
                f"two copies of stripe {stripe_index} would share a machine; "
                f"set aggregator_count to a multiple of {machine_count}"
            )
