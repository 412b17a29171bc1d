"""Starts a replica that has no snapshot from a peer's, instead of applying the whole log.

The log and the final rounds before that snapshot are copied while the replica serves.
"""

import asyncio
import logging
from contextlib import closing

from roundledger.consensus.log import StoredState
from roundledger.consensus.membership import UNUSED_NONCE
from roundledger.consensus.messages import LogPosition
from roundledger.ledger.snapshots import compute_layout_digest
from roundledger.protocol.api.nodes import SnapshotRequest
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.protocol.rpc import CheckedTransport
from roundledger.server.ledger_identity.log_identity import record_loss
from roundledger.server.ledger_identity.markers import read_anchor
from roundledger.server.node import NodeContext, RestartRequestedError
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

logger = logging.getLogger(__name__)


class SnapshotCopiedError(RestartRequestedError):
    """The replica starts again, so that its parts are built once, on the stored snapshot."""


async def restart_on_peer_snapshot(
    context: NodeContext, peer_names: list[str], min_log_index: int, known_origin: int
) -> None:
    """Store a peer's confirmed snapshot from `min_log_index` or later, if any, and then raise.

    It must be of the history that this replica has held.
    """
    transport, request = (
        CheckedTransport(context.transport),
        SnapshotRequest(compute_layout_digest()),
    )
    for name in peer_names:
        try:
            reply = await transport.call(name, COPY_SNAPSHOT, request, timeout_ms=CALL_TIMEOUT_MS)
            snapshot = decode_snapshot(context.run, reply.data)
            if (log_index := snapshot.state.log_index) < min_log_index:
                return
            first_index = round_down_to_segment(log_index - 1) + 1
            prefix, whole = [
                await transport.call(
                    name, GET_OUTLINE, OutlineRequest(index), timeout_ms=CALL_TIMEOUT_MS
                )
                for index in (first_index, log_index)
            ]
            disk = context.disk
            with closing(await open_log_store(disk, is_only_copy=False)) as store:
                await record_loss(disk, store, may_have_held_log=True)
                anchor = await asyncio.to_thread(read_anchor, disk)
                _require_same_history(store.initial_state, anchor, whole, known_origin)
                await asyncio.to_thread(_store_snapshot, disk, store, reply.data, prefix)
        except (RequestError, StorageError) as error:
            logger.debug("cannot start from the snapshot of %s: %s", name, error)
        else:
            raise SnapshotCopiedError(f"it has copied the snapshot of {name} at {log_index=}")


def _require_same_history(
    own: StoredState, anchor: LogPosition, peer_log: OutlineReply, known_origin: int
) -> None:
    outline, shared_index = peer_log.outline, 0
    if own.contains(anchor):
        shared_index = min(anchor.log_index, peer_log.last_entry.log_index)
    origins = {known_origin, own.outline.origin, outline.origin} - {UNUSED_NONCE}
    if len(origins) > 1 or own.outline.get_prefix(shared_index) != outline.get_prefix(shared_index):
        raise UnavailableError("its log has another history")


def _store_snapshot(disk: Disk, store: LogStore, payload: bytes, prefix: OutlineReply) -> None:
    if store.initial_state.last_index == 0:
        store.skip_prefix(prefix.outline, prefix.last_entry)
    # No majority may have confirmed these records, and they would not be derived again.
    delete_history(disk)
    write_snapshot(disk, SNAPSHOT_NAME, payload)
    read_snapshot(disk, SNAPSHOT_NAME)  # On a disk that fails reads, the restarts would not end.
