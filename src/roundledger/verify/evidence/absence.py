"""Proofs that a final round holds no contribution for a host."""

from bisect import bisect_left

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.protocol.contributions import build_contribution_tree, hash_header
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.manifest import Run
from roundledger.protocol.merkle import verify_merkle_proof
from roundledger.protocol.signatures import PublicKey
from roundledger.verify.downloads import fetch_verified_certificate
from roundledger.verify.evidence.certificates import VerifiedCertificate, verify_certificate
from roundledger.verify.evidence.proof_files import AbsenceEvidence, Neighbor


async def fetch_absence_evidence(
    session: Session, run: Run, round_number: int, host_index: ParticipantIndex
) -> AbsenceEvidence:
    certificate = (await fetch_verified_certificate(session, run, round_number)).certificate
    headers = [item.body for item in (await Reader(session).fetch_round(round_number)).headers]
    tree = build_contribution_tree(run.run_id, headers)
    offset = bisect_left(headers, host_index, key=lambda header: header.slot.host_index)
    lower, higher = (
        Neighbor(headers[index], tree.build_proof(index)) if 0 <= index < len(headers) else None
        for index in (offset - 1, offset)
    )
    return AbsenceEvidence(certificate, host_index, lower, higher)


def verify_absence(evidence: AbsenceEvidence, owner_key: PublicKey) -> VerifiedCertificate:
    verified, lower, higher = (
        verify_certificate(evidence.certificate, owner_key),
        evidence.lower,
        evidence.higher,
    )
    finalization, host_index = verified.finalization, evidence.host_index
    for neighbor in filter(None, (lower, higher)):
        digest = hash_header(verified.run.run_id, neighbor.header)
        verify_merkle_proof(finalization.contribution_root, digest, neighbor.merkle_proof)
    lower_count = lower.merkle_proof.leaf_index + 1 if lower else 0
    if lower_count != (
        higher.merkle_proof.leaf_index if higher else finalization.contribution_count
    ):
        raise VerificationError("the proof's neighbors are not adjacent in the contribution tree")
    if (lower and lower.header.slot.host_index >= host_index) or (
        higher and higher.header.slot.host_index <= host_index
    ):
        raise VerificationError(
            f"host {host_index} is not shown to be absent from round {finalization.round_number}"
        )
    return verified
