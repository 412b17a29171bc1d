"""Resumable execution of a whole contribution."""

import re
import sys
from collections.abc import Callable, Generator, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import groupby
from typing import NamedTuple, TypeVar

from roundledger.protocol.amendments import Training
from roundledger.protocol.audits import SlotResult
from roundledger.protocol.contributions import Slot, compute_trace_commitment
from roundledger.protocol.digests import Digest, hash_object, hash_values
from roundledger.protocol.errors import ConfigurationError, RoundledgerError, VerificationError
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.training.dataset import Dataset, verify_chunk
from roundledger.training.float_mode import check_float_mode
from roundledger.training.graph import (
    Operation,
    OperationContext,
    Value,
    hash_value,
)
from roundledger.training.layout import get_update_bytes
from roundledger.training.program import Program, ProgramError
from roundledger.training.trace import (
    compute_output,
    hash_state,
)
from roundledger.training.weights import Weights

T = TypeVar("T")

# No shortage of a resource raises these.
_DEFECT_ERRORS = (
    ArithmeticError,
    AssertionError,
    AttributeError,
    LookupError,
    NameError,
    TypeError,
    ValueError,
    VerificationError,
)
_MACHINE_ERRORS = (ConfigurationError, ImportError, MemoryError, OSError)
# Libraries such as PyTorch have one error type for shortages and for wrong arguments.
_SHORTAGE_PATTERN = re.compile("alloc|memory|resource|thread", re.IGNORECASE)


class Progress(NamedTuple):
    """What a computation yields at each point where it can be suspended."""

    # The work since the previous point, as a share of one contribution.
    share: float
    # Call it before another computation takes over the device.
    release_device: Callable[[], None]


Computation = Generator[Progress, None, T]


class ExecutionFailedError(RoundledgerError):
    """The program raised an error that it does not declare, so there is nothing to sign."""

    def __init__(self, message: str, is_program_defect: bool = False) -> None:
        super().__init__(message)
        # False if the machine may be the cause, as with a lack of memory.
        self.is_program_defect = is_program_defect


def _is_program_defect(error: Exception) -> bool:
    if isinstance(error, _DEFECT_ERRORS):
        return True
    return not (isinstance(error, _MACHINE_ERRORS) or _SHORTAGE_PATTERN.search(repr(error)))


class CorruptInputError(VerificationError):
    """Inputs that were verified when they were loaded have changed in memory since."""

    def __init__(self, message: str, stripe_index: int | None) -> None:
        super().__init__(f"{message}; check this machine's memory")
        # None: a chunk of the dataset.
        self.stripe_index = stripe_index


@dataclass(frozen=True)
class Execution:
    """The result of a slot. Its trace points are (base_digest, *step_digests, update_digest)."""

    stripe_payloads: tuple[bytes, ...]
    stripe_digests: tuple[Digest, ...]
    update_digest: Digest
    step_digests: tuple[Digest, ...]
    # The message of the `ProgramError` that this result stands for.
    declared_error: str | None = None
    # The amendments that it applied.
    training: Training = ()

    def compute_result(self, run_id: Digest, slot: Slot) -> SlotResult:
        commitment = compute_trace_commitment(run_id, slot, self.step_digests)
        return SlotResult(self.update_digest, commitment)


class Interpreter:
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
        self._program = program
        self._slot = slot
        self._weights = weights
        self._dataset = dataset
        self.digests = dict(zip(graph.base_names, weights.stripe_digests, strict=True))
        self.values: dict[str, Value] = {}
        if graph.reads_weights:
            self.values.update(zip(graph.base_names, weights.get_stripes(), strict=True))

    @contextmanager
    def guard_result(self) -> Iterator[None]:
        """Rehash the inputs after the block: a result on damaged ones would convict its signer."""
        try:
            self._program.select_data_ranges(self._slot.round_number, self._slot.host_index)
            yield
        except ProgramError:
            raise
        except Exception as error:
            raise ExecutionFailedError(
                f"program {self._program.recipe.program.name!r} raised {error!r} in round "
                f"{self._slot.round_number} for host {self._slot.host_index}",
                _is_program_defect(error),
            ) from error
        finally:
            if not isinstance(sys.exception(), GeneratorExit):
                self._verify_inputs()

    def _verify_inputs(self) -> None:
        byte_ranges = self._program.get_data_ranges(self._slot.round_number, self._slot.host_index)
        weights = self._weights if self._graph.reads_weights else None
        rehash_inputs(weights, self._dataset, byte_ranges, self._program.count_threads())

    def release_device(self) -> None:
        self._program.release_device(self.values)

    def run_operation(self, operation: Operation) -> Value:
        check_float_mode()
        inputs = [self.values[name] for name in operation.inputs]
        self.values[operation.name] = compute_output(operation, self._slot, inputs, self._dataset)
        return self.values[operation.name]

    def discard_inputs(self, operation: Operation) -> None:
        """Free the values that no operation after this one reads."""
        for name in self._graph.get_last_reads(operation):
            del self.values[name]

    def run_operations(self, operations: Iterable[Operation]) -> Computation[None]:
        for operation in operations:
            self.run_operation(operation)
            self.discard_inputs(operation)
            yield Progress(0, self.release_device)

    def run_steps(self, step_count: int) -> Computation[list[Digest]]:
        """Run the first `step_count` steps, and return the state digest after each."""
        graph, slot = self._graph, self._slot
        state_digests = []
        for indexes in _group_steps(self._program, step_count):
            if compute_fused := graph.steps[indexes[0]].compute_fused:
                check_float_mode()  # Each step may run on another thread.
                byte_ranges = graph.select_data(indexes, slot.round_number, slot.host_index)
                context = OperationContext(slot, self._dataset.read_ranges(byte_ranges))
                self.values.update(compute_fused(indexes, context, self.values))
            else:
                yield from self.run_operations(graph.steps[indexes[0]].operations)
            positions = [(index, len(graph.steps[index].operations)) for index in indexes]
            state_digests += [self.compute_state_digest(*position) for position in positions]
            self.values = {name: self.values[name] for name in graph.get_live_names(*positions[-1])}
            yield Progress(len(indexes) / len(graph.steps), self.release_device)
        return state_digests

    def compute_state_digest(self, step_index: int, completed_count: int) -> Digest:
        """Hash a state. A value is hashed only when a state that holds it is."""
        for name in self._graph.get_live_names(step_index, completed_count):
            if name not in self.digests:
                self.digests[name] = self._graph.value_types[name].compute_digest(self.values[name])
        return hash_state(self._graph, step_index, completed_count, self.digests)


def rehash_inputs(
    weights: Weights | None, dataset: Dataset, byte_ranges: list[range], thread_count: int = 1
) -> None:
    """Raise `CorruptInputError` if `weights` or the chunks of `byte_ranges` changed in memory."""
    if weights:
        with ThreadPoolExecutor(thread_count) as pool:
            map_stripes = pool.map if thread_count > 1 else map
            for index, digest in enumerate(map_stripes(hash_value, weights.get_stripes())):
                if digest != weights.stripe_digests[index]:
                    raise CorruptInputError(f"stripe {index} of the cached weights changed", index)
    for index in dataset.list_chunks(byte_ranges):
        chunk = dataset.get_chunk(index)
        try:
            verify_chunk(dataset.locate_chunk(index)[0], chunk)
        except VerificationError as error:
            raise CorruptInputError(f"cached dataset chunk {index} changed", None) from error


def _group_steps(program: Program, step_count: int) -> Iterator[list[int]]:
    """Yield the indexes of steps that one fused call computes, or of one unfused step."""
    groups = groupby(range(step_count), lambda index: program.graph.steps[index].compute_fused)
    for compute_fused, group in groups:
        indexes, size = list(group), program.MAX_FUSED_STEPS if compute_fused else 1
        yield from (indexes[start : start + size] for start in range(0, len(indexes), size))


def run_to_completion(computation: Computation[T]) -> T:
    while True:
        try:
            next(computation)
        except StopIteration as stop:
            result: T = stop.value
            return result


def execute_contribution(
    program: Program, slot: Slot, weights: Weights, dataset: Dataset
) -> Execution:
    """Compute the update of `slot`. `dataset` must hold `program.get_data_ranges` of the slot."""
    return run_to_completion(iterate_contribution(program, slot, weights, dataset))


def iterate_contribution(
    program: Program, slot: Slot, weights: Weights, dataset: Dataset
) -> Computation[Execution]:
    """Compute the update of `slot` step by step, and then rehash `weights` and `dataset`."""
    program = program.amend_training(dataset.training)
    interpreter = Interpreter(program, slot, weights, dataset)
    try:
        with interpreter.guard_result():
            *step_digests, update_digest = yield from interpreter.run_steps(program.step_count)
    except ProgramError as error:
        return _build_error_execution(program, slot, error)
    names = program.graph.update_names
    return Execution(
        stripe_payloads=tuple(interpreter.values[name].tobytes() for name in names),
        stripe_digests=tuple(interpreter.digests[name] for name in names),
        update_digest=update_digest,
        step_digests=tuple(step_digests),
        training=program.training,
    )


def _build_error_execution(program: Program, slot: Slot, error: ProgramError) -> Execution:
    """The trace omits the message and the failed step, which a fused call does not identify."""
    recipe = program.recipe
    payloads = tuple(bytes(get_update_bytes(recipe, index)) for index in range(recipe.stripe_count))
    digests = tuple(map(hash_object, payloads))
    step_digests = (hash_values("declared-error", slot),) * (program.step_count - 1)
    return Execution(
        payloads, digests, compute_merkle_root(digests), step_digests, repr(error), program.training
    )
