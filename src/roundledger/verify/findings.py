"""What `roundledger verify` establishes about a file, and what it leaves unchecked."""

from dataclasses import dataclass, replace
from pathlib import Path

from roundledger.dispute.proofs import verify_equivocation_proof, verify_fraud_proof
from roundledger.protocol.contributions import Slot
from roundledger.protocol.enrollment import Enrollment, verify_enrollment
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import Run, verify_manifest
from roundledger.protocol.signatures import PublicKey, verify_signature
from roundledger.training.registry import load_program
from roundledger.verify import proof_files
from roundledger.verify.certificates import (
    VerifiedCertificate,
    verify_certificate,
    verify_inclusion_proof,
)
from roundledger.verify.checkpoint_files import is_checkpoint_path, load_checkpoint
from roundledger.verify.reporting import label_errors

CHECK_DESCRIPTIONS = {
    "manifest": "the owner's key signed the manifest",
    "cosignatures": "a majority of the replicas certified the round as final",
    "weights": "the tensors match the certified digests",
    "inclusion": "the header is in the certified contribution set",
    "enrollment": "the signer's key redeemed an invite that the owner signed",
    "signatures": "that key signed the statements in the file",
    "operation": "executing the operation contradicts the signer's claims",
    "conflict": "the two headers are different results for one slot",
    "conviction": "the ledger convicted the signer (replay an export)",
    "newer_advisories": "advisories logged after the file was written (with --url)",
    "derivation": "the checkpoint follows from the signed updates (replay an export)",
    "contributions": "every contribution is correct (replay an export with --reexecute)",
}


@dataclass(frozen=True)
class Findings:
    kind: str
    run: Run
    # The fact that the file proves, as one sentence.
    statement: str
    # Both hold keys of `CHECK_DESCRIPTIONS`.
    checks_run: tuple[str, ...]
    checks_not_run: tuple[str, ...]
    certificate: VerifiedCertificate | None = None

    def replace_certificate(self, current: VerifiedCertificate) -> "Findings":
        """Return the findings after `current` was obtained from a server."""
        return replace(
            self,
            checks_run=(*self.checks_run, "newer_advisories"),
            checks_not_run=tuple(
                name for name in self.checks_not_run if name != "newer_advisories"
            ),
            certificate=current,
        )


def verify_file(path: Path, owner_key: PublicKey) -> Findings:
    """Verify a proof file, a checkpoint file or the directory of a fetched checkpoint."""
    if is_checkpoint_path(path):
        findings = _describe_certificate(load_checkpoint(path, owner_key).get_certificate())
        return replace(findings, kind="checkpoint", checks_run=(*findings.checks_run, "weights"))
    with label_errors(path):
        return verify_evidence(proof_files.read_proof_file(path), owner_key)


def verify_evidence(evidence: proof_files.Evidence, owner_key: PublicKey) -> Findings:
    match evidence:
        case proof_files.CertificateEvidence(certificate):
            return _describe_certificate(verify_certificate(certificate, owner_key))
        case proof_files.InclusionEvidence():
            return _verify_inclusion(evidence, owner_key)
        case proof_files.FraudEvidence():
            return _verify_fraud(evidence, verify_manifest(evidence.manifest, owner_key))
        case proof_files.EquivocationEvidence():
            return _verify_equivocation(evidence, verify_manifest(evidence.manifest, owner_key))


def _verify_signer(run: Run, enrollment: Enrollment, participant_index: int) -> PublicKey:
    enrolled_index = verify_enrollment(run, enrollment).participant_index
    if enrolled_index != participant_index:
        raise VerificationError(
            f"the enrollment is for participant {enrolled_index}, expected {participant_index}"
        )
    return enrollment.public_key


def _describe_slot(slot: Slot) -> str:
    return f"the slot of host {slot.host_index} in round {slot.round_number}"


def _describe_certificate(certificate: VerifiedCertificate) -> Findings:
    finalization = certificate.finalization
    return Findings(
        "certificate",
        certificate.run,
        f"Checkpoint {finalization.checkpoint.compute_digest().hex()} is final in round "
        f"{finalization.round_number}.",
        checks_run=("manifest", "cosignatures"),
        checks_not_run=("newer_advisories", "derivation", "contributions"),
        certificate=certificate,
    )


def _verify_inclusion(evidence: proof_files.InclusionEvidence, owner_key: PublicKey) -> Findings:
    findings = _describe_certificate(verify_inclusion_proof(evidence.proof, owner_key))
    run, signed_header = findings.run, evidence.proof.header
    public_key = _verify_signer(run, evidence.enrollment, signed_header.body.executor_index)
    header = verify_signature(run.run_id, signed_header, public_key)
    return replace(
        findings,
        kind="inclusion",
        statement=f"Update {header.update_digest.hex()} by participant {header.executor_index} "
        f"fills {_describe_slot(header.slot)}, which is final.",
        checks_run=(*findings.checks_run, "inclusion", "enrollment", "signatures"),
    )


def _verify_fraud(evidence: proof_files.FraudEvidence, run: Run) -> Findings:
    proof = evidence.proof
    public_key = _verify_signer(run, evidence.enrollment, proof.party_index)
    verify_fraud_proof(run.run_id, load_program(run.manifest.recipe), proof, public_key)
    return Findings(
        "fraud",
        run,
        f"Participant {proof.party_index} (key {public_key.hex()}) signed a false result of "
        f"operation {proof.operation_name} for {_describe_slot(proof.claim.body.slot)}.",
        checks_run=("manifest", "enrollment", "signatures", "operation"),
        checks_not_run=("conviction",),
    )


def _verify_equivocation(evidence: proof_files.EquivocationEvidence, run: Run) -> Findings:
    header = evidence.proof.first.body
    public_key = _verify_signer(run, evidence.enrollment, header.executor_index)
    verify_equivocation_proof(run.run_id, evidence.proof, public_key)
    return Findings(
        "equivocation",
        run,
        f"Participant {header.executor_index} (key {public_key.hex()}) signed two different "
        f"headers for {_describe_slot(header.slot)}.",
        checks_run=("manifest", "enrollment", "signatures", "conflict"),
        checks_not_run=("conviction",),
    )
