"""Makes the replicated log follow the owner's orders about voters, and refuses untimely ones.

The log alone keeps each change safe. These checks keep it from costing availability or old records.
"""

import asyncio
from contextlib import suppress
from typing import NoReturn

from roundledger.concurrency import run_concurrently
from roundledger.consensus.voter_changes import MIN_VOTER_COUNT
from roundledger.protocol.api.common import Empty, Read
from roundledger.protocol.api.servers import (
    GET_REPLICA_REPORTS,
    ReplicaReport,
    ReplicaReports,
)
from roundledger.protocol.errors import ConfigurationError, CorruptMemoryError, VerificationError
from roundledger.protocol.node_set import verify_node_orders
from roundledger.protocol.nodes import (
    AddNode,
    ChangeReplicas,
    NodeChange,
    RemoveNode,
    parse_node_name,
)
from roundledger.protocol.orders import Order
from roundledger.protocol.replies import InvalidRequestError, RequestError
from roundledger.protocol.rpc import NodeRole, Service, define_replica_endpoint
from roundledger.protocol.signatures import Signed, verify_signature
from roundledger.server.ledger_identity.markers import write_floor
from roundledger.server.referee_orders import verify_key_generation, verify_node_record
from roundledger.server.replica.cluster import BRIEF_WAIT_MS, Cluster
from roundledger.server.replica.log.leadership_transfer import LeadershipTransfer
from roundledger.server.replica.state.applier import Applier
from roundledger.server.replica.state.history import HistoryStore
from roundledger.server.waiting import Batcher
from roundledger.storage.disk import StorageError

CHECK_INTERVAL_MS = 100
# While the run has no learner. A promotion is urgent, because certificates already count on it.
IDLE_INTERVAL_MS = 1_000
# Anybody can ask for the reports, and each answer costs a call to every replica.
MIN_REPORT_INTERVAL_MS = 100

_REPORT_REPLICA = define_replica_endpoint(
    "report_replica", Read, ReplicaReport, "Say whether this replica holds the whole ledger."
)


class VoterChanges:
    def __init__(
        self,
        cluster: Cluster,
        applier: Applier,
        history: HistoryStore,
        transfer: LeadershipTransfer,
    ) -> None:
        self._cluster = cluster
        self._log = cluster.log
        self._applier = applier
        self._history = history
        self._transfer = transfer
        self._reports: Batcher[None] = Batcher(self._collect_reports)
        self._latest_reports = ReplicaReports((), 0, (), ())

    def bind_endpoints(self, service: Service) -> None:
        service.bind(GET_REPLICA_REPORTS, self._get_reports)
        service.bind(_REPORT_REPLICA, self._report_replica)

    async def run(self) -> NoReturn:
        log, state, table = self._log, self._applier.state, self._cluster.context.nodes
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._reports.run())
            while True:
                table.follow_ledger(state)  # Also as a learner, which never serves.
                indexes = [parse_node_name(name).index for name in self._cluster.replica_names]
                log.set_replicas(indexes, self._list_ordered_voters())
                await self._store_floor()
                if log.is_leaving_leader():
                    await self._transfer.leave_leadership()
                is_settled = indexes == log.voter_indexes == list(state.nodes.replica_keys)
                await asyncio.sleep((IDLE_INTERVAL_MS if is_settled else CHECK_INTERVAL_MS) / 1000)

    async def check_order(self, order: Signed[Order]) -> None:
        """Raise `InvalidRequestError` if it changes the nodes, and now is not the time."""
        action, context, state = order.body.action, self._cluster.context, self._applier.state
        if not isinstance(action, NodeChange) or order in state.nodes.orders:
            return
        verify_signature(context.run.run_id, order, context.run.manifest.owner_key)
        if isinstance(action, AddNode):
            try:
                verify_node_record(action.node)
                verify_key_generation(action.node, context.key_generation)
            except ConfigurationError as error:
                raise InvalidRequestError(str(error)) from error
            return
        if isinstance(action, RemoveNode) and action.node.role is not NodeRole.REPLICA:
            return
        if isinstance(action, ChangeReplicas) and len(action.voters) < MIN_VOTER_COUNT:
            raise InvalidRequestError(f"a run keeps at least {MIN_VOTER_COUNT} voting replicas")
        reports = await self._get_reports(Empty())
        # A retry may find the order applied, and then its outcome is the ledger's to tell.
        await self._applier.synchronize()
        is_new = order.body.sequence_number > state.nodes.last_number
        if is_new and (cause := reports.explain_untimely_order(state.nodes, action)):
            raise InvalidRequestError(f"the replicas cannot change yet: {cause}")

    def _list_ordered_voters(self) -> list[int]:
        """No other replica checks a leader's change, so it rests on the owner's signatures."""
        nodes = self._applier.state.nodes
        if list(nodes.replica_keys) != self._log.voter_indexes and self._log.is_ready_leader():
            try:
                nodes = verify_node_orders(self._cluster.context.run, nodes.orders)
            except VerificationError as error:
                raise CorruptMemoryError(f"an order about nodes has changed: {error}") from error
        return list(nodes.replica_keys)

    async def _store_floor(self) -> None:
        context, change_count = self._cluster.context, self._log.count_committed_changes()
        if change_count <= self._log.floor or not context.node_disk:
            return
        try:
            await asyncio.to_thread(
                write_floor, context.node_disk, context.run.run_id, change_count
            )
        except StorageError as error:
            message = f"cannot record a change of the voters in its node directory: {error}"
            context.problems.report_problem("node_directory_failing", message, subject="floor")
        else:
            context.problems.clear_problem("node_directory_failing", subject="floor")
            self._log.record_floor(change_count)

    async def _get_reports(self, _: Empty) -> ReplicaReports:
        await self._applier.synchronize()
        await self._reports.submit_item(None)
        return self._latest_reports

    async def _collect_reports(self, _: list[None]) -> None:
        await asyncio.sleep(MIN_REPORT_INTERVAL_MS / 1000)
        log, request = self._log, Read(min_log_index=self._log.commit_index)

        async def fetch_report(name: str) -> ReplicaReport | None:
            with suppress(RequestError):
                return await self._cluster.call_replica(name, _REPORT_REPLICA, request)
            return None

        replies = await run_concurrently(map(fetch_report, self._cluster.replica_names))
        self._latest_reports = ReplicaReports(
            *log.describe_committed_voters(),
            tuple(log.list_unsuspended_indexes()),
            tuple(filter(None, replies)),
        )

    async def _report_replica(self, request: Read) -> ReplicaReport:
        log = self._log
        has_applied = await self._applier.changes.wait_until(
            lambda: self._applier.state.log_index >= request.min_log_index, BRIEF_WAIT_MS
        )
        is_current = log.is_available() or log.is_current_learner()
        return ReplicaReport(
            log.replica_index,
            bool(has_applied and is_current) and not log.get_incarnation().is_disk_failing,
            log.uncopied_entry_count + self._history.uncopied_round_count,
            log.floor,
        )
