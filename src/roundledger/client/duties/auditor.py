"""Re-executes contributions, and signs a pass or a challenge for each."""

import asyncio
import math
from collections.abc import Callable
from contextlib import nullcontext, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple, cast

from roundledger.client.calls.reader import Reader
from roundledger.client.duties.context import ParticipantContext
from roundledger.client.duties.priorities import LoadPriorities
from roundledger.client.events import AuditPassed, ChallengeOpened, RequestFailed
from roundledger.client.execution.compute import ComputeEngine
from roundledger.client.execution.reference import fetch_base_weights
from roundledger.concurrency import TaskScope, get_monotonic_ms, wait_for_event
from roundledger.protocol.amendments import (
    Training,
    get_work_factor,
    hash_pass_inputs,
    hash_training,
)
from roundledger.protocol.api.browsing import GET_EVIDENCE, EvidenceRead
from roundledger.protocol.api.disputes import SUBMIT_HINT, Hint, HintRequest
from roundledger.protocol.api.participation import (
    MAX_PASSES_PER_REQUEST,
    SUBMIT_CHALLENGE,
    SUBMIT_PASSES,
    AuditTask,
    ChallengeRequest,
    Duties,
    PassesRequest,
    PresentedPass,
)
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.audits import (
    AuditPass,
    Challenge,
    compute_knowledge_digest,
    get_claimed_result,
)
from roundledger.protocol.contributions import Header, SignedHeader, hash_header
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import RoundledgerError, VerificationError
from roundledger.protocol.history import Finding
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.replies import EpochSupersededError, NotFoundError, RequestError
from roundledger.training.dataset import Dataset
from roundledger.training.execution import Execution, ExecutionFailedError
from roundledger.training.weights import Weights

# How long a pass may wait for others that are about to end, to share their ledger entry.
PASS_BATCH_DELAY_MS = 50
# In hedge delays. The reply to a pass waits for a batch and for its commit.
PASS_HEDGE_FACTOR = 4
# The reply to an answer may arrive this long after the duties that no longer list its audit.
ANSWER_GRACE_MS = 2_000
# In move timeouts: how long a hinted audit continues after the duties have withdrawn it.
LATE_CHALLENGE_TIMEOUT_COUNT = 4
# The least time between two answers to one audit, as a share of a round.
ANSWER_INTERVAL_ROUND_FRACTION = 1 / 20
# Per lane of the device: the audits that may hold their inputs while others run.
MAX_SUSPENDED_AUDITS = 3
# A capped auditor makes up for this much lateness, so that late timers do not lower its rate.
PACING_SLACK_MS = 50
FINDING_POLL_INTERVAL_MS = 1_000
HINT_TIMEOUT_MS = 5_000
# A hint saves one execution, and can delay the fraud proof. An execution must exceed both of these.
MIN_HINTED_ROUND_FRACTION = 1 / 10
MIN_HINTED_EXECUTION_MS = 250


def needs_head_start(engine: ComputeEngine, round_ms: int, work_factor: int = 1) -> bool:
    """Return whether executions take so long that the referee should not wait for a challenge."""
    execution_ms = 1000 * work_factor * engine.estimate_speed().contribution_seconds
    return execution_ms >= max(MIN_HINTED_EXECUTION_MS, MIN_HINTED_ROUND_FRACTION * round_ms)


async def reexecute_header(
    context: ParticipantContext,
    header: Header,
    inputs: tuple[Weights, Dataset],
    on_mismatch: Callable[[], None] = lambda: None,
) -> Execution | None:
    """Return the execution to answer an audit with, or None if this machine must stay silent."""
    execution = await context.runner.reexecute_header(header, *inputs)
    if _matches_header(context, execution, header):
        return execution
    on_mismatch()
    # A false challenge convicts its signer, and one transient error would cause it.
    repeated = await context.runner.reexecute_header(header, *inputs)
    if repeated == execution:
        return execution
    context.emit_event(
        RequestFailed(
            f"two executions of round {header.slot.round_number}, host {header.slot.host_index} "
            "gave different results; this machine is faulty, or the program is not deterministic"
        )
    )
    return repeated if _matches_header(context, repeated, header) else None


def _matches_header(context: ParticipantContext, execution: Execution, header: Header) -> bool:
    return execution.compute_result(context.run.run_id, header.slot) == get_claimed_result(header)


async def _submit_challenge(
    context: ParticipantContext, signed_header: SignedHeader, execution: Execution
) -> None:
    header = signed_header.body
    result = execution.compute_result(context.run.run_id, header.slot)
    training_digest = hash_training(execution.training)
    challenge = context.sign_statement(
        Challenge(context.participant_index, signed_header, result), training_digest
    )
    context.challenge_results[header] = result
    context.record_signed_trace(header, execution)
    await context.session.call_replica(SUBMIT_CHALLENGE, ChallengeRequest(challenge))
    context.emit_event(ChallengeOpened(header))


async def _load_and_reexecute(
    context: ParticipantContext, signed_header: SignedHeader, stripe_weights: tuple[Digest, ...]
) -> Execution | None:
    header = signed_header.body
    inputs = await context.load_inputs(header.slot, stripe_weights, signed_header.exclusions_digest)
    with context.resources.discard_corrupt_inputs():
        return await reexecute_header(context, header, inputs)


async def audit_contribution(
    context: ParticipantContext, round_number: int, host_index: ParticipantIndex
) -> bool:
    """Return whether a contribution of the lineage is correct, and challenge it if it is not."""
    header, stripe_weights = await _fetch_contribution(context, round_number, host_index)
    attempt = partial(_load_and_reexecute, context, header, stripe_weights)
    try:
        execution = await attempt()
    except VerificationError:
        execution = await attempt()  # The first attempt discarded the damaged inputs.
    if execution is None:
        raise ExecutionFailedError("two executions of the slot gave different results")
    if not (is_correct := _matches_header(context, execution, header.body)):
        await _submit_challenge(context, header, execution)
    return is_correct


async def _fetch_contribution(
    context: ParticipantContext, round_number: int, host_index: ParticipantIndex
) -> tuple[SignedHeader, tuple[Digest, ...]]:
    """Return a header of the lineage, and the digests of its base weights."""
    reader = Reader(context.session)
    while True:
        reply = await reader.fetch_round(round_number)
        headers = [item for item in reply.headers if item.body.slot.host_index == host_index]
        if not headers:
            raise NotFoundError(f"round {round_number} has no contribution of host {host_index}")
        with suppress(EpochSupersededError):  # A rollback between the two reads.
            return headers[0], await fetch_base_weights(reader, context.run.manifest, reply)


class ChallengeOutcome(NamedTuple):
    # None if the ledger has proved neither, as for a result that varies.
    is_correct: bool | None
    is_challenger_convicted: bool


async def fetch_challenge_outcome(context: ParticipantContext, header: Header) -> ChallengeOutcome:
    incidents = await Reader(context.session).fetch_incidents()
    convictions = incidents.list_all_convictions()
    log_indexes = {item.log_index for item in convictions if item.slot == header.slot}
    log_indexes.update(item.log_index for item in incidents.advisories if item.slot == header.slot)
    is_correct = await _fetch_verdict(context, header, sorted(log_indexes))
    convicted_indexes = {item.participant_index for item in incidents.convictions}
    return ChallengeOutcome(is_correct, context.participant_index in convicted_indexes)


async def _fetch_verdict(
    context: ParticipantContext, header: Header, log_indexes: list[int]
) -> bool | None:
    """An offence does not tell it: a fraud proof can be against either party, or against both."""
    liar_indexes: set[ParticipantIndex] = set()
    for log_index in log_indexes:
        reply = await context.session.call_replica(GET_EVIDENCE, EvidenceRead(log_index))
        if (evidence := reply.evidence).header == header:
            if evidence.reexecution:
                return evidence.reexecution == get_claimed_result(header)
            liar_indexes.update(item.party_index for item in evidence.false_operations)
    if header.executor_index in liar_indexes:
        return False
    finding = await _fetch_finding(context, header)
    return finding is Finding.CORRECT if finding in (Finding.CORRECT, Finding.FALSE) else None


async def _fetch_finding(context: ParticipantContext, header: Header) -> Finding | None:
    """A key is convicted once, so the verdict on its other slots is only in their rounds.

    A fraud proof can end the dispute before the referee has checked the struck contribution.
    """
    while True:
        reply = await Reader(context.session).fetch_round(header.slot.round_number)
        findings = [item.finding for item in reply.struck if item.header.body == header]
        if not findings or any(findings) or reply.summary.phase is Phase.FINAL:
            return next(filter(None, findings), None)
        await asyncio.sleep(FINDING_POLL_INTERVAL_MS / 1000)


@dataclass(eq=False)
class _Audit:
    task: AuditTask
    worker: asyncio.Task[None] | None = None
    attempt_count: int = 0
    has_inputs: bool = False
    is_computed: bool = False
    is_answering: bool = False
    has_hinted: bool = False
    # The log index of the latest duties that list it, and an event for each such reply.
    listed_index: int = 0
    listed_event: asyncio.Event = field(default_factory=asyncio.Event)


class Auditor:
    """Runs the assigned audits in order of priority, for as long as the duties list them."""

    def __init__(
        self, context: ParticipantContext, loads: LoadPriorities, scope: TaskScope
    ) -> None:
        self._context = context
        self._loads = loads
        self._scope = scope
        # By contribution id and header, in order of priority. Final audits share one id, and a
        # replica with a wrong value may have sent another header, to which no answer counts.
        self._audits: dict[tuple[int, SignedHeader], _Audit] = {}
        self._change_event = asyncio.Event()
        self._unsent_passes: list[tuple[PresentedPass, asyncio.Event]] = []
        self._batch_event = asyncio.Event()

    def update_duties(self, duties: Duties) -> None:
        withdrawn_audits, self._audits = self._audits, {}
        for task in duties.audits:
            key = task.contribution_id, task.header
            audit = withdrawn_audits.pop(key, None) or _Audit(task)
            audit.task, audit.listed_index = task, duties.position.log_index
            audit.listed_event.set()
            self._audits[key] = audit
        for audit in withdrawn_audits.values():
            loop = asyncio.get_running_loop()
            if audit.worker and audit.has_hinted and not audit.is_computed:
                # The verdict has overtaken its challenge, which the bisection still needs.
                grace_ms = LATE_CHALLENGE_TIMEOUT_COUNT * self._context.resources.move_timeout_ms
                loop.call_later(grace_ms / 1000, audit.worker.cancel)
            elif audit.worker and audit.is_answering:
                loop.call_later(ANSWER_GRACE_MS / 1000, audit.worker.cancel)
            elif audit.worker:
                audit.worker.cancel()
            audit.worker = None  # Its traceback refers to `audit`, and to the weights.
        self._change_event.set()

    async def run(self) -> None:
        """Start each audit as late as possible, so that a more urgent one can overtake it."""
        context, next_start_ms = self._context, -math.inf
        while True:
            if (delay_ms := next_start_ms - get_monotonic_ms()) >= 1:
                await asyncio.sleep(delay_ms / 1000)
            while not (audit := self._select_audit()):
                self._change_event.clear()
                await self._change_event.wait()
            audit.worker = self._scope.create_task(self._run_audit(audit))
            if max_count := context.settings.max_audits_per_round:
                next_start_ms = max(next_start_ms, get_monotonic_ms() - PACING_SLACK_MS)
                next_start_ms += context.resources.round_ms / max_count

    def _select_audit(self) -> _Audit | None:
        """An audit that has failed is retried, but does not hold up the next."""
        lane_count = self._context.settings.max_parallel_audits
        pending = [audit for audit in self._audits.values() if not audit.is_computed]
        queued = [audit for audit in pending if audit.attempt_count <= 1]
        candidates = queued[: 2 if self._can_load_next(queued) else lane_count]
        selected = next((audit for audit in candidates if not audit.worker), None)
        started = [audit for audit in pending if audit.worker and audit not in candidates]
        if selected and len(started) > MAX_SUSPENDED_AUDITS * lane_count:
            # The least urgent one gives up its inputs, unless it is more urgent than the new one.
            if pending.index(evicted := started[-1]) < pending.index(selected):
                return None
            cast(asyncio.Task[None], evicted.worker).cancel()
            evicted.worker, evicted.attempt_count, evicted.has_inputs = None, 0, False
        return selected

    def _can_load_next(self, queued: list[_Audit]) -> bool:
        """The device would otherwise idle while the second audit loads its inputs."""
        settings, reservations = (
            self._context.settings,
            self._context.resources.weights_cache.reservations,
        )
        return (
            len(queued) > settings.max_parallel_audits == 1
            and not settings.max_audits_per_round
            and queued[0].has_inputs
            and reservations.is_available(queued[1].task.header.body.slot.base_digest)
        )

    async def _run_audit(self, audit: _Audit) -> None:
        context = self._context
        execution = await context.retry_computation(partial(self._attempt_audit, audit))
        audit.is_computed = True
        self._change_event.set()
        if execution is None:
            return
        if _matches_header(context, execution, audit.task.header.body):
            context.emit_event(AuditPassed(audit.task.header.body.slot, audit.task.reason))
            send_answer = partial(
                self._submit_pass, audit.task, execution.step_digests, execution.training
            )
        else:
            send_answer = partial(_submit_challenge, context, audit.task.header, execution)
        del execution  # A pass does not need the update's bytes.
        while True:
            audit.is_answering = True
            try:
                await send_answer()
            except RequestError as error:
                context.emit_event(RequestFailed(f"the challenge was refused: {error}"))
            audit.is_answering = False
            # The ledger lists an answered audit again if it has drawn the signer of a duplicate.
            answer_index = context.session.position.log_index
            while audit.listed_index < answer_index:
                audit.listed_event.clear()
                await audit.listed_event.wait()
            audit.listed_index = 0
            round_seconds = context.resources.round_ms / 1000
            await asyncio.sleep(ANSWER_INTERVAL_ROUND_FRACTION * round_seconds)

    async def _attempt_audit(self, audit: _Audit) -> Execution | None:
        audit.attempt_count += 1
        self._change_event.set()
        header, named_digest = audit.task.header.body, audit.task.header.exclusions_digest
        load_inputs = partial(
            self._context.load_inputs, header.slot, audit.task.stripe_weights, named_digest
        )
        resources = self._context.resources
        reservation = resources.weights_cache.reservations.reserve_base(
            header.slot.base_digest, 2 * resources.round_ms
        )
        async with reservation if resources.program.reads_weights else nullcontext():
            inputs = await self._loads.load_in_background(load_inputs)
            audit.has_inputs = True
            self._change_event.set()
            send_hints = partial(self._send_hints, audit, get_work_factor(inputs[1].training))
            return await reexecute_header(self._context, header, inputs, send_hints)

    def _send_hints(self, audit: _Audit, work_factor: int) -> None:
        """Let the referees start while this machine repeats its execution. Nothing is retried."""
        context = self._context
        if not needs_head_start(context.engine, context.resources.round_ms, work_factor):
            return
        task, audit.has_hinted = audit.task, True
        hint = Hint(
            auditor_index=context.participant_index,
            contribution_id=task.contribution_id,
            header_digest=hash_header(context.run.run_id, task.header.body),
        )
        request = HintRequest(context.sign_statement(hint), context.session.position.log_index)

        async def send_hint(referee_name: str) -> None:
            with suppress(RoundledgerError):
                await context.session.transport.call(
                    referee_name, SUBMIT_HINT, request, timeout_ms=HINT_TIMEOUT_MS
                )

        for name in context.resources.referee_names:
            self._scope.create_task(send_hint(name))

    async def _submit_pass(
        self, task: AuditTask, step_digests: tuple[Digest, ...], training: Training
    ) -> None:
        context = self._context
        run_id, auditor_index = context.run.run_id, context.participant_index
        audit_pass = AuditPass(
            auditor_index,
            task.contribution_id,
            hash_header(run_id, task.header.body),
            compute_knowledge_digest(run_id, auditor_index, step_digests),
        )
        if not self._unsent_passes:
            self._batch_event.clear()
            self._scope.create_task(self._submit_batch())
        signed_pass = context.sign_statement(
            audit_pass, hash_pass_inputs(task.header.exclusions_digest, training)
        )
        presented_pass = PresentedPass(signed_pass, step_digests)
        self._unsent_passes.append((presented_pass, sent_event := asyncio.Event()))
        if (
            all(audit.is_computed for audit in self._audits.values())
            or 1000 * context.engine.estimate_speed().contribution_seconds > PASS_BATCH_DELAY_MS
            # Sending at half the capacity lets the leader refill the queue before it runs empty.
            or 2 * len(self._unsent_passes) >= context.settings.audit_capacity
        ):
            self._batch_event.set()
        await sent_event.wait()

    async def _submit_batch(self) -> None:
        await wait_for_event(self._batch_event, PASS_BATCH_DELAY_MS)
        batch, self._unsent_passes = self._unsent_passes, []
        passes = tuple(presented_pass for presented_pass, _ in batch)
        session = self._context.session
        hedge_ms = PASS_HEDGE_FACTOR * session.min_hedge_ms
        for start in range(0, len(passes), MAX_PASSES_PER_REQUEST):
            request = PassesRequest(passes[start : start + MAX_PASSES_PER_REQUEST])
            try:
                await session.call_replica(SUBMIT_PASSES, request, hedge_ms)
            except RequestError as error:
                self._context.emit_event(RequestFailed(f"audit passes were refused: {error}"))
        for _, sent_event in batch:
            sent_event.set()
