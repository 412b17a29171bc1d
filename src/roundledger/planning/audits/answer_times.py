"""Predicts when each contribution will first be re-executed, from its auditors' queues."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterator

from roundledger.ledger.audits.duties import rank_repeat
from roundledger.ledger.state import LedgerState
from roundledger.planning.audits.weights import Device
from roundledger.protocol.identifiers import ContributionId, ParticipantIndex

# In round lengths: the delivery of a task and of its answer.
TRANSFER_DELAY = 0.03
# An auditor is overdue once a job has taken this multiple of its time, and this share of a round.
OVERDUE_FACTOR, OVERDUE_DELAY = 1.15, 0.05

# The round as which an audit ranks, the time of its assignment and its contribution.
_Job = tuple[float, int, ContributionId]


class AnswerPredictor:
    def __init__(
        self, state: LedgerState, get_device: Callable[[ParticipantIndex], Device]
    ) -> None:
        self._state = state
        self._get_device = get_device
        self._acceptance_times_ms: dict[ParticipantIndex, int] = {}

    def record_acceptance(self, executor_index: ParticipantIndex, time_ms: int) -> None:
        self._acceptance_times_ms[executor_index] = time_ms

    def predict_answers(
        self, contribution_ids: Collection[ContributionId], time_ms: int
    ) -> dict[ContributionId, float]:
        """Return the time of each first answer. One whose auditors are all overdue is left out.

        `contribution_ids` are all unanswered first audits, because those delay each other.
        """
        queues = defaultdict[ParticipantIndex, list[_Job]](list)
        for key in contribution_ids:
            audit = self._state.audits.get_audit(key)
            round_number = audit.round_number
            for index, assignment in audit.assignments.items():
                queues[index].append((round_number, assignment.assigned_ms, key))
        answer_times_ms: dict[ContributionId, float] = {}
        for index, jobs in queues.items():
            jobs += self._iterate_repeats(index, contribution_ids)
            for key, end_ms in self._iterate_end_times(index, sorted(jobs), time_ms):
                answer_times_ms[key] = min(end_ms, answer_times_ms.get(key, end_ms))
        return answer_times_ms

    def _iterate_repeats(
        self, index: ParticipantIndex, unanswered_ids: Collection[ContributionId]
    ) -> Iterator[_Job]:
        audits = self._state.audits
        for key in audits.get_queue(index):
            audit = audits.get_audit(key)
            assignment = audit.assignments[index]
            if key not in unanswered_ids and audit.is_required and assignment.is_counted:
                yield rank_repeat(self._state, audit.round_number), assignment.assigned_ms, key

    def _iterate_end_times(
        self, index: ParticipantIndex, jobs: list[_Job], time_ms: int
    ) -> Iterator[tuple[ContributionId, float]]:
        """Start at the auditor's latest result, and stop at a job that is overdue."""
        state, device = self._state, self._get_device(index)
        round_ms, newest = state.policy.round_ms, state.rounds[state.last_opened_round]
        execution_ms = device.duty * round_ms
        min_end_ms = time_ms - (OVERDUE_FACTOR - 1) * execution_ms - OVERDUE_DELAY * round_ms
        has_slot = device.is_host and not newest.is_sealed and not newest.has_contribution(index)
        answer_ms = state.participants[index].audits.answer_ms or 0
        end_ms: float = max(answer_ms, self._acceptance_times_ms.get(index, 0))
        for round_number, assigned_ms, key in jobs:
            if has_slot and round_number >= newest.round_number:
                has_slot, end_ms = False, max(end_ms, newest.opened_ms) + execution_ms
                if end_ms < min_end_ms:
                    return
            end_ms = max(end_ms, assigned_ms + TRANSFER_DELAY * round_ms) + execution_ms
            if end_ms < min_end_ms:
                return
            yield key, end_ms
