"""Rows of the table as objects, for the code that is not compiled. `layout` describes the fields.

A view is created on demand, so compare views with `==`. It costs about 1 µs and its header 1 µs
more: a scan of a whole round uses the columns instead.
"""

from collections.abc import Mapping, Sequence
from enum import Enum, IntEnum
from typing import Any, Generic, NamedTuple, TypeVar

import numpy as np

from roundledger.ledger.table.compilation import kernel
from roundledger.ledger.table.layout import (
    MISSING,
    Arrays,
    AuditPhase,
    FindingCode,
    Integers,
    KindCode,
    ReasonCode,
    Status,
)
from roundledger.ledger.table.operations import add_assignment
from roundledger.ledger.table.storage import RoundRows, Table
from roundledger.protocol.audits import AuditReason, Challenge
from roundledger.protocol.contributions import Header, SignedHeader
from roundledger.protocol.draws import UNCOUNTED_KINDS, DrawKind
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.history import Finding
from roundledger.protocol.identifiers import (
    ContributionId,
    LogIndex,
    ParticipantIndex,
    RoundNumber,
)

T = TypeVar("T")


def _list_values(code_type: type[IntEnum], value_type: type[Enum]) -> tuple[Any, ...]:
    return tuple(value_type.__members__.get(code.name) for code in code_type)


# By code.
REASONS: tuple[AuditReason, ...] = _list_values(ReasonCode, AuditReason)
KINDS: tuple[DrawKind, ...] = _list_values(KindCode, DrawKind)
REASON_CODES: dict[AuditReason | None, int] = {reason: code for code, reason in enumerate(REASONS)}
KIND_CODES = {kind: code for code, kind in enumerate(KINDS)}
# An integer compares with a memoryview's element faster than a member of an enumeration does.
_ASSIGNED = Status.ASSIGNED.value


class _Column(Generic[T]):
    """A field of a view. `values` are by code, and `none_code` stands for None in other fields."""

    def __init__(
        self, values: Sequence[Any] = (), none_code: int | None = None, name: str = ""
    ) -> None:
        self._values, self._none_code, self._name = values, none_code, name

    def __set_name__(self, owner: type, name: str) -> None:
        self._name = self._name or name

    def __get__(self, view: Any, owner: type) -> T:
        columns, row = view.locate_row()
        code = columns[self._name][row]
        value: Any = (
            self._values[code] if self._values else None if code == self._none_code else code
        )
        return value  # type: ignore[no-any-return]

    def __set__(self, view: Any, value: T) -> None:
        columns, row = view.locate_row()
        code = self._values.index(value) if self._values else value
        columns[self._name][row] = self._none_code if code is None else code


class ParticipantAudits:
    __slots__ = ("row", "table")

    rank_key = _Column[int]()
    answer_ms = _Column[int | None](none_code=MISSING)
    latency_ms = _Column[int]()
    probation_count = _Column[int]()
    credited_round_count = _Column[int]()
    executed_step_count = _Column[int]()
    audited_step_count = _Column[int]()
    unaudited_count = _Column[int]()
    pardoned_unaudited_count = _Column[int]()
    online_round_count = _Column[int]()
    first_final_round = _Column[RoundNumber]()
    last_final_round = _Column[RoundNumber]()

    def __init__(self, table: Table, row: int) -> None:
        self.table, self.row = table, row

    def __eq__(self, other: object) -> bool:
        return isinstance(other, ParticipantAudits) and other.row == self.row

    def locate_row(self) -> tuple[Mapping[str, Any], int]:
        return self.table.participant_columns, self.row

    @property
    def invite_key(self) -> bytes:
        return bytes(self.table.arrays.participants["invite_key"][self.row].tobytes())

    @invite_key.setter
    def invite_key(self, key: bytes) -> None:
        self.table.arrays.participants["invite_key"][self.row] = np.frombuffer(key, np.int64)

    @property
    def covered_indexes(self) -> list[int]:
        """By `Contribution.is_substituted`, like the next one."""
        return list(self.table.arrays.participants["covered_indexes"][self.row].tolist())

    @property
    def final_covered_indexes(self) -> list[int]:
        return list(self.table.arrays.participants["final_covered_indexes"][self.row].tolist())


class _ContributionRow:
    __slots__ = ("contribution_id", "rows")

    def __init__(self, rows: RoundRows, contribution_id: ContributionId) -> None:
        self.rows, self.contribution_id = rows, contribution_id

    def __eq__(self, other: Any) -> bool:
        return type(other) is type(self) and other.contribution_id == self.contribution_id

    def __hash__(self) -> int:
        return self.contribution_id

    def __repr__(self) -> str:
        return f"{type(self).__name__}(contribution_id={self.contribution_id})"

    def locate_row(self) -> tuple[Mapping[str, Any], int]:
        table = self.rows.table
        return table.columns, self.contribution_id - table.first_id

    @property
    def row(self) -> int:
        return self.contribution_id - self.rows.table.first_id

    @property
    def row_array(self) -> Integers:
        return np.array([self.row])

    @property
    def round_number(self) -> RoundNumber:
        return self.rows.round_number

    @property
    def host_index(self) -> ParticipantIndex:
        return self._get_index("host")

    @property
    def executor_index(self) -> ParticipantIndex:
        return self._get_index("executor")

    @property
    def signed_header(self) -> SignedHeader:
        table = self.rows.table
        return decode(table.get_encoded_header(self.contribution_id - table.first_id), SignedHeader)

    def has_header(self, header: Header) -> bool:
        """The encoding of a signed header is one byte, the header and the signature."""
        return self.rows.table.get_encoded_header(self.row).startswith(encode(header), 1)

    def _get_index(self, name: str) -> ParticipantIndex:
        columns, row = self.locate_row()
        indexes = self.rows.table.participant_columns["participant_index"]
        return ParticipantIndex(indexes[columns[name][row]])

    def _list_positions(self, status: int) -> list[int]:
        columns, row = self.locate_row()
        statuses = self.rows.table.assignment_columns["status"]
        positions = range(columns["start"][row], columns["stop"][row])
        return [position for position in positions if statuses[position] == status]

    def _list_indexes(self, status: Status) -> tuple[ParticipantIndex, ...]:
        table = self.rows.table
        auditors = table.assignment_columns["auditor"]
        indexes = table.participant_columns["participant_index"]
        return tuple([indexes[auditors[position]] for position in self._list_positions(status)])


class ContributionAudits(_ContributionRow):
    __slots__ = ()

    phase = _Column[AuditPhase]((None, *AuditPhase))
    reason = _Column[AuditReason | None](REASONS)
    # None until the beacon has decided whether a second auditor repeats the pass.
    needs_repeat = _Column[bool | None]((None, False, True), name="repeat")
    is_passed_by_referee = _Column[bool]()
    has_voided_pass = _Column[bool]()
    block_audit_id = _Column[ContributionId | None](none_code=MISSING)
    header_count = _Column[int]()
    attempt = _Column[int]()

    @property
    def auditor_indexes(self) -> tuple[ParticipantIndex, ...]:
        return self._list_indexes(Status.COUNTED)

    @property
    def uncounted_indexes(self) -> tuple[ParticipantIndex, ...]:
        return self._list_indexes(Status.UNCOUNTED)

    @property
    def voided_indexes(self) -> tuple[ParticipantIndex, ...]:
        return self._list_indexes(Status.VOIDED)

    @property
    def withdrawn_indexes(self) -> tuple[ParticipantIndex, ...]:
        return self._list_indexes(Status.WITHDRAWN)

    @property
    def is_reexecuted(self) -> bool:
        columns, row = self.locate_row()
        return bool(columns["is_passed_by_referee"][row] or columns["pass_count"][row])


@kernel
def _replace_challengers(table: Arrays, row: int, challengers: Integers) -> None:
    contribution = table.contributions[row]
    for assignment in table.assignments[contribution.start : contribution.stop]:
        if assignment.status == Status.CHALLENGED:
            assignment.status = Status.ENDED.value
    for challenger in challengers:
        add_assignment(table, row, challenger, Status.CHALLENGED)


class Contribution(_ContributionRow):
    __slots__ = ()

    accept_index = _Column[LogIndex]()
    strike_index = _Column[LogIndex | None](none_code=0)
    finding = _Column[Finding | None](_list_values(FindingCode, Finding))

    @property
    def header(self) -> Header:
        return self.signed_header.body

    @property
    def audits(self) -> ContributionAudits:
        return ContributionAudits(self.rows, self.contribution_id)

    @property
    def unconfirmed_challenges(self) -> tuple[Challenge, ...]:
        """Those that won by a fraud proof, which judges a challenger only up to one operation."""
        return self.rows.table.challenges.get(self.contribution_id, ())

    @unconfirmed_challenges.setter
    def unconfirmed_challenges(self, challenges: tuple[Challenge, ...]) -> None:
        table = self.rows.table
        table.challenges.pop(self.contribution_id, None)
        if challenges:
            table.challenges[self.contribution_id] = challenges
        table.reserve_assignments(len(challenges))
        challengers = table.find_participants(item.challenger_index for item in challenges)
        _replace_challengers(table.arrays, self.row, challengers)

    @property
    def is_reexecuted(self) -> bool:
        return self.audits.is_reexecuted

    @property
    def is_substituted(self) -> bool:
        """An executor can fake one kind of work only, so a pass never covers the other kind."""
        columns, row = self.locate_row()
        return bool(columns["executor"][row] != columns["host"][row])

    def fills_slot_at(self, log_index: LogIndex) -> bool:
        """Not for a contribution that was abandoned with its base."""
        return self.accept_index < log_index < (self.strike_index or log_index + 1)


class AuditAssignment(NamedTuple):
    """A copy of one assignment."""

    kind: DrawKind
    assigned_ms: int
    forces_repeat: bool
    is_expired: bool

    @property
    def is_counted(self) -> bool:
        return self.kind not in UNCOUNTED_KINDS


class Audit(_ContributionRow):
    """The re-execution that a contribution waits for. It has at most one."""

    __slots__ = ()

    reason = _Column[AuditReason](REASONS, name="audit_reason")
    replacement_count = _Column[int]()

    @property
    def assignees(self) -> list[ParticipantIndex]:
        """Version 1, like the next one."""
        return list(self._list_indexes(Status.OFFERED))

    @property
    def deadline_ms(self) -> int:
        positions = self._list_positions(Status.OFFERED)
        return int(self.rows.table.assignment_columns["time_ms"][positions[-1]]) if positions else 0

    @property
    def assignments(self) -> dict[ParticipantIndex, AuditAssignment]:
        """Version 2. By auditor index."""
        table = self.rows.table
        columns, indexes = table.assignment_columns, table.participant_columns["participant_index"]
        return {
            indexes[columns["auditor"][position]]: AuditAssignment(
                KINDS[columns["kind"][position]],
                columns["time_ms"][position],
                columns["forces_repeat"][position],
                columns["is_expired"][position],
            )
            for position in self._list_positions(_ASSIGNED)
        }

    @property
    def is_required(self) -> bool:
        return self.reason is not AuditReason.BEST_EFFORT

    @property
    def latest_auditor(self) -> ParticipantIndex | None:
        counted = [index for index, item in self.assignments.items() if item.is_counted]
        return next(reversed(self.assignees or counted or self.assignments), None)

    def find_kind(self, auditor_index: ParticipantIndex) -> DrawKind | None:
        table = self.rows.table
        columns, auditor = table.assignment_columns, table.participant_rows.get(auditor_index)
        for position in self._list_positions(_ASSIGNED):
            if columns["auditor"][position] == auditor:
                return KINDS[int(columns["kind"][position])]
        return None

    def is_assigned_to(self, auditor_index: ParticipantIndex) -> bool:
        return auditor_index in self._list_indexes(Status.ASSIGNED) + tuple(self.assignees)


def get_contribution(table: Table, row: int) -> Contribution:
    rows = table.get_round_rows(table.columns["round_number"][row])
    return Contribution(rows, ContributionId(table.first_id + int(row)))


def list_contributions(round_rows: RoundRows, rows: Integers) -> list[Contribution]:
    return [Contribution(round_rows, key) for key in round_rows.table.list_ids(rows)]
