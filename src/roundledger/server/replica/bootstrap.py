"""Starts a replica that has no snapshot from a peer's, instead of applying the whole log.

The log and the final rounds before that snapshot are copied while the replica serves.
"""

import asyncio
import logging
from contextlib import closing

from roundledger.consensus.log import LOG_START, StoredState
from roundledger.consensus.membership import UNUSED_NONCE
from roundledger.consensus.messages import LogPosition
from roundledger.ledger.snapshots import compute_layout_digest
from roundledger.protocol.api.nodes import SnapshotRequest
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.protocol.rpc import CheckedTransport
from roundledger.server.ledger_identity.log_identity import record_loss
from roundledger.server.ledger_identity.markers import read_anchor
from roundledger.server.node import NodeContext, RestartRequestedError
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.log.endpoints import GET_OUTLINE, OutlineReply, OutlineRequest
from roundledger.server.replica.log.opening import open_log_store
from roundledger.server.replica.log.store import LogStore
from roundledger.server.replica.peer_api import COPY_SNAPSHOT
from roundledger.server.replica.state.history_records import delete_history
from roundledger.server.replica.state.snapshots import SNAPSHOT_NAME, decode_snapshot
from roundledger.storage.disk import Disk, StorageError
from roundledger.storage.record_log import round_down_to_segment
from roundledger.storage.snapshot import read_snapshot, write_snapshot

# Each peer that does not answer delays the start by this long.
CALL_TIMEOUT_MS = 1_000
RETRY_DELAY_MS = 100

logger = logging.getLogger(__name__)


class SnapshotCopiedError(RestartRequestedError):
    """The replica starts again, so that its parts are built once, on the stored snapshot."""


class _OtherHistoryError(UnavailableError):
    """The peer's snapshot is of another history than the one that this replica has held."""


async def restart_on_peer_snapshot(cluster: Cluster, min_log_index: int, known_origin: int) -> None:
    """Store a peer's confirmed snapshot from `min_log_index` or later, if any, and then raise.

    It must be of the history that this replica has held. A replica that has never committed asks
    until as many peers have answered as a quorum needs, because they may start later than it.
    """
    context, answered_names = cluster.context, set()
    while True:
        for name in cluster.peer_names:
            try:
                if await _copy_snapshot(context, name, min_log_index, known_origin):
                    return
            except (_OtherHistoryError, StorageError) as error:
                logger.debug("cannot start from the snapshot of %s: %s", name, error)
            except RequestError as error:
                logger.debug("cannot ask %s for a snapshot: %s", name, error)
                continue
            answered_names.add(name)
        has_quorum = 1 + len(answered_names) >= compute_majority(len(context.nodes.voter_names))
        if has_quorum or await asyncio.to_thread(read_anchor, context.disk) != LOG_START:
            return
        await asyncio.sleep(RETRY_DELAY_MS / 1000)


async def _copy_snapshot(
    context: NodeContext, name: str, min_log_index: int, known_origin: int
) -> bool:
    """Raise `SnapshotCopiedError`, or return whether the peer has one that is too early."""
    transport, disk = CheckedTransport(context.transport), context.disk
    request = SnapshotRequest(compute_layout_digest())
    reply = await transport.call(name, COPY_SNAPSHOT, request, timeout_ms=CALL_TIMEOUT_MS)
    if not reply.data:
        return False
    if (log_index := decode_snapshot(context.run, reply.data).state.log_index) < min_log_index:
        return True
    first_index = round_down_to_segment(log_index - 1) + 1
    prefix, whole = [
        await transport.call(name, GET_OUTLINE, OutlineRequest(index), timeout_ms=CALL_TIMEOUT_MS)
        for index in (first_index, log_index)
    ]
    with closing(await open_log_store(disk, is_only_copy=False)) as store:
        await record_loss(disk, store, may_have_held_log=True)
        anchor = await asyncio.to_thread(read_anchor, disk)
        _require_same_history(store.initial_state, anchor, whole, known_origin)
        await asyncio.to_thread(_store_snapshot, disk, store, reply.data, prefix)
    raise SnapshotCopiedError(f"it has copied the snapshot of {name} at {log_index=}")


def _require_same_history(
    own: StoredState, anchor: LogPosition, peer_log: OutlineReply, known_origin: int
) -> None:
    outline, shared_index = peer_log.outline, 0
    if own.contains(anchor):
        shared_index = min(anchor.log_index, peer_log.last_entry.log_index)
    origins = {known_origin, own.outline.origin, outline.origin} - {UNUSED_NONCE}
    if len(origins) > 1 or own.outline.get_prefix(shared_index) != outline.get_prefix(shared_index):
        raise _OtherHistoryError("its log has another history")


def _store_snapshot(disk: Disk, store: LogStore, payload: bytes, prefix: OutlineReply) -> None:
    if store.initial_state.last_index == 0:
        store.skip_prefix(prefix.outline, prefix.last_entry)
    # No majority may have confirmed these records, and they would not be derived again.
    delete_history(disk)
    write_snapshot(disk, SNAPSHOT_NAME, payload)
    read_snapshot(disk, SNAPSHOT_NAME)  # On a disk that fails reads, the restarts would not end.
