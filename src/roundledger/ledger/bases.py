"""Which commits and updates the base of a round rests on.

A base is set when every earlier round is committed, so it summed exactly the contributions that
filled their slots at that log index. Comparing indexes, never digests, stays right when a digest
recurs. See journal/selective-rederivation.md.
"""

from roundledger.ledger.state import Base, Contribution, LedgerState, Round
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.identifiers import (
    RoundNumber,
)


def build_head_base(state: LedgerState) -> Base:
    checkpoint = state.build_checkpoint(state.head_commit)
    digest = checkpoint.compute_weights_digest()
    return Base(state.head_commit, checkpoint.stripe_weights, digest, state.log_index)


def find_abandoned_base(state: LedgerState, round_: Round) -> CommittedRound | None:
    """Return the commit of the base of the non-final `round_`, unless the lineage holds it."""
    previous = state.rounds.get(RoundNumber(round_.round_number - 1))
    parent = previous.commit if previous else state.final_commit
    return None if round_.base.commit == parent else round_.base.commit


def find_first_influenced_round(
    state: LedgerState, contribution: Contribution
) -> RoundNumber | None:
    """Return the first later round whose base was set while `contribution` filled its slot.

    `contribution` fills its slot or is struck. One that was abandoned with its base influences no
    base that is still in use, because all later bases were replaced with it.
    """
    for round_number, round_ in state.rounds.items():
        if round_number > contribution.round_number and contribution.fills_slot_at(
            round_.base.log_index
        ):
            return round_number
    return None


def list_retained_commits(state: LedgerState, round_number: RoundNumber) -> list[CommittedRound]:
    """Return the abandoned commits of `round_number` on which an untainted later base rests."""
    base_indexes = [
        round_.base.log_index
        for round_ in state.rounds.values()
        if round_.round_number > round_number and not round_.base.is_tainted
    ]
    return [
        commit
        for rollback in state.rollbacks
        for commit in rollback.abandoned
        if commit.round_number == round_number
        and any(commit.commit_index < index < rollback.log_index for index in base_indexes)
    ]
