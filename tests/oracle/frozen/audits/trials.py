"""The referee's check of a returned key's header, which keeps a second fake out of every sum.

See journal/probation.md.
"""

from roundledger.protocol.contributions import Header, SignedHeader
from roundledger.protocol.identifiers import ParticipantIndex
from tests.oracle.frozen.admission import Admission, judge_header
from tests.oracle.frozen.audits.pardons import record_unpardoned_header
from tests.oracle.frozen.audits.state import FinalTrial
from tests.oracle.frozen.state import LedgerState, RejectedCommandError, Round
from tests.oracle.frozen.takedowns import may_read_removed_data

# Another header is tried this many round lengths after finality, because inputs may be lost.
FINAL_TRIAL_ROUND_COUNT = 256


def needs_trial(state: LedgerState, index: ParticipantIndex) -> bool:
    return state.audits.is_on_probation(index) and state.audits.probations[index].needs_trial


def _is_executable(state: LedgerState, header: Header, final_trial: FinalTrial | None) -> bool:
    if (round_number := header.slot.round_number) > state.final_round:
        return True
    is_obsolete = state.is_run_complete or may_read_removed_data(state, round_number)
    return final_trial is not None and state.time_ms < final_trial.expiry_ms and not is_obsolete


def list_trials(state: LedgerState) -> list[SignedHeader]:
    """Return the headers that await the referee."""
    return [
        item.trial_header
        for index, item in state.audits.probations.items()
        if item.trial_header
        and needs_trial(state, index)
        and _is_executable(state, item.trial_header.body, item.final_trial)
    ]


def keep_trials(state: LedgerState, round_: Round) -> None:
    """Call when `round_` becomes final. Nodes then delete every base but its last."""
    expiry_ms = state.time_ms + FINAL_TRIAL_ROUND_COUNT * state.policy.round_ms
    for item in list_trials(state) if state.rules.keeps_trials else ():
        header, slot = item.body, item.body.slot
        if (slot.round_number, slot.base_digest) == (round_.round_number, round_.base_digest):
            is_accepted = state.find_contribution(header) is not None
            final_trial = FinalTrial(round_.base.stripe_weights, expiry_ms, is_accepted)
            state.audits.probations[header.executor_index].final_trial = final_trial


def find_final_trial(state: LedgerState, header: Header) -> FinalTrial | None:
    """Return None unless `header` awaits its trial, and its round is final."""
    probations = state.audits.probations
    return probations[header.executor_index].final_trial if has_trial(state, header) else None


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
    probation = state.audits.probations[header.executor_index]
    probation.trial_header, probation.final_trial = signed_header, None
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
