"""Recomputes the struck updates and abandoned deltas that neither the group nor the archive has.

A rollback keeps the updates of later rounds, so their re-execution needs an abandoned commit's
weights. That commit summed some of its round's present updates, and some that were struck.
"""

import asyncio
import logging
from contextlib import suppress
from itertools import compress
from typing import NamedTuple

from roundledger.protocol.api.browsing import LIST_ROUND_SLOTS, RoundSlotsRead, RoundSlotsReply
from roundledger.protocol.api.reads import GET_ROUND, RoundRead, RoundReply
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.history import CommittedRound, StruckContribution
from roundledger.protocol.identifiers import RoundNumber
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.server.aggregator.derive.deriver import Deriver
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.pruned_sums import find_sum
from roundledger.server.aggregator.repair.queue import Repair, RepairPriority
from roundledger.server.aggregator.repair.results import fetch_delta, fetch_struck
from roundledger.server.aggregator.repair.updates import UpdateRestorer
from roundledger.server.aggregator.store.catalog import (
    RoundTask,
)
from roundledger.server.aggregator.store.records import parse_record
from roundledger.server.aggregator.store.states import HeldState
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.tasks import RetrySchedule
from roundledger.storage.disk import DamagedRecordError
from roundledger.training.aggregation import StripeSum

logger = logging.getLogger(__name__)

SLOT_PAGE_COUNT = 500


class _IrreproducibleError(Exception):
    """The commit summed a lost fake or an update that the ledger has dropped."""


class _RoundRecords(NamedTuple):
    """Two replicas must agree on these, because a wrong value could declare a part lost."""

    epoch: int
    commit: CommittedRound | None
    headers: tuple[SignedHeader, ...]
    struck: tuple[StruckContribution, ...]


def _extract_records(reply: RoundReply) -> _RoundRecords:
    return _RoundRecords(reply.position.epoch, reply.summary.commit, reply.headers, reply.struck)


def _extract_accept_indexes(page: RoundSlotsReply) -> tuple[int, int, dict[int, int]]:
    """Return the epoch, the round's slot count, and the page's `accept_index` by host index."""
    accept_indexes: dict[int, int] = {item.host_index: item.accept_index for item in page.slots}
    return page.position.epoch, page.total_count, accept_indexes


class AbandonedCommitRepairer:
    """It stores what it recomputes in the round's upload segment, which completes it."""

    def __init__(
        self, store: StripeStore, peers: PeerGroup, deriver: Deriver, restorer: UpdateRestorer
    ) -> None:
        self._store = store
        self._ledger = store.ledger
        self._peers = peers
        self._deriver = deriver
        self._restorer = restorer
        retries: RetrySchedule[int] = RetrySchedule(store.stripe.settings)
        self.repair = Repair(RepairPriority.NORMAL, self._list_rounds, self._repair_round, retries)
        # Usually the parent of the next commit to derive.
        self._latest: HeldState | None = None

    def _list_rounds(self) -> list[int]:
        numbers = self._store.catalog.get_task_rounds(RoundTask.RECOMPUTE_PARTS)
        if not numbers:
            self._latest = None
        # A re-execution needs the weights of the round before.
        next_round = self._deriver.get_derived_round() + 1
        return [number for number in numbers if number <= next_round]

    async def _repair_round(self, number: int) -> None:
        # Otherwise the segment could be deleted before the result file has the new parts.
        async with self._store.history.lock_round(number):
            for item in (await self._fetch_round(number)).struck:
                await self._repair_struck(item)
            for commit in self._ledger.list_abandoned_commits(number):
                await self._repair_delta(commit)
            self._store.catalog.finish_task(number, RoundTask.RECOMPUTE_PARTS)

    async def _fetch_round(self, number: int) -> _RoundRecords:
        request = RoundRead(RoundNumber(number), min_log_index=self._ledger.state.log_index)
        return await self._ledger.read_confirmed(GET_ROUND, request, _extract_records)

    def _abandon_part(self, round_number: int, digest: Digest) -> None:
        logger.error("nothing reproduces lost object %s of round %d", digest.hex(), round_number)
        self._store.catalog.abandon_part(digest)

    async def _repair_struck(self, item: StruckContribution) -> None:
        store, header = self._store, item.header
        number, digest = header.body.slot.round_number, header.body.update_digest
        if digest in store.catalog.irreproducible_digests:
            return
        with suppress(DamagedRecordError):
            await store.read_struck(number, digest)
            return
        with suppress(NotFoundError):
            await store.store_updates([await fetch_struck(store, self._peers, header)])
            return
        if item.finding is None:
            raise UnavailableError(f"the referee has yet to check update {digest.hex()}")
        may_reproduce = self._restorer.may_reproduce(header, item.finding)
        weights = await self._find_base_weights(header) if may_reproduce else None
        if not (weights and await self._restorer.reexecute_struck(header, item.finding, weights)):
            self._abandon_part(number, digest)

    async def _find_base_weights(self, header: SignedHeader) -> tuple[Digest, ...] | None:
        slot, state = header.body.slot, self._ledger.state
        parent_round = slot.round_number - 1
        parent = await self._ledger.fetch_commit(parent_round) if parent_round else None
        for commit in (parent, *self._ledger.list_abandoned_commits(parent_round)):
            checkpoint = state.build_checkpoint(commit)
            if checkpoint.compute_weights_digest() == slot.base_digest:
                return checkpoint.stripe_weights
        return None

    async def _repair_delta(self, commit: CommittedRound) -> None:
        store, number = self._store, commit.round_number
        digest = commit.results[store.stripe.index].delta
        if digest in store.catalog.irreproducible_digests:
            return
        with suppress(DamagedRecordError):
            await store.read_delta(number, digest)
            return
        with suppress(NotFoundError):
            delta = await fetch_delta(store, self._peers, number, digest)
            await store.store_delta(number, digest, delta)
            return
        if self._latest and self._latest.commit.seal_index == commit.seal_index:
            self._latest = None  # Only a derivation stores the delta.
        try:
            await self._derive_state(commit)
        except _IrreproducibleError:
            self._abandon_part(number, digest)

    async def _derive_state(self, commit: CommittedRound) -> HeldState:
        own = self._store.stripe.extract_commit(commit)
        if self._latest and self._latest.commit == own:
            return self._latest
        stripe_sum = await self._compute_sum(commit)
        parent = await self._derive_parent(commit)
        self._latest = await self._deriver.derive_abandoned(parent, own, stripe_sum)
        return self._latest

    async def _derive_parent(self, commit: CommittedRound) -> HeldState:
        """The parent is the latest commit of the round before that precedes `commit`."""
        parent_round = commit.round_number - 1
        candidates = self._ledger.list_abandoned_commits(parent_round)
        earlier = [item for item in candidates if item.commit_index < commit.commit_index]
        if parent_round and earlier:
            current = await self._ledger.fetch_commit(parent_round)
            if current.commit_index > commit.commit_index:
                return await self._derive_state(earlier[-1])
        return await self._deriver.rebuild_state(parent_round)

    async def _compute_sum(self, commit: CommittedRound) -> StripeSum:
        store, stripe, number = self._store, self._store.stripe, commit.round_number
        reply = await self._fetch_round(number)
        struck_digests = [
            item.header.body.update_digest
            for item in reply.struck
            if item.accept_index < commit.seal_index < item.strike_index
        ]
        kept_hosts = await self._list_kept_hosts(commit, reply)
        is_complete = len(kept_hosts) + len(struck_digests) == commit.contribution_count
        if not (is_complete and store.catalog.irreproducible_digests.isdisjoint(struck_digests)):
            raise _IrreproducibleError
        is_kept = [header.body.slot.host_index in kept_hosts for header in reply.headers]
        final_sum = await self._find_final_sum(reply, is_kept)
        stripe_sum = final_sum or await stripe.create_sum()
        for digest in struck_digests:
            _, payload = parse_record(await store.read_struck(number, digest))
            await asyncio.to_thread(stripe_sum.add_payloads, [payload])
        if final_sum or not any(is_kept):
            return stripe_sum
        if reply.commit:
            async for indexes, payloads in store.iterate_payloads(
                stripe.extract_commit(reply.commit)
            ):
                batch = list(compress(payloads, map(is_kept.__getitem__, indexes)))
                await asyncio.to_thread(stripe_sum.add_payloads, batch)
        else:
            digests = [header.body.update_digest for header in compress(reply.headers, is_kept)]
            for part in stripe.split_batches(digests):
                await asyncio.to_thread(
                    stripe_sum.add_payloads, await store.rounds.read(number, part)
                )
        return stripe_sum

    async def _find_final_sum(self, reply: _RoundRecords, is_kept: list[bool]) -> StripeSum | None:
        """Return the sum that has replaced the round's updates, if the commit summed them all."""
        store = self._store
        if not (reply.commit and any(is_kept) and store.stripe.settings.archive_sums):
            return None
        final = store.stripe.extract_commit(reply.commit)
        if final.round_number > self._ledger.state.final_round:
            return None
        if all(is_kept):
            return await store.backups.find_sum(final) or await find_sum(store, self._peers, final)
        if await store.find_sum_index(final):  # No final update rests on such a commit.
            raise _IrreproducibleError
        return None

    async def _list_kept_hosts(self, commit: CommittedRound, reply: _RoundRecords) -> set[int]:
        """Return the hosts whose present contributions were accepted before `commit` was sealed."""
        hosts: set[int] = set()
        for offset in range(0, len(reply.headers), SLOT_PAGE_COUNT):
            request = RoundSlotsRead(
                commit.round_number,
                offset=offset,
                max_count=SLOT_PAGE_COUNT,
                min_log_index=self._ledger.state.log_index,
            )
            epoch, slot_count, accept_indexes = await self._ledger.read_confirmed(
                LIST_ROUND_SLOTS, request, _extract_accept_indexes
            )
            if (epoch, slot_count) != (reply.epoch, len(reply.headers)):
                raise UnavailableError(f"round {commit.round_number} changed while it was read")
            hosts.update(
                host for host, index in accept_indexes.items() if index < commit.seal_index
            )
        return hosts
