"""Collects the signatures of a majority. A replica signs only statements that it derives itself."""

import asyncio
from collections.abc import Sequence
from functools import reduce
from typing import Protocol, cast

from roundledger.ledger.state import LedgerState
from roundledger.protocol.api.attestations import AttestationRead
from roundledger.protocol.api.reads import ParticipantRead
from roundledger.protocol.certificates import Cosignature, Cosigned
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.node_set import NodeSet, create_node_set
from roundledger.protocol.orders import Order
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.protocol.rpc import Endpoint, NodeRole, RequestT
from roundledger.protocol.signatures import (
    Signed,
    SigningKey,
    Statement,
    StatementT,
    verify_signature,
)
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.peer_api import CosignReply

COSIGN_ATTESTATION = Endpoint(
    "cosign_attestation", AttestationRead, CosignReply, "Sign an attestation at `min_log_index`."
)
COSIGN_CONVICTION = Endpoint(
    "cosign_conviction", ParticipantRead, CosignReply, "Sign a conviction notice."
)
COSIGN_CREDIT = Endpoint("cosign_credit", ParticipantRead, CosignReply, "Sign a credit notice.")


class _KeyedStatement(Protocol):
    key_replacements: tuple[Signed[Order], ...]


class Cosigner:
    def __init__(self, keys: Sequence[SigningKey], cluster: Cluster, state: LedgerState) -> None:
        self._keys = {key.public_key: key for key in keys}
        self._cluster = cluster
        self._state = state

    def sign_statement(self, statement: Statement) -> CosignReply:
        node_name = self._cluster.node_name
        public_key = self._state.nodes.replica_keys.get(self._cluster.context.node_index)
        if public_key is None:
            raise UnavailableError(f"{node_name} does not vote")
        if public_key not in self._keys:
            raise UnavailableError(f"{node_name} lacks the secret half of key {public_key.hex()}")
        return CosignReply(self._keys[public_key].sign(self._state.run_id, statement).signature)

    async def collect_signatures(
        self, statement: StatementT, endpoint: Endpoint[RequestT, CosignReply], request: RequestT
    ) -> Cosigned[StatementT]:
        """`request` makes each replica derive `statement`."""
        # The voters may have changed since `statement` was derived.
        orders = cast(_KeyedStatement, statement).key_replacements
        nodes = reduce(NodeSet.apply_order, orders, create_node_set(self._state.manifest))
        replica_keys = nodes.replica_keys
        replica_count = len(replica_keys)
        majority = compute_majority(replica_count)
        replies: asyncio.Queue[Cosignature | str] = asyncio.Queue()

        async def request_signature(replica_index: int) -> None:
            node_name = NodeRole.REPLICA.format_name(replica_index)
            public_key = replica_keys[replica_index]
            try:
                reply = await self._cluster.call_replica(node_name, endpoint, request)
                verify_signature(self._state.run_id, Signed(statement, reply.signature), public_key)
            except RequestError as error:
                replies.put_nowait(str(error))
            except VerificationError:
                replies.put_nowait(f"{node_name} signed a later state of the ledger")
            else:
                replies.put_nowait(Cosignature(replica_index, reply.signature))

        cosignatures: list[Cosignature] = []
        failures: list[str] = []
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(request_signature(index)) for index in replica_keys]
            while len(cosignatures) < majority <= replica_count - len(failures):
                if isinstance(reply := await replies.get(), Cosignature):
                    cosignatures.append(reply)
                else:
                    failures.append(reply)
            for task in tasks:
                task.cancel()
        if len(cosignatures) < majority:
            raise UnavailableError(
                f"no majority signed the {statement.DOMAIN}: {'; '.join(failures)}"
            )
        cosignatures.sort(key=lambda cosignature: cosignature.replica_index)
        return Cosigned(statement, tuple(cosignatures))
