"""Delays a round's first seal by the time that slow aggregators have taken from its hosts.

Only the aggregators' own delays count, which no host can fake. See journal/slow-aggregators.md.
"""

from typing import NamedTuple

from roundledger.ledger.state import LedgerState, Round
from roundledger.protocol.api.nodes import AggregatorReport
from roundledger.protocol.api.reads import Blocker
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.rpc import NodeRole

# An upload of several stripes counts as continuing for this share of a round after each stripe.
PROGRESS_ROUND_FRACTION = 1 / 30
# If most of a group is slow, the next round would get no more, and its links would idle until then.
MAX_OVERLOAD_DELAY_ROUNDS = 4


class _Upload(NamedTuple):
    # The slow time before this one delayed nothing of the upload.
    start_lost_ms: int
    progress_end_ms: float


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
        # Its value when no aggregator had any.
        self._settled_lost_ms = 0
        # When most of a group last had them.
        self._overload_end_ms = 0
        self._last_plan_ms = 0
        # By host index, in a run with several stripes.
        self._uploads: dict[int, _Upload] = {}

    def add_report(self, report: AggregatorReport, time_ms: int) -> None:
        self._expiry_ms.pop(report.aggregator_index, None)
        state = self._state
        if report.has_slow_writes:
            self._expiry_ms[report.aggregator_index] = time_ms + self._report_timeout_ms
            if any(
                sum(self._expiry_ms.get(index, 0) > time_ms for index in group)
                >= compute_majority(len(group))
                for group in (item.member_indexes for item in state.groups)
            ):
                self._overload_end_ms = time_ms
        if state.manifest.recipe.stripe_count == 1:
            return
        end_ms = time_ms + PROGRESS_ROUND_FRACTION * state.policy.round_ms
        for stripe in report.stripes:
            for header in stripe.durable_headers:
                upload = self._uploads.get(host_index := header.body.slot.host_index)
                start_lost_ms = upload.start_lost_ms if upload else self._settled_lost_ms
                self._uploads[host_index] = _Upload(start_lost_ms, end_ms)

    def find_seal_blocker(self, round_: Round, time_ms: int) -> Blocker | None:
        """Call for an open `round_` in every plan."""
        if round_.has_roster:
            return None
        state = self._state
        slow_indexes = sorted(index for index, end in self._expiry_ms.items() if end > time_ms)
        if round_.open_index != self._open_index:
            self._open_index, self._uploads = round_.open_index, {}
            self._lost_ms = self._settled_lost_ms = 0
        elif slow_indexes:
            self._lost_ms += time_ms - self._last_plan_ms
        else:
            self._settled_lost_ms = self._lost_ms
        self._last_plan_ms = time_ms
        delay_ms = time_ms - round_.deadline_ms
        is_complete = round_.contribution_count >= len(state.active_hosts)
        round_ms, overload_ms = state.policy.round_ms, self._overload_end_ms - round_.deadline_ms
        max_delay_ms = min(MAX_OVERLOAD_DELAY_ROUNDS * round_ms, round_ms + max(0, overload_ms))
        if is_complete or not 0 <= delay_ms < max_delay_ms:
            return None
        if not slow_indexes and not any(
            time_ms < upload.progress_end_ms and delay_ms < self._lost_ms - upload.start_lost_ms
            for host_index, upload in self._uploads.items()
            if not round_.has_contribution(ParticipantIndex(host_index))
        ):
            return None
        names = ", ".join(map(NodeRole.AGGREGATOR.format_name, slow_indexes)) or "aggregators"
        return Blocker(
            "slow_storage",
            f"round {round_.round_number} waits for uploads that the slow group of {names} delayed",
        )
