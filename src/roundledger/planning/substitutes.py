"""The leader's choice of substitutes for the unfilled slots of a roster.

A round waits for its last slot. Idle participants therefore take the slots that are expected last,
whenever they would finish sooner. These are heuristics: the entries name their results, so replay
does not depend on this module. See journal/substitute-scheduling.md.
"""

from collections.abc import Iterable, Iterator, Set, Sized
from itertools import repeat
from typing import NamedTuple

import numpy as np

from roundledger.ledger.audits.trials import needs_trial
from roundledger.ledger.state import LedgerState, Round
from roundledger.ledger.table.layout import Floats, Integers
from roundledger.ledger.table.views import get_contribution
from roundledger.planning.intervals import compute_entry_spacing_ms
from roundledger.planning.samples import SampleWindows
from roundledger.protocol.entries import Appointment, AppointSubstitutes
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.manifest import MILLION

MEASURED_SLOT_COUNT = 5
# An executor times out after this multiple of its usual duration, plus a round trip and the
# time for which its header can wait for an `Accept` entry.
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


class _Slots(NamedTuple):
    """Each array has one element per unfilled slot."""

    host_indexes: Integers
    appointment_counts: Integers
    # Of the executors that have not timed out. Without any, the finish is infinite.
    executor_counts: Integers
    finishes_ms: Floats
    work_factors: Integers


class SubstitutePlanner:
    def __init__(self, state: LedgerState) -> None:
        self._state = state
        # Per lower slot.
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
        durations_ms = (state.time_ms - starts_ms) // items["work_factor"]
        self._durations_ms.add_samples(items["executor"].astype(np.int64), durations_ms)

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
        if not rounds:
            return
        idle_indexes = (self._state.active_hosts | self._state.active_auditors).intersection(
            candidates
        )
        unfilled = [round_.list_unfilled_hosts() for round_ in rounds]
        for round_, hosts in zip(rounds, unfilled, strict=True):
            idle_indexes.difference_update(
                hosts, *filter(None, map(round_.substitutions.get, hosts))
            )
        for round_, hosts in zip(rounds, unfilled, strict=True):
            slots = self._predict_slots(round_, hosts, time_ms, live_indexes)
            if appointments := tuple(self._appoint(round_, slots, time_ms, idle_indexes)):
                idle_indexes -= {appointment.substitute_index for appointment in appointments}
                yield AppointSubstitutes(round_.open_index, appointments)

    def _appoint(
        self, round_: Round, slots: _Slots, time_ms: int, idle_indexes: Set[ParticipantIndex]
    ) -> Iterator[Appointment]:
        unfilled_count = len(round_.host_indexes) - round_.contribution_count
        is_hedged = 100 * unfilled_count <= HEDGED_SLOT_PERCENT * len(round_.host_indexes)
        has_deadline = not (round_.has_roster or self._state.policy.seal_when_complete)
        min_seal_ms = round_.deadline_ms if has_deadline else 0
        # A timeout doubles the number of substitutes, not the wait.
        has_executor = slots.executor_counts > 0
        counts = np.where(has_executor, 1, np.maximum(1 + is_hedged, slots.appointment_counts))
        offsets = np.arange(len(counts)).repeat(counts)
        is_hedge = (is_hedged & (slots.executor_counts == 1))[offsets]
        turns = np.arange(len(offsets)) - (counts.cumsum() - counts)[offsets] + is_hedge
        # The candidate of each request must finish before this ledger time.
        limits_ms = np.where(is_hedge, np.inf, slots.finishes_ms[offsets])
        # The fastest candidates come first, so they take the upper slots.
        order = np.lexsort((-limits_ms, -(factors := slots.work_factors[offsets]), turns))
        columns = slots.host_indexes[offsets], has_executor[offsets], limits_ms, factors
        requests = zip(*(column[order].tolist() for column in columns), strict=True)
        for index, is_last_resort, timeout_ms in self._rank_candidates(round_, idle_indexes):
            # A substitute that gains no time takes capacity from the audits.
            if time_ms + DEADLINE_ATTEMPT_COUNT * timeout_ms < min_seal_ms:
                return
            for host_index, is_executed, limit_ms, factor in requests:
                min_limit_ms = max(min_seal_ms, time_ms + factor * timeout_ms + 1)
                if limit_ms >= min_limit_ms and not (is_last_resort and is_executed):
                    yield Appointment(host_index, index)
                    break
            else:
                return

    def _predict_slots(
        self,
        round_: Round,
        hosts: list[ParticipantIndex],
        time_ms: int,
        live_indexes: Set[ParticipantIndex],
    ) -> _Slots:
        """Leave out the slots of late hosts while the round is congested."""
        state, substitutions = self._state, map(round_.substitutions.get, hosts, repeat({}))
        appointed = [
            (offset, index, _get_start_ms(round_, hosts[offset], index))
            for offset, indexes in enumerate(substitutions)
            for index in indexes
        ]
        # One element per executor: the hosts, and then their substitutes.
        own = np.broadcast_arrays(np.arange(len(hosts)), hosts, round_.opened_ms)
        offsets, indexes, starts_ms = np.hstack(
            (own, np.array(appointed, np.int64).reshape(-1, 3).T)
        )
        is_own, index_list = np.arange(len(offsets)) < len(hosts), indexes.tolist()
        factors = np.fromiter(map(round_.get_work_factor, hosts), np.int64)
        durations_ms, timeouts_ms = (
            times_ms * factors[offsets] for times_ms in self._estimate_times_ms(index_list)
        )
        max_waits_ms = np.minimum(timeouts_ms, state.policy.substitute_timeout_ms)
        ends_ms = starts_ms + np.where(is_own, max_waits_ms, timeouts_ms)
        is_awaited = np.fromiter(map(live_indexes.__contains__, index_list), bool)
        is_awaited &= ~np.fromiter(map(state.revocations.__contains__, index_list), bool)
        is_working, is_late = is_awaited & (time_ms < ends_ms), is_awaited & (time_ms >= ends_ms)
        if is_working.any():
            end_ms = int(ends_ms[is_working].min())
            self.next_timeout_ms = min(end_ms, self.next_timeout_ms or end_ms)
        finishes_ms = np.full(len(hosts), np.inf)
        np.minimum.at(finishes_ms, offsets[is_working], (starts_ms + durations_ms)[is_working])
        counts = (
            np.bincount(offsets[mask], minlength=len(hosts)) for mask in (~is_own, is_working)
        )
        slots = _Slots(indexes[is_own], next(counts), next(counts), finishes_ms, factors)
        if self._is_congested(round_, time_ms, int(is_late[is_own].sum())):
            return _Slots._make(column[~is_late[is_own]] for column in slots)
        self._timed_out.update(indexes[is_late & ~is_own].tolist())
        return slots

    def _is_congested(self, round_: Round, time_ms: int, late_count: int) -> bool:
        """When many live hosts are late, the cause is shared, and duplicate work adds to it."""
        share_count = len(round_.host_indexes) * CONGESTED_SLOT_PERCENT // 100
        max_wait_ms = MAX_CONGESTED_TIMEOUTS * self._state.policy.substitute_timeout_ms
        is_widespread = late_count > max(MIN_CONGESTED_SLOT_COUNT, share_count)
        return is_widespread and time_ms < round_.opened_ms + max_wait_ms

    def _estimate_times_ms(self, indexes: list[ParticipantIndex]) -> tuple[Integers, Integers]:
        """Return, for a lower slot, each one's usual duration, or else 0, and its timeout."""
        rows = self._state.table.find_participants(indexes)
        is_measured = self._durations_ms.count_samples(rows) > 0
        durations_ms = np.where(is_measured, self._durations_ms.compute_medians(rows), 0)
        slack_ms = TIMEOUT_SLACK_MS + compute_entry_spacing_ms(self._state)
        timeouts_ms = (TIMEOUT_FACTOR * durations_ms).astype(np.int64) + slack_ms
        default_ms = self._state.policy.substitute_timeout_ms
        return durations_ms, np.where(is_measured, timeouts_ms, default_ms)

    def _rank_candidates(
        self, round_: Round, idle_indexes: Set[ParticipantIndex]
    ) -> Iterable[tuple[ParticipantIndex, bool, int]]:
        """Return each index, whether it is a last resort, and its timeout, the best first."""
        state, indexes, used_indexes = self._state, list(idle_indexes), set()
        if round_.audits.policy.sample_ppm < MILLION:
            # A substitute's second slot of a round makes both need an audit.
            used_indexes = {item.executor_index for item in round_.list_substituted_contributions()}
        newest, (_, timeouts_ms) = (
            state.rounds[state.last_opened_round],
            self._estimate_times_ms(indexes),
        )
        has_timed_out, costs_audits, has_delivered = (
            np.fromiter(map(members.__contains__, indexes), bool)
            for members in (self._timed_out, used_indexes, newest.get_filled_hosts())
        )
        awaits_trial = np.fromiter(map(needs_trial, repeat(state), indexes), bool)
        # A draw from 1 to 2, so that the fastest keys do not get every slot.
        hashes = np.fromiter(map(hash, zip(repeat(round_.open_index), indexes)), np.int64)
        ranks = (1 + hashes % 1024 / 1024) * timeouts_ms
        if newest is state.open_round:  # A key's own slot, if it has one, comes first.
            ranks += state.policy.round_ms * ~has_delivered
        is_last_resort = has_timed_out | awaits_trial | costs_audits
        columns = np.array(indexes, np.int64), is_last_resort, timeouts_ms
        order = np.lexsort((columns[0], ranks, costs_audits, awaits_trial, has_timed_out))
        return zip(*(column[order].tolist() for column in columns), strict=True)


def _get_start_ms(
    round_: Round, host_index: ParticipantIndex, executor_index: ParticipantIndex
) -> int:
    """An appointment from before a rollback starts anew when the round reopens."""
    return max(round_.opened_ms, round_.substitutions.get(host_index, {}).get(executor_index, 0))
