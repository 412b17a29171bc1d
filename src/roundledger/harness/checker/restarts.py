"""Checks that a restarted node catches up before it answers."""

from collections import defaultdict
from collections.abc import Sequence

from roundledger.harness.checker.violations import Check, ViolationLog
from roundledger.harness.loadtest.history import Call, FaultRecord
from roundledger.harness.loadtest.scenario import KILLING_KINDS
from roundledger.protocol.rpc import NodeRole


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

    def observe_answer(self, call: Call, log_index: int) -> None:
        for fault in self._faults_by_node[call.node_name]:
            if fault.end_seconds is not None and fault.end_seconds <= call.start_seconds:
                key = (call.node_name, fault)
                self._lowest_indexes[key] = min(log_index, self._lowest_indexes.get(key, log_index))

    def check_answers(self, first_seen_seconds: dict[int, float], log: ViolationLog) -> None:
        """`first_seen_seconds` says, by log index, when a client first saw that index."""
        for (name, fault), log_index in self._lowest_indexes.items():
            earlier = (
                i for i, seconds in first_seen_seconds.items() if seconds < fault.start_seconds
            )
            if log_index < (seen_index := max(earlier, default=0)):
                message = (
                    f"{name} answered at {log_index=} after a restart that followed {seen_index}"
                )
                log.add_violation(Check.CATCH_UP, message)
