"""Assembles the repairs, the scrubber and the archive's copies of one stripe.

Uploads, sums and commits of open rounds wait for none of this.
"""

import asyncio
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from functools import partial
from typing import Any

from roundledger.concurrency import run_concurrently
from roundledger.protocol.rpc import Priority, call_priority
from roundledger.server.aggregator.derive.deriver import Deriver
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.abandoned_commits import AbandonedCommitRepairer
from roundledger.server.aggregator.repair.archive_checks import ArchiveChecks
from roundledger.server.aggregator.repair.archiver import Archiver
from roundledger.server.aggregator.repair.backup_uploads import BackupUploader
from roundledger.server.aggregator.repair.backups import check_backup, replace_backup
from roundledger.server.aggregator.repair.disk_checks import DiskChecks
from roundledger.server.aggregator.repair.early_copies import EarlyCopier
from roundledger.server.aggregator.repair.early_sums import EarlySumCopier
from roundledger.server.aggregator.repair.eviction import BackupEvictor
from roundledger.server.aggregator.repair.final_rounds import FinalRoundRepairer
from roundledger.server.aggregator.repair.initial_state import InitialStateRepairer
from roundledger.server.aggregator.repair.kept_updates import RemovedDataKeeper
from roundledger.server.aggregator.repair.ledger_guard import LedgerGuard
from roundledger.server.aggregator.repair.lost_rounds import LostRoundRepairer
from roundledger.server.aggregator.repair.parities import ParityRestorer
from roundledger.server.aggregator.repair.pruner import Pruner
from roundledger.server.aggregator.repair.queue import Repair, RepairPriority, RepairQueue
from roundledger.server.aggregator.repair.recovery_copies import LedgerCopier, StateCopier
from roundledger.server.aggregator.repair.scrubber import Medium, Scrubber
from roundledger.server.aggregator.repair.shared_losses import SharedLossChecker
from roundledger.server.aggregator.repair.updates import UpdateRestorer
from roundledger.server.aggregator.store.archived_rounds import ArchivedRounds
from roundledger.server.aggregator.store.catalog import RoundState, RoundTask
from roundledger.server.aggregator.store.initial_state import InitialStateFiles
from roundledger.server.aggregator.store.recovery_archive import RecoveryObjects
from roundledger.server.aggregator.store.states import StateStore
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.store.weights_store import WeightsStore
from roundledger.server.aggregator.tasks import RetrySchedule
from roundledger.server.node import NodeContext


@dataclass(frozen=True)
class StripeParts:
    """The parts of a group member on which its maintenance works."""

    context: NodeContext
    store: StripeStore
    states: StateStore
    weights: WeightsStore
    peers: PeerGroup
    pacer: BulkPacer
    deriver: Deriver
    restorer: UpdateRestorer
    guard: LedgerGuard
    initial_files: InitialStateFiles | None
    # Shared by the stripes of a process.
    state_copy_lock: asyncio.Lock


class Maintenance:
    def __init__(self, parts: StripeParts) -> None:
        store, peers, deriver, restorer = parts.store, parts.peers, parts.deriver, parts.restorer
        self._parts = parts
        self._store = store
        self.final_rounds = FinalRoundRepairer(
            store, peers, parts.pacer, parts.guard, deriver.get_derived_round
        )
        self._lost_rounds = LostRoundRepairer(
            store, peers, self.final_rounds, deriver, restorer, parts.context.problems
        )
        self._removed_data = RemovedDataKeeper(store, peers)
        self.shared_losses = SharedLossChecker(store, peers, self.final_rounds)
        self._repairs = [
            self.final_rounds.repair,
            self._lost_rounds.repair,
            self.shared_losses.repair,
            AbandonedCommitRepairer(store, peers, deriver, restorer).repair,
        ]
        checks = DiskChecks(store, parts.states, parts.weights, parts.pacer)
        self._disk = Medium(
            [checks.check_open_rounds, checks.check_snapshots], [checks.check_final_round]
        )
        self._media = [Medium([checks.check_caches]), self._disk]
        # The work that concerns no single final round.
        self._loops: list[Callable[[], Coroutine[Any, Any, object]]] = []

    async def run(self) -> None:
        """Call once the ledger is current and `final_rounds` has indexed the disk."""
        parts, store, settings = self._parts, self._store, self._store.stripe.settings
        if files := parts.initial_files:
            initial = InitialStateRepairer(store, parts.peers, files, parts.context.problems)
            self._media.append(Medium([initial.check_files]))
            self._loops.append(initial.repair_files)
        if settings.retention_rounds:
            self._repairs.append(Pruner(store, parts.peers, settings.retention_rounds).repair)
        if store.archive:
            self._add_archiving(store.archive)
            self._add_backups()
            self._add_recovery_copies(store.archive)
        # The tasks inherit this. A repair that a replay awaits raises it again.
        call_priority.set(Priority.BULK)
        queue = RepairQueue(self._repairs, store.changes.background, settings.retry_interval_ms)
        scrubber = Scrubber(store, parts.context.random, self._media)
        await run_concurrently(run() for run in (queue.run, scrubber.run, *self._loops))

    def request_repair(self, round_number: int) -> bool:
        """Give priority to a round whose read has failed. Return whether its repair advances."""
        if not self._store.catalog.is_incomplete(round_number):
            return False
        self.final_rounds.requested_rounds.add(round_number)
        return self._lost_rounds.is_advancing(round_number)

    def list_incomplete_rounds(self) -> set[int]:
        """Return the listed rounds of which this disk lacks something that it could have."""
        store, catalog = self._store, self._store.catalog
        return {
            *catalog.list_rounds(RoundState.INCOMPLETE, RoundState.IRREPARABLE),
            *catalog.get_task_rounds(RoundTask.RECOMPUTE_PARTS),
            *(item.round_number for item in self._removed_data.list_unkept_readers()),
            *(number for number in store.rounds.list_rounds() if number <= catalog.listed_round),
        }

    def _add_archiving(self, archive: ArchivedRounds) -> None:
        parts, store, peers, pacer = self._parts, self._store, self._parts.peers, self._parts.pacer
        archiver = Archiver(
            store, archive, parts.states, peers, pacer, parts.guard, parts.context.problems
        )
        self._repairs += archiver.repairs
        if store.stripe.settings.archive_sums:
            self._repairs.append(EarlySumCopier(store, archive, peers, pacer).repair)
        self._loops += archiver.age_copies, EarlyCopier(store, archive, peers, pacer).run
        checks = ArchiveChecks(store, archive, parts.context.random)
        self._media.append(Medium(round_checks=[checks.check_round]))

    def _add_backups(self) -> None:
        parts, store, removed_data = self._parts, self._store, self._removed_data
        parities = ParityRestorer(store, parts.peers)
        backups = Repair(
            RepairPriority.OPTIONAL,
            partial(store.catalog.get_task_rounds, RoundTask.RESTORE_BACKUP),
            partial(replace_backup, store, parts.peers),
            RetrySchedule(store.stripe.settings),
        )
        self._repairs += backups, parities.repair, removed_data.repair
        if remote := store.remote_backups:
            self._repairs.append(BackupUploader(store, remote, parts.pacer).repair)
        self._disk.round_checks.extend(
            [
                partial(check_backup, store, parts.context.random),
                parities.check_round,
                removed_data.scrub_round,
            ]
        )
        evictor = BackupEvictor(store, parts.context.problems, removed_data.forget_round)
        self._loops.append(evictor.run)

    def _add_recovery_copies(self, archive: ArchivedRounds) -> None:
        parts, store, peers = self._parts, self._store, self._parts.peers
        objects = RecoveryObjects(archive.client, parts.context.run.run_id)
        lock, problems = parts.state_copy_lock, parts.context.problems
        self._loops.append(StateCopier(store, parts.states, objects, peers, parts.pacer, lock).run)
        if store.stripe.index == 0:
            settings, get_rank = store.stripe.settings, partial(peers.get_rank, 0)
            copier = LedgerCopier(store.ledger, objects, settings, get_rank, problems)
            self._loops.append(copier.run)
            self._media.append(Medium([copier.check_objects]))
