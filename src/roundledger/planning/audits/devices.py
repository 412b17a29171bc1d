"""Estimates each key's speed from the times of its updates and its passes."""

from operator import attrgetter

import numpy as np

from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.layout import MISSING, Floats, Integers, Mask
from roundledger.ledger.table.storage import read_column
from roundledger.planning.audits.elapsed_time import ElapsedTime
from roundledger.planning.audits.weights import Devices
from roundledger.planning.samples import SampleWindows
from roundledger.protocol.entries import Accept, Command, RecordPasses

# A key's time for a lower slot is the least of this many latest latencies, each an upper bound.
LATENCY_COUNT = 16
MIN_SPACED_PASS_COUNT = 6
# In round lengths. Below the minimum, latencies measure the network. The default is for new keys.
MIN_DUTY, DEFAULT_DUTY = 0.02, 0.5


class DeviceEstimator:
    """Arguments named `auditors` are participant rows."""

    def __init__(self, state: LedgerState, elapsed_time: ElapsedTime | None = None) -> None:
        self._state = state
        # Every sample includes the time in which ledger time stood still.
        self._elapsed_time = elapsed_time or ElapsedTime()
        self._latencies_ms = SampleWindows(LATENCY_COUNT)
        self._pass_times_ms = SampleWindows(LATENCY_COUNT)
        # Those of `_latencies_ms` that are of a key's own slots.
        self._slot_latencies_ms = SampleWindows(LATENCY_COUNT)
        # The newest round's number, and the result of `estimate_slot_times_ms` for it.
        self._slot_times_ms = 0, np.zeros(0)
        # The newest round's number, and the work factor of each participant row's slot in it.
        self._slot_factors = 0, np.zeros(0)

    def observe_command(self, command: Command) -> None:
        state, table = self._state, self._state.table
        match command:
            case Accept(headers):
                rows = table.list_accepted_rows(state.log_index, len(headers))
                items = table.contributions.take(rows)
                for round_ in (item for item in state.open_rounds if not item.has_roster):
                    is_timed = items["round_number"] == round_.round_number
                    timed = items[is_timed & (items["host"] == items["executor"])]
                    factors = timed["work_factor"].astype(np.int64)
                    starts_ms = np.full(len(timed), round_.opened_ms)
                    latencies_ms = self._elapsed_time.measure_since(starts_ms, state.time_ms)
                    latencies_ms //= factors
                    for windows in self._latencies_ms, self._slot_latencies_ms:
                        windows.add_samples(timed["host"].astype(np.int64), latencies_ms)
            case RecordPasses(passes):
                auditors = table.find_participants(map(attrgetter("body.auditor_index"), passes))
                is_timed = auditors != MISSING
                is_timed &= table.participants["answer_ms"][auditors] == state.time_ms
                auditors = auditors[is_timed]
                starts_ms = state.time_ms - table.participants["latency_ms"][auditors]
                latencies_ms = self._elapsed_time.measure_since(starts_ms, state.time_ms)
                if state.level_reports:
                    latencies_ms //= self._list_passed_factors(command, is_timed, auditors)
                self._latencies_ms.add_samples(auditors, latencies_ms)
                real_ms = state.time_ms + self._elapsed_time.uncounted_ms
                self._pass_times_ms.add_samples(auditors, np.full(len(auditors), real_ms))

    def select_measured(self, auditors: Integers) -> Mask:
        return self._latencies_ms.count_samples(auditors) > 0

    def estimate_devices(self, auditors: Integers, default_duty: float = DEFAULT_DUTY) -> Devices:
        round_ms, times_ms = self._state.policy.round_ms, self._pass_times_ms
        is_measured = self.select_measured(auditors)
        mean_factor, max_factor = self._summarize_factors()
        latencies = mean_factor * self._latencies_ms.compute_minimum(auditors) / round_ms
        duties = np.where(is_measured, latencies, default_duty)
        # A busy auditor's latencies include its queue, but the spacing of its passes does not.
        counts = times_ms.count_samples(auditors)
        spans_ms = times_ms.get_newest(auditors) - times_ms.get_oldest(auditors)
        spacings = spans_ms / np.maximum(1, counts - 1) / round_ms
        duties = np.where(counts >= MIN_SPACED_PASS_COUNT, np.minimum(duties, spacings), duties)
        return Devices(
            np.maximum(MIN_DUTY, duties),
            self._select_recent_hosts()[auditors],
            self._list_slot_factors()[auditors] if max_factor > 1 else 1,
            mean_factor,
            max_factor,
        )

    def estimate_slot_times_ms(self) -> Floats:
        """Return, by participant row, the median time from an opening to its slot's acceptance.

        It is infinite for a key that has no sample, or hosted neither of the last two rounds.
        """
        state, items = self._state, self._state.table.contributions
        number, count = state.last_opened_round, len(state.table.participants)
        if (number, count) != (self._slot_times_ms[0], len(self._slot_times_ms[1])):
            hosts = np.unique(items["host"][items["round_number"] >= number - 2]).astype(np.int64)
            hosts = hosts[self._slot_latencies_ms.count_samples(hosts) > 0]
            times_ms = np.full(count, np.inf)
            times_ms[hosts] = self._slot_latencies_ms.compute_medians(hosts)
            self._slot_times_ms = number, times_ms * self._list_slot_factors()
        return self._slot_times_ms[1]

    def compute_pass_rates(self, auditors: Integers, time_ms: int) -> Floats:
        """Return the recent passes per round length."""
        counts = self._pass_times_ms.count_samples(auditors)
        real_ms = time_ms + self._elapsed_time.uncounted_ms
        spans_ms = np.maximum(1, real_ms - self._pass_times_ms.get_oldest(auditors))
        return counts * self._state.policy.round_ms / spans_ms

    def _list_passed_factors(
        self, command: RecordPasses, is_timed: Mask, auditors: Integers
    ) -> Integers:
        """The table has only the latency of an auditor's last pass, so return that one's factor."""
        table = self._state.table
        rows = table.find_rows(read_column(command.passes, "body.contribution_id"))[is_timed]
        factors = np.ones(len(table.participants), np.int64)
        factors[auditors[rows != MISSING]] = table.contributions["work_factor"][
            rows[rows != MISSING]
        ]
        return factors[auditors]

    def _summarize_factors(self) -> tuple[float, int]:
        """Return the mean and the highest work factor in the two newest rounds."""
        state, items = self._state, self._state.table.contributions
        if not state.level_reports:
            return 1, 1
        first_round = max(state.final_round + 1, state.last_opened_round - 1)
        factors = items["work_factor"][items["round_number"] >= first_round]
        return (float(factors.mean()), int(factors.max())) if len(factors) else (1, 1)

    def _list_slot_factors(self) -> Floats:
        state, count = self._state, len(self._state.table.participants)
        newest, (number, factors) = state.rounds[state.last_opened_round], self._slot_factors
        if (number, len(factors)) != (newest.round_number, count):
            factors = np.ones(count)
            if level := newest.upper_level:
                factors[state.table.find_participants(level.host_indexes)] = level.step_factor
            self._slot_factors = newest.round_number, factors
        return factors

    def _select_recent_hosts(self) -> Mask:
        """Return which participants are among the hosts of a non-final round."""
        state, table, items = self._state, self._state.table, self._state.table.contributions
        is_host = np.zeros(len(table.participants), bool)
        is_host[items["host"][items["round_number"] > state.final_round]] = True
        for index in set().union(*(round_.removed_hosts for round_ in state.rounds.values())):
            rosters = (round_.host_indexes for round_ in state.rounds.values())
            is_host[table.participant_rows[index]] = any(index in roster for roster in rosters)
        return is_host
