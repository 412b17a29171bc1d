"""Merges verified passes on their way from gateways and replicas into one entry per interval.

The leader trusts them, so a checksum covers each from before its verification on.
"""

from collections.abc import Awaitable, Callable
from enum import IntEnum
from functools import partial

from roundledger.concurrency import run_concurrently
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

# A later stage waits this part of an interval per stage for the batches of other processes.
STAGE_DELAY_DIVISOR = 8


class Stage(IntEnum):
    """All processes send their clients' passes at the same ledger time."""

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
        self._batchers: list[Batcher[PassBatch]] = [
            Batcher(partial(self._merge_batches, stage), partial(self._compute_delay_ms, stage))
            for stage in Stage
        ]

    async def run(self) -> None:
        await run_concurrently(batcher.run() for batcher in self._batchers)

    def record_passes(self, batch: PassBatch, stage: Stage) -> Awaitable[None]:
        """Return once the state includes those that still answer an audit."""
        return self._batchers[stage].submit_item(batch)

    async def answer_proposal(self, request: ProposeRequest, stage: Stage) -> ProposeReply:
        if not isinstance(request.command, RecordPasses):
            raise InvalidRequestError(f"{type(request.command).__name__} holds no passes")
        batch = PassBatch(request.command.passes)
        verify_checksum(request)
        await self.record_passes(batch, stage)
        return ProposeReply(self._state.position, None)

    def _compute_delay_ms(self, stage: Stage) -> int:
        """Each process's estimate of the time lags differently, so only the first stage uses it."""
        interval_ms = compute_batch_interval_ms(self._state)
        if interval_ms and stage is Stage.FROM_CLIENT:
            return -self._ledger.estimate_time_ms() % interval_ms
        return stage * interval_ms // STAGE_DELAY_DIVISOR

    async def _merge_batches(self, stage: Stage, batches: list[PassBatch]) -> None:
        passes = {
            identify_pass(signed_pass.body): signed_pass
            for batch in batches
            for signed_pass in batch.passes
            if stage is not Stage.FROM_CLIENT or find_answered_audit(self._state, signed_pass.body)
        }
        request = ProposeRequest(RecordPasses(tuple(passes.values())))
        for batch in batches:
            verify_checksum(batch)
        if passes:
            reply = await self._propose(request)
            await self._ledger.wait_for_index(reply.position.log_index, PEER_TIMEOUT_MS)
