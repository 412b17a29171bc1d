"""All that follows from a conviction or a disproved update, as one atomic step."""

from collections.abc import Collection, Sequence

from roundledger.ledger.audits import hooks as audit_hooks
from roundledger.ledger.bases import find_first_influenced_round
from roundledger.ledger.lifecycle import RoundEvent, advance_phase
from roundledger.ledger.participants import refresh_roles
from roundledger.ledger.state import Contribution, LedgerState, Round
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.history import Conviction, Rollback, Taint
from roundledger.protocol.identifiers import (
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.manifest import Rederivation
from roundledger.protocol.probation import ProbationStatus


def roll_back(
    state: LedgerState, first_round: RoundNumber, first_tainted_round: RoundNumber | None
) -> None:
    """Start a new epoch whose head is before `first_round`.

    The rounds from `first_tainted_round` on are recomputed, and the others are summed again.
    """
    is_full = state.policy.rederivation is Rederivation.FULL
    if is_full:
        first_tainted_round = RoundNumber(first_round + 1)
    rounds = [round_ for round_ in state.rounds.values() if round_.round_number >= first_round]
    commits = tuple(round_.commit for round_ in rounds if round_.commit)
    state.epoch += 1
    state.head_round = RoundNumber(min(state.head_round, first_round - 1))
    state.rollbacks.append(
        Rollback(state.epoch, state.log_index, state.time_ms, first_round, commits)
    )
    if first_tainted_round in state.rounds:
        state.taints.append(Taint(state.epoch, state.log_index, first_tainted_round))
        for round_ in rounds[first_tainted_round - first_round :]:
            round_.base.is_tainted = True
    for round_ in rounds:
        if is_full or round_.base.is_tainted:
            # Its contributions stay until it reopens, because the new base may be equal.
            advance_phase(round_, RoundEvent.ABANDON)
        else:
            round_.opened_ms = state.time_ms if round_.is_sealed else round_.opened_ms
            advance_phase(round_, RoundEvent.VOID_SEAL)
        round_.seal_index = round_.commit = round_.loss_micronats = None
        audit_hooks.record_voided_seal(round_)


def _strike_contribution(state: LedgerState, round_: Round, host_index: ParticipantIndex) -> None:
    contribution = round_.remove_contribution(host_index)
    if state.rules.checks_struck_work:
        contribution.strike_index = state.log_index
        round_.struck[contribution.contribution_id] = contribution
    audit_hooks.record_removal(state, round_, contribution)


def _remove_hosts(round_: Round, host_indexes: Collection[ParticipantIndex]) -> None:
    round_.removed_hosts |= round_.host_indexes.intersection(host_indexes)
    round_.host_indexes -= round_.removed_hosts
    for host_index in round_.substitutions.keys() & round_.removed_hosts:
        del round_.substitutions[host_index]


def _strike_convicted(state: LedgerState, round_: Round) -> bool:
    """Return whether a slot was struck. A host keeps a slot that its substitute faked."""
    convictions = state.convictions
    host_indexes = round_.list_hosts_involving(convictions)
    for host_index in host_indexes:
        _strike_contribution(state, round_, host_index)
    _remove_hosts(round_, convictions)
    round_.substitute_indexes.difference_update(convictions)
    for appointments in round_.substitutions.values():
        for substitute_index in appointments.keys() & convictions:
            del appointments[substitute_index]
    return bool(host_indexes)


def rederive_rounds(
    state: LedgerState, struck_rounds: Sequence[Round], disproved: Sequence[Contribution]
) -> None:
    """Roll back what summed a struck slot or rests on `disproved`, unless that has happened."""
    influenced = (find_first_influenced_round(state, contribution) for contribution in disproved)
    tainted = [
        number for number in influenced if number and not state.rounds[number].base.is_tainted
    ]
    struck = [item.round_number for item in struck_rounds if item.phase is not Phase.ABANDONED]
    if struck or tainted:
        roll_back(state, min(struck + tainted), min(tainted, default=None))


def _postpone_probations(state: LedgerState) -> None:
    """Keys return after an incident, because their trials need the referee."""
    for probation in state.audits.probations.values():
        if probation.status is ProbationStatus.PENDING:
            probation.start_ms = max(probation.start_ms, state.time_ms + state.policy.window_ms)


def apply_convictions(
    state: LedgerState, convictions: Sequence[Conviction], disproved: Sequence[Contribution] = ()
) -> None:
    """`disproved` are the fakes that the same entry proves. Each fills its slot or is struck."""
    for conviction in convictions:
        state.convictions[conviction.participant_index] = conviction
        refresh_roles(state, conviction.participant_index)
    struck_rounds = [item for item in state.rounds.values() if _strike_convicted(state, item)]
    rederive_rounds(state, struck_rounds, disproved)
    if convictions:
        state.suspicions = [
            item
            for item in state.suspicions
            if item.first.body.executor_index not in state.convictions
        ]
        _postpone_probations(state)
        state.certificate_link = state.link
        audit_hooks.record_convictions(state)


def remove_varying_slot(
    state: LedgerState,
    round_: Round,
    host_index: ParticipantIndex | None,
    varying: Sequence[Contribution],
) -> None:
    """Treat `varying` like fakes, and take `host_index`, if any, off the roster of `round_`."""
    is_filled = host_index is not None and round_.has_contribution(host_index)
    if host_index is not None:
        if is_filled:
            _strike_contribution(state, round_, host_index)
        _remove_hosts(round_, [host_index])
    rederive_rounds(state, [round_] if is_filled else [], varying)
