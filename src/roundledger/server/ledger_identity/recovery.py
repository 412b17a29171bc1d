"""Takes a replica back from a fork that it followed, if that fork confirmed nothing.

The log is then a prefix of the genuine one, like any old disk.
See journal/replica-that-followed-a-backup.md.
"""

import asyncio
from contextlib import closing, suppress
from functools import partial
from typing import NoReturn

from roundledger.concurrency import run_concurrently
from roundledger.consensus.log import StoredState, Write
from roundledger.protocol import draws, entries, final_audits, probation
from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.nodes import StateCheck
from roundledger.protocol.encoding import decode
from roundledger.protocol.errors import DecodingError
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.server.ledger_identity.markers import ANCHOR_FILE_NAME
from roundledger.server.node import NodeContext, RestartRequestedError
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.log.endpoints import DESCRIBE_LOG, LogDescription
from roundledger.server.replica.log.opening import open_log_store
from roundledger.server.replica.state.snapshots import SNAPSHOT_NAME, load_snapshot

CHECK_INTERVAL_MS = 1_000
READ_BATCH_BYTES = 256 * 1024
# A leader logs these unasked. They confirm no request, and accept, commit and finalize nothing.
DISCARDABLE_COMMANDS = (
    entries.Tick,
    entries.OpenRound,
    entries.AppointSubstitutes,
    entries.Seal,
    entries.RevealBeacon,
    entries.RenewBeacon,
    entries.AssignAudits,
    entries.ActivateRevision,
    draws.UpdateAuditors,
    draws.DrawAudits,
    draws.SetRepeatRate,
    draws.SetRepeatWeights,
    draws.RequestRechecks,
    final_audits.RequestFinalAudits,
    probation.StartProbation,
    probation.RequestTrial,
)


async def recover_from_forks(cluster: Cluster) -> NoReturn:
    log, previous, kept = cluster.log, None, None
    while True:
        await asyncio.sleep(CHECK_INTERVAL_MS / 1000)
        own = log.build_description()
        is_unchanged, previous = previous and own.has_same_entries(previous), own
        if not is_unchanged or (kept and own.has_same_entries(kept)):
            continue
        if not (shared_index := await _find_fork_index(cluster, own)):
            continue
        with suppress(UnavailableError, DecodingError):
            if not await _is_discardable(cluster, shared_index + 1, own.last_index):
                kept = own
            elif own.has_same_entries(log.build_description()):
                error = RestartRequestedError(
                    f"its entries after log_index={shared_index} are of an abandoned history",
                    partial(_discard_entries, cluster.context, shared_index),
                )
                log.stop_with_error(error)
                raise error


async def _find_fork_index(cluster: Cluster, own: LogDescription) -> int:
    """Return the last index before `own` leaves the ledger of the aggregators, or else 0.

    A majority of the replicas must hold that ledger.
    """
    if not (anchors := cluster.forks.list_contradicting_anchors()):
        return 0
    voter_names = list(cluster.context.nodes.voter_names)
    replies = await run_concurrently(
        _fetch_anchored_log(cluster, name, anchors)
        for name in voter_names
        if name != cluster.node_name
    )
    peers = [reply for reply in replies if reply]
    # Without a conflict, the next leader replaces the entries.
    has_conflict = own.conflicting_indexes or any(
        cluster.context.node_index in peer.conflicting_indexes for peer in peers
    )
    if not has_conflict or len(peers) < compute_majority(len(voter_names)):
        return 0
    last_index = min(own.last_index, max(anchor.log_index for anchor in anchors))
    shared_index = own.outline.find_shared_index(peers[0].outline, last_index)
    return shared_index if shared_index < last_index else 0


async def _fetch_anchored_log(
    cluster: Cluster, node_name: str, anchors: list[StateCheck]
) -> LogDescription | None:
    with suppress(RequestError):
        peer = await cluster.call_replica(node_name, DESCRIBE_LOG, Empty())
        if all(peer.contains(anchor.log_index, anchor.rejoin_nonce) for anchor in anchors):
            return peer
    return None


async def _is_discardable(cluster: Cluster, first_index: int, last_index: int) -> bool:
    while first_index <= last_index:
        payloads = await cluster.log.read_logged_entries(first_index, READ_BATCH_BYTES)
        commands = (decode(payload, entries.Entry).command for payload in payloads if payload)
        if not all(isinstance(command, DISCARDABLE_COMMANDS) for command in commands):
            return False
        first_index += len(payloads)
    return True


async def _discard_entries(context: NodeContext, shared_index: int) -> None:
    """The log comes last, so that no file names a discarded entry after a crash."""
    disk = context.disk
    if not 0 < load_snapshot(context.run, disk).known_link.log_index <= shared_index:
        disk.delete_file(SNAPSHOT_NAME)
    disk.delete_file(ANCHOR_FILE_NAME)
    with closing(await open_log_store(disk, is_only_copy=False)) as store:
        stored = store.initial_state
        last_index = min(shared_index, stored.last_index)
        outline = stored.outline.get_prefix(last_index)
        store.write(Write(StoredState(stored.hard_state, outline, last_index), ()))
