"""Declares replicas lost that did not return after a power cut."""

from collections.abc import Iterable

from roundledger.client.calls.session import Session
from roundledger.protocol.api.common import Empty, Read
from roundledger.protocol.api.lost_replicas import (
    DECLARE_LOST,
    LIST_PROCESSES,
    DeclarationRequest,
    LossDeclaration,
)
from roundledger.protocol.api.reads import GET_RUN
from roundledger.protocol.manifest import Run
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import SigningKey


async def declare_lost(
    session: Session, run: Run, owner_key: SigningKey, replica_indexes: Iterable[int]
) -> bool:
    """Return once a replica serves: False if one did so without the declaration."""
    processes = await session.call_replica(LIST_PROCESSES, Empty())
    if processes.is_serving:
        return False
    lost_indexes = tuple(sorted(set(replica_indexes)))
    declaration = LossDeclaration(lost_indexes=lost_indexes, nonces=processes.nonces)
    request = DeclarationRequest(owner_key.sign(run.run_id, declaration))
    names = [NodeRole.REPLICA.format_name(i) for i, nonce in enumerate(processes.nonces) if nonce]
    await session.call(names, DECLARE_LOST, request)
    await session.call_replica(GET_RUN, Read())
    return True
