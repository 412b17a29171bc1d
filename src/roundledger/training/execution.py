"""Execution of a whole contribution, and of one step in detail for a dispute."""

from dataclasses import dataclass

from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import VerificationError
from roundledger.training.dataset import Dataset
from roundledger.training.graph import (
    Operation,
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


@dataclass(frozen=True)
class Execution:
    """The result of a slot. Its trace points are (base_digest, *step_digests, update_digest)."""

    stripe_payloads: tuple[bytes, ...]
    stripe_digests: tuple[Digest, ...]
    update_digest: Digest
    step_digests: tuple[Digest, ...]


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

    def run_operation(self, operation: Operation) -> None:
        inputs = [self.values[name] for name in operation.inputs]
        output = compute_output(operation, self._slot, inputs, self._dataset)
        self._store_value(operation.name, output)

    def run_step(self, step_index: int) -> Digest:
        """Run a step, hashing only the values that outlive it, and return the state digest."""
        graph, slot, values = self._graph, self._slot, self.values
        step = graph.steps[step_index]
        if step.compute_fused is None:
            for operation in step.operations:
                inputs = [values[name] for name in operation.inputs]
                values[operation.name] = compute_output(operation, slot, inputs, self._dataset)
        else:
            byte_ranges = graph.select_step_data(step_index, slot.round_number, slot.host_index)
            context = OperationContext(slot, self._dataset.read_ranges(byte_ranges))
            values.update(step.compute_fused(context, values))
        self.values = {}
        for name in graph.get_live_names(step_index, len(step.operations)):
            self._store_value(name, values[name])
        return hash_state(graph, step_index, len(step.operations), self.digests)

    def _store_value(self, name: str, value: Value) -> None:
        self.values[name] = value
        if name not in self.digests:
            self.digests[name] = hash_value(value)


def execute_contribution(
    program: Program, slot: Slot, weights: Weights, dataset: Dataset
) -> Execution:
    """Compute the update of `slot`. `dataset` must hold `program.get_data_ranges` of the slot."""
    interpreter = _Interpreter(program, slot, weights, dataset)
    *step_digests, update_digest = map(interpreter.run_step, range(program.step_count))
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
        for earlier_index in range(step_index):
            interpreter.run_step(earlier_index)
        operations = graph.steps[step_index].operations
        for operation in operations:
            interpreter.run_operation(operation)
        self.state_digests = tuple(
            hash_state(graph, step_index, completed_count, interpreter.digests)
            for completed_count in range(len(operations) + 1)
        )

    def build_witness(self, operation_index: int) -> OperationWitness:
        """Return the witness that opens `state_digests[operation_index]`."""
        graph, interpreter = self._program.graph, self._interpreter
        operation = graph.get_operation(self.step_index, operation_index)
        names = graph.get_live_names(self.step_index, operation_index)
        chunk_indices = list_operation_chunks(self._program, self._slot, operation)
        return OperationWitness(
            opening=tuple(StateEntry(name, interpreter.digests[name]) for name in names),
            inputs=tuple(
                bytes(serialize_value(interpreter.values[name])) for name in operation.inputs
            ),
            chunks=tuple(map(self._dataset.get_chunk, chunk_indices)),
        )
