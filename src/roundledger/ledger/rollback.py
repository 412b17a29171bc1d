"""A conviction and all that follows from it, as one atomic step."""

from collections.abc import Sequence

from roundledger.ledger.audits import hooks as audit_hooks
from roundledger.ledger.participants import refresh_roles
from roundledger.ledger.state import LedgerState, Round
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.history import Conviction, Rollback


def _list_convicted_slots(state: LedgerState, round_: Round) -> list[int]:
    return [
        host_index
        for host_index, contribution in round_.contributions.items()
        if host_index in state.convictions
        or contribution.header.executor_index in state.convictions
    ]


def _abandon_rounds(state: LedgerState, first_round: int) -> None:
    """Start a new epoch whose head is the round before `first_round`."""
    rounds = [round_ for round_ in state.rounds.values() if round_.round_number >= first_round]
    commits = tuple(round_.commit for round_ in rounds if round_.commit)
    state.epoch += 1
    state.head_round = first_round - 1
    state.rollbacks.append(
        Rollback(state.epoch, state.log_index, state.time_ms, first_round, commits)
    )
    # Contributions stay until the round reopens, when it is known whether its base has changed.
    for round_ in rounds:
        round_.phase = Phase.ABANDONED
        round_.seal_index = round_.commit = round_.loss_micronats = None
        audit_hooks.record_voided_seal(round_)


def _remove_convicted(state: LedgerState, round_: Round) -> None:
    """Remove convicted keys from `round_`. A host keeps a slot that its substitute faked."""
    for host_index in _list_convicted_slots(state, round_):
        audit_hooks.record_removal(state, round_, round_.contributions.pop(host_index))
    round_.host_indexes.difference_update(state.convictions)
    round_.substitute_indexes.difference_update(state.convictions)
    for host_index, substitution in list(round_.substitutions.items()):
        substitution.executor_indexes = [
            index for index in substitution.executor_indexes if index not in state.convictions
        ]
        if host_index in state.convictions or not substitution.executor_indexes:
            del round_.substitutions[host_index]


def apply_convictions(state: LedgerState, convictions: Sequence[Conviction]) -> None:
    for conviction in convictions:
        state.convictions[conviction.participant_index] = conviction
        refresh_roles(state, conviction.participant_index)
    state.certificate_link = state.link
    for round_ in state.rounds.values():
        if round_.phase is not Phase.ABANDONED and _list_convicted_slots(state, round_):
            _abandon_rounds(state, round_.round_number)
        _remove_convicted(state, round_)
    audit_hooks.record_convictions(state)
