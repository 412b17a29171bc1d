"""Records that the ledger derives and never changes again."""

from enum import StrEnum

from roundledger.protocol.checkpoints import StripeResult, build_checkpoint
from roundledger.protocol.contributions import SignedHeader, Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Record, Unsigned
from roundledger.protocol.identifiers import (
    LogIndexField,
    ParticipantField,
    RoundField,
)


class ChainLink(Record, frozen=True):
    log_index: Unsigned
    chain_digest: Digest


class CommittedRound(Record, frozen=True):
    round_number: RoundField
    # The weights to which its delta applies. The base of its slots can differ after a rollback.
    parent_digest: Digest
    seal_index: LogIndexField
    commit_index: Unsigned
    committed_ms: Unsigned
    contribution_count: Unsigned
    results: tuple[StripeResult, ...]


class FinalContribution(Record, frozen=True, gc=False):
    """Its header is in the `Accept` entry at `accept_index`."""

    host_index: ParticipantField
    executor_index: ParticipantField
    accept_index: LogIndexField
    auditor_indexes: tuple[ParticipantField, ...]
    is_reexecuted: bool
    # Only a round that became final under revision 1 has these two.
    # The keys whose passes do not count. They are liable like `auditor_indexes`.
    uncounted_indexes: tuple[ParticipantField, ...] = ()
    is_passed_by_referee: bool = False


class Finding(StrEnum):
    """What the referee's re-execution showed about a header."""

    CORRECT = "correct"
    FALSE = "false"
    VARYING = "varying"
    # No re-execution: the struck contribution has tainted the later bases like a fake.
    PRESUMED_FALSE = "presumed_false"


class StruckContribution(Record, frozen=True):
    """It filled its slot from `accept_index` until `strike_index`."""

    header: SignedHeader
    accept_index: LogIndexField
    strike_index: LogIndexField
    # None until the referee has settled it, which precedes its round's finality.
    finding: Finding | None


class FinalRound(Record, frozen=True):
    commit: CommittedRound
    link: ChainLink
    finalized_ms: Unsigned
    loss_micronats: Unsigned | None
    # Totals over this round and all before it.
    lineage_contribution_count: Unsigned
    lineage_reexecuted_count: Unsigned
    # In order of host index.
    contributions: tuple[FinalContribution, ...]
    # The abandoned commit on which its slots were computed, or None if that is the parent.
    base_commit: CommittedRound | None = None
    # Its abandoned commits on which the base of a later round rests.
    retained_commits: tuple[CommittedRound, ...] = ()
    struck: tuple[StruckContribution, ...] = ()

    def compute_base_digest(self) -> Digest:
        if self.base_commit is None:
            return self.commit.parent_digest
        return build_checkpoint(self.base_commit.results).compute_weights_digest()


class Offence(StrEnum):
    EQUIVOCATION = "equivocation"
    FALSE_OPERATION = "false_operation"
    FALSE_HEADER = "false_header"
    FALSE_CHALLENGE = "false_challenge"
    FALSE_PASS = "false_pass"
    # An ancestor or a successor convicted the key. The conviction's slot is of that run.
    RELATED_RUN = "related_run"


class Conviction(Record, frozen=True):
    """Its evidence is the entry at `log_index`."""

    participant_index: ParticipantField
    log_index: Unsigned
    offence: Offence
    slot: Slot
    # The result of a game can set it after the verdict.
    operation_name: str | None


class PardonedConviction(Record, frozen=True):
    conviction: Conviction
    # The owner's order, and the latest round that had opened by then.
    log_index: Unsigned
    last_round: Unsigned


class Rollback(Record, frozen=True):
    """Starts `epoch`, in which rounds from `first_round` on are derived again."""

    epoch: Unsigned
    log_index: Unsigned
    time_ms: Unsigned
    first_round: Unsigned
    abandoned: tuple[CommittedRound, ...]


class Taint(Record, frozen=True):
    """`epoch` recomputes the rounds from `first_round` on. It only sums earlier ones again."""

    epoch: Unsigned
    log_index: Unsigned
    first_round: Unsigned


class Variation(Record, frozen=True):
    """The referee obtained different results for `slot`."""

    log_index: Unsigned
    slot: Slot


class Advisory(Record, frozen=True):
    """A fake proved in a final round. It affects that checkpoint and every later one."""

    log_index: Unsigned
    slot: Slot
    executor_index: ParticipantField
