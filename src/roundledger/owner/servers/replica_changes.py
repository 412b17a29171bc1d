"""The steps by which a replica gets its vote, and by which a node leaves the run.

Each function continues where an interrupted call stopped. They touch no file.
"""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial

from roundledger.client.calls.session import Session
from roundledger.concurrency import get_monotonic_ms
from roundledger.consensus.voter_changes import MIN_VOTER_COUNT
from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.servers import GET_REPLICA_REPORTS, ReplicaReports
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import MAX_REPLICA_COUNT
from roundledger.protocol.node_set import NodeSet
from roundledger.protocol.nodes import ChangeReplicas, RemoveNode, ReplicaKey, parse_node_name
from roundledger.protocol.orders import Action
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import NodeRole

POLL_INTERVAL_MS = 200


@dataclass
class ReplicaChanger:
    session: Session
    # Returns the ledger's present nodes.
    fetch_nodes: Callable[[], Awaitable[NodeSet]]
    issue_action: Callable[[Action], Awaitable[object]]
    # Called with the number of changes that are committed, before a change counts as complete.
    record_floor: Callable[[int], None]
    # Called with each new cause of a wait.
    report_wait: Callable[[str], None] = lambda cause: None
    timeout_ms: float = float("inf")

    async def promote_replica(self, node_name: str) -> None:
        """Wait until the learner has caught up, and return once its vote is final."""
        await self._change_voters(partial(_plan_promotion, node_name))
        await self._complete_change()

    async def remove_node(self, node_name: str) -> None:
        """A replica loses its vote first. The ledger refuses an aggregator that holds stripes."""
        if node_name in (nodes := await self.fetch_nodes()).removed_names:
            return
        _require_node(nodes, node_name)
        if (node := parse_node_name(node_name)).role is NodeRole.REPLICA:
            await self._change_voters(partial(_plan_demotion, node_name))
            await self._complete_change()
        await self.issue_action(RemoveNode(node))

    async def _change_voters(self, plan_change: Callable[[NodeSet], ChangeReplicas | None]) -> None:
        """Plan again during the wait, because another command may change the voters meanwhile."""

        def explain_wait(nodes: NodeSet, reports: ReplicaReports) -> str | None:
            action = plan_change(nodes)
            return reports.explain_untimely_order(nodes, action) if action else None

        if action := plan_change(await self._wait_for_reports(explain_wait)):
            await self.issue_action(action)

    async def _complete_change(self) -> None:
        await self._wait_for_reports(
            lambda nodes, reports: reports.explain_incomplete_change(list(nodes.replica_keys))
        )

    async def _wait_for_reports(
        self, explain_wait: Callable[[NodeSet, ReplicaReports], str | None]
    ) -> NodeSet:
        """Return the nodes for which the wait has ended."""
        deadline_ms, last_cause = get_monotonic_ms() + self.timeout_ms, None
        nodes = await self.fetch_nodes()
        while True:
            reports = await self.session.call_replica(GET_REPLICA_REPORTS, Empty())
            self.record_floor(reports.change_count)
            if reports.voter_indexes != tuple(nodes.replica_keys):
                nodes = await self.fetch_nodes()
            if (cause := explain_wait(nodes, reports)) is None:
                return nodes
            if get_monotonic_ms() >= deadline_ms:
                raise UnavailableError(f"{cause}; repeat the command to go on")
            if cause != last_cause:
                self.report_wait(last_cause := cause)
            await asyncio.sleep(POLL_INTERVAL_MS / 1000)


def _require_node(nodes: NodeSet, node_name: str) -> None:
    if not nodes.has_node(node_name):
        raise ConfigurationError(f"{node_name!r:.40} is not one of {', '.join(nodes.list_names())}")


def _plan_promotion(node_name: str, nodes: NodeSet) -> ChangeReplicas | None:
    _require_node(nodes, node_name)
    if node_name in nodes.voter_names:
        return None
    record = nodes.added.get(node_name)
    if not record or not record.replica_key:
        raise ConfigurationError(f"{node_name} is no replica that has yet to vote")
    if len(nodes.voters) >= MAX_REPLICA_COUNT:
        raise ConfigurationError(f"a run has at most {MAX_REPLICA_COUNT} voting replicas")
    voter = ReplicaKey(index=record.id.index, public_key=record.replica_key)
    return ChangeReplicas(tuple(sorted([*nodes.voters, voter], key=lambda item: item.index)))


def _plan_demotion(node_name: str, nodes: NodeSet) -> ChangeReplicas | None:
    if node_name not in nodes.voter_names:
        return None
    voters = tuple(item for item in nodes.voters if item.index != parse_node_name(node_name).index)
    if len(voters) < MIN_VOTER_COUNT:
        raise ConfigurationError(
            f"a run keeps at least {MIN_VOTER_COUNT} voting replicas; add another first"
        )
    return ChangeReplicas(voters)
