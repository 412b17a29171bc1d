"""What `roundledger verify` establishes about a file, and what it leaves unchecked."""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from pathlib import Path

from roundledger.client.calls.session import Session
from roundledger.dispute.proofs import verify_equivocation_proof, verify_fraud_proof
from roundledger.protocol.certificates import (
    AncestorStatus,
    ConvictionNotice,
    CreditNotice,
    LedgerNotice,
)
from roundledger.protocol.contributions import Slot
from roundledger.protocol.cosignatures import verify_cosignatures
from roundledger.protocol.enrollment import Enrollment, verify_enrollment
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.manifest import Run, verify_manifest
from roundledger.protocol.replies import (
    NotFoundError,
    RequestError,
    UnavailableError,
    WrongNodeError,
)
from roundledger.protocol.signatures import PublicKey, verify_signature
from roundledger.verify.checkpoints.checkpoint_directory import (
    MODEL_CARD_NAME,
    verify_companion_files,
)
from roundledger.verify.checkpoints.checkpoint_files import is_checkpoint_path, load_checkpoint
from roundledger.verify.downloads import (
    fetch_conviction_notice,
    fetch_credit_evidence,
    fetch_ledger_notice,
    refresh_certificate,
)
from roundledger.verify.evidence import proof_files
from roundledger.verify.evidence.absence import verify_absence
from roundledger.verify.evidence.ancestry import Ancestry
from roundledger.verify.evidence.certificates import (
    VerifiedCertificate,
    verify_certificate,
    verify_inclusion_proof,
)
from roundledger.verify.evidence.closings import SignedClosing, add_closing, fetch_closings
from roundledger.verify.evidence.forks import ForkEvidence, describe_fork
from roundledger.verify.evidence.successors import fetch_logged_statuses
from roundledger.verify.programs import load_verified_program
from roundledger.verify.reporting import label_errors

CHECK_DESCRIPTIONS = {
    "manifest": "the owner's key signed the manifest",
    "cosignatures": "a majority of the replicas certified the round as final",
    "weights": "the tensors match the certified digests",
    "credit": "a majority of the replicas signed the participant's key and credit",
    "companion_files": "the directory's other files, such as config.json, the tokenizer and the "
    "model card, agree with the weights file (verify the directory)",
    "additions": "eval_results.json, or the text below the model card's last line",
    "model_card": "the model card, which the directory lacks",
    "inclusion": "the header is in the certified contribution set",
    "absence": "the adjacent headers of the certified contribution set exclude the host",
    "enrollment": "the signer's key redeemed an invite that the owner signed",
    "signatures": "that key signed the statements in the file",
    "operation": "executing the operation contradicts the signer's claims",
    "conflict": "the two headers are different results for one slot",
    "conviction": "the ledger convicted the signer, and had enrolled that key for the participant",
    "fork": "a majority of the replicas signed both statements, and they contradict each other",
    "witnesses": "most of the witnesses cosigned the checkpoint (--witness, --owner-witnesses)",
    "newer_advisories": "advisories logged after the file was written (with --url, or --closing "
    "of a retired run)",
    "replica_keys": "the owner had not replaced the keys of the replicas that signed",
    "ledger": "the current ledger contains the certified one (with --url)",
    "latest_round": "no later round is final",
    "ancestors": "the advisories and audits of the runs that this one continues (--ancestor-url)",
    "derivation": "the checkpoint follows from the signed updates (replay an export)",
    "contributions": "every contribution is correct (replay an export with --reexecute)",
}
_ONLINE_CHECKS = ("newer_advisories", "replica_keys", "ledger")


class FalseAccusationError(VerificationError):
    """The replicas signed that the accused participant has another key."""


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
    ancestry: Ancestry = field(default_factory=Ancestry)
    # An offence whose signer the current replicas can confirm. A proof of release 0.1.0 does not
    # show whose key committed it, and replaced keys may have signed the notice of a later one.
    unattributed: proof_files.FraudEvidence | proof_files.EquivocationEvidence | None = None

    @property
    def has_advisory(self) -> bool:
        return (
            bool(self.certificate and self.certificate.has_advisory) or self.ancestry.has_advisory
        )

    def add_check(self, name: str) -> "Findings":
        not_run = tuple(item for item in self.checks_not_run if item != name)
        checks_run = tuple(dict.fromkeys((*self.checks_run, name)))
        return replace(self, checks_run=checks_run, checks_not_run=not_run)

    def add_closings(self, closings: Sequence[SignedClosing]) -> "Findings":
        """Include the statements of the run itself. Only a retired run's lists every advisory."""
        if self.certificate is None:
            return self
        certificate = add_closing(self.certificate, closings)
        if not certificate.closing:
            return self
        ancestry = self.ancestry.add_logged(certificate.list_logged_ancestors())
        findings = self.add_check("newer_advisories") if certificate.is_retired else self
        return replace(findings, certificate=certificate, ancestry=ancestry)

    def add_ancestry(self, ancestry: Ancestry) -> "Findings":
        is_checked = ancestry.list_statuses() and not ancestry.unchecked
        return replace(self.add_check("ancestors") if is_checked else self, ancestry=ancestry)


async def refresh_findings(session: Session, findings: Findings) -> Findings:
    """Add what only the replicas can say. Raise `RequestError` unless a majority signs it."""
    if findings.certificate:
        current = await refresh_certificate(session, findings.certificate)
        for name in _ONLINE_CHECKS:
            findings = findings.add_check(name)
        ancestry = findings.ancestry.add_logged(current.finalization.ancestors)
        return replace(findings, certificate=current, ancestry=ancestry)
    if offence := findings.unattributed:
        return await _confirm_signer(session, findings.run, offence)
    return findings


async def _confirm_signer(
    session: Session,
    run: Run,
    offence: proof_files.FraudEvidence | proof_files.EquivocationEvidence,
) -> Findings:
    """These notices have no nonce, so only what never changes counts: a key, and a conviction."""
    index, current = offence.signer_index, await fetch_ledger_notice(session, run)
    try:
        notice = await fetch_conviction_notice(session, index)
    except NotFoundError:
        credit = await fetch_credit_evidence(session, run, index)
        _verify_credit(credit, run)
        _check_current_keys(credit.notice.body, current)
        _check_enrolled_key(offence, index, credit.notice.body.public_key)
        raise UnavailableError(
            f"the server shows no conviction of participant {index}, whose key signed that, but "
            "its answer can be old"
        ) from None
    _check_current_keys(notice.body, current)
    evidence = proof_files.ConvictionEvidence(offence, notice)
    return verify_evidence(evidence, run.manifest.owner_key).add_check("replica_keys")


def _check_current_keys(notice: CreditNotice | ConvictionNotice, current: LedgerNotice) -> None:
    if notice.key_replacements[: len(current.key_replacements)] != current.key_replacements:
        raise UnavailableError(
            f"replica keys that the owner has replaced signed the {notice.DOMAIN}"
        )


async def fetch_current_credit(
    session: Session, run: Run, participant_index: ParticipantIndex
) -> proof_files.CreditEvidence:
    """Raise `UnavailableError` unless it has every conviction logged before this call."""
    current = await fetch_ledger_notice(session, run, participant_index=participant_index)
    evidence = await fetch_credit_evidence(session, run, participant_index)
    _check_current_keys(notice := evidence.notice.body, current)
    if notice.final_round < current.final_round:
        raise UnavailableError(
            f"the server sent the credit as of round {notice.final_round}, but round "
            f"{current.final_round} is final; try another URL, or pass --skip-freshness"
        )
    # A notice that counts a later round is younger than the nonce.
    if notice != current.credit and notice.final_round <= (current.credit or current).final_round:
        raise UnavailableError(
            f"the replicas did not confirm that the credit of participant {participant_index} is "
            "current; retry, try another URL, or pass --skip-freshness"
        )
    return evidence


def _check_enrolled_key(
    offence: proof_files.FraudEvidence | proof_files.EquivocationEvidence,
    participant_index: ParticipantIndex,
    public_key: PublicKey,
) -> None:
    index, accused_key = offence.signer_index, offence.enrollment.public_key
    if (participant_index, public_key) != (index, accused_key):
        raise FalseAccusationError(
            f"the ledger did not enroll key {accused_key.hex()} for participant {index}"
        )


async def refresh_from_successor(session: Session, successor: Run, findings: Findings) -> Findings:
    """After a restore, the run's URL serves its successor, which has the closing statement."""
    findings = findings.add_closings(closings := await fetch_closings(session))
    if not (findings.certificate and findings.certificate.closing):
        raise WrongNodeError(
            "the server has another run, and no closing statement of run "
            f"{findings.run.run_id.hex()}"
        )
    certificate, ancestry = findings.certificate, findings.ancestry
    statuses: tuple[AncestorStatus, ...] = ()
    with suppress(RequestError):  # The statement's advisories hold without an answer.
        statuses = await fetch_logged_statuses(session, successor, certificate)
    if statuses:
        findings = findings.add_check("newer_advisories")
        certificate = replace(certificate, logged_status=statuses[0])
    ancestry = ancestry.add_logged(statuses[1:]).add_closings(findings.run.manifest, closings)
    return replace(findings, certificate=certificate, ancestry=ancestry)


def verify_file(path: Path, owner_key: PublicKey) -> Findings:
    """Verify a proof file, a checkpoint file or the directory of a fetched checkpoint."""
    if is_checkpoint_path(path):
        return _verify_checkpoint(path, owner_key)
    with label_errors(path):
        return verify_evidence(proof_files.read_proof_file(path), owner_key)


def _verify_checkpoint(path: Path, owner_key: PublicKey) -> Findings:
    loaded = load_checkpoint(path, owner_key)
    findings = _describe_certificate(loaded.get_certificate()).add_check("weights")
    if path.is_dir():
        not_run = ["additions"] if verify_companion_files(path, loaded) else []
        not_run += [] if (path / MODEL_CARD_NAME).exists() else ["model_card"]
        findings = findings.add_check("companion_files")
    else:
        not_run = ["companion_files"]
    findings = replace(findings, checks_not_run=(*not_run, *findings.checks_not_run))
    findings = replace(findings, kind="checkpoint", ancestry=loaded.ancestry)
    return findings.add_closings(loaded.get_certificate().closings)


def verify_evidence(evidence: proof_files.Evidence, owner_key: PublicKey) -> Findings:
    match evidence:
        case proof_files.CertificateEvidence(certificate):
            return _describe_certificate(verify_certificate(certificate, owner_key))
        case proof_files.InclusionEvidence(enrollment):
            if enrollment.invite.body.fixed_index is None:
                raise VerificationError("the proof does not show that the ledger enrolled its key")
            return _verify_inclusion(evidence, owner_key)
        case proof_files.AttributedInclusion():
            return _verify_attributed_inclusion(evidence, owner_key)
        case proof_files.AbsenceEvidence():
            findings = _describe_certificate(verify_absence(evidence, owner_key))
            round_number = evidence.certificate.finalization.round_number
            statement = f"Final round {round_number} holds no slot of host {evidence.host_index}."
            return replace(findings.add_check("absence"), kind="absence", statement=statement)
        case proof_files.CreditEvidence():
            return _verify_credit(evidence, verify_manifest(evidence.manifest, owner_key))
        case ForkEvidence():
            run = verify_manifest(evidence.manifest, owner_key)
            statement = describe_fork(evidence, run)
            return Findings("fork", run, statement, ("manifest", "fork"), ("replica_keys",))
        case proof_files.ConvictionEvidence():
            return _verify_conviction(evidence, owner_key)
        case proof_files.FraudEvidence() | proof_files.EquivocationEvidence():
            if evidence.manifest.body.format_version > 1:
                raise VerificationError("the proof does not show that the ledger enrolled its key")
            findings = _verify_offence(evidence, owner_key, "A signer")
            statement = (
                f"{findings.statement} This file accuses no participant, because anyone who holds "
                "a used invite can write one like it; add --url to learn whose key it is."
            )
            return replace(findings, statement=statement, unattributed=evidence)


def _verify_credit(evidence: proof_files.CreditEvidence, run: Run) -> Findings:
    notice = verify_cosignatures(run, evidence.notice, evidence.notice.body.key_replacements)
    statement = (
        f"Participant {notice.participant_index} (key {notice.public_key.hex()}) has credit for "
        f"{notice.credited_round_count} of the first {notice.final_round} rounds"
        f"{', and is convicted' if notice.is_convicted else ''}."
    )
    return Findings(
        "credit", run, statement, ("manifest", "credit"), ("replica_keys", "contributions")
    )


def _verify_conviction(evidence: proof_files.ConvictionEvidence, owner_key: PublicKey) -> Findings:
    index, notice = evidence.offence.signer_index, evidence.notice.body
    findings = _verify_offence(evidence.offence, owner_key, f"Participant {index}")
    verify_cosignatures(findings.run, evidence.notice, notice.key_replacements)
    _check_enrolled_key(evidence.offence, notice.conviction.participant_index, notice.public_key)
    findings = findings.add_check("conviction")
    not_run = (*findings.checks_not_run, "replica_keys")
    return replace(findings, checks_not_run=not_run, unattributed=evidence.offence)


def _verify_offence(
    evidence: proof_files.FraudEvidence | proof_files.EquivocationEvidence,
    owner_key: PublicKey,
    signer_name: str,
) -> Findings:
    run = verify_manifest(evidence.manifest, owner_key)
    if isinstance(evidence, proof_files.FraudEvidence):
        return _verify_fraud(evidence, run, signer_name)
    return _verify_equivocation(evidence, run, signer_name)


def _verify_signer(
    run: Run, enrollment: Enrollment, participant_index: ParticipantIndex
) -> PublicKey:
    """If the invite names no index, the caller needs a notice of the replicas too."""
    enrolled_index = verify_enrollment(run, enrollment).fixed_index
    if enrolled_index not in (None, participant_index):
        raise VerificationError(
            f"the enrollment is for participant {enrolled_index}, expected {participant_index}"
        )
    return enrollment.public_key


def _describe_slot(slot: Slot) -> str:
    return f"the slot of host {slot.host_index} in round {slot.round_number}"


def _describe_certificate(certificate: VerifiedCertificate) -> Findings:
    finalization, parent = certificate.finalization, certificate.run.manifest.parent
    online_checks = [*_ONLINE_CHECKS, "ancestors"] if parent else [*_ONLINE_CHECKS]
    if certificate.run.manifest.extensions.witnesses:
        online_checks.append("witnesses")
    return Findings(
        "certificate",
        certificate.run,
        f"Checkpoint {finalization.checkpoint.compute_digest().hex()} is final in round "
        f"{finalization.round_number}.",
        checks_run=("manifest", "cosignatures"),
        checks_not_run=(*online_checks, "derivation", "contributions"),
        ancestry=Ancestry(unchecked=parent).add_logged(finalization.ancestors),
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


def _verify_attributed_inclusion(
    evidence: proof_files.AttributedInclusion, owner_key: PublicKey
) -> Findings:
    findings = _verify_inclusion(inclusion := evidence.inclusion, owner_key)
    index, public_key = inclusion.proof.header.body.executor_index, inclusion.enrollment.public_key
    notice = verify_cosignatures(
        findings.run, evidence.notice, evidence.notice.body.key_replacements
    )
    if (notice.participant_index, notice.public_key) != (index, public_key):
        raise VerificationError(
            f"the ledger did not enroll key {public_key.hex()} for participant {index}"
        )
    return findings


def _verify_fraud(evidence: proof_files.FraudEvidence, run: Run, signer_name: str) -> Findings:
    proof = evidence.proof
    public_key = _verify_signer(run, evidence.enrollment, proof.party_index)
    training = evidence.training if isinstance(evidence, proof_files.AmendedFraudEvidence) else ()
    verify_fraud_proof(run.run_id, load_verified_program(run.manifest), proof, public_key, training)
    return Findings(
        "fraud",
        run,
        f"{signer_name} (key {public_key.hex()}) signed a false result of "
        f"operation {proof.operation_name} for {_describe_slot(proof.claim.body.slot)}.",
        checks_run=("manifest", "enrollment", "signatures", "operation"),
        checks_not_run=("conviction",),
    )


def _verify_equivocation(
    evidence: proof_files.EquivocationEvidence, run: Run, signer_name: str
) -> Findings:
    header = evidence.proof.first.body
    public_key = _verify_signer(run, evidence.enrollment, header.executor_index)
    verify_equivocation_proof(run.run_id, evidence.proof, public_key)
    return Findings(
        "equivocation",
        run,
        f"{signer_name} (key {public_key.hex()}) signed two different "
        f"headers for {_describe_slot(header.slot)}.",
        checks_run=("manifest", "enrollment", "signatures", "conflict"),
        checks_not_run=("conviction",),
    )
