"""The components through which an aggregator is a member of one stripe's group."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field

from roundledger.protocol.api.nodes import StripeReport
from roundledger.protocol.contributions import SignedHeader
from roundledger.server.aggregator.derive.deriver import Deriver
from roundledger.server.aggregator.derive.screening import StatisticsProvider
from roundledger.server.aggregator.ingest.backpressure import WriteBacklog
from roundledger.server.aggregator.ingest.equivocation import EquivocationDetector
from roundledger.server.aggregator.ingest.pending import PendingUpdates
from roundledger.server.aggregator.ingest.uploads import UploadHandler
from roundledger.server.aggregator.repair.archiver import Archiver
from roundledger.server.aggregator.repair.final_rounds import HistoryKeeper
from roundledger.server.aggregator.repair.open_rounds import Repairer
from roundledger.server.aggregator.repair.reexecution import Reexecutor
from roundledger.server.aggregator.repair.scrubber import Scrubber
from roundledger.server.aggregator.serve.downloads import DownloadHandler
from roundledger.server.aggregator.serve.weights import RebuildPermits, WeightsBuilder
from roundledger.server.aggregator.store.states import StateStore
from roundledger.server.aggregator.stripe import Stripe
from roundledger.server.aggregator.tasks import ChangeSignal
from roundledger.server.node import NodeContext
from roundledger.training.codecs.base import Int32Array

# These limits apply to the whole process, and leave worker threads free for the open round.
MAX_CONCURRENT_READS = 3
MAX_CONCURRENT_MEASUREMENTS = 2


@dataclass(frozen=True)
class SharedComponents:
    """What the stripes of one process share."""

    context: NodeContext
    detector: EquivocationDetector
    # Notified when there may be something new to report to the leader.
    reportable: ChangeSignal
    backlog: WriteBacklog
    load_initial_weights: Callable[[int], Int32Array]
    read_permits: asyncio.Semaphore = field(
        default_factory=lambda: asyncio.Semaphore(MAX_CONCURRENT_READS)
    )
    rebuild_permits: RebuildPermits = field(default_factory=RebuildPermits)
    measurement_permits: asyncio.Semaphore = field(
        default_factory=lambda: asyncio.Semaphore(MAX_CONCURRENT_MEASUREMENTS)
    )


class GroupMember:
    def __init__(self, stripe: Stripe, shared: SharedComponents) -> None:
        self.stripe = stripe
        self._shared = shared
        self.states = states = StateStore(stripe, shared.load_initial_weights)
        self.deriver = deriver = Deriver(stripe, states)
        self.pending = PendingUpdates(stripe, shared.detector, shared.reportable, shared.backlog)
        self.uploads = UploadHandler(stripe, self.pending, shared.detector)
        self._keeper, self._reexecutor = HistoryKeeper(stripe), Reexecutor(shared.context, stripe)
        self.repairer = Repairer(stripe, deriver, self._keeper, self._reexecutor)
        weights = WeightsBuilder(stripe, states, deriver, shared.rebuild_permits)
        self.downloads = DownloadHandler(stripe, deriver, weights, shared.read_permits)
        self.statistics = StatisticsProvider(stripe, deriver, shared.measurement_permits)

    async def recover(self) -> None:
        await self.states.recover()
        self.pending.restore(await self.stripe.rounds.recover())

    async def run(self) -> None:
        stripe, keeper = self.stripe, self._keeper
        reconcilers = [
            self.pending.reconcile,
            self.deriver.reconcile,
            self._notify_reporter,
            self.states.reconcile_snapshots,
            self.repairer.reconcile,
            keeper.reconcile,
        ]
        if archive := stripe.history.archive:
            archiver = Archiver(stripe, self.states, keeper, archive)
            reconcilers += archiver.reconcile, archiver.reconcile_deltas
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(stripe.rounds.run())
            tasks.create_task(self.pending.relay.run())
            tasks.create_task(self.pending.run_adoption())
            tasks.create_task(Scrubber(stripe, self.states, self._shared.context.random).run())
            for reconcile in reconcilers:
                tasks.create_task(
                    stripe.changes.run_reconciler(reconcile, stripe.settings.retry_interval_ms)
                )

    def is_ready(self) -> bool:
        """The slowest member of a healthy group is often one round behind."""
        return self.deriver.get_derived_round() >= max(0, self.stripe.ledger.state.head_round - 1)

    def build_report(self, durable_headers: tuple[SignedHeader, ...]) -> StripeReport:
        stripe = self.stripe
        held_seal_indexes = tuple(
            commit.seal_index
            for round_ in stripe.ledger.state.rounds.values()
            if (commit := round_.commit)
            and stripe.rounds.holds(commit.round_number, commit.results[stripe.index].delta)
            and stripe.holds_updates(round_)
        )
        seal_result = self.deriver.get_seal_result()
        return StripeReport(
            stripe.index, durable_headers, (seal_result,) if seal_result else (), held_seal_indexes
        )

    def collect_metrics(self) -> dict[str, int]:
        return {
            "pending_updates": len(self.pending.updates),
            "relay_queue_updates": self.pending.relay.count_queued(),
            "incomplete_final_rounds": len(self.stripe.incomplete_rounds),
            "damaged_files_total": self.stripe.damage_count,
            "result_mismatches_total": self.deriver.mismatch_count,
            "fetched_updates_total": self.repairer.fetched_count,
            "reexecuted_updates_total": self._reexecutor.reexecuted_count,
        }

    async def _notify_reporter(self) -> None:
        self._shared.reportable.notify()
