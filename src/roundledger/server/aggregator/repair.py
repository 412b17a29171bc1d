"""Obtains the updates and deltas of non-final rounds that the ledger names and this disk lacks."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from itertools import islice

from roundledger.concurrency import run_concurrently
from roundledger.ledger.state import Round
from roundledger.protocol.api.nodes import REEXECUTE_STRIPE, ReexecuteRequest
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.replies import NotFoundError, RequestError, UnavailableError
from roundledger.protocol.rpc import NodeRole
from roundledger.server.aggregator.derivation import Deriver
from roundledger.server.aggregator.endpoints import FETCH_UPDATES, FetchReply, FetchRequest
from roundledger.server.aggregator.round_store import StoredObject
from roundledger.server.aggregator.stripe import Stripe
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS
from roundledger.server.node import NodeContext

# An update is accepted once a majority has it, so its relay to this member may still be in flight.
# Repair therefore waits until a round has received nothing for this long.
RELAY_GRACE_MS = 100
MAX_CONCURRENT_REEXECUTIONS = 8


class Repairer:
    def __init__(self, context: NodeContext, stripe: Stripe, deriver: Deriver) -> None:
        self._stripe = stripe
        self._deriver = deriver
        self._referee_names = NodeRole.REFEREE.select_names(context.node_urls)
        self.fetched_count = 0
        self.reexecuted_count = 0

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
        absent = (
            item.signed_header
            for item in round_.contributions.values()
            if not stripe.rounds.holds(round_number, item.header.update_digest)
            and item.accept_index <= log_index
        )
        missing = list(islice(absent, stripe.batch_count))
        answer_count = 1
        for name in stripe.peers.sort_by_health(stripe.peers.peer_names):
            if missing and not self._is_final(round_):
                with suppress(RequestError):
                    missing = await self._fetch_updates(name, round_number, missing)
                    answer_count += 1
        if missing:
            # Peers also lack the updates of a round that they know to be final.
            await stripe.ledger.synchronize()
        if missing and not self._is_final(round_):
            if answer_count < stripe.peers.majority:
                raise UnavailableError(f"only {answer_count} members of the group answered")
            await run_concurrently(
                map(self._reexecute_update, missing[:MAX_CONCURRENT_REEXECUTIONS])
            )

    def _is_final(self, round_: Round) -> bool:
        return round_.round_number <= self._stripe.ledger.state.final_round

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

    async def _reexecute_update(self, header: SignedHeader) -> None:
        stripe, state = self._stripe, self._stripe.ledger.state
        if state.find_contribution(header.body) is None:
            return
        request = ReexecuteRequest(header, state.get_stripe_weights(header.body), stripe.index)
        work_ms = state.policy.audit_timeout_ms
        reply = await stripe.peers.try_members(
            self._referee_names,
            lambda name: stripe.peers.call(name, REEXECUTE_STRIPE, request, work_ms=work_ms),
        )
        round_number = header.body.slot.round_number
        await stripe.rounds.store([StoredObject(round_number, header, reply.payload)])
        self.reexecuted_count += 1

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
        if not (stripe.rounds.holds(round_number, digest) or self._is_final(round_)):
            delta = stripe.deltas.get(digest) or await stripe.peers.fetch_object(
                round_number, digest
            )
            await stripe.rounds.store([StoredObject(round_number, digest, delta)])
