"""Answers the upload of one stripe of an update."""

import asyncio
from functools import partial
from typing import NoReturn

from roundledger.concurrency import compute_by_size
from roundledger.ledger.admission import Admission, judge_upload
from roundledger.ledger.audits.pardons import precedes_pardon
from roundledger.ledger.takedowns import has_current_exclusions
from roundledger.protocol.api.common import MAX_WAIT_MS
from roundledger.protocol.api.stripes import ContributionStatus, StripeUpload, UploadReply
from roundledger.protocol.contributions import Header, SignedHeader
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import (
    InvalidRequestError,
    NotFoundError,
    RequestError,
    RoundClosedError,
    StaleBaseError,
    UnavailableError,
)
from roundledger.protocol.signatures import verify_signature
from roundledger.server.aggregator.ingest.equivocation import EquivocationDetector
from roundledger.server.aggregator.ingest.pending import PendingUpdates, Stage
from roundledger.server.aggregator.ingest.replication import Replicator
from roundledger.server.aggregator.store.records import StoredObject
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.store.verified import verify_update
from roundledger.server.key_limits import BYTES_PER_REQUEST, KeyLimiter, TrackedRequest

# A node that is behind the ledger can reach these wrongly.
_PROVISIONAL_ADMISSIONS = (
    Admission.ROUND_NOT_OPEN,
    Admission.STALE_BASE,
    Admission.NOT_ELIGIBLE,
    Admission.CONVICTED,
    Admission.SLOT_FILLED,
)
_REFUSALS: dict[Admission, tuple[type[RequestError], str]] = {
    Admission.EQUIVOCATION: (InvalidRequestError, "the executor signed another header for it"),
    Admission.CONVICTED: (InvalidRequestError, "the executor is convicted"),
    Admission.DISPROVED: (InvalidRequestError, "the referee has proved it false"),
    Admission.NOT_ENROLLED: (InvalidRequestError, "the executor is not enrolled"),
    Admission.NOT_ELIGIBLE: (InvalidRequestError, "the executor may not fill it"),
    Admission.ROUND_CLOSED: (RoundClosedError, "the round was sealed without it"),
    Admission.ROUND_NOT_OPEN: (RoundClosedError, "the round has not opened"),
    Admission.STALE_BASE: (StaleBaseError, "the round is not open on its base_digest"),
}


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
        self._pending = pending
        self._detector = detector
        self._limiter = KeyLimiter(lambda: store.ledger.state.position)

    async def handle_upload(self, upload: StripeUpload) -> UploadReply:
        request_count = 1 + len(upload.payload) // BYTES_PER_REQUEST
        async with self._limiter.track_request(
            upload.header.body.executor_index, request_count
        ) as tracked:
            return await self._answer_upload(upload, tracked)

    async def _answer_upload(self, upload: StripeUpload, tracked: TrackedRequest) -> UploadReply:
        await self._verify_header(upload.header)
        await self._verify_exclusions(upload.header)
        try:
            status = await self._process_upload(upload, tracked)
        except asyncio.CancelledError:
            self._detector.offer_header(upload.header)
            raise
        except (RequestError, VerificationError):
            await self._detector.keep_header(upload.header)
            raise
        reply = UploadReply(self._ledger.state.position, status)
        if status is ContributionStatus.SUPERSEDED:
            await self._detector.keep_header(upload.header)
        return reply

    async def _verify_header(self, signed_header: SignedHeader) -> None:
        header, ledger = signed_header.body, self._ledger
        if header.executor_index not in ledger.state.participants:
            await ledger.synchronize()
        executor = ledger.state.participants.get(header.executor_index)
        if executor is None:
            raise self._build_refusal(header, Admission.NOT_ENROLLED)
        accepted = ledger.state.find_contribution(header)
        if accepted is None or accepted.signed_header != signed_header:
            verify_signature(ledger.state.run_id, signed_header, executor.public_key)

    async def _verify_exclusions(self, signed_header: SignedHeader) -> None:
        """A header from before a restore would be a fake if its slot has other exclusions now."""
        if not has_current_exclusions(self._ledger.state, signed_header):
            await self._ledger.synchronize()
            if not has_current_exclusions(self._ledger.state, signed_header):
                raise UnavailableError(
                    f"round {signed_header.body.slot.round_number} has other exclusions than "
                    "the header's signature names",
                    retry_after_ms=self._stripe.settings.retry_interval_ms,
                )

    def _verify_payload(self, upload: StripeUpload) -> StoredObject:
        stripe = self._stripe
        if upload.proof.leaf_count != stripe.recipe.stripe_count:
            raise VerificationError(
                f"proof has leaf_count={upload.proof.leaf_count}, "
                f"expected {stripe.recipe.stripe_count}"
            )
        stripe.update_codec.validate(upload.payload, stripe.parameter_count, stripe.recipe.norm_cap)
        return verify_update(stripe, upload.header, upload.proof.siblings, upload.payload)

    async def _process_upload(
        self, upload: StripeUpload, tracked: TrackedRequest
    ) -> ContributionStatus:
        header, ledger = upload.header.body, self._ledger
        await ledger.require_current(upload.min_log_index)
        update, pardon_count = None, self._count_pardons(header)
        if (payload_bytes := len(upload.payload)) or not upload.omits_payload:
            update = await compute_by_size(payload_bytes, partial(self._verify_payload, upload))
        admission = await self._judge_header(upload.header)
        if admission is Admission.ADMISSIBLE:
            if precedes_pardon(ledger.state, header, upload.min_log_index):
                raise UnavailableError(
                    "min_log_index precedes the executor's pardon", position=ledger.state.position
                )
            tracked.has_effect = not self._replicator.has_payload(header)
            if tracked.has_effect and not update:
                await self._request_payload(header)
            admission = await self._store_update(
                upload.header, update, min(upload.wait_ms, MAX_WAIT_MS)
            )
        if admission is Admission.ROUND_FINAL:
            content = await ledger.fetch_round(header.slot.round_number)
            admission = content.judge_header(header)
            accepted = content.find_header(header.slot.host_index)
            if accepted and accepted != upload.header and ledger.has_wrong_signature(accepted):
                ledger.forget_round(header.slot.round_number)
                raise UnavailableError("this node's copy of the accepted header was damaged")
        # A pardoned substitute may fill its slot again. A host is removed from the round for good.
        if admission is Admission.EQUIVOCATION and header.executor_index != header.slot.host_index:
            await ledger.synchronize()
            if self._count_pardons(header) != pardon_count:
                raise UnavailableError("the executor was pardoned while its header was judged")
        return self._get_status(header, admission)

    def _count_pardons(self, header: Header) -> int:
        return len(self._ledger.state.audits.pardons.get(header.executor_index, ()))

    async def _judge_header(self, header: SignedHeader) -> Admission:
        if (admission := judge_upload(self._ledger.state, header)) not in _PROVISIONAL_ADMISSIONS:
            return admission
        await self._ledger.synchronize()
        return judge_upload(self._ledger.state, header)

    async def _request_payload(self, header: Header) -> NoReturn:
        """Ask for the bytes only if they would fit, because they may take the host minutes."""
        stripe = self._stripe
        await self._store.space.measure_disk()
        if not self._store.has_room_for_update(header.slot.round_number):
            raise UnavailableError(
                "this aggregator's disk is full", retry_after_ms=stripe.settings.retry_interval_ms
            )
        raise NotFoundError(f"send the payload of stripe {stripe.index}")

    async def _store_update(
        self, header: SignedHeader, update: StoredObject | None, wait_ms: int
    ) -> Admission:
        """Make an admissible update durable, wait for its acceptance, and judge it again."""
        pending = self._pending.register(header, self._ledger.state.log_index)
        if pending is None:
            return Admission.EQUIVOCATION
        await self._replicator.replicate(pending, update, wait_ms)
        admission = await self._judge_header(header)
        if admission is Admission.ADMISSIBLE and pending.stage is Stage.DURABLE:
            # Another node may have answered `accepted` already, from a later state.
            await self._ledger.synchronize()
            admission = judge_upload(self._ledger.state, header)
        # A resolved header is admissible again only if a rollback has reopened its round.
        if admission is Admission.ADMISSIBLE and pending.stage is not Stage.DURABLE:
            raise UnavailableError(
                f"stripe {self._stripe.index} is not stored on a majority of its group",
                retry_after_ms=self._stripe.settings.retry_interval_ms,
            )
        return admission

    def _get_status(self, header: Header, admission: Admission) -> ContributionStatus:
        state, round_number = self._ledger.state, header.slot.round_number
        match admission:
            case Admission.ADMISSIBLE:
                return ContributionStatus.STORED
            case Admission.SLOT_FILLED:
                return ContributionStatus.SUPERSEDED
            case Admission.ACCEPTED if round_number <= state.final_round:
                return ContributionStatus.FINAL
            case Admission.ACCEPTED if round_number <= state.head_round:
                return ContributionStatus.COMMITTED
            case Admission.ACCEPTED:
                return ContributionStatus.ACCEPTED
            case Admission.UNCHECKED:
                raise UnavailableError(
                    "the referee is checking this header, which is older than its key's pardon",
                    retry_after_ms=self._stripe.settings.retry_interval_ms,
                )
            case Admission.OTHER_EXCLUSIONS:  # The round opened while the header was judged.
                raise UnavailableError(f"round {round_number} has other exclusions than before")
            case Admission.STALE_BASE if self._is_about_to_reopen(header):
                raise UnavailableError(
                    f"round {round_number} is about to reopen on the same base",
                    retry_after_ms=self._stripe.settings.retry_interval_ms,
                )
        raise self._build_refusal(header, admission)

    def _is_about_to_reopen(self, header: Header) -> bool:
        state, slot = self._ledger.state, header.slot
        head_digest = state.build_checkpoint(state.head_commit).compute_weights_digest()
        # At a learning rate of 0, the rounds after the next one have that base too.
        return slot.round_number > state.head_round and slot.base_digest == head_digest

    def _build_refusal(self, header: Header, admission: Admission) -> RequestError:
        error_type, reason = _REFUSALS[admission]
        return error_type(
            f"the slot of host_index={header.slot.host_index} in round {header.slot.round_number} "
            f"does not take the update of executor_index={header.executor_index}: {reason}",
            position=self._ledger.state.position,
            assignment=None if error_type is InvalidRequestError else self._ledger.get_assignment(),
        )
