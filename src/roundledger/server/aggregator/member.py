"""The components through which an aggregator is a member of one stripe's group."""

import asyncio
from dataclasses import dataclass, field

from roundledger.protocol.api.nodes import StripeReport
from roundledger.protocol.contributions import SignedHeader
from roundledger.server.aggregator.derive.deriver import Deriver
from roundledger.server.aggregator.derive.round_sums import RoundSums
from roundledger.server.aggregator.derive.screening import StatisticsProvider
from roundledger.server.aggregator.derive.state_transfer import StateTransfer
from roundledger.server.aggregator.ingest.backpressure import WriteBacklog
from roundledger.server.aggregator.ingest.equivocation import EquivocationDetector
from roundledger.server.aggregator.ingest.pending import PendingUpdates
from roundledger.server.aggregator.ingest.replication import Replicator
from roundledger.server.aggregator.ingest.uploads import UploadHandler
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.abandoned_commits import AbandonedCommitRepairer
from roundledger.server.aggregator.repair.abandoned_uploads import AbandonedUploadCollector
from roundledger.server.aggregator.repair.archive_scrubber import ArchiveScrubber
from roundledger.server.aggregator.repair.archiver import Archiver
from roundledger.server.aggregator.repair.backup_uploads import BackupUploader
from roundledger.server.aggregator.repair.backups import scrub_backups
from roundledger.server.aggregator.repair.eviction import BackupEvictor
from roundledger.server.aggregator.repair.final_rounds import HistoryKeeper
from roundledger.server.aggregator.repair.final_state import FinalStateRepairer
from roundledger.server.aggregator.repair.initial_state import InitialStateRepairer
from roundledger.server.aggregator.repair.kept_updates import RemovedDataKeeper
from roundledger.server.aggregator.repair.ledger_guard import LedgerGuard
from roundledger.server.aggregator.repair.lost_rounds import LostRoundRepairer
from roundledger.server.aggregator.repair.open_rounds import OpenRoundRepairer
from roundledger.server.aggregator.repair.pruner import Pruner
from roundledger.server.aggregator.repair.recovery_copies import LedgerCopier, StateCopier
from roundledger.server.aggregator.repair.scrubber import Scrubber
from roundledger.server.aggregator.repair.updates import UpdateRestorer
from roundledger.server.aggregator.serve.downloads import DownloadHandler
from roundledger.server.aggregator.serve.group import GroupHandler
from roundledger.server.aggregator.serve.weights import RebuildPermits, WeightsBuilder
from roundledger.server.aggregator.store.archive import ArchiveClient
from roundledger.server.aggregator.store.catalog import (
    RoundState,
    RoundTask,
)
from roundledger.server.aggregator.store.initial_state import InitialStateFiles
from roundledger.server.aggregator.store.recovery_archive import RecoveryObjects
from roundledger.server.aggregator.store.space import DiskSpace
from roundledger.server.aggregator.store.states import StateStore
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.store.weights_store import WeightsStore
from roundledger.server.aggregator.stripe import Stripe
from roundledger.server.aggregator.tasks import ChangeSignal
from roundledger.server.node import NodeContext
from roundledger.training.aggregation import InitialStripeSource

# These limits apply to the whole process, and leave worker threads free for the open round.
MAX_CONCURRENT_READS = 3
MAX_CONCURRENT_MEASUREMENTS = 2
# Work that is off a round's critical path does not run at each of its thousands of changes.
BACKGROUND_PAUSE_MS = 20


@dataclass(frozen=True)
class SharedComponents:
    """What the stripes of one process share."""

    context: NodeContext
    ledger: LedgerView
    detector: EquivocationDetector
    backlog: WriteBacklog
    pacer: BulkPacer
    space: DiskSpace
    archive: ArchiveClient | None
    backup_archive: ArchiveClient | None
    load_initial_weights: InitialStripeSource
    # Notified when there may be something new to report to the leader.
    reportable: ChangeSignal = field(default_factory=ChangeSignal)
    read_permits: asyncio.Semaphore = field(
        default_factory=lambda: asyncio.Semaphore(MAX_CONCURRENT_READS)
    )
    # Anyone can read old updates, and a slow archive prolongs that, so deltas have their own.
    delta_permits: asyncio.Semaphore = field(
        default_factory=lambda: asyncio.Semaphore(MAX_CONCURRENT_READS)
    )
    # The same for archived rounds, which must not delay a new member's copies of the others.
    archive_permits: asyncio.Semaphore = field(
        default_factory=lambda: asyncio.Semaphore(MAX_CONCURRENT_READS)
    )
    state_copy_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    rebuild_permits: RebuildPermits = field(default_factory=RebuildPermits)
    measurement_permits: asyncio.Semaphore = field(
        default_factory=lambda: asyncio.Semaphore(MAX_CONCURRENT_MEASUREMENTS)
    )


class GroupMember:
    def __init__(self, stripe: Stripe, shared: SharedComponents) -> None:
        context, ledger, pacer = shared.context, shared.ledger, shared.pacer
        self.stripe = stripe
        self._shared = shared
        self.peers = peers = PeerGroup(context, stripe.index, stripe.settings.peer_timeout_ms)

        self.store = store = StripeStore(
            stripe, ledger, context.disk, shared.space, shared.archive, shared.backup_archive
        )
        self.states = states = StateStore(store, pacer, shared.load_initial_weights)
        self._weights_store = WeightsStore(store)

        self.pending = pending = PendingUpdates(ledger, shared.detector)
        self.replicator = Replicator(store, peers, pending, shared.reportable, shared.backlog)
        self.uploads = UploadHandler(store, pending, self.replicator, shared.detector)

        self._sums = sums = RoundSums(store, states, peers, pacer)
        transfer = StateTransfer(store, states, peers, pacer)
        self.deriver = deriver = Deriver(store, states, sums, transfer, pacer, context.problems)
        self.statistics = StatisticsProvider(
            store, states, deriver, sums, pacer, shared.measurement_permits
        )

        self.guard = guard = LedgerGuard(store, context.problems)
        self._keeper = HistoryKeeper(store, peers, pacer, guard, deriver.get_derived_round)
        self._removed_data = RemovedDataKeeper(store, peers, self._keeper)
        self._restorer = UpdateRestorer(context, store, peers)
        self._repairer = OpenRoundRepairer(store, peers, pacer, deriver, self._restorer)
        self._lost_rounds = LostRoundRepairer(
            store, peers, self._keeper, deriver, self._restorer, context.problems
        )
        self._final_state = FinalStateRepairer(store, states, deriver, transfer, pacer)

        self._weights = weights = WeightsBuilder(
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

    async def recover(self) -> None:
        """Index the disk. Raise `LedgerContradictionError` if it belongs to another history."""
        await self.states.recover()
        await self._weights_store.recover()
        headers = await self.store.rounds.recover()
        await self.guard.check_history(self.states.get_snapshot_round())
        await self.states.delete_foreign_snapshots()
        await self._keeper.recover()
        for header in headers:
            self.pending.register(header, log_index=0)

    async def run(self) -> None:
        store, states, context = self.store, self.states, self._shared.context
        scrubber = Scrubber(store, states, self._weights_store, context.random, self._shared.pacer)
        reconcilers = [
            scrubber.repair_segments,
            states.reconcile_snapshots,
            self._sums.reconcile_files,
            self._weights.reconcile_files,
            self._repairer.reconcile,
            self._repairer.reconcile_uncopied_rounds,
            self._keeper.reconcile,
            self._lost_rounds.reconcile,
            AbandonedCommitRepairer(store, self.peers, self.deriver, self._restorer).reconcile,
            self._final_state.reconcile,
            AbandonedUploadCollector(store, self.pending).reconcile,
        ]
        if store.archive:
            reconcilers.append(self._removed_data.reconcile)
        if retention_rounds := self.stripe.settings.retention_rounds:
            reconcilers.append(Pruner(store, self.peers, retention_rounds).reconcile)
        async with asyncio.TaskGroup() as tasks:
            if archive := store.archive:
                pacer = self._shared.pacer
                archiver = Archiver(
                    store, archive, states, self.peers, pacer, self.guard, context.problems
                )
                tasks.create_task(archiver.run())
                tasks.create_task(ArchiveScrubber(store, archive, self.peers, context.random).run())
                tasks.create_task(
                    scrub_backups(store, self.peers, context.random, self._removed_data.scrub_round)
                )
                evictor = BackupEvictor(store, context.problems, self._removed_data.forget_round)
                tasks.create_task(evictor.run())
                objects = RecoveryObjects(archive.client, context.run.run_id)
                lock = self._shared.state_copy_lock
                tasks.create_task(
                    StateCopier(store, states, objects, self.peers, pacer, lock).run()
                )
                if self.stripe.index == 0:
                    rank = self.peers.get_rank(0)
                    copier = LedgerCopier(
                        store.ledger, objects, self.stripe.settings, rank, context.problems
                    )
                    tasks.create_task(copier.run())
            if remote := store.remote_backups:
                tasks.create_task(BackupUploader(store, remote, self._shared.pacer).run())
            if isinstance(files := self._shared.load_initial_weights, InitialStateFiles):
                initial = InitialStateRepairer(store, self.peers, files, context.problems)
                tasks.create_task(initial.scrub_files())
                tasks.create_task(initial.repair_files())
            tasks.create_task(store.rounds.run())
            tasks.create_task(self.replicator.relay.run())
            tasks.create_task(self.replicator.run_adoption())
            tasks.create_task(scrubber.scrub_files())
            tasks.create_task(scrubber.scrub_caches())
            retry_ms = self.stripe.settings.retry_interval_ms
            for reconcile in self.pending.reconcile, self.deriver.reconcile, self._notify_reporter:
                tasks.create_task(store.changes.run_reconciler(reconcile, retry_ms))
            for reconcile in reconcilers:
                tasks.create_task(
                    store.changes.run_reconciler(reconcile, retry_ms, pause_ms=BACKGROUND_PAUSE_MS)
                )

    def is_ready(self) -> bool:
        """The slowest member of a healthy group is often one round behind."""
        return self.deriver.get_derived_round() >= max(0, self.store.ledger.state.head_round - 1)

    def request_repair(self, round_number: int) -> bool:
        """Give priority to a round whose read has failed. Return whether its repair advances."""
        if not self.store.catalog.is_incomplete(round_number):
            return False
        self._keeper.requested_rounds.add(round_number)
        return self._lost_rounds.is_advancing(round_number)

    def count_incomplete_rounds(self) -> int:
        """Return 0 only if this disk alone holds every round, and can replay any rollback.

        Neither readiness nor a report may depend on it: one object that every member has lost
        would then stop the run.
        """
        store, state = self.store, self.store.ledger.state
        unlisted_count = max(0, state.final_round - store.catalog.listed_round)
        numbers = set(store.catalog.list_rounds(RoundState.INCOMPLETE, RoundState.IRREPARABLE))
        numbers.update(
            store.catalog.get_task_rounds(RoundTask.RECOMPUTE_PARTS),
            (item.round_number for item in self._removed_data.list_unkept_readers()),
            (
                number
                for number in store.rounds.list_rounds()
                if number <= store.catalog.listed_round
            ),
            (
                number
                for number, item in state.rounds.items()
                if not self._repairer.is_complete(item)
            ),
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
            "fetched_updates_total": self._restorer.fetched_count,
            "reexecuted_updates_total": self._restorer.reexecuted_count,
            "rebuild_deltas_total": self._weights.applied_delta_count,
        }

    async def _notify_reporter(self) -> None:
        self._shared.reportable.notify()
