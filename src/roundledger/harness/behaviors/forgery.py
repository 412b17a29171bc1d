"""What all hosts that sign false results have in common: their timing and their defence."""

import math
from dataclasses import dataclass
from typing import Literal

from roundledger.client.calls.reader import Reader
from roundledger.client.duties.host import build_header
from roundledger.client.execution.runner import ProgramRunner
from roundledger.harness.behaviors.base import (
    BehaviorContext,
    FakeCreated,
    RoundRangeBehavior,
    RunnerWrapper,
)
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.encoding import Positive
from roundledger.training.dataset import Dataset
from roundledger.training.execution import Execution
from roundledger.training.program import Program
from roundledger.training.weights import Weights


@dataclass(frozen=True)
class ForgeryTarget:
    """A slot that is about to be faked, with its inputs and its honest result."""

    context: BehaviorContext
    slot: Slot
    weights: Weights
    dataset: Dataset
    honest_execution: Execution

    @property
    def program(self) -> Program:
        return self.context.resources.program.amend_training(self.dataset.training)

    def create_reader(self) -> Reader:
        return Reader(self.context.create_session())

    def build_header(self, execution: Execution) -> Header:
        context = self.context
        return build_header(context.run.run_id, self.slot, context.participant_index, execution)

    async def execute_program(self, program: Program) -> Execution:
        executor = ProgramRunner(program, self.context.pool)
        return await executor.execute_slot(self.slot, self.weights, self.dataset)


class Forgery(RoundRangeBehavior, frozen=True, kw_only=True):
    """Executes a wrong program, and presents that program's trace in a dispute."""

    # after_pass: only in the first slot after a passed audit, when no coverage audit is due.
    timing: Literal["always", "after_pass", "as_substitute"] = "always"
    # None: no limit. A fake that is recomputed after a rollback counts again.
    max_fake_count: Positive | None = None

    def install_wrappers(self, context: BehaviorContext) -> None:
        context.runner = ForgingRunner(context, self)

    async def build_program(self, target: ForgeryTarget) -> Program:
        return target.program


class ForgingRunner(RunnerWrapper):
    def __init__(self, context: BehaviorContext, forgery: Forgery) -> None:
        super().__init__(context)
        self._forgery = forgery
        self._programs: dict[Header, Program] = {}
        # A second, different fake for a reopened slot would be an equivocation.
        self._fakes: dict[Slot, Execution] = {}
        self._observer = context.follow_ledger() if forgery.timing == "after_pass" else None
        self._covered_index = 0

    async def execute_slot(self, slot: Slot, weights: Weights, dataset: Dataset) -> Execution:
        if slot in self._fakes:
            return self._fakes[slot]
        honest_execution = await self.inner.execute_slot(slot, weights, dataset)
        if not self._decide_to_fake(slot):
            return honest_execution
        target = ForgeryTarget(self.context, slot, weights, dataset, honest_execution)
        program, execution = await self.forge_result(target)
        # Rounding can absorb a small error, and the header is then honest.
        if execution != honest_execution:
            header = target.build_header(execution)
            self._programs[header] = program
            self._fakes[slot] = execution
            self.context.emit_event(FakeCreated(header))
        return execution

    async def forge_result(self, target: ForgeryTarget) -> tuple[Program, Execution]:
        """Return the program to defend and the result to sign."""
        program = await self._forgery.build_program(target)
        return program, await target.execute_program(program)

    def get_dispute_program(self, header: Header) -> Program:
        return self._programs.get(header) or self.inner.get_dispute_program(header)

    def _decide_to_fake(self, slot: Slot) -> bool:
        forgery, own_index = self._forgery, self.context.participant_index
        is_timely = forgery.timing != "as_substitute" or slot.host_index != own_index
        if self._observer:
            own_record = self._observer.state.participants.get(own_index)
            covered_index = own_record.audits.covered_indexes[False] if own_record else 0
            is_timely, self._covered_index = covered_index > self._covered_index, covered_index
        is_within_limit = len(self._programs) < (forgery.max_fake_count or math.inf)
        return is_timely and is_within_limit and forgery.includes_round(slot.round_number)
