"""Keeps the updates that read removed data on the disk, because nothing can execute them again."""

from roundledger.protocol.takedowns import RoundReaders
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.parities import fetch_copy
from roundledger.server.aggregator.store.final_index import PRUNED_LOCATIONS
from roundledger.server.aggregator.store.space import SpaceUse
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.tasks import RetrySchedule


class RemovedDataKeeper:
    """Only a member with an archive needs it. Each process checks each copy once."""

    def __init__(self, store: StripeStore, peers: PeerGroup) -> None:
        self._store = store
        self._peers = peers
        self._kept: set[RoundReaders] = set()
        self._retries: RetrySchedule[RoundReaders] = RetrySchedule(store.stripe.settings)
        self._completed_removal: object = None

    def list_unkept_readers(self) -> list[RoundReaders]:
        removal = self._store.ledger.state.removal
        if not (self._store.archive and removal) or removal is self._completed_removal:
            return []
        return [item for item in removal.readers if item not in self._kept]

    async def reconcile(self) -> None:
        store, removal = self._store, self._store.ledger.state.removal
        if removal is None or removal is self._completed_removal:
            return
        if store.space.has_room(store.stripe.payload_bytes, SpaceUse.OPTIONAL):
            await self._retries.attempt_all(self.list_unkept_readers(), self._keep_updates)
            self._completed_removal = removal

    async def _keep_updates(self, readers: RoundReaders) -> None:
        store, history, number = self._store, self._store.history, readers.round_number
        content, size = await store.ledger.fetch_round(number), store.stripe.payload_bytes
        commit = store.stripe.extract_commit(content.commit)
        for update_index, header in enumerate(content.headers):
            is_reader = header.body.slot.host_index in readers.host_indexes
            if not is_reader or await history.find_kept_update(number, update_index):
                continue
            if (index := await history.find_index(number)) and index.location in PRUNED_LOCATIONS:
                break
            store.space.allocate_bytes(size, SpaceUse.OPTIONAL)
            start = update_index * size
            copied = await fetch_copy(store, self._peers, number, update_index)
            payload = copied or await store.read_updates(commit, start, start + size)
            await history.write_kept_update(number, update_index, payload)
        self._kept.add(readers)
