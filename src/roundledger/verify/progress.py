"""How long-running functions report their progress."""

from collections.abc import Callable

# Receives the completed amount and the total, in a unit that the reporting function documents.
ProgressCallback = Callable[[int, int], None]


def ignore_progress(completed: int, total: int) -> None:
    """Report nothing."""
