"""Starts participants and injects faults when their ledger events occur."""

import asyncio
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from msgspec import structs

from roundledger.concurrency import TaskScope
from roundledger.harness.fleet import Fleet
from roundledger.harness.loadtest.history import FaultRecord
from roundledger.harness.loadtest.node_faults import LINK_KINDS, NodeFaults, build_target_table
from roundledger.harness.loadtest.owner_orders import OwnerOrders
from roundledger.harness.loadtest.plan import LoadPlan
from roundledger.harness.loadtest.scenario import (
    MACHINE_CHANGE_KINDS,
    ORDER_KINDS,
    Fault,
    FaultKind,
    LedgerEvent,
    ParticipantGroup,
    Scenario,
)
from roundledger.harness.loadtest.timeline import Timeline
from roundledger.harness.scripted import ParticipantSpec
from roundledger.ledger.state import LedgerState
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.rpc import NodeRole

MIN_STALL_TIMEOUT_SECONDS = 60
STALL_TIMEOUT_ROUNDS = 10
_POLL_INTERVAL_SECONDS = 0.1


def check_targets(scenario: Scenario, node_names: Sequence[str]) -> None:
    """`node_names` is empty if the load test does not control the nodes."""
    node_targets = build_target_table(node_names, 0) if node_names else {}
    group_names = [group.name for group in scenario.participants]
    if reserved_names := node_targets.keys() & group_names:
        raise ConfigurationError(f"the group name {min(reserved_names)!r} is a name for nodes")
    machine_count = len(NodeRole.REPLICA.select_names(node_names))
    if any(fault.kind in MACHINE_CHANGE_KINDS for fault in scenario.faults):
        _check_machine_changes(scenario, machine_count, node_names)
    for index, fault in enumerate(scenario.faults):
        known = [] if fault.kind in ORDER_KINDS else [*node_targets]
        machine_count += fault.kind is FaultKind.ADD_MACHINE
        if fault.kind is FaultKind.REMOVE_MACHINE:
            known = [f"machine-{item}" for item in range(machine_count)]
        if fault.kind in (FaultKind.KILL, FaultKind.PAUSE, FaultKind.REVOKE):
            known += group_names
        if unknown := [target for target in fault.targets if target not in known]:
            hint = f"known: {', '.join(known)}"
            raise ConfigurationError(
                f"faults[{index}] of kind {fault.kind} cannot target {unknown[0]!r}; "
                + (hint if node_names else "inject faults into a running cluster from outside")
            )


def _check_machine_changes(scenario: Scenario, replica_count: int, names: Sequence[str]) -> None:
    has_links = any(fault.kind in LINK_KINDS for fault in scenario.faults)
    if has_links or scenario.list_machine_rates() or not names:
        raise ConfigurationError(
            "a scenario that changes machines takes no fault on links, server_bytes_per_second "
            "or --attach"
        )
    if len(NodeRole.AGGREGATOR.select_names(names)) != replica_count:
        raise ConfigurationError(
            "a scenario that changes machines needs one aggregator per replica"
        )


class Director:
    def __init__(
        self,
        plan: LoadPlan,
        timeline: Timeline,
        fleet: Fleet,
        specs_by_group: dict[str, list[ParticipantSpec]],
        node_faults: NodeFaults | None,
        orders: OwnerOrders,
        report_progress: Callable[[str], None],
    ) -> None:
        # By the index of the fault in the scenario, in order of injection.
        self.fault_records: dict[int, FaultRecord] = {}
        self._active_fault_count = 0
        self._plan = plan
        self._timeline = timeline
        self._fleet = fleet
        self._specs_by_group = specs_by_group
        self._node_faults = node_faults
        self._orders = orders
        self._report_progress = report_progress

    async def run(self, state: LedgerState, copies_directory: Path) -> None:
        """Return once the run is complete or has stalled, and every started fault has ended."""
        scenario = self._plan.scenario
        async with TaskScope() as scope:
            # Auditors enroll first, or the referee would take the first audits.
            for group in sorted(scenario.participants, key=lambda group: group.is_host):
                scope.create_task(self._start_group(group))
            for index, fault in enumerate(scenario.faults):
                scope.create_task(self._run_fault(index, fault, copies_directory / str(index)))
            await self._wait_for_completion(state)
            while True:
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)  # The last entry may start a fault.
                if not self._active_fault_count:
                    return

    async def _wait_for_completion(self, state: LedgerState) -> None:
        timeout_seconds = self._plan.scenario.stall_timeout_seconds or (
            MIN_STALL_TIMEOUT_SECONDS + STALL_TIMEOUT_ROUNDS * self._plan.round_seconds
        )
        last_progress, deadline = "", float("inf")
        while state.disputes or not state.is_run_complete:
            progress = f"epoch {state.epoch}: head {state.head_round}, final {state.final_round}"
            if progress != last_progress:
                last_progress, deadline = progress, time.monotonic() + timeout_seconds
                self._report_progress(progress)
            elif time.monotonic() > deadline:
                self._report_progress(f"stalled for stall_timeout_seconds={timeout_seconds}")
                return
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def _start_group(self, group: ParticipantGroup) -> None:
        if group.join_round > 1:
            await self._timeline.wait_for_event(LedgerEvent.OPEN, group.join_round)
        fleet, specs = self._fleet, self._specs_by_group[group.name]
        if group.behaviors_epoch:
            await fleet.start_participants(structs.replace(spec, behaviors=()) for spec in specs)
            await self._timeline.wait_for_event(LedgerEvent.ROLLBACK, 1, group.behaviors_epoch)
            await fleet.stop_participants({spec.participant_index for spec in specs})
        await fleet.start_participants(specs)

    async def _resolve_nodes(self, fault: Fault) -> list[str]:
        if fault.kind in MACHINE_CHANGE_KINDS:
            return []
        targets = [target for target in fault.targets if target not in self._specs_by_group]
        return await self._node_faults.resolve_targets(targets) if self._node_faults else []

    async def _run_fault(self, index: int, fault: Fault, copy_directory: Path) -> None:
        node_faults, node_names = self._node_faults, []
        if node_faults and fault.copy_round:
            await self._timeline.wait_for_event(LedgerEvent.OPEN, fault.copy_round)
            node_names = await self._resolve_nodes(fault)
            await node_faults.copy_disks(node_names, copy_directory)
        await self._timeline.wait_for_event(fault.event, fault.round, fault.epoch)
        await asyncio.sleep(fault.after_seconds)
        self._active_fault_count += 1
        node_names = node_names or await self._resolve_nodes(fault)
        await self._inject_fault(index, fault, node_names, copy_directory)
        self._active_fault_count -= 1

    async def _inject_fault(
        self, index: int, fault: Fault, node_names: list[str], copy_directory: Path
    ) -> None:
        """Return once the fault is undone, or at once if it never is."""
        node_faults, fleet = self._node_faults, self._fleet
        group_names = [name for name in self._specs_by_group if name in fault.targets]
        specs = [spec for name in group_names for spec in self._specs_by_group[name]]
        indexes, is_pause = {spec.participant_index for spec in specs}, fault.kind == "pause"

        target_names = (*node_names, *group_names) or fault.targets or ("run",)
        record = FaultRecord(fault.kind.value, target_names, time.monotonic(), None)
        self.fault_records[index] = record
        self._report_progress(f"{fault.kind}: {', '.join(record.target_names)}")
        undo = None
        if fault.kind in (*ORDER_KINDS, *MACHINE_CHANGE_KINDS):
            specs = []  # Revoked participants keep running.
            await self._orders.submit_order(fault, indexes)
        elif node_faults:
            undo = await node_faults.inject_fault(fault, node_names, copy_directory)
        if specs:
            await (fleet.pause_participants if is_pause else fleet.stop_participants)(indexes)
        if fault.duration_seconds is None:
            return
        if fault.until_round:
            self._active_fault_count -= 1  # A run that stalls never commits that round.
            await self._timeline.wait_for_event(LedgerEvent.COMMIT, fault.until_round)
            self._active_fault_count += 1
        await asyncio.sleep(fault.duration_seconds)
        if node_faults and fault.kind in (FaultKind.SLOW_CPU, FaultKind.SLOW_NETWORK):
            record = structs.replace(
                record, status_problems=await node_faults.list_status_problems()
            )
        if undo:
            undo()
        if fault.kind in ORDER_KINDS:
            await self._orders.submit_order(fault, indexes, is_undo=True)
        elif specs and is_pause:
            await fleet.resume_participants(indexes)
        elif specs:
            await fleet.start_participants(specs)
        self.fault_records[index] = structs.replace(record, end_seconds=time.monotonic())
        self._report_progress(f"{fault.kind} ended: {', '.join(record.target_names)}")
