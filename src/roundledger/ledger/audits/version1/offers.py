"""The latest assignment of every pending audit, as columns."""

from collections import Counter
from collections.abc import Iterator, Mapping
from typing import NamedTuple

import numpy as np

from roundledger.ledger.audits.state import Audit
from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.layout import MISSING, Integers, Mask, RowSet, Status
from roundledger.protocol.identifiers import ParticipantIndex


class Offers(NamedTuple):
    """Each array has one element per pending audit, oldest first."""

    state: LedgerState
    rows: Integers
    is_required: Mask
    # A participant row or `MISSING`, and its deadline or 0.
    assignees: Integers
    deadlines_ms: Integers

    def iterate_audits(self, is_selected: Mask) -> Iterator[Audit]:
        return map(self.state.audits.get_audit, self.state.table.list_ids(self.rows[is_selected]))

    def list_assignees(self, is_selected: Mask | bool) -> list[ParticipantIndex]:
        return self.state.table.list_indexes(
            self.assignees[is_selected & (self.assignees != MISSING)]
        )

    def count_free_capacities(
        self, capacities: Mapping[ParticipantIndex, int], counts_optional: bool
    ) -> Counter[ParticipantIndex]:
        """Return, by auditor, how far its queue is below its capacity, if it is."""
        return Counter(capacities) - Counter(
            self.list_assignees(self.is_required | counts_optional)
        )


def list_offers(state: LedgerState) -> Offers:
    table = state.table
    rows = table.list_members(RowSet.PENDING)
    offsets, offers = table.list_assignments(rows, Status.OFFERED)
    is_last = np.diff(offsets, append=MISSING) != 0
    assignees, deadlines_ms = np.full(len(rows), MISSING), np.zeros(len(rows), np.int64)
    assignees[offsets[is_last]] = offers["auditor"][is_last]
    deadlines_ms[offsets[is_last]] = offers["time_ms"][is_last]
    is_required = table.arrays.orders[RowSet.REQUIRED.value, rows] != 0
    return Offers(state, rows, is_required, assignees, deadlines_ms)
