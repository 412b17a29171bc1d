"""The spacing of messages whose cost to the leader grows with the cluster or the fleet."""

from roundledger.ledger.state import LedgerState
from roundledger.protocol.manifest import Manifest, Policy

# Long rounds leave room for a batching interval that follows the cluster and a small fleet.
BATCHING_MS_PER_AGGREGATOR = 20
BATCHING_MS_PER_HOST = 2
MIN_BATCHES_PER_ROUND = 100
MAX_BATCHING_MS = 1_000
# Each node does some work for every host at a draw, and is busy enough without small entries.
HOSTS_PER_BATCHING_MS = 24
MIN_FLEET_BATCHES_PER_ROUND = 20
MAX_FLEET_BATCHING_MS = 500
# The default timeouts suit a batching interval up to this one.
MAX_UNSCALED_BATCHING_MS = 125
MAX_TIMEOUT_FACTOR = 4
SPACINGS_PER_BATCH = 8
HOSTS_PER_BURST_SPACING_MS = 5
# The seal waits for the last acceptance, which a longer spacing would enlarge.
MAX_BURST_SPACING_MS = 250


def compute_batching_ms(state: LedgerState) -> int:
    """Return for how long acceptances, draws and passes may wait for others in an open round.

    The leader sends each entry to every aggregator. See journal/fixed-cost-of-a-replica.md.
    """
    return _compute_batching_ms(state.manifest, state.policy, len(state.active_hosts))


def compute_entry_spacing_ms(state: LedgerState) -> int:
    """Return the least time between two entries of acceptances, of draws or of passes.

    A round that seals when complete lasts as long as the aggregators are busy, and they apply each
    entry. Its last acceptance does not wait. See journal/timeline-of-a-round.md.
    """
    if not state.policy.seal_when_complete:
        return compute_batching_ms(state)
    spacing_ms = min(len(state.active_hosts) // HOSTS_PER_BURST_SPACING_MS, MAX_BURST_SPACING_MS)
    return min(spacing_ms, state.policy.round_ms // MIN_FLEET_BATCHES_PER_ROUND)


def compute_call_spacing_ms(state: LedgerState) -> int:
    """Return the least time between two plans, or two read barriers of other nodes.

    It is zero from the deadline on, when every host waits for them.
    """
    return min(compute_batching_ms(state), compute_remaining_ms(state)) // SPACINGS_PER_BATCH


def scale_timeout_ms(manifest: Manifest, timeout_ms: int, host_count: int = 0) -> int:
    """Lengthen a timeout or an interval for a large cluster or fleet.

    There, a busy leader pauses for longer, and a needless election costs more than a late one.
    Its pauses follow the number of hosts, also where short rounds allow no batching.
    """
    host_count = max(host_count, manifest.policy.start_host_count)
    batching_ms = max(
        _compute_batching_ms(manifest, manifest.policy, host_count),
        host_count // HOSTS_PER_BATCHING_MS,
        MAX_UNSCALED_BATCHING_MS,
    )
    return min(
        MAX_TIMEOUT_FACTOR * timeout_ms, timeout_ms * batching_ms // MAX_UNSCALED_BATCHING_MS
    )


def _compute_batching_ms(manifest: Manifest, policy: Policy, host_count: int) -> int:
    if policy.seal_when_complete:
        return 0  # Any delay would lengthen the round.
    size_ms = max(
        BATCHING_MS_PER_AGGREGATOR * manifest.aggregator_count, BATCHING_MS_PER_HOST * host_count
    )
    fleet_ms = min(host_count // HOSTS_PER_BATCHING_MS, MAX_FLEET_BATCHING_MS)
    return max(
        min(size_ms, policy.round_ms // MIN_BATCHES_PER_ROUND, MAX_BATCHING_MS),
        min(fleet_ms, policy.round_ms // MIN_FLEET_BATCHES_PER_ROUND),
    )


def compute_remaining_ms(state: LedgerState) -> int:
    """Return the time from the latest entry to the open round's deadline, or 0.

    A recomputed round has no deadline, so its unfilled share of a round length stands in for it.
    """
    if (round_ := state.open_round) is None:
        return 0
    if not round_.has_roster:
        return max(0, round_.deadline_ms - state.time_ms)
    roster_count = len(round_.host_indexes)
    unfilled_count = roster_count - round_.contribution_count
    return state.policy.round_ms * unfilled_count // max(1, roster_count)
