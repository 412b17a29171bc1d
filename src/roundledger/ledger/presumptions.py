"""Struck work that counts as fake without a re-execution. See journal/presumed-fakes.md."""

from roundledger.ledger.rollback import rederive_rounds
from roundledger.ledger.state import LedgerState, RejectedCommandError
from roundledger.protocol.entries import PresumeFakes
from roundledger.protocol.history import Finding


def presume_fakes(state: LedgerState, command: PresumeFakes) -> None:
    """Recompute every round that rests on the unchecked ones among the named contributions."""
    if not state.rules.presumes_fakes:
        raise RejectedCommandError("struck work can be presumed false only under revision 2")
    contribution_ids = set(command.selection.contribution_ids)
    presumed = [
        item
        for round_ in state.rounds.values()
        for item in round_.struck.values()
        if item.finding is None and item.contribution_id in contribution_ids
    ]
    if not presumed:
        raise RejectedCommandError("contribution_ids names no unchecked struck contribution")
    for contribution in presumed:
        # Only a re-execution judges the winner of a game, so that still holds the round.
        if not contribution.unconfirmed_challenges:
            contribution.finding = Finding.PRESUMED_FALSE
    rederive_rounds(state, [], presumed)
