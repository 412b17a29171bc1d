"""Logs the latest revision of the ledger's rules, once every replica can apply it."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from roundledger.ledger.revisions import needs_revision
from roundledger.protocol.api.nodes import ProposeRequest, StateCheck
from roundledger.protocol.entries import ActivateRevision
from roundledger.protocol.replies import RequestError
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.peer_api import GET_STATE_CHECK, StateCheckRequest
from roundledger.server.replica.state.applier import Applier
from roundledger.server.replica.state.state_checks import StateChecker

RETRY_DELAY_MS = 200


async def request_revision(
    cluster: Cluster,
    applier: Applier,
    checker: StateChecker,
    propose: Callable[[ProposeRequest], Awaitable[object]],
) -> None:
    """Return once the revision is active. An earlier release cannot decode its entry."""
    state, log = applier.state, cluster.log
    while True:
        await applier.changes.wait_until(
            lambda: not needs_revision(state) or log.is_ready_leader(), None
        )
        if not needs_revision(state):
            return
        with suppress(RequestError):
            if await _is_release_common(cluster, checker) and needs_revision(state):
                await propose(ProposeRequest(ActivateRevision(1)))
        await asyncio.sleep(RETRY_DELAY_MS / 1000)


async def _is_release_common(cluster: Cluster, checker: StateChecker) -> bool:
    """Return whether all unsuspended replicas have this release's layout of the state."""
    if checker.latest is None:
        return False
    own = checker.latest.check
    for name in cluster.list_unsuspended_peers():
        if not await has_same_release(cluster, name, own):
            return False
    return True


async def has_same_release(cluster: Cluster, peer_name: str, own: StateCheck) -> bool:
    check = await cluster.call_replica(peer_name, GET_STATE_CHECK, StateCheckRequest(own.log_index))
    return check.layout_digest == own.layout_digest
