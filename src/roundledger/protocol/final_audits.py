"""The entry that has a convicted key's final contributions audited again. From revision 2 on."""

from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import NamedRecord, Record
from roundledger.protocol.identifiers import ParticipantField, RoundField


class FinalAuditTarget(NamedRecord, frozen=True, kw_only=True):
    header: SignedHeader
    # The keys that have passed it, whose operators are not drawn.
    passer_indexes: tuple[ParticipantField, ...] = ()
    # The per-stripe digests of the slot's base.
    stripe_weights: tuple[Digest, ...]


class FinalAuditBatch(NamedRecord, frozen=True, kw_only=True):
    """What the executor contributed to the final rounds from `first_round` to `last_round`."""

    executor_index: ParticipantField
    first_round: RoundField
    last_round: RoundField
    # Newest first.
    targets: tuple[FinalAuditTarget, ...] = ()


class RequestFinalAudits(Record, frozen=True, tag="final_audits"):
    batch: FinalAuditBatch
