"""The file that holds a closing statement."""

from pathlib import Path

from roundledger.protocol.closing import ClosingReason, ClosingStatement
from roundledger.protocol.signatures import Signed
from roundledger.storage.local_files import read_record_file, write_record_file

# A run's own statement, in its run directory.
CLOSING_NAME = "closing.bin"
# The parent's statement, in the directory of each replica of a successor.
PARENT_CLOSING_NAME = "parent-closing.bin"
# Beside it, those of earlier ancestors. The field is the depth, from 1 for the grandparent.
ANCESTOR_CLOSING_FORMAT = "ancestor-closing-{:03}.bin"
CLOSING_KIND = "closing"


def write_closing_file(path: Path, closing: Signed[ClosingStatement]) -> None:
    write_record_file(path, CLOSING_KIND, closing)


def update_closing_file(path: Path, closing: Signed[ClosingStatement]) -> None:
    """Write `closing` unless `path` has a statement that says more. A retired run's says all."""
    if not path.exists() or _rank_closing(read_closing_file(path)) <= _rank_closing(closing):
        write_closing_file(path, closing)


def _rank_closing(closing: Signed[ClosingStatement]) -> tuple[bool, int, int]:
    body = closing.body
    notice_count = len(body.advisories) + len(body.withdrawals) + len(body.verdicts)
    return body.reason is ClosingReason.RETIRED, body.final_round, notice_count


def read_closing_file(path: Path) -> Signed[ClosingStatement]:
    """Return an unverified statement, for `verify_closing`."""
    return read_record_file(path, CLOSING_KIND, Signed[ClosingStatement])


def read_ancestor_closings(directory: Path) -> list[Signed[ClosingStatement]]:
    """Return unverified statements, the nearest ancestor's first."""
    return list(map(read_closing_file, sorted(directory.glob("ancestor-closing-*.bin"))))
