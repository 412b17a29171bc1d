"""Replaces the updates of old, fully re-executed rounds by their sum, if `retention_rounds` is set.

A colluding auditor can pass a fake, which no re-execution reproduces. The sum still reproduces the
round's checkpoint. See journal/pruned-round-sums.md.
"""

from bisect import bisect_left

from roundledger.ledger.takedowns import awaits_removal
from roundledger.protocol.api.reads import GET_CERTIFICATE, CertificateRead
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import NotFoundError
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.parities import store_parity
from roundledger.server.aggregator.repair.pruned_sums import copy_backup_sum, find_sum, write_sum
from roundledger.server.aggregator.repair.queue import Repair, RepairPriority
from roundledger.server.aggregator.store.catalog import (
    RoundEvent,
    RoundTask,
)
from roundledger.server.aggregator.store.final_index import PRUNED_LOCATIONS, FinalIndex, Location
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.server.aggregator.tasks import RetrySchedule


def _is_held(store: StripeStore, round_number: int) -> bool:
    """Re-execution reproduces no fake, no varying result and no update of removed data."""
    state = store.ledger.state
    slots = [advisory.slot for advisory in state.advisories]
    slots += [variation.slot for variation in state.variations]
    slots += [dispute.header.slot for dispute in state.disputes]
    if any(slot.round_number == round_number for slot in slots):
        return True
    readers = state.removal.readers if state.removal else ()
    index = bisect_left(readers, round_number, key=lambda item: item.round_number)
    is_reader = index < len(readers) and readers[index].round_number == round_number
    return is_reader or awaits_removal(state, round_number)


async def _may_prune(store: StripeStore, commit: StripeCommit) -> bool:
    if not await store.backups.is_sum_sufficient(commit):
        return False
    # Unlike a summary, a certificate never counts a pass that a conviction has voided.
    request = CertificateRead(commit.round_number, min_log_index=store.ledger.state.log_index)
    reexecuted_count = await store.ledger.read_confirmed(
        GET_CERTIFICATE, request, lambda reply: reply.certificate.finalization.reexecuted_count
    )
    return reexecuted_count == commit.update_count


async def is_due_for_pruning(store: StripeStore, commit: StripeCommit) -> bool:
    """Return whether retention would replace the round's updates by their sum now."""
    retention_rounds, number = store.stripe.settings.retention_rounds, commit.round_number
    if not retention_rounds or number > store.ledger.require_final_round() - retention_rounds:
        return False
    await store.ledger.synchronize()
    return await _may_prune(store, commit) and not _is_held(store, number)


class Pruner:
    def __init__(self, store: StripeStore, peers: PeerGroup, retention_rounds: int) -> None:
        self._store = store
        self._peers = peers
        self._retention_rounds = retention_rounds
        self._listed_round = 0
        retries: RetrySchedule[int] = RetrySchedule(store.stripe.settings)
        self.repair = Repair(RepairPriority.NORMAL, self._list_rounds, self._examine_round, retries)

    def _list_rounds(self) -> list[int]:
        """Examine each round once per process and repair, when it is complete and old enough."""
        store = self._store
        last_round = store.ledger.require_final_round() - self._retention_rounds
        for number in range(self._listed_round + 1, last_round + 1):
            store.catalog.request_task(number, RoundTask.PRUNE)
        self._listed_round = max(self._listed_round, last_round)
        numbers = store.catalog.get_task_rounds(RoundTask.PRUNE)
        return [
            number
            for number in numbers
            if number <= last_round and not store.catalog.is_incomplete(number)
            # Its backup saves adding the updates again.
            if number not in store.catalog.get_task_rounds(RoundTask.BACK_UP_SUM)
        ]

    async def _examine_round(self, number: int) -> None:
        store, history = self._store, self._store.history
        if store.catalog.is_incomplete(number) or _is_held(store, number):
            return
        async with history.lock_round(number):
            index = await history.read_index(number)
            if index.location in PRUNED_LOCATIONS:
                await history.delete_other_copies(index)
            elif await _may_prune(store, index.commit) and not await self._prune_round(index):
                return
            store.catalog.finish_task(number, RoundTask.PRUNE)

    async def _prune_round(self, index: FinalIndex) -> bool:
        """Return False if the round is held now. The archiver deletes the archive's blocks."""
        store, history, number = self._store, self._store.history, index.commit.round_number
        result = await history.read_result(number)
        await store_parity(store, self._peers, index)
        summed = await self._store_sum(index)
        # `data remove` asks for the updates after its exclusion is logged. Either it finds them
        # withheld, or this barrier finds the exclusion.
        with store.catalog.withhold_updates(number):
            await store.ledger.synchronize()
            if is_pruned := not _is_held(store, number):
                await history.write_result(summed, result)
        if is_pruned and store.archive:
            store.catalog.apply_event(number, RoundEvent.UPLOAD_NEEDED)
        await history.delete_other_copies(summed if is_pruned else index)
        store.changes.notify()
        return is_pruned

    async def _store_sum(self, index: FinalIndex) -> FinalIndex:
        store, commit = self._store, index.commit
        if copied := await copy_backup_sum(store, commit):
            return copied
        is_archived = index.location is Location.ARCHIVED
        stripe_sum = await find_sum(store, self._peers, commit) if is_archived else None
        try:
            return await write_sum(store, commit, stripe_sum or await store.compute_sum(commit))
        except (NotFoundError, VerificationError):
            # The updates are wrong, or another member has replaced them in the archive.
            store.record_damage(commit.round_number)
            raise
