"""Checks that ledger time never gains on the clients' clock, and stops during an outage."""

import math
from collections.abc import Iterable

from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import Check, ViolationLog
from roundledger.harness.loadtest.history import Call, FaultRecord
from roundledger.harness.loadtest.scenario import KILLING_KINDS, FaultKind
from roundledger.protocol.api.stripes import StripeUpload
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.replies import Position

# Covers the delay between a fault's record and its effect, and reports that were in flight.
TOLERANCE_SECONDS = 1.0
_STOPPING_KINDS = (*KILLING_KINDS, FaultKind.PAUSE)


class LedgerTimeChecker:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        # By the log index of an `Accept`: a time before it was logged.
        self._lower_bounds: dict[int, float] = {}
        # By log index: a time after it was logged.
        self.first_seen_seconds: dict[int, float] = {}

    def observe_call(self, call: Call, request: object, position: Position | None) -> None:
        if position:
            _keep_minimum(self.first_seen_seconds, position.log_index, call.end_seconds)
        if isinstance(request, StripeUpload):
            for accepted in self._timeline.list_acceptances(request.header.body):
                _keep_minimum(self._lower_bounds, accepted.accept_index, call.start_seconds)

    def check_times(
        self, faults: Iterable[FaultRecord], report_timeout_ms: int, log: ViolationLog
    ) -> None:
        outages = self._list_outages(faults, report_timeout_ms / 1000)

        def compute_offset(time_ms: int, seconds: float) -> float:
            outage_seconds = sum(max(0, min(end, seconds) - start) for start, end in outages)
            return time_ms / 1000 - (seconds - outage_seconds)

        max_offset = math.inf
        for log_index, state in enumerate(self._timeline.states):
            if seconds := self._lower_bounds.get(log_index):
                max_offset = min(max_offset, compute_offset(state.time_ms, seconds))
            if seconds := self.first_seen_seconds.get(log_index):
                gain = compute_offset(state.time_ms, seconds) - max_offset
                if gain > TOLERANCE_SECONDS:
                    message = f"ledger time gained {gain:.1f} s by log_index={log_index}"
                    log.add_violation(Check.LEDGER_TIME, message)
                    max_offset += gain

    def _list_outages(
        self, faults: Iterable[FaultRecord], detection_seconds: float
    ) -> list[tuple[float, float]]:
        """Return the disjoint intervals in which the leader knew a group to have no majority."""
        outages, covered_seconds = [], 0.0
        for fault in sorted(faults, key=lambda fault: fault.start_seconds):
            if fault.kind in _STOPPING_KINDS and self._stops_group(fault):
                start_seconds = max(fault.start_seconds + detection_seconds, covered_seconds)
                covered_seconds = max(covered_seconds, fault.end_seconds or math.inf)
                outages.append((start_seconds, covered_seconds))
        return outages

    def _stops_group(self, fault: FaultRecord) -> bool:
        """Faults have no log index, so this must hold in every state that the calls allow."""
        states, end_seconds = self._timeline.states, fault.end_seconds or math.inf
        earlier = [i for i, time in self.first_seen_seconds.items() if time < fault.start_seconds]
        later = [i for i, time in self._lower_bounds.items() if time > end_seconds]
        first_index = min(max(earlier, default=0), len(states) - 1)
        stop_index = max(min(later, default=len(states)), first_index + 1)
        return all(
            any(
                len(set(group.members).difference(fault.target_names))
                < compute_majority(len(group.members))
                for group in groups
            )
            for groups in {state.terms.groups for state in states[first_index:stop_index]}
        )


def _keep_minimum(values: dict[int, float], key: int, value: float) -> None:
    values[key] = min(value, values.get(key, value))
