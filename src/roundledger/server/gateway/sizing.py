"""How many gateways a node runs. Each costs memory, and a replica's follows the whole ledger."""

from collections.abc import Sequence

from roundledger.protocol.encoding import MEBIBYTE
from roundledger.protocol.rpc import NodeRole

MIN_CLIENT_COUNT = 2_000
# Rounds that seal when complete last as long as the aggregators need for their uploads.
MIN_BURST_HOST_COUNT = 500
HOSTS_PER_GATEWAY = {NodeRole.REPLICA: 6_000, NodeRole.AGGREGATOR: 12_000}
# An aggregator would spend more on the second copy of a larger upload than it saves.
MAX_UPLOAD_BYTES = 256 * 1024
# Most connections are idle, so only their descriptors count.
CONNECTIONS_PER_GATEWAY = 6_000
# Gateways that wait for a core stay below this, and another one would only delay consensus.
BUSY_CORE_SHARE = 0.6
MAX_GATEWAY_COUNT = 8
# The other half of the machine is for the replica itself, and for an aggregator beside it.
CORES_PER_GATEWAY = 2
MIN_CORE_COUNT = 3
MEMORY_BYTES_PER_GATEWAY = 2048 * MEBIBYTE


def compute_max_count(core_count: int, memory_bytes: int) -> int:
    return min(
        core_count // CORES_PER_GATEWAY if core_count >= MIN_CORE_COUNT else 0,
        memory_bytes // MEMORY_BYTES_PER_GATEWAY,
        MAX_GATEWAY_COUNT,
    )


def compute_needed_count(
    role: NodeRole,
    host_count: int,
    connection_count: int,
    core_shares: Sequence[float],
    *,
    seal_when_complete: bool = False,
) -> int:
    """`core_shares` has the recent use of a core by each gateway, or 0 while it starts."""
    if max(host_count, connection_count) < MIN_CLIENT_COUNT:
        is_aggregator = role is NodeRole.AGGREGATOR
        return int(is_aggregator and seal_when_complete and host_count >= MIN_BURST_HOST_COUNT)
    are_all_busy = min(core_shares, default=0) > BUSY_CORE_SHARE
    return 1 + max(
        host_count // HOSTS_PER_GATEWAY[role],
        connection_count // CONNECTIONS_PER_GATEWAY,
        len(core_shares) if are_all_busy else 0,
    )
