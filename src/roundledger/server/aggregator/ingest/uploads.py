"""Answers the upload of one stripe of an update, by taking the steps that `decide_upload` names."""

import asyncio
from functools import partial
from typing import NoReturn

from roundledger.ledger.admission import Admission, judge_header
from roundledger.ledger.authentication import hash_signature_check
from roundledger.protocol.api.common import MAX_WAIT_MS
from roundledger.protocol.api.stripes import ContributionStatus, StripeUpload, UploadReply
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import NotFoundError, QueuedError, RequestError, UnavailableError
from roundledger.server.aggregator.gateway.endpoints import (
    payload_check,
    queue_delay_ms,
    verified_digest,
)
from roundledger.server.aggregator.ingest.decisions import (
    Step,
    UploadProgress,
    decide_upload,
)
from roundledger.server.aggregator.ingest.equivocation import EquivocationDetector
from roundledger.server.aggregator.ingest.payload_checks import verify_payload
from roundledger.server.aggregator.ingest.pending import PendingUpdate, PendingUpdates
from roundledger.server.aggregator.ingest.replication import Replicator
from roundledger.server.aggregator.ingest.upload_batches import UploadBatches
from roundledger.server.aggregator.ledger_view import RoundContent
from roundledger.server.aggregator.store.records import StoredObject
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.store.verified import run_update_check
from roundledger.server.key_limits import BYTES_PER_REQUEST, KeyLimiter, TrackedRequest

ARRIVAL_RETRY_MS = 1_000


class UploadHandler:
    def __init__(
        self,
        store: StripeStore,
        pending: PendingUpdates,
        replicator: Replicator,
        detector: EquivocationDetector,
    ) -> None:
        self._store = store
        self._stripe = store.stripe
        self._ledger = store.ledger
        self._replicator = replicator
        self._admission = replicator.admission
        self._pending = pending
        self._detector = detector
        self._batches = UploadBatches(store.ledger, store.stripe, self._admission)
        self._limiter = KeyLimiter(lambda: store.ledger.state.position)

    async def handle_upload(self, upload: StripeUpload) -> UploadReply:
        await self._batches.wait_for_batch()
        round_ms = self._ledger.state.policy.round_ms
        self._admission.update_parameters(self._stripe.payload_bytes, round_ms)
        request_count = 1 + len(upload.payload) // BYTES_PER_REQUEST
        async with self._limiter.track_request(
            upload.header.body.executor_index, request_count
        ) as tracked:
            return await self._answer_upload(upload, tracked)

    async def _answer_upload(self, upload: StripeUpload, tracked: TrackedRequest) -> UploadReply:
        """An authentic header that fills no slot stays with the detector, as evidence."""
        progress = UploadProgress(verified_digest.get())
        try:
            status = await self._take_steps(upload, progress, tracked)
        except asyncio.CancelledError:
            if progress.is_authenticated:
                self._detector.offer_header(upload.header)
            raise
        except (RequestError, VerificationError):
            if progress.is_authenticated:
                await self._detector.keep_header(upload.header)
            raise
        reply = UploadReply(self._ledger.state.position, status, self._admission.is_congested())
        if status is ContributionStatus.SUPERSEDED:
            await self._detector.keep_header(upload.header)
        return reply

    async def _take_steps(
        self, upload: StripeUpload, progress: UploadProgress, tracked: TrackedRequest
    ) -> ContributionStatus:
        ledger, update, check_digest = self._ledger, None, None
        while isinstance(decision := self._decide(upload, progress), Step):
            match decision:
                case Step.SYNCHRONIZE:
                    await ledger.synchronize()
                    progress.is_synchronized = True
                case Step.VALIDATE:
                    progress.is_authenticated = True
                    # In the callback of the check, so it covers the values that were checked.
                    signer_index = upload.header.body.executor_index
                    check_digest = hash_signature_check(ledger.state, upload.header, signer_index)
                    await ledger.require_current(upload.min_log_index)
                    # Late uploads must not delay those of the next round.
                    admission = judge_header(ledger.state, upload.header.body)
                    has_payload = upload.payload or not upload.omits_payload
                    if has_payload and admission is not Admission.ROUND_CLOSED:
                        verify = partial(self._verify_payload, upload)
                        update = await run_update_check(self._stripe, verify)
                case Step.STORE:
                    tracked.has_effect = not self._replicator.has_payload(upload.header.body)
                    if tracked.has_effect and not update:
                        await self._request_payload(upload)
                    if tracked.has_effect:
                        self._admission.record_queue_delay(queue_delay_ms.get())
                    progress.pending = await self._store_update(upload, update, check_digest)
                    progress.is_written = True
                case Step.FETCH_FINAL_ROUND:
                    progress.final_round = await self._fetch_final_round(upload.header)
        return decision

    def _decide(self, upload: StripeUpload, progress: UploadProgress) -> Step | ContributionStatus:
        try:
            return decide_upload(self._ledger.state, upload, progress)
        except UnavailableError as error:
            error.retry_after_ms = self._stripe.settings.retry_interval_ms
            raise

    def _verify_payload(self, upload: StripeUpload) -> StoredObject:
        return verify_payload(self._stripe, upload, payload_check.get())

    async def _request_payload(self, upload: StripeUpload) -> NoReturn:
        """Ask for the bytes only if they would fit, because they may take the host minutes."""
        header, admission = upload.header, self._admission
        await self._store.space.measure_disk()
        if not self._store.has_room_for_update(header.body.slot.round_number):
            raise UnavailableError(
                "this aggregator's disk is full",
                retry_after_ms=self._stripe.settings.retry_interval_ms,
            )
        if upload.queue_wait_ms:
            wait_ms = min(upload.queue_wait_ms, MAX_WAIT_MS)
            await admission.wait_for_turn(header.body, self._stripe.index, wait_ms)
        elif admission.is_overloaded():
            raise admission.build_queued_error()
        elif await self._replicator.is_written_elsewhere(header):
            raise QueuedError(
                "another aggregator has this stripe, and is relaying it over a full link",
                retry_after_ms=ARRIVAL_RETRY_MS,
            )
        raise NotFoundError(f"send the payload of stripe {self._stripe.index}")

    async def _store_update(
        self, upload: StripeUpload, update: StoredObject | None, check_digest: Digest | None
    ) -> PendingUpdate | None:
        """Make the update durable, and wait up to `upload.wait_ms` for its acceptance."""
        if pending := self._pending.register(upload.header, self._ledger.state.log_index):
            pending.check_digest = check_digest
            await self._replicator.replicate(pending, update, min(upload.wait_ms, MAX_WAIT_MS))
        return pending

    async def _fetch_final_round(self, header: SignedHeader) -> RoundContent:
        ledger, slot = self._ledger, header.body.slot
        content = await ledger.fetch_round(slot.round_number)
        accepted = content.find_header(slot.host_index)
        if accepted and accepted != header and ledger.has_wrong_signature(accepted):
            ledger.forget_round(slot.round_number)
            raise UnavailableError("this node's copy of the accepted header was damaged")
        return content
