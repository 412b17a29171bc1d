"""What a majority of each stripe's group has lately told the leader."""

from collections import Counter
from collections.abc import Callable
from typing import NamedTuple, cast

from roundledger.ledger.groups import holds_stripes
from roundledger.ledger.state import LedgerState
from roundledger.protocol.api.nodes import AggregatorReport, DiskReservation
from roundledger.protocol.api.reads import Blocker
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.groups import AdvanceMove, MoveProgress
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.rpc import NodeRole


class _Confirmation(NamedTuple):
    expiry_ms: int
    # By seal index.
    results: dict[int, StripeResult]
    held_seal_indexes: tuple[int, ...]
    has_disk_space: bool
    is_rebuilding: bool
    move_progress: MoveProgress | None
    is_archive_unchecked: bool


class GroupReports:
    def __init__(self, state: LedgerState, timeout_ms: int) -> None:
        self._state = state
        self._timeout_ms = timeout_ms
        # By stripe index, then by aggregator index. Only those of the present members count.
        self._confirmations: list[dict[int, _Confirmation]] = [{} for _ in state.groups]
        # By aggregator index. They do not expire: one that returns needs its space to catch up.
        self._reservations: dict[int, tuple[str, DiskReservation]] = {}

    def add_report(self, report: AggregatorReport, now_ms: int) -> bool:
        """Replace the aggregator's earlier report. Return whether it holds other seals now."""
        has_changed = False
        self._reservations[report.aggregator_index] = report.file_system_id, report.reservation
        for stripe in report.stripes:
            confirmations = self._confirmations[stripe.stripe_index]
            previous = confirmations.get(report.aggregator_index)
            has_changed |= not previous or previous.held_seal_indexes != stripe.held_seal_indexes
            confirmations[report.aggregator_index] = _Confirmation(
                now_ms + self._timeout_ms,
                {item.seal_index: item.result for item in stripe.seal_results},
                stripe.held_seal_indexes,
                report.has_disk_space,
                stripe.is_rebuilding,
                stripe.move_progress,
                report.is_archive_unchecked,
            )
        return has_changed

    def expire_reports(self, now_ms: int) -> None:
        for confirmations in self._confirmations:
            for index in [key for key, item in confirmations.items() if item.expiry_ms <= now_ms]:
                del confirmations[index]

    def list_full_disks(self) -> set[str]:
        return {
            NodeRole.AGGREGATOR.format_name(index)
            for confirmations in self._confirmations
            for index, confirmation in confirmations.items()
            if not confirmation.has_disk_space
        }

    def find_quorum_blocker(self) -> Blocker | None:
        """A group that rebuilds its weights serves no challenger, so that is an outage too."""
        return self._find_blocker("aggregators", "reachable", lambda _: True) or self._find_blocker(
            "aggregators",
            "that have rebuilt their weights",
            lambda item: not item.is_rebuilding,
        )

    def find_disk_blocker(self) -> Blocker | None:
        return self._find_blocker(
            "disk_space", "with free disk space", lambda item: item.has_disk_space
        )

    def find_storage_blocker(self, seal_index: int) -> Blocker | None:
        return self._find_blocker(
            "storage",
            "holding the round's bytes",
            lambda item: seal_index in item.held_seal_indexes,
        )

    def has_checked_archive(self) -> bool:
        """Return whether a majority of each group has found no later history in its archive."""
        return not self._find_blocker("archive", "", lambda item: not item.is_archive_unchecked)

    def find_archive_blocker(self) -> Blocker | None:
        """If a group only lacks reports, `find_storage_blocker` names the absent members."""
        items = (item for group in self._confirmations for item in group.values())
        if not any(item.is_archive_unchecked for item in items) or self.has_checked_archive():
            return None
        return Blocker(
            "archive",
            "all nodes have started, perhaps on snapshots, and the archive has not shown that it "
            "lacks later rounds. The wait ends when it answers, with `roundledger continue`, or "
            "after history_bound round lengths and at least a minute",
        )

    def find_results(self, seal_index: int) -> tuple[StripeResult, ...] | None:
        """Return the results, if a majority of each group agrees on one."""
        results = []
        for stripe_index, group in enumerate(self._state.groups):
            votes = self._count_votes(stripe_index, seal_index)
            if max(votes.values(), default=0) < compute_majority(len(group.member_indexes)):
                return None
            results.append(max(votes, key=votes.__getitem__))
        return tuple(results)

    def list_move_progress(self) -> tuple[MoveProgress, ...]:
        """Return the targets' reports on the present phases of their moves."""
        reports = []
        for group, confirmations in zip(self._state.groups, self._confirmations, strict=True):
            if group.move and (item := confirmations.get(cast(int, group.target_index))):
                progress = item.move_progress
                if progress and progress.move_id.log_index == group.move.log_index:
                    reports.append(progress)
        return tuple(reports)

    def plan_moves(self) -> list[AdvanceMove]:
        return [AdvanceMove(item.move_id) for item in self.list_move_progress() if item.is_complete]

    def sum_neighbor_reservations(self, report: AggregatorReport) -> DiskReservation:
        neighbors = [
            reservation
            for index, (name, reservation) in self._reservations.items()
            if name and name == report.file_system_id and index != report.aggregator_index
            if holds_stripes(self._state, index)
        ]
        return DiskReservation(
            sum(item.fixed_bytes for item in neighbors), sum(item.round_bytes for item in neighbors)
        )

    def list_split_stripes(self, report: AggregatorReport) -> tuple[int, ...]:
        """Return those of the sender's stripes that cannot commit unless a member recomputes."""

        def is_split(stripe_index: int, seal_index: int) -> bool:
            votes = self._count_votes(stripe_index, seal_index)
            majority = compute_majority(len(self._state.groups[stripe_index].member_indexes))
            member_count = len(self._select_members(stripe_index))
            return max(votes.values(), default=0) < majority <= member_count == votes.total()

        return tuple(
            stripe.stripe_index
            for stripe in report.stripes
            if any(is_split(stripe.stripe_index, item.seal_index) for item in stripe.seal_results)
        )

    def _select_members(self, stripe_index: int) -> dict[int, _Confirmation]:
        confirmations, group = self._confirmations[stripe_index], self._state.groups[stripe_index]
        return {i: confirmations[i] for i in group.member_indexes if i in confirmations}

    def _count_votes(self, stripe_index: int, seal_index: int) -> Counter[StripeResult]:
        members = self._select_members(stripe_index).values()
        return Counter(item.results[seal_index] for item in members if seal_index in item.results)

    def _find_blocker(
        self, code: str, description: str, is_confirmed: Callable[[_Confirmation], bool]
    ) -> Blocker | None:
        for stripe_index, stripe_group in enumerate(self._state.groups):
            confirmations, group = self._select_members(stripe_index), stripe_group.member_indexes
            confirmed = [index for index, item in confirmations.items() if is_confirmed(item)]
            if len(confirmed) < (majority := compute_majority(len(group))):
                names = [NodeRole.AGGREGATOR.format_name(i) for i in group if i not in confirmed]
                return Blocker(
                    code,
                    f"stripe {stripe_index} has {len(confirmed)} of {majority} aggregators "
                    f"{description}; waiting for {', '.join(names)}",
                )
        return None
