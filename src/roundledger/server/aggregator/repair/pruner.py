"""Deletes the updates of old, fully re-executed rounds, if `retention_rounds` is set."""

from bisect import bisect_left

from roundledger.ledger.takedowns import awaits_removal
from roundledger.protocol.api.reads import GET_CERTIFICATE, CertificateRead
from roundledger.server.aggregator.store.archived_rounds import (
    INDEX_OBJECT_NAME,
    encode_index_object,
    format_block_name,
)
from roundledger.server.aggregator.store.final_index import FinalIndex, Location
from roundledger.server.aggregator.store.states import StateStore
from roundledger.server.aggregator.store.stripe_store import StripeStore


class Pruner:
    def __init__(self, store: StripeStore, states: StateStore, retention_rounds: int) -> None:
        self._store = store
        self._states = states
        self._retention_rounds = retention_rounds
        self._listed_round = 0
        self._candidates: set[int] = set()

    async def reconcile(self) -> None:
        """Examine each round once per process, when it is complete and old enough."""
        store = self._store
        last_round = min(
            store.ledger.state.final_round - self._retention_rounds,
            self._states.get_final_snapshot_round(),
        )
        self._candidates.update(range(self._listed_round + 1, last_round + 1))
        self._listed_round = max(self._listed_round, last_round)
        for number in sorted(self._candidates):
            if number not in store.incomplete_rounds and not self._is_held(number):
                async with store.history.lock_round(number):
                    await self._prune_round(await store.history.read_index(number))
                self._candidates.remove(number)

    def _is_held(self, round_number: int) -> bool:
        """Replay recomputes pruned updates, which it cannot do for a fake or without their data."""
        state = self._store.ledger.state
        slots = [advisory.slot for advisory in state.advisories]
        slots += [dispute.header.slot for dispute in state.disputes]
        if any(slot.round_number == round_number for slot in slots):
            return True
        readers = state.removal.readers if state.removal else ()
        index = bisect_left(readers, round_number, key=lambda item: item.round_number)
        is_reader = index < len(readers) and readers[index].round_number == round_number
        return is_reader or awaits_removal(state, round_number)

    async def _prune_round(self, index: FinalIndex) -> None:
        store, number = self._store, index.commit.round_number
        pruned = FinalIndex(index.commit, Location.PRUNED)
        if index != pruned:
            # Unlike a summary, a certificate never counts a pass that a conviction has voided.
            request = CertificateRead(number, min_log_index=store.ledger.state.log_index)
            certificate = (await store.ledger.call_replica(GET_CERTIFICATE, request)).certificate
            is_verified = certificate.finalization.reexecuted_count == index.commit.update_count
            if not is_verified or self._is_held(number):
                return
            if archive := store.archive:
                # A member that then misses a block learns from this index that it was not lost.
                index_key = archive.format_key(number, INDEX_OBJECT_NAME)
                await archive.client.write_object(index_key, encode_index_object(pruned))
                for name in map(format_block_name, range(archive.count_blocks(index))):
                    await archive.client.delete_object(archive.format_key(number, name))
            await store.history.write_result(pruned, await store.history.read_result(number))
        store.unarchived_rounds.discard(number)
        await store.history.delete_other_copies(pruned)
