"""When a pass stands. Finality, certificates and every report of verified work use only this."""

from collections.abc import Callable
from functools import partial

import numpy as np

from roundledger.ledger.audits.coverage import (
    get_coverage_keys,
    list_coverable,
    select_reexecuted,
    select_uncovered,
)
from roundledger.ledger.audits.lifecycle import IS_VERIFIED
from roundledger.ledger.audits.pardons import find_conviction, includes_false_pass
from roundledger.ledger.state import Contribution, LedgerState, Round
from roundledger.ledger.table.layout import (
    AuditPhase,
    FindingCode,
    Integers,
    Location,
    Mask,
    Status,
)
from roundledger.protocol.api.reads import Blocker
from roundledger.protocol.history import FinalContribution
from roundledger.protocol.identifiers import (
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.manifest import Coverage


def _list_contradicted_keys(state: LedgerState) -> set[ParticipantIndex]:
    """Return the keys that passed or executed a header that is in an open dispute."""
    return {
        index
        for dispute in state.disputes
        for index in (dispute.header.executor_index, *dispute.auditor_indexes)
    }


def select_verified(state: LedgerState, rows: Integers) -> Mask:
    """Return which of these contributions of non-final rounds have a standing pass."""
    table = state.table
    is_verified: Mask = IS_VERIFIED[table.contributions["phase"][rows]]
    if state.disputes:
        offsets, passes = table.list_assignments(rows, Status.COUNTED)
        contradicted = table.find_participants(_list_contradicted_keys(state))
        offsets = offsets[np.isin(passes["auditor"], contradicted)]
        is_verified[offsets] &= table.contributions["is_passed_by_referee"][rows[offsets]]
    return is_verified


def is_verified(state: LedgerState, contribution: Contribution) -> bool:
    return bool(select_verified(state, contribution.row_array)[0])


def is_still_verified(
    state: LedgerState, round_number: RoundNumber, contribution: FinalContribution
) -> bool:
    """Return whether a contribution of the final round `round_number` has a standing pass."""
    if contribution.is_passed_by_referee or not contribution.auditor_indexes:
        return contribution.is_reexecuted
    has_only_false_passers = True
    for index in contribution.auditor_indexes:
        if (conviction := find_conviction(state, index, round_number)) is None:
            return True
        has_only_false_passers &= includes_false_pass(state, conviction)
    is_discredited = has_only_false_passers or find_conviction(
        state, contribution.executor_index, round_number
    )
    rechecked_hosts = state.audits.rechecked_hosts.get(round_number, ())
    return not is_discredited or contribution.host_index in rechecked_hosts


def _list_weakly_covered(
    state: LedgerState, round_: Round, select_standing: Callable[[Integers], Mask]
) -> Integers:
    """Return the unaudited contributions of `round_` that no standing pass covers."""
    table, contributions = state.table, state.table.contributions
    is_held = contributions["location"] != Location.NONE.value
    passed = np.flatnonzero(is_held & select_reexecuted(contributions))
    # A varying slot counts as checked.
    is_varying = contributions["finding"][passed] == FindingCode.VARYING.value
    is_standing = select_standing(passed) | is_varying
    standing = contributions.take(passed[is_standing])
    covered_indexes = table.participants["final_covered_indexes"].copy()
    np.maximum.at(covered_indexes, get_coverage_keys(standing), standing["accept_index"])
    weak = select_uncovered(table, list_coverable(round_), covered_indexes)
    if round_.audits.policy.coverage is not Coverage.BLOCK:
        return weak
    rows, weak_ids = round_.list_rows(), passed[~is_standing] + table.first_id
    return np.concatenate((weak, rows[np.isin(contributions["block_audit_id"][rows], weak_ids)]))


def list_lacking_coverage(state: LedgerState, round_: Round) -> Integers:
    """Return the unaudited rows of `round_` that no held pass covers, even once it stands.

    Unlike this, `covered_indexes` can include a pass whose contribution a rollback has dropped.
    """
    phases = state.table.contributions["phase"]
    return _list_weakly_covered(
        state, round_, lambda rows: phases[rows] != AuditPhase.DROPPED.value
    )


def find_standing_blocker(state: LedgerState, round_: Round) -> Blocker | None:
    """Return a blocker if `round_` rests on a pass, of any round, that does not stand."""
    rows = round_.list_rows()
    passed = rows[select_reexecuted(state.table.contributions.take(rows))]
    weak = passed[~select_verified(state, passed)]
    if not len(weak) and len(passed) < len(rows):
        weak = _list_weakly_covered(state, round_, partial(select_verified, state))
    if not len(weak):
        return None
    return Blocker(
        "passes",
        f"{len(weak)} contributions of round {round_.round_number} rest on a pass whose repeat "
        "is pending or whose auditor is contradicted in an open dispute",
    )
