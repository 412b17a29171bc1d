"""The coverage rules, which make every executor subject to an audit in a sampled run."""

from collections import Counter
from collections.abc import Iterator

from roundledger.ledger.state import Contribution, LedgerState, Round
from roundledger.protocol.manifest import Coverage


def is_coverage_due(state: LedgerState, round_: Round, time_ms: int) -> bool:
    """Return whether coverage audits should start on the sealed `round_`.

    They wait for `coverage_rounds` rounds, so that one audit covers several, unless no more come.
    A full disk opens no round until the oldest is final and archived, so a delay counts as well.
    """
    open_round = state.open_round
    last_sealed = state.head_round + (state.current_round is not open_round)
    if last_sealed - round_.round_number + 1 >= round_.audits.policy.coverage_rounds:
        return True
    is_overdue = time_ms >= state.last_deadline_ms + state.policy.round_ms
    if open_round:
        return is_overdue
    is_oldest = round_.round_number == state.final_round + 1
    if is_oldest and is_overdue:
        return True
    return last_sealed == state.last_opened_round and (
        state.is_paused
        or last_sealed == state.last_round
        or (is_oldest and len(state.rounds) >= state.policy.history_bound)
    )


def iterate_uncovered(state: LedgerState, round_: Round) -> Iterator[Contribution]:
    """Yield each contribution that needs a pass of it or of its executor's later work of its kind.

    Substituted slots need one under every coverage rule. See journal/substitute-coverage.md.
    """
    participants, covers_own = state.participants, round_.audits.policy.coverage is Coverage.LATEST
    for contribution in (
        round_.contributions.values() if covers_own else round_.list_substituted_contributions()
    ):
        executor = participants[contribution.signed_header.body.executor_index]
        covered_index = executor.audits.covered_indexes[contribution.is_substituted]
        if covered_index <= contribution.accept_index and not contribution.is_reexecuted:
            yield contribution


def list_unaudited_surplus(round_: Round) -> list[Contribution]:
    """Return the unaudited slots of each substitute that filled more than one slot of `round_`.

    No other pass covers these, so a key has at most one unaudited substituted slot in a round.
    """
    substituted = round_.list_substituted_contributions()
    slot_counts = Counter(item.header.executor_index for item in substituted)
    return [
        item
        for item in substituted
        if slot_counts[item.header.executor_index] > 1 and not item.is_reexecuted
    ]


def is_covered(state: LedgerState, round_: Round) -> bool:
    if any(iterate_uncovered(state, round_)) or list_unaudited_surplus(round_):
        return False
    return round_.audits.policy.coverage is not Coverage.BLOCK or all(
        item.audits.block_audit_id is not None
        and item.audits.block_audit_id not in state.audits.pending
        for item in round_.contributions.values()
        if not item.is_substituted
    )
