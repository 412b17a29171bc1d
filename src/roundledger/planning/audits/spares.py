"""The secret order in which contributions with one pass get a spare audit.

Colluders finalize fakes in proportion to their share of the audits, so the passes of a key with a
large share come first. See journal/required-repeats.md.
"""

from collections.abc import Generator

import numpy as np

from roundledger.ledger.audits.draw_generator import DrawGenerator
from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.layout import Floats, Integers, Location, Status
from roundledger.planning.samples import extend_array

# A key's peak share falls by this factor per round, so that it cannot shed a share after a draw.
PEAK_SHARE_DECAY = 0.95
# Of the powers 0 to 2 of the share, this one gives the least to colluders of any measured speed.
SHARE_EXPONENT = 2


class SpareQueue:
    def __init__(self, state: LedgerState, generator: DrawGenerator) -> None:
        self._table = state.table
        self._generator = generator
        # By participant row.
        self._peak_shares = np.zeros(0)
        # Parts of two arrays: contribution ids, and their priorities.
        self._parts: list[tuple[Integers, Floats]] = []

    def record_shares(self) -> None:
        """Call whenever auditors are drawn."""
        auditors, shares = self._generator.list_shares()
        self._peak_shares = peaks = extend_array(self._peak_shares, len(self._table.participants))
        peaks[auditors] = np.maximum(peaks[auditors], shares)

    def start_period(self) -> None:
        self._peak_shares *= PEAK_SHARE_DECAY
        self._parts = [self._join_parts()]

    def add_rows(self, rows: Integers) -> None:
        self.record_shares()  # An earlier leader may have drawn these auditors.
        offsets, passes = self._table.list_assignments(rows, Status.COUNTED)
        priorities = self._generator.compute_numbers("spare", rows).astype(np.float64)
        priorities[offsets] *= self._peak_shares[passes["auditor"]] ** SHARE_EXPONENT
        self._parts.append((rows + self._table.first_id, priorities))

    def clear_rows(self) -> None:
        self._parts.clear()

    def take_rows(self, max_work_factor: int) -> Generator[int]:
        """Yield filled slots by priority. The generator removes those yielded when it closes."""
        table, (ids, priorities) = self._table, self._join_parts()
        is_too_long = table.contributions["work_factor"][ids - table.first_id] > max_work_factor
        order, used_count = np.lexsort((-priorities, is_too_long)), 0
        eligible_count = len(order) - np.count_nonzero(is_too_long)
        try:
            while used_count < eligible_count:
                row, used_count = ids.item(order[used_count]) - table.first_id, used_count + 1
                if table.columns["location"][row] == Location.SLOT:
                    yield row
        finally:
            self._parts = [(ids[order[used_count:]], priorities[order[used_count:]])]

    def _join_parts(self) -> tuple[Integers, Floats]:
        empty = np.zeros(0, np.int64), np.zeros(0)
        ids, priorities = map(np.concatenate, zip(empty, *self._parts, strict=True))
        is_held = ids >= self._table.first_id
        return ids[is_held], priorities[is_held]
