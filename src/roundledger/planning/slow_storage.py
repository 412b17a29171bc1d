"""Delays a round's first seal by the time that slow aggregators have taken from its hosts.

Only the aggregators' own delays count, which no host can fake. See journal/slow-aggregators.md.
"""

from roundledger.ledger.state import LedgerState, Round
from roundledger.protocol.api.nodes import AggregatorReport
from roundledger.protocol.api.reads import Blocker
from roundledger.protocol.rpc import NodeRole

# An upload of several stripes counts as continuing for this share of a round after each stripe.
PROGRESS_ROUND_FRACTION = 1 / 30


class SlowStorageGuard:
    """Every time is ledger time."""

    def __init__(self, state: LedgerState, report_timeout_ms: int) -> None:
        self._state = state
        self._report_timeout_ms = report_timeout_ms
        # By the index of each aggregator that has slow writes: when its report expires.
        self._expiry_ms: dict[int, int] = {}
        self._open_index = 0
        # For how long some aggregator has had slow writes since that opening.
        self._lost_ms = 0
        self._last_plan_ms = 0
        self._progress_end_ms = 0.0

    def add_report(self, report: AggregatorReport, time_ms: int) -> None:
        self._expiry_ms.pop(report.aggregator_index, None)
        if report.has_slow_writes:
            self._expiry_ms[report.aggregator_index] = time_ms + self._report_timeout_ms
        state = self._state
        is_striped = state.manifest.recipe.stripe_count > 1
        if is_striped and any(stripe.durable_headers for stripe in report.stripes):
            self._progress_end_ms = time_ms + PROGRESS_ROUND_FRACTION * state.policy.round_ms

    def find_seal_blocker(self, round_: Round, time_ms: int) -> Blocker | None:
        """Call for an open `round_` in every plan."""
        if round_.has_roster:
            return None
        state = self._state
        slow_indexes = sorted(index for index, end in self._expiry_ms.items() if end > time_ms)
        if round_.open_index != self._open_index:
            self._open_index, self._lost_ms = round_.open_index, 0
        elif slow_indexes:
            self._lost_ms += time_ms - self._last_plan_ms
        self._last_plan_ms = time_ms
        delay_ms = time_ms - round_.deadline_ms
        is_uploading = slow_indexes or (
            time_ms < self._progress_end_ms and delay_ms < self._lost_ms
        )
        is_complete = len(round_.contributions) >= len(state.active_hosts)
        if is_complete or not (is_uploading and 0 <= delay_ms < state.policy.round_ms):
            return None
        names = ", ".join(map(NodeRole.AGGREGATOR.format_name, slow_indexes)) or "aggregators"
        return Blocker(
            "slow_storage",
            f"round {round_.round_number} waits for uploads that the slow group of {names} delayed",
        )
