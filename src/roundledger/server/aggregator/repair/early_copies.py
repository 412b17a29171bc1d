"""Copies deltas and struck updates to the archive before their rounds are final.

Audits and replay need them after a rollback, and no re-execution reproduces a false update or the
delta of its round.
"""

from contextlib import suppress

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.digests import Digest
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.takeovers import DeferredError, TakeoverTimer
from roundledger.server.aggregator.store.archived_rounds import (
    ArchivedRounds,
    format_delta_name,
    format_struck_name,
)
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.tasks import BACKGROUND_PAUSE_MS, RetrySchedule

# A member waits this long plus an upload at this rate, times its rank, before it copies an object.
# Some stores allow one write per key and second, and a versioned bucket keeps every duplicate.
EARLY_DELAY_MS = 2_000
MIN_UPLOAD_BYTES_PER_MS = 10_000
POLL_INTERVAL_MS = 1_000


class EarlyCopier:
    def __init__(
        self, store: StripeStore, archive: ArchivedRounds, peers: PeerGroup, pacer: BulkPacer
    ) -> None:
        self._store = store
        self._archive = archive
        self._peers = peers
        self._pacer = pacer
        self._takeovers = TakeoverTimer(archive.client, peers, store.ledger)
        # The round number and digest of each object that was copied.
        self._copied: set[tuple[int, Digest]] = set()
        # The same for the others that this disk holds, with the time since which it does.
        self._held_times: dict[tuple[int, Digest], int] = {}
        self._retries: RetrySchedule[tuple[int, Digest]] = RetrySchedule(store.stripe.settings)

    async def run(self) -> None:
        retry_ms = self._store.stripe.settings.retry_interval_ms
        await self._store.changes.background.run_reconciler(
            self._copy_open_rounds, retry_ms, POLL_INTERVAL_MS, BACKGROUND_PAUSE_MS
        )

    async def _copy_open_rounds(self) -> None:
        store, ledger, index = self._store, self._store.ledger, self._store.stripe.index
        # The members' delays start after this, or they would all end with it.
        await self._pacer.wait_for_distribution()
        deltas = [
            (number, commit.results[index].delta)
            for number, round_ in ledger.state.rounds.items()
            for commit in filter(None, (round_.commit, *ledger.list_abandoned_commits(number)))
        ]
        struck = [
            (number, item.header.update_digest)
            for number, round_ in ledger.state.rounds.items()
            for item in round_.struck.values()
        ]
        self._copied.intersection_update(deltas + struck)

        async def copy_part(part: tuple[int, Digest]) -> None:
            number, digest = part
            await self._pacer.wait_for_distribution()
            if part in deltas:
                name, data = format_delta_name(digest), bytes(await store.read_delta(*part))
            else:
                name, data = format_struck_name(digest), await store.read_struck(*part)
            with suppress(DeferredError):
                key = self._archive.format_key(number, name)
                await self._takeovers.ensure_object(number, key, data)
                self._copied.add(part)

        now_ms, upload_ms = get_monotonic_ms(), store.stripe.delta_bytes // MIN_UPLOAD_BYTES_PER_MS
        self._held_times = {
            part: self._held_times.get(part, now_ms)
            for part in deltas + struck
            if part not in self._copied and store.rounds.holds(*part)
        }
        parts = [
            part
            for part, start_ms in self._held_times.items()
            if now_ms - start_ms >= self._peers.get_rank(part[0]) * (EARLY_DELAY_MS + upload_ms)
            and not self._takeovers.is_deferred(part[0])
        ]
        await self._retries.attempt_all(parts, copy_part)
