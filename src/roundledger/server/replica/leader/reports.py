"""What a majority of each stripe's group has lately told the leader."""

from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from roundledger.protocol.api.nodes import AggregatorReport, SealResult
from roundledger.protocol.api.reads import Blocker
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.manifest import Manifest, compute_majority
from roundledger.protocol.rpc import NodeRole


class _Confirmation(NamedTuple):
    expiry_ms: int
    seal_result: SealResult | None
    held_seal_indexes: tuple[int, ...]
    has_disk_space: bool


class GroupReports:
    def __init__(self, manifest: Manifest, timeout_ms: int) -> None:
        self._groups = manifest.stripe_groups
        self._timeout_ms = timeout_ms
        # By stripe index, then by aggregator index.
        self._confirmations: list[dict[int, _Confirmation]] = [{} for _ in self._groups]

    def add_report(self, report: AggregatorReport, now_ms: int) -> bool:
        """Replace the aggregator's earlier report. Return whether it holds other seals now."""
        has_changed = False
        for stripe in report.stripes:
            confirmations = self._confirmations[stripe.stripe_index]
            previous = confirmations.get(report.aggregator_index)
            has_changed |= not previous or previous.held_seal_indexes != stripe.held_seal_indexes
            confirmations[report.aggregator_index] = _Confirmation(
                now_ms + self._timeout_ms,
                stripe.seal_result,
                stripe.held_seal_indexes,
                report.has_disk_space,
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
        return self._find_blocker("aggregators", "reachable", lambda _: True)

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

    def find_results(self, seal_index: int) -> tuple[StripeResult, ...] | None:
        """Return the results, if a majority of each group agrees on one."""
        results = []
        for group, confirmations in zip(self._groups, self._confirmations, strict=True):
            votes = Counter(
                item.seal_result.result
                for item in confirmations.values()
                if item.seal_result and item.seal_result.seal_index == seal_index
            )
            if max(votes.values(), default=0) < compute_majority(len(group)):
                return None
            results.append(max(votes, key=votes.__getitem__))
        return tuple(results)

    def _find_blocker(
        self, code: str, description: str, is_confirmed: Callable[[_Confirmation], bool]
    ) -> Blocker | None:
        for stripe_index, group in enumerate(self._groups):
            confirmations = self._confirmations[stripe_index]
            confirmed = [index for index, item in confirmations.items() if is_confirmed(item)]
            if len(confirmed) < (majority := compute_majority(len(group))):
                names = [NodeRole.AGGREGATOR.format_name(i) for i in group if i not in confirmed]
                return Blocker(
                    code,
                    f"stripe {stripe_index} has {len(confirmed)} of {majority} aggregators "
                    f"{description}; waiting for {', '.join(names)}",
                )
        return None
