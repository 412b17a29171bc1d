"""Downloads certificates, and assembles the evidence of proof files from the ledger."""

import secrets
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from typing import TypeVar

from roundledger.client.calls.connection import DEFAULT_RETRY_TIMEOUT_MS
from roundledger.client.calls.reader import Reader, convert_integer
from roundledger.client.calls.session import Session
from roundledger.client.download.transfers import Download, Downloader
from roundledger.protocol import entries
from roundledger.protocol.amendments import select_training
from roundledger.protocol.api.attestations import (
    GET_ATTESTATION,
    GET_CONVICTION,
    GET_CREDIT,
    GET_LEDGER_NOTICE,
    AttestationRead,
    AttestationReply,
    LedgerNoticeRead,
    LedgerNoticeReply,
)
from roundledger.protocol.api.browsing import GET_EVIDENCE, EvidenceRead
from roundledger.protocol.api.reads import READ_ENTRIES, EntriesRead, ParticipantRead
from roundledger.protocol.api.stripes import GET_OPTIMIZER, ObjectRead
from roundledger.protocol.certificates import (
    NONCE_BYTES,
    Certificate,
    ConvictionNotice,
    Cosigned,
    LedgerNotice,
)
from roundledger.protocol.checkpoints import Checkpoint
from roundledger.protocol.cosignatures import verify_cosignatures
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Buffer, decode
from roundledger.protocol.enrollment import Enrollment
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.evidence import FraudProof
from roundledger.protocol.games import RecordGame
from roundledger.protocol.history import Conviction, Offence
from roundledger.protocol.identifiers import (
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.manifest import Run
from roundledger.protocol.replies import NotFoundError, RequestError, UnavailableError
from roundledger.protocol.rpc import Endpoint, ReplyT, RequestT
from roundledger.training.aggregation import count_optimizer_bytes
from roundledger.verify.evidence.certificates import (
    VerifiedCertificate,
    check_current_certificate,
    check_ledger_position,
    verify_attestation,
    verify_certificate,
    verify_handover,
)
from roundledger.verify.evidence.proof_files import (
    AmendedFraudEvidence,
    AttributedInclusion,
    ConvictionEvidence,
    CreditEvidence,
    EquivocationEvidence,
    FraudEvidence,
    InclusionEvidence,
)

T = TypeVar("T")


async def fetch_verified_certificate(
    session: Session, run: Run, round_number: int | None = None
) -> VerifiedCertificate:
    """Return the certificate of a final round of `run`, by default the latest."""
    certificate = await Reader(session).fetch_certificate(round_number)
    return verify_requested_certificate(certificate, run, round_number)


def verify_requested_certificate(
    certificate: Certificate, run: Run, round_number: int | None
) -> VerifiedCertificate:
    verified = verify_certificate(certificate, run.manifest.owner_key)
    if verified.run != run or round_number not in (None, verified.finalization.round_number):
        raise VerificationError(
            f"the server sent the certificate of round {verified.finalization.round_number} of "
            f"run {verified.run.run_id.hex()}, which was not requested"
        )
    return verified


async def fetch_current_certificate(
    session: Session, run: Run, round_number: int
) -> VerifiedCertificate:
    """Return a certificate that has every advisory logged before this call.

    Raise `UnavailableError` unless a majority of the replicas signs that.
    """
    nonce = secrets.token_bytes(NONCE_BYTES)

    def verify_reply(reply: AttestationReply) -> VerifiedCertificate:
        if reply.attestation.body.nonce != nonce:
            raise VerificationError("the server replayed the attestation of an earlier request")
        certificate = verify_requested_certificate(reply.certificate, run, round_number)
        return verify_attestation(certificate, reply.attestation)

    request = AttestationRead(RoundNumber(round_number), nonce)
    subject = "that the certificate is current"
    return await _fetch_signed(session, GET_ATTESTATION, request, verify_reply, subject)


async def fetch_ledger_notice(
    session: Session,
    run: Run,
    log_index: int | None = None,
    *,
    ancestor_id: Digest | None = None,
    participant_index: ParticipantIndex | None = None,
) -> LedgerNotice:
    """Describe the current ledger at `log_index`, by default at its end.

    Raise `UnavailableError` unless a majority of the replicas signs that.
    """
    nonce = secrets.token_bytes(NONCE_BYTES)
    request = LedgerNoticeRead(nonce, log_index, ancestor_id, participant_index)
    return (await fetch_cosigned_notice(session, run, request)).body


async def fetch_cosigned_notice(
    session: Session, run: Run, request: LedgerNoticeRead
) -> Cosigned[LedgerNotice]:
    def verify_reply(reply: LedgerNoticeReply) -> Cosigned[LedgerNotice]:
        notice = verify_cosignatures(run, reply.notice, reply.notice.body.key_replacements)
        expected = request.nonce, request.log_index, request.ancestor_id
        if (notice.nonce, notice.requested_index, notice.ancestor_id) != expected:
            raise VerificationError("the server sent the ledger notice of another request")
        return reply.notice

    subject = "the position of its ledger"
    return await _fetch_signed(session, GET_LEDGER_NOTICE, request, verify_reply, subject)


async def _fetch_signed(
    session: Session,
    endpoint: Endpoint[RequestT, ReplyT],
    request: RequestT,
    verify_reply: Callable[[ReplyT], T],
    subject: str,
) -> T:
    # The caller's session may retry without limit, and a mirror can never answer this request.
    timeout_ms = session.retry_timeout_ms or DEFAULT_RETRY_TIMEOUT_MS
    names = session.replica_names
    bounded = Session(session.transport, names, session.random, retry_timeout_ms=timeout_ms)
    bounded.on_retry = session.on_retry
    bounded.observe_position(session.position)
    try:
        reply = await bounded.call(names, endpoint, request, verify_reply=verify_reply)
    except RequestError as error:
        raise UnavailableError(f"no majority of replicas signed {subject}: {error}") from error
    finally:
        session.observe_position(bounded.position)
    return verify_reply(reply)


async def fetch_newest_certificate(
    session: Session, run: Run, round_number: int | None = None
) -> VerifiedCertificate:
    """Return the current certificate of a final round, by default the latest.

    A mirror may have only an old one. Then `list_unanswered_checks` of the result says so.
    """
    plain, notice, round_number = None, None, convert_integer(round_number)
    if round_number is None:
        try:
            notice = await fetch_ledger_notice(session, run)
            round_number = notice.final_round or 1
        except UnavailableError:
            plain = await fetch_verified_certificate(session, run)
            round_number = plain.finalization.round_number
    try:
        certificate = await fetch_current_certificate(session, run, round_number)
    except UnavailableError:
        certificate = plain or await fetch_verified_certificate(session, run, round_number)
    if certificate.attestation and not (notice or plain):
        with suppress(UnavailableError):
            notice = await fetch_ledger_notice(session, run)
    certificate = verify_handover(certificate, notice.handover if notice else None)
    return replace(certificate, may_be_superseded=plain is not None)


async def check_certified_ledger(session: Session, known: VerifiedCertificate) -> LedgerNotice:
    """Raise `ForkError` unless the current ledger contains the one that `known` describes."""
    notice = await fetch_ledger_notice(session, known.run, known.finalization.as_of.log_index)
    check_ledger_position(known.finalization, notice)
    return notice


async def refresh_certificate(session: Session, known: VerifiedCertificate) -> VerifiedCertificate:
    """Return the current certificate of the same checkpoint, with any advisory since `known`."""
    notice = await check_certified_ledger(session, known)
    current = await fetch_current_certificate(session, known.run, known.finalization.round_number)
    check_current_certificate(known.finalization, current.finalization)
    return replace(verify_handover(current, notice.handover), closings=known.closings)


async def fetch_inclusion_evidence(
    session: Session, round_number: int, host_index: ParticipantIndex
) -> InclusionEvidence | AttributedInclusion:
    reader = Reader(session)
    proof = await reader.fetch_inclusion_proof(round_number, host_index)
    slot = proof.header.body.slot
    if (slot.round_number, slot.host_index) != (round_number, host_index):
        raise VerificationError("the server sent the inclusion proof of another slot")
    enrollment = await fetch_enrollment(reader, proof.header.body.executor_index)
    evidence = InclusionEvidence(enrollment, proof)
    if enrollment.invite.body.fixed_index is not None:
        return evidence
    request = ParticipantRead(proof.header.body.executor_index)
    return AttributedInclusion(evidence, (await session.call_replica(GET_CREDIT, request)).notice)


async def fetch_credit_evidence(
    session: Session, run: Run, participant_index: ParticipantIndex
) -> CreditEvidence:
    notice = (await session.call_replica(GET_CREDIT, ParticipantRead(participant_index))).notice
    if notice.body.participant_index != participant_index:
        raise VerificationError("the server sent the credit of another participant")
    return CreditEvidence(run.signed_manifest, notice)


async def fetch_conviction_evidence(
    session: Session, run: Run, participant_index: ParticipantIndex
) -> ConvictionEvidence:
    """If the latest conviction has no short proof, as after a trial, prove an earlier offence."""
    notice, reader = await fetch_conviction_notice(session, participant_index), Reader(session)
    latest = notice.body.conviction
    convictions = latest, *(await reader.fetch_incidents()).list_all_convictions()
    provable = (
        item
        for item in convictions
        if item.participant_index == participant_index
        and (item.operation_name or item.offence is Offence.EQUIVOCATION)
    )
    for conviction in provable:
        with suppress(NotFoundError):  # A game can name an operation without a proof.
            return ConvictionEvidence(await _fetch_offence(reader, run, conviction), notice)
    return ConvictionEvidence(await _fetch_offence(reader, run, latest), notice)


async def fetch_conviction_notice(
    session: Session, participant_index: ParticipantIndex
) -> Cosigned[ConvictionNotice]:
    notice = (await session.call_replica(GET_CONVICTION, ParticipantRead(participant_index))).notice
    if notice.body.conviction.participant_index != participant_index:
        raise VerificationError("the server sent the conviction of another participant")
    return notice


async def _fetch_offence(
    reader: Reader, run: Run, conviction: Conviction
) -> FraudEvidence | EquivocationEvidence:
    participant_index = conviction.participant_index
    if conviction.offence is Offence.RELATED_RUN:
        raise NotFoundError(
            f"participant {participant_index} was convicted in an ancestor or a successor of this "
            "run, which has the proof"
        )
    enrollment = await fetch_enrollment(reader, participant_index)
    command, reason = await _fetch_command(reader, conviction.log_index), ""
    if isinstance(command, entries.RecordEquivocation):
        return EquivocationEvidence(run.signed_manifest, enrollment, command.proof)
    proofs = command.verdict.fraud_proofs if isinstance(command, entries.RecordVerdict) else ()
    if not proofs:
        proofs, reason = await _fetch_game_proofs(reader, conviction.log_index)
    for proof in proofs:
        if proof.party_index != participant_index:
            continue
        if not (claim := proof.claim).exclusions_digest:
            return FraudEvidence(run.signed_manifest, enrollment, proof)
        amendments = (await reader.fetch_takedowns()).training
        training = select_training(amendments, claim.body.slot.round_number)
        return AmendedFraudEvidence(run.signed_manifest, enrollment, proof, training)
    raise NotFoundError(
        f"participant {participant_index} was convicted ({conviction.offence}) by re-execution, "
        f"which has no short proof{reason}; `roundledger replay` of an export checks it"
    )


async def _fetch_game_proofs(
    reader: Reader, verdict_index: int
) -> tuple[tuple[FraudProof, ...], str]:
    """Return the proofs that followed a verdict, and a suffix that explains a missing one."""
    request = EvidenceRead(verdict_index, min_log_index=verdict_index)
    evidence = (await reader.session.call_replica(GET_EVIDENCE, request)).evidence
    if evidence.game_index is None:
        return (), " yet: the bisection continues, so try again later" * evidence.is_game_open
    command = await _fetch_command(reader, evidence.game_index)
    if not isinstance(command, RecordGame):
        raise VerificationError(f"ledger entry {evidence.game_index} is not the result of a game")
    return command.result.fraud_proofs, f": {command.result.summary.describe_outcome()}"


async def fetch_enrollment(reader: Reader, participant_index: ParticipantIndex) -> Enrollment:
    log_index = (await reader.fetch_participant(participant_index)).enroll_index
    command = await _fetch_command(reader, log_index)
    if not isinstance(command, entries.Enroll):
        raise VerificationError(f"ledger entry {log_index} is not an enrollment")
    return command.enrollment


async def _fetch_command(reader: Reader, log_index: int) -> entries.Command:
    request = EntriesRead(log_index, max_count=1, min_log_index=log_index)
    entry = b"".join((await reader.session.call_replica(READ_ENTRIES, request)).entries[:1])
    return decode(entry, entries.Entry).command


async def fetch_optimizer_state(
    downloader: Downloader, stripe_index: int, round_number: int, checkpoint: Checkpoint
) -> Buffer:
    recipe = downloader.manifest.recipe
    request = ObjectRead(
        stripe_index, RoundNumber(round_number), checkpoint.stripe_optimizers[stripe_index]
    )
    total_bytes = count_optimizer_bytes(recipe, len(recipe.get_stripe_range(stripe_index)))
    return await downloader.complete_download(Download(GET_OPTIMIZER, request, total_bytes))
