"""The leader's scheduling of beacon reveals and audits.

These are heuristics: the entries name their results, so replay does not depend on this module.
"""

from collections import Counter
from collections.abc import Iterator, Mapping, Set
from itertools import islice

from roundledger.ledger.assignment import count_free_capacities, list_due_audits
from roundledger.ledger.audits import needs_referee
from roundledger.ledger.conditions import find_finality_blocker, is_coverage_due, iterate_uncovered
from roundledger.ledger.selection import list_undrawn_rounds
from roundledger.ledger.state import Contribution, LedgerState, Round
from roundledger.protocol.entries import (
    AssignAudits,
    AuditCapacity,
    AuditTarget,
)
from roundledger.protocol.manifest import Coverage

# The queue length of the referee while the run has no auditor.
REFEREE_AUDIT_CAPACITY = 64


def needs_beacon(state: LedgerState, time_ms: int) -> bool:
    """Return whether a draw is due. Repeats wait for the next seal unless they delay finality."""
    if any(round_.is_sealed and not round_.is_sample_drawn for round_ in state.rounds.values()):
        return True
    if any(is_coverage_due(state, round_, time_ms) for round_ in list_undrawn_rounds(state)):
        return True
    oldest = state.oldest_round
    if oldest is None or not state.undrawn_repeats:
        return False
    blocker = find_finality_blocker(state, oldest, time_ms)
    return blocker is not None and blocker.code == "repeats"


def _find_latest_work(drawn_rounds: list[Round], uncovered: Contribution) -> Contribution:
    """Return the newest contribution whose audit would cover `uncovered`."""
    executor_index = uncovered.header.executor_index
    for round_ in reversed(drawn_rounds):
        own = round_.contributions.get(executor_index)
        if own and own.header.executor_index == executor_index:
            return own if own.accept_index > uncovered.accept_index else uncovered
    return uncovered


def _iterate_coverage_targets(state: LedgerState, time_ms: int) -> Iterator[AuditTarget]:
    """Serve the oldest round first, and audit each executor's newest work, which covers most."""
    drawn_rounds = [round_ for round_ in state.rounds.values() if round_.is_sample_drawn]
    # By executor: the covered index that it reaches once its pending audits pass.
    pending_coverage: Counter[int] = Counter()
    pending_ids = set()

    def expect_pass(contribution: Contribution) -> None:
        executor = contribution.header.executor_index
        pending_coverage[executor] = max(pending_coverage[executor], contribution.accept_index)
        pending_ids.add(contribution.contribution_id)

    for audit in state.audits.values():
        if audit.is_required:
            expect_pass(state.get_audited_contribution(audit))
    accused = {dispute.header.executor_index for dispute in state.disputes}
    for round_ in drawn_rounds:
        if round_.audit_policy.coverage is not Coverage.LATEST:
            continue
        if not is_coverage_due(state, round_, time_ms):
            return
        # Newest first: one audit then covers all the slots that a substitute filled.
        for uncovered in reversed(list(iterate_uncovered(state, round_))):
            executor_index = uncovered.header.executor_index
            if (
                executor_index not in accused
                and uncovered.contribution_id not in pending_ids
                and pending_coverage[executor_index] <= uncovered.accept_index
            ):
                target = _find_latest_work(drawn_rounds, uncovered)
                expect_pass(target)
                yield AuditTarget(target.header.slot.round_number, target.header.slot.host_index)


def _iterate_best_effort_targets(state: LedgerState) -> Iterator[AuditTarget]:
    """Serve the newest round first, since finalization cancels the oldest round's audits."""
    for round_ in reversed(state.rounds.values()):
        if round_.audit_policy.best_effort:
            for host_index in round_.unselected_hosts:
                yield AuditTarget(round_.round_number, host_index)


def _list_capacity_changes(
    state: LedgerState, capacities: Mapping[int, int]
) -> tuple[AuditCapacity, ...]:
    indexes = {index for index, _ in state.audit_capacities.items() ^ capacities.items()}
    return tuple(AuditCapacity(index, capacities.get(index, 0)) for index in sorted(indexes))


def _adds_referee_audit(state: LedgerState, live_auditors: Set[int]) -> bool:
    """Return whether logging `live_auditors` would move an audit to the referee."""
    logged_auditors = state.audit_capacities.keys()
    return live_auditors != logged_auditors and any(
        needs_referee(state, audit, live_auditors)
        and not needs_referee(state, audit, logged_auditors)
        for audit in state.audits.values()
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
    required_audits = [audit for audit in state.audits.values() if audit.is_required]
    if capacities:
        coverage_count = count_free_capacities(required_audits, capacities).total()
    else:
        coverage_count = REFEREE_AUDIT_CAPACITY - len(required_audits)
    coverage_count -= sum(audit.is_required for audit in moved_audits)
    coverage = tuple(islice(_iterate_coverage_targets(state, time_ms), max(0, coverage_count)))

    # During re-derivation, auditors' cores are better spent on substituting.
    is_rederiving = state.head_round + 1 < state.last_opened_round
    idle_count = count_free_capacities(state.audits.values(), capacities).total()
    idle_count = 0 if is_rederiving else max(0, idle_count - len(moved_audits) - len(coverage))
    best_effort = tuple(islice(_iterate_best_effort_targets(state), idle_count))
    if not (
        moved_audits or coverage or best_effort or _adds_referee_audit(state, capacities.keys())
    ):
        return None
    return AssignAudits(_list_capacity_changes(state, capacities), coverage, best_effort)
