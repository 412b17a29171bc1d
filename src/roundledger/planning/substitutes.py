"""The leader's choice of substitutes for the unfilled slots of a roster.

A round waits for its last slot. Idle participants therefore take the slots that are expected last,
whenever they would finish sooner. These are heuristics: the entries name their results, so replay
does not depend on this module. See journal/substitute-scheduling.md.
"""

import math
from collections.abc import Iterable, Iterator, Set, Sized
from typing import NamedTuple

import numpy as np

from roundledger.ledger.rounds import can_substitute
from roundledger.ledger.state import LedgerState, Round
from roundledger.ledger.table.views import get_contribution
from roundledger.planning.samples import SampleWindows
from roundledger.protocol.entries import Appointment, AppointSubstitutes
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.manifest import MILLION

MEASURED_SLOT_COUNT = 5
# An executor times out after this multiple of its usual duration, plus a round trip.
TIMEOUT_FACTOR = 1.25
TIMEOUT_SLACK_MS = 50
# Once at most this share of a roster is unfilled, each slot gets two executors.
HEDGED_SLOT_PERCENT = 5
# A restarted round lasts until its deadline, so substitutes start this many timeouts earlier.
DEADLINE_ATTEMPT_COUNT = 2
# While more slots than both of these are overdue, timeouts are suspended, for at most that many
# substitute timeouts from the round's opening.
CONGESTED_SLOT_PERCENT = 25
MIN_CONGESTED_SLOT_COUNT = 32
MAX_CONGESTED_TIMEOUTS = 3


class _Candidate(NamedTuple):
    """An idle participant. The lowest is appointed first."""

    has_timed_out: bool
    # Under a sample, a substitute's second slot of a round makes both need an audit.
    costs_audits: bool
    # Its duration times a draw from 1 to 2, so that the fastest keys do not get every slot.
    rank: float
    participant_index: ParticipantIndex


class SubstitutePlanner:
    def __init__(self, state: LedgerState) -> None:
        self._state = state
        self._durations_ms = SampleWindows(MEASURED_SLOT_COUNT)
        # Those whose latest appointment timed out.
        self._timed_out: set[ParticipantIndex] = set()
        # The ledger time at which the latest plan's first executor times out.
        self.next_timeout_ms: int | None = None

    def record_headers(self, signed_headers: Sized) -> None:
        """Call after the `Accept` entry with `signed_headers` is applied."""
        state, table = self._state, self._state.table
        if not len(rows := table.list_accepted_rows(state.log_index, len(signed_headers))):
            return
        items = table.contributions.take(rows)
        opened_ms = np.array([round_.opened_ms for round_ in state.rounds.values()])
        starts_ms = opened_ms[items["round_number"] - state.final_round - 1]
        for offset in np.flatnonzero(items["executor"] != items["host"]):
            item = get_contribution(table, rows[offset])
            round_ = state.rounds[item.round_number]
            starts_ms[offset] = _get_start_ms(round_, item.host_index, item.executor_index)
            self._timed_out.discard(item.executor_index)
        self._durations_ms.add_samples(
            items["executor"].astype(np.int64), state.time_ms - starts_ms
        )

    def list_incomplete_rounds(self) -> list[Round]:
        rounds = self._state.open_rounds
        return [item for item in rounds if item.contribution_count < len(item.host_indexes)]

    def plan_commands(
        self,
        time_ms: int,
        candidates: Iterable[ParticipantIndex],
        live_indexes: Set[ParticipantIndex],
    ) -> Iterator[AppointSubstitutes]:
        """`candidates` accept substitution. An executor outside `live_indexes` is not awaited."""
        self.next_timeout_ms = None
        rounds = self.list_incomplete_rounds()
        idle_indexes = set(candidates) if rounds else set()
        for round_ in rounds:
            for host_index in round_.list_unfilled_hosts():
                idle_indexes -= {host_index, *round_.substitutions.get(host_index, ())}
        for round_ in rounds:
            if appointments := tuple(self._appoint(round_, time_ms, idle_indexes, live_indexes)):
                idle_indexes -= {appointment.substitute_index for appointment in appointments}
                yield AppointSubstitutes(round_.open_index, appointments)

    def _appoint(
        self,
        round_: Round,
        time_ms: int,
        idle_indexes: Set[ParticipantIndex],
        live_indexes: Set[ParticipantIndex],
    ) -> Iterator[Appointment]:
        finish_times_ms = self._predict_slots(round_, time_ms, live_indexes)
        unfilled_count = len(round_.host_indexes) - round_.contribution_count
        is_hedged = 100 * unfilled_count <= HEDGED_SLOT_PERCENT * len(round_.host_indexes)
        candidates = self._rank_candidates(round_, idle_indexes)
        has_deadline = not (round_.has_roster or self._state.policy.seal_when_complete)
        min_seal_ms = round_.deadline_ms if has_deadline else 0
        # The candidates of each request must finish before this ledger time.
        requests: list[tuple[int, float, ParticipantIndex]] = []
        for host_index, times_ms in finish_times_ms.items():
            if not times_ms:
                # A timeout doubles the number of substitutes, not the wait.
                count = max(1 + is_hedged, len(round_.substitutions.get(host_index, ())))
                requests += [(turn, math.inf, host_index) for turn in range(count)]
            elif is_hedged and len(times_ms) == 1:
                requests.append((1, math.inf, host_index))
            else:
                requests.append((0, min(times_ms), host_index))
        for _, limit_ms, host_index in sorted(requests, key=lambda item: (item[0], -item[1])):
            for candidate in candidates:
                index = candidate.participant_index
                if not can_substitute(self._state, round_, host_index, index):
                    continue
                is_last_resort = candidate.has_timed_out or candidate.costs_audits
                is_needed = not (is_last_resort and finish_times_ms[host_index])
                timeout_ms = self._compute_timeout_ms(index)
                # A substitute that gains no time takes capacity from the audits.
                is_due = min(limit_ms, time_ms + DEADLINE_ATTEMPT_COUNT * timeout_ms) >= min_seal_ms
                if is_needed and is_due and time_ms + timeout_ms < limit_ms:
                    candidates.remove(candidate)
                    yield Appointment(host_index, index)
                break

    def _predict_slots(
        self, round_: Round, time_ms: int, live_indexes: Set[ParticipantIndex]
    ) -> dict[ParticipantIndex, list[int]]:
        """Return, by unfilled host, the expected finish of each executor that has not timed out."""
        state, max_wait_ms = self._state, self._state.policy.substitute_timeout_ms
        finish_times_ms: dict[ParticipantIndex, list[int]] = {}
        late_hosts, late_substitutes = set(), set()
        for host_index in round_.list_unfilled_hosts():
            times_ms = finish_times_ms[host_index] = []
            for index in (host_index, *round_.substitutions.get(host_index, ())):
                if index not in live_indexes or index in state.revocations:
                    continue
                start_ms = _get_start_ms(round_, host_index, index)
                timeout_ms = self._compute_timeout_ms(index)
                end_ms = start_ms + (
                    min(timeout_ms, max_wait_ms) if index == host_index else timeout_ms
                )
                if time_ms < end_ms:
                    times_ms.append(start_ms + (self._estimate_duration_ms(index) or 0))
                    self.next_timeout_ms = min(end_ms, self.next_timeout_ms or end_ms)
                elif index == host_index:
                    late_hosts.add(index)
                else:
                    late_substitutes.add(index)
        if not self._is_congested(round_, time_ms, len(late_hosts)):
            self._timed_out |= late_substitutes
            return finish_times_ms
        return {host: times for host, times in finish_times_ms.items() if host not in late_hosts}

    def _is_congested(self, round_: Round, time_ms: int, late_count: int) -> bool:
        """When many live hosts are late, the cause is shared, and duplicate work adds to it."""
        share_count = len(round_.host_indexes) * CONGESTED_SLOT_PERCENT // 100
        max_wait_ms = MAX_CONGESTED_TIMEOUTS * self._state.policy.substitute_timeout_ms
        is_widespread = late_count > max(MIN_CONGESTED_SLOT_COUNT, share_count)
        return is_widespread and time_ms < round_.opened_ms + max_wait_ms

    def _estimate_duration_ms(self, participant_index: ParticipantIndex) -> int | None:
        row = self._state.table.participant_rows.get(participant_index)
        return None if row is None else self._durations_ms.compute_median(row)

    def _compute_timeout_ms(self, participant_index: ParticipantIndex) -> int:
        duration_ms = self._estimate_duration_ms(participant_index)
        if duration_ms is None:
            return self._state.policy.substitute_timeout_ms
        return int(TIMEOUT_FACTOR * duration_ms) + TIMEOUT_SLACK_MS

    def _rank_candidates(
        self, round_: Round, idle_indexes: Set[ParticipantIndex]
    ) -> list[_Candidate]:
        used_indexes = set()
        if round_.audits.policy.sample_ppm < MILLION:
            substituted = round_.list_substituted_contributions()
            used_indexes = {contribution.executor_index for contribution in substituted}
        newest = self._state.rounds[self._state.last_opened_round]
        candidates = []
        for index in idle_indexes:
            draw = 1 + hash((round_.open_index, index)) % 1024 / 1024
            rank = draw * self._compute_timeout_ms(index)
            if newest is self._state.open_round and not newest.has_contribution(index):
                rank += self._state.policy.round_ms  # Its own slot, if it has one, comes first.
            candidates.append(
                _Candidate(index in self._timed_out, index in used_indexes, rank, index)
            )
        return sorted(candidates)


def _get_start_ms(
    round_: Round, host_index: ParticipantIndex, executor_index: ParticipantIndex
) -> int:
    """An appointment from before a rollback starts anew when the round reopens."""
    return max(round_.opened_ms, round_.substitutions.get(host_index, {}).get(executor_index, 0))
