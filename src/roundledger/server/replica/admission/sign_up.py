"""Answers the holders of sign-up links, and shows the owner their applications."""

import asyncio
from datetime import UTC, datetime

from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger.invites import check_invite, find_enrolled_index
from roundledger.ledger.state import RejectedCommandError
from roundledger.network.fair_share import FairShare
from roundledger.protocol.api import admission
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.participation import ENROLL, EnrollReply, EnrollRequest
from roundledger.protocol.applications import (
    Application,
    ReceiptProof,
    verify_application,
    verify_receipt,
)
from roundledger.protocol.encoding import MEBIBYTE, encode
from roundledger.protocol.enrollment import SignUpLink
from roundledger.protocol.manifest import Run
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.protocol.rpc import Service, caller_address
from roundledger.protocol.signatures import verify_signature
from roundledger.server.key_limits import KeyLimiter
from roundledger.server.replica.admission.queue import ApplicationQueue
from roundledger.server.replica.admission.receipts import ReceiptSigner
from roundledger.server.replica.admission.wall_clocks import WallClocks
from roundledger.server.replica.api.writes import WriteService
from roundledger.server.replica.state.applier import Applier

# With renewals and refusals. A new one costs three signatures. One address gets half of them.
APPLICATIONS_PER_SECOND = 400
# A sender that exceeds its share would otherwise repeat its request at once.
EXCESS_DELAY_MS = 8_000
# Each renewal is a new connection, so that applicants hold none of the participants' connections.
RENEWALS_PER_SECOND = 100
MIN_RENEWAL_DELAY_MS = 2_000
MAX_RENEWAL_DELAY_MS = 300_000
MAX_APPLICATION_BYTES = 4096
# It holds a manifest, which has a digest and a group for each stripe.
MAX_REAPPLICATION_BYTES = MEBIBYTE
QUEUE_PAGE_COUNT = 1000


def _build_expiry_error(link: SignUpLink) -> InvalidRequestError:
    expiry = datetime.fromtimestamp(link.expiry_seconds, UTC)
    return InvalidRequestError(f"{link.name} expired at {expiry:%Y-%m-%d %H:%M} UTC")


class SignUpService:
    def __init__(
        self,
        run: Run,
        applier: Applier,
        writes: WriteService,
        clocks: WallClocks,
        receipts: ReceiptSigner,
    ) -> None:
        self._clocks = clocks
        self._receipts = receipts
        self._run = run
        self._applier = applier
        self._state = applier.state
        self._writes = writes
        self._queue = ApplicationQueue(self._is_settled)
        self._limiter = KeyLimiter(lambda: self._state.position)
        self._rate_share = FairShare(APPLICATIONS_PER_SECOND)
        self._current_second = 0

    def bind_endpoints(self, service: Service) -> None:
        service.bind(ENROLL, self.enroll_key)
        service.bind(admission.APPLY, self.apply, max_request_bytes=MAX_APPLICATION_BYTES)
        service.bind(admission.REAPPLY, self.apply, max_request_bytes=MAX_REAPPLICATION_BYTES)
        service.bind(admission.LIST_APPLICATIONS, self.list_applications)
        service.bind(admission.LIST_LINKS, self.list_links)

    async def enroll_key(self, request: EnrollRequest) -> EnrollReply:
        """An enrolled key repeats this request at each start, also after its link's expiry."""
        invite = request.enrollment.invite.body
        if (
            (link := invite.link)
            and link.party
            and find_enrolled_index(self._state, invite) is None
            and await self._clocks.has_passed(link.expiry_seconds)
        ):
            await self._applier.synchronize()
            if find_enrolled_index(self._state, invite) is None:
                async with self._limiter.track_request(None):
                    raise _build_expiry_error(link)
        return await self._writes.enroll(request)

    async def apply(self, request: admission.ApplyRequest) -> admission.ApplyReply:
        await self._limit_rate()
        await self._writes.log_inherited_orders()
        await self._applier.prepare_read(Read())
        proof = request.proof if isinstance(request, admission.ReapplyRequest) else None
        return await self._judge_application(request.application, proof)

    async def list_applications(self, request: admission.QueueRead) -> admission.QueueReply:
        verify_signature(self._run.run_id, request.proof, self._run.manifest.owner_key)
        await self._applier.prepare_read(request)
        applications = self._queue.list_applications(request.after_id, QUEUE_PAGE_COUNT)
        return admission.QueueReply(self._state.position, tuple(applications))

    async def list_links(self, request: Read) -> admission.LinksReply:
        await self._applier.prepare_read(request)
        state = self._state
        links = (
            admission.LinkStatus(
                use.link, len(use.participant_indexes), link_id in state.revoked_invites
            )
            for link_id, use in state.registry.links.items()
        )
        return admission.LinksReply(state.position, tuple(links))

    async def _judge_application(
        self, application: Application, proof: ReceiptProof | None
    ) -> admission.ApplyReply:
        """It has no barrier: a replica that lags errs only until the next renewal."""
        state, queue, form = self._state, self._queue, application.form.body
        invite = form.build_invite(self._run.manifest.owner_key)
        invite_id, address = invite.invite_id, caller_address.get()
        assert invite_id
        # The only suspension comes first, so that the reply describes one state.
        is_known = proof or invite_id in queue or find_enrolled_index(state, invite) is not None
        link = form.link.body
        is_expired = not is_known and await self._clocks.has_passed(link.expiry_seconds)
        if (index := find_enrolled_index(state, invite)) is not None:
            queue.remove_application(invite_id)
            return admission.ApplyReply(state.position, state.participants[index].enroll_index)
        try:
            check_invite(state, invite, form.public_key)
        except RejectedCommandError as error:
            raise InvalidRequestError(str(error)) from error
        if not queue.renew_application(invite_id, encoded_application := encode(application)):
            if len(encoded_application) > MAX_APPLICATION_BYTES:
                raise InvalidRequestError(f"the application exceeds {MAX_APPLICATION_BYTES} bytes")
            if proof:
                verify_receipt(proof, invite_id, self._run.manifest.owner_key)
            elif is_expired:
                raise _build_expiry_error(link)
            queue.check_capacity(invite_id, link.link_id, address)
            verify_application(self._run, application)
            queue.add_application(invite_id, link.link_id, encoded_application, address)
        delay_ms = max(MIN_RENEWAL_DELAY_MS, 1000 * len(queue) // RENEWALS_PER_SECOND)
        delay_ms, receipt = (
            min(delay_ms, MAX_RENEWAL_DELAY_MS),
            self._receipts.sign_receipt(invite_id),
        )
        return admission.ApplyReply(state.position, None, delay_ms, receipt)

    async def _limit_rate(self) -> None:
        if (second := get_monotonic_ms() // 1000) != self._current_second:
            self._current_second = second
            self._rate_share.release_all()
        if not self._rate_share.try_acquire(caller_address.get()):
            await asyncio.sleep(EXCESS_DELAY_MS / 1000)
            raise UnavailableError("too many applications are arriving")

    def _is_settled(self, invite_id: bytes, link_id: bytes) -> bool:
        redeemed, revoked = self._state.invite_indexes, self._state.revoked_invites
        return invite_id in redeemed or invite_id in revoked or link_id in revoked
