"""Lets the owner declare absent replicas lost, if the others hold every entry that a node knows.

The declaration equals a replacement on an empty disk, without the machine. It lives only in the
memory of the processes that it names. See journal/declaring-a-replica-lost.md.
"""

from contextlib import suppress

from roundledger.concurrency import get_monotonic_ms, run_concurrently
from roundledger.consensus.membership import UNUSED_NONCE, DeclaredLoss
from roundledger.protocol.api import lost_replicas
from roundledger.protocol.api.common import Empty
from roundledger.protocol.nodes import parse_node_name
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.protocol.rpc import NodeRole, Service, define_replica_endpoint
from roundledger.protocol.signatures import verify_signature
from roundledger.server.ledger_identity.decisions import Survivor, check_declaration
from roundledger.server.replica.cluster import Cluster

START_MS = 5_000

_DESCRIBE_SURVIVOR = define_replica_endpoint(
    "describe_survivor", Empty, Survivor, "Describe this process and its log, without a quorum."
)
_APPLY_DECLARATION = define_replica_endpoint(
    "apply_declaration", lost_replicas.DeclarationRequest, Empty, "Apply a checked declaration."
)


class LostReplicaService:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._start_ms = get_monotonic_ms()

    def bind_endpoints(self, service: Service) -> None:
        service.bind(lost_replicas.LIST_PROCESSES, self._list_processes)
        service.bind(lost_replicas.DECLARE_LOST, self._declare_lost)
        service.bind(_DESCRIBE_SURVIVOR, self._describe_survivor)
        service.bind(_APPLY_DECLARATION, self._apply_declaration)

    async def _list_processes(self, _: Empty) -> lost_replicas.ProcessesReply:
        if self._cluster.log.is_available():
            return lost_replicas.ProcessesReply((), is_serving=True)
        self._cluster.log.get_incarnation()  # It raises until the log runs.
        if get_monotonic_ms() - self._start_ms < START_MS:
            raise UnavailableError("this replica has just started, and the others may follow")
        survivors = await self._fetch_survivors()
        nonces = tuple(item.incarnation.nonce if item else UNUSED_NONCE for item in survivors)
        return lost_replicas.ProcessesReply(nonces, is_serving=False)

    async def _declare_lost(self, request: lost_replicas.DeclarationRequest) -> Empty:
        loss, survivors = self._verify_request(request), await self._fetch_survivors()
        check_declaration(loss, survivors)
        for index, survivor in enumerate(survivors):
            if survivor:
                name = NodeRole.REPLICA.format_name(index)
                await self._cluster.call_replica(name, _APPLY_DECLARATION, request)
        return Empty()

    async def _apply_declaration(self, request: lost_replicas.DeclarationRequest) -> Empty:
        self._cluster.log.declare_loss(self._verify_request(request))
        return Empty()

    def _verify_request(self, request: lost_replicas.DeclarationRequest) -> DeclaredLoss:
        run = self._cluster.context.run
        body = verify_signature(run.run_id, request.declaration, run.manifest.owner_key)
        return DeclaredLoss(frozenset(body.lost_indexes), body.nonces)

    async def _describe_survivor(self, _: Empty) -> Survivor:
        log, forks = self._cluster.log, self._cluster.forks
        return Survivor(
            log.get_incarnation(),
            log.get_last_position(),
            log.get_known_commit_index(),
            tuple(log.list_unsuspended_indexes()),
            forks.has_heard_followers(),
            tuple(forks.list_advanced_followers()),
            tuple(log.voter_indexes),
            log.change_count,
        )

    async def _fetch_survivors(self) -> list[Survivor | None]:
        """By replica index. The log of this replica may be too old to tell which ones vote."""
        names = self._cluster.replica_names

        async def fetch_survivor(index: int) -> Survivor | None:
            with suppress(RequestError):
                if (name := NodeRole.REPLICA.format_name(index)) in names:
                    return await self._cluster.call_replica(name, _DESCRIBE_SURVIVOR, Empty())
            return None

        index_count = 1 + max(parse_node_name(name).index for name in names)
        return await run_concurrently(map(fetch_survivor, range(index_count)))
