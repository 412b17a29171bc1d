"""The coverage and best-effort audits that the leader adds to the sample of a version 2 ledger."""

from collections.abc import Iterator
from itertools import islice

import numpy as np

from roundledger.ledger.audits.draw_generator import DrawGenerator
from roundledger.ledger.audits.draws import can_balance
from roundledger.ledger.audits.eligibility import is_candidate
from roundledger.ledger.audits.pool import is_pool_absent, is_pool_depleted
from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.compilation import kernel
from roundledger.ledger.table.layout import MISSING, Arrays, Integers, ReasonCode, RowSet
from roundledger.planning.audits.queues import list_queued_audits
from roundledger.planning.audits.targets import REFEREE_AUDIT_CAPACITY, iterate_coverage_targets
from roundledger.protocol.identifiers import ContributionId


@kernel
def _can_take_audit(table: Arrays, row: int, reason: int, auditor: int) -> bool:
    return can_balance(table, row, reason) and is_candidate(table, row, auditor)


class FreeCapacity:
    """How far the queue of each auditor with a share is below its capacity, during one plan."""

    def __init__(
        self, state: LedgerState, generator: DrawGenerator, auditors: Integers, capacities: Integers
    ) -> None:
        self._table, self._generator = state.table, generator
        is_depleted = is_pool_depleted(state.audits.pool)
        ready, shares = generator.list_shares()
        has_share = np.isin(auditors, [] if is_depleted else ready[shares > 0])
        auditors, capacities = auditors[has_share], capacities[has_share]
        queued = list_queued_audits(state.table)
        counts = capacities - queued.count_by_auditor(queued.is_required)[auditors]
        optional_counts = queued.count_by_auditor(~queued.is_required)[auditors]
        # For required audits, which displace the optional ones, and for any audit.
        self.required_count = int(np.maximum(0, counts).sum())
        self.idle_count = int(np.maximum(0, counts - optional_counts).sum())
        self._auditors, self._counts = auditors[counts > 0].tolist(), counts[counts > 0].tolist()

    def balance_audits(self, rows: Integers, reasons: Integers) -> Integers:
        """Return the auditor of each audit that may go to one with capacity, or `MISSING`."""
        chosen, offsets = (
            np.full(len(rows), MISSING),
            np.flatnonzero(reasons == ReasonCode.COVERAGE.value),
        )
        numbers = self._generator.compute_numbers("balance", rows[offsets]).tolist()
        for offset, number in zip(offsets.tolist(), numbers, strict=True):
            if not self._auditors:
                break
            auditor = self._auditors[rank := number % len(self._auditors)]
            if _can_take_audit(
                self._table.arrays, rows.item(offset), reasons.item(offset), auditor
            ):
                chosen[offset] = auditor
                self._counts[rank] -= 1
                if not self._counts[rank]:
                    del self._auditors[rank], self._counts[rank]
        return chosen


class AdditionPlanner:
    def __init__(self, state: LedgerState, generator: DrawGenerator) -> None:
        self._state = state
        self._generator = generator
        # By seal index: the round's unselected contributions, in a secret order.
        self._best_effort_ids: dict[int, list[ContributionId]] = {}

    def clear_rankings(self) -> None:
        self._best_effort_ids.clear()

    def list_additions(
        self, time_ms: int, capacity: FreeCapacity, sample_count: int, scans_passes: bool
    ) -> list[tuple[int, ReasonCode]]:
        """A coverage audit starts only when it can run soon, because a later target covers more."""
        state = self._state
        max_count = capacity.required_count - sample_count
        required_count = state.table.count_members(RowSet.REQUIRED)
        if not state.active_auditors or is_pool_absent(state):
            max_count = REFEREE_AUDIT_CAPACITY - required_count
        elif state.audits.pool.online and not capacity.required_count:
            # Auditors that lapsed, or left without an entry, have no capacity. Only a required
            # audit leads to their replacement by the referee.
            max_count = int(not required_count)
        targets = iterate_coverage_targets(state, time_ms, scans_passes=scans_passes)
        additions = [(item.row, ReasonCode.COVERAGE) for item in islice(targets, max(0, max_count))]
        # During re-derivation, auditors' cores are better spent on substituting.
        if state.head_round + 1 >= state.last_opened_round:
            idle_count = max(0, capacity.idle_count - sample_count - len(additions))
            covered_rows = {row for row, _ in additions}
            rows = islice(self._iterate_best_effort_rows(), idle_count)
            additions += ((row, ReasonCode.BEST_EFFORT) for row in rows if row not in covered_rows)
        return additions

    def _iterate_best_effort_rows(self) -> Iterator[int]:
        """Serve the newest round first, since finalization cancels the oldest round's audits."""
        table = self._state.table
        rounds = {
            round_.seal_index: round_
            for round_ in reversed(self._state.rounds.values())
            if round_.seal_index
            and round_.audits.is_sample_drawn
            and round_.audits.policy.best_effort
        }
        self._best_effort_ids = {key: self._best_effort_ids.get(key, []) for key in rounds}
        orders = table.arrays.orders[RowSet.UNSELECTED.value]
        for seal_index, round_ in rounds.items():
            ranking = self._best_effort_ids[seal_index]
            if not ranking and len(rows := round_.audits.list_members(RowSet.UNSELECTED)):
                numbers = self._generator.compute_numbers("best-effort", rows)
                ranking += table.list_ids(rows[numbers.argsort()])
            while ranking:
                if orders.item(row := ranking.pop() - table.first_id):
                    yield row
