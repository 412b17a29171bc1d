"""Predicts when each contribution will first be re-executed, from its auditors' queues."""

import numpy as np

from roundledger.ledger.audits.duties import rank_repeat
from roundledger.ledger.state import LedgerState, Round
from roundledger.ledger.table.compilation import kernel
from roundledger.ledger.table.layout import MISSING, Floats, Integers, Mask
from roundledger.planning.audits.queues import QueuedAudits
from roundledger.planning.audits.weights import Devices
from roundledger.planning.samples import extend_array

# In round lengths: the delivery of a task and of its answer.
TRANSFER_DELAY = 0.03
# An auditor is overdue once a job has taken this multiple of its time, and this share of a round.
OVERDUE_FACTOR, OVERDUE_DELAY = 1.15, 0.05


def select_filled_hosts(round_: Round) -> Mask:
    """Return, by participant row, whether its slot of `round_` is filled."""
    is_filled = np.zeros(len(round_.table.participants), bool)
    is_filled[round_.table.contributions["host"][round_.list_rows()]] = True
    return is_filled


@kernel
def _run_queues(
    auditors: Integers,
    arrivals_ms: Floats,
    follows_slot: Mask,
    audits_ms: Floats,
    starts_ms: Floats,
    slots_ms: Floats,
    min_end_ms: float,
    opened_ms: int,
    ends_ms: Floats,
) -> None:
    """The first four and the last are by job, in order of execution. The others are by auditor.

    An auditor's prediction stops at its first job that is overdue.
    """
    current, end_ms, is_slot_done, is_overdue = MISSING, 0.0, False, False
    for offset, auditor in enumerate(auditors):
        if auditor != current:
            current, end_ms, is_slot_done, is_overdue = auditor, starts_ms[auditor], False, False
        if follows_slot[offset] and not is_slot_done:
            end_ms, is_slot_done = max(end_ms, opened_ms) + slots_ms[auditor], True
            is_overdue |= end_ms + (OVERDUE_FACTOR - 1) * slots_ms[auditor] < min_end_ms
        end_ms = max(end_ms, arrivals_ms[offset]) + audits_ms[offset]
        is_overdue |= end_ms + (OVERDUE_FACTOR - 1) * audits_ms[offset] < min_end_ms
        ends_ms[offset] = np.inf if is_overdue else end_ms


class AnswerPredictor:
    def __init__(self, state: LedgerState) -> None:
        self._state = state
        # By participant row.
        self._acceptance_times_ms = np.zeros(0)

    def record_acceptances(self, executors: Integers, time_ms: int) -> None:
        count = len(self._state.table.participants)
        self._acceptance_times_ms = extend_array(self._acceptance_times_ms, count)
        self._acceptance_times_ms[executors] = time_ms

    def predict_answers(
        self, rows: Integers, queued: QueuedAudits, devices: Devices, time_ms: int
    ) -> Floats:
        """Return the time of each first answer, or infinity if its auditors are all overdue.

        `rows` are all unanswered first audits, because those delay each other. `devices` are those
        of all participants.
        """
        state, table, round_ms = self._state, self._state.table, self._state.policy.round_ms
        newest, count = state.rounds[state.last_opened_round], len(table.participants)
        offsets_by_row = np.full(len(table.contributions), MISSING)
        offsets_by_row[rows] = np.arange(len(rows))
        offsets, assigned_ms = offsets_by_row[queued.rows], queued.assignments["time_ms"]
        repeat_ranks = np.array(
            [
                [rank_repeat(state, i, False), rank_repeat(state, i, True)]
                for i in state.rounds.values()
            ]
        )[queued.round_numbers - state.final_round - 1, queued.has_pass.astype(np.int64)]
        ranks = np.where(offsets != MISSING, queued.round_numbers, repeat_ranks)
        jobs = np.lexsort((queued.rows, assigned_ms, ranks, queued.auditors))
        jobs = jobs[((offsets != MISSING) | queued.is_awaited)[jobs]]
        auditors, lower_ms = queued.auditors[jobs], devices.lower_duties * round_ms
        has_slot = devices.is_host & ~select_filled_hosts(newest) & (not newest.is_sealed)
        acceptances_ms, ends_ms = (
            extend_array(self._acceptance_times_ms, count),
            np.zeros(len(jobs)),
        )
        _run_queues(
            auditors,
            assigned_ms[jobs] + TRANSFER_DELAY * round_ms,
            has_slot[auditors] & (ranks[jobs] >= newest.round_number),
            lower_ms[auditors] * table.contributions["work_factor"][queued.rows[jobs]],
            np.maximum(table.participants["answer_ms"], acceptances_ms[:count]),
            lower_ms * devices.slot_factors,
            time_ms - OVERDUE_DELAY * round_ms,
            newest.opened_ms,
            ends_ms,
        )
        answer_times_ms = np.full(len(rows) + 1, np.inf)  # The repeats go to the last element.
        np.minimum.at(answer_times_ms, offsets[jobs], ends_ms)
        return answer_times_ms[:-1]
