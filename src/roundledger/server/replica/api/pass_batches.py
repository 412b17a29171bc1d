"""Merges verified passes on their way from gateways and replicas into one entry per interval.

The leader trusts them, so a checksum covers each from before its verification on.
"""

import asyncio
from collections.abc import Awaitable, Callable
from enum import IntEnum

from roundledger.ledger.audits.passes import find_answered_audit
from roundledger.planning.audits.base import compute_batch_interval_ms
from roundledger.protocol.api.nodes import ProposeReply, ProposeRequest
from roundledger.protocol.audits import AuditPass
from roundledger.protocol.checksums import verify_checksum
from roundledger.protocol.entries import RecordPasses
from roundledger.protocol.replies import InvalidRequestError
from roundledger.server.replica.api.ledger_source import LedgerSource
from roundledger.server.replica.peer_api import PEER_TIMEOUT_MS, PassBatch
from roundledger.server.waiting import Batcher

STAGES_PER_INTERVAL = 10


class Stage(IntEnum):
    """All processes send at the same ledger time, and each later stage shortly afterwards."""

    FROM_CLIENT = 0
    FROM_GATEWAY = 1
    FROM_REPLICA = 2


def identify_pass(audit_pass: AuditPass) -> tuple[int, bytes, int]:
    """The audits of final contributions share one `contribution_id`."""
    return audit_pass.contribution_id, audit_pass.header_digest, audit_pass.auditor_index


class PassMerger:
    def __init__(
        self, ledger: LedgerSource, propose: Callable[[ProposeRequest], Awaitable[ProposeReply]]
    ) -> None:
        self._ledger = ledger
        self._state = ledger.state
        self._propose = propose
        self._batcher: Batcher[tuple[PassBatch, Stage]] = Batcher(self._merge_batches)
        # By stage: set at the end of the wait that all of its present batches share.
        self._due_events: dict[Stage, asyncio.Event] = {}

    async def run(self) -> None:
        await self._batcher.run()

    async def record_passes(self, batch: PassBatch, stage: Stage) -> None:
        """Return once the state includes those that still answer an audit."""
        if stage not in self._due_events and (delay_ms := self._compute_delay_ms(stage)):
            self._due_events[stage] = asyncio.Event()
            asyncio.get_running_loop().call_later(
                delay_ms / 1000, lambda: self._due_events.pop(stage).set()
            )
        if is_due := self._due_events.get(stage):
            await is_due.wait()
        await self._batcher.submit_item((batch, stage))

    async def answer_proposal(self, request: ProposeRequest, stage: Stage) -> ProposeReply:
        if not isinstance(request.command, RecordPasses):
            raise InvalidRequestError(f"{type(request.command).__name__} holds no passes")
        batch = PassBatch(request.command.passes)
        verify_checksum(request)
        await self.record_passes(batch, stage)
        return ProposeReply(self._state.position, None)

    def _compute_delay_ms(self, stage: Stage) -> int:
        if not (interval_ms := compute_batch_interval_ms(self._state)):
            return 0
        offset_ms = stage * interval_ms // STAGES_PER_INTERVAL
        delay_ms = (offset_ms - self._ledger.estimate_time_ms()) % interval_ms
        # A batch that has missed its time does not wait for a second interval.
        return delay_ms if stage is Stage.FROM_CLIENT or delay_ms < interval_ms // 3 else 0

    async def _merge_batches(self, batches: list[tuple[PassBatch, Stage]]) -> None:
        passes = {
            identify_pass(signed_pass.body): signed_pass
            for batch, stage in batches
            for signed_pass in batch.passes
            if stage is not Stage.FROM_CLIENT or find_answered_audit(self._state, signed_pass.body)
        }
        request = ProposeRequest(RecordPasses(tuple(passes.values())))
        for batch, _ in batches:
            verify_checksum(batch)
        if passes:
            reply = await self._propose(request)
            await self._ledger.wait_for_index(reply.position.log_index, PEER_TIMEOUT_MS)
