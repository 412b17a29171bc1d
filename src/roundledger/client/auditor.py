"""Re-executes contributions, and signs a pass or a challenge for each."""

import asyncio
import math

from roundledger.client.context import ParticipantContext
from roundledger.client.events import AuditPassed, ChallengeOpened, RequestFailed
from roundledger.client.reader import Reader
from roundledger.concurrency import get_monotonic_ms, run_concurrently, wait_for_event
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
from roundledger.protocol.audits import (
    AuditPass,
    Challenge,
    compute_knowledge_digest,
    get_claimed_result,
)
from roundledger.protocol.contributions import SignedHeader, hash_header
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import RoundledgerError, VerificationError
from roundledger.protocol.replies import NotFoundError, RequestError
from roundledger.training.dataset import Dataset
from roundledger.training.execution import Execution
from roundledger.training.weights import Weights

# How long a pass may wait for others to share its request and its ledger entry.
PASS_BATCH_DELAY_MS = 50
# A capped auditor makes up for this much lateness, so that late timers do not lower its rate.
PACING_SLACK_MS = 50


class NondeterminismError(RoundledgerError):
    """Two executions of one slot differed, so this machine must sign nothing more."""


async def audit_header(
    context: ParticipantContext, signed_header: SignedHeader, inputs: tuple[Weights, Dataset]
) -> Execution | None:
    """Return the execution if it matches the header. Otherwise open a challenge."""
    header = signed_header.body
    execution = await context.runner.reexecute_header(header, *inputs)
    result = execution.compute_result(context.run.run_id, header.slot)
    if result == get_claimed_result(header):
        return execution
    # A false challenge convicts its signer, so rule out a transient fault of this machine.
    if await context.runner.reexecute_header(header, *inputs) != execution:
        raise NondeterminismError(
            f"two executions of round {header.slot.round_number}, host {header.slot.host_index} "
            "gave different results; check this machine's hardware before it takes part again"
        )
    challenge = context.sign_statement(Challenge(context.participant_index, signed_header, result))
    context.challenge_results[header] = result
    await context.session.call_replica(SUBMIT_CHALLENGE, ChallengeRequest(challenge))
    context.emit_event(ChallengeOpened(header))
    return None


async def audit_contribution(
    context: ParticipantContext, round_number: int, host_index: int
) -> bool:
    """Return whether a contribution of the lineage is correct, and challenge it if it is not."""
    reader = Reader(context.session)
    reply = await reader.fetch_round(round_number)
    for header in reply.headers:
        if header.body.slot.host_index == host_index:
            checkpoint = await reader.fetch_checkpoint(
                context.run.manifest, round_number - 1, reply.position.epoch
            )
            inputs = await context.load_inputs(header.body.slot, checkpoint.stripe_weights)
            return await audit_header(context, header, inputs) is not None
    raise NotFoundError(f"round {round_number} has no contribution of host {host_index}")


class Auditor:
    """Works through the assigned audits in order of priority, whenever `host_idle_event` is set."""

    def __init__(self, context: ParticipantContext, host_idle_event: asyncio.Event) -> None:
        self._context = context
        self._host_idle_event = host_idle_event
        self._queue: list[AuditTask] = []
        self._queue_event = asyncio.Event()
        # By contribution id: the log index up to which duties may still list a started audit.
        self._answer_indexes: dict[int, float] = {}
        # By contribution id: the loads in progress, which end if their audit is withdrawn.
        self._load_timeouts: dict[int, asyncio.Timeout] = {}
        self._unsent_passes: list[PresentedPass] = []
        self._pass_event = asyncio.Event()
        self._batch_event = asyncio.Event()
        self._next_start_ms = -math.inf

    def update_duties(self, duties: Duties) -> None:
        self._answer_indexes = {
            contribution_id: log_index
            for contribution_id, log_index in self._answer_indexes.items()
            if log_index >= duties.position.log_index
        }
        self._queue = [
            task for task in duties.audits if task.contribution_id not in self._answer_indexes
        ]
        if self._queue:
            self._queue_event.set()
        assigned_ids = {task.contribution_id for task in duties.audits}
        for contribution_id, timeout in self._load_timeouts.items():
            if contribution_id not in assigned_ids and timeout.when() is None:
                timeout.reschedule(0)

    async def run(self) -> None:
        worker_count = self._context.settings.max_parallel_audits
        await run_concurrently(
            [self._submit_passes(), *(self._run_audits() for _ in range(worker_count))]
        )

    async def _take_task(self) -> AuditTask:
        """Choose as late as possible, so that a more urgent audit can still overtake the queue."""
        while True:
            if not self._queue:
                self._queue_event.clear()
                await self._queue_event.wait()
            elif not self._host_idle_event.is_set():
                await self._host_idle_event.wait()
            elif (delay_ms := self._next_start_ms - get_monotonic_ms()) >= 1:
                await asyncio.sleep(delay_ms / 1000)
            else:
                break
        if max_count := self._context.settings.max_audits_per_round:
            interval_ms = self._context.run.manifest.policy.round_ms / max_count
            start_ms = max(self._next_start_ms, get_monotonic_ms() - PACING_SLACK_MS)
            self._next_start_ms = start_ms + interval_ms
        return self._queue.pop(0)

    async def _run_audits(self) -> None:
        context = self._context
        while True:
            task = await self._take_task()
            self._answer_indexes[task.contribution_id] = math.inf
            try:
                execution = await self._run_audit(task)
            except (RequestError, VerificationError) as error:
                context.emit_event(RequestFailed(str(error)))
                execution = None
            if execution:
                self._queue_pass(task, execution.step_digests)
            else:
                self._answer_indexes[task.contribution_id] = context.session.position.log_index

    async def _run_audit(self, task: AuditTask) -> Execution | None:
        """A load retries without limit, and meanwhile blocks the host's loads as well."""
        try:
            async with asyncio.timeout(None) as self._load_timeouts[task.contribution_id]:
                inputs = await self._context.load_inputs(task.header.body.slot, task.stripe_weights)
        except TimeoutError:
            return None
        finally:
            del self._load_timeouts[task.contribution_id]
        return await audit_header(self._context, task.header, inputs)

    def _queue_pass(self, task: AuditTask, step_digests: tuple[Digest, ...]) -> None:
        context = self._context
        run_id, auditor_index = context.run.run_id, context.participant_index
        audit_pass = AuditPass(
            auditor_index,
            task.contribution_id,
            hash_header(run_id, task.header.body),
            compute_knowledge_digest(run_id, auditor_index, step_digests),
        )
        self._unsent_passes.append(PresentedPass(context.sign_statement(audit_pass), step_digests))
        context.emit_event(AuditPassed(task.header.body.slot, task.reason))
        self._pass_event.set()
        # Sending at half the capacity lets the leader refill the queue before it runs empty.
        if not self._queue or 2 * len(self._unsent_passes) >= context.settings.audit_capacity:
            self._batch_event.set()

    async def _submit_passes(self) -> None:
        while True:
            await self._pass_event.wait()
            await wait_for_event(self._batch_event, PASS_BATCH_DELAY_MS)
            passes = tuple(self._unsent_passes[:MAX_PASSES_PER_REQUEST])
            del self._unsent_passes[:MAX_PASSES_PER_REQUEST]
            if not self._unsent_passes:
                self._pass_event.clear()
                self._batch_event.clear()
            session = self._context.session
            try:
                await session.call_replica(SUBMIT_PASSES, PassesRequest(passes))
            except RequestError as error:
                self._context.emit_event(RequestFailed(f"audit passes were refused: {error}"))
            for presented in passes:
                contribution_id = presented.audit_pass.body.contribution_id
                self._answer_indexes[contribution_id] = session.position.log_index
