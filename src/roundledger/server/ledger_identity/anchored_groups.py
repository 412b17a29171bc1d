"""Tells a replica without a quorum which aggregators hold the stripes.

Such a replica applies nothing beyond its snapshot, whose groups may have moved since.
"""

import asyncio
from contextlib import suppress

from roundledger.ledger.state import LedgerState
from roundledger.ledger.transition import apply_entry
from roundledger.protocol.errors import DecodingError
from roundledger.protocol.replies import UnavailableError
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.state.snapshots import load_snapshot

# An ordinary start has a quorum by then, and so applies no entry twice.
START_DELAY_MS = 3_000
READ_BATCH_BYTES = 64 * 1024


async def derive_anchored_groups(cluster: Cluster, state: LedgerState) -> None:
    """Apply the log to a copy of the state, up to the entry that is known to be committed."""
    context, log = cluster.context, cluster.log
    while True:
        await asyncio.sleep(START_DELAY_MS / 1000)
        with suppress(UnavailableError, DecodingError):
            log.get_incarnation()  # It raises until the log runs.
            if max(state.log_index, log.commit_index) >= (last_index := log.anchored_index):
                return
            scratch = (await asyncio.to_thread(load_snapshot, context.run, context.disk)).state
            while (entry_count := last_index - scratch.log_index) > 0:
                payloads = await log.read_logged_entries(scratch.log_index + 1, READ_BATCH_BYTES)
                if log.commit_index >= last_index:
                    return
                for payload in payloads[:entry_count]:
                    apply_entry(scratch, payload)
            cluster.forks.record_anchored_groups(scratch)
            return
