"""The owner's last word on a run, which stands in for the run's servers once they are gone."""

from enum import StrEnum

from msgspec.structs import replace

from roundledger.protocol.certificates import AncestorStatus, Certificate
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Unsigned
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.history import Advisory, Conviction
from roundledger.protocol.identifiers import RoundNumber
from roundledger.protocol.inheritance import CreditLoss
from roundledger.protocol.manifest import Run, verify_manifest
from roundledger.protocol.orders import Withdraw
from roundledger.protocol.related_runs import KeyVerdict, build_status
from roundledger.protocol.signatures import NamedStatement, PublicKey, Signed, verify_signature


class ClosingReason(StrEnum):
    # The ledger has applied a `retire` order, so it accepts no further challenge.
    RETIRED = "retired"
    # The servers were lost. Ledger entries after the newest surviving ones are unknown.
    RESTORED = "restored"


class ClosingStatement(NamedStatement, frozen=True, kw_only=True):
    """The run has no final round after `final_round`, and no verdict but those listed here.

    `advisories`, `convictions` and `withdrawals` can have more than `certificate` shows.
    """

    DOMAIN = "closing"

    advisories: tuple[Advisory, ...] = ()
    # Of the last final round. It holds the manifest, so the statement needs no other file.
    certificate: Certificate
    convictions: tuple[Conviction, ...] = ()
    credit_losses: tuple[CreditLoss, ...] = ()
    # The last round up to which every contribution of this run was re-executed, or 0. A conviction
    # can void passes, so this overrides the counts of an older certificate.
    fully_verified_round: Unsigned
    reason: ClosingReason
    successor_run_id: Digest | None = None
    successor_urls: tuple[str, ...] = ()
    # `list_verdicts` of the ledger. Only these convict an inherited key in a successor.
    verdicts: tuple[KeyVerdict, ...] = ()
    withdrawals: tuple[Withdraw, ...] = ()

    @property
    def final_round(self) -> RoundNumber:
        return self.certificate.finalization.round_number

    def admits_checkpoint(self, round_number: int, checkpoint_digest: Digest) -> bool:
        """Return False if the statement contradicts that checkpoint of the run."""
        if round_number != self.final_round:
            return round_number < self.final_round
        return checkpoint_digest == self.certificate.finalization.checkpoint.compute_digest()

    def list_advisories(self, round_number: int) -> list[Advisory]:
        """Return those that affect the checkpoint of `round_number`."""
        return [item for item in self.advisories if item.slot.round_number <= round_number]

    def list_withdrawals(self, round_number: int) -> list[Withdraw]:
        return [item for item in self.withdrawals if item.includes_round(RoundNumber(round_number))]


def build_closed_status(closing: ClosingStatement, round_number: RoundNumber) -> AncestorStatus:
    """Return what the statement tells a run that continues `round_number`."""
    manifest, finalization = closing.certificate.manifest.body, closing.certificate.finalization
    is_fully_verified = round_number <= closing.fully_verified_round
    return replace(
        build_status(manifest, finalization),
        advisories=tuple(closing.list_advisories(round_number)),
        is_closed=True,
        round_number=round_number,
        # For an earlier round than the last, this is an upper bound.
        unaudited_count=0 if is_fully_verified else max(1, finalization.unaudited_count),
        withdrawals=tuple(closing.list_withdrawals(round_number)),
    )


def verify_closing(signed: Signed[ClosingStatement], run_id: Digest, owner_key: PublicKey) -> Run:
    """Return the closed run, or raise unless `owner_key` signed the statement for `run_id`."""
    run = verify_manifest(signed.body.certificate.manifest, owner_key)
    if run.run_id != run_id:
        raise VerificationError(
            f"the closing statement is that of run {run.run_id.hex()}, expected {run_id.hex()}"
        )
    verify_signature(run_id, signed, owner_key)
    return run
