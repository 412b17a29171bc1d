"""Certificates, cosigned on demand, and the inclusion proofs that rest on them."""

from collections.abc import Sequence

from msgspec.structs import replace

from roundledger.ledger.audits.pardons import find_conviction
from roundledger.ledger.certification import (
    build_credit_notice,
    build_finalization,
    list_key_replacements,
    subtract_voided,
)
from roundledger.protocol.api import reads
from roundledger.protocol.api.attestations import (
    GET_ATTESTATION,
    GET_CONVICTION,
    GET_CREDIT,
    AttestationRead,
    AttestationReply,
    ConvictionReply,
    CreditReply,
)
from roundledger.protocol.api.common import Read
from roundledger.protocol.certificates import (
    Attestation,
    Certificate,
    ConvictionNotice,
    Finalization,
    InclusionProof,
    Nonce,
)
from roundledger.protocol.identifiers import (
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.losses import RoundLoss
from roundledger.protocol.manifest import Run
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.protocol.rpc import Service
from roundledger.protocol.signatures import SigningKey
from roundledger.server.replica.api.cosigning import (
    COSIGN_ATTESTATION,
    COSIGN_CONVICTION,
    COSIGN_CREDIT,
    Cosigner,
)
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.peer_api import COSIGN_ROUND, CosignReply
from roundledger.server.replica.state.applier import Applier
from roundledger.server.replica.state.final_rounds import FinalRounds
from roundledger.server.replica.state.shared_cache import SharedCache
from roundledger.server.replica.state.voided_passes import VoidedPasses

CACHED_CERTIFICATE_COUNT = 256
# A reader verifies an inclusion proof, so a wrong cached value can only make it fail.
MAX_UNVERIFIED_PROOF_MS = 1_000


class CertificateService:
    def __init__(
        self,
        run: Run,
        keys: Sequence[SigningKey],
        cluster: Cluster,
        applier: Applier,
        final_rounds: FinalRounds,
        voided_passes: VoidedPasses,
    ) -> None:
        self._run = run
        self._cosigner = Cosigner(keys, cluster, applier.state)
        self._applier = applier
        self._state = applier.state
        self._voided_passes = voided_passes
        self._final_rounds = final_rounds
        self._certificates: SharedCache[Certificate] = SharedCache(CACHED_CERTIFICATE_COUNT)

    def bind_endpoints(self, service: Service) -> None:
        service.bind(reads.GET_CERTIFICATE, self.get_certificate)
        service.bind(reads.GET_INCLUSION_PROOF, self.get_inclusion_proof)
        service.bind(GET_ATTESTATION, self.get_attestation)
        service.bind(GET_CONVICTION, self.get_conviction)
        service.bind(GET_CREDIT, self.get_credit)
        service.bind(COSIGN_CREDIT, self.cosign_credit)
        service.bind(COSIGN_ROUND, self.cosign_round)
        service.bind(COSIGN_ATTESTATION, self.cosign_attestation)
        service.bind(COSIGN_CONVICTION, self.cosign_conviction)

    async def get_certificate(self, request: reads.CertificateRead) -> reads.CertificateReply:
        await self._prepare_counts(request)
        position, round_number = self._state.position, request.round_number
        certificate = await self._get_certificate(round_number or max(1, self._state.final_round))
        return reads.CertificateReply(position, certificate)

    async def get_inclusion_proof(self, request: reads.InclusionRead) -> reads.InclusionReply:
        await self._prepare_counts(request)
        position, round_number = self._state.position, request.round_number
        certificate = await self._get_certificate(round_number)
        loaded = await self._final_rounds.get_round(round_number, MAX_UNVERIFIED_PROOF_MS)
        leaf_index = loaded.find_leaf_index(request.host_index)
        if leaf_index is None:
            message = f"round {round_number} has no slot of host {request.host_index}"
            raise NotFoundError(message, position=position)
        merkle_proof = loaded.tree.build_proof(leaf_index)
        proof = InclusionProof(certificate, loaded.headers[leaf_index], merkle_proof)
        return reads.InclusionReply(position, proof)

    async def get_attestation(self, request: AttestationRead) -> AttestationReply:
        await self._applier.synchronize()
        await self._prepare_counts(request)
        position, round_number, nonce = self._state.position, request.round_number, request.nonce
        certificate = await self._get_certificate(round_number)
        attestation = await self._cosigner.collect_signatures(
            await self._derive_attestation(nonce, position.log_index, certificate.finalization),
            COSIGN_ATTESTATION,
            AttestationRead(round_number, nonce, min_log_index=position.log_index),
        )
        return AttestationReply(position, certificate, attestation)

    async def get_conviction(self, request: reads.ParticipantRead) -> ConvictionReply:
        await self._applier.synchronize()
        await self._applier.prepare_read(request)
        position, index = self._state.position, request.participant_index
        notice = await self._cosigner.collect_signatures(
            self._derive_notice(index),
            COSIGN_CONVICTION,
            reads.ParticipantRead(index, min_log_index=position.log_index),
        )
        return ConvictionReply(position, notice)

    async def get_credit(self, request: reads.ParticipantRead) -> CreditReply:
        if request.participant_index not in self._state.participants:
            await self._applier.synchronize()
        await self._applier.prepare_read(request)
        position, index = self._state.position, request.participant_index
        if index not in self._state.participants:
            raise NotFoundError(f"participant {index} is not enrolled")
        notice = await self._cosigner.collect_signatures(
            build_credit_notice(self._state, index),
            COSIGN_CREDIT,
            reads.ParticipantRead(index, min_log_index=position.log_index),
        )
        return CreditReply(position, notice)

    async def cosign_credit(self, request: reads.ParticipantRead) -> CosignReply:
        await self._applier.prepare_read(request)
        notice = build_credit_notice(self._state, request.participant_index)
        return self._cosigner.sign_statement(notice)

    async def cosign_round(self, request: reads.RoundRead) -> CosignReply:
        await self._applier.prepare_read(request)
        finalization = await self.derive_finalization(request.round_number, request.min_log_index)
        return self._cosigner.sign_statement(finalization)

    async def cosign_attestation(self, request: AttestationRead) -> CosignReply:
        """The caller has confirmed `min_log_index` as the commit index since it got the nonce."""
        await self._applier.prepare_read(request)
        finalization = await self.derive_finalization(request.round_number, request.min_log_index)
        attestation = await self._derive_attestation(
            request.nonce, request.min_log_index, finalization
        )
        return self._cosigner.sign_statement(attestation)

    async def cosign_conviction(self, request: reads.ParticipantRead) -> CosignReply:
        await self._applier.prepare_read(request)
        return self._cosigner.sign_statement(self._derive_notice(request.participant_index))

    async def _prepare_counts(self, request: Read) -> None:
        """Call before taking the position. A further conviction may arrive during a recount."""
        await self._applier.prepare_read(request)
        if not self._voided_passes.is_current():
            await self._voided_passes.wait_until_current()
            await self._applier.prepare_read(request)

    async def _derive_attestation(
        self, nonce: Nonce, log_index: int, finalization: Finalization
    ) -> Attestation:
        round_number = finalization.round_number
        micronats = (await self._final_rounds.get_round(round_number)).final_round.loss_micronats
        micronats = self._state.late_losses.get(round_number, micronats)
        loss = None if micronats is None else RoundLoss(round_number, micronats)
        return Attestation(nonce, log_index, finalization, loss, self._state.losses.best)

    def _derive_notice(self, participant_index: ParticipantIndex) -> ConvictionNotice:
        state = self._state
        conviction = state.convictions.get(participant_index) or find_conviction(
            state, participant_index, RoundNumber(0)
        )
        if conviction is None:
            raise NotFoundError(f"participant {participant_index} is not convicted")
        public_key = state.participants[participant_index].public_key
        return ConvictionNotice(public_key, conviction, list_key_replacements(state))

    def _check_final(self, round_number: int) -> None:
        if round_number > self._state.final_round:
            raise NotFoundError(f"round {round_number} is not final")

    async def derive_finalization(
        self, round_number: int, log_index: int | None = None
    ) -> Finalization:
        """Describe the state at `log_index` if only rechecks have followed, or else the present."""
        self._check_final(round_number)
        loaded = await self._final_rounds.get_round(round_number)
        await self._voided_passes.wait_until_current()
        state, final_round = self._state, loaded.final_round
        voided, link = self._voided_passes.count_voided(round_number, log_index or state.log_index)
        finalization = build_finalization(
            state, final_round, loaded.tree.root, loaded.unaudited_counts, {}
        )
        as_of = max(final_round.link, link, key=lambda item: item.log_index)
        return replace(subtract_voided(finalization, voided), as_of=as_of)

    async def _get_certificate(self, round_number: int) -> Certificate:
        """Return the certificate that describes the state at the time of the call."""
        self._check_final(round_number)
        state = self._state
        log_index, key = state.log_index, (round_number, state.certificate_link.log_index)
        certificate = await self._certificates.get_value(
            key, lambda: self._build_certificate(round_number, log_index)
        )
        if certificate.finalization.as_of.log_index > log_index:
            raise UnavailableError(f"the certificate of round {round_number} has just changed")
        return certificate

    async def _build_certificate(self, round_number: int, log_index: int) -> Certificate:
        finalization = await self.derive_finalization(round_number, log_index)
        request = reads.RoundRead(
            RoundNumber(round_number), min_log_index=finalization.as_of.log_index
        )
        cosigned = await self._cosigner.collect_signatures(finalization, COSIGN_ROUND, request)
        return Certificate(self._run.signed_manifest, finalization, cosigned.cosignatures)
