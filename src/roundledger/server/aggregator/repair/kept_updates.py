"""Keeps the updates that read removed data on the disk, because nothing can execute them again.

They take only spare space, and a short disk evicts them before any backup.
"""

from collections import defaultdict

from roundledger.protocol.takedowns import RoundReaders
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.backups import has_intact_blocks
from roundledger.server.aggregator.repair.parities import fetch_copy
from roundledger.server.aggregator.repair.queue import Repair, RepairPriority
from roundledger.server.aggregator.repair.scrubber import wait_for_rate_limit
from roundledger.server.aggregator.store.catalog import (
    RoundState,
)
from roundledger.server.aggregator.store.final_index import PRUNED_LOCATIONS
from roundledger.server.aggregator.store.space import SpaceUse
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.tasks import RetrySchedule
from roundledger.storage.disk import DamagedRecordError

POLL_INTERVAL_MS = 1_000


class RemovedDataKeeper:
    """Only a member with an archive needs it. Each process checks each copy once."""

    def __init__(self, store: StripeStore, peers: PeerGroup) -> None:
        self._store = store
        self._peers = peers
        self._kept: set[RoundReaders] = set()
        # Readers that were not all copied: for lack of space, or because only their sum was left.
        self._omitted: set[RoundReaders] = set()
        self._lost: set[RoundReaders] = set()
        # By round number: the update indexes of its copies.
        self._kept_indexes: defaultdict[int, set[int]] = defaultdict(set)
        self._completed_removal: object = None
        self._eviction_count = 0
        # By round number, as of the latest listing.
        self._unkept: dict[int, RoundReaders] = {}
        self.repair = Repair(
            RepairPriority.OPTIONAL,
            self._list_rounds,
            self._keep_updates,
            RetrySchedule(store.stripe.settings),
            # Free space can appear without any change of the store.
            poll_interval_ms=POLL_INTERVAL_MS,
        )

    def list_unkept_readers(self) -> list[RoundReaders]:
        """Return the readers that have yet to be copied, or checked before their omission."""
        removal = self._store.ledger.state.removal
        if not (self._store.archive and removal) or removal is self._completed_removal:
            return []
        sum_only_rounds = set(self._store.catalog.list_rounds(RoundState.SUM_ONLY))
        omitted = set() if self._has_room() else self._omitted
        return [
            item
            for item in removal.readers
            if item not in self._kept and item not in omitted
            if not (item in self._lost and item.round_number in sum_only_rounds)
        ]

    def _list_rounds(self) -> list[int]:
        removal = self._store.ledger.state.removal
        self._unkept = {item.round_number: item for item in self.list_unkept_readers()}
        if (
            removal
            and removal is not self._completed_removal
            and self._kept.issuperset(removal.readers)
        ):
            self._completed_removal = removal
        return list(self._unkept)

    async def scrub_round(self, round_number: int) -> None:
        store = self._store
        for update_index in sorted(self._kept_indexes.get(round_number, ())):
            if not await store.history.find_kept_update(round_number, update_index):
                self.forget_round(round_number)
                return
            await wait_for_rate_limit(store.stripe, store.stripe.payload_bytes)

    def forget_round(self, round_number: int) -> None:
        """Copy the round's updates again once the disk has spare space."""
        for readers in self._kept, self._omitted, self._lost:
            readers.difference_update(
                [item for item in readers if item.round_number == round_number]
            )
        self._completed_removal = None
        self._kept_indexes.pop(round_number, None)
        self._eviction_count += 1
        self._store.changes.notify()

    def _has_room(self) -> bool:
        return self._store.space.count_spare_bytes() >= self._store.stripe.payload_bytes

    async def _keep_updates(self, number: int) -> None:
        readers, eviction_count = self._unkept[number], self._eviction_count
        is_damaged = is_archived = is_omitted = is_lost = False
        store, history = self._store, self._store.history
        content, size = await store.ledger.fetch_round(number), store.stripe.payload_bytes
        commit = store.stripe.extract_commit(content.commit)
        for update_index, header in enumerate(content.headers):
            if header.body.slot.host_index not in readers.host_indexes:
                continue
            if await history.find_kept_update(number, update_index):
                self._kept_indexes[number].add(update_index)
                continue
            if is_archived:
                continue
            if (index := await history.find_index(number)) and index.location in PRUNED_LOCATIONS:
                break
            copied = await fetch_copy(store, self._peers, number, update_index)
            if not self._has_room():
                # As for an eviction, a peer's copy is omitted only if the archive has the update.
                if not copied:
                    is_omitted = True
                    continue
                if not is_damaged and await has_intact_blocks(
                    store, await history.read_index(number)
                ):
                    is_omitted = is_archived = True
                    continue
                is_damaged = True
                store.record_damage(number)
            store.space.allocate_bytes(size, SpaceUse.OPTIONAL)
            start = update_index * size
            try:
                payload = copied or await store.read_updates(commit, start, start + size)
            except DamagedRecordError:
                if store.catalog.get_state(number) is not RoundState.SUM_ONLY:
                    raise
                is_lost = True
            else:
                await store.backups.write_kept_update(number, update_index, payload)
                self._kept_indexes[number].add(update_index)
        if self._eviction_count != eviction_count:
            return
        if is_omitted:
            self._omitted.add(readers)
        elif is_lost:
            self._lost.add(readers)
        else:
            self._kept.add(readers)
