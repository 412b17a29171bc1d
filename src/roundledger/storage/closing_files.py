"""The file that holds a closing statement."""

from pathlib import Path

from roundledger.protocol.closing import ClosingStatement
from roundledger.protocol.signatures import Signed
from roundledger.storage.local_files import read_record_file, write_record_file

# A run's own statement, in its run directory.
CLOSING_NAME = "closing.bin"
# The parent's statement, in the directory of each replica of a successor.
PARENT_CLOSING_NAME = "parent-closing.bin"
CLOSING_KIND = "closing"


def write_closing_file(path: Path, closing: Signed[ClosingStatement]) -> None:
    write_record_file(path, CLOSING_KIND, closing)


def read_closing_file(path: Path) -> Signed[ClosingStatement]:
    """Return an unverified statement, for `verify_closing`."""
    return read_record_file(path, CLOSING_KIND, Signed[ClosingStatement])
