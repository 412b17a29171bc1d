"""Participants that send conflicting, replayed or misattributed messages."""

from functools import partial
from typing import Literal

from msgspec import structs

from roundledger.client.calls.groups import GroupTransport
from roundledger.client.calls.reader import Reader
from roundledger.harness.behaviors.base import (
    BehaviorContext,
    FakeCreated,
    ForgerySender,
    RoundRangeBehavior,
    TransportWrapper,
)
from roundledger.harness.behaviors.published import fetch_uploads, retry_until_found, wait_for_round
from roundledger.ledger.state import LedgerState
from roundledger.protocol.api.stripes import UPLOAD_STRIPE, StripeUpload
from roundledger.protocol.contributions import SignedHeader, Slot
from roundledger.protocol.digests import hash_bytes
from roundledger.protocol.encoding import Unsigned
from roundledger.protocol.identifiers import (
    ParticipantField,
    ParticipantIndex,
)
from roundledger.protocol.signatures import Signed


class _UploadForger(TransportWrapper):
    """Passes the first upload of each slot to a behaviour."""

    def __init__(self, context: BehaviorContext, behavior: "_UploadBehavior") -> None:
        super().__init__(context)
        self.sender = ForgerySender(context)
        # By round number.
        self.uploads: dict[int, StripeUpload] = {}
        self._behavior = behavior
        self._last_slot: Slot | None = None

    async def intercept_request(self, node_name: str, request: object) -> None:
        if (
            isinstance(request, StripeUpload)
            and (slot := request.header.body.slot) != self._last_slot
        ):
            self._last_slot = slot
            if self._behavior.includes_round(slot.round_number):
                self.uploads[slot.round_number] = request
                await self._behavior.precede_upload(self, request, node_name)

    async def send_upload(
        self, description: str, upload: StripeUpload, header: SignedHeader, avoided_name: str = ""
    ) -> None:
        session, manifest = self.sender.session, self.context.run.manifest
        group = GroupTransport(session, manifest, [upload.proof.leaf_index])
        node_names = [name for name in group.names if name != avoided_name] or group.names
        request = structs.replace(upload, header=header, wait_ms=0)
        await self.sender.send_request(description, UPLOAD_STRIPE, request, node_names, group)

    async def send_conflict(self, upload: StripeUpload, avoided_name: str = "") -> None:
        commitment = hash_bytes("false-commitment", upload.header.body.trace_commitment)
        fake = structs.replace(upload.header.body, trace_commitment=commitment)
        self.context.emit_event(FakeCreated(fake))
        signed = self.context.sign_statement(fake, upload.header.exclusions_digest)
        await self.send_upload("conflict", upload, signed, avoided_name)


class _UploadBehavior(RoundRangeBehavior, frozen=True):
    def install_wrappers(self, context: BehaviorContext) -> None:
        forger = _UploadForger(context, self)
        self.install_jobs(context, forger)
        context.transport = forger

    def install_jobs(self, context: BehaviorContext, forger: _UploadForger) -> None:
        """Add what acts later than the honest upload."""

    async def precede_upload(
        self, forger: _UploadForger, upload: StripeUpload, node_name: str
    ) -> None:
        """Act before the honest `upload` goes to `node_name`."""


class Equivocate(_UploadBehavior, frozen=True, tag="equivocate"):
    """Signs a second header with a false commitment, and sends it while the round is in `phase`."""

    phase: Literal["open", "committed", "final"] = "open"

    def install_jobs(self, context: BehaviorContext, forger: _UploadForger) -> None:
        if (phase := self.phase) == "open":
            return
        observer = context.follow_ledger()

        async def send_conflicts() -> None:
            for round_number in self.iterate_rounds():
                await wait_for_round(observer, round_number, phase)
                if upload := forger.uploads.get(round_number):
                    await forger.send_conflict(upload)

        context.jobs.append(send_conflicts)

    async def precede_upload(
        self, forger: _UploadForger, upload: StripeUpload, node_name: str
    ) -> None:
        if self.phase == "open":
            await forger.send_conflict(upload, avoided_name=node_name)


class ForceRollback(_UploadBehavior, frozen=True, tag="force_rollback"):
    """Equivocates as soon as an audit of `partner_index` is drawn, to have that work abandoned."""

    partner_index: Unsigned

    def install_jobs(self, context: BehaviorContext, forger: _UploadForger) -> None:
        observer = context.follow_ledger()

        def is_partner_audited(state: LedgerState) -> bool:
            return bool(forger.uploads) and any(
                audit.signed_header.body.executor_index == self.partner_index
                and self.includes_round(audit.round_number)
                for audit in state.audits.iterate_audits()
            )

        async def send_conflict() -> None:
            await observer.wait_for_state(is_partner_audited)
            await forger.send_conflict(forger.uploads[min(forger.uploads)])

        context.jobs.append(send_conflict)


class SignOtherSlot(_UploadBehavior, frozen=True, tag="sign_other_slot"):
    """Also submits its update for the slot of `host_index`, under either executor index."""

    host_index: ParticipantField = ParticipantIndex(0)

    async def precede_upload(
        self, forger: _UploadForger, upload: StripeUpload, node_name: str
    ) -> None:
        own_header = upload.header.body
        slot = structs.replace(own_header.slot, host_index=self.host_index)
        for description, index in (
            ("other_slot", own_header.executor_index),
            ("other_executor", self.host_index),
        ):
            header = structs.replace(own_header, slot=slot, executor_index=index)
            signed = forger.context.sign_statement(header, upload.header.exclusions_digest)
            await forger.send_upload(description, upload, signed)


class ReplayUploads(_UploadBehavior, frozen=True, tag="replay_uploads"):
    """Sends another host's upload of the previous round again, as it is and retargeted.

    It also sends a conflicting header that it signed for another run.
    """

    async def precede_upload(
        self, forger: _UploadForger, upload: StripeUpload, node_name: str
    ) -> None:
        context, own_header = forger.context, upload.header.body
        slot = own_header.slot
        other_run_id = hash_bytes("other-run", context.run.run_id)
        conflict = structs.replace(own_header, trace_commitment=other_run_id)
        await forger.send_upload(
            "other_run", upload, context.signing_key.sign(other_run_id, conflict)
        )
        if slot.round_number == 1:
            return

        def rank_host(host_index: ParticipantIndex) -> float:
            return (host_index == slot.host_index) + context.random.random()

        reader, manifest = Reader(forger.sender.session), context.run.manifest
        replayed, *_ = await retry_until_found(
            partial(fetch_uploads, reader, manifest, slot.round_number - 1, rank_host)
        )
        old_slot, signature = replayed.header.body.slot, replayed.header.signature
        for description, round_number, base_digest in (
            ("unchanged", old_slot.round_number, old_slot.base_digest),
            ("other_base", old_slot.round_number, slot.base_digest),
            ("other_round", slot.round_number, slot.base_digest),
        ):
            new_slot = Slot(round_number, base_digest, old_slot.host_index)
            header = structs.replace(replayed.header.body, slot=new_slot)
            await forger.send_upload(description, replayed, Signed(header, signature))
