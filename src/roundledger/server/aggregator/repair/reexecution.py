"""Has the referees recompute updates that no member of the group holds."""

from collections.abc import Sequence

from roundledger.concurrency import run_concurrently
from roundledger.protocol.api.nodes import REEXECUTE_STRIPE, ReexecuteReply, ReexecuteRequest
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.protocol.rpc import NodeRole
from roundledger.server.aggregator.store.round_store import StoredObject
from roundledger.server.aggregator.stripe import Stripe
from roundledger.server.node import NodeContext

MAX_CONCURRENT_REEXECUTIONS = 8
# After this many, a member copies what the others have had recomputed meanwhile.
MAX_SHARE_COUNT = 128


class Reexecutor:
    def __init__(self, context: NodeContext, stripe: Stripe) -> None:
        self._stripe = stripe
        self._referee_names = NodeRole.REFEREE.select_names(context.node_urls)
        # No rollback removes it, and each further attempt would log another verdict.
        self._final_fake: SignedHeader | None = None
        self.reexecuted_count = 0

    async def reexecute_share(
        self, headers: Sequence[SignedHeader], stripe_weights: tuple[Digest, ...]
    ) -> None:
        """Store the updates of some `headers`: this member's own share, or else another's."""
        if self._final_fake and self._final_fake in headers:
            host_index = self._final_fake.body.slot.host_index
            raise UnavailableError(
                f"the final update of host_index={host_index} is false, so no re-execution "
                "reproduces it; restore a copy of a member's disk"
            )
        peers = self._stripe.peers
        ranks = [
            peers.rotate_members(header.body.slot.host_index).index(peers.own_name)
            for header in headers
        ]
        own_rank = min(ranks)
        share = [header for header, rank in zip(headers, ranks, strict=True) if rank == own_rank]
        remaining = iter(share[:MAX_SHARE_COUNT])

        async def reexecute_remaining() -> None:
            for header in remaining:
                await self._reexecute_update(header, stripe_weights)

        await run_concurrently(reexecute_remaining() for _ in range(MAX_CONCURRENT_REEXECUTIONS))

    async def _reexecute_update(
        self, header: SignedHeader, stripe_weights: tuple[Digest, ...]
    ) -> None:
        stripe, round_number = self._stripe, header.body.slot.round_number
        request = ReexecuteRequest(header, stripe_weights, stripe.index)
        work_ms = stripe.ledger.state.policy.audit_timeout_ms

        async def call_referee(name: str) -> ReexecuteReply:
            try:
                return await stripe.peers.call(name, REEXECUTE_STRIPE, request, work_ms=work_ms)
            except InvalidRequestError:
                if round_number <= stripe.ledger.state.final_round:
                    self._final_fake = header
                raise

        reply = await stripe.peers.try_members(self._referee_names, call_referee)
        await stripe.rounds.store([StoredObject(round_number, header, reply.payload)])
        self.reexecuted_count += 1
