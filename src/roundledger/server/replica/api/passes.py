"""Verifies the passes that auditors submit."""

from roundledger.ledger.amendments import compute_pass_suffix
from roundledger.ledger.audits.passes import AnsweredAudit, find_answered_audit
from roundledger.protocol.api.common import Reply
from roundledger.protocol.api.participation import SUBMIT_PASSES, PassesRequest, PresentedPass
from roundledger.protocol.audits import AuditPass, compute_knowledge_digest
from roundledger.protocol.checksums import verify_checksum
from roundledger.protocol.contributions import compute_trace_commitment
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.rpc import Service
from roundledger.protocol.signatures import Signed
from roundledger.server.key_limits import KeyLimiter
from roundledger.server.polls import Pacer
from roundledger.server.replica.api.ledger_source import LedgerSource
from roundledger.server.replica.api.pass_batches import PassMerger, Stage, identify_pass
from roundledger.server.replica.leader.entry_checks import SignatureCache
from roundledger.server.replica.peer_api import PassBatch

# Sufficient for `MAX_PASSES_PER_REQUEST` passes of 450 steps each.
MAX_REQUEST_BYTES = 4 * 1024 * 1024
VERIFICATIONS_PER_ITERATION = 32
# This many passes cost about as much as one request.
PASSES_PER_REQUEST_COST = 64


class PassService:
    def __init__(
        self, ledger: LedgerSource, signatures: SignatureCache, merger: PassMerger
    ) -> None:
        self._ledger = ledger
        self._state = ledger.state
        self._signatures = signatures
        self._merger = merger
        self._pacer = Pacer(VERIFICATIONS_PER_ITERATION)
        self.limiter = KeyLimiter(lambda: ledger.state.position)

    def bind_endpoints(self, service: Service) -> None:
        service.bind(SUBMIT_PASSES, self.submit_passes, max_request_bytes=MAX_REQUEST_BYTES)

    async def submit_passes(self, request: PassesRequest) -> Reply:
        index = request.passes[0].audit_pass.body.auditor_index if request.passes else None
        request_count = 1 + len(request.passes) // PASSES_PER_REQUEST_COST
        async with self.limiter.track_request(index, request_count) as tracked:
            tracked.has_effect = await self._submit_new_passes(request)
            return Reply(self._state.position)

    async def _submit_new_passes(self, request: PassesRequest) -> bool:
        """Return whether any pass answers a pending audit."""
        await self._ledger.wait_for_index(request.min_log_index)
        # Resent passes cost one hash each, and one signature check in all.
        unique_passes = {identify_pass(item.audit_pass.body): item for item in request.passes}
        checked = PassBatch(tuple(item.audit_pass for item in unique_passes.values()))
        passes: list[Signed[AuditPass]] = []
        is_synchronized = False
        for presented in unique_passes.values():
            audit = find_answered_audit(self._state, presented.audit_pass.body)
            if audit is None and not is_synchronized:
                await self._ledger.synchronize()
                audit = find_answered_audit(self._state, presented.audit_pass.body)
                is_synchronized = True
            self._verify_steps(presented, audit)
            if audit:
                # The server paces requests, but not the rest of one, or the end of a shared wait.
                if passes or is_synchronized:
                    await self._pacer.wait_for_turn()
                self._verify_signature(presented.audit_pass)
                passes.append(presented.audit_pass)
        if not passes:
            if request.passes:
                await self._pacer.wait_for_turn()
                self._verify_signature(request.passes[0].audit_pass)
            return False
        batch = checked
        if len(passes) < len(checked.passes):
            batch = PassBatch(tuple(passes))
            verify_checksum(checked)
        await self._merger.record_passes(batch, Stage.FROM_CLIENT)
        return True

    def _verify_signature(self, signed_pass: Signed[AuditPass]) -> None:
        self._signatures.verify_statement(signed_pass, signed_pass.body.auditor_index)

    def _verify_steps(self, presented: PresentedPass, audit: AnsweredAudit | None) -> None:
        run_id, step_digests = self._state.run_id, presented.step_digests
        audit_pass = presented.audit_pass.body
        auditor_index = audit_pass.auditor_index
        subject = f"the step_digests of contribution {audit_pass.contribution_id}"
        knowledge_digest = compute_knowledge_digest(run_id, auditor_index, step_digests)
        if knowledge_digest != audit_pass.knowledge_digest:
            raise InvalidRequestError(f"{subject} do not match knowledge_digest")
        if audit:
            header = audit.signed_header.body
            commitment = compute_trace_commitment(run_id, header.slot, step_digests)
            if commitment != header.trace_commitment:
                raise InvalidRequestError(f"{subject} do not open the trace commitment")
            suffix = compute_pass_suffix(self._state, audit.signed_header)
            if presented.audit_pass.exclusions_digest != suffix:
                raise InvalidRequestError(
                    f"{subject} are signed under other exclusions or training"
                )
