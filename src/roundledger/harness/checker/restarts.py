"""Checks that a restarted node catches up before it answers, and that no node goes back."""

import math
from collections import defaultdict
from collections.abc import Sequence

from roundledger.harness.checker.violations import Check, ViolationLog
from roundledger.harness.loadtest.history import ENDPOINTS, Call, FaultRecord
from roundledger.harness.loadtest.scenario import KILLING_KINDS
from roundledger.protocol.api.participation import POLL_DUTIES
from roundledger.protocol.api.stripes import UPLOAD_STRIPE
from roundledger.protocol.rpc import NodeRole

# The endpoints whose position is the node's own. A forwarded write has that of the leader.
_LOCAL_ENDPOINTS = {POLL_DUTIES.name, UPLOAD_STRIPE.name} | {
    name
    for name, endpoint in ENDPOINTS.items()
    if (route := endpoint.route) and (route.role, route.method) == (NodeRole.REPLICA, "GET")
}


class RestartChecker:
    def __init__(self, faults: Sequence[FaultRecord]) -> None:
        self._faults_by_node: defaultdict[str, list[FaultRecord]] = defaultdict(list)
        for fault in faults:
            for name in fault.target_names:
                # A referee's replies carry no ledger data.
                if fault.kind in KILLING_KINDS and not name.startswith(NodeRole.REFEREE):
                    self._faults_by_node[name].append(fault)
        # The lowest log index of a node's answers after the fault, by (node name, fault).
        self._lowest_indexes: dict[tuple[str, FaultRecord], int] = {}
        # By node name and log index: the latest start and the earliest end of its answered calls.
        self._times: defaultdict[str, dict[int, tuple[float, float]]] = defaultdict(dict)

    def observe_answer(self, call: Call, log_index: int) -> None:
        if call.endpoint_name in _LOCAL_ENDPOINTS:
            times = self._times[call.node_name]
            start, end = times.get(log_index, (-math.inf, math.inf))
            times[log_index] = max(start, call.start_seconds), min(end, call.end_seconds)
        for fault in self._faults_by_node[call.node_name]:
            if fault.end_seconds is not None and fault.end_seconds <= call.start_seconds:
                key = (call.node_name, fault)
                self._lowest_indexes[key] = min(log_index, self._lowest_indexes.get(key, log_index))

    def check_answers(self, first_seen_seconds: dict[int, float], log: ViolationLog) -> None:
        """`first_seen_seconds` says, by log index, when a client first saw that index."""
        self._check_monotonic_answers(log)
        for (name, fault), log_index in self._lowest_indexes.items():
            earlier = (
                i for i, seconds in first_seen_seconds.items() if seconds < fault.start_seconds
            )
            if log_index < (seen_index := max(earlier, default=0)):
                message = (
                    f"{name} answered at {log_index=} after a restart that followed {seen_index}"
                )
                log.add_violation(Check.CATCH_UP, message)

    def _check_monotonic_answers(self, log: ViolationLog) -> None:
        """This needs no record of the faults, so it also covers those injected from outside."""
        for name, times in self._times.items():
            higher_end_seconds = math.inf
            for log_index, (start_seconds, end_seconds) in sorted(times.items(), reverse=True):
                if start_seconds > higher_end_seconds:
                    message = f"{name} answered at {log_index=} after an answer at a higher index"
                    log.add_violation(Check.CATCH_UP, message)
                higher_end_seconds = min(higher_end_seconds, end_seconds)
