"""The referee's re-execution of final contributions whose passes no longer stand."""

from roundledger.protocol.contributions import Header
from roundledger.protocol.draws import RequestRechecks
from tests.oracle.frozen.audits.final_audits import is_slot_settled
from tests.oracle.frozen.state import LedgerState

# Bounds the state. The leader requests more as the referee answers.
MAX_PENDING_RECHECKS = 64
# Suspected fakes leave this many to the leader, because their verdicts can wait without a bound.
LEADER_RESERVED_COUNT = 4


def has_recheck(state: LedgerState, header: Header) -> bool:
    return any(item.header.body == header for item in state.audits.rechecks)


def has_suspect_capacity(state: LedgerState) -> bool:
    """Return whether a referee may log another suspected fake."""
    return len(state.audits.rechecks) < MAX_PENDING_RECHECKS - LEADER_RESERVED_COUNT


def can_request_recheck(state: LedgerState, header: Header) -> bool:
    """Return whether a request would add an unsettled slot. This is no rule of the transition."""
    slot = header.slot
    return (
        state.rules.rechecks_final_work
        and slot.round_number <= state.final_round
        and has_suspect_capacity(state)
        and not (has_recheck(state, header) or is_slot_settled(state, slot))
    )


def request_rechecks(state: LedgerState, command: RequestRechecks) -> None:
    for recheck in command.rechecks[: MAX_PENDING_RECHECKS - len(state.audits.rechecks)]:
        header = recheck.header.body
        rechecked_hosts = state.audits.rechecked_hosts.get(header.slot.round_number, ())
        is_requested = header.slot.host_index in rechecked_hosts or has_recheck(state, header)
        if header.slot.round_number <= state.final_round and not is_requested:
            state.audits.rechecks.append(recheck)


def complete_recheck(
    state: LedgerState, header: Header, is_correct: bool, is_final: bool = False
) -> None:
    """Call when the referee has re-executed `header`, which `is_final` if a dispute says so."""
    audits, slot = state.audits, header.slot
    if has_recheck(state, header) or (is_final and state.rules.keeps_referee_passes):
        audits.rechecks = [item for item in audits.rechecks if item.header.body != header]
        if is_correct:
            audits.rechecked_hosts.setdefault(slot.round_number, []).append(slot.host_index)
            state.certificate_link = state.link
