"""Hosts that sign false results."""

from contextlib import suppress

from msgspec import structs

from roundledger.client.executor import ProgramExecutor
from roundledger.client.session import Session
from roundledger.harness.behaviors.base import (
    BehaviorContext,
    ExecutorWrapper,
    FakeCreated,
    RoundRangeBehavior,
    TransportWrapper,
)
from roundledger.harness.faulty_program import corrupt_operation
from roundledger.protocol.api.stripes import UPLOAD_STRIPE, StripeUpload
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.digests import hash_bytes
from roundledger.protocol.replies import RequestError
from roundledger.training.dataset import Dataset
from roundledger.training.execution import Execution
from roundledger.training.program import Program
from roundledger.training.weights import Weights


class CorruptOperation(RoundRangeBehavior, frozen=True, tag="corrupt_operation"):
    """Falsifies the output of one operation, and defends the resulting trace in a dispute."""

    step_index: int = 0
    operation_index: int = 0

    def install_wrappers(self, context: BehaviorContext) -> None:
        context.executor = _CorruptingExecutor(context, self)


class _CorruptingExecutor(ExecutorWrapper):
    def __init__(self, context: BehaviorContext, behavior: CorruptOperation) -> None:
        super().__init__(context)
        self._behavior = behavior
        program = corrupt_operation(
            context.resources.program, behavior.step_index, behavior.operation_index
        )
        self._faulty_executor = ProgramExecutor(program, context.pool)

    async def execute_slot(self, slot: Slot, weights: Weights, dataset: Dataset) -> Execution:
        honest_execution = await self.inner.execute_slot(slot, weights, dataset)
        if not self._behavior.includes_round(slot.round_number):
            return honest_execution
        execution = await self._faulty_executor.execute_slot(slot, weights, dataset)
        if execution != honest_execution:
            self.context.report_fake(slot, execution)
        return execution

    def get_dispute_program(self, header: Header) -> Program:
        is_own = header.executor_index == self.context.participant_index
        if is_own and self._behavior.includes_round(header.slot.round_number):
            return self._faulty_executor.program
        return self.inner.get_dispute_program(header)


class Equivocate(RoundRangeBehavior, frozen=True, tag="equivocate"):
    """Before each honest upload, sends another aggregator a header with a false commitment."""

    def install_wrappers(self, context: BehaviorContext) -> None:
        context.transport = _EquivocatingTransport(context, self)


class _EquivocatingTransport(TransportWrapper):
    def __init__(self, context: BehaviorContext, behavior: Equivocate) -> None:
        super().__init__(context)
        self._behavior = behavior
        self._session = Session(self.inner, (), context.random)
        self._last_slot: Slot | None = None

    async def intercept_request(self, node_name: str, request: object) -> None:
        if not isinstance(request, StripeUpload):
            return
        header, run = request.header.body, self.context.resources.run
        if header.slot == self._last_slot or not self._behavior.includes_round(
            header.slot.round_number
        ):
            return
        self._last_slot = header.slot
        commitment = hash_bytes("false-commitment", header.trace_commitment)
        fake = structs.replace(header, trace_commitment=commitment)
        self.context.emit_event(FakeCreated(fake))
        signed_fake = self.context.signing_key.sign(run.run_id, fake)
        group_names = run.manifest.list_group_names(request.proof.leaf_index)
        other_names = [name for name in group_names if name != node_name] or group_names
        with suppress(RequestError):
            await self._session.call(
                other_names, UPLOAD_STRIPE, structs.replace(request, header=signed_fake, wait_ms=0)
            )
