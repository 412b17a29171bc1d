"""The referee's check of a returned key's header, which keeps a second fake out of every sum.

See journal/probation.md.
"""

from roundledger.protocol.contributions import Header, SignedHeader
from roundledger.protocol.identifiers import ParticipantIndex
from tests.oracle.frozen.admission import Admission, judge_header
from tests.oracle.frozen.audits.pardons import record_unpardoned_header
from tests.oracle.frozen.state import LedgerState, RejectedCommandError


def needs_trial(state: LedgerState, index: ParticipantIndex) -> bool:
    return state.audits.is_on_probation(index) and state.audits.probations[index].needs_trial


def list_trials(state: LedgerState) -> list[SignedHeader]:
    """Return the headers that await the referee. A trial expires when its round is final."""
    return [
        item.trial_header
        for index, item in state.audits.probations.items()
        if item.trial_header
        and item.trial_header.body.slot.round_number > state.final_round
        and needs_trial(state, index)
    ]


def has_trial(state: LedgerState, header: Header) -> bool:
    return any(item.body == header for item in list_trials(state))


def can_request_trial(state: LedgerState, header: Header) -> bool:
    index = header.executor_index
    return (
        needs_trial(state, index)
        and judge_header(state, header) is Admission.ADMISSIBLE
        and all(item.body.executor_index != index for item in list_trials(state))
    )


def request_trial(state: LedgerState, signed_header: SignedHeader) -> None:
    header = signed_header.body
    if not can_request_trial(state, header):
        raise RejectedCommandError(
            f"participant {header.executor_index} needs no trial, or its header is not admissible"
        )
    state.audits.probations[header.executor_index].trial_header = signed_header
    record_unpardoned_header(state, header)


def complete_trial(state: LedgerState, header: Header, is_confirmed: bool = False) -> None:
    """Call when the referee has re-executed `header`."""
    if has_trial(state, header):
        probation = state.audits.probations[header.executor_index]
        probation.needs_trial = False
        probation.trial_header = probation.trial_header if is_confirmed else None


def has_passed_trial(state: LedgerState, header: SignedHeader) -> bool:
    probation = state.audits.probations.get(header.body.executor_index)
    return bool(probation and not probation.needs_trial and probation.trial_header == header)
