"""What the state asks of hosts and of the parties to a dispute."""

from typing import NamedTuple

from roundledger.ledger.admission import is_eligible
from roundledger.ledger.games import list_open_games
from roundledger.ledger.state import Contribution, LedgerState, Round
from roundledger.protocol.api.participation import DisputeTask
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.history import Finding
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.replies import Assignment


class StruckCheck(NamedTuple):
    header: SignedHeader
    stripe_weights: tuple[Digest, ...]
    # Without a pass it is more likely false, and hosts may be training on it.
    has_pass: bool


def build_assignment(
    state: LedgerState, time_ms: int, round_: Round | None = None
) -> Assignment | None:
    """Describe the open `round_`, by default the newest."""
    round_ = round_ or state.open_round
    if round_ is None:
        return None
    commit = round_.base.commit
    return Assignment(
        round_number=round_.round_number,
        open_index=round_.open_index,
        base_digest=round_.base_digest,
        stripe_weights=round_.base.stripe_weights,
        parent_digest=commit.parent_digest if commit else None,
        stripe_deltas=tuple(result.delta for result in commit.results) if commit else (),
        remaining_ms=None if round_.has_roster else max(0, round_.deadline_ms - time_ms),
    )


def find_open_slots(
    state: LedgerState, participant_index: ParticipantIndex
) -> tuple[Round | None, tuple[ParticipantIndex, ...]]:
    """Return the participant's most urgent open round, and the hosts whose slots it may fill there.

    A round with a deadline comes first, and then the oldest. The participant's own slot is first.
    """
    for round_ in sorted(state.open_rounds, key=lambda round_: round_.has_roster):
        substituted_hosts = round_.appointed_hosts.get(participant_index, ())
        if host_indexes := tuple(
            host_index
            for host_index in (participant_index, *substituted_hosts)
            if not round_.has_contribution(host_index)
            and is_eligible(state, round_, host_index, participant_index)
        ):
            return round_, host_indexes
    return state.open_round, ()


def list_unchecked_struck(state: LedgerState) -> list[Contribution]:
    """Return the struck contributions that the referee has yet to re-execute.

    Hosts recompute in vain until an executor's oldest fake is found. It most likely follows the
    executor's latest pass, and cannot follow a known fake. Otherwise the oldest comes first.
    """
    struck = [item for round_ in state.rounds.values() for item in round_.struck.values()]
    unchecked = [item for item in struck if item.finding is None]
    # Both by executor index.
    last_passed_rounds: dict[ParticipantIndex, int] = {}
    first_fake_rounds: dict[ParticipantIndex, int] = {}
    for item in struck if unchecked else ():
        index, round_number = item.executor_index, item.round_number
        if item.finding is Finding.FALSE:
            first_fake_rounds.setdefault(index, round_number)
        elif item.is_reexecuted and index not in first_fake_rounds:
            last_passed_rounds[index] = round_number

    def rank_contribution(item: Contribution) -> tuple[bool, bool]:
        index, round_number = item.executor_index, item.round_number
        follows_fake = round_number > first_fake_rounds.get(index, round_number)
        return follows_fake, round_number < last_passed_rounds.get(index, 0)

    return sorted(unchecked, key=rank_contribution)


def list_struck_checks(state: LedgerState) -> list[StruckCheck]:
    return [
        StruckCheck(item.signed_header, state.get_stripe_weights(item.header), item.is_reexecuted)
        for item in list_unchecked_struck(state)
    ]


def list_dispute_tasks(
    state: LedgerState, participant_index: ParticipantIndex
) -> tuple[DisputeTask, ...]:
    """Return one task per disputed header to which the participant is a party."""
    tasks = {
        item.header: DisputeTask(item.challenge.body.header, item.stripe_weights, has_verdict)
        for has_verdict, disputes in (
            (True, [game.dispute for game in list_open_games(state)]),
            (False, state.disputes),
        )
        for item in disputes
        if participant_index in item.party_indexes
    }
    return tuple(tasks.values())
