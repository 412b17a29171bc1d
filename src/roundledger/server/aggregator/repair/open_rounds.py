"""Obtains the updates and deltas that the ledger names and this disk lacks.

Final rounds are `HistoryKeeper`'s, unless neither the group nor the archive has them.
"""

import asyncio
from collections.abc import Iterable, Sequence
from contextlib import suppress
from itertools import islice

from roundledger.ledger.state import Round, build_commit_checkpoint
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.replies import NotFoundError, RequestError, UnavailableError
from roundledger.server.aggregator.derive.deriver import Deriver
from roundledger.server.aggregator.endpoints import FETCH_UPDATES, FetchReply, FetchRequest
from roundledger.server.aggregator.repair.final_rounds import HistoryKeeper, fetch_delta
from roundledger.server.aggregator.repair.reexecution import Reexecutor
from roundledger.server.aggregator.store.round_store import StoredObject
from roundledger.server.aggregator.stripe import Stripe
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS

# An update is accepted once a majority has it, so its relay to this member may still be in flight.
# Repair therefore waits until a round has received nothing for this long.
RELAY_GRACE_MS = 100


class Repairer:
    def __init__(
        self, stripe: Stripe, deriver: Deriver, keeper: HistoryKeeper, reexecutor: Reexecutor
    ) -> None:
        self._stripe = stripe
        self._deriver = deriver
        self._keeper = keeper
        self._reexecutor = reexecutor
        self.fetched_count = 0

    async def handle_fetch(self, request: FetchRequest) -> FetchReply:
        rounds, round_number = self._stripe.rounds, request.round_number
        held = [digest for digest in request.update_digests if rounds.holds(round_number, digest)]
        payloads = dict(zip(held, await rounds.read(round_number, held), strict=True))
        return FetchReply(tuple(map(payloads.get, request.update_digests)))

    async def reconcile(self) -> None:
        """Repair one batch of each round, newest first. Storing it causes the next pass."""
        ledger = self._stripe.ledger
        log_index, file_sizes = ledger.state.log_index, self._get_file_sizes()
        await asyncio.sleep(RELAY_GRACE_MS / 1000)
        grown_rounds = dict(self._get_file_sizes().items() - file_sizes.items())
        # Fetching what a slow disk has yet to write would store it twice.
        growing_rounds = grown_rounds.keys() | self._stripe.rounds.unwritten_counts.keys()
        await self._repair_final_round()
        failures = []
        for round_ in reversed(list(ledger.state.rounds.values())):
            try:
                if round_.round_number not in growing_rounds:
                    await self._repair_updates(round_, log_index)
                await self._repair_deltas(round_, log_index)
            except RECOVERABLE_ERRORS as error:
                failures.append(f"round {round_.round_number}: {error}")
        if failures:
            raise UnavailableError(f"stripe {self._stripe.index} is incomplete in {failures[0]}")

    def _get_file_sizes(self) -> dict[int, int]:
        rounds = self._stripe.rounds
        return {number: rounds.get_file_bytes(number) for number in rounds.list_rounds()}

    async def _repair_updates(self, round_: Round, log_index: int) -> None:
        stripe, round_number = self._stripe, round_.round_number
        if round_.phase is Phase.ABANDONED or stripe.holds_updates(round_):
            return
        accepted = (
            item.signed_header
            for item in round_.contributions.values()
            if item.accept_index <= log_index
        )
        missing, answer_count = await self._copy_updates(round_number, accepted)
        if missing:
            # Peers also lack the updates of a round that they know to be final.
            await stripe.ledger.synchronize()
        if missing := [
            item for item in missing if stripe.ledger.state.find_contribution(item.body)
        ]:
            base = stripe.ledger.state.get_stripe_weights(missing[0].body)
            await self._reexecute_updates(missing, base, answer_count)

    async def _repair_final_round(self) -> None:
        """Re-execute the final round that the deriver needs next, if no copy of it is left."""
        stripe, round_number = self._stripe, self._deriver.get_derived_round() + 1
        if round_number not in self._keeper.failed_rounds:
            return
        content = await stripe.ledger.fetch_round(round_number)
        if await stripe.history.find_archived_index(stripe.extract_commit(content.commit)):
            return
        missing, answer_count = await self._copy_updates(round_number, content.headers)
        if missing and round_number in self._keeper.failed_rounds:
            parent = (
                await stripe.ledger.fetch_commit(round_number - 1) if round_number > 1 else None
            )
            base = build_commit_checkpoint(stripe.ledger.state.manifest, parent)
            await self._reexecute_updates(missing, base.stripe_weights, answer_count)

    async def _copy_updates(
        self, round_number: int, headers: Iterable[SignedHeader]
    ) -> tuple[list[SignedHeader], int]:
        """Fetch a batch. Return the headers that it still lacks, and how many members answered."""
        stripe, was_final = self._stripe, self._is_final(round_number)
        absent = (h for h in headers if not stripe.rounds.holds(round_number, h.body.update_digest))
        missing, answer_count = list(islice(absent, stripe.batch_count)), 1
        for name in stripe.peers.sort_by_health(stripe.peers.peer_names):
            if missing and self._is_final(round_number) == was_final:
                with suppress(RequestError):
                    missing = await self._fetch_updates(name, round_number, missing)
                    answer_count += 1
        return missing, answer_count

    async def _reexecute_updates(
        self, headers: Sequence[SignedHeader], stripe_weights: tuple[Digest, ...], answer_count: int
    ) -> None:
        peers = self._stripe.peers
        if answer_count < peers.majority:
            raise UnavailableError(f"only {answer_count} members of the group answered")
        if headers[0].body.slot.round_number > self._deriver.get_derived_round() + 1:
            raise UnavailableError("its re-execution needs the weights of the round before it")
        await self._reexecutor.reexecute_share(headers, stripe_weights)

    def _is_final(self, round_number: int) -> bool:
        return round_number <= self._stripe.ledger.state.final_round

    async def _fetch_updates(
        self, name: str, round_number: int, headers: Sequence[SignedHeader]
    ) -> list[SignedHeader]:
        """Store the updates that one peer has, and return the headers of the others."""
        stripe = self._stripe
        digests = tuple(header.body.update_digest for header in headers)
        request = FetchRequest(stripe.index, round_number, digests)
        reply = await stripe.peers.call(name, FETCH_UPDATES, request)
        pairs = list(zip(headers, reply.payloads, strict=True))
        if found := [
            StoredObject(round_number, header, data)
            for header, data in pairs
            if data and not stripe.rounds.holds(round_number, header.body.update_digest)
        ]:
            await stripe.rounds.store(found)
            self.fetched_count += len(found)
        return [header for header, data in pairs if not data]

    async def _repair_deltas(self, round_: Round, log_index: int) -> None:
        stripe, round_number = self._stripe, round_.round_number
        if (commit := round_.commit) and commit.commit_index <= log_index:
            try:
                await self._copy_delta(round_, commit.results[stripe.index].delta)
            except RequestError:
                if self._deriver.get_derived_round() < round_number:
                    raise
                await self._deriver.rederive_delta(round_number)
        for abandoned in stripe.ledger.list_abandoned_commits(round_number):
            with suppress(NotFoundError):
                await self._copy_delta(round_, abandoned.results[stripe.index].delta)

    async def _copy_delta(self, round_: Round, digest: Digest) -> None:
        stripe, round_number = self._stripe, round_.round_number
        if not (stripe.rounds.holds(round_number, digest) or self._is_final(round_number)):
            delta = stripe.deltas.get(digest) or await fetch_delta(stripe, round_number, digest)
            await stripe.rounds.store([StoredObject(round_number, digest, delta)])
