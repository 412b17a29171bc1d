"""Decides what a header means in a given state."""

from enum import Enum, auto

from roundledger.ledger.audits.pardons import is_replayable
from roundledger.ledger.state import LedgerState, Round
from roundledger.ledger.takedowns import has_current_exclusions
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.contributions import Header, SignedHeader
from roundledger.protocol.history import Finding
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)


class Admission(Enum):
    # It would fill an empty slot of the open round.
    ADMISSIBLE = auto()
    # A retry: it already fills its slot.
    ACCEPTED = auto()
    # Its executor filled the slot with a different header.
    EQUIVOCATION = auto()
    # Another executor filled the slot.
    SLOT_FILLED = auto()
    # Only the stored history can tell whether the round holds it.
    ROUND_FINAL = auto()
    ROUND_CLOSED = auto()
    CONVICTED = auto()
    # The referee has proved it false. Only `judge_upload` returns this and the next two.
    DISPROVED = auto()
    # It is from before its executor's pardon, and the referee has yet to re-execute it.
    UNCHECKED = auto()
    # Its signature names other exclusions than its round has, as after a restore.
    OTHER_EXCLUSIONS = auto()
    # A node that is behind the ledger can reach the remaining four wrongly.
    ROUND_NOT_OPEN = auto()
    STALE_BASE = auto()
    NOT_ENROLLED = auto()
    NOT_ELIGIBLE = auto()


def is_eligible(
    state: LedgerState,
    round_: Round,
    host_index: ParticipantIndex,
    executor_index: ParticipantIndex,
) -> bool:
    """Return whether the enrolled `executor_index` may fill the slot of `host_index`."""
    if host_index in state.convictions or executor_index in state.convictions:
        return False
    if executor_index != host_index:
        return executor_index in round_.substitutions.get(host_index, ())
    if host_index in round_.host_indexes:
        return True
    if host_index in round_.removed_hosts:
        return False
    is_barred = round_.round_number > state.revocations.get(host_index, round_.round_number)
    return state.participants[host_index].is_host and not (round_.has_roster or is_barred)


def judge_header(state: LedgerState, header: Header) -> Admission:
    slot = header.slot
    if header.executor_index not in state.participants:
        return Admission.NOT_ENROLLED
    if slot.round_number <= state.final_round:
        return Admission.ROUND_FINAL
    if header.executor_index in state.convictions:
        return Admission.CONVICTED
    round_ = state.rounds.get(slot.round_number)
    if round_ is None:
        return Admission.ROUND_NOT_OPEN
    if round_.phase is Phase.ABANDONED or slot.base_digest != round_.base_digest:
        return Admission.STALE_BASE
    if filled := round_.find_contribution(slot.host_index):
        if filled.header.executor_index != header.executor_index:
            return Admission.SLOT_FILLED
        return Admission.ACCEPTED if filled.header == header else Admission.EQUIVOCATION
    is_closed = round_.has_roster or slot.host_index in round_.removed_hosts
    if is_closed and slot.host_index not in round_.host_indexes:
        return Admission.ROUND_CLOSED
    if not is_eligible(state, round_, slot.host_index, header.executor_index):
        return Admission.NOT_ELIGIBLE
    return Admission.ADMISSIBLE


def judge_upload(state: LedgerState, signed_header: SignedHeader) -> Admission:
    """Also refuse an old fake, which anybody could upload again after a pardon or a restore.

    The transition must still accept one from a stored ledger.
    """
    header = signed_header.body
    admission = judge_header(state, header)
    has_effect = admission in (Admission.ADMISSIBLE, Admission.EQUIVOCATION)
    if has_effect and not has_current_exclusions(state, signed_header):
        return Admission.OTHER_EXCLUSIONS
    if admission is Admission.ADMISSIBLE and header.executor_index in state.audits.pardons:
        records = state.rounds[header.slot.round_number].list_records(header.slot.host_index)
        findings = {item.finding for item in records if item.header == header}
        if Finding.FALSE in findings:
            return Admission.DISPROVED
        if Finding.PRESUMED_FALSE in findings or is_replayable(state, header):
            return Admission.UNCHECKED
    return admission
