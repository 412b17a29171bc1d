"""The secret order in which contributions with one required audit get a spare audit.

Colluders finalize fakes in proportion to their share of the audits, so the passes of a key with a
large share come first. See journal/required-repeats.md and journal/spares-against-duplicates.md.
"""

from collections.abc import Generator

import numpy as np

from roundledger.ledger.audits.draw_generator import DrawGenerator
from roundledger.ledger.audits.pool import can_raise_repeat_rate
from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.layout import (
    MISSING,
    FindingCode,
    Integers,
    KindCode,
    Location,
    Mask,
    Repeat,
    Status,
)
from roundledger.planning.audits.queues import select_unanswered
from roundledger.planning.samples import extend_array
from roundledger.protocol.manifest import MILLION, AuditPolicy

# A key's peak share falls by this factor per round, so that it cannot shed a share after a draw.
PEAK_SHARE_DECAY = 0.95
# Of the powers 0 to 2 of the share, this one gives the least to colluders of the worst speed.
SHARE_EXPONENT = 1.5
# In round lengths. Most first audits have ended by then, and those that are repeated need no spare.
MIN_DELAY = 0.5
# Spares are late if this many per host have been due for a round length.
MAX_LATE_SHARE = 0.02
# In round lengths. A spare that is unanswered for this long is assigned again.
SPARE_TIMEOUT = 3

_CANDIDATE = np.dtype([("id", np.int64), ("priority", np.float64), ("due_ms", np.int64)])


def needs_spares(policy: AuditPolicy) -> bool:
    return can_raise_repeat_rate(policy) and policy.repeat_ppm < MILLION


class SpareQueue:
    def __init__(self, state: LedgerState, generator: DrawGenerator) -> None:
        self._state = state
        self._generator = generator
        # By participant row.
        self._peak_shares = np.zeros(0)
        self._candidates = np.zeros(0, _CANDIDATE)

    def start_period(self, time_ms: int) -> None:
        self._peak_shares *= PEAK_SHARE_DECAY
        self._refill_rows(time_ms)

    def _refill_rows(self, time_ms: int) -> None:
        """Add the contributions of the table that have one execution and no live spare.

        Those are an earlier leader's, and those whose spare no auditor has taken or answered.
        """
        self._drop_closed()
        state, table = self._state, self._state.table
        parts = [i.list_rows() for i in state.rounds.values() if needs_spares(i.audits.policy)]
        rows = np.concatenate([np.zeros(0, np.int64), *parts])
        rows = rows[self._select_open(rows)]
        rows = np.setdiff1d(rows, self._candidates["id"] - table.first_id)
        rows = rows[select_unanswered(table, rows)]
        offsets, assigned = table.list_assignments(rows, Status.ASSIGNED)
        passed_offsets, passed = table.list_assignments(rows, Status.COUNTED)
        auditors, is_first = (
            np.full(len(rows), MISSING),
            assigned["kind"] < KindCode.DUPLICATE.value,
        )
        auditors[offsets[is_first]] = assigned["auditor"][is_first]
        auditors[passed_offsets] = passed["auditor"]
        is_live = assigned["time_ms"] + SPARE_TIMEOUT * state.policy.round_ms > time_ms
        is_live &= table.participants["is_ready"][assigned["auditor"]]
        auditors[offsets[is_live & (assigned["kind"] == KindCode.SPARE.value)]] = MISSING
        if (is_due := auditors != MISSING).any():
            self.add_rows(rows[is_due], auditors[is_due], time_ms - state.policy.round_ms)

    def add_rows(self, rows: Integers, auditors: Integers, time_ms: int) -> None:
        """Call when `auditors` are drawn for the first audits of `rows`.

        Each is due at a secret time that does not depend on its pass. Otherwise a colluder could
        pass too late for a spare, or at the moment when all its partners become idle.
        """
        table, round_ms = self._state.table, self._state.policy.round_ms
        ready, shares = self._generator.list_shares()
        self._peak_shares = peaks = extend_array(self._peak_shares, len(table.participants))
        peaks[ready] = np.maximum(peaks[ready], shares)
        numbers, added = (
            self._generator.compute_numbers("spare", rows),
            np.zeros(len(rows), _CANDIDATE),
        )
        added["id"] = rows + table.first_id
        # A colluder must not lose its share by disconnecting after its pass.
        is_ready = table.participants["is_ready"][auditors]
        shares = np.where(is_ready, peaks[auditors], peaks.max())
        added["priority"] = numbers * shares**SHARE_EXPONENT
        added["due_ms"] = time_ms + int(MIN_DELAY * round_ms) + (numbers % round_ms).astype(int)
        self._candidates = np.concatenate((self._candidates, added))

    def clear_rows(self) -> None:
        self._candidates = self._candidates[:0]

    def has_backlog(self, time_ms: int, host_count: int) -> bool:
        self._drop_closed()
        is_late = self._candidates["due_ms"] + self._state.policy.round_ms <= time_ms
        return bool(np.count_nonzero(is_late) > MAX_LATE_SHARE * host_count)

    def take_rows(self, max_work_factor: int, time_ms: int) -> Generator[int]:
        """Yield due slots by priority. The generator removes those yielded when it closes."""
        self._drop_closed()
        table, candidates = self._state.table, self._candidates
        rows = candidates["id"] - table.first_id
        is_short = table.contributions["work_factor"][rows] <= max_work_factor
        order = np.flatnonzero(is_short & (candidates["due_ms"] <= time_ms))
        order, used_count = order[(-candidates["priority"][order]).argsort(kind="stable")], 0
        try:
            for offset in order:
                used_count += 1
                yield rows.item(offset)
        finally:
            self._candidates = np.delete(candidates, order[:used_count])

    def _drop_closed(self) -> None:
        table = self._state.table
        held = self._candidates[self._candidates["id"] >= table.first_id]
        self._candidates = held[self._select_open(held["id"] - table.first_id)]

    def _select_open(self, rows: Integers) -> Mask:
        """Return which still fill a slot, and have neither a required repeat nor a verdict."""
        items = self._state.table.contributions
        is_open = items["location"][rows] == Location.SLOT.value
        is_open &= items["finding"][rows] == FindingCode.NONE.value
        return np.asarray(is_open & (items["repeat"][rows] != Repeat.YES.value))
