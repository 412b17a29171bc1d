"""One step of a contribution in detail, for a party to a dispute."""

from collections.abc import Callable
from functools import cached_property
from typing import NamedTuple

from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import VerificationError
from roundledger.training.dataset import Dataset, DatasetChunk
from roundledger.training.execution import Computation, Interpreter, Progress, run_to_completion
from roundledger.training.graph import Operation
from roundledger.training.hash_tree import list_descendants
from roundledger.training.program import Program
from roundledger.training.tiles import TileInputs, ValueTree, select_regions
from roundledger.training.trace import OperationWitness, StateEntry, list_operation_chunks
from roundledger.training.values import Value, load_value
from roundledger.training.weights import Weights

# Of a larger step, a party keeps only the first state and recomputes the disputed operation's.
MAX_RETAINED_BYTES = 128 * 1024**2
# Values of at least this size go through a `StoreValue`. Each may cost a file descriptor.
MIN_STORED_BYTES = 32 * 1024**2

# Returns an equal array that occupies no main memory, such as a mapped file.
StoreValue = Callable[[Value], Value]


def keep_value(value: Value) -> Value:
    return value


class TraceBytes(NamedTuple):
    """The peaks of a trace whose `StoreValue` frees main memory, besides the base weights."""

    memory_bytes: int
    stored_bytes: int


def estimate_trace_bytes(program: Program) -> TraceBytes:
    """Count the first two steps. An output is in memory, and serialized, before it is stored."""
    graph, memory_bytes, stored_bytes = program.graph, 0, 0
    for step_index, step in enumerate(graph.steps[:2]):
        first_names = graph.get_live_names(step_index, 0) if step_index else ()
        sizes = {name: graph.value_types[name].serialized_bytes for name in first_names}
        for operation in step.operations:
            output_bytes = operation.output_type.serialized_bytes
            kept_bytes = sum(size for size in sizes.values() if size < MIN_STORED_BYTES)
            copy_count = 2 if operation.output_type.tile_shape else 1
            memory_bytes = max(memory_bytes, kept_bytes + copy_count * output_bytes)
            sizes[operation.name] = output_bytes
            large_bytes = sum(size for size in sizes.values() if size >= MIN_STORED_BYTES)
            stored_bytes = max(stored_bytes, large_bytes)
            for name in set(graph.get_last_reads(operation)).difference(first_names):
                sizes.pop(name, None)
    return TraceBytes(memory_bytes, stored_bytes)


def trace_step(
    program: Program, slot: Slot, weights: Weights, dataset: Dataset, step_index: int
) -> "StepTrace":
    return run_to_completion(StepTrace(program, slot, weights, dataset, step_index).run_steps())


class StepTrace:
    """The states and values of one step, once `run_steps` has completed."""

    def __init__(
        self,
        program: Program,
        slot: Slot,
        weights: Weights,
        dataset: Dataset,
        step_index: int,
        store_value: StoreValue = keep_value,
    ) -> None:
        program.graph.get_operation(step_index, 0)  # Validates step_index, a referee's input.
        self.step_index = step_index
        self._program = program
        self._operations = program.graph.steps[step_index].operations
        self._slot = slot
        self._dataset = dataset
        self._interpreter = Interpreter(program, slot, weights, dataset)
        self._first_values: dict[str, Value] = {}
        self._store_value = store_value

    def _store_output(self, name: str) -> None:
        values = self._interpreter.values
        values[name] = load_value(values[name])
        if values[name].nbytes >= MIN_STORED_BYTES:
            values[name] = self._store_value(values[name])

    def run_steps(self) -> Computation["StepTrace"]:
        """Execute the steps up to `step_index`, and that one operation by operation."""
        interpreter = self._interpreter
        total_bytes = sum(item.output_type.serialized_bytes for item in self._operations)
        with interpreter.guard_result():
            yield from interpreter.run_steps(self.step_index)
            for name in interpreter.values.keys() - set(self._program.graph.base_names):
                self._store_output(name)
            self._first_values = dict(interpreter.values)
            for operation in self._operations:
                digest = operation.output_type.compute_digest(interpreter.run_operation(operation))
                interpreter.digests[operation.name] = digest
                self._store_output(operation.name)
                if total_bytes > MAX_RETAINED_BYTES:
                    interpreter.discard_inputs(operation)
                yield Progress(0, interpreter.release_device)
            yield Progress(1 / self._program.step_count, interpreter.release_device)
        return self

    def compute_state_digest(self, completed_count: int) -> Digest:
        if completed_count > len(self._operations):
            raise VerificationError(
                f"step {self.step_index} has no state at operation_count={completed_count}"
            )
        return self._interpreter.compute_state_digest(self.step_index, completed_count)

    @cached_property
    def state_digests(self) -> tuple[Digest, ...]:
        """The state before each operation, and the state after the step."""
        return tuple(map(self.compute_state_digest, range(len(self._operations) + 1)))

    def restore_values(self, operation_index: int) -> Computation[Operation]:
        """Recompute an operation's inputs and output, unless they are in memory."""
        interpreter = self._interpreter
        operation = self._program.graph.get_operation(self.step_index, operation_index)
        if not interpreter.values.keys() >= {operation.name, *operation.inputs}:
            interpreter.values = dict(self._first_values)
            with interpreter.guard_result():
                for item in self._operations[: operation_index + 1]:
                    interpreter.run_operation(item)
                    self._store_output(item.name)
                    if item is not operation:
                        interpreter.discard_inputs(item)
                        yield Progress(0, interpreter.release_device)
        return operation

    def open_state(self, completed_count: int) -> tuple[StateEntry, ...]:
        names = self._program.graph.get_live_names(self.step_index, completed_count)
        return tuple(StateEntry(name, self._interpreter.digests[name]) for name in names)

    def hash_output_nodes(
        self, operation_index: int, node: range, depth: int
    ) -> tuple[Digest, ...]:
        """Return the digests of the descendants of `node` in the tree of an operation's output."""
        operation = run_to_completion(self.restore_values(operation_index))
        tree = ValueTree(operation.output_type)
        tree.verify_node(node)
        data = operation.output_type.serialize_value(self._interpreter.values[operation.name])
        return tuple(tree.hash_node(item, data) for item in list_descendants(node, depth))

    def build_witness(self, operation_index: int) -> OperationWitness:
        """Return the witness that opens `state_digests[operation_index]`."""
        operation = run_to_completion(self.restore_values(operation_index))
        types, values = self._program.graph.value_types, self._interpreter.values
        inputs = (bytes(types[name].serialize_value(values[name])) for name in operation.inputs)
        opening = self.open_state(operation_index)
        return OperationWitness(opening, tuple(inputs), self._get_chunks(operation))

    def build_tile_inputs(self, operation_index: int, leaf_index: int) -> TileInputs:
        operation = run_to_completion(self.restore_values(operation_index))
        types, values = self._program.graph.value_types, self._interpreter.values
        regions = tuple(
            ValueTree(types[name]).prove_region(values[name], region)
            for name, region in select_regions(operation, leaf_index)
        )
        return TileInputs(self.open_state(operation_index), regions, self._get_chunks(operation))

    def _get_chunks(self, operation: Operation) -> tuple[DatasetChunk, ...]:
        chunk_indexes = list_operation_chunks(self._program, self._slot, operation)
        return tuple(map(self._dataset.get_chunk, chunk_indexes))
