"""Restores single updates: from the group, or else by a referee's re-execution."""

import asyncio
from collections.abc import Iterable, Sequence
from functools import partial
from itertools import islice

from roundledger.concurrency import run_concurrently
from roundledger.ledger.takedowns import has_removed_data
from roundledger.protocol.api.nodes import REEXECUTE_STRIPE, ReexecuteReply, ReexecuteRequest
from roundledger.protocol.contributions import SignedHeader, Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.history import Finding
from roundledger.protocol.replies import InvalidRequestError, RequestError, UnavailableError
from roundledger.protocol.rpc import NodeRole
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.store.verified import verify_update
from roundledger.server.node import NodeContext

MAX_CONCURRENT_REEXECUTIONS = 8
# After this many, a member copies what the others have had recomputed meanwhile.
MAX_SHARE_COUNT = 128


class _FakeUpdateError(Exception):
    """The referee's execution gave another update than a false header names."""


class UpdateRestorer:
    def __init__(self, context: NodeContext, store: StripeStore, peers: PeerGroup) -> None:
        self._store = store
        self._peers = peers
        self._node_urls = context.node_urls
        # No rollback removes these, and each further attempt would log another verdict.
        # Each value tells whether a recheck had already confirmed the slot.
        self.final_fakes: dict[Slot, bool] = {}
        self.fetched_count = self.reexecuted_count = 0

    async def copy_batch(
        self, round_number: int, headers: Iterable[SignedHeader]
    ) -> list[SignedHeader]:
        """Fetch one batch of missing updates. Return those of it that a majority lacks."""
        store, peers, was_final = self._store, self._peers, self._is_final(round_number)

        def is_missing(header: SignedHeader) -> bool:
            return not store.rounds.holds(round_number, header.body.update_digest)

        missing = list(islice(filter(is_missing, headers), store.stripe.batch_count))
        answered_names = []
        for name in peers.sort_by_health(peers.rotate_peers(store.stripe.index + round_number)):
            if not missing or self._is_final(round_number) != was_final:
                return []
            try:
                found = await peers.fetch_updates(name, store.stripe, missing)
            except RequestError:
                continue
            holds = partial(store.rounds.holds, round_number)
            found = [stored for stored in found if not holds(stored.label.digest)]
            await store.store_updates(found)
            self.fetched_count += len(found)
            if found:
                store.changes.notify()  # The next batch must not wait like a routine change.
            missing = list(filter(is_missing, missing))
            answered_names.append(name)
        if missing:
            peers.require_conclusive(answered_names)
        return missing

    async def reexecute_share(
        self, headers: Sequence[SignedHeader], stripe_weights: tuple[Digest, ...]
    ) -> None:
        """Store the updates of some `headers`: this member's own share, or else another's."""
        ranks = [self._peers.get_rank(header.body.slot.host_index) for header in headers]
        own_rank = min(ranks)
        share = [header for header, rank in zip(headers, ranks, strict=True) if rank == own_rank]
        remaining = iter(share[:MAX_SHARE_COUNT])

        async def reexecute_remaining() -> None:
            for header in remaining:
                await self._reexecute_update(header, stripe_weights)

        await run_concurrently(reexecute_remaining() for _ in range(MAX_CONCURRENT_REEXECUTIONS))

    def may_reproduce(self, header: SignedHeader, finding: Finding) -> bool:
        """Return whether a referee can execute a struck slot, with a result that does not vary."""
        store, slot = self._store, header.body.slot
        is_executable = not (
            store.has_lost_base(slot) or has_removed_data(store.ledger.state, slot)
        )
        return is_executable and finding is not Finding.VARYING

    async def reexecute_struck(
        self, header: SignedHeader, finding: Finding, stripe_weights: tuple[Digest, ...]
    ) -> bool:
        """Return False for a fake. A header can have a correct update and a false commitment."""
        # Until repair has those deltas, the referee would wait for the base until its timeout.
        for commit in self._store.list_base_branch(header.body.slot):
            await self._store.load_delta(commit.round_number, commit.result.delta)
        try:
            await self._reexecute_update(header, stripe_weights, is_false=finding is Finding.FALSE)
        except _FakeUpdateError:
            return False
        return True

    def is_final_fake(self, slot: Slot) -> bool:
        """A recheck that passes after a refusal shows that the refusing referee was wrong."""
        return self.final_fakes.get(slot) == self._is_confirmed(slot)

    def _is_confirmed(self, slot: Slot) -> bool:
        rechecked_hosts = self._store.ledger.state.audits.rechecked_hosts
        return slot.host_index in rechecked_hosts.get(slot.round_number, ())

    def _is_final(self, round_number: int) -> bool:
        return round_number <= self._store.ledger.state.final_round

    async def _reexecute_update(
        self, header: SignedHeader, stripe_weights: tuple[Digest, ...], *, is_false: bool = False
    ) -> None:
        store, stripe = self._store, self._store.stripe
        # The referee would convict the executor of a header that changed in this node's memory.
        if store.ledger.has_wrong_signature(header):
            store.ledger.forget_round(header.body.slot.round_number)
            raise UnavailableError("this node's copy of a header has a wrong signature")
        request = ReexecuteRequest(header, stripe_weights, stripe.index, is_settled=is_false)
        was_confirmed = self._is_confirmed(header.body.slot)
        work_ms = store.ledger.state.policy.audit_timeout_ms

        async def call_referee(name: str) -> ReexecuteReply:
            try:
                return await self._peers.call(name, REEXECUTE_STRIPE, request, work_ms=work_ms)
            except InvalidRequestError as error:
                if is_false:
                    raise _FakeUpdateError from error
                if self._is_final(header.body.slot.round_number):
                    self.final_fakes[header.body.slot] = was_confirmed
                raise

        # All stripes ask the same referee for a slot, so that it executes that once.
        names = NodeRole.REFEREE.select_names(self._node_urls)
        offset = header.body.slot.host_index % max(1, len(names))
        reply = await self._peers.try_members(names[offset:] + names[:offset], call_referee)
        stored = await asyncio.to_thread(
            verify_update, stripe, header, reply.siblings, reply.payload
        )
        await store.store_updates([stored])
        self.reexecuted_count += 1
        store.changes.notify()
