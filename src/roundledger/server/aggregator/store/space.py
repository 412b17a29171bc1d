"""Divides a file system's free space, so that a short disk only delays rounds.

Space is freed by finalizing and archiving the oldest round. Each kind of write therefore leaves
room for the kinds that are closer to that. See journal/disk-reservation.md.
"""

import asyncio
from collections.abc import Callable, Sequence
from enum import IntEnum

from roundledger.protocol.api.nodes import DiskReservation
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.sizes import StripeSizes
from roundledger.server.node import NodeContext
from roundledger.storage.disk import StorageError

# Eviction starts this many rounds before the disk would delay a new one.
EVICTION_MARGIN_ROUNDS = 1


class SpaceUse(IntEnum):
    """The number of whole rounds that must still fit after a write."""

    # The updates of the oldest non-final round, and of final rounds.
    OLDEST_ROUND = 0
    # A rollback may have to store the oldest round again.
    LATER_ROUND = 1
    # A new round, or a file that only saves time.
    OPTIONAL = 2


class DiskSpace:
    """Snapshots, deltas and result files are never refused: the reserve is for them."""

    def __init__(
        self,
        context: NodeContext,
        ledger: LedgerView,
        stripes: Sequence[StripeSizes],
        min_free_bytes: int,
    ) -> None:
        self._context = context
        self._ledger = ledger
        self._stripes = stripes
        self._min_free_bytes = min_free_bytes
        # Each returns the size of the snapshots that one stripe has yet to write.
        self.snapshot_reservations: list[Callable[[], int]] = []
        # The total of the other aggregators on this file system, which the leader reports.
        self.neighbor_reservation = DiskReservation(0, 0)
        self.free_bytes = 0
        # Every stripe asks for it. Like `free_bytes`, it has the snapshots of the last measurement.
        self._cached_reservation: tuple[tuple[int, int, int], DiskReservation] | None = None

    async def measure_disk(self) -> None:
        try:
            self.free_bytes = await asyncio.to_thread(self._context.disk.get_free_bytes)
        except StorageError:
            self.free_bytes = 0
        self._cached_reservation = None
        if self.can_open_round():
            self._context.problems.clear_problem("disk_space")
        else:
            self._context.problems.report_problem(
                "disk_space",
                f"the file system has free_bytes={self.free_bytes:,}, and its aggregators need "
                f"{self.count_required_bytes():,} for a new round",
            )

    def compute_reservation(self) -> DiskReservation:
        state = self._ledger.state
        host_count = len(state.active_hosts)
        result_bytes = sum(
            stripe.count_finishing_bytes(host_count, len(state.rounds)) for stripe in self._stripes
        )
        snapshot_bytes = sum(count_bytes() for count_bytes in self.snapshot_reservations)
        return DiskReservation(
            snapshot_bytes + result_bytes,
            sum(stripe.count_round_bytes(host_count) for stripe in self._stripes),
        )

    def count_required_bytes(self, margin_rounds: int = 0) -> int:
        """Return the free space that a new round needs, plus the size of `margin_rounds`."""
        return self._min_free_bytes + self._count_reserved_bytes(SpaceUse.OPTIONAL + margin_rounds)

    def count_spare_bytes(self) -> int:
        """Leave space for the history bound, or each backlog would evict what was just restored."""
        state = self._ledger.state
        unopened_count = state.policy.history_bound - len(state.rounds)
        margin_rounds = max(EVICTION_MARGIN_ROUNDS + 1, unopened_count)
        return self.free_bytes - self.count_required_bytes(margin_rounds)

    def can_open_round(self) -> bool:
        return self.free_bytes > self.count_required_bytes()

    def has_room(self, byte_count: int, use: SpaceUse) -> bool:
        return self.free_bytes - byte_count >= self._count_reserved_bytes(use)

    def allocate_bytes(self, byte_count: int, use: SpaceUse) -> None:
        """Count a write until the next measurement, or raise `StorageError`."""
        if not self.has_room(byte_count, use):
            raise StorageError(
                f"cannot write {byte_count} bytes: of free_bytes={self.free_bytes}, "
                f"{self._count_reserved_bytes(use)} are reserved"
            )
        self.free_bytes -= byte_count

    def _count_reserved_bytes(self, round_count: int) -> int:
        state = self._ledger.state
        key = len(state.active_hosts), len(state.rounds), len(self._stripes)
        if self._cached_reservation is None or self._cached_reservation[0] != key:
            self._cached_reservation = key, self.compute_reservation()
        reservations = self._cached_reservation[1], self.neighbor_reservation
        return sum(item.fixed_bytes + round_count * item.round_bytes for item in reservations)
