"""Verifies the passes that auditors submit, and logs them in batches."""

import asyncio
from collections.abc import Awaitable, Callable

from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger.audits.passes import find_answered_audit
from roundledger.planning.audits.base import compute_batch_interval_ms
from roundledger.protocol.api.common import Reply
from roundledger.protocol.api.nodes import ProposeReply, ProposeRequest
from roundledger.protocol.api.participation import SUBMIT_PASSES, PassesRequest, PresentedPass
from roundledger.protocol.audits import AuditPass, compute_knowledge_digest
from roundledger.protocol.checksums import verify_checksum
from roundledger.protocol.contributions import compute_trace_commitment
from roundledger.protocol.entries import RecordPasses
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.rpc import Service
from roundledger.protocol.signatures import Signed
from roundledger.server.key_limits import KeyLimiter
from roundledger.server.polls import Pacer
from roundledger.server.replica.api.ledger_source import LedgerSource
from roundledger.server.replica.leader.entry_checks import SignatureCache
from roundledger.server.replica.peer_api import PEER_TIMEOUT_MS, PassBatch
from roundledger.server.waiting import Batcher

# Sufficient for `MAX_PASSES_PER_REQUEST` passes of 450 steps each.
MAX_REQUEST_BYTES = 4 * 1024 * 1024
VERIFICATIONS_PER_ITERATION = 32
# This many passes cost about as much as one request.
PASSES_PER_REQUEST_COST = 64


def _identify_pass(audit_pass: AuditPass) -> tuple[int, bytes, int]:
    """The audits of final contributions share one `contribution_id`."""
    return audit_pass.contribution_id, audit_pass.header_digest, audit_pass.auditor_index


class PassService:
    """The leader trusts the passes, so a checksum covers each from before its verification on."""

    def __init__(
        self,
        ledger: LedgerSource,
        signatures: SignatureCache,
        propose: Callable[[ProposeRequest], Awaitable[ProposeReply]],
    ) -> None:
        self._ledger = ledger
        self._state = ledger.state
        self._signatures = signatures
        self._propose = propose
        self._pacer = Pacer(VERIFICATIONS_PER_ITERATION)
        self.limiter = KeyLimiter(lambda: ledger.state.position)
        self._batches: Batcher[PassBatch] = Batcher(self._merge_batches)

    def bind_endpoints(self, service: Service) -> None:
        service.bind(SUBMIT_PASSES, self.submit_passes, max_request_bytes=MAX_REQUEST_BYTES)

    async def run(self) -> None:
        await self._batches.run()

    async def submit_passes(self, request: PassesRequest) -> Reply:
        index = request.passes[0].audit_pass.body.auditor_index if request.passes else None
        request_count = 1 + len(request.passes) // PASSES_PER_REQUEST_COST
        async with self.limiter.track_request(index, request_count) as tracked:
            tracked.has_effect = await self._submit_new_passes(request)
            return Reply(self._state.position)

    async def record_passes(self, batch: PassBatch) -> None:
        """Log verified passes, and return once the state includes them."""
        await self._batches.submit_item(batch)

    async def _submit_new_passes(self, request: PassesRequest) -> bool:
        """Return whether any pass answers a pending audit."""
        state = self._state
        await self._ledger.wait_for_index(request.min_log_index)
        if not all(find_answered_audit(state, item.audit_pass.body) for item in request.passes):
            await self._ledger.synchronize()
        # Resent passes cost one hash each, and one signature check in all.
        unique_passes = {_identify_pass(item.audit_pass.body): item for item in request.passes}
        checked = PassBatch(tuple(item.audit_pass for item in unique_passes.values()))
        passes = []
        for presented in unique_passes.values():
            if self._answers_audit(presented):
                await self._verify_signature(presented.audit_pass)
                passes.append(presented.audit_pass)
        if not passes:
            if request.passes:
                await self._verify_signature(request.passes[0].audit_pass)
            return False
        batch = checked
        if len(passes) < len(checked.passes):
            batch = PassBatch(tuple(passes))
            verify_checksum(checked)
        if interval_ms := compute_batch_interval_ms(state):
            await asyncio.sleep((interval_ms - get_monotonic_ms() % interval_ms) / 1000)
        await self.record_passes(batch)
        return True

    async def _verify_signature(self, signed_pass: Signed[AuditPass]) -> None:
        await self._pacer.wait_for_turn()
        self._signatures.verify_command(RecordPasses((signed_pass,)))

    def _answers_audit(self, presented: PresentedPass) -> bool:
        run_id, step_digests = self._state.run_id, presented.step_digests
        audit_pass = presented.audit_pass.body
        auditor_index = audit_pass.auditor_index
        subject = f"the step_digests of contribution {audit_pass.contribution_id}"
        knowledge_digest = compute_knowledge_digest(run_id, auditor_index, step_digests)
        if knowledge_digest != audit_pass.knowledge_digest:
            raise InvalidRequestError(f"{subject} do not match knowledge_digest")
        if audit := find_answered_audit(self._state, audit_pass):
            header = audit.signed_header.body
            commitment = compute_trace_commitment(run_id, header.slot, step_digests)
            if commitment != header.trace_commitment:
                raise InvalidRequestError(f"{subject} do not open the trace commitment")
            if presented.audit_pass.exclusions_digest != audit.signed_header.exclusions_digest:
                raise InvalidRequestError(f"{subject} are signed under other exclusions")
        return audit is not None

    async def _merge_batches(self, batches: list[PassBatch]) -> None:
        passes = {
            _identify_pass(signed_pass.body): signed_pass
            for batch in batches
            for signed_pass in batch.passes
            if find_answered_audit(self._state, signed_pass.body)
        }
        request = ProposeRequest(RecordPasses(tuple(passes.values())))
        for batch in batches:
            verify_checksum(batch)
        if passes:
            reply = await self._propose(request)
            await self._ledger.wait_for_index(reply.position.log_index, PEER_TIMEOUT_MS)
