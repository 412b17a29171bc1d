"""Keeps the XOR of a round's updates on the disk when the updates move to the archive.

No re-execution reproduces a fake that the audits missed. If the archive loses it, the parity and
the round's other updates give its bytes. See journal/archived-round-parities.md.
"""

import asyncio
from collections.abc import AsyncGenerator
from contextlib import suppress
from functools import partial

from roundledger.protocol.encoding import MAX_INTEGER, Buffer
from roundledger.protocol.identifiers import RoundNumber
from roundledger.protocol.replies import NotFoundError, RequestError, UnavailableError
from roundledger.server.aggregator.endpoints import FETCH_PARITY, ParityRequest
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.queue import Repair, RepairPriority
from roundledger.server.aggregator.repair.scrubber import wait_for_rate_limit
from roundledger.server.aggregator.store.catalog import (
    RoundState,
    RoundTask,
)
from roundledger.server.aggregator.store.final_index import (
    LOCAL_LOCATIONS,
    UPDATE_LOCATIONS,
    FinalIndex,
    Location,
)
from roundledger.server.aggregator.store.running_parity import xor_payloads
from roundledger.server.aggregator.store.space import SpaceUse
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.server.aggregator.tasks import RetrySchedule
from roundledger.storage.disk import StorageError


async def store_parity(store: StripeStore, peers: PeerGroup, index: FinalIndex) -> None:
    """Call before the local updates that `index` names are deleted.

    With `archive_sums`, one member has called this at finality, so the others read no update.
    """
    has_updates = index.location in UPDATE_LOCATIONS and index.commit.update_count > 0
    if not (store.archive and has_updates and _has_room(store)):
        return
    if store.stripe.settings.archive_sums:
        with suppress(UnavailableError, StorageError):
            await restore_parity(store, peers, index.commit.round_number)
        if await store.history.find_parity(index.commit.round_number):
            return
    await build_parity(store, index.commit)


async def build_parity(store: StripeStore, commit: StripeCommit) -> None:
    running = store.parities.get(commit)
    store.parities.discard(commit)
    if not (running and (parity := running.find_data())):
        parity = bytearray(store.stripe.payload_bytes)
        async for _, payloads in store.iterate_payloads(commit):
            await asyncio.to_thread(xor_payloads, parity, payloads)
    with suppress(StorageError):  # The disk may need the deletion, and the scrubber tries again.
        await store.history.write_parity(commit.round_number, parity)


async def restore_parity(store: StripeStore, peers: PeerGroup, round_number: int) -> None:
    """Copy a missing or damaged parity from a peer. Rounds of earlier releases have none."""
    is_missing = _has_room(store) and not await store.history.find_parity(round_number)
    if is_missing and (parity := await fetch_copy(store, peers, round_number)):
        await store.history.write_parity(round_number, parity)


async def fetch_copy(
    store: StripeStore, peers: PeerGroup, round_number: int, update_index: int | None = None
) -> memoryview | None:
    """Return a peer's parity or kept update, or None if a majority lacks it."""
    return await peers.search_majority(
        lambda name: _fetch_file(store, peers, name, round_number, update_index)
    )


async def iterate_parities(
    store: StripeStore, peers: PeerGroup, round_number: int
) -> AsyncGenerator[Buffer, None]:
    """Yield each member's copy. Only the round's sum shows whether one is right."""
    if own_parity := await store.history.find_parity(round_number):
        yield own_parity
    for name in peers.sort_by_health(peers.peer_names):
        parity = None
        with suppress(RequestError):
            parity = await _fetch_file(store, peers, name, round_number, None)
        if parity:
            yield parity


class ParityRestorer:
    """Gives a parity to each archived round that lacks one."""

    def __init__(self, store: StripeStore, peers: PeerGroup) -> None:
        self._store = store
        self._peers = peers
        self._first_parity_round = MAX_INTEGER
        self.repair = Repair(
            RepairPriority.OPTIONAL,
            partial(store.catalog.get_task_rounds, RoundTask.RESTORE_PARITY),
            self._restore_round,
            RetrySchedule(store.stripe.settings),
        )

    async def check_round(self, number: int) -> None:
        store = self._store
        if store.catalog.get_state(number) is not RoundState.SETTLED:
            return
        if await store.history.find_parity(number):
            self._first_parity_round = min(self._first_parity_round, number)
            await wait_for_rate_limit(store.stripe, store.stripe.payload_bytes)
        elif _has_room(store):
            store.catalog.request_task(number, RoundTask.RESTORE_PARITY)

    async def _restore_round(self, number: int) -> None:
        """After a failure, the scrubber asks again."""
        store, byte_count = self._store, 0
        store.catalog.finish_task(number, RoundTask.RESTORE_PARITY)
        async with store.history.lock_round(number):
            index = await store.history.read_index(number)
            if index.location in LOCAL_LOCATIONS or not index.commit.update_count:
                return
            with suppress(UnavailableError):
                await restore_parity(store, self._peers, number)
            is_buildable = index.location is Location.ARCHIVED and self._may_add_parity(number)
            if is_buildable and not await store.history.find_parity(number):
                store.space.allocate_bytes(store.stripe.payload_bytes, SpaceUse.OPTIONAL)
                await build_parity(store, index.commit)
                byte_count = index.count_content_bytes(store.stripe.payload_bytes)
        await wait_for_rate_limit(store.stripe, byte_count)

    def _may_add_parity(self, number: int) -> bool:
        """Nothing evicts a parity, so it must not take the space that rounds need."""
        stripe, space = self._store.stripe, self._store.space
        if number > self._first_parity_round:
            return space.free_bytes - stripe.payload_bytes > space.count_required_bytes()
        # Release 0.2.0 may have archived the round, on a disk that was sized without parities.
        round_bytes = stripe.payload_bytes * stripe.held_stripe_count
        total_bytes = self._store.ledger.state.final_round * round_bytes
        return stripe.settings.keep_backups and space.count_spare_bytes() >= 2 * total_bytes


def _has_room(store: StripeStore) -> bool:
    """A short disk must free its space, or the run stops."""
    return store.space.has_room(store.stripe.payload_bytes, SpaceUse.OPTIONAL)


async def _fetch_file(
    store: StripeStore, peers: PeerGroup, name: str, round_number: int, update_index: int | None
) -> memoryview | None:
    request = ParityRequest(store.stripe.index, RoundNumber(round_number), update_index)
    with suppress(NotFoundError):
        data = (await peers.call(name, FETCH_PARITY, request)).parity
        if len(data) == store.stripe.payload_bytes:
            return data
    return None
