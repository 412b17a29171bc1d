"""Checks that a reading client never accepts an older state than one that it has seen."""

from bisect import bisect_left
from collections import defaultdict

from roundledger.harness.checker.violations import Check, ViolationError
from roundledger.harness.loadtest.history import Call


class SessionChecker:
    """Only for clients that receive every recorded reply, in the order of the history."""

    def __init__(self) -> None:
        # By client name: the time and log index of each reply that raised its highest index.
        self._seen: defaultdict[str, list[tuple[float, int]]] = defaultdict(lambda: [(-1, 0)])

    def check_reply(self, call: Call, request: object, log_index: int) -> None:
        seen = self._seen[call.client_name]
        _, seen_index = seen[bisect_left(seen, (call.start_seconds, 0)) - 1]
        if log_index > seen[-1][1]:
            seen.append((call.end_seconds, log_index))
        if (min_log_index := getattr(request, "min_log_index", seen_index)) < seen_index:
            message = f"the client sent {min_log_index=} after it had seen {seen_index}"
            raise ViolationError(Check.MIN_LOG_INDEX, message)
