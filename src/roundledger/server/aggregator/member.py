"""The components through which an aggregator is a member of one stripe's group."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import cast

from roundledger.protocol.api.fingerprints import FINGERPRINT_STRIPE
from roundledger.protocol.api.nodes import StripeReport
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.groups import Move, MoveId, MoveProgress
from roundledger.server.aggregator.derive.deriver import Deriver
from roundledger.server.aggregator.derive.round_sums import RoundSums
from roundledger.server.aggregator.derive.screening import StatisticsProvider
from roundledger.server.aggregator.derive.state_transfer import StateTransfer
from roundledger.server.aggregator.derive.stepper import Stepper
from roundledger.server.aggregator.fingerprints import FingerprintStore
from roundledger.server.aggregator.ingest.backpressure import WriteBacklog
from roundledger.server.aggregator.ingest.equivocation import (
    HEADERS_PER_ITERATION,
    EquivocationDetector,
)
from roundledger.server.aggregator.ingest.pending import PendingUpdates
from roundledger.server.aggregator.ingest.replication import Replicator
from roundledger.server.aggregator.ingest.uploads import UploadHandler
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.member_scope import ClosableDisk, ClosableProblems, StripeSpace
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.abandoned_uploads import AbandonedUploadCollector
from roundledger.server.aggregator.repair.final_state import FinalStateRepairer
from roundledger.server.aggregator.repair.ledger_guard import LedgerGuard
from roundledger.server.aggregator.repair.maintenance import Maintenance, StripeParts
from roundledger.server.aggregator.repair.open_rounds import OpenRoundRepairer
from roundledger.server.aggregator.repair.snapshot_copies import SnapshotCopier
from roundledger.server.aggregator.repair.updates import UpdateRestorer
from roundledger.server.aggregator.rollback_throttle import RollbackThrottle
from roundledger.server.aggregator.serve.downloads import DownloadHandler
from roundledger.server.aggregator.serve.group import GroupHandler
from roundledger.server.aggregator.serve.weights import RebuildPermits, WeightsBuilder
from roundledger.server.aggregator.store.archive import ArchiveClient
from roundledger.server.aggregator.store.catalog import (
    RoundState,
)
from roundledger.server.aggregator.store.initial_state import InitialStateFiles
from roundledger.server.aggregator.store.space import DiskSpace
from roundledger.server.aggregator.store.states import StateStore
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.store.weights_store import WeightsStore
from roundledger.server.aggregator.stripe import Stripe
from roundledger.server.aggregator.tasks import BACKGROUND_PAUSE_MS, ChangeSignal
from roundledger.server.fair_queues import FairSemaphore
from roundledger.server.node import NodeContext
from roundledger.storage.disk import Disk
from roundledger.training.aggregation import InitialStripeSource

# These limits apply to the whole process, and leave worker threads free for the open round.
MAX_CONCURRENT_READS = 3
MAX_CONCURRENT_MEASUREMENTS = 2


@dataclass(frozen=True)
class SharedComponents:
    """What the stripes of one process share."""

    context: NodeContext
    ledger: LedgerView
    # Those of the present members. `pacer` and `space` share the list.
    stripes: list[Stripe]
    detector: EquivocationDetector
    fingerprints: FingerprintStore
    backlog: WriteBacklog
    pacer: BulkPacer
    space: DiskSpace
    archive: ArchiveClient | None
    backup_archive: ArchiveClient | None
    load_initial_weights: InitialStripeSource
    has_all_data: Callable[[], bool]
    # Notified when there may be something new to report to the leader.
    reportable: ChangeSignal = field(default_factory=ChangeSignal)
    read_permits: FairSemaphore = field(default_factory=lambda: FairSemaphore(MAX_CONCURRENT_READS))
    # Anyone can read old updates, and a slow archive prolongs that, so deltas have their own.
    delta_permits: FairSemaphore = field(
        default_factory=lambda: FairSemaphore(MAX_CONCURRENT_READS)
    )
    # The same for archived rounds, which must not delay a new member's copies of the others.
    archive_permits: FairSemaphore = field(
        default_factory=lambda: FairSemaphore(MAX_CONCURRENT_READS)
    )
    state_copy_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    rebuild_permits: RebuildPermits = field(default_factory=RebuildPermits)
    measurement_permits: asyncio.Semaphore = field(
        default_factory=lambda: asyncio.Semaphore(MAX_CONCURRENT_MEASUREMENTS)
    )


class GroupMember:
    def __init__(self, stripe: Stripe, shared: SharedComponents) -> None:
        ledger, pacer = shared.ledger, shared.pacer
        self._disk = ClosableDisk(shared.context.disk)
        self.problems = ClosableProblems(shared.context.problems)
        context = replace(shared.context, disk=cast(Disk, self._disk), problems=self.problems)
        self.stripe = stripe
        self._shared = shared
        throttle = RollbackThrottle(ledger, stripe) if stripe.holds_one_state else None
        self.peers = peers = PeerGroup(
            context, ledger, stripe.index, stripe.settings.peer_timeout_ms, throttle
        )

        self.space = StripeSpace(shared.space, lambda: peers.is_member)
        space = cast(DiskSpace, self.space)
        node_disk = context.node_disk or context.disk
        self.store = store = StripeStore(
            stripe, ledger, context.disk, space, shared.archive, shared.backup_archive, node_disk
        )
        self.states = states = StateStore(store, pacer, shared.load_initial_weights)
        self._weights_store = WeightsStore(store)

        self.pending = pending = PendingUpdates(ledger, shared.detector)
        self.replicator = Replicator(store, peers, pending, shared.reportable, shared.backlog)
        self.uploads = UploadHandler(store, pending, self.replicator, shared.detector)

        self._sums = sums = RoundSums(store, states, peers, pacer)
        transfer = StateTransfer(store, states, peers, pacer)
        stepper = Stepper(store, peers, pacer)
        self.deriver = deriver = Deriver(
            store, states, sums, transfer, stepper, pacer, context.problems
        )
        self.statistics = StatisticsProvider(
            store, deriver, sums, pacer, shared.measurement_permits
        )

        self.guard = guard = LedgerGuard(store, context.problems)
        self._restorer = UpdateRestorer(context, store, peers)
        self._repairer = OpenRoundRepairer(store, peers, pacer, deriver, self._restorer)
        copier = SnapshotCopier(store, states, peers)
        self._final_state = FinalStateRepairer(store, states, deriver, copier, pacer)
        loader = shared.load_initial_weights
        self._initial_files = loader if isinstance(loader, InitialStateFiles) else None
        self.maintenance = Maintenance(
            StripeParts(
                context,
                store,
                states,
                self._weights_store,
                peers,
                pacer,
                deriver,
                self._restorer,
                guard,
                self._initial_files,
                shared.state_copy_lock,
            )
        )

        self.weights = weights = WeightsBuilder(
            store, states, self._weights_store, deriver, shared.rebuild_permits
        )
        self.downloads = DownloadHandler(
            store,
            peers,
            pacer,
            deriver,
            weights,
            shared.read_permits,
            shared.delta_permits,
            shared.archive_permits,
        )
        self.group = GroupHandler(store, states, weights)
        # The phase of a move in which `_check_other_files` last succeeded.
        self._checked_move: Move | None = None
        shared.stripes.append(stripe)
        shared.space.snapshot_reservations.append(states.count_reserved_bytes)

    async def close(self) -> None:
        """Call this once `run` has ended."""
        self._shared.stripes.remove(self.stripe)
        self._shared.space.snapshot_reservations.remove(self.states.count_reserved_bytes)
        self.replicator.fail_writes()
        self.pending.close()
        self.problems.close()
        await self._disk.close()

    async def recover(self) -> None:
        """Index the disk. Raise `LedgerContradictionError` if it belongs to another history."""
        await self.states.recover()
        await self._weights_store.recover()
        headers = await self.store.rounds.recover()
        await self.guard.check_history(self.states.get_snapshot_round())
        await self.states.delete_foreign_snapshots()
        await self.maintenance.final_rounds.recover()
        for count, header in enumerate(headers, 1):
            self.pending.register(header, log_index=0)
            if count % HEADERS_PER_ITERATION == 0:
                await asyncio.sleep(0)

    async def run(self) -> None:
        store = self.store
        reconcilers = [
            self._repairer.repair_segments,
            self.states.reconcile_snapshots,
            self._sums.reconcile_files,
            self.weights.reconcile_files,
            self._repairer.reconcile,
            self._repairer.reconcile_uncopied_rounds,
            self._final_state.reconcile,
            AbandonedUploadCollector(store, self.pending).reconcile,
            self._check_other_files,
            self.maintenance.final_rounds.mark_archived_directories,
        ]
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.maintenance.run())
            tasks.create_task(store.rounds.run())
            tasks.create_task(self.replicator.relay.run())
            tasks.create_task(self.replicator.run_adoption())
            retry_ms = self.stripe.settings.retry_interval_ms
            for reconcile in self.pending.reconcile, self.deriver.reconcile:
                tasks.create_task(store.changes.run_reconciler(reconcile, retry_ms))
            # The replicator announces durable headers, and no other routine change is urgent.
            background = store.changes.background
            tasks.create_task(background.run_reconciler(self._notify_reporter, retry_ms))
            for reconcile in reconcilers:
                tasks.create_task(
                    background.run_reconciler(reconcile, retry_ms, pause_ms=BACKGROUND_PAUSE_MS)
                )

    def is_ready(self) -> bool:
        """The slowest member of a healthy group is often one round behind."""
        return self.deriver.get_derived_round() >= max(0, self.store.ledger.state.head_round - 1)

    def request_repair(self, round_number: int) -> bool:
        """Give priority to a round whose read has failed. Return whether its repair advances."""
        return self.maintenance.request_repair(round_number)

    def count_incomplete_rounds(self) -> int:
        """Return 0 only if this disk alone holds every round, and can replay any rollback.

        Neither readiness nor a report may depend on it: one object that every member has lost
        would then stop the run.
        """
        store, state = self.store, self.store.ledger.state
        unlisted_count = max(0, state.final_round - store.catalog.listed_round)
        numbers = self.maintenance.list_incomplete_rounds()
        numbers.update(
            number for number, item in state.rounds.items() if not self._repairer.is_complete(item)
        )
        has_states = self.is_ready() and self._final_state.can_roll_back()
        return max(len(numbers) + unlisted_count, int(not has_states))

    def build_report(self, durable_headers: tuple[SignedHeader, ...]) -> StripeReport:
        if self.guard.is_contradicted:
            return StripeReport(self.stripe.index, (), (), ())
        held_seal_indexes = tuple(
            round_.seal_index
            for round_ in self.store.ledger.state.rounds.values()
            if round_.seal_index is not None and self._repairer.holds_round(round_)
        )
        seal_results = tuple(self.deriver.list_seal_results())
        return StripeReport(
            self.stripe.index,
            durable_headers,
            seal_results,
            held_seal_indexes,
            self.deriver.is_rebuilding,
            move_progress=self._measure_move(),
        )

    def collect_metrics(self) -> dict[str, int]:
        return {
            "pending_updates": len(self.pending.updates),
            "relay_queue_updates": self.replicator.relay.count_queued(),
            "incomplete_final_rounds": self.count_incomplete_rounds(),
            "irreproducible_objects": len(self.store.catalog.irreproducible_digests),
            "unarchived_final_rounds": self.store.catalog.count_rounds(RoundState.UNARCHIVED),
            "evicted_backups_total": self.store.backups.evicted_count,
            "damaged_files_total": self.store.damage_count,
            "wrong_values_total": self.store.wrong_value_count,
            "result_mismatches_total": self.deriver.mismatch_count,
            "state_copies_total": self.deriver.stepper.copy_count,
            "fetched_updates_total": self._restorer.fetched_count,
            "reexecuted_updates_total": self._restorer.reexecuted_count,
            "rebuild_deltas_total": self.weights.applied_delta_count,
        }

    def _measure_move(self) -> MoveProgress | None:
        """A short disk omits parities and backups, so it is never complete."""
        if (move := self.peers.own_move) is None:
            return None
        numbers, last_round = self.maintenance.list_incomplete_rounds(), move.required_round
        is_lost = self.maintenance.shared_losses.is_confirmed
        unlisted_count = max(0, last_round - self.store.catalog.listed_round)
        round_bytes = self.stripe.count_round_bytes(len(self.store.ledger.state.active_hosts))
        parts = {
            "disk space": self.space.has_margin(0 if self.peers.is_member else round_bytes),
            "the head's weights": self.is_ready(),
            "a final checkpoint": self._final_state.can_roll_back(),
            "a dataset": self._shared.has_all_data(),
            "the initial state or the hashes of excluded data": self._checked_move == move,
        }
        return MoveProgress(
            MoveId(log_index=move.log_index, stripe_index=self.stripe.index),
            unlisted_count
            + sum(number <= last_round and not is_lost(number) for number in numbers),
            next((name for name, is_present in parts.items() if not is_present), ""),
        )

    async def _check_other_files(self) -> None:
        """The target of a move needs these too. A failed read starts the file's repair."""
        if (move := self.peers.own_move) not in (None, self._checked_move):
            if files := self._initial_files:
                for file in files.list_files(self.stripe.index):
                    await asyncio.to_thread(files.verify_file, file)
            if self.stripe.index == FINGERPRINT_STRIPE:
                await self._shared.fingerprints.copy_records()
            self._checked_move = move

    async def _notify_reporter(self) -> None:
        self._shared.reportable.notify()
