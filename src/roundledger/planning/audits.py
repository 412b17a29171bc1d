"""The leader's scheduling of beacon reveals and audits.

These are heuristics: the entries name their results, so replay does not depend on this module.
"""

from collections import Counter
from collections.abc import Iterator, Mapping, Set
from functools import cached_property
from itertools import islice
from operator import attrgetter

from roundledger.ledger.audits.assignment import count_free_capacities, list_due_audits
from roundledger.ledger.audits.coverage import (
    is_coverage_due,
    iterate_uncovered,
    list_unaudited_surplus,
)
from roundledger.ledger.audits.pending import needs_referee
from roundledger.ledger.audits.selection import list_undrawn_rounds
from roundledger.ledger.conditions import find_finality_blocker
from roundledger.ledger.state import Contribution, LedgerState, Round
from roundledger.protocol.entries import (
    AssignAudits,
    AuditCapacity,
    AuditTarget,
)

# The queue length of the referee while the run has no auditor.
REFEREE_AUDIT_CAPACITY = 64


def needs_beacon(state: LedgerState, time_ms: int) -> bool:
    """Return whether a draw is due. Repeats wait for the next seal unless they delay finality."""
    if any(round_.is_sealed and not round_.is_sample_drawn for round_ in state.rounds.values()):
        return True
    if any(is_coverage_due(state, round_, time_ms) for round_ in list_undrawn_rounds(state)):
        return True
    oldest = state.oldest_round
    if oldest is None or not state.audits.undrawn_repeats:
        return False
    blocker = find_finality_blocker(state, oldest, time_ms)
    return blocker is not None and blocker.code == "repeats"


def _get_coverage_key(contribution: Contribution) -> tuple[int, bool]:
    """A pass covers the earlier contributions with the same key."""
    return contribution.header.executor_index, contribution.is_substituted


class _LatestWork:
    """Finds the newest contribution whose audit would cover an earlier one."""

    def __init__(self, drawn_rounds: list[Round]) -> None:
        self._drawn_rounds = drawn_rounds

    def find_target(self, uncovered: Contribution) -> Contribution:
        executor_index = uncovered.header.executor_index
        if uncovered.is_substituted:
            latest = self._substituted_by_executor[executor_index]
        else:
            slots = (item.contributions.get(executor_index) for item in self._drawn_rounds[::-1])
            latest = next(item for item in slots if item and not item.is_substituted)
        return latest if latest.accept_index > uncovered.accept_index else uncovered

    @cached_property
    def _substituted_by_executor(self) -> dict[int, Contribution]:
        return {
            item.header.executor_index: item
            for round_ in self._drawn_rounds
            for item in sorted(
                round_.list_substituted_contributions(), key=attrgetter("accept_index")
            )
        }


def _iterate_coverage_targets(state: LedgerState, time_ms: int) -> Iterator[AuditTarget]:
    """Serve the oldest round first, and audit each executor's newest work, which covers most."""
    drawn_rounds = [round_ for round_ in state.rounds.values() if round_.is_sample_drawn]
    # By coverage key: the covered index that it reaches once the pending audits pass.
    pending_coverage: Counter[tuple[int, bool]] = Counter()
    pending_ids = set()
    latest_work = _LatestWork(drawn_rounds)

    def expect_pass(contribution: Contribution) -> None:
        key = _get_coverage_key(contribution)
        pending_coverage[key] = max(pending_coverage[key], contribution.accept_index)
        pending_ids.add(contribution.contribution_id)

    def add_target(contribution: Contribution) -> AuditTarget:
        expect_pass(contribution)
        slot = contribution.header.slot
        return AuditTarget(slot.round_number, slot.host_index)

    def needs_audit(contribution: Contribution) -> bool:
        is_accused = contribution.header.executor_index in accused
        return not (is_accused or contribution.contribution_id in pending_ids)

    for audit in state.audits.pending.values():
        if audit.is_required:
            expect_pass(state.get_audited_contribution(audit))
    accused = {dispute.header.executor_index for dispute in state.disputes}
    for round_ in drawn_rounds:
        # Waiting would not let these audits cover more.
        yield from map(add_target, filter(needs_audit, list_unaudited_surplus(round_)))
        if not is_coverage_due(state, round_, time_ms):
            continue
        for uncovered in filter(needs_audit, iterate_uncovered(state, round_)):
            if pending_coverage[_get_coverage_key(uncovered)] <= uncovered.accept_index:
                yield add_target(latest_work.find_target(uncovered))


def _iterate_best_effort_targets(state: LedgerState) -> Iterator[AuditTarget]:
    """Serve the newest round first, since finalization cancels the oldest round's audits."""
    for round_ in reversed(state.rounds.values()):
        if round_.audits.policy.best_effort:
            for host_index in round_.audits.unselected_hosts:
                yield AuditTarget(round_.round_number, host_index)


def _list_capacity_changes(
    state: LedgerState, capacities: Mapping[int, int]
) -> tuple[AuditCapacity, ...]:
    indexes = {index for index, _ in state.audits.capacities.items() ^ capacities.items()}
    return tuple(AuditCapacity(index, capacities.get(index, 0)) for index in sorted(indexes))


def _adds_referee_audit(state: LedgerState, live_auditors: Set[int], time_ms: int) -> bool:
    """Return whether logging `live_auditors` would move an audit to the referee."""
    logged_auditors = state.audits.capacities.keys()
    return live_auditors != logged_auditors and any(
        needs_referee(state, audit, live_auditors, time_ms)
        and not needs_referee(state, audit, logged_auditors, time_ms)
        for audit in state.audits.pending.values()
    )


def plan_audits(
    state: LedgerState, time_ms: int, capacities: Mapping[int, int]
) -> AssignAudits | None:
    """Return the entry that keeps the live auditors busy, or None if it would change nothing.

    A coverage audit starts only when it can run soon, because a later target covers more rounds.
    """
    capacities = {
        index: capacity
        for index, capacity in capacities.items()
        if capacity and index in state.active_auditors
    }
    if state.active_auditors and not capacities:
        return None
    moved_audits = list_due_audits(state, capacities.keys(), time_ms)
    required_audits = [audit for audit in state.audits.pending.values() if audit.is_required]
    if capacities:
        coverage_count = count_free_capacities(required_audits, capacities).total()
    else:
        coverage_count = REFEREE_AUDIT_CAPACITY - len(required_audits)
    coverage_count -= sum(audit.is_required for audit in moved_audits)
    coverage = tuple(islice(_iterate_coverage_targets(state, time_ms), max(0, coverage_count)))

    # During re-derivation, auditors' cores are better spent on substituting.
    is_rederiving = state.head_round + 1 < state.last_opened_round
    idle_count = count_free_capacities(state.audits.pending.values(), capacities).total()
    idle_count = 0 if is_rederiving else max(0, idle_count - len(moved_audits) - len(coverage))
    best_effort = tuple(islice(_iterate_best_effort_targets(state), idle_count))
    if not (
        moved_audits
        or coverage
        or best_effort
        or _adds_referee_audit(state, capacities.keys(), time_ms)
    ):
        return None
    return AssignAudits(_list_capacity_changes(state, capacities), coverage, best_effort)
