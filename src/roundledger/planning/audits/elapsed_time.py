"""Converts ledger time into the time that has really elapsed.

Auditors keep working while ledger time stands still, so it would overstate their speed.
"""

import numpy as np

from roundledger.ledger.table.layout import Integers

MAX_GAP_COUNT = 256


class ElapsedTime:
    def __init__(self) -> None:
        # The ledger time of each gap in this term, and the uncounted time before it and in all.
        self._gap_times_ms: list[int] = []
        self._totals_ms = [0]

    @property
    def uncounted_ms(self) -> int:
        return self._totals_ms[-1]

    def record_gap(self, time_ms: int, gap_ms: int) -> None:
        """Ledger time has stood still at `time_ms` for a further `gap_ms`."""
        uncounted_ms = self.uncounted_ms + gap_ms
        if self._gap_times_ms[-1:] == [time_ms]:
            self._totals_ms[-1] = uncounted_ms
        else:
            self._gap_times_ms = [*self._gap_times_ms[-MAX_GAP_COUNT:], time_ms]
            self._totals_ms = [*self._totals_ms[-MAX_GAP_COUNT - 1 :], uncounted_ms]

    def measure_since(self, starts_ms: Integers, time_ms: int) -> Integers:
        """Return the real times from `starts_ms` until now. A start at a gap includes the gap."""
        earlier_ms = np.array(self._totals_ms)[np.searchsorted(self._gap_times_ms, starts_ms)]
        return np.asarray(time_ms - starts_ms + self.uncounted_ms - earlier_ms)
