"""What replicas state about final rounds. Offline replay derives the same statements."""

from collections.abc import Mapping

from roundledger.ledger.state import LedgerState
from roundledger.protocol.certificates import Finalization
from roundledger.protocol.digests import Digest
from roundledger.protocol.entries import FinalSlot
from roundledger.protocol.history import CommittedRound, FinalContribution, FinalRound
from roundledger.protocol.orders import Order, ReplaceReplicaKey
from roundledger.protocol.signatures import Signed


def add_unaudited_counts(unaudited_counts: dict[int, int], final_round: FinalRound) -> None:
    """Count, by executor, the contributions of `final_round` that nobody re-executed."""
    for contribution in final_round.contributions:
        if not contribution.is_reexecuted:
            executor_index = contribution.executor_index
            unaudited_counts[executor_index] = unaudited_counts.get(executor_index, 0) + 1


def build_finalization(
    state: LedgerState,
    final_round: FinalRound,
    contribution_root: Digest,
    unaudited_counts: Mapping[int, int],
) -> Finalization:
    """`unaudited_counts` covers `final_round` and every round before it."""
    commit = final_round.commit
    return Finalization(
        round_number=commit.round_number,
        checkpoint=state.build_checkpoint(commit),
        contribution_root=contribution_root,
        contribution_count=commit.contribution_count,
        reexecuted_count=sum(item.is_reexecuted for item in final_round.contributions),
        lineage_contribution_count=final_round.lineage_contribution_count,
        lineage_reexecuted_count=final_round.lineage_reexecuted_count,
        as_of=max(final_round.link, state.certificate_link, key=lambda link: link.log_index),
        unaudited_convicted_count=sum(
            unaudited_counts.get(index, 0) for index in state.convictions
        ),
        advisories=tuple(
            advisory
            for advisory in state.advisories
            if advisory.slot.round_number <= commit.round_number
        ),
        key_replacements=list_key_replacements(state),
    )


def list_key_replacements(state: LedgerState) -> tuple[Signed[Order], ...]:
    return tuple(item for item in state.orders if isinstance(item.body.action, ReplaceReplicaKey))


def build_final_slot(
    state: LedgerState, parent_commit: CommittedRound | None, contribution: FinalContribution
) -> FinalSlot:
    """`parent_commit` is that of the round before the contribution's, or None in round 1."""
    return FinalSlot(
        state.build_checkpoint(parent_commit).stripe_weights, contribution.auditor_indexes
    )
