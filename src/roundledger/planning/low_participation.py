"""Delays the first seal of a round that has far fewer contributions than the one before.

After an outage of the clients, the round is overdue, and would otherwise seal on the first update
that arrives. See journal/thin-rounds.md.
"""

from collections.abc import Callable
from dataclasses import dataclass

from roundledger.ledger.conditions import count_delivered_slots
from roundledger.ledger.state import LedgerState, Round
from roundledger.protocol.api.common import MAX_WAIT_MS
from roundledger.protocol.api.reads import Blocker
from roundledger.protocol.identifiers import (
    LogIndex,
)

# Bounds the delay that a key can cause by disconnecting and returning.
MAX_RETURN_COUNT = 12
# A host that is cut off counts as live until its open poll ends and the leader learns of that.
MAX_STALE_PRESENCE_MS = MAX_WAIT_MS + 5_000


@dataclass
class _Extension:
    open_index: LogIndex
    end_ms: int
    # The fewest live hosts since `end_ms` was set. Twice as many means that hosts have returned.
    live_count: int
    return_count: int = 0


class LowParticipationDelay:
    def __init__(self, state: LedgerState, min_share_percent: int) -> None:
        self._state = state
        self._min_share_percent = min_share_percent
        self._extension: _Extension | None = None

    def find_seal_blocker(
        self, round_: Round, time_ms: int, count_live_hosts: Callable[[], int]
    ) -> Blocker | None:
        """Call for an open `round_` in every plan."""
        state, parent = self._state, round_.base.commit
        if parent is None or round_.has_roster or time_ms < round_.deadline_ms or state.is_ending:
            return None
        filled_count = count_delivered_slots(state, round_)
        expected_count = min(parent.contribution_count, len(state.active_hosts))
        extension = self._extension
        if extension and extension.open_index != round_.open_index:
            extension = None
        if extension is None and not self._is_low(filled_count, expected_count):
            return None
        live_count, end_ms = count_live_hosts(), time_ms + state.policy.round_ms
        if extension is None:
            extension = self._extension = _Extension(round_.open_index, end_ms, live_count)
        has_returned = live_count >= max(1, 2 * extension.live_count)
        if has_returned and extension.return_count < MAX_RETURN_COUNT:
            extension.end_ms, extension.live_count = end_ms, live_count
            extension.return_count += 1
        elif not (live_count and filled_count):
            # Nobody is back, or hosts reach the replicas but no aggregator.
            extension.end_ms = end_ms
        elif (
            not extension.return_count
            and time_ms < round_.deadline_ms + MAX_STALE_PRESENCE_MS
            and self._is_low(filled_count, min(live_count, expected_count))
        ):
            # Most live hosts have neither delivered nor reconnected, so they may be cut off.
            extension.end_ms = end_ms
        extension.live_count = min(extension.live_count, live_count)
        usual_count = max(expected_count, self._count_usual_contributions())
        if filled_count >= usual_count or time_ms >= extension.end_ms:
            return None
        return Blocker(
            "thin_round",
            f"round {round_.round_number} has {filled_count} of the usual {usual_count} "
            f"contributions and {live_count} hosts are online; it waits one round length for more",
        )

    def _is_low(self, filled_count: int, expected_count: int) -> bool:
        return 100 * filled_count < self._min_share_percent * expected_count

    def _count_usual_contributions(self) -> int:
        """Use all recent rounds, because the outage may have reduced the previous one too."""
        state = self._state
        commits = [state.final_commit, *(round_.commit for round_ in state.rounds.values())]
        max_count = max((commit.contribution_count for commit in commits if commit), default=0)
        return min(max_count, len(state.active_hosts))
