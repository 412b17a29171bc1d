"""The report by which a key chooses its work level. See journal/work-levels.md."""

from typing import Annotated

import msgspec

from roundledger.protocol.encoding import Record
from roundledger.protocol.identifiers import ParticipantField, PositiveRoundField
from roundledger.protocol.signatures import NamedStatement, Signed

# The unit of `LevelReport.audit_capacity`: one audit of an upper slot per round.
CAPACITY_PER_AUDIT = 1000
MAX_CAPACITY = 10**6 * CAPACITY_PER_AUDIT
# A key rises if an upper slot takes at most the first share of the time that its transfers and the
# deadline's margin leave, and drops above the second.
RISE_SHARE, DROP_SHARE = 0.8, 0.92


def encode_capacity(audit_count: float) -> int:
    """Below one audit per round, the ledger counts none."""
    return int(min(MAX_CAPACITY, CAPACITY_PER_AUDIT * audit_count)) if audit_count >= 1 else 0


class LevelReport(NamedStatement, frozen=True, kw_only=True):
    """What a key's device can do. It applies to the rounds that have never opened."""

    DOMAIN = "level-report"

    # The audits of upper slots for which it has time besides its own slot.
    audit_capacity: Annotated[int, msgspec.Meta(ge=0, le=MAX_CAPACITY)] = 0
    # It asks for slots of the upper level.
    is_upper: bool = False
    participant_index: ParticipantField
    # The last round that had opened.
    round_number: PositiveRoundField

    def supersedes(self, other: "LevelReport | None") -> bool:
        """A logged report is public, so none may recur. One round allows a rise and then a drop."""
        return other is None or self._get_order_key() > other._get_order_key()

    def _get_order_key(self) -> tuple[int, bool]:
        return self.round_number, not self.is_upper


class RecordLevel(Record, frozen=True, tag="level"):
    """From revision 2 on, while the run has two work levels."""

    report: Signed[LevelReport]
