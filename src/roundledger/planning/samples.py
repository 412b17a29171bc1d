"""The latest measurements of each participant, by its row in the table."""

import numpy as np

from roundledger.ledger.table.compilation import kernel
from roundledger.ledger.table.layout import IntegerRows, Integers, Records

_UNUSED = np.iinfo(np.int64).max


def extend_array(array: Records, length: int, fill_value: float = 0) -> Records:
    """Return `array` with at least `length` rows. The table grows with each enrollment."""
    if length <= len(array):
        return array
    added = np.full((2 * length - len(array), *array.shape[1:]), fill_value, array.dtype)
    return np.concatenate((array, added))


@kernel
def _add_samples(windows: IntegerRows, counts: Integers, rows: Integers, values: Integers) -> None:
    for offset, row in enumerate(rows):
        windows[row, counts[row] % windows.shape[1]] = values[offset]
        counts[row] += 1


@kernel
def _fill_minimums(windows: IntegerRows, rows: Integers, minimums: Integers) -> None:
    """NumPy takes ten times as long for so short an axis."""
    for offset, row in enumerate(rows):
        minimums[offset] = _UNUSED
        for value in windows[row]:
            minimums[offset] = min(minimums[offset], value)


class SampleWindows:
    """A ring buffer of `length` samples for each row. A row without any has meaningless values."""

    def __init__(self, length: int) -> None:
        self._length = length
        self._windows = np.zeros((0, length), np.int64)
        self._counts = np.zeros(0, np.int64)

    def add_samples(self, rows: Integers, values: Integers) -> None:
        self._reserve_rows(rows)
        _add_samples(self._windows, self._counts, rows, values)

    def count_samples(self, rows: Integers) -> Integers:
        """Call before the other queries."""
        self._reserve_rows(rows)
        return np.minimum(self._counts[rows], self._length)

    def get_oldest(self, rows: Integers) -> Integers:
        counts = self._counts[rows]
        return self._windows[rows, np.where(counts < self._length, 0, counts % self._length)]

    def get_newest(self, rows: Integers) -> Integers:
        return self._windows[rows, (self._counts[rows] - 1) % self._length]

    def compute_minimum(self, rows: Integers) -> Integers:
        minimums = np.zeros_like(rows)
        _fill_minimums(self._windows, rows, minimums)
        return minimums

    def compute_medians(self, rows: Integers) -> Integers:
        """Return the lower one of two middle samples."""
        ranks = (self.count_samples(rows) - 1) // 2
        return np.sort(self._windows[rows])[np.arange(len(rows)), ranks]

    def _reserve_rows(self, rows: Integers) -> None:
        length = int(rows.max(initial=-1)) + 1
        self._windows = extend_array(self._windows, length, _UNUSED)
        self._counts = extend_array(self._counts, length)
