"""What an applicant needs after a restart: where its run is, and the proof that it has applied."""

from contextlib import suppress
from pathlib import Path

from roundledger.protocol.applications import ReceiptProof
from roundledger.protocol.encoding import Message
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.orders import HandOver
from roundledger.storage.local_files import read_record_file, write_record_file

_FILE_KIND = "application-state"


class ApplicationState(Message, frozen=True):
    # Those of the link's run and its successors. The first has answered last.
    locations: tuple[HandOver, ...] = ()
    receipt: ReceiptProof | None = None


def read_application_state(path: Path) -> ApplicationState:
    """A missing or damaged file gives the state of a first start."""
    with suppress(RoundledgerError):
        return read_record_file(path, _FILE_KIND, ApplicationState)
    return ApplicationState()


def write_application_state(path: Path, state: ApplicationState) -> None:
    write_record_file(path, _FILE_KIND, state)
