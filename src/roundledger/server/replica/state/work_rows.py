"""Final contributions as rows of integers, and `standing.is_still_verified` for many at once."""

from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np

from roundledger.ledger.audits.pardons import find_conviction, includes_false_pass, list_offenders
from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.layout import MISSING, IntegerRows, Integers, Mask
from roundledger.protocol.encoding import MAX_INTEGER
from roundledger.protocol.history import FinalContribution, FinalRound
from roundledger.protocol.identifiers import LogIndex, ParticipantIndex, RoundNumber

# The columns. `COUNTED_COUNT` is the number of passes that verified the contribution at finality.
ROUND, HOST, ACCEPT_INDEX, COUNTED_COUNT, EXECUTOR, FIRST_PASSER = range(6)
# The counted passers, the uncounted ones, and then `MISSING`.
PASSERS = slice(FIRST_PASSER, None)
PARTIES = slice(EXECUTOR, None)


def build_rows(final_round: FinalRound) -> IntegerRows:
    """Omit what the referee has passed, which no conviction affects."""
    items = [item for item in final_round.contributions if not item.is_passed_by_referee]
    passers = [item.auditor_indexes + item.uncounted_indexes for item in items]
    passer_counts = np.fromiter(map(len, passers), np.int64)
    rows = np.full((len(items), FIRST_PASSER + passer_counts.max(initial=0)), MISSING, np.int64)
    rows[:, ROUND] = final_round.commit.round_number
    rows[:, HOST] = [item.host_index for item in items]
    rows[:, ACCEPT_INDEX] = [item.accept_index for item in items]
    rows[:, COUNTED_COUNT] = [len(item.auditor_indexes) * item.is_reexecuted for item in items]
    rows[:, EXECUTOR] = [item.executor_index for item in items]
    rows[:, PASSERS][_select_prefixes(rows, passer_counts)] = [i for row in passers for i in row]
    return rows


def build_contribution(row: Integers) -> FinalContribution:
    """The passers of a contribution that was not verified at finality all appear as uncounted."""
    values = row.tolist()
    passers, count = tuple(i for i in values[PASSERS] if i != MISSING), values[COUNTED_COUNT]
    return FinalContribution(
        ParticipantIndex(values[HOST]),
        ParticipantIndex(values[EXECUTOR]),
        LogIndex(values[ACCEPT_INDEX]),
        auditor_indexes=passers[:count],
        is_reexecuted=count > 0,
        uncounted_indexes=passers[count:],
    )


def join_rows(parts: Sequence[IntegerRows]) -> IntegerRows:
    width = max((part.shape[1] for part in parts), default=FIRST_PASSER)
    rows, start = np.full((sum(map(len, parts)), width), MISSING, np.int64), 0
    for part in parts:
        rows[start : start + len(part), : part.shape[1]] = part
        start += len(part)
    return rows


def select_party_rows(rows: IntegerRows, indexes: Collection[int]) -> IntegerRows:
    """Return the rows that one of `indexes` has executed or passed."""
    selected: IntegerRows = rows[np.isin(rows[:, PARTIES], list(indexes)).any(axis=1)]
    return selected


def _select_prefixes(rows: IntegerRows, lengths: Integers) -> Mask:
    return np.arange(rows.shape[1] - FIRST_PASSER) < lengths[:, None]


class VoidedRows(NamedTuple):
    rows: IntegerRows
    # As `Finalization.unaudited_convicted_count` defines it.
    has_convicted_executor: Mask
    # A passer has no disproved pass yet, so a verdict on this contribution could void more.
    has_unproved_passer: Mask


class ConvictedRounds:
    """For each offender, the last round of which a conviction casts doubt on its work.

    It is a copy, which a thread may read while the state changes.
    """

    def __init__(self, state: LedgerState) -> None:
        indexes = sorted(set(list_offenders(state)))
        bounds = [_find_last_rounds(state, index) for index in indexes]
        # The last element stands for all other keys.
        self._indexes = np.array([*indexes, MAX_INTEGER + 1], np.int64)
        self._bounds = np.array([*bounds, (0, 0)], np.int64)
        self._limits_pardons = state.rules.limits_pardons

    def select_voided(self, rows: IntegerRows) -> VoidedRows:
        """Return those whose passes do not stand, unless the referee has rechecked them."""
        offsets = self._indexes.searchsorted(rows[:, PARTIES])
        is_offender = self._indexes[offsets] == rows[:, PARTIES]
        is_convicted, is_false_passer = (
            is_offender & (rows[:, ROUND, None] <= bounds[offsets]) for bounds in self._bounds.T
        )
        is_uncounted = ~_select_prefixes(rows, rows[:, COUNTED_COUNT])
        is_voided = (
            (rows[:, COUNTED_COUNT] > 0)
            & (is_convicted[:, 1:] | is_uncounted).all(axis=1)
            & ((is_false_passer[:, 1:] | is_uncounted).all(axis=1) | is_convicted[:, 0])
        )
        voided = rows[is_voided]
        return VoidedRows(
            voided,
            (is_convicted if self._limits_pardons else is_offender)[is_voided, 0],
            np.any(~is_false_passer[is_voided, 1:] & (voided[:, PASSERS] != MISSING), axis=1),
        )


def _find_last_rounds(state: LedgerState, index: ParticipantIndex) -> tuple[int, int]:
    """Return the last round with any conviction, and the last one with a disproved pass."""
    last_round = last_false_round = 0
    pardons = state.audits.pardons.get(index, ())
    for number in (*(item.last_round for item in pardons), MAX_INTEGER):
        if conviction := find_conviction(state, index, RoundNumber(number)):
            last_round = number
            if includes_false_pass(state, conviction):
                last_false_round = number
    return last_round, last_false_round
