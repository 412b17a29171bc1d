"""The secret order in which contributions with one required audit get a spare audit.

Colluders finalize fakes in proportion to their share of the audits, so the passes of a key with a
large share come first. See journal/required-repeats.md and journal/spares-against-duplicates.md.
"""

from collections.abc import Generator

import numpy as np

from roundledger.ledger.audits.draw_generator import DrawGenerator
from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.layout import Integers, Location, Repeat
from roundledger.planning.samples import extend_array

# A key's peak share falls by this factor per round, so that it cannot shed a share after a draw.
PEAK_SHARE_DECAY = 0.95
# Of the powers 0 to 2 of the share, this one gives the least to colluders of the worst speed.
SHARE_EXPONENT = 1.5
# In round lengths. Most first audits have ended by then, and those that are repeated need no spare.
MIN_DELAY = 0.5
# Spares are late if this many per host have been due for a round length.
MAX_LATE_SHARE = 0.02

_CANDIDATE = np.dtype([("id", np.int64), ("priority", np.float64), ("due_ms", np.int64)])


class SpareQueue:
    def __init__(self, state: LedgerState, generator: DrawGenerator) -> None:
        self._state = state
        self._generator = generator
        # By participant row.
        self._peak_shares = np.zeros(0)
        self._candidates = np.zeros(0, _CANDIDATE)

    def start_period(self) -> None:
        self._peak_shares *= PEAK_SHARE_DECAY
        self._drop_closed()

    def add_rows(self, rows: Integers, auditors: Integers, time_ms: int) -> None:
        """Call when `auditors` are drawn for the first audits of `rows`.

        Each is due at a secret time that does not depend on its pass. Otherwise a colluder could
        pass too late for a spare, or at the moment when all its partners become idle.
        """
        table, round_ms = self._state.table, self._state.policy.round_ms
        ready, shares = self._generator.list_shares()
        self._peak_shares = peaks = extend_array(self._peak_shares, len(table.participants))
        peaks[ready] = np.maximum(peaks[ready], shares)
        numbers, added = (
            self._generator.compute_numbers("spare", rows),
            np.zeros(len(rows), _CANDIDATE),
        )
        added["id"] = rows + table.first_id
        added["priority"] = numbers * peaks[auditors] ** SHARE_EXPONENT
        added["due_ms"] = time_ms + int(MIN_DELAY * round_ms) + numbers % round_ms
        self._candidates = np.concatenate((self._candidates, added))

    def clear_rows(self) -> None:
        self._candidates = self._candidates[:0]

    def has_backlog(self, time_ms: int, host_count: int) -> bool:
        self._drop_closed()
        is_late = self._candidates["due_ms"] + self._state.policy.round_ms <= time_ms
        return bool(np.count_nonzero(is_late) > MAX_LATE_SHARE * host_count)

    def take_rows(self, max_work_factor: int, time_ms: int) -> Generator[int]:
        """Yield due slots by priority. The generator removes those yielded when it closes."""
        self._drop_closed()
        table, candidates = self._state.table, self._candidates
        rows = candidates["id"] - table.first_id
        is_short = table.contributions["work_factor"][rows] <= max_work_factor
        order = np.flatnonzero(is_short & (candidates["due_ms"] <= time_ms))
        order, used_count = order[(-candidates["priority"][order]).argsort(kind="stable")], 0
        try:
            for offset in order:
                used_count += 1
                yield rows.item(offset)
        finally:
            self._candidates = np.delete(candidates, order[:used_count])

    def _drop_closed(self) -> None:
        """Keep only the contributions that still fill a slot, and have no required repeat."""
        table = self._state.table
        held = self._candidates[self._candidates["id"] >= table.first_id]
        rows, items = held["id"] - table.first_id, table.contributions
        is_filled = items["location"][rows] == Location.SLOT.value
        self._candidates = held[is_filled & (items["repeat"][rows] != Repeat.YES.value)]
