"""Read-only dictionaries over the table, whose values are views."""

from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

from roundledger.ledger.table.layout import Integers, RowSet
from roundledger.ledger.table.storage import RoundRows, Table
from roundledger.ledger.table.views import Audit, Contribution
from roundledger.protocol.identifiers import ContributionId, ParticipantIndex


class SlotContributions(Mapping[ParticipantIndex, Contribution]):
    """The contributions that fill a round's slots, by host index, in order of acceptance."""

    def __init__(self, rows: RoundRows, ids: Mapping[ParticipantIndex, ContributionId]) -> None:
        self._rows, self._ids = rows, ids

    def __getitem__(self, host_index: ParticipantIndex) -> Contribution:
        return Contribution(self._rows, self._ids[host_index])

    def __iter__(self) -> Iterator[ParticipantIndex]:
        return iter(self._ids)

    def __len__(self) -> int:
        return len(self._ids)


class AuditSet(Mapping[ContributionId, Audit]):
    """The audits of one `RowSet`, by contribution id, in order of insertion."""

    def __init__(self, table: Table, row_set: RowSet) -> None:
        self._table, self._row_set = table, row_set

    def __contains__(self, key: Any) -> bool:
        table = self._table
        row = key - table.first_id
        return 0 <= row < table.row_count and table.arrays.orders.item(self._row_set, row) != 0

    def __getitem__(self, key: ContributionId) -> Audit:
        if key not in self:
            raise KeyError(key)
        table = self._table
        return Audit(table.get_round_rows(table.columns["round_number"][key - table.first_id]), key)

    def __iter__(self) -> Iterator[ContributionId]:
        return iter(self._table.list_ids(self._table.list_members(self._row_set)))

    def __len__(self) -> int:
        return self._table.count_members(self._row_set)


class AuditQueues(Mapping[ParticipantIndex, list[ContributionId]]):
    """The ids of each auditor's pending audits, in order of assignment, unless it has none."""

    def __init__(self, table: Table) -> None:
        self._table = table

    def __getitem__(self, auditor_index: ParticipantIndex) -> list[ContributionId]:
        if not (ids := self.list_ids(auditor_index)):
            raise KeyError(auditor_index)
        return ids

    def __iter__(self) -> Iterator[ParticipantIndex]:
        return iter(self._table.list_indexes(self._list_auditors()))

    def __len__(self) -> int:
        return len(self._list_auditors())

    def get(self, auditor_index: ParticipantIndex, default: Any = None) -> Any:
        """Most polls find no queue, and the inherited method would raise an exception for each."""
        return self.list_ids(auditor_index) or default

    def list_ids(self, auditor_index: ParticipantIndex) -> list[ContributionId]:
        table = self._table
        if (auditor := table.participant_rows.get(auditor_index)) is None:
            return []
        columns = table.participant_columns
        start, stop = columns["start"][auditor], columns["stop"][auditor]
        if start == stop:
            return []
        return [table.first_id + row for row in table.arrays.queues[start:stop].tolist()]

    def _list_auditors(self) -> Integers:
        participants = self._table.participants
        return np.flatnonzero(participants["start"] != participants["stop"])
