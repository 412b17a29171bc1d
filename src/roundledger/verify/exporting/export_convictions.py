"""An export's list of convictions, for verifiers that do not implement the rules of audits.

Whom a verdict convicts depends on which passes and challenges took effect, and on pardons.
"""

from roundledger.ledger.audits.pardons import list_pardons
from roundledger.ledger.state import LedgerState
from roundledger.protocol.encoding import Record, Unsigned
from roundledger.protocol.errors import VerificationError
from roundledger.storage.local_files import read_record_file, write_record_file
from roundledger.verify.exporting.export_directory import ExportDirectory
from roundledger.verify.reporting import require_regular_file

CONVICTIONS_NAME = "convictions.bin"


class ConvictionPeriod(Record, frozen=True):
    participant_index: Unsigned
    conviction_index: Unsigned
    pardon_index: Unsigned | None


class ConvictionList(Record, frozen=True):
    # The list is complete up to this entry.
    log_index: Unsigned
    periods: list[ConvictionPeriod]


def build_conviction_list(state: LedgerState) -> ConvictionList:
    pardoned = ((item.conviction, item.log_index) for item in list_pardons(state))
    periods = [
        ConvictionPeriod(conviction.participant_index, conviction.log_index, pardon_index)
        for conviction, pardon_index in (
            *pardoned,
            *((i, None) for i in state.convictions.values()),
        )
    ]
    return ConvictionList(state.log_index, periods)


def write_convictions(directory: ExportDirectory, convictions: ConvictionList) -> None:
    write_record_file(directory.root / CONVICTIONS_NAME, "convictions", convictions)


def verify_convictions(directory: ExportDirectory, state: LedgerState) -> None:
    """Earlier releases wrote no list, and an interrupted export has one of another `log_index`."""
    if (path := directory.root / CONVICTIONS_NAME).exists() or state.rules.lists_convictions:
        stored = read_record_file(require_regular_file(path), "convictions", ConvictionList)
        if stored.log_index == state.log_index and stored != build_conviction_list(state):
            raise VerificationError(f"{path} contradicts the ledger; repeat `roundledger export`")
