"""How a behaviour changes a participant: by wrapping its executor or its transport."""

from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from msgspec import Struct

from roundledger.client.context import RunResources
from roundledger.client.events import Event
from roundledger.client.executor import ComputePool, Executor
from roundledger.client.host import build_header
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.rpc import Endpoint, ReplyT, RequestT, Transport
from roundledger.protocol.signatures import SigningKey
from roundledger.training.dataset import Dataset
from roundledger.training.execution import Execution
from roundledger.training.program import Program
from roundledger.training.weights import Weights


class FakeCreated(Event, frozen=True):
    """Ground truth for `fakes_finalized`: `header` differs from the honest result of its slot."""

    header: Header


@dataclass
class BehaviorContext:
    """One participant's parts. Each behaviour may replace `transport` and `executor`."""

    resources: RunResources
    pool: ComputePool
    participant_index: int
    signing_key: SigningKey
    random: Random
    transport: Transport
    executor: Executor
    emit_event: Callable[[FakeCreated], None]
    # Cancels the participant, as if its process had ended.
    stop_participant: Callable[[], object]

    def report_fake(self, slot: Slot, execution: Execution) -> None:
        run_id = self.resources.run.run_id
        self.emit_event(FakeCreated(build_header(run_id, slot, self.participant_index, execution)))


class Behavior(Struct, frozen=True, forbid_unknown_fields=True, tag_field="kind"):
    """An encodable description of one deviation from the honest client."""

    def install_wrappers(self, context: BehaviorContext) -> None:
        raise NotImplementedError


class RoundRangeBehavior(Behavior, frozen=True, kw_only=True):
    first_round: int = 1
    # Inclusive. None: to the end of the run.
    last_round: int | None = None

    def includes_round(self, round_number: int) -> bool:
        return self.first_round <= round_number <= (self.last_round or round_number)


class ExecutorWrapper:
    """Delegates to the executor that `context` has at construction. Override what differs."""

    def __init__(self, context: BehaviorContext) -> None:
        self.context = context
        self.inner = context.executor

    async def execute_slot(self, slot: Slot, weights: Weights, dataset: Dataset) -> Execution:
        return await self.inner.execute_slot(slot, weights, dataset)

    async def reexecute_header(
        self, header: Header, weights: Weights, dataset: Dataset
    ) -> Execution:
        return await self.inner.reexecute_header(header, weights, dataset)

    def get_dispute_program(self, header: Header) -> Program:
        return self.inner.get_dispute_program(header)


class TransportWrapper:
    """Delegates to the transport that `context` has at construction. Override either hook."""

    def __init__(self, context: BehaviorContext) -> None:
        self.context = context
        self.inner = context.transport

    async def call(
        self,
        node_name: str,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        *,
        timeout_ms: int,
    ) -> ReplyT:
        await self.intercept_request(node_name, request)
        reply = await self.inner.call(node_name, endpoint, request, timeout_ms=timeout_ms)
        await self.intercept_reply(node_name, request, reply)
        return reply

    async def intercept_request(self, node_name: str, request: object) -> None:
        """Run before the request is sent."""

    async def intercept_reply(self, node_name: str, request: object, reply: object) -> None:
        """Run before the participant sees a successful reply."""
