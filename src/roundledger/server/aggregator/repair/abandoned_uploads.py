"""Frees the uploads that a rollback has dropped, if the disk is too short to await finality."""

from roundledger.protocol.api.reads import Phase
from roundledger.protocol.digests import Digest
from roundledger.protocol.identifiers import RoundNumber
from roundledger.server.aggregator.ingest.pending import PendingUpdates
from roundledger.server.aggregator.store.space import SpaceUse
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.tasks import RetrySchedule


class AbandonedUploadCollector:
    def __init__(self, store: StripeStore, pending: PendingUpdates) -> None:
        self._store = store
        self._pending = pending
        self._retries: RetrySchedule[RoundNumber] = RetrySchedule(store.stripe.settings)

    async def reconcile(self) -> None:
        if not self._store.space.can_open_round():
            await self._retries.attempt_all(self._store.ledger.state.rounds, self._collect_round)

    async def _collect_round(self, number: RoundNumber) -> None:
        store = self._store
        if digests := self._list_abandoned(number):
            kept_count = len(store.rounds.list_digests(number)) - len(digests)
            if store.space.has_room(kept_count * store.stripe.record_bytes, SpaceUse.OLDEST_ROUND):
                await store.rounds.drop_records(number, lambda: self._list_abandoned(number))

    def _list_abandoned(self, number: RoundNumber) -> set[Digest]:
        """An unknown base may be one that this member has yet to see, so its uploads stay."""
        rounds, round_ = self._store.rounds, self._store.ledger.state.rounds.get(number)
        if round_ is None or round_.phase is Phase.ABANDONED:
            return set()
        former_bases = round_.stripe_weights.keys() - {round_.base_digest}
        digests = {
            digest
            for base_digest in former_bases
            for digest in rounds.list_arrivals(number, base_digest)
            if rounds.holds(number, digest)
        }
        if digests:
            digests.difference_update(
                (header.body.update_digest for header in round_.list_signed_headers()),
                (item.header.update_digest for item in round_.struck.values()),
                (item.header.body.update_digest for item in self._pending.updates.values()),
                rounds.list_arrivals(number, round_.base_digest),
            )
        return digests
