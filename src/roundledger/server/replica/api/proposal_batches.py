"""Sends many proposals to the leader in one call, as when thousands of keys enroll at once."""

from dataclasses import dataclass

from roundledger.concurrency import run_concurrently
from roundledger.protocol.api.nodes import ProposeReply, ProposeRequest
from roundledger.protocol.replies import ErrorReply, RequestError, build_error
from roundledger.protocol.rpc import Service
from roundledger.server.polls import Pacer
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.peer_api import (
    LEADER_PROPOSE,
    LEADER_PROPOSE_BATCH,
    BatchReply,
    BatchRequest,
)
from roundledger.server.waiting import Batcher

# The leader checks two signatures of each enrollment, which takes about 0.2 ms.
PROPOSALS_PER_ITERATION = 64


@dataclass
class _Proposal:
    request: ProposeRequest
    outcome: ProposeReply | ErrorReply | None = None


class ProposalBatches:
    """Each proposal is still an entry of its own, with its own outcome."""

    def __init__(self, cluster: Cluster, service: Service) -> None:
        self._cluster = cluster
        self._service = service
        self._batcher = Batcher(self._send_batch)
        self._pacer = Pacer(PROPOSALS_PER_ITERATION)
        service.bind(LEADER_PROPOSE_BATCH, self._answer_batch)

    async def run(self) -> None:
        await self._batcher.run()

    async def propose(self, request: ProposeRequest) -> ProposeReply:
        await self._batcher.submit_item(proposal := _Proposal(request))
        if isinstance(proposal.outcome, ErrorReply):
            raise build_error(proposal.outcome)
        assert proposal.outcome
        return proposal.outcome

    async def _send_batch(self, proposals: list[_Proposal]) -> None:
        request = BatchRequest(tuple(proposal.request for proposal in proposals))
        reply = await self._cluster.call_leader(LEADER_PROPOSE_BATCH, request)
        for proposal, (result, error) in zip(proposals, reply.outcomes, strict=True):
            proposal.outcome = result or error

    async def _answer_batch(self, batch: BatchRequest) -> BatchReply:
        return BatchReply(tuple(await run_concurrently(map(self._answer_one, batch.requests))))

    async def _answer_one(
        self, request: ProposeRequest
    ) -> tuple[ProposeReply | None, ErrorReply | None]:
        await self._pacer.wait_for_turn()
        try:
            return await self._service.dispatch(LEADER_PROPOSE, request), None
        except RequestError as error:
            return None, error.build_reply(self._service.get_position())
