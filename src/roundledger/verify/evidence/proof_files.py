"""Self-contained proof files. Each carries the manifest and the enrollment that it relies on."""

from pathlib import Path

from roundledger.protocol.amendments import Training
from roundledger.protocol.certificates import (
    Certificate,
    ConvictionNotice,
    Cosigned,
    CreditNotice,
    InclusionProof,
)
from roundledger.protocol.certificates import CertificateEvidence as CertificateEvidence
from roundledger.protocol.contributions import Header
from roundledger.protocol.encoding import Record
from roundledger.protocol.enrollment import Enrollment
from roundledger.protocol.evidence import EquivocationProof, FraudProof
from roundledger.protocol.identifiers import (
    ParticipantField,
    ParticipantIndex,
)
from roundledger.protocol.manifest import SignedManifest
from roundledger.protocol.merkle import MerkleProof
from roundledger.storage.local_files import read_record_file, write_record_file
from roundledger.verify.evidence.forks import ForkEvidence

CERTIFICATE_NAME = "certificate.proof"


class InclusionEvidence(Record, frozen=True, tag="inclusion"):
    # That of the header's executor.
    enrollment: Enrollment
    proof: InclusionProof


class AttributedInclusion(Record, frozen=True, tag="attributed_inclusion"):
    """For an invite that names no index, only the notice shows whose key signed the header."""

    inclusion: InclusionEvidence
    notice: Cosigned[CreditNotice]


class Neighbor(Record, frozen=True):
    header: Header
    merkle_proof: MerkleProof


class AbsenceEvidence(Record, frozen=True, tag="absence"):
    """The contribution tree is sorted by host, so two adjacent leaves exclude the hosts between."""

    certificate: Certificate
    host_index: ParticipantField
    # None: the round has no lower host, or no higher one.
    lower: Neighbor | None
    higher: Neighbor | None


class CreditEvidence(Record, frozen=True, tag="credit"):
    manifest: SignedManifest
    notice: Cosigned[CreditNotice]


class FraudEvidence(Record, frozen=True, tag="fraud"):
    manifest: SignedManifest
    enrollment: Enrollment
    proof: FraudProof

    @property
    def signer_index(self) -> ParticipantIndex:
        return self.proof.party_index


class AmendedFraudEvidence(FraudEvidence, frozen=True, tag="amended_fraud"):
    # The claim's signature names it.
    training: Training


class EquivocationEvidence(Record, frozen=True, tag="equivocation"):
    manifest: SignedManifest
    enrollment: Enrollment
    proof: EquivocationProof

    @property
    def signer_index(self) -> ParticipantIndex:
        return self.proof.first.body.executor_index


class ConvictionEvidence(Record, frozen=True, tag="conviction"):
    """An offence proves what a key did. The notice proves whose key it is."""

    offence: FraudEvidence | AmendedFraudEvidence | EquivocationEvidence
    notice: Cosigned[ConvictionNotice]


Evidence = (
    CertificateEvidence
    | InclusionEvidence
    | AttributedInclusion
    | FraudEvidence
    | AmendedFraudEvidence
    | EquivocationEvidence
    | ConvictionEvidence
    | AbsenceEvidence
    | CreditEvidence
    | ForkEvidence
)


class ProofFile(Record, frozen=True):
    evidence: Evidence


def write_proof_file(path: Path, evidence: Evidence) -> None:
    write_record_file(path, "proof", ProofFile(evidence))


def read_proof_file(path: Path) -> Evidence:
    """Return unverified evidence, for `findings.verify_evidence`."""
    return read_record_file(path, "proof", ProofFile).evidence
