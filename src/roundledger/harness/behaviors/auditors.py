"""Auditors that approve without executing, collude, accuse falsely or never answer."""

import asyncio
from contextlib import suppress

from msgspec import structs

from roundledger.client.execution.runner import ProgramRunner, SlotRunner
from roundledger.harness.behaviors.base import (
    BehaviorContext,
    ForgerySender,
    RoundRangeBehavior,
    RunnerWrapper,
    TransportWrapper,
)
from roundledger.harness.faulty_program import corrupt_operation
from roundledger.ledger.transition import Outcome
from roundledger.protocol.amendments import Training, get_work_factor
from roundledger.protocol.api.participation import (
    MAX_PASSES_PER_REQUEST,
    SUBMIT_PASSES,
    AuditTask,
    Duties,
    PassesRequest,
    PresentedPass,
)
from roundledger.protocol.audits import (
    AuditPass,
    compute_knowledge_digest,
    get_claimed_result,
)
from roundledger.protocol.contributions import Header, Slot, hash_header
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Unsigned
from roundledger.protocol.entries import RecordPasses
from roundledger.protocol.replies import RequestError
from roundledger.protocol.rpc import RequestT
from roundledger.protocol.signatures import Signed
from roundledger.training.dataset import Dataset
from roundledger.training.execution import Execution
from roundledger.training.program import Program
from roundledger.training.weights import Weights


class _AuditDiverter(TransportWrapper):
    """Hides audit tasks from the honest auditor, and queues each once for a behaviour."""

    def __init__(self, context: BehaviorContext, behavior: RoundRangeBehavior) -> None:
        super().__init__(context)
        self.tasks: asyncio.Queue[AuditTask] = asyncio.Queue()
        self._sender = ForgerySender(context)
        self._behavior = behavior
        self._seen_ids: set[int] = set()

    def edit_message(self, message: RequestT) -> RequestT:
        if not isinstance(message, Duties):
            return message
        visible_tasks = []
        for task in message.audits:
            if not self._behavior.includes_round(task.header.body.slot.round_number):
                visible_tasks.append(task)
            elif task.contribution_id not in self._seen_ids:
                self._seen_ids.add(task.contribution_id)
                self.tasks.put_nowait(task)
        return structs.replace(message, audits=tuple(visible_tasks))

    def guess_step_digests(self, public_digest: Digest) -> tuple[Digest, ...]:
        return (public_digest,) * (self.context.resources.program.step_count - 1)

    async def send_pass(
        self, description: str, audit_pass: Signed[AuditPass], step_digests: tuple[Digest, ...]
    ) -> None:
        request = PassesRequest((PresentedPass(audit_pass, step_digests),))
        await self._sender.send_request(description, SUBMIT_PASSES, request)


class IgnoreAudits(RoundRangeBehavior, frozen=True, tag="ignore_audits"):
    """Keeps asking for audits, and never answers one."""

    def install_wrappers(self, context: BehaviorContext) -> None:
        context.transport = _AuditDiverter(context, self)


class GuessPasses(RoundRangeBehavior, frozen=True, tag="guess_passes"):
    """Signs a pass for each audit without executing it."""

    def install_wrappers(self, context: BehaviorContext) -> None:
        context.transport = diverter = _AuditDiverter(context, self)
        run_id, own_index = context.run.run_id, context.participant_index

        async def guess_passes() -> None:
            while task := await diverter.tasks.get():
                step_digests = diverter.guess_step_digests(task.header.body.trace_commitment)
                audit_pass = AuditPass(
                    own_index,
                    task.contribution_id,
                    hash_header(run_id, task.header.body),
                    compute_knowledge_digest(run_id, own_index, step_digests),
                )
                await diverter.send_pass(
                    "guessed_pass", context.sign_statement(audit_pass), step_digests
                )

        context.jobs.append(guess_passes)


class CopyPasses(RoundRangeBehavior, frozen=True, tag="copy_passes"):
    """Answers an audit with another auditor's logged pass, as it is and under its own key."""

    def install_wrappers(self, context: BehaviorContext) -> None:
        observer = context.follow_ledger()
        context.transport = diverter = _AuditDiverter(context, self)
        # By contribution id.
        passes: dict[int, Signed[AuditPass]] = {}

        def record_passes(outcome: Outcome) -> None:
            if isinstance(outcome.command, RecordPasses):
                passes.update((item.body.contribution_id, item) for item in outcome.command.passes)

        async def copy_pass(task: AuditTask) -> None:
            # The audit can end without a pass to copy.
            key = task.contribution_id
            await observer.wait_for_state(
                lambda state: (
                    key in passes
                    or (key < state.next_contribution_id and not state.audits.has_audit(key))
                    or task.header.body.executor_index in state.convictions
                )
            )
            if (original := passes.get(task.contribution_id)) is None:
                return
            step_digests = diverter.guess_step_digests(original.body.knowledge_digest)
            copied = structs.replace(original.body, auditor_index=context.participant_index)
            await diverter.send_pass("replayed_pass", original, step_digests)
            await diverter.send_pass("copied_pass", context.sign_statement(copied), step_digests)

        async def copy_passes() -> None:
            while task := await diverter.tasks.get():
                await copy_pass(task)

        observer.listeners.append(record_passes)
        context.jobs.append(copy_passes)


class ResendPasses(RoundRangeBehavior, frozen=True, tag="resend_passes"):
    """Audits honestly, and keeps sending full requests of copies of its latest pass."""

    request_count: Unsigned = 8
    interval_ms: Unsigned = 0

    def install_wrappers(self, context: BehaviorContext) -> None:
        context.transport = resender = _PassResender(context, self)
        context.jobs += [resender.resend_passes] * self.request_count


class _PassResender(TransportWrapper):
    def __init__(self, context: BehaviorContext, behavior: ResendPasses) -> None:
        super().__init__(context)
        self._behavior = behavior
        self._is_active = False
        self._has_request = asyncio.Event()
        self._request = PassesRequest(())

    async def intercept_reply(self, node_name: str, request: object, reply: object) -> None:
        if isinstance(reply, Duties) and reply.assignment:
            self._is_active = self._behavior.includes_round(reply.assignment.round_number)
        if not self._is_active:
            self._has_request.clear()
        elif isinstance(request, PassesRequest):
            self._request = PassesRequest(request.passes[:1] * MAX_PASSES_PER_REQUEST)
            self._has_request.set()

    async def resend_passes(self) -> None:
        manifest, interval_seconds = self.context.run.manifest, self._behavior.interval_ms / 1000
        while await self._has_request.wait():
            name = self.context.random.choice(manifest.list_replica_names())
            with suppress(RequestError):
                await self.inner.call(
                    name, SUBMIT_PASSES, self._request, timeout_ms=manifest.policy.round_ms
                )
            await asyncio.sleep(interval_seconds)


class _FaultyAuditBehavior(RoundRangeBehavior, frozen=True):
    step_index: Unsigned = 0
    operation_index: Unsigned = 0


class _FaultyAuditor(RunnerWrapper):
    def __init__(self, context: BehaviorContext, behavior: _FaultyAuditBehavior) -> None:
        super().__init__(context)
        self._behavior = behavior
        self._runners: dict[Training, SlotRunner] = {}
        # Of its audits of upper slots.
        self._upper_slots: set[Slot] = set()

    def choose_executor(self, header: Header, dataset: Dataset | None = None) -> SlotRunner:
        behavior, resources = self._behavior, self.context.resources
        if not behavior.includes_round(round_number := header.slot.round_number):
            return self.inner
        if dataset and get_work_factor(dataset.training) > 1:
            self._upper_slots.add(header.slot)
        is_upper = header.slot in self._upper_slots
        training = resources.exclusions.amendments.select_level(round_number, is_upper).training
        if training not in self._runners:
            program = resources.program.amend_training(training)
            faulty = corrupt_operation(program, behavior.step_index, behavior.operation_index)
            self._runners[training] = ProgramRunner(faulty, self.context.pool)
        return self._runners[training]


class ChallengeFalsely(_FaultyAuditBehavior, frozen=True, tag="challenge_falsely"):
    """Falsifies one operation in each audit, challenges the header and defends its own trace."""

    def install_wrappers(self, context: BehaviorContext) -> None:
        context.runner = _FalseChallenger(context, self)


class _FalseChallenger(_FaultyAuditor):
    async def reexecute_header(
        self, header: Header, weights: Weights, dataset: Dataset
    ) -> Execution:
        return await self.choose_executor(header, dataset).reexecute_header(
            header, weights, dataset
        )

    def get_dispute_program(self, header: Header) -> Program:
        return self.choose_executor(header).get_dispute_program(header)


class PassFakes(_FaultyAuditBehavior, frozen=True, tag="pass_fakes"):
    """Colludes with every `CorruptOperation` of the same position, and audits others honestly."""

    def install_wrappers(self, context: BehaviorContext) -> None:
        context.runner = _Colluder(context, self)


class _Colluder(_FaultyAuditor):
    async def reexecute_header(
        self, header: Header, weights: Weights, dataset: Dataset
    ) -> Execution:
        execution = await self.choose_executor(header, dataset).reexecute_header(
            header, weights, dataset
        )
        if execution.compute_result(self.context.run.run_id, header.slot) == get_claimed_result(
            header
        ):
            return execution
        return await self.inner.reexecute_header(header, weights, dataset)
