"""The coverage audits of a sampled run."""

from collections.abc import Iterator
from functools import cached_property
from operator import attrgetter

import numpy as np

from roundledger.ledger.audits.coverage import (
    get_coverage_keys,
    is_coverage_due,
    list_unaudited_surplus,
    list_uncovered,
    select_uncovered,
)
from roundledger.ledger.audits.standing import list_lacking_coverage
from roundledger.ledger.state import Contribution, LedgerState, Round
from roundledger.ledger.table.layout import Integers, RowSet
from roundledger.ledger.table.views import get_contribution
from roundledger.protocol.identifiers import ParticipantIndex

# The queue length of the referee while the run has no auditor.
REFEREE_AUDIT_CAPACITY = 64


class _LatestWork:
    """Finds the newest contribution whose audit would cover an earlier one."""

    def __init__(self, drawn_rounds: list[Round]) -> None:
        self._drawn_rounds = drawn_rounds

    def find_target(self, uncovered: Contribution) -> Contribution:
        executor_index = uncovered.executor_index
        if uncovered.is_substituted:
            latest = self._substituted_by_executor[executor_index]
        else:
            slots = (item.find_contribution(executor_index) for item in self._drawn_rounds[::-1])
            latest = next(item for item in slots if item and not item.is_substituted)
        return latest if latest.accept_index > uncovered.accept_index else uncovered

    @cached_property
    def _substituted_by_executor(self) -> dict[ParticipantIndex, Contribution]:
        return {
            item.executor_index: item
            for round_ in self._drawn_rounds
            for item in sorted(
                round_.list_substituted_contributions(), key=attrgetter("accept_index")
            )
        }


def _list_uncovered(state: LedgerState, round_: Round, scans_passes: bool) -> Integers:
    """The scan of all passes is costly, so it runs only where nothing else lacks coverage."""
    rows = list_uncovered(state, round_)
    if scans_passes and round_ is state.oldest_round and not len(rows):
        return list_lacking_coverage(state, round_)
    return rows


def iterate_coverage_targets(
    state: LedgerState, time_ms: int, *, scans_passes: bool = True
) -> Iterator[Contribution]:
    """Serve the oldest round first, and audit each executor's newest work, which covers most.

    Unless `scans_passes`, omit the work whose covering pass a rollback has dropped.
    """
    drawn_rounds = [round_ for round_ in state.rounds.values() if round_.audits.is_sample_drawn]
    table, latest_work = state.table, _LatestWork(drawn_rounds)
    required = table.contributions.take(required_rows := table.list_members(RowSet.REQUIRED))
    # By coverage key: the covered index that it reaches once the pending audits pass.
    pending_coverage = np.zeros((len(table.participants), 2), np.int64)
    np.maximum.at(pending_coverage, get_coverage_keys(required), required["accept_index"])
    pending_rows = set(required_rows.tolist())
    accused = {dispute.header.executor_index for dispute in state.disputes}

    def get_coverage_key(contribution: Contribution) -> tuple[int, int]:
        return table.columns["executor"][contribution.row], int(contribution.is_substituted)

    def add_target(contribution: Contribution) -> Contribution:
        key = get_coverage_key(contribution)
        pending_coverage[key] = max(pending_coverage[key], contribution.accept_index)
        pending_rows.add(contribution.row)
        return contribution

    def needs_audit(contribution: Contribution) -> bool:
        return not (contribution.executor_index in accused or contribution.row in pending_rows)

    for round_ in drawn_rounds:
        # Waiting would not let these audits cover more.
        yield from map(add_target, filter(needs_audit, list_unaudited_surplus(round_)))
        if not is_coverage_due(state, round_, time_ms):
            continue
        rows = select_uncovered(
            table, _list_uncovered(state, round_, scans_passes), pending_coverage
        )
        for item in filter(needs_audit, (get_contribution(table, row) for row in rows)):
            if pending_coverage[get_coverage_key(item)] <= item.accept_index:
                yield add_target(latest_work.find_target(item))
