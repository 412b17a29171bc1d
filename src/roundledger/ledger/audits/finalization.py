"""What the state keeps of a round's contributions when the round becomes final."""

from itertools import repeat
from operator import add

import numpy as np

from roundledger.ledger.audits.coverage import extend_coverages, select_reexecuted
from roundledger.ledger.audits.final_audits import record_final_work
from roundledger.ledger.audits.lifecycle import discard_audits
from roundledger.ledger.audits.presumed_passes import keep_presumed_passes
from roundledger.ledger.audits.trials import keep_trials
from roundledger.ledger.state import LedgerState, Round
from roundledger.ledger.table.layout import Integers, RowSet, Status
from roundledger.ledger.table.operations import set_memberships
from roundledger.ledger.table.storage import Table
from roundledger.ledger.table.views import get_contribution
from roundledger.protocol.history import FinalContribution
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.progress import get_local_steps


def _list_keys(table: Table, rows: Integers, status: Status) -> list[tuple[ParticipantIndex, ...]]:
    offsets, assignments = table.list_assignments(rows, status)
    if not len(offsets):
        return [()] * len(rows)
    indexes = tuple(table.list_indexes(assignments["auditor"]))
    bounds = offsets.searchsorted(np.arange(len(rows) + 1)).tolist()
    return list(map(indexes.__getitem__, map(slice, bounds, bounds[1:])))


def list_final_contributions(state: LedgerState, round_: Round) -> tuple[FinalContribution, ...]:
    table, rules, rows = state.table, state.rules, round_.list_ordered_rows()
    items = table.contributions.take(rows)
    liable = (_list_keys(table, rows, status) for status in (Status.UNCOUNTED, Status.VOIDED))
    return tuple(
        map(
            FinalContribution,
            table.list_indexes(items["host"]),
            table.list_indexes(items["executor"]),
            items["accept_index"].tolist(),
            _list_keys(table, rows, Status.COUNTED),
            select_reexecuted(items).tolist(),
            map(add, *liable) if rules.keeps_liable_passes else repeat(()),
            (items["is_passed_by_referee"] & rules.keeps_referee_passes).tolist(),
        )
    )


def _credit_work(state: LedgerState, round_: Round, rows: Integers) -> None:
    table, recipe = state.table, state.manifest.recipe
    lower_steps = get_local_steps(recipe, state.training_amendments, round_.round_number)
    items, participants = table.contributions.take(rows), table.participants
    step_counts = lower_steps * items["work_factor"].astype(np.int64)
    participants["credited_round_count"][items["host"]] += 1
    np.add.at(participants["executed_step_count"], items["executor"], step_counts)
    offsets, passes = table.list_assignments(rows, Status.COUNTED)
    np.add.at(participants["audited_step_count"], passes["auditor"], step_counts[offsets])
    state.final_step_count += bool(len(rows))
    state.lineage_local_step_count += int(step_counts.sum())


def record_finalization(state: LedgerState, round_: Round) -> None:
    """Credit the hosts, and remove `round_` from the table."""
    table, number, rows = state.table, round_.round_number, round_.list_rows()
    items, participants = table.contributions.take(rows), table.participants
    record_final_work(state, number, items)
    keep_presumed_passes(state, round_)
    keep_trials(state, round_)
    records = np.concatenate((round_.list_audited_rows(), table.convert_ids(round_.struck)))
    discard_audits(table.arrays, records)  # Only best-effort audits remain.
    extend_coverages(table.arrays, records, True)
    if not state.rules.keeps_liable_passes:
        offsets, voided = table.list_assignments(rows, Status.VOIDED)
        for row, index in zip(rows[offsets], table.list_indexes(voided["auditor"]), strict=True):
            slot = get_contribution(table, row).header.slot
            state.audits.voided_final_passes.append((slot, index))
    executors = items["executor"][~select_reexecuted(items)]
    np.add.at(participants["unaudited_count"], executors, 1)
    is_pardoned = number <= participants["last_pardoned_round"][executors]
    np.add.at(participants["pardoned_unaudited_count"], executors[is_pardoned], 1)
    _credit_work(state, round_, rows)
    state.lineage_contribution_count += len(rows)
    state.lineage_reexecuted_count += len(rows) - len(executors)
    for row_set in RowSet:
        set_memberships(table.arrays, row_set.value, round_.audits.list_members(row_set), False)
    table.remove_round(number)
