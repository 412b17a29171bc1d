"""What auditors sign: a pass or a challenge."""

from collections.abc import Sequence
from enum import StrEnum

from roundledger.protocol.contributions import Header, SignedHeader
from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.encoding import Record
from roundledger.protocol.identifiers import (
    ContributionField,
    ParticipantField,
    ParticipantIndex,
)
from roundledger.protocol.signatures import Statement


class AuditReason(StrEnum):
    """Why a contribution is audited, in order of priority. A duplicate ranks as a sample."""

    SAMPLE = "sample"
    SCREEN = "screen"
    REPEAT = "repeat"
    COVERAGE = "coverage"
    # Another auditor has the audit and is slow to answer. Only tasks have this reason.
    DUPLICATE = "duplicate"
    BEST_EFFORT = "best_effort"

    @property
    def is_first_audit(self) -> bool:
        return self in (AuditReason.SAMPLE, AuditReason.SCREEN)

    @property
    def is_unanswered(self) -> bool:
        """Whether nobody has re-executed the contribution of a task with this reason."""
        return self.is_first_audit or self is AuditReason.DUPLICATE

    @property
    def is_required(self) -> bool:
        return self not in (AuditReason.DUPLICATE, AuditReason.BEST_EFFORT)


class SlotResult(Record, frozen=True):
    """What somebody obtained by executing a slot."""

    update_digest: Digest
    trace_commitment: Digest


def get_claimed_result(header: Header) -> SlotResult:
    return SlotResult(header.update_digest, header.trace_commitment)


class AuditPass(Statement, frozen=True):
    """The auditor executed the slot and obtained the result in the header."""

    DOMAIN = "audit-pass"
    NAMES_EXCLUSIONS = True

    auditor_index: ParticipantField
    contribution_id: ContributionField
    header_digest: Digest
    knowledge_digest: Digest


def compute_knowledge_digest(
    run_id: Digest, auditor_index: ParticipantIndex, step_digests: Sequence[Digest]
) -> Digest:
    """Show that an auditor knew the step digests, without revealing them to the next one."""
    return hash_values("knowledge", run_id, auditor_index, step_digests)


class Challenge(Statement, frozen=True):
    """The challenger executed the slot of `header` and obtained a different result."""

    DOMAIN = "challenge"
    # It names `amendments.hash_training`.
    NAMES_EXCLUSIONS = True

    challenger_index: ParticipantField
    header: SignedHeader
    result: SlotResult
