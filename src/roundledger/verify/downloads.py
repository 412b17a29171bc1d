"""Downloads certificates, and assembles the evidence of proof files from the ledger."""

from roundledger.client.reader import Reader
from roundledger.client.session import Session
from roundledger.protocol import entries
from roundledger.protocol.encoding import decode
from roundledger.protocol.enrollment import Enrollment
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import Run
from roundledger.protocol.replies import NotFoundError, Position
from roundledger.verify.certificates import VerifiedCertificate, verify_certificate
from roundledger.verify.proof_files import EquivocationEvidence, FraudEvidence, InclusionEvidence


async def fetch_verified_certificate(
    session: Session, run: Run, round_number: int | None = None
) -> VerifiedCertificate:
    """Return the certificate of a final round of `run`, by default the latest."""
    certificate = await Reader(session).fetch_certificate(round_number)
    verified = verify_certificate(certificate, run.manifest.owner_key)
    if verified.run != run or round_number not in (None, verified.finalization.round_number):
        raise VerificationError(
            f"the server sent the certificate of round {verified.finalization.round_number} of "
            f"run {verified.run.run_id.hex()}, which was not requested"
        )
    return verified


async def refresh_certificate(session: Session, known: VerifiedCertificate) -> VerifiedCertificate:
    """Return the current certificate of the same checkpoint, with any advisory since `known`."""
    old = known.finalization
    session.observe_position(Position(epoch=0, log_index=old.as_of.log_index))
    current = await fetch_verified_certificate(session, known.run, old.round_number)
    if current.finalization.checkpoint != old.checkpoint:
        raise VerificationError(
            f"the replicas certified two checkpoints of round {old.round_number}"
        )
    if current.finalization.as_of.log_index < old.as_of.log_index:
        raise VerificationError("the server's certificate is older than the one in the file")
    return current


async def fetch_inclusion_evidence(
    session: Session, round_number: int, host_index: int
) -> InclusionEvidence:
    reader = Reader(session)
    proof = await reader.fetch_inclusion_proof(round_number, host_index)
    enrollment = await _fetch_enrollment(reader, proof.header.body.executor_index)
    return InclusionEvidence(enrollment, proof)


async def fetch_conviction_evidence(
    session: Session, run: Run, participant_index: int
) -> FraudEvidence | EquivocationEvidence:
    reader = Reader(session)
    conviction = (await reader.fetch_participant(participant_index)).conviction
    if conviction is None:
        raise NotFoundError(f"participant {participant_index} is not convicted")
    enrollment = await _fetch_enrollment(reader, participant_index)
    match await _fetch_command(reader, conviction.log_index):
        case entries.RecordEquivocation(proof):
            return EquivocationEvidence(run.signed_manifest, enrollment, proof)
        case entries.RecordVerdict(verdict):
            for fraud_proof in verdict.fraud_proofs:
                if fraud_proof.party_index == participant_index:
                    return FraudEvidence(run.signed_manifest, enrollment, fraud_proof)
    raise NotFoundError(
        f"participant {participant_index} was convicted ({conviction.offence}) by re-execution, "
        "which has no short proof; `roundledger replay` of an export checks it"
    )


async def _fetch_enrollment(reader: Reader, participant_index: int) -> Enrollment:
    log_index = (await reader.fetch_participant(participant_index)).enroll_index
    command = await _fetch_command(reader, log_index)
    if not isinstance(command, entries.Enroll):
        raise VerificationError(f"ledger entry {log_index} is not an enrollment")
    return command.enrollment


async def _fetch_command(reader: Reader, log_index: int) -> entries.Command:
    [entry] = [entry async for entry in reader.follow_entries(log_index, log_index)]
    return decode(entry, entries.Entry).command
