"""Verification of certificates and inclusion proofs from the owner's public key alone."""

from dataclasses import dataclass, field, replace
from itertools import chain, zip_longest
from typing import cast

from msgspec import structs

from roundledger.protocol.certificates import (
    AncestorStatus,
    Attestation,
    Certificate,
    Cosigned,
    Finalization,
    InclusionProof,
    LedgerNotice,
)
from roundledger.protocol.closing import ClosingReason, ClosingStatement
from roundledger.protocol.contributions import hash_header
from roundledger.protocol.cosignatures import verify_cosignatures
from roundledger.protocol.errors import ForkError, RoundledgerError, VerificationError
from roundledger.protocol.history import Advisory
from roundledger.protocol.manifest import Run, verify_manifest
from roundledger.protocol.merkle import verify_merkle_proof
from roundledger.protocol.orders import HandOver, Order, Withdraw
from roundledger.protocol.related_runs import build_status
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.signatures import (
    PublicKey,
    Signed,
    parse_public_key,
    verify_signature,
)


@dataclass(frozen=True)
class VerifiedCertificate:
    run: Run
    certificate: Certificate
    attestation: Cosigned[Attestation] | None = field(default=None, compare=False)
    # The latest final round was requested, and no majority of the replicas signed which that is.
    may_be_superseded: bool = field(default=False, compare=False)
    # The owner's verified `HandOver` order, if the run is known to have ended with one.
    handover_order: Signed[Order] | None = field(default=None, compare=False)
    # The owner's verified statements that the run has no further round. Each restore signs one.
    closings: tuple[Signed[ClosingStatement], ...] = field(default=(), compare=False)
    # A successor's current status of the run. After a restore it can exceed the closing statement.
    logged_status: AncestorStatus | None = field(default=None, compare=False)

    @property
    def finalization(self) -> Finalization:
        return self.certificate.finalization

    @property
    def closing(self) -> Signed[ClosingStatement] | None:
        """The one of `closings` that was added last."""
        return self.closings[-1] if self.closings else None

    @property
    def is_retired(self) -> bool:
        """Whether a statement lists every advisory. That of a restore can lack the last ones."""
        return any(item.body.reason is ClosingReason.RETIRED for item in self.closings)

    @property
    def successor_urls(self) -> tuple[str, ...]:
        if self.closing and self.closing.body.successor_urls:
            return self.closing.body.successor_urls
        order = self.handover_order
        return cast(HandOver, order.body.action).replica_urls if order else ()

    @property
    def has_advisory(self) -> bool:
        return bool(self.list_advisories() or self.list_withdrawals())

    def list_advisories(self) -> list[Advisory]:
        """Include those of the closing statement and a successor, as `list_withdrawals` does."""
        number = self.finalization.round_number
        later = chain.from_iterable(item.body.list_advisories(number) for item in self.closings)
        logged = self.logged_status.advisories if self.logged_status else ()
        relevant = (item for item in logged if item.slot.round_number <= number)
        return list(dict.fromkeys((*self.finalization.advisories, *later, *relevant)))

    def list_withdrawals(self) -> list[Withdraw]:
        number = self.finalization.round_number
        later = chain.from_iterable(item.body.list_withdrawals(number) for item in self.closings)
        logged = self.logged_status.withdrawals if self.logged_status else ()
        relevant = (item for item in logged if item.includes_round(number))
        return list(dict.fromkeys((*self.finalization.withdrawals, *later, *relevant)))

    def list_logged_ancestors(self) -> tuple[AncestorStatus, ...]:
        """Include what the ledger had logged by its closing."""
        later = (item.body.certificate.finalization.ancestors for item in self.closings)
        return tuple(chain(self.finalization.ancestors, *later))

    @property
    def has_voided_passes(self) -> bool:
        """Whether the closing statement contradicts a count of 0 unaudited contributions."""
        finalization = self.finalization
        return not finalization.unaudited_count and any(
            finalization.round_number > item.body.fully_verified_round for item in self.closings
        )

    def build_status(self) -> AncestorStatus:
        """Return what a run that continues this checkpoint inherits."""
        return structs.replace(
            build_status(self.run.manifest, self.finalization),
            advisories=tuple(self.list_advisories()),
            unaudited_count=max(self.finalization.unaudited_count, int(self.has_voided_passes)),
            withdrawals=tuple(self.list_withdrawals()),
        )

    def list_unanswered_checks(self) -> tuple[str, ...]:
        """Return keys of `findings.CHECK_DESCRIPTIONS`, for a certificate from a server."""
        is_current = self.attestation or self.is_retired or self.logged_status
        names = () if is_current else ("newer_advisories",)
        return (*names, "latest_round") if self.may_be_superseded else names

    def list_failures(self, *, allows_silence: bool = False) -> list[RoundledgerError]:
        """Return the error for `list_unanswered_checks`, if there are any."""
        if allows_silence or not self.list_unanswered_checks():
            return []
        remedy = "try another URL, or pass --closing with the closing statement of a retired run,"
        if self.closing:
            remedy = "the run was restored, so retry once its successor answers,"
        message = (
            "no majority of replicas signed that the certificate of round "
            f"{self.finalization.round_number} is current, so an advisory or a later round may "
            f"exist; {remedy} or pass --skip-freshness"
        )
        return [UnavailableError(message)]

    @property
    def unaudited_count(self) -> int:
        """The contributions that nobody re-executed, including those of parent runs."""
        parent = self.run.manifest.parent
        return self.finalization.unaudited_count + (parent.unaudited_count if parent else 0)


def verify_certificate(certificate: Certificate, owner_key: PublicKey | str) -> VerifiedCertificate:
    """Raise unless every cosignature is valid and a majority of the replicas signed."""
    owner_key = parse_public_key(owner_key)
    run = verify_manifest(certificate.manifest, owner_key)
    finalization = certificate.finalization
    cosigned = Cosigned(finalization, certificate.cosignatures)
    verify_cosignatures(run, cosigned, finalization.key_replacements)
    for order in finalization.signed_orders:
        verify_signature(run.run_id, order, owner_key)
    return VerifiedCertificate(run, certificate)


def verify_attestation(
    certificate: VerifiedCertificate, attestation: Cosigned[Attestation]
) -> VerifiedCertificate:
    """Return `certificate` with `attestation`. Only whoever chose its nonce knows its age."""
    if attestation.body.finalization != certificate.finalization:
        raise VerificationError("the attestation is that of another certificate")
    verify_cosignatures(certificate.run, attestation, certificate.finalization.key_replacements)
    return replace(certificate, attestation=attestation)


def verify_handover(
    certificate: VerifiedCertificate, signed_order: Signed[Order] | None
) -> VerifiedCertificate:
    """Return `certificate` with `signed_order`, which must be the owner's hand-over of its run."""
    if signed_order is None:
        return certificate
    run = certificate.run
    order = verify_signature(run.run_id, signed_order, run.manifest.owner_key)
    if not isinstance(order.action, HandOver):
        raise VerificationError(f"order {order.sequence_number} is not a hand-over")
    return replace(certificate, handover_order=signed_order)


def check_succession(held: Finalization, current: Finalization) -> None:
    """Raise unless one ledger can state `held` and then `current`, of the same or a later round."""
    if held.round_number == current.round_number and (
        (held.checkpoint, held.contribution_root) != (current.checkpoint, current.contribution_root)
    ):
        raise ForkError(f"the replicas certified two checkpoints of round {held.round_number}")
    if held.round_number == current.round_number and (
        (held.contribution_count, held.lineage_contribution_count)
        != (current.contribution_count, current.lineage_contribution_count)
    ):
        raise ForkError(f"the replicas certified two sizes of round {held.round_number}")
    held_index, current_index = held.as_of.log_index, current.as_of.log_index
    if current_index < held_index:
        raise UnavailableError(
            f"the server's certificate is as of log_index={current_index}, "
            f"which is older than the local one at log_index={held_index}"
        )
    if missing := [item for item in held.advisories if item not in current.advisories]:
        raise ForkError(
            "the server's ledger is a fork: its later certificate lacks the advisory for round "
            f"{missing[0].slot.round_number}"
        )
    for status, later in zip_longest(held.ancestors, current.ancestors):
        if status and not (later and set(status.advisories) <= set(later.advisories)):
            raise ForkError(
                "the server's ledger is a fork: its later certificate lacks what it had logged of "
                f"ancestor run {status.run_id.hex()}"
            )
    if (
        (current_index == held_index and current.as_of != held.as_of)
        or any(
            item.includes_round(current.round_number) and item not in current.withdrawals
            for item in held.withdrawals
        )
        or current.round_number < held.round_number
        or current.key_replacements[: len(held.key_replacements)] != held.key_replacements
    ):
        raise ForkError(f"the server's ledger is a fork: it differs up to log_index={held_index}")


def check_current_certificate(held: Finalization, current: Finalization) -> None:
    """As `check_succession`, for a `current` that a majority attested, and so cannot be stale."""
    if current.as_of.log_index < (log_index := held.as_of.log_index):
        raise ForkError(
            f"the server's ledger is a fork: it lacks the certified log_index={log_index}"
        )
    check_succession(held, current)


def check_ledger_position(held: Finalization, notice: LedgerNotice) -> None:
    """Raise unless the ledger that `notice` describes at `held.as_of` can have stated `held`."""
    log_index = held.as_of.log_index
    if notice.link.log_index < log_index:
        raise ForkError(
            f"the server's ledger is a fork: it lacks the certified log_index={log_index}"
        )
    if notice.link != held.as_of or notice.final_round < held.round_number:
        raise ForkError(f"the server's ledger is a fork: it differs up to log_index={log_index}")
    if held.key_replacements != notice.key_replacements[: notice.key_replacement_count]:
        raise ForkError(
            f"the certificate lists {len(held.key_replacements)} replacements of replica keys, and "
            f"not the {notice.key_replacement_count} that the server's ledger has at "
            f"log_index={log_index}; keys that the owner had replaced may have signed it"
        )


def verify_inclusion_proof(
    proof: InclusionProof, owner_key: PublicKey | str
) -> VerifiedCertificate:
    """Raise unless the certified round holds the header. Its executor's key is not known here."""
    verified = verify_certificate(proof.certificate, owner_key)
    header_digest = hash_header(verified.run.run_id, proof.header.body)
    verify_merkle_proof(verified.finalization.contribution_root, header_digest, proof.merkle_proof)
    return verified
