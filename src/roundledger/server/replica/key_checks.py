"""Reports the secrets that the ledger names and this replica lacks, and yields without a beacon."""

import asyncio
from collections.abc import Sequence
from typing import NoReturn

from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger.state import LedgerState
from roundledger.protocol.beacon import BeaconChain
from roundledger.protocol.signatures import SigningKey
from roundledger.server.replica.cluster import Cluster

CHECK_INTERVAL_MS = 500
# A leader without the chain yields after this long. The delay doubles, since all may lack it.
MIN_TENURE_MS = 3_000
MAX_TENURE_MS = 24_000


async def watch_keys(
    cluster: Cluster, state: LedgerState, keys: Sequence[SigningKey], beacons: Sequence[BeaconChain]
) -> NoReturn:
    context, log = cluster.context, cluster.log
    tenure_ms, start_ms = MIN_TENURE_MS, get_monotonic_ms()
    while True:
        await asyncio.sleep(CHECK_INTERVAL_MS / 1000)
        if not log.is_available():  # Its state may still name an earlier key.
            start_ms = get_monotonic_ms()
            continue
        has_beacon = any(item.commitment == state.audits.beacon_commitment for item in beacons)
        public_key = state.nodes.replica_keys.get(context.node_index)
        has_key = public_key in (None, *(item.public_key for item in keys))
        for subject, is_present, effect in (
            ("beacon chain", has_beacon, "cannot lead"),
            ("signing key", has_key, "cannot cosign"),
        ):
            if is_present:
                context.problems.clear_problem("key_missing", subject=subject)
            else:
                message = f"it lacks the current {subject} and {effect}; deploy its node directory"
                context.problems.report_problem("key_missing", message, subject=subject)
        if has_beacon or not log.is_leader:
            start_ms = get_monotonic_ms()
        elif get_monotonic_ms() - start_ms >= tenure_ms and cluster.peer_names:
            log.yield_leadership()
            tenure_ms = min(2 * tenure_ms, MAX_TENURE_MS)
