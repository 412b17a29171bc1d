"""The end of a dataset is held out for the loss, which must not take a whole file."""

from collections.abc import Sequence
from typing import TypeVar

FileT = TypeVar("FileT")


def order_for_holding_out(
    files: Sequence[FileT], sizes: Sequence[int], divisor: int
) -> list[FileT]:
    """Move the largest file to the end, if the last 1 / `divisor` is much of the last file."""
    ordered = list(files)
    if 2 * sizes[-1] < max(sizes) and sizes[-1] < 2 * sum(sizes) / divisor:
        ordered.append(ordered.pop(sizes.index(max(sizes))))
    return ordered
