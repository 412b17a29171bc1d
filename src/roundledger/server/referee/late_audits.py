"""The required audits that the referee runs although auditors have them."""

from collections.abc import Iterator

import numpy as np

from roundledger.ledger.state import LedgerState, Round
from roundledger.ledger.table.layout import MISSING, Integers, Location, RowSet, Status
from roundledger.ledger.table.storage import Table
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.manifest import MILLION

# A skipped audit has timed out at its auditor and all three replacements, if that many exist.
MIN_LATE_AUDITORS = 4
# This many of them have passed a later contribution.
MIN_SKIPPING_AUDITORS = 2
# Of a round's sample. More pending audits show a lack of auditors, which no referee makes up for.
MAX_LAST_AUDIT_SHARE = 0.05
# In audit timeouts after a window: the time for an auditor and its replacements to answer.
OVERDUE_TIMEOUT_COUNT = 3


def list_last_audits(state: LedgerState) -> list[SignedHeader]:
    """Return the few audits that hold the oldest round after its challenge window.

    Their auditors may be slow or gone, or a conviction has just voided their passes. Unlike a new
    draw, the referee gives colluders no further chance.
    """
    round_ = state.oldest_round
    if not round_ or round_.window_start_ms is None:
        return []
    sample_count = round_.contribution_count * round_.audits.policy.sample_ppm / MILLION
    is_overdue = state.time_ms >= round_.window_start_ms + state.get_window_ms(round_)
    pending_count = round_.audits.count_members(RowSet.REQUIRED)
    if not (is_overdue and 0 < pending_count <= MAX_LAST_AUDIT_SHARE * sample_count):
        return []
    return _list_headers(state, _list_required_rows(state, round_))


def list_overdue_audits(state: LedgerState, max_count: int) -> list[SignedHeader]:
    """Return audits that hold the oldest round long after its challenge window.

    Each has timed out or has no auditor, so those of a fleet that is only busy are not among them.
    """
    round_, table = state.oldest_round, state.table
    if not round_ or round_.window_start_ms is None:
        return []
    window_end_ms = round_.window_start_ms + state.get_window_ms(round_)
    if state.time_ms < window_end_ms + OVERDUE_TIMEOUT_COUNT * state.policy.audit_timeout_ms:
        return []
    rows = _list_required_rows(state, round_)
    offsets, assignments = table.list_assignments(rows, Status.ASSIGNED)
    is_overdue = np.bincount(offsets, minlength=len(rows)) == 0
    is_overdue[offsets[assignments["is_expired"]]] = True
    return _list_headers(state, rows[is_overdue][:max_count])


def _list_required_rows(state: LedgerState, round_: Round) -> Integers:
    rows = state.table.list_members(RowSet.REQUIRED)
    selected: Integers = rows[
        state.table.contributions["round_number"][rows] == round_.round_number
    ]
    return selected


def _list_headers(state: LedgerState, rows: Integers) -> list[SignedHeader]:
    return [state.audits.get_audit(key).signed_header for key in state.table.list_ids(rows)]


def iterate_skipped_audits(state: LedgerState) -> Iterator[SignedHeader]:
    """Yield the audits that hold finality although their auditors pass later contributions.

    The program may raise on such a slot, and then no reassignment helps. Auditors that have
    paused pass nothing, so their work does not reach the referee.
    """
    table = state.table
    min_late_count = max(
        MIN_SKIPPING_AUDITORS, min(MIN_LATE_AUDITORS, len(state.active_auditors) - 1)
    )
    rows = table.list_members(RowSet.PENDING)
    rows = rows[table.arrays.orders[RowSet.REQUIRED.value, rows] != 0]
    offsets, auditors = _list_late_auditors(state, rows)
    is_late = np.bincount(offsets, minlength=len(rows)) >= min_late_count
    if not is_late.any():
        return
    is_skipping = _find_latest_passes(table)[auditors] > rows[offsets]
    skipping_counts = np.bincount(offsets[is_skipping], minlength=len(rows))
    for key in table.list_ids(rows[is_late & (skipping_counts >= MIN_SKIPPING_AUDITORS)]):
        yield state.audits.get_audit(key).signed_header


def _list_late_auditors(state: LedgerState, rows: Integers) -> tuple[Integers, Integers]:
    """Return distinct pairs of an offset into `rows` and a participant row."""
    table = state.table
    if state.rules.draws_at_acceptance:
        offsets, assignments = table.list_assignments(rows, Status.ASSIGNED)
        return offsets[assignments["is_expired"]], assignments["auditor"][assignments["is_expired"]]
    offsets, offers = table.list_assignments(rows, Status.OFFERED)
    is_replaced = np.diff(offsets, append=len(rows)) == 0
    # An audit that every live auditor has had is reassigned as soon as it is due.
    is_circulating = np.bincount(offsets)[offsets] >= len(state.audits.capacities)
    is_late = is_replaced | is_circulating | (offers["time_ms"] <= state.time_ms)
    pairs = np.unique([offsets[is_late], offers["auditor"][is_late]], axis=1)
    return pairs[0], pairs[1]


def _find_latest_passes(table: Table) -> Integers:
    """Return, by participant row, the highest row of a filled slot that the key has passed."""
    rows = np.flatnonzero(table.contributions["location"] == Location.SLOT.value)
    offsets, passes = table.list_assignments(rows, Status.COUNTED)
    latest_rows = np.full(len(table.participants), MISSING)
    np.maximum.at(latest_rows, passes["auditor"], rows[offsets])
    return latest_rows
