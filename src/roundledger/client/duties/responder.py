"""Answers the referees' questions in a dispute, as its executor or as a challenger."""

import asyncio
import logging
import math
from collections.abc import Callable
from contextlib import AsyncExitStack
from functools import partial
from typing import TypeVar

from roundledger.client.duties.context import ParticipantContext
from roundledger.client.duties.priorities import LoadPriorities
from roundledger.client.events import DisputeLeft
from roundledger.client.execution.compute import ComputeJob, Purpose
from roundledger.client.execution.runner import run_within_memory
from roundledger.concurrency import get_monotonic_ms, run_concurrently
from roundledger.dispute.party import Party, WithdrawalError
from roundledger.protocol.api.disputes import (
    GET_QUESTION,
    SUBMIT_MOVE,
    Answer,
    CommitmentQuestion,
    MoveRequest,
    PartyCredential,
    Question,
    QuestionRead,
)
from roundledger.protocol.api.participation import DisputeTask
from roundledger.protocol.audits import get_claimed_result
from roundledger.protocol.contributions import hash_header
from roundledger.protocol.errors import RoundledgerError
from roundledger.training.exclusions import MappedDataset
from roundledger.training.execution import Computation, CorruptInputError

MIN_POLL_TIMEOUT_MS = 1_000
MAX_POLL_TIMEOUT_MS = 10_000
SUBMIT_TIMEOUT_MS = 5_000
RETRY_INTERVAL_MS = 250
# After the verdict, a game delays no exit once it has had no question for this many move timeouts.
MAX_IDLE_TIMEOUT_COUNT = 8

T = TypeVar("T")

logger = logging.getLogger(__name__)


class DisputeResponder:
    """One participant's side of the dispute about one header."""

    def __init__(
        self, context: ParticipantContext, task: DisputeTask, loads: LoadPriorities | None = None
    ) -> None:
        self.has_verdict = task.has_verdict
        self._context = context
        self._loads = loads or LoadPriorities()
        self._task = task
        self._header = header = task.header.body
        self._header_digest = hash_header(context.run.run_id, header)
        self._signed_result = context.challenge_results.pop(header, None)
        if header.executor_index == context.participant_index:
            self._signed_result = get_claimed_result(header)
        self._party: Party | None = None
        self._party_lock = asyncio.Lock()
        self._has_left = False
        # Holds the memory of the trace, from the first question that needs it.
        self._reservation: AsyncExitStack | None = None
        # The time of the start, the verdict or the latest answer.
        self._active_ms = get_monotonic_ms()

    async def run(self) -> None:
        """Poll every referee until cancelled. The caller cancels when the game has ended."""
        context = self._context
        try:
            # The first question needs the step digests, and its timeout need not cover them.
            await context.retry_computation(partial(self._answer_question, CommitmentQuestion()))
            self._active_ms = get_monotonic_ms()
            await run_concurrently(map(self._poll_referee, context.resources.referee_names))
        except WithdrawalError as error:
            self._leave_dispute(error)
        finally:
            self._party = None  # It holds the trace and the weights.
            await self._release_trace()

    async def _release_trace(self) -> None:
        if self._party:
            self._party.discard_trace()
        reservation, self._reservation = self._reservation, None
        if reservation:
            await reservation.aclose()

    async def verify_signed_result(self) -> None:
        """Tell the user if this machine does not reproduce its whole signed result."""
        if not self._has_left:
            try:
                await self._context.retry_computation(partial(self._compute, Party.recompute_slot))
            except WithdrawalError as error:
                self._leave_dispute(error)

    def _leave_dispute(self, error: WithdrawalError) -> None:
        if not self._has_left:
            self._has_left = True
            self._context.emit_event(DisputeLeft(self._header, str(error)))

    async def _compute(
        self, start_computation: Callable[[Party], Computation[T]], *, needs_trace: bool = False
    ) -> T:
        context, job = self._context, ComputeJob(Purpose.DISPUTE, self._header.slot)
        async with self._party_lock:
            self._party = self._party or await self._create_party()
            start, memory = partial(start_computation, self._party), context.resources.spare_memory
            if needs_trace and not self._reservation:
                await (stack := AsyncExitStack()).enter_async_context(memory.reserve_dispute())
                self._reservation = stack
            try:
                with context.resources.discard_corrupt_inputs():
                    return await run_within_memory(context.engine, job, start, memory)
            except CorruptInputError:
                self._party = None
                raise

    async def _create_party(self) -> Party:
        context, slot = self._context, self._header.slot
        stripe_weights, named_digest = (
            self._task.stripe_weights,
            self._task.header.exclusions_digest,
        )
        load = partial(context.load_inputs, slot, stripe_weights, named_digest)
        weights, dataset = await (
            self._loads.load_in_background(load) if self.has_verdict else load()
        )
        if isinstance(dataset, MappedDataset):
            # A fraud proof is checked without the ledger, so the excluded chunk itself would
            # disprove a true claim about this slot.
            raise WithdrawalError("the slot replaces excluded data, so the referee re-executes it")
        return Party(
            context.run.run_id,
            context.participant_index,
            context.signing_key,
            context.runner.get_dispute_program(self._header),
            slot,
            weights,
            dataset,
            self._signed_result,
            context.resources.store_value,
            context.signed_traces.get(self._header),
        )

    async def _answer_question(self, question: Question) -> Answer:
        async with self._party_lock:
            self._party = self._party or await self._create_party()
            answer = self._party.find_ready_answer(question)
        return answer or await self._compute(
            lambda party: party.compute_answer(question),
            needs_trace=not isinstance(question, CommitmentQuestion),
        )

    async def _build_move(self, question: Question) -> MoveRequest:
        answer = await self._answer_question(question)
        credential = PartyCredential(self._context.participant_index, self._header_digest)
        return MoveRequest(self._context.sign_statement(credential), question, answer)

    async def _poll_referee(self, referee_name: str) -> None:
        context, transport = self._context, self._context.session.transport
        while True:
            # A poll that is lost must leave time for the move.
            timeout_ms = context.resources.move_timeout_ms // 2
            timeout_ms = min(max(timeout_ms, MIN_POLL_TIMEOUT_MS), MAX_POLL_TIMEOUT_MS)
            read = QuestionRead(
                self._header_digest, context.participant_index, wait_ms=timeout_ms // 2
            )
            try:
                reply = await transport.call(
                    referee_name, GET_QUESTION, read, timeout_ms=timeout_ms
                )
                if reply.question is not None:
                    request = await self._build_move(reply.question)
                    self._active_ms = get_monotonic_ms()
                    await transport.call(
                        referee_name, SUBMIT_MOVE, request, timeout_ms=SUBMIT_TIMEOUT_MS
                    )
            except WithdrawalError:
                raise
            except RoundledgerError as error:
                # A missed move costs the referee a re-execution and cannot convict the party.
                logger.debug("cannot answer %s: %s", referee_name, error)
                await asyncio.sleep(RETRY_INTERVAL_MS / 1000)
            # An opponent that delays this game must not keep the memory from another one.
            is_idle = get_monotonic_ms() - self._active_ms >= timeout_ms // 2
            is_contended = context.resources.spare_memory.is_contended
            if is_idle and is_contended and not self._party_lock.locked():
                await self._release_trace()
            # The polls continue, because a referee that returns would record this party as silent.
            if self.is_abandoned():
                self._party = None
                await self._release_trace()

    def is_abandoned(self, max_idle_ms: float = math.inf) -> bool:
        """Return whether a game that holds nothing seems to have no referee or no opponent."""
        move_timeout_ms = self._context.resources.move_timeout_ms
        max_idle_ms = min(max_idle_ms, MAX_IDLE_TIMEOUT_COUNT * move_timeout_ms)
        is_idle = get_monotonic_ms() - self._active_ms >= max_idle_ms
        return self.has_verdict and is_idle and not self._party_lock.locked()

    def record_verdict(self) -> None:
        if not self.has_verdict:
            self.has_verdict, self._active_ms = True, get_monotonic_ms()
