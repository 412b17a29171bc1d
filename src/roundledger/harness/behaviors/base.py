"""How a behaviour changes a participant: by wrapping its executor or transport, or by a job."""

from collections.abc import Callable, Coroutine, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import count, takewhile
from random import Random
from typing import Any

from msgspec import Struct

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.client.duties.context import RunResources
from roundledger.client.events import Event
from roundledger.client.execution.compute import ComputeEngine
from roundledger.client.execution.runner import SlotRunner
from roundledger.harness.observer import LedgerObserver
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.manifest import Run
from roundledger.protocol.replies import RequestError
from roundledger.protocol.rpc import Endpoint, ReplyT, RequestT, Transport
from roundledger.protocol.signatures import Signed, SigningKey, StatementT
from roundledger.training.dataset import Dataset
from roundledger.training.execution import Execution
from roundledger.training.program import Program
from roundledger.training.weights import Weights


class FakeCreated(Event, frozen=True):
    """Ground truth for `fakes_finalized`: `header` differs from the honest result of its slot."""

    header: Header


class ForgeryAnswered(Event, frozen=True):
    """A node answered a request that no honest client sends."""

    description: str
    # The code and message of the error. None: the request succeeded.
    refusal: str | None


@dataclass
class BehaviorContext:
    """One participant's parts. Each behaviour may replace `transport` and `executor`."""

    resources: RunResources
    # The threads that the participants of a process share, and this participant's own device.
    pool: ComputeEngine
    engine: ComputeEngine
    participant_index: ParticipantIndex
    signing_key: SigningKey
    random: Random
    transport: Transport
    runner: SlotRunner
    emit_event: Callable[[FakeCreated | ForgeryAnswered], None]
    # Cancels the participant, as if its process had ended.
    stop_participant: Callable[[], object]
    # `Participant.audit_contribution`.
    audit_contribution: Callable[[int, int], Coroutine[Any, Any, bool]]
    # They run for as long as the participant does.
    jobs: list[Callable[[], Coroutine[Any, Any, None]]] = field(default_factory=list)

    @property
    def run(self) -> Run:
        return self.resources.run

    def sign_statement(
        self, statement: StatementT, exclusions_digest: Digest | None = None
    ) -> Signed[StatementT]:
        return self.signing_key.sign(self.run.run_id, statement, exclusions_digest)

    def create_session(self) -> Session:
        return Session(self.transport, self.run.manifest.list_replica_names(), self.random)

    def follow_ledger(self) -> LedgerObserver:
        """Return an observer that runs as a job, so call it during installation."""
        observer = LedgerObserver(self.run, Reader(self.create_session()))
        self.jobs.append(observer.run)
        return observer


class ForgerySender:
    """Sends requests through the transport that `context` has at construction."""

    def __init__(self, context: BehaviorContext) -> None:
        self.context = context
        self.session = context.create_session()

    async def send_request(
        self,
        description: str,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        node_names: Sequence[str] | None = None,
        transport: Transport | None = None,
    ) -> None:
        """Report the first definite answer of `node_names`, by default the replicas."""
        refusal = None
        try:
            names = node_names or self.session.replica_names
            await self.session.call(names, endpoint, request, transport=transport)
        except RequestError as error:
            refusal = f"{error.code}: {error}"
        self.context.emit_event(ForgeryAnswered(description, refusal))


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

    def iterate_rounds(self) -> Iterator[int]:
        return takewhile(self.includes_round, count(self.first_round))


class RunnerWrapper:
    """Delegates to the executor that `context` has at construction. Override what differs."""

    def __init__(self, context: BehaviorContext) -> None:
        self.context = context
        self.inner = context.runner

    async def execute_slot(self, slot: Slot, weights: Weights, dataset: Dataset) -> Execution:
        return await self.inner.execute_slot(slot, weights, dataset)

    async def reexecute_header(
        self, header: Header, weights: Weights, dataset: Dataset
    ) -> Execution:
        return await self.inner.reexecute_header(header, weights, dataset)

    def get_dispute_program(self, header: Header) -> Program:
        return self.inner.get_dispute_program(header)


class TransportWrapper:
    """Delegates to the transport that `context` has at construction. Override any hook."""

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
        request = self.edit_message(request)
        reply = await self.inner.call(node_name, endpoint, request, timeout_ms=timeout_ms)
        await self.intercept_reply(node_name, request, reply)
        return self.edit_message(reply)

    def edit_message(self, message: RequestT) -> RequestT:
        """Return the request to send, or the reply to show to the participant."""
        return message

    async def intercept_request(self, node_name: str, request: object) -> None:
        """Run before the request is sent."""

    async def intercept_reply(self, node_name: str, request: object, reply: object) -> None:
        """Run before the participant sees a successful reply."""
