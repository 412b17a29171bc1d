"""Honest participants that leave, are absent or are slow."""

import asyncio
from random import Random
from typing import Annotated

from msgspec import Meta, structs

from roundledger.harness.behaviors.base import (
    Behavior,
    BehaviorContext,
    RoundRangeBehavior,
    RunnerWrapper,
    TransportWrapper,
)
from roundledger.protocol.api.participation import Duties
from roundledger.protocol.contributions import Slot
from roundledger.protocol.rpc import RequestT
from roundledger.training.dataset import Dataset
from roundledger.training.execution import Execution
from roundledger.training.weights import Weights


class Leave(Behavior, frozen=True, tag="leave"):
    """Stops without notice on learning that `round_number`, or a later round, is open."""

    round_number: int

    def install_wrappers(self, context: BehaviorContext) -> None:
        context.transport = _LeavingTransport(context, self.round_number)


class _LeavingTransport(TransportWrapper):
    def __init__(self, context: BehaviorContext, round_number: int) -> None:
        super().__init__(context)
        self._round_number = round_number

    async def intercept_reply(self, node_name: str, request: object, reply: object) -> None:
        assignment = reply.assignment if isinstance(reply, Duties) else None
        if assignment and assignment.round_number >= self._round_number:
            self.context.stop_participant()


class Straggle(RoundRangeBehavior, frozen=True, tag="straggle"):
    """Takes at least `duration_ms` to execute a slot."""

    duration_ms: int

    def install_wrappers(self, context: BehaviorContext) -> None:
        context.runner = _SlowRunner(context, self)


class _SlowRunner(RunnerWrapper):
    def __init__(self, context: BehaviorContext, behavior: Straggle) -> None:
        super().__init__(context)
        self._behavior = behavior

    async def execute_slot(self, slot: Slot, weights: Weights, dataset: Dataset) -> Execution:
        loop = asyncio.get_running_loop()
        end_time = loop.time() + self._behavior.duration_ms / 1000
        execution = await self.inner.execute_slot(slot, weights, dataset)
        if self._behavior.includes_round(slot.round_number):
            await asyncio.sleep(end_time - loop.time())
        return execution


class IgnoreSubstitutions(Behavior, frozen=True, tag="ignore_substitutions"):
    """Offers to substitute, and fills only its own slots."""

    def install_wrappers(self, context: BehaviorContext) -> None:
        context.transport = _OwnSlotsTransport(context)


class _OwnSlotsTransport(TransportWrapper):
    def edit_message(self, message: RequestT) -> RequestT:
        if not isinstance(message, Duties):
            return message
        own_slots = {self.context.participant_index}.intersection(message.open_slots)
        return structs.replace(message, open_slots=tuple(own_slots))


class SkipRounds(RoundRangeBehavior, frozen=True, tag="skip_rounds"):
    """Stays enrolled, but fills no slot in a random `share` of the rounds."""

    share: Annotated[float, Meta(ge=0, le=1)] = 1

    def install_wrappers(self, context: BehaviorContext) -> None:
        context.transport = _SkippingTransport(context, self)


class _SkippingTransport(TransportWrapper):
    def __init__(self, context: BehaviorContext, behavior: SkipRounds) -> None:
        super().__init__(context)
        self._seed = context.random.getrandbits(64)
        self._behavior = behavior

    def edit_message(self, message: RequestT) -> RequestT:
        if (
            isinstance(message, Duties)
            and message.assignment
            and self._behavior.includes_round(message.assignment.round_number)
            and Random(self._seed + message.assignment.round_number).random() < self._behavior.share
        ):
            return structs.replace(message, open_slots=())
        return message
