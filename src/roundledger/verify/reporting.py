"""How verification reports its progress and the source of a failure."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from roundledger.protocol.errors import VerificationError

# Receives the completed amount and the total, in a unit that the reporting function documents.
ProgressCallback = Callable[[int, int], None]


def ignore_progress(completed: int, total: int) -> None:
    """Report nothing."""


@contextmanager
def label_errors(source: Path | str) -> Iterator[None]:
    """Name `source` in the message of any failure to read or verify it."""
    try:
        yield
    except OSError as error:
        raise VerificationError(f"{source}: {error.strerror or error}") from error
    except VerificationError as error:
        raise VerificationError(f"{source}: {error}") from error


def require_regular_file(path: Path) -> Path:
    """Return `path`. An unpacked archive can hold a FIFO or a device, whose reads may never end."""
    if path.exists() and not path.is_file():
        raise VerificationError(f"{path} is not a regular file")
    return path
