"""Adds and removes machines as `roundledger servers` does, and kills a node at each step."""

import asyncio
import time
from collections.abc import Callable

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.harness.loadtest.history import FaultRecord
from roundledger.harness.loadtest.node_faults import NodeFaults
from roundledger.harness.loadtest.scenario import Fault, FaultKind
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.servers.nodes import add_node, build_changer
from roundledger.owner.servers.stripe_moves import order_moves, wait_for_moves
from roundledger.protocol.groups import MoveStatus
from roundledger.protocol.rpc import NodeRole

POLL_INTERVAL_SECONDS = 0.1
LEARNER_START_SECONDS = 3
_ROLES = NodeRole.REPLICA, NodeRole.AGGREGATOR


class MachineChanges:
    def __init__(
        self,
        owner: Owner,
        session: Session,
        node_faults: NodeFaults,
        report_progress: Callable[[str], None],
    ) -> None:
        self.crash_records: list[FaultRecord] = []
        self._owner = owner
        self._session = session
        self._node_faults = node_faults
        self._cluster = node_faults.cluster
        self._changer = build_changer(session, owner)
        self._report_progress = report_progress

    async def change_machines(self, fault: Fault) -> None:
        if fault.kind is FaultKind.ADD_MACHINE:
            await self._add_machine(fault)
        for machine_name in fault.targets:
            await self._remove_machine(fault, int(machine_name.rpartition("-")[2]))

    async def _add_machine(self, fault: Fault) -> None:
        replica_name, aggregator_name = [await self._add_node(fault, role) for role in _ROLES]
        await self._changer.promote_replica(replica_name)
        await self._crash_node(fault, await self._cluster.find_leader(), f"{replica_name} votes")
        await self._wait_until_active()
        moves = await order_moves(self._session, self._owner)
        self._report_progress(f"moving {moves.move_count} copies to {aggregator_name}")
        await self._follow_moves(fault, is_target_first=True)

    async def _add_node(self, fault: Fault, role: NodeRole) -> str:
        port = self._cluster.reserve_ports()
        name = (await add_node(self._session, self._owner, role, "127.0.0.1", port)).id.name
        self._node_faults.add_node(name)
        await self._wait_for_node(name)
        await self._crash_node(fault, name, f"{name} is added")
        return name

    async def _remove_machine(self, fault: Fault, machine_index: int) -> None:
        replica_name, aggregator_name = (role.format_name(machine_index) for role in _ROLES)
        await self._wait_until_active()
        moves = await order_moves(self._session, self._owner, [aggregator_name])
        self._report_progress(f"moving {moves.move_count} copies from {aggregator_name}")
        await self._follow_moves(fault, is_target_first=False)
        for name in aggregator_name, replica_name:
            await self._changer.remove_node(name)
            await self._cluster.remove_node(name)
            await self._crash_node(fault, await self._cluster.find_leader(), f"{name} is removed")

    async def _follow_moves(self, fault: Fault, *, is_target_first: bool) -> None:
        """Kill one side of a move while it copies, and the other while it releases."""
        for phase, is_target in ("copying", is_target_first), ("releasing", not is_target_first):
            if move := await self._wait_for_phase(phase):
                name = move.target_name if is_target else move.source_names[0]
                await self._crash_node(fault, name, f"stripe {move.stripe_index} is {phase}")
        await wait_for_moves(self._session)
        self._report_progress("every copy has moved")

    async def _wait_for_phase(self, phase: str) -> MoveStatus | None:
        """Return None once no move can reach `phase`."""
        while moves := (await Reader(self._session).fetch_status()).stripe_moves:
            move = next((item for item in moves if item.phase == phase), None)
            if move or phase == "copying":
                return move
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        return None

    async def _wait_until_active(self) -> None:
        """A plan gives no copy to an aggregator that status still shows as down."""
        while not all(  # noqa: ASYNC110
            node.state == "active"
            for node in (await Reader(self._session).fetch_status()).nodes
            if node.node_name
            in NodeRole.AGGREGATOR.select_names(self._cluster.list_running_nodes())
        ):
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _crash_node(self, fault: Fault, name: str, step: str) -> None:
        """Return once it is ready again, so that the crashes stay within a minority."""
        if fault.crash_seconds is None:
            self._report_progress(step)
            return
        self._report_progress(f"{step}; kill: {name}")
        start_seconds = time.monotonic()
        restart_node = self._node_faults.kill_nodes([name])
        await asyncio.sleep(fault.crash_seconds)
        restart_node()
        record = FaultRecord(FaultKind.KILL.value, (name,), start_seconds, time.monotonic())
        self.crash_records.append(record)
        await self._wait_for_node(name)

    async def _wait_for_node(self, name: str) -> None:
        """A replica without a vote is never ready. Its promotion waits until it has caught up."""
        voter_names = self._owner.directory.read_nodes().voter_names
        if name.startswith(NodeRole.REPLICA) and name not in voter_names:
            await asyncio.sleep(LEARNER_START_SECONDS)
        else:
            await self._cluster.wait_until_ready(name)
