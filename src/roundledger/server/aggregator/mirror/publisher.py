"""One member's part in a stripe's mirror. Rounds wait for none of it.

One member publishes the weights, and the others learn of them from a listing. A listing also shows
which objects the bucket has lost, and which have expired.
"""

import asyncio
import logging
from typing import NoReturn

from roundledger.concurrency import get_monotonic_ms, run_concurrently
from roundledger.server.aggregator.member import GroupMember, SharedComponents
from roundledger.server.aggregator.mirror.bucket import MirrorBucket
from roundledger.server.aggregator.mirror.deltas import DeltaPublisher
from roundledger.server.aggregator.mirror.weights import WeightsPublisher
from roundledger.server.aggregator.store.archive import ArchiveClient
from roundledger.server.aggregator.tasks import LOGGED_FAILURE_COUNT, RECOVERABLE_ERRORS

logger = logging.getLogger(__name__)

POLL_INTERVAL_MS = 1_000
# A member waits this long or two rounds, times its rank, before it publishes the weights itself.
MIN_TAKEOVER_MS = 30_000
TAKEOVER_ROUNDS = 2
LISTINGS_PER_TAKEOVER = 8
# A mirror that loses the weights of a paused or ended run gets them again after this time.
MAX_LISTING_INTERVAL_MS = 3_600_000


class MirrorPublisher:
    def __init__(
        self, member: GroupMember, shared: SharedComponents, client: ArchiveClient, url: str
    ) -> None:
        context, store = shared.context, member.store
        self._member = member
        self._problems = member.problems
        self._bucket = bucket = MirrorBucket(
            client, url, context.run.run_id, member.stripe, context.node_index
        )
        self.deltas = DeltaPublisher(
            store, member.deriver, bucket, member.problems, len(member.peers.member_names)
        )
        self.weights = WeightsPublisher(
            store, member.weights, bucket, shared.pacer, shared.state_copy_lock
        )
        # Since when the due weights have been missing.
        self._missing_since_ms: int | None = None
        self._next_listing_ms = 0

    async def run(self) -> None:
        await run_concurrently([self.deltas.run(), self._follow_weights(), self._review_problems()])

    def _get_takeover_ms(self) -> int:
        round_ms = self._member.store.ledger.state.policy.round_ms
        return max(MIN_TAKEOVER_MS, TAKEOVER_ROUNDS * round_ms)

    async def _follow_weights(self) -> NoReturn:
        failure_count, listed_round = 0, -1
        while True:
            final_round = self._member.store.ledger.state.final_round
            due_round = self._bucket.get_weights_round(final_round)
            if due_round != listed_round or get_monotonic_ms() >= self._next_listing_ms:
                listed_round = due_round
                try:
                    await self._reconcile_bucket(final_round, due_round)
                    failure_count = 0
                except RECOVERABLE_ERRORS as error:
                    failure_count += 1
                    if failure_count == LOGGED_FAILURE_COUNT:
                        logger.warning("publishing weights in the mirror keeps failing: %s", error)
                is_done = due_round in self.weights.indexes and not failure_count
                retry_ms = self._get_takeover_ms() // LISTINGS_PER_TAKEOVER
                delay_ms = MAX_LISTING_INTERVAL_MS if is_done else retry_ms
                self._next_listing_ms = get_monotonic_ms() + delay_ms
            await asyncio.sleep(POLL_INTERVAL_MS / 1000)

    async def _reconcile_bucket(self, final_round: int, due_round: int) -> None:
        bucket, member, now_ms = self._bucket, self._member, get_monotonic_ms()
        missing_since_ms = self._missing_since_ms
        self._missing_since_ms = missing_since_ms = (
            now_ms if missing_since_ms is None else missing_since_ms
        )
        names = await bucket.list_names()
        self.deltas.replace_names(names, final_round)
        await self.weights.load_indexes(names, final_round)
        # The rank is the same in every interval, so that a takeover can take longer than one.
        takeover_ms = member.peers.get_rank(member.stripe.index) * self._get_takeover_ms()
        if due_round in self.weights.indexes:
            self._missing_since_ms = None
        elif now_ms >= missing_since_ms + takeover_ms:
            await self.weights.publish_weights(due_round)
            self._missing_since_ms = None
        else:
            return
        await bucket.delete_expired(names, final_round)

    async def _review_problems(self) -> NoReturn:
        member, subject = self._member, f"weights {self._member.stripe.directory}"
        while True:
            await asyncio.sleep(POLL_INTERVAL_MS / 1000)
            self.deltas.review_problems()
            since_ms = self._missing_since_ms
            lag_ms = 0 if since_ms is None else get_monotonic_ms() - since_ms
            if lag_ms > (len(member.peers.member_names) + 1) * self._get_takeover_ms():
                message = (
                    f"the mirror has lacked the latest weights of {member.stripe.directory} for "
                    f"{lag_ms // 1000} s, so joining clients may download from the aggregators"
                )
                self._problems.report_problem("mirror_behind", message, subject=subject)
            else:
                self._problems.clear_problem("mirror_behind", subject=subject)
