"""Passes of presumed fakes that outlive their round, so that an idle referee still judges them."""

from roundledger.ledger.audits.hooks import list_liable_auditors
from roundledger.ledger.audits.state import PresumedPass
from roundledger.ledger.state import LedgerState, Round
from roundledger.ledger.takedowns import has_removed_data
from roundledger.protocol.contributions import Header
from roundledger.protocol.history import Finding
from roundledger.protocol.identifiers import ParticipantIndex

# A record expires this many round lengths after finality, because its inputs may be lost.
RETAINED_ROUND_COUNT = 256


def list_presumed_passes(state: LedgerState) -> list[PresumedPass]:
    """Return those that a referee should still judge."""
    return [
        item
        for item in state.audits.presumed_passes
        if state.time_ms < item.expiry_ms and not has_removed_data(state, item.header.body.slot)
    ]


def keep_presumed_passes(state: LedgerState, round_: Round) -> None:
    """Call when `round_` becomes final."""
    audits = state.audits
    audits.presumed_passes = list_presumed_passes(state)
    expiry_ms = state.time_ms + RETAINED_ROUND_COUNT * state.policy.round_ms
    for item in round_.struck.values():
        if item.finding is Finding.PRESUMED_FALSE and (
            passers := list_liable_auditors(state, item)
        ):
            stripe_weights = state.get_stripe_weights(item.header)
            audits.presumed_passes.append(
                PresumedPass(item.signed_header, stripe_weights, passers, expiry_ms)
            )


def list_presumed_passers(state: LedgerState, header: Header) -> list[ParticipantIndex]:
    records = (item for item in state.audits.presumed_passes if item.header.body == header)
    return [index for item in records for index in item.auditor_indexes]


def discard_presumed_passes(state: LedgerState, header: Header) -> None:
    """Call when the referee has re-executed `header`."""
    audits = state.audits
    audits.presumed_passes = [item for item in audits.presumed_passes if item.header.body != header]
