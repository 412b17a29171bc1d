"""The coverage audits of a sampled run."""

from collections import Counter
from collections.abc import Iterator
from functools import cached_property
from operator import attrgetter

from roundledger.ledger.audits.coverage import (
    is_coverage_due,
    iterate_uncovered,
    list_unaudited_surplus,
)
from roundledger.ledger.audits.standing import iterate_lacking_coverage
from roundledger.ledger.state import Contribution, LedgerState, Round
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)

# The queue length of the referee while the run has no auditor.
REFEREE_AUDIT_CAPACITY = 64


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
            slots = (item.find_contribution(executor_index) for item in self._drawn_rounds[::-1])
            latest = next(item for item in slots if item and not item.is_substituted)
        return latest if latest.accept_index > uncovered.accept_index else uncovered

    @cached_property
    def _substituted_by_executor(self) -> dict[ParticipantIndex, Contribution]:
        return {
            item.header.executor_index: item
            for round_ in self._drawn_rounds
            for item in sorted(
                round_.list_substituted_contributions(), key=attrgetter("accept_index")
            )
        }


def _select_uncovered(
    state: LedgerState, round_: Round, scans_passes: bool
) -> Iterator[Contribution]:
    """The scan of all passes is costly, so it runs only where nothing else lacks coverage."""
    if scans_passes and round_ is state.oldest_round and not any(iterate_uncovered(state, round_)):
        return iterate_lacking_coverage(state, round_)
    return iterate_uncovered(state, round_)


def iterate_coverage_targets(
    state: LedgerState, time_ms: int, *, scans_passes: bool = True
) -> Iterator[Contribution]:
    """Serve the oldest round first, and audit each executor's newest work, which covers most.

    Unless `scans_passes`, omit the work whose covering pass a rollback has dropped.
    """
    drawn_rounds = [round_ for round_ in state.rounds.values() if round_.audits.is_sample_drawn]
    # By coverage key: the covered index that it reaches once the pending audits pass.
    pending_coverage: Counter[tuple[int, bool]] = Counter()
    pending_ids = set()
    latest_work = _LatestWork(drawn_rounds)

    def expect_pass(contribution: Contribution) -> None:
        key = _get_coverage_key(contribution)
        pending_coverage[key] = max(pending_coverage[key], contribution.accept_index)
        pending_ids.add(contribution.contribution_id)

    def add_target(contribution: Contribution) -> Contribution:
        expect_pass(contribution)
        return contribution

    def needs_audit(contribution: Contribution) -> bool:
        is_accused = contribution.header.executor_index in accused
        return not (is_accused or contribution.contribution_id in pending_ids)

    for audit in state.audits.iterate_audits():
        if audit.is_required:
            expect_pass(state.get_audited_contribution(audit))
    accused = {dispute.header.executor_index for dispute in state.disputes}
    for round_ in drawn_rounds:
        # Waiting would not let these audits cover more.
        yield from map(add_target, filter(needs_audit, list_unaudited_surplus(round_)))
        if not is_coverage_due(state, round_, time_ms):
            continue
        for uncovered in filter(needs_audit, _select_uncovered(state, round_, scans_passes)):
            if pending_coverage[_get_coverage_key(uncovered)] <= uncovered.accept_index:
                yield add_target(latest_work.find_target(uncovered))
