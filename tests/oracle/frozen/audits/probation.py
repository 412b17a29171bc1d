"""A key's return after its first false header, which faulty hardware explains as well as fraud.

See journal/probation.md.
"""

from collections.abc import Iterator

from roundledger.protocol import orders
from roundledger.protocol.contributions import Slot
from roundledger.protocol.history import Conviction
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.probation import InheritedProbation, InheritProbation, ProbationStatus
from tests.oracle.frozen.audits.pardons import end_conviction, has_unsettled_work, is_punishable
from tests.oracle.frozen.audits.state import Probation
from tests.oracle.frozen.state import LedgerState, RejectedCommandError


def grant_probation(state: LedgerState, index: ParticipantIndex) -> None:
    """Call after `index` was convicted for a result of a slot that it executed.

    The challenge window passes first, in which other auditors repeat the key's voided passes.
    """
    if state.rules.grants_probation and index not in state.audits.probations:
        start_ms = state.time_ms + state.policy.window_ms
        state.audits.probations[index] = Probation(ProbationStatus.PENDING, start_ms)


def exhaust_violated_probations(state: LedgerState) -> None:
    """Call after each conviction."""
    for index, probation in state.audits.probations.items():
        if probation.status is ProbationStatus.ACTIVE and index in state.convictions:
            probation.status = ProbationStatus.EXHAUSTED


def exhaust_pending_probation(state: LedgerState, index: ParticipantIndex, slot: Slot) -> None:
    """Call for a false challenge or an equivocation, which would ban a key without a conviction."""
    if index in state.convictions and is_punishable(state, index, slot):
        state.audits.probations[index].status = ProbationStatus.EXHAUSTED


def _can_start_probation(state: LedgerState, index: ParticipantIndex, time_ms: int) -> bool:
    """A complete run has no pass left to repeat, and its successor inherits no convicted key."""
    return (
        state.audits.get_probation_status(index) is ProbationStatus.PENDING
        and (time_ms >= state.audits.probations[index].start_ms or state.is_run_complete)
        and not (has_unsettled_work(state, index) or state.is_retired)
    )


def iterate_due_probations(state: LedgerState, time_ms: int) -> Iterator[ParticipantIndex]:
    return (i for i in state.audits.probations if _can_start_probation(state, i, time_ms))


def start_probation(state: LedgerState, index: ParticipantIndex) -> None:
    """The caller refreshes the key's roles."""
    if not _can_start_probation(state, index, state.time_ms):
        raise RejectedCommandError(f"no probation of participant {index} is due")
    end_conviction(state, index)
    probation = state.audits.probations[index]
    probation.status, probation.start_index = ProbationStatus.ACTIVE, state.log_index
    probation.needs_trial = True


def leads_to_probation(state: LedgerState, conviction: Conviction) -> bool:
    """Return whether the key's probation is pending or active, and follows `conviction`."""
    index = conviction.participant_index
    if state.audits.is_on_probation(index):
        return conviction == state.audits.pardons[index][-1].conviction
    is_pending = state.audits.get_probation_status(index) is ProbationStatus.PENDING
    return is_pending and conviction == state.convictions[index]


def has_inherited_probation(state: LedgerState, index: ParticipantIndex) -> bool:
    actions = (order.body.action for order in state.orders)
    return any(
        isinstance(action, InheritProbation) and action.probation.participant_index == index
        for action in actions
    )


def check_inherited_probation(state: LedgerState, inherited: InheritedProbation) -> None:
    if not state.rules.grants_probation or inherited.participant_index in state.participants:
        raise RejectedCommandError(
            f"participant {inherited.participant_index} can inherit a probation only under "
            "revision 2, and before it enrolls"
        )


def inherit_probation(state: LedgerState, inherited: InheritedProbation) -> None:
    status = ProbationStatus.ACTIVE if inherited.is_active else ProbationStatus.EXHAUSTED
    state.audits.probations[inherited.participant_index] = Probation(status)


def find_inherited_count(state: LedgerState, index: ParticipantIndex) -> int:
    """Return `probation_count` of a key that enrolls. Such orders precede all others."""
    count = 0
    for action in (order.body.action for order in state.orders):
        inherited = action.probation if isinstance(action, InheritProbation) else action
        if not isinstance(inherited, InheritedProbation | orders.Probation):
            break
        if inherited.participant_index == index:
            count = inherited.contribution_count
    return count
