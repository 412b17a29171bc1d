"""The aggregator node: starts its stripes' components and routes requests to them."""

import asyncio
import logging
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import NoReturn

from roundledger.ledger.state import LedgerState
from roundledger.protocol.api import stripes
from roundledger.protocol.api.mirror import LOCATE_DELTA, LOCATE_WEIGHTS
from roundledger.protocol.replies import UnavailableError, WrongNodeError
from roundledger.protocol.rpc import Endpoint, ReplyT, RequestT, Service
from roundledger.server.aggregator import endpoints
from roundledger.server.aggregator.derive.screening import Screener
from roundledger.server.aggregator.endpoints import StatisticsReply, StatisticsRequest
from roundledger.server.aggregator.fingerprints import FingerprintStore
from roundledger.server.aggregator.holdings import StripeHoldings
from roundledger.server.aggregator.ingest.backpressure import WriteBacklog
from roundledger.server.aggregator.ingest.equivocation import EquivocationDetector
from roundledger.server.aggregator.ingest.header_spool import HeaderSpool
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.member import GroupMember, SharedComponents
from roundledger.server.aggregator.mirror.service import MirrorService
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.reporter import Reporter
from roundledger.server.aggregator.serve.dataset import DatasetService, DatasetSource
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.aggregator.store.archive import Archive, ArchiveClient
from roundledger.server.aggregator.store.changes import is_routine_command
from roundledger.server.aggregator.store.data_format import (
    FORMAT_FILE_NAME,
    check_format,
    has_current_format,
)
from roundledger.server.aggregator.store.space import DiskSpace
from roundledger.server.aggregator.stripe import Stripe
from roundledger.server.aggregator.tasks import (
    LOGGED_FAILURE_COUNT,
    RECOVERABLE_ERRORS,
)
from roundledger.server.node import NodeContext
from roundledger.server.probed_disk import create_probed_disk
from roundledger.storage.disk import StorageError
from roundledger.training.aggregation import InitialStripeSource
from roundledger.training.layout import get_update_bytes
from roundledger.training.program import create_initial_stripe
from roundledger.training.registry import load_program
from roundledger.training.warmup import load_aggregation_kernels

logger = logging.getLogger(__name__)

# Sufficient for an upload's header, Merkle proof and field names.
UPLOAD_OVERHEAD_BYTES = 4096


class Aggregator:
    def __init__(
        self,
        context: NodeContext,
        settings: AggregatorSettings,
        dataset: DatasetSource,
        load_initial_weights: InitialStripeSource | None = None,
        archive: Archive | None = None,
        backup_archive: Archive | None = None,
        mirror: Archive | None = None,
    ) -> None:
        """`load_initial_weights` takes a stripe index. None selects the program's own weights."""
        # Refuse a later release's directory before any task of the process can write to it.
        with suppress(StorageError):
            has_current_format(context.disk)
        context = replace(context, disk=create_probed_disk(context.disk, FORMAT_FILE_NAME))
        manifest = context.run.manifest
        self._context = context
        self._settings = settings
        self._is_started = False
        self.ledger = ledger = LedgerView(context)
        ledger.defer_first_anchor()
        if archive:
            ledger.is_history_unconfirmed = self._is_history_unconfirmed
        self._dataset = DatasetService(context, settings, ledger, dataset)
        held_stripes: list[Stripe] = []
        backlog = WriteBacklog(stripe_count=1)
        self._shared = shared = SharedComponents(
            context,
            ledger,
            held_stripes,
            EquivocationDetector(context, settings, ledger),
            FingerprintStore(context, settings, ledger),
            backlog,
            BulkPacer(ledger, held_stripes, context.core_count, backlog.admission.is_overloaded),
            DiskSpace(context, ledger, held_stripes, settings.min_free_bytes),
            ArchiveClient(context, archive) if archive else None,
            ArchiveClient(context, backup_archive, "backup_archive") if backup_archive else None,
            load_initial_weights or partial(create_initial_stripe, load_program(manifest.recipe)),
            self._dataset.has_all_data,
        )
        self._spool = HeaderSpool(context.disk, ledger, shared.detector)
        self._holdings = StripeHoldings(shared, settings)
        # By stripe index. It is empty until the node has caught up, and changes when a copy moves.
        self.members = self._holdings.members
        self.get_member = self._holdings.get_member
        self.mirror = MirrorService(shared, mirror, settings.mirror)
        self._reporter = Reporter(
            shared, settings, self.members.values(), self._dataset.awaits_exclusion
        )
        self.service = Service(lambda: ledger.state.position, ledger.get_applied_index)
        self._bind_endpoints()
        shared.fingerprints.bind_endpoints(self.service)

    @property
    def state(self) -> LedgerState:
        return self.ledger.state

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.ledger.run())
            tasks.create_task(self._spool.log.run())
            await asyncio.to_thread(load_aggregation_kernels, self._context.run.manifest.recipe)
            await self._recover()
            detector = self._shared.detector
            self.ledger.entry_listeners.append(detector.observe_entry)
            self.ledger.reset_listeners.append(detector.observe_reset)
            self._is_started = True
            tasks.create_task(detector.run())
            tasks.create_task(self._dataset.run())
            tasks.create_task(self._shared.fingerprints.run())
            tasks.create_task(self._spool.run_after_catch_up(self._settings.retry_interval_ms))
            tasks.create_task(self._reporter.run())
            tasks.create_task(self._holdings.run(self._run_member))
            await self._forward_ledger_changes()

    async def _run_member(self, member: GroupMember) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(member.run())
            tasks.create_task(member.guard.repeat_archive_check())
            tasks.create_task(self.mirror.run_publisher(member))
            if member.stripe.index == 0:
                store, retry_ms = member.store, self._settings.retry_interval_ms
                screener = Screener(self._context, store, self._shared.pacer, self._get_statistics)
                tasks.create_task(store.changes.run_reconciler(screener.reconcile, retry_ms))

    async def _forward_ledger_changes(self) -> NoReturn:
        are_routine: list[bool] = []
        self.ledger.entry_listeners.append(
            lambda outcome: are_routine.append(is_routine_command(outcome.command))
        )
        self.ledger.reset_listeners.append(lambda: are_routine.append(False))
        while True:
            await self.ledger.wait_for_change()
            is_routine = bool(are_routine) and all(are_routine)
            are_routine.clear()
            self._holdings.observe_ledger()
            for changes in (member.store.changes for member in self.members.values()):
                (changes.notify_routine if is_routine else changes.notify)()

    def is_ready(self) -> bool:
        is_following = self._is_started and self.ledger.is_current
        members = (member for member in self.members.values() if member.peers.is_member)
        return is_following and all(member.is_ready() for member in members)

    def _is_history_unconfirmed(self) -> bool:
        members = self.members.values()
        return not self._is_started or any(member.guard.is_contradicted for member in members)

    def collect_metrics(self) -> dict[str, float]:
        totals = Counter(
            log_index=self.ledger.state.log_index,
            disk_free_bytes=self._shared.space.free_bytes,
            disk_required_bytes=self._shared.space.count_required_bytes(),
            held_stripes=len(self.members),
            incomplete_final_rounds=0,
            evidence_headers=self._shared.detector.count_headers(),
        )
        for member in self.members.values():
            totals.update(member.collect_metrics())
        if not (self._is_started and self.ledger.is_current and self._holdings.has_all_members()):
            # A node that does not know the ledger's rounds cannot say that it has them.
            totals["incomplete_final_rounds"] = max(1, totals["incomplete_final_rounds"])
        if not self._is_started:
            del totals["unarchived_final_rounds"], totals["disk_free_bytes"]
        for client in filter(
            None, (self._shared.archive, self._shared.backup_archive, self.mirror.client)
        ):
            totals.update({f"{client.name}_{name}_total": n for name, n in client.counters.items()})
        return {f"roundledger_aggregator_{name}": value for name, value in totals.items()}

    async def _recover(self) -> None:
        """Catch up with the ledger and index the disk, however long either is unavailable."""
        failure_count = 0
        while True:
            try:
                await asyncio.to_thread(check_format, self._context.disk)
                await self._spool.recover()
                await self.ledger.synchronize()
                await self._holdings.recover()
                self.ledger.confirm_ledger()
                await self._shared.detector.recover()
                await self._shared.space.measure_disk()
                return
            except RECOVERABLE_ERRORS as error:
                failure_count += 1
                if failure_count == LOGGED_FAILURE_COUNT:
                    logger.warning("the aggregator cannot start yet: %s", error)
            await asyncio.sleep(self._settings.retry_interval_ms / 1000)

    def _bind_endpoints(self) -> None:
        bind, member = self._bind_handler, self.get_member
        bind(stripes.UPLOAD_STRIPE, self._handle_upload)
        bind(stripes.GET_WEIGHTS, lambda r: member(r.stripe_index).downloads.get_weights(r))
        bind(stripes.GET_DELTA, self._get_delta)
        bind(LOCATE_DELTA, lambda r: self.mirror.locate_delta(member(r.stripe_index), r))
        bind(LOCATE_WEIGHTS, lambda r: self.mirror.locate_weights(member(r.stripe_index), r))
        bind(stripes.GET_UPDATES, lambda r: member(r.stripe_index).downloads.get_updates(r))
        bind(
            stripes.GET_STRUCK_UPDATE,
            lambda r: member(r.stripe_index).downloads.get_struck_update(r),
        )
        bind(stripes.GET_SUM, lambda r: member(r.stripe_index).downloads.get_sum(r))
        self._dataset.bind_endpoints(self.service)
        bind(endpoints.RELAY_UPDATES, lambda r: member(r.stripe_index).replicator.handle_relay(r))
        bind(endpoints.FETCH_UPDATES, lambda r: member(r.stripe_index).group.get_updates(r))
        bind(endpoints.FETCH_OBJECT, lambda r: member(r.stripe_index).group.get_object(r))
        bind(endpoints.FETCH_INDEX, lambda r: member(r.stripe_index).group.get_index(r))
        bind(endpoints.FETCH_INVENTORY, lambda r: member(r.stripe_index).group.get_inventory(r))
        bind(endpoints.FETCH_PARITY, lambda r: member(r.stripe_index).group.get_parity(r))
        bind(endpoints.FETCH_BACKUP, lambda r: member(r.stripe_index).group.get_backup(r))
        bind(endpoints.PIN_FINAL_STATE, lambda r: member(r.stripe_index).group.pin_final_state(r))
        bind(endpoints.FORWARD_HEADERS, self._shared.detector.handle_forwarded)
        bind(endpoints.GET_STATISTICS, self._get_statistics)

    def _bind_handler(
        self, endpoint: Endpoint[RequestT, ReplyT], handler: Callable[[RequestT], Awaitable[ReplyT]]
    ) -> None:
        retry_ms = self._settings.retry_interval_ms

        async def handle_request(request: RequestT) -> ReplyT:
            if not self._is_started:
                if isinstance(request, stripes.StripeUpload):
                    await self._spool.keep_header(request.header)
                raise UnavailableError("this aggregator is catching up", retry_after_ms=retry_ms)
            try:
                return await handler(request)
            except StorageError as error:
                # The message names local paths, so it stays out of the reply.
                logger.debug("%s failed: %s", endpoint.name, error)
                is_repairing = False
                if isinstance(request, stripes.ObjectRead | stripes.UpdatesRead):
                    member = self.get_member(request.stripe_index)
                    is_repairing = member.request_repair(request.round_number)
                raise UnavailableError(
                    "this aggregator's copy is missing or damaged, and awaits repair",
                    retry_after_ms=retry_ms,
                    is_repairing=is_repairing,
                ) from error

        recipe = self._context.run.manifest.recipe
        payload_sizes = (get_update_bytes(recipe, index) for index in range(recipe.stripe_count))
        max_bytes = max(payload_sizes) + UPLOAD_OVERHEAD_BYTES
        self.service.bind(
            endpoint,
            handle_request,
            max_request_bytes=max_bytes,
            wait_for_capacity=self._shared.backlog.wait_for_capacity,
        )

    async def _handle_upload(self, upload: stripes.StripeUpload) -> stripes.UploadReply:
        member = self.get_member(index := upload.proof.leaf_index)
        if not member.peers.is_member:
            raise WrongNodeError(f"{member.peers.own_name} is no member of stripe {index}'s group")
        return await member.uploads.handle_upload(upload)

    async def _get_delta(self, request: stripes.ObjectRead) -> stripes.ByteRange:
        member = self.get_member(request.stripe_index)
        reply = await member.downloads.get_delta(request)
        self.mirror.record_download(member, request.round_number, len(reply.data))
        return reply

    async def _get_statistics(self, request: StatisticsRequest) -> StatisticsReply:
        return await self.get_member(request.stripe_index).statistics.get_statistics(request)
