"""Records that the ledger derives and never changes again."""

from enum import StrEnum

from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Record, Unsigned


class ChainLink(Record, frozen=True):
    log_index: Unsigned
    chain_digest: Digest


class CommittedRound(Record, frozen=True):
    round_number: Unsigned
    base_digest: Digest
    seal_index: Unsigned
    commit_index: Unsigned
    committed_ms: Unsigned
    contribution_count: Unsigned
    results: tuple[StripeResult, ...]


class FinalContribution(Record, frozen=True, gc=False):
    """Its header is in the `Accept` entry at `accept_index`."""

    host_index: Unsigned
    executor_index: Unsigned
    accept_index: Unsigned
    auditor_indexes: tuple[Unsigned, ...]
    is_reexecuted: bool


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


class Offence(StrEnum):
    EQUIVOCATION = "equivocation"
    FALSE_OPERATION = "false_operation"
    FALSE_HEADER = "false_header"
    FALSE_CHALLENGE = "false_challenge"
    FALSE_PASS = "false_pass"


class Conviction(Record, frozen=True):
    """Its evidence is the entry at `log_index`."""

    participant_index: Unsigned
    log_index: Unsigned
    offence: Offence
    slot: Slot
    operation_name: str | None


class Rollback(Record, frozen=True):
    """Starts `epoch`, in which rounds from `first_round` on are derived again."""

    epoch: Unsigned
    log_index: Unsigned
    time_ms: Unsigned
    first_round: Unsigned
    abandoned: tuple[CommittedRound, ...]


class Advisory(Record, frozen=True):
    """A fake proved in a final round. It affects that checkpoint and every later one."""

    log_index: Unsigned
    slot: Slot
    executor_index: Unsigned
