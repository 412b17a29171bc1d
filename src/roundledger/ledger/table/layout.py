"""The columns of the table. A new column is one line here, and one in `views` if Python reads it.

A *row* is an offset into one of these arrays. Rows are dense, unlike participant indexes.
"""

from enum import IntEnum, auto
from typing import Annotated, Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

# Numba gives a record its fields as attributes, which the type checker cannot know.
Record = Any
Records = NDArray[Any]
Integers = NDArray[np.int64]
# With two dimensions.
IntegerRows = Annotated[Integers, 2]
Floats = NDArray[np.float64]
Mask = NDArray[np.bool_]

# For a row, an id or a time that does not exist.
MISSING = -1


class AuditPhase(IntEnum):
    """`audits.lifecycle.PHASE_RULES` describes each."""

    UNSELECTED = auto()
    OPTIONAL = auto()
    PENDING = auto()
    PASSED = auto()
    REPEATING = auto()
    STANDING = auto()
    DISPUTED = auto()
    CONFIRMING = auto()
    REFEREED = auto()
    DROPPED = auto()


class Location(IntEnum):
    """Where a round holds a contribution. See `Round`."""

    NONE = 0
    SLOT = auto()
    ABANDONED = auto()
    STRUCK = auto()


class ReasonCode(IntEnum):
    """An `AuditReason`. A lower code is more urgent."""

    NONE = 0
    SAMPLE = auto()
    SCREEN = auto()
    REPEAT = auto()
    COVERAGE = auto()
    DUPLICATE = auto()
    BEST_EFFORT = auto()


class KindCode(IntEnum):
    """A `DrawKind`. The passes of those from `DUPLICATE` on do not count."""

    NONE = 0
    ALLOCATED = auto()
    FRESH = auto()
    REPLACEMENT = auto()
    BALANCED = auto()
    DUPLICATE = auto()
    SPARE = auto()


class FindingCode(IntEnum):
    """A `Finding`."""

    NONE = 0
    CORRECT = auto()
    FALSE = auto()
    VARYING = auto()
    PRESUMED_FALSE = auto()


class Repeat(IntEnum):
    """Whether a second auditor repeats a contribution's pass."""

    UNDRAWN = 0
    NO = auto()
    YES = auto()


class Status(IntEnum):
    """What a key has to do with a contribution."""

    ENDED = 0
    # It has the audit in its queue.
    ASSIGNED = auto()
    # Version 1. The last such key is the assignee. An earlier one's late pass counts as well.
    OFFERED = auto()
    # It lost the assignment, and has not passed the contribution since.
    WITHDRAWN = auto()
    # It is unconvicted and its pass counts, or it passed a duplicate or a spare.
    COUNTED = auto()
    UNCOUNTED = auto()
    # A conviction voided its pass, or its assignment was withdrawn before the pass.
    VOIDED = auto()
    # It signed one of the contribution's unconfirmed challenges.
    CHALLENGED = auto()


class RowSet(IntEnum):
    """The sets of contributions. Each keeps its insertion order, on which draws depend."""

    # It has an audit.
    PENDING = 0
    # That audit holds finality, counts as backlog, or needs one more auditor.
    REQUIRED = auto()
    BACKLOG = auto()
    UNASSIGNED = auto()
    # It awaits the beacon's decision about a repeat, or about the sample.
    UNDRAWN_REPEAT = auto()
    UNDRAWN_SAMPLE = auto()
    # Nothing has selected it. In version 1, these are in beacon order.
    UNSELECTED = auto()


def _define_record(**fields: Any) -> np.dtype[np.void]:
    """The padding is a field, because NumPy may leave other padding uninitialized in a copy."""
    widest_first = sorted(fields.items(), key=lambda item: -np.dtype(item[1]).alignment)
    padding_bytes = -np.dtype(widest_first).itemsize % 8
    return np.dtype(widest_first + [("padding", f"S{padding_bytes}")] * bool(padding_bytes), True)


_DIGEST = ("i8", 4)
# The owner's elements are `[start:stop]` of another array, and can grow until `limit`.
_SEGMENT = {"start": "i4", "stop": "i4", "limit": "i4"}

CONTRIBUTION = _define_record(
    round_number="i8",
    # Participant rows.
    host="i4",
    executor="i4",
    header_digest=_DIGEST,
    accept_index="i8",
    # Its signed header is this part of `Table.header_blocks[accept_index]`.
    header_start="i4",
    header_stop="i4",
    # The log index at which a conviction or a variation took it out of its slot, or 0.
    strike_index="i8",
    # Its cost, in slots of the lower work level.
    work_factor="i1",
    location="i1",
    finding="i1",
    is_disputed="?",
    phase="i1",
    # The most urgent reason for which it was selected, and the reason of its pending audit.
    reason="i1",
    audit_reason="i1",
    repeat="i1",
    is_passed_by_referee="?",
    has_voided_pass="?",
    # The number of its assignments that are `COUNTED`.
    pass_count="i4",
    # Under block coverage: the id of the contribution that the beacon drew from its block.
    block_audit_id="i8",
    # These key its draws: the headers that its slot accepted earlier, and `Draw.attempt`.
    header_count="i4",
    attempt="i4",
    # The replacements that timeouts have made due and that are not drawn yet.
    replacement_count="i4",
    # Its assignments. Those of one status are in the order in which they reached it.
    **_SEGMENT,
)

ASSIGNMENT = _define_record(
    # A participant row.
    auditor="i4",
    status="i1",
    kind="i1",
    forces_repeat="?",
    # It has timed out. A late pass still counts.
    is_expired="?",
    # The time of the assignment, or the deadline of an offer.
    time_ms="i8",
)

PARTICIPANT = _define_record(
    participant_index="i8",
    # A pseudorandom number, not of the participant's choosing.
    rank_key="i8",
    # One operator's invites share their key, and its participants never audit each other.
    invite_key=_DIGEST,
    # Copies of the state's sets and dictionaries, for the compiled rules.
    is_convicted="?",
    is_active_auditor="?",
    is_on_probation="?",
    is_online="?",
    is_ready="?",
    last_pardoned_round="i8",
    # For own and for substituted slots: the highest accept index among those that it executed and
    # that passed an audit, and the same over final rounds alone, where no pass can be voided.
    covered_indexes=("i8", 2),
    final_covered_indexes=("i8", 2),
    # The ledger time of its latest pass, and how long after the assignment that came.
    answer_ms="i8",
    latency_ms="i8",
    # The number of its next contributions that are audited twice.
    probation_count="i8",
    credited_round_count="i8",
    # The local steps of the final contributions that it executed, and of those that it passed.
    executed_step_count="i8",
    audited_step_count="i8",
    # Its final contributions that nobody re-executed, and those of rounds that a pardon covers.
    unaudited_count="i8",
    pardoned_unaudited_count="i8",
    # The rounds that opened while it was an online auditor.
    online_round_count="i8",
    # The final rounds with its work that no `FinalRange` has covered. 0: there are none.
    first_final_round="i8",
    last_final_round="i8",
    # For the newest allocation: its share by weight, its positions before the cap, and its draws.
    target_share="i8",
    balance="i8",
    drawn_count="i4",
    # Its queue, in order of assignment.
    **_SEGMENT,
)

ROUND = _define_record(
    round_number="i8",
    # By `RowSet`.
    set_sizes=("i8", len(RowSet)),
    # From the round's policy.
    is_fully_audited="?",
    has_repeats="?",
    covers_own_slots="?",
)

TOTALS = _define_record(
    set_sizes=("i8", len(RowSet)),
    last_order="i8",
    # The used lengths of the two arrays of segments.
    assignment_count="i8",
    queue_length="i8",
    draws_at_acceptance="?",
)


class Arrays(NamedTuple):
    """What a compiled rule sees. All but the last two arrays end in unused rows of zeros."""

    contributions: Records
    # By `RowSet` and contribution row: a number that grows with each insertion, or 0.
    orders: IntegerRows
    assignments: Records
    participants: Records
    # Contribution rows.
    queues: Integers
    # The non-final rounds, in ascending order.
    rounds: Records
    # It has one row.
    totals: Records


def create_arrays() -> Arrays:
    return Arrays(
        np.zeros(0, CONTRIBUTION),
        np.zeros((len(RowSet), 0), np.int64),
        np.zeros(0, ASSIGNMENT),
        np.zeros(0, PARTICIPANT),
        np.zeros(0, np.int64),
        np.zeros(0, ROUND),
        np.zeros(1, TOTALS),
    )


def describe_layout() -> list[str]:
    """Return text that changes with any column or code."""
    codes = AuditPhase, Location, ReasonCode, KindCode, FindingCode, Repeat, Status, RowSet
    records = CONTRIBUTION, ASSIGNMENT, PARTICIPANT, ROUND, TOTALS
    names = [code.name for code_type in codes for code in code_type]
    return names + [str(record.descr) for record in records]
