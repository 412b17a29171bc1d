"""Checks that ledger time never gains on the clients' clock, and stops during an outage."""

import math
from collections.abc import Iterable, Iterator, Set
from itertools import pairwise

from roundledger.harness.checker.groups import Groups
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
        downtimes = list(_list_downtimes(faults, detection_seconds))
        placements = list(self._list_placements())
        boundaries = {seconds for item in (*downtimes, *placements) for seconds in item[1:]}
        outages = []
        for start, end in pairwise(sorted(boundaries)):
            down_names = {name for name, first, last in downtimes if first <= start < last}
            possible = (groups for groups, first, last in placements if first <= start < last)
            if down_names and all(_lacks_majority(groups, down_names) for groups in possible):
                outages.append((start, end))
        return outages

    def _list_placements(self) -> Iterator[tuple[Groups, float, float]]:
        """Yield each placement, with the times between which the calls allow it to be in force."""
        states, start_seconds = self._timeline.states, -math.inf
        for log_index, (previous, state) in enumerate(pairwise(states), 1):
            if state.terms.groups != previous.terms.groups:
                seen = (time for i, time in self.first_seen_seconds.items() if i >= log_index)
                yield previous.terms.groups, start_seconds, min(seen, default=math.inf)
                earlier = (time for i, time in self._lower_bounds.items() if i <= log_index)
                start_seconds = max(earlier, default=-math.inf)
        yield states[-1].terms.groups, start_seconds, math.inf


def _list_downtimes(
    faults: Iterable[FaultRecord], detection_seconds: float
) -> Iterator[tuple[str, float, float]]:
    """Yield (name, start, end) of each known stop. The end of any fault may restart the node."""
    stops = [fault for fault in faults if fault.kind in _STOPPING_KINDS]
    for fault in stops:
        for name in fault.target_names:
            ends = (item.end_seconds or math.inf for item in stops if name in item.target_names)
            end_seconds = min((end for end in ends if end >= fault.start_seconds), default=0)
            yield name, fault.start_seconds + detection_seconds, end_seconds


def _lacks_majority(groups: Groups, down_names: Set[str]) -> bool:
    return any(
        len(set(group.members) - down_names) < compute_majority(len(group.members))
        for group in groups
    )


def _keep_minimum(values: dict[int, float], key: int, value: float) -> None:
    values[key] = min(value, values.get(key, value))
