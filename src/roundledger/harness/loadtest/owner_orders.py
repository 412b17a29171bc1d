"""Submits the owner's orders of a scenario, and the orders that undo them."""

import asyncio

from roundledger.client.calls.session import Session
from roundledger.harness.loadtest.machine_changes import MachineChanges
from roundledger.harness.loadtest.scenario import MACHINE_CHANGE_KINDS, Fault, FaultKind
from roundledger.harness.loadtest.sign_ups import sign_up_keys
from roundledger.owner.ordering.signing import Owner
from roundledger.protocol import orders
from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)


class OwnerOrders:
    def __init__(self, owner: Owner, session: Session, machines: MachineChanges | None) -> None:
        self._machines = machines
        self._owner = owner
        self._session = session
        # The ledger refuses an order that a later one has overtaken.
        self._lock = asyncio.Lock()

    async def submit_order(
        self, fault: Fault, participant_indexes: set[ParticipantIndex], *, is_undo: bool = False
    ) -> None:
        if self._machines and fault.kind in MACHINE_CHANGE_KINDS:
            async with self._lock:
                await self._machines.change_machines(fault)
            return
        indexes, owner = tuple(sorted(participant_indexes)), self._owner
        action: orders.Action
        if fault.audits:
            policy = owner.run.manifest.policy.audit if is_undo else fault.audits.build_policy()
            action = orders.AmendAuditPolicy(policy)
        elif fault.kind is FaultKind.SIGN_UP:
            action = await sign_up_keys(owner, self._session)
        elif fault.kind is FaultKind.REVOKE:
            action = orders.Reinstate(indexes) if is_undo else orders.Revoke(indexes)
        else:
            action = orders.Resume() if is_undo else orders.Pause()
        async with self._lock:
            await self._session.call_replica(SUBMIT_ORDER, OrderRequest(owner.sign_order(action)))
