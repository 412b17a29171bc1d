"""Owns the arrays of the table: their growth, the removal of a final round, and their encoding."""

from collections.abc import Collection, Iterable, Iterator, Sequence
from copy import copy
from itertools import repeat
from operator import attrgetter
from typing import Any

import numpy as np
from msgspec import Raw, Struct

from roundledger.ledger.table.layout import (
    ASSIGNMENT,
    CONTRIBUTION,
    MISSING,
    PARTICIPANT,
    ROUND,
    TOTALS,
    Arrays,
    Integers,
    Location,
    Mask,
    Records,
    RowSet,
    Status,
    create_arrays,
)
from roundledger.protocol.audits import Challenge
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.encoding import MAX_INTEGER, decode
from roundledger.protocol.errors import CorruptMemoryError
from roundledger.protocol.identifiers import ContributionId, LogIndex, ParticipantIndex, RoundNumber

# While a segment grows to n elements, its moves use at most this many times n.
_GROWTH_FACTOR = 4
_MESSAGEPACK_ARRAY_32 = b"\xdd"


class EncodedTable(Struct):
    """What `Table.list_buffers` lacks."""

    first_id: ContributionId
    accept_indexes: list[LogIndex]
    challenges: dict[ContributionId, tuple[Challenge, ...]]
    participant_rows: dict[ParticipantIndex, int]


class RoundRows:
    """Leads the views of one round to their table, which is a detached copy once it is final."""

    __slots__ = ("round_number", "table")

    def __init__(self, table: "Table", round_number: RoundNumber) -> None:
        self.table = table
        self.round_number = round_number

    def __eq__(self, other: object) -> bool:
        return isinstance(other, RoundRows) and other.round_number == self.round_number

    def locate_row(self) -> tuple["Columns", int]:
        columns = self.table.round_columns
        return columns, self.round_number - columns["round_number"][0]

    def count_members(self, row_set: RowSet) -> int:
        columns, row = self.locate_row()
        return int(columns["set_sizes"][row, row_set])


def read_column(items: Collection[Any], attribute_path: str) -> Integers:
    return np.fromiter(map(attrgetter(attribute_path), items), np.int64, len(items))


def join_digests(digests: Iterable[bytes]) -> Integers:
    """Return one row of four words for each digest."""
    return np.frombuffer(bytearray().join(digests), np.int64).reshape(-1, 4)


def _measure_segments(owners: Records, elements: Records) -> Integers:
    """Return their lengths. A wrong one would make the caller allocate gigabytes."""
    lengths: Integers = owners["stop"].astype(np.int64) - owners["start"]
    if lengths.view(np.uint64).max(initial=0) > len(elements):  # A negative one is large too.
        raise CorruptMemoryError(f"a segment is longer than its array of {len(elements)} elements")
    return lengths


def _expand_segments(owners: Records, elements: Records) -> tuple[Integers, Integers]:
    """Return, for each element of the segments of `owners`, its owner's offset and its position."""
    lengths = _measure_segments(owners, elements)
    offsets = np.arange(len(owners)).repeat(lengths)
    return offsets, np.arange(len(offsets)) + (owners["stop"] - lengths.cumsum())[offsets]


def _compact_segments(owners: Records, elements: Records) -> Records:
    compacted, lengths = (
        elements.take(_expand_segments(owners, elements)[1]),
        owners["stop"] - owners["start"],
    )
    owners["limit"] = owners["stop"] = lengths.cumsum()
    owners["start"] = owners["stop"] - lengths
    return compacted


def _resize_array(array: Records, used_length: int, length: int) -> Records:
    """The operating system maps the unused pages only when they are written."""
    resized = np.zeros((*array.shape[:-1], length), array.dtype)
    as_bytes = f"V{array.itemsize}"  # NumPy would copy a record field by field.
    resized.view(as_bytes)[..., :used_length] = array.view(as_bytes)[..., :used_length]
    return resized


class Columns(dict[str, "memoryview[Any]"]):
    """The fields of an array, by name. A memoryview returns a Python value five times as fast."""

    __slots__ = ("_array",)

    def __init__(self, array: Records) -> None:
        self._array = array

    def __missing__(self, name: str) -> "memoryview[Any]":
        return self.setdefault(name, self._array[name].data)


def _decode_headers(
    blocks: dict[LogIndex, bytes], ranges: list[Integers], item_type: Any = SignedHeader
) -> list[Any]:
    """`ranges` is a result of `Table._locate_headers`."""
    items = zip(*(column.tolist() for column in ranges), strict=True)
    parts = [blocks[index][start:stop] for index, start, stop in items]
    prefix = _MESSAGEPACK_ARRAY_32 + len(parts).to_bytes(4)
    return decode(b"".join([prefix, *parts]), list[item_type])


class Table:
    """A contribution's row is its id minus `first_id`."""

    __slots__ = (
        "_round_rows",
        "arrays",
        "assignment_columns",
        "challenges",
        "columns",
        "encoded_pool",
        "first_id",
        "header_blocks",
        "participant_columns",
        "participant_rows",
        "round_columns",
        "row_count",
        "totals",
    )

    arrays: Arrays

    def __init__(self) -> None:
        self.first_id = ContributionId(0)
        self.row_count = 0
        # By the log index of their acceptance: the canonical encodings of the signed headers.
        self.header_blocks: dict[LogIndex, bytes] = {}
        # See `Contribution.unconfirmed_challenges`.
        self.challenges: dict[ContributionId, tuple[Challenge, ...]] = {}
        self.participant_rows: dict[ParticipantIndex, int] = {}
        # A cache of `audits.draw_inputs`, with the pool's version. It is not part of the state.
        self.encoded_pool: tuple[int, list[Raw]] = MISSING, []
        self._round_rows: dict[RoundNumber, RoundRows] = {}
        self._set_arrays(create_arrays())

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Table) and (other.describe(), other.list_buffers()) == (
            self.describe(),
            self.list_buffers(),
        )

    @property
    def contributions(self) -> Records:
        return self.arrays.contributions[: self.row_count]

    @property
    def participants(self) -> Records:
        return self.arrays.participants[: len(self.participant_rows)]

    def get_round_rows(self, round_number: RoundNumber) -> RoundRows:
        if round_number not in self._round_rows:
            self._round_rows[round_number] = RoundRows(self, round_number)
        return self._round_rows[round_number]

    def convert_ids(self, ids: Collection[ContributionId]) -> Integers:
        """Return the rows of contributions that the table holds."""
        return np.fromiter(ids, np.int64, len(ids)) - self.first_id

    def find_rows(self, ids: Integers) -> Integers:
        """Return `MISSING` for each id that the table does not hold."""
        rows = ids - self.first_id
        rows[(rows < 0) | (rows >= self.row_count)] = MISSING
        return rows

    def list_ids(self, rows: Integers) -> list[ContributionId]:
        ids: list[ContributionId] = (rows + self.first_id).tolist()
        return ids

    def find_participants(self, indexes: Iterable[ParticipantIndex]) -> Integers:
        """Return `MISSING` for each index that is not enrolled."""
        return np.fromiter(map(self.participant_rows.get, indexes, repeat(MISSING)), np.int64)

    def select_participants(self, indexes: Iterable[ParticipantIndex]) -> Mask:
        """Return, by participant row, whether it is one of `indexes`."""
        is_selected = np.zeros(len(self.participant_rows) + 1, bool)
        is_selected[self.find_participants(indexes)] = True  # `MISSING` is the spare last element.
        return is_selected[:-1]

    def list_accepted_rows(self, log_index: int, max_count: int) -> Integers:
        """Return the rows that the latest entry, which had `max_count` headers, has added."""
        start = max(0, self.row_count - max_count)
        return start + np.flatnonzero(self.contributions["accept_index"][start:] == log_index)

    def list_indexes(self, participants: Records) -> list[ParticipantIndex]:
        indexes = self.arrays.participants["participant_index"][participants]
        return list[ParticipantIndex](indexes.tolist())

    def count_members(self, row_set: RowSet) -> int:
        return int(self.totals["set_sizes"][0, row_set])

    def list_members(self, row_set: RowSet, round_number: int | None = None) -> Integers:
        """Return rows, in order of insertion."""
        orders = self.arrays.orders[row_set, : self.row_count * bool(self.count_members(row_set))]
        rows = orders.astype(bool).nonzero()[0]
        if round_number is not None:
            rows = rows[self.arrays.contributions["round_number"][rows] == round_number]
        return rows[orders[rows].argsort(kind="stable")]

    def list_assignments(self, rows: Integers, status: Status) -> tuple[Integers, Records]:
        """Return those of `rows` that have `status`, each with an offset into `rows`."""
        offsets, positions = _expand_segments(
            self.arrays.contributions.take(rows), self.arrays.assignments
        )
        is_selected = self.arrays.assignments["status"][positions] == status.value
        return offsets[is_selected], self.arrays.assignments.take(positions[is_selected])

    def get_encoded_header(self, row: int) -> bytes:
        columns = self.columns
        block = self.header_blocks[columns["accept_index"][row]]
        return block[columns["header_start"][row] : columns["header_stop"][row]]

    def decode_headers(self, rows: Integers, item_type: Any = SignedHeader) -> list[Any]:
        return _decode_headers(self.header_blocks, self._locate_headers(rows), item_type)

    def iterate_header_batches(self, rows: Integers, size: int) -> Iterator[list[SignedHeader]]:
        """Decode each batch on demand. Later changes of the table do not affect the result."""
        blocks, ranges = dict(self.header_blocks), self._locate_headers(rows)
        return (
            _decode_headers(blocks, [column[start : start + size] for column in ranges])
            for start in range(0, len(rows), size)
        )

    def _locate_headers(self, rows: Integers) -> list[Integers]:
        names = "accept_index", "header_start", "header_stop"
        return [self.contributions[name][rows] for name in names]

    def add_participant(self, index: ParticipantIndex) -> int:
        row = self.participant_rows[index] = len(self.participant_rows)
        self._reserve_rows(row, row + 1, "participants")
        self.participant_columns["participant_index"][row] = index
        return row

    def add_round(self, round_number: RoundNumber) -> RoundRows:
        rounds = self.arrays.rounds
        rounds = _resize_array(rounds, len(rounds), len(rounds) + 1)
        rounds["round_number"][-1] = round_number
        self.arrays, self.round_columns = self.arrays._replace(rounds=rounds), Columns(rounds)
        return self.get_round_rows(round_number)

    def add_contributions(self, log_index: LogIndex, encoded_headers: Sequence[bytes]) -> Records:
        """Return the new rows. Call it once for an entry."""
        count, lengths = self.row_count, np.fromiter(map(len, encoded_headers), np.int64)
        self._reserve_rows(count, count + len(lengths), "contributions", "orders")
        self.row_count += len(lengths)
        self.header_blocks[log_index] = b"".join(encoded_headers)
        added, stops = self.contributions[count:], lengths.cumsum()
        added["accept_index"], added["header_stop"] = log_index, stops
        added["header_start"] = stops - lengths
        return added

    def reserve_assignments(self, count: int) -> None:
        """Make room for `count` more assignments and queue entries, even if all segments move."""
        for name, total in ("assignments", "assignment_count"), ("queues", "queue_length"):
            used_length = self.totals[total][0]
            self._reserve_rows(
                used_length, used_length + _GROWTH_FACTOR * (used_length + count), name
            )

    def remove_round(self, round_number: RoundNumber) -> None:
        """Drop the oldest round, none of whose rows is in a set. Its views stay readable."""
        self._round_rows.pop(round_number).table = copy(self)
        arrays, is_final = self.arrays, self.contributions["round_number"] <= round_number
        start = len(is_final) if is_final.all() else int(is_final.argmin())
        contributions, count = arrays.contributions[start:], len(is_final) - start
        # The rows of recomputed slots can follow those of later rounds, and then stay for longer.
        if len(remaining := is_final[start:].nonzero()[0]):
            contributions = _resize_array(contributions, count, len(contributions))
            contributions["location"][remaining] = Location.NONE
        assignments = _compact_segments(contributions[:count], arrays.assignments)
        queues, totals = _compact_segments(self.participants, arrays.queues), arrays.totals.copy()
        totals["assignment_count"], totals["queue_length"] = len(assignments), len(queues)
        orders = np.zeros((len(RowSet), len(contributions)), np.int64)
        for row_set in RowSet:
            rows = self.list_members(row_set)
            orders[row_set, rows - start] = arrays.orders[row_set, rows]
        first_index = contributions["accept_index"][0] if count else MAX_INTEGER
        self.header_blocks = {i: item for i, item in self.header_blocks.items() if i >= first_index}
        self.challenges = {
            key: item for key, item in self.challenges.items() if not is_final[key - self.first_id]
        }
        self.first_id, self.row_count = ContributionId(self.first_id + start), count
        others = arrays.participants, queues - start, arrays.rounds[1:].copy(), totals
        self._set_arrays(Arrays(contributions, orders, assignments, *others))

    def get_used_arrays(self) -> Arrays:
        arrays = self.arrays
        return arrays._replace(
            contributions=self.contributions,
            orders=arrays.orders[:, : self.row_count],
            assignments=arrays.assignments[: self.totals["assignment_count"][0]],
            participants=self.participants,
            queues=arrays.queues[: self.totals["queue_length"][0]],
        )

    def describe(self) -> EncodedTable:
        indexes = list(self.header_blocks)
        return EncodedTable(self.first_id, indexes, self.challenges, self.participant_rows)

    def list_buffers(self) -> list[memoryview]:
        """Return the used part of each array and the header blocks, without copying them.

        The orders are sparse, so they are the offsets of the nonzero ones and their values.
        """
        contributions, orders, *others = self.get_used_arrays()
        offsets = orders.astype(bool).ravel().nonzero()[0]
        used = contributions, offsets, orders[np.divmod(offsets, max(1, self.row_count))], *others
        blocks = self.header_blocks.values()
        return [
            *(item.view(np.uint8).data for item in used),
            *(memoryview(item) for item in blocks),
        ]

    def load_contents(self, encoded: EncodedTable, buffers: Sequence[memoryview]) -> None:
        """Raise `ValueError` if the lengths contradict each other."""
        dtypes: Any = CONTRIBUTION, "i8", "i8", ASSIGNMENT, PARTICIPANT, "i8", ROUND, TOTALS
        contributions, offsets, values, *others = (
            np.frombuffer(data, np.uint8).copy().view(dtype)
            for data, dtype in zip(buffers[: len(dtypes)], dtypes, strict=True)
        )
        orders = np.zeros((len(RowSet), len(contributions)), np.int64)
        if ((offsets < 0) | (offsets >= orders.size)).any():
            raise ValueError(f"an offset exceeds the {orders.size} orders")
        orders.ravel()[offsets] = values
        arrays = Arrays(contributions, orders, *others)
        [totals] = arrays.totals
        expected = len(encoded.participant_rows), totals["assignment_count"], totals["queue_length"]
        lengths = len(arrays.participants), len(arrays.assignments), len(arrays.queues)
        if lengths != expected:
            raise ValueError(f"the table's arrays have lengths {lengths}, not {expected}")
        for owners, elements in (
            (contributions, arrays.assignments),
            (arrays.participants, arrays.queues),
        ):
            if np.abs(owners["stop"].astype(np.int64) - owners["start"]).sum() > len(elements):
                raise ValueError(
                    f"the table's segments exceed their array of {len(elements)} elements"
                )
        blocks = map(bytes, buffers[len(dtypes) :])
        self.header_blocks = dict(zip(encoded.accept_indexes, blocks, strict=True))
        self.first_id, self.row_count = encoded.first_id, len(contributions)
        self.challenges, self.participant_rows = encoded.challenges, encoded.participant_rows
        self._set_arrays(arrays)

    def _reserve_rows(self, used_length: int, length: int, *names: str) -> None:
        if used_length > (capacity := len(getattr(self.arrays, names[0]))):
            raise CorruptMemoryError(f"{used_length} {names[0]} exceed the capacity of {capacity}")
        if length > capacity:
            resized = {
                name: _resize_array(getattr(self.arrays, name), used_length, 2 * length)
                for name in names
            }
            self._set_arrays(self.arrays._replace(**resized))

    def _set_arrays(self, arrays: Arrays) -> None:
        self.arrays = arrays
        self.columns = Columns(arrays.contributions)
        self.assignment_columns = Columns(arrays.assignments)
        self.participant_columns = Columns(arrays.participants)
        self.round_columns = Columns(arrays.rounds)
        self.totals = Columns(arrays.totals)
