"""The entries that start and reassign audits in a version 2 ledger."""

from enum import StrEnum

from roundledger.protocol.audits import AuditReason
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import NamedRecord, Record, Unsigned
from roundledger.protocol.identifiers import (
    ContributionField,
    ParticipantField,
    RoundField,
)
from roundledger.protocol.manifest import PartsPerMillion


class AuditTimeout(Record, frozen=True):
    contribution_id: ContributionField
    auditor_index: ParticipantField
    # The auditor has stopped delivering, so draws skip it until it answers.
    is_lapse: bool


class AuditorWeight(Record, frozen=True, gc=False):
    auditor_index: ParticipantField
    # The auditor's idle capacity, in thousandths of an audit per round.
    weight: Unsigned


class UpdateAuditors(Record, frozen=True, tag="auditors"):
    """Changes whom draws cover. `weights` apply from the next round that opens."""

    online: tuple[ParticipantField, ...] = ()
    offline: tuple[ParticipantField, ...] = ()
    timeouts: tuple[AuditTimeout, ...] = ()
    weights: tuple[AuditorWeight, ...] = ()


class RepeatRate(NamedRecord, frozen=True, kw_only=True):
    repeat_ppm: PartsPerMillion = 0


class SetRepeatRate(Record, frozen=True, tag="repeat_rate"):
    """The share of passes that are repeated, in rounds that have never opened."""

    rate: RepeatRate


class SetRepeatWeights(Record, frozen=True, tag="repeat_weights"):
    """Changes the weights of the draws for contributions that have a pass. They apply at once."""

    weights: tuple[AuditorWeight, ...]


class DrawKind(StrEnum):
    """How an auditor came to have an audit."""

    # The round's secret decides these three.
    ALLOCATED = "card"
    FRESH = "fresh"
    REPLACEMENT = "replacement"
    # The leader gave a coverage audit, whose target is predictable, to an auditor with capacity.
    BALANCED = "balanced"
    # The leader gave an idle auditor an unanswered audit, or any other contribution.
    DUPLICATE = "duplicate"
    SPARE = "spare"


SECRET_KINDS = frozenset({DrawKind.ALLOCATED, DrawKind.FRESH, DrawKind.REPLACEMENT})
# An attacker attracts these by being idle, so their passes only make their signers liable.
UNCOUNTED_KINDS = frozenset({DrawKind.DUPLICATE, DrawKind.SPARE})


class Target(Record, frozen=True, gc=False):
    round_number: RoundField
    host_index: ParticipantField
    contribution_id: ContributionField


class Selection(Target, frozen=True):
    reason: AuditReason


class Draw(Target, frozen=True):
    # The number of the contribution's earlier counted draws and passes. A stale draw is skipped.
    attempt: Unsigned
    kind: DrawKind
    auditor_indexes: tuple[ParticipantField, ...]
    # Of the leader's facts about the contribution. The draw is skipped if the state's differ.
    input_checksum: Unsigned


class RepeatDraw(Record, frozen=True, gc=False):
    contribution_id: ContributionField
    is_repeated: bool
    input_checksum: Unsigned


class DrawAudits(Record, frozen=True, tag="draw"):
    """Results of secret draws, applied in the order of the fields."""

    # The entry is rejected unless this is the state's `AuditorPool.version`.
    pool_version: Unsigned
    # The sample is decided for every contribution with a lower id.
    next_undrawn_id: Unsigned = 0
    selections: tuple[Selection, ...] = ()
    repeats: tuple[RepeatDraw, ...] = ()
    # Under block coverage: the value that draws from each block that has ended.
    block_seed: Digest | None = None
    draws: tuple[Draw, ...] = ()
    # Of the leader's pool, allocations and policies. It differs only if its memory is damaged.
    input_digest: Digest | None = None


class Recheck(Record, frozen=True):
    header: SignedHeader
    stripe_weights: tuple[Digest, ...]


class RequestRechecks(Record, frozen=True, tag="recheck"):
    """Asks the referee to re-execute final contributions whose passes no longer stand."""

    rechecks: tuple[Recheck, ...]
