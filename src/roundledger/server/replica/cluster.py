"""One replica's view of the others: who leads, whether it may serve, and how to reach them."""

from roundledger.ledger.state import LedgerState
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import Endpoint, NodeRole, ReplyT, RequestT, Service
from roundledger.server.ledger_identity.guard import ForkGuard
from roundledger.server.node import NodeContext
from roundledger.server.replica.log.replicated_log import ReplicatedLog
from roundledger.server.replica.peer_api import PEER_TIMEOUT_MS
from roundledger.server.waiting import AbortableCalls, ChangeNotifier

# A request waits this long for the replica to catch up or for an election to end. Refusing at
# once would send every client to the other replicas just when they are electing a leader.
BRIEF_WAIT_MS = 250


class Cluster:
    def __init__(
        self, context: NodeContext, log: ReplicatedLog, service: Service, state: LedgerState
    ) -> None:
        self.context = context
        self.log = log
        self.forks = ForkGuard(context, log, state)
        self.node_name = NodeRole.REPLICA.format_name(context.node_index)
        # Notified when the term, the leader or this replica's availability changes.
        self.role_changes = ChangeNotifier()
        self._service = service
        self._calls = AbortableCalls(context.transport)

    @property
    def replica_names(self) -> list[str]:
        """With or without a vote."""
        return self.context.nodes.current.list_names(NodeRole.REPLICA)

    @property
    def peer_names(self) -> list[str]:
        return [name for name in self.replica_names if name != self.node_name]

    @property
    def leader_name(self) -> str | None:
        leader_index = self.log.leader_index
        return None if leader_index is None else NodeRole.REPLICA.format_name(leader_index)

    def list_unsuspended_peers(self) -> list[str]:
        names = map(NodeRole.REPLICA.format_name, self.log.list_unsuspended_indexes())
        return [name for name in names if name != self.node_name]

    async def run(self) -> None:
        while True:
            leader_name, role = self.leader_name, self._get_role()
            await self.log.wait_for_change()
            if leader_name is not None and leader_name != self.leader_name:
                self._calls.abort_calls(leader_name)
            if role != self._get_role():
                self.role_changes.notify()

    async def wait_until_serving(self, timeout_ms: int = BRIEF_WAIT_MS) -> None:
        if not await self.role_changes.wait_until(self.log.is_available, timeout_ms):
            raise self.build_stall_error()

    def build_stall_error(self) -> UnavailableError:
        reason = self.log.get_status().stall_reason
        return UnavailableError(f"{self.node_name} is not serving: {reason}")

    async def call_leader(self, endpoint: Endpoint[RequestT, ReplyT], request: RequestT) -> ReplyT:
        """Make one attempt, which ends as soon as the leader changes."""
        await self.wait_until_serving()
        return await self.call_replica(self.leader_name or self.node_name, endpoint, request)

    async def call_replica(
        self, node_name: str, endpoint: Endpoint[RequestT, ReplyT], request: RequestT
    ) -> ReplyT:
        if node_name == self.node_name:
            return await self._service.dispatch(endpoint, request)
        return await self._calls.call(node_name, endpoint, request, timeout_ms=PEER_TIMEOUT_MS)

    def _get_role(self) -> tuple[object, ...]:
        log = self.log
        return (
            log.term,
            log.leader_index,
            log.is_available(),
            log.is_ready_leader(),
            log.is_current_learner(),
        )
