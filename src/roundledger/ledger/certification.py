"""What replicas state about final rounds. Offline replay derives the same statements."""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from roundledger.ledger.audits.pardons import find_conviction, list_offenders
from roundledger.ledger.audits.standing import is_still_verified
from roundledger.ledger.authentication import get_public_key
from roundledger.ledger.related_runs.ancestors import list_ancestor_statuses
from roundledger.ledger.state import LedgerState
from roundledger.protocol.amendments import select_training
from roundledger.protocol.certificates import CertifiedNotices, CreditNotice, Finalization
from roundledger.protocol.digests import Digest
from roundledger.protocol.entries import FinalSlot
from roundledger.protocol.history import CommittedRound, FinalContribution, FinalRound
from roundledger.protocol.identifiers import (
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.node_set import KeyChange
from roundledger.protocol.orders import Order, Withdraw
from roundledger.protocol.signatures import Signed


class VoidedCounts(NamedTuple):
    """The contributions that were verified at their finality, and no longer are."""

    round_count: int = 0
    # Both over that round and all before it. The second counts those of convicted executors.
    lineage_count: int = 0
    convicted_count: int = 0


def add_unaudited_counts(
    unaudited_counts: dict[ParticipantIndex, int], final_round: FinalRound
) -> None:
    """Count, by executor, the contributions of `final_round` that nobody re-executed."""
    for contribution in final_round.contributions:
        if not contribution.is_reexecuted:
            executor_index = contribution.executor_index
            unaudited_counts[executor_index] = unaudited_counts.get(executor_index, 0) + 1


def list_voiding_convictions(state: LedgerState) -> list[ParticipantIndex]:
    """Return the convicted keys if any is an auditor. Otherwise every final pass stands."""
    offenders = list_offenders(state)
    return offenders if any(state.participants[index].is_auditor for index in offenders) else []


def list_voided_contributions(
    state: LedgerState, round_number: RoundNumber, contributions: Iterable[FinalContribution]
) -> list[FinalContribution]:
    """Return those that were verified at their finality, and no longer are."""
    return [
        item
        for item in contributions
        if item.is_reexecuted and not is_still_verified(state, round_number, item)
    ]


def count_voided(
    state: LedgerState,
    round_number: RoundNumber,
    voided_by_round: Mapping[RoundNumber, Sequence[FinalContribution]],
) -> VoidedCounts:
    executors = [
        (item.executor_index, number)
        for number, items in voided_by_round.items()
        if number <= round_number
        for item in items
    ]
    if state.rules.limits_pardons:
        convicted_count = sum(find_conviction(state, *item) is not None for item in executors)
    else:
        offenders = set(list_offenders(state))
        convicted_count = sum(index in offenders for index, _ in executors)
    return VoidedCounts(len(voided_by_round.get(round_number, ())), len(executors), convicted_count)


def subtract_voided(finalization: Finalization, voided: VoidedCounts) -> Finalization:
    return replace(
        finalization,
        reexecuted_count=finalization.reexecuted_count - voided.round_count,
        lineage_reexecuted_count=finalization.lineage_reexecuted_count - voided.lineage_count,
        unaudited_convicted_count=finalization.unaudited_convicted_count + voided.convicted_count,
    )


def _count_unaudited_convicted(
    state: LedgerState, unaudited_counts: Mapping[ParticipantIndex, int]
) -> int:
    """Under revision 1, leave out the rounds that opened after a key's last pardon."""
    counts = {index: unaudited_counts.get(index, 0) for index in list_offenders(state)}
    for index in counts.keys() - state.convictions.keys() if state.rules.limits_pardons else ():
        # Both count from round 1 on, so the lower one ends with the earlier round.
        counts[index] = min(
            counts[index], state.participants[index].audits.pardoned_unaudited_count
        )
    return sum(counts.values())


def build_finalization(
    state: LedgerState,
    final_round: FinalRound,
    contribution_root: Digest,
    unaudited_counts: Mapping[ParticipantIndex, int],
    voided_by_round: Mapping[RoundNumber, Sequence[FinalContribution]],
) -> Finalization:
    """`unaudited_counts` covers `final_round` and every round before it."""
    commit = final_round.commit
    withdrawals = (
        item
        for item in state.orders
        if isinstance(item.body.action, Withdraw)
        and item.body.action.includes_round(commit.round_number)
    )
    orders, ancestors = (*list_key_replacements(state), *withdrawals), list_ancestor_statuses(state)
    training = select_training(state.training_amendments, commit.round_number)
    additions = tuple(i for i in training if i.change.dataset or state.rules.certifies_step_changes)
    notices = CertifiedNotices(additions=additions, ancestors=ancestors, orders=orders)
    finalization = Finalization(
        round_number=commit.round_number,
        checkpoint=state.build_checkpoint(commit),
        contribution_root=contribution_root,
        contribution_count=commit.contribution_count,
        reexecuted_count=sum(item.is_reexecuted for item in final_round.contributions),
        lineage_contribution_count=final_round.lineage_contribution_count,
        lineage_reexecuted_count=final_round.lineage_reexecuted_count,
        as_of=max(final_round.link, state.certificate_link, key=lambda link: link.log_index),
        unaudited_convicted_count=_count_unaudited_convicted(state, unaudited_counts),
        advisories=tuple(
            advisory
            for advisory in state.advisories
            if advisory.slot.round_number <= commit.round_number
        ),
        orders=notices if additions or ancestors else orders,
    )
    return subtract_voided(finalization, count_voided(state, commit.round_number, voided_by_round))


def build_credit_notice(state: LedgerState, participant_index: ParticipantIndex) -> CreditNotice:
    public_key = get_public_key(state, participant_index)
    return CreditNotice(
        participant_index,
        public_key,
        state.final_round,
        state.participants[participant_index].credited_round_count,
        participant_index in state.convictions,
        list_key_replacements(state),
    )


def list_key_replacements(state: LedgerState) -> tuple[Signed[Order], ...]:
    return tuple(item for item in state.nodes.orders if isinstance(item.body.action, KeyChange))


def list_withdrawals(state: LedgerState) -> tuple[Withdraw, ...]:
    return tuple(
        item.body.action for item in state.orders if isinstance(item.body.action, Withdraw)
    )


def build_final_slot(
    state: LedgerState, parent_commit: CommittedRound | None, contribution: FinalContribution
) -> FinalSlot:
    """`parent_commit` is that of the round before the contribution's, or None in round 1."""
    return FinalSlot(
        state.build_checkpoint(parent_commit).stripe_weights,
        contribution.auditor_indexes + contribution.uncounted_indexes,
    )
