"""Execution of a whole contribution, and of one step in detail for a dispute."""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import groupby

from roundledger.protocol.audits import SlotResult
from roundledger.protocol.contributions import Slot, compute_trace_commitment
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import VerificationError
from roundledger.training.dataset import Dataset
from roundledger.training.graph import (
    Graph,
    OperationContext,
    Value,
    hash_value,
    serialize_value,
)
from roundledger.training.program import Program
from roundledger.training.trace import (
    OperationWitness,
    StateEntry,
    compute_output,
    hash_state,
    list_operation_chunks,
)
from roundledger.training.weights import Weights

# A fused call holds the outputs of all its steps in memory at once.
MAX_FUSED_STEPS = 8


@dataclass(frozen=True)
class Execution:
    """The result of a slot. Its trace points are (base_digest, *step_digests, update_digest)."""

    stripe_payloads: tuple[bytes, ...]
    stripe_digests: tuple[Digest, ...]
    update_digest: Digest
    step_digests: tuple[Digest, ...]

    def compute_result(self, run_id: Digest, slot: Slot) -> SlotResult:
        commitment = compute_trace_commitment(run_id, slot, self.step_digests)
        return SlotResult(self.update_digest, commitment)


class _Interpreter:
    """The values of one contribution in progress, and their digests."""

    def __init__(self, program: Program, slot: Slot, weights: Weights, dataset: Dataset) -> None:
        # A result on the wrong inputs would convict whoever signs it.
        if weights.digest != slot.base_digest:
            raise VerificationError(
                f"weights have digest {weights.digest.hex()}, "
                f"not base_digest={slot.base_digest.hex()}"
            )
        if dataset.spec != program.recipe.dataset:
            raise VerificationError(f"dataset {dataset.spec.root.hex()} is not the recipe's")
        self._graph = graph = program.graph
        self._slot = slot
        self._dataset = dataset
        self.digests = dict(zip(graph.base_names, weights.stripe_digests, strict=True))
        self.values: dict[str, Value] = {}
        if graph.reads_weights:
            self.values.update(zip(graph.base_names, weights.get_stripes(), strict=True))

    def run_operations(self, step_index: int) -> None:
        for operation in self._graph.steps[step_index].operations:
            inputs = [self.values[name] for name in operation.inputs]
            output = compute_output(operation, self._slot, inputs, self._dataset)
            self.values[operation.name] = output

    def run_steps(self, step_count: int) -> list[Digest]:
        """Run the first `step_count` steps, and return the state digest after each."""
        graph, slot = self._graph, self._slot
        state_digests = []
        for indexes in _group_steps(graph, step_count):
            if compute_fused := graph.steps[indexes[0]].compute_fused:
                byte_ranges = graph.select_data(indexes, slot.round_number, slot.host_index)
                context = OperationContext(slot, self._dataset.read_ranges(byte_ranges))
                self.values.update(compute_fused(indexes, context, self.values))
            else:
                self.run_operations(indexes[0])
            positions = [(index, len(graph.steps[index].operations)) for index in indexes]
            state_digests += [self.compute_state_digest(*position) for position in positions]
            self.values = {name: self.values[name] for name in graph.get_live_names(*positions[-1])}
        return state_digests

    def compute_state_digest(self, step_index: int, completed_count: int) -> Digest:
        """Hash a state. A value is hashed only when a state that holds it is."""
        for name in self._graph.get_live_names(step_index, completed_count):
            if name not in self.digests:
                self.digests[name] = hash_value(self.values[name])
        return hash_state(self._graph, step_index, completed_count, self.digests)


def _group_steps(graph: Graph, step_count: int) -> Iterator[list[int]]:
    """Yield the indexes of steps that one fused call computes, or of one unfused step."""
    groups = groupby(range(step_count), lambda index: graph.steps[index].compute_fused)
    for compute_fused, group in groups:
        indexes, size = list(group), MAX_FUSED_STEPS if compute_fused else 1
        yield from (indexes[start : start + size] for start in range(0, len(indexes), size))


def execute_contribution(
    program: Program, slot: Slot, weights: Weights, dataset: Dataset
) -> Execution:
    """Compute the update of `slot`. `dataset` must hold `program.get_data_ranges` of the slot."""
    interpreter = _Interpreter(program, slot, weights, dataset)
    *step_digests, update_digest = interpreter.run_steps(program.step_count)
    names = program.graph.update_names
    return Execution(
        stripe_payloads=tuple(interpreter.values[name].tobytes() for name in names),
        stripe_digests=tuple(interpreter.digests[name] for name in names),
        update_digest=update_digest,
        step_digests=tuple(step_digests),
    )


class StepTrace:
    """Every state and value of one step. Constructing it executes the steps up to that one.

    `state_digests[i]` is the state before operation i, and the last entry is the state after the
    step. The first and last entries are therefore trace points `step_index` and `step_index + 1`.
    """

    def __init__(
        self, program: Program, slot: Slot, weights: Weights, dataset: Dataset, step_index: int
    ) -> None:
        graph = program.graph
        graph.get_operation(step_index, 0)  # Validates step_index, which a referee supplies.
        self.step_index = step_index
        self._program = program
        self._slot = slot
        self._dataset = dataset
        self._interpreter = interpreter = _Interpreter(program, slot, weights, dataset)
        interpreter.run_steps(step_index)
        interpreter.run_operations(step_index)
        self.state_digests = tuple(
            interpreter.compute_state_digest(step_index, completed_count)
            for completed_count in range(program.count_operations(step_index) + 1)
        )

    def build_witness(self, operation_index: int) -> OperationWitness:
        """Return the witness that opens `state_digests[operation_index]`."""
        graph, interpreter = self._program.graph, self._interpreter
        operation = graph.get_operation(self.step_index, operation_index)
        names = graph.get_live_names(self.step_index, operation_index)
        chunk_indexes = list_operation_chunks(self._program, self._slot, operation)
        return OperationWitness(
            opening=tuple(StateEntry(name, interpreter.digests[name]) for name in names),
            inputs=tuple(
                bytes(serialize_value(interpreter.values[name])) for name in operation.inputs
            ),
            chunks=tuple(map(self._dataset.get_chunk, chunk_indexes)),
        )
