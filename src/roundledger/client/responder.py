"""Answers the referees' questions in a dispute, as its executor or as a challenger."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass

from roundledger.dispute.party import Party
from roundledger.protocol.api.disputes import (
    GET_QUESTION,
    SUBMIT_MOVE,
    MoveRequest,
    PartyCredential,
    Question,
    QuestionRead,
)
from roundledger.protocol.api.participation import DisputeTask
from roundledger.protocol.contributions import Slot, hash_header
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.manifest import Run
from roundledger.protocol.rpc import Transport
from roundledger.protocol.signatures import SigningKey
from roundledger.training.dataset import Dataset
from roundledger.training.program import Program
from roundledger.training.weights import Weights

MIN_POLL_TIMEOUT_MS = 1_000
MAX_POLL_TIMEOUT_MS = 10_000
SUBMIT_TIMEOUT_MS = 5_000
RETRY_INTERVAL_MS = 250

# Maps a slot and the per-stripe digests of its base to all that its execution reads.
InputLoader = Callable[[Slot, tuple[Digest, ...]], Awaitable[tuple[Weights, Dataset]]]
_MoveBuilder = Callable[[Question], Awaitable[MoveRequest]]

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class DisputeResponder:
    run: Run
    transport: Transport
    referee_names: Sequence[str]
    participant_index: int
    signing_key: SigningKey
    program: Program
    load_inputs: InputLoader

    async def respond(self, task: DisputeTask) -> None:
        """Poll every referee until cancelled. The caller cancels when the dispute has closed."""
        run_id, slot = self.run.run_id, task.header.body.slot
        header_digest = hash_header(run_id, task.header.body)
        credential = PartyCredential(self.participant_index, header_digest)
        party: Party | None = None
        lock = asyncio.Lock()

        async def build_move(question: Question) -> MoveRequest:
            nonlocal party
            async with lock:
                party = party or await self._create_party(slot, task.stripe_weights)
                answer = await asyncio.to_thread(party.answer_question, question)
            return MoveRequest(self.signing_key.sign(run_id, credential), question, answer)

        async with asyncio.TaskGroup() as group:
            for referee_name in self.referee_names:
                group.create_task(self._poll_referee(referee_name, header_digest, build_move))

    async def _create_party(self, slot: Slot, stripe_weights: tuple[Digest, ...]) -> Party:
        inputs = await self.load_inputs(slot, stripe_weights)
        return Party(
            self.run.run_id, self.participant_index, self.signing_key, self.program, slot, *inputs
        )

    async def _poll_referee(
        self, referee_name: str, header_digest: Digest, build_move: _MoveBuilder
    ) -> None:
        # A poll that is lost must leave time for the move.
        timeout_ms = self.run.manifest.policy.move_timeout_ms // 2
        timeout_ms = min(max(timeout_ms, MIN_POLL_TIMEOUT_MS), MAX_POLL_TIMEOUT_MS)
        read = QuestionRead(header_digest, self.participant_index, wait_ms=timeout_ms // 2)
        while True:
            try:
                reply = await self.transport.call(
                    referee_name, GET_QUESTION, read, timeout_ms=timeout_ms
                )
                if reply.question is not None:
                    request = await build_move(reply.question)
                    await self.transport.call(
                        referee_name, SUBMIT_MOVE, request, timeout_ms=SUBMIT_TIMEOUT_MS
                    )
            except RoundledgerError as error:
                # A missed move costs the referee a re-execution and cannot convict the party.
                logger.debug("cannot answer %s: %s", referee_name, error)
                await asyncio.sleep(RETRY_INTERVAL_MS / 1000)
