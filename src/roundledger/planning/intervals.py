"""The spacing of messages whose cost to the leader grows with the cluster or the fleet."""

from roundledger.ledger.state import LedgerState
from roundledger.protocol.manifest import Manifest, Policy

BATCHING_MS_PER_AGGREGATOR = 10
MAX_BATCHING_MS = 500
MIN_BATCHES_PER_ROUND = 200
# Each node does some work for every host at a draw, and is busy enough without small entries.
HOSTS_PER_BATCHING_MS = 24
MIN_FLEET_BATCHES_PER_ROUND = 20
# The default timeouts suit a batching interval up to this one.
MAX_UNSCALED_BATCHING_MS = 125


def compute_batching_ms(state: LedgerState) -> int:
    """Return for how long acceptances, draws and passes may wait for others in an open round.

    The leader sends each entry to every aggregator. See journal/real-size.md.
    """
    policy, host_count = state.policy, len(state.active_hosts)
    # Long rounds leave room for more, which lengthens no timeout.
    slack_ms = min(host_count, policy.round_ms // MIN_BATCHES_PER_ROUND, MAX_BATCHING_MS)
    needed_ms = _compute_batching_ms(state.manifest, policy, host_count)
    return needed_ms and max(needed_ms, slack_ms)


def scale_timeout_ms(manifest: Manifest, timeout_ms: int, host_count: int = 0) -> int:
    """Lengthen a timeout or an interval, up to fourfold, for a large cluster or fleet.

    There, a busy leader pauses for longer, and a needless election costs more than a late one.
    Its pauses follow the number of hosts, also where short rounds allow no batching.
    """
    host_count = max(host_count, manifest.policy.start_host_count)
    batching_ms = max(
        _compute_batching_ms(manifest, manifest.policy, host_count),
        min(MAX_BATCHING_MS, host_count // HOSTS_PER_BATCHING_MS),
    )
    return max(timeout_ms, timeout_ms * batching_ms // MAX_UNSCALED_BATCHING_MS)


def _compute_batching_ms(manifest: Manifest, policy: Policy, host_count: int) -> int:
    if policy.seal_when_complete:
        return 0  # Any delay would lengthen the round.
    cluster_ms = min(
        BATCHING_MS_PER_AGGREGATOR * manifest.aggregator_count,
        policy.round_ms // MIN_BATCHES_PER_ROUND,
    )
    fleet_ms = min(
        host_count // HOSTS_PER_BATCHING_MS, policy.round_ms // MIN_FLEET_BATCHES_PER_ROUND
    )
    return min(MAX_BATCHING_MS, max(cluster_ms, fleet_ms))


def compute_remaining_ms(state: LedgerState) -> int:
    """Return the time from the latest entry to the open round's deadline, or 0."""
    round_ = state.open_round
    return max(0, round_.deadline_ms - state.time_ms) if round_ and not round_.has_roster else 0
