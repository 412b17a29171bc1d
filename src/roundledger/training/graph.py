"""The dataflow graph of a contribution: steps, operations and the values between them.

The graph is in static single-assignment form: each operation defines one value, which has the
operation's name. The graph depends only on the recipe, so every party derives the same one.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import cache, partial
from typing import Any

from roundledger.protocol.contributions import Slot
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.recipe import Recipe
from roundledger.training.values import Region
from roundledger.training.values import Shape as Shape
from roundledger.training.values import Value as Value
from roundledger.training.values import ValueType as ValueType
from roundledger.training.values import hash_value as hash_value
from roundledger.training.values import serialize_value as serialize_value


def get_base_name(stripe_index: int) -> str:
    """Return the name of the value that holds a stripe of the base weights."""
    return f"base/{stripe_index}"


def get_update_name(stripe_index: int) -> str:
    """Return the name of the operation that encodes a stripe of the update."""
    return f"update/{stripe_index}"


@dataclass(frozen=True)
class OperationContext:
    slot: Slot
    # The concatenated bytes of the ranges that the operation's `select_data` returned.
    data: bytes


def _select_no_data(round_number: int, host_index: int) -> Sequence[range]:
    return ()


@dataclass(frozen=True)
class Tiling:
    """Computes a region of an operation's output from regions of its inputs.

    The output region is one tile or, without `ValueType.tile_shape`, about 1 KiB of whole rows.
    """

    # Maps the output region to the region of each input, or to None for an input it does not need.
    select_inputs: Callable[[Region], Sequence[Region | None]]
    # `compute(context, output_region, *selected_elements)`, without the inputs that have None.
    compute: Callable[..., Value]


@dataclass(frozen=True)
class Operation:
    """The unit that the referee executes.

    `compute(context, *input_values)` must give the same bytes on every machine for all inputs of
    the declared types, and must not modify them.
    """

    name: str
    inputs: tuple[str, ...]
    output_type: ValueType
    compute: Callable[..., Value]
    # Maps (round_number, host_index) to the byte ranges of the dataset that `compute` receives.
    select_data: Callable[[int, int], Sequence[range]] = _select_no_data
    # Lets a dispute descend to one tile. Without it, a witness holds the whole inputs.
    tiling: Tiling | None = None


# Takes step indexes, a context with the data of all their operations, and the values that are live
# before them. Returns each output that is live after any of those steps, as a `Value` or as a
# `ResidentValue`. It may overwrite the resident values that it receives.
FusedFunction = Callable[[Sequence[int], OperationContext, Mapping[str, Any]], dict[str, Any]]


@dataclass(frozen=True)
class Step:
    """The operations between two committed states."""

    operations: Sequence[Operation]
    # An optional fast path. Consecutive steps that have the same function run in one call of it.
    compute_fused: FusedFunction | None = None


@dataclass(frozen=True, kw_only=True)
class DeferredStep(Step):
    """A fused step whose operations are built only if something reads them, as a dispute does."""

    operations: Sequence[Operation] = ()
    build_operations: Callable[[], Sequence[Operation]]
    operation_count: int
    # The values of earlier steps that it reads, and those of its own that later steps may read.
    inputs: tuple[str, ...]
    output_types: Mapping[str, ValueType]
    # The ranges of all its operations, in order.
    select_data: Callable[[int, int], Sequence[range]]


class _DeferredOperations(Sequence[Operation]):
    def __init__(self, load: Callable[[], Sequence[Operation]], count: int) -> None:
        self._load = cache(load)
        self._count = count

    def __len__(self) -> int:
        return self._count

    def __getitem__(self, index: Any) -> Any:
        return self._load()[index]


class Graph:
    """Validated steps, with the type and live range of every value."""

    def __init__(self, recipe: Recipe, steps: Sequence[Step]) -> None:
        self.steps = tuple(map(self._wrap_step, range(len(steps)), steps))
        if len(steps) < 2 or not all(step.operations for step in self.steps):
            # An audit pass proves knowledge of the digests between steps, so one must exist.
            raise ValueError("a program needs at least 2 steps, each with at least 1 operation")
        stripe_indexes = range(recipe.stripe_count)
        self.base_names = tuple(map(get_base_name, stripe_indexes))
        self.update_names = tuple(map(get_update_name, stripe_indexes))
        self.value_types = {
            name: ValueType((len(recipe.get_stripe_range(index)),))
            for index, name in enumerate(self.base_names)
        }
        self._data_names: set[str] = set()
        self._last_reads: dict[str, tuple[str, ...]] = {}
        self._data_selectors = list(map(self._define_step, steps))
        if missing_names := [name for name in self.update_names if name not in self.value_types]:
            raise ValueError(f"the program has no operations named {missing_names}")
        live_names, names_after = set(self.update_names), []
        for step in reversed(steps):
            names_after.append(tuple(sorted(live_names)))
            if not isinstance(step, DeferredStep):
                self._record_last_reads(step.operations, live_names)
            else:
                live_names = live_names.difference(step.output_types).union(step.inputs)
        self.reads_weights = bool(live_names)
        # The last state lists the leaves of the update's Merkle tree, in stripe order.
        self._names_after = [*names_after[:0:-1], self.update_names]

    def get_operation(self, step_index: int, operation_index: int) -> Operation:
        """Return an operation. Raise `VerificationError` if the indexes name none."""
        if not (
            0 <= step_index < len(self.steps)
            and 0 <= operation_index < len(self.steps[step_index].operations)
        ):
            raise VerificationError(
                f"no operation has step_index={step_index} and operation_index={operation_index}"
            )
        return self.steps[step_index].operations[operation_index]

    def get_live_names(self, step_index: int, completed_count: int) -> tuple[str, ...]:
        """Return the names in the state after `completed_count` operations of a step."""
        operations = self.steps[step_index].operations
        if completed_count == len(operations):
            return self._names_after[step_index]
        names_before = self._names_after[step_index - 1] if step_index else self.base_names
        if not completed_count:
            return names_before
        names = set(names_before)
        for operation in operations[:completed_count]:
            names.add(operation.name)
            names.difference_update(self.get_last_reads(operation))
        return tuple(sorted(names))

    def exposes_data(self, operation: Operation) -> bool:
        """Return whether its witness holds dataset chunks, or a value computed from those alone."""
        return not self._data_names.isdisjoint((operation.name, *operation.inputs))

    def get_last_reads(self, operation: Operation) -> tuple[str, ...]:
        """Return the inputs of `operation` that are not live after it, in any order."""
        return self._last_reads[operation.name]

    def select_data(
        self, step_indexes: Sequence[int], round_number: int, host_index: int
    ) -> list[range]:
        """Return the byte ranges that the operations of some steps read, in order."""
        return [
            byte_range
            for step_index in step_indexes
            for select_data in self._data_selectors[step_index]
            for byte_range in select_data(round_number, host_index)
        ]

    def _wrap_step(self, step_index: int, step: Step) -> Step:
        if not isinstance(step, DeferredStep):
            return step
        load = partial(self._load_operations, step_index, step)
        return Step(_DeferredOperations(load, step.operation_count), step.compute_fused)

    def _load_operations(self, step_index: int, step: DeferredStep) -> Sequence[Operation]:
        """Threads may run this at once, and then store equal entries."""
        operations, live_names = step.build_operations(), set(self._names_after[step_index])
        self._record_last_reads(operations, live_names)
        names_before = self.get_live_names(step_index, 0)
        if len(operations) != step.operation_count or live_names != set(names_before):
            raise ValueError(f"the operations of step {step_index} differ from its declaration")
        self.value_types.update((item.name, item.output_type) for item in operations)
        self._record_data_readers(operations)
        return operations

    def _define_step(self, step: Step) -> list[Callable[[int, int], Sequence[range]]]:
        """Return the step's selectors of data."""
        if isinstance(step, DeferredStep):
            for name, value_type in step.output_types.items():
                self._define_value(name, step.inputs, value_type)
            return [step.select_data]
        for operation in step.operations:
            self._define_value(operation.name, operation.inputs, operation.output_type)
        return [item.select_data for item in self._record_data_readers(step.operations)]

    def _define_value(self, name: str, inputs: Sequence[str], value_type: ValueType) -> None:
        if name in self.value_types:
            raise ValueError(f"value {name!r} is defined twice")
        for input_name in inputs:
            if input_name not in self.value_types:
                raise ValueError(f"operation {name!r} reads undefined value {input_name!r}")
        self.value_types[name] = value_type

    def _record_data_readers(self, operations: Sequence[Operation]) -> list[Operation]:
        readers = [item for item in operations if item.select_data != _select_no_data]
        self._data_names.update(item.name for item in readers)
        for item in operations:  # What depends on nothing but data may be a copy of it.
            if item.inputs and self._data_names.issuperset(item.inputs):
                self._data_names.add(item.name)
        return readers

    def _record_last_reads(self, operations: Sequence[Operation], live_names: set[str]) -> None:
        """Change `live_names` from those after `operations` to those before them."""
        for operation in reversed(operations):
            if operation.name not in live_names:
                raise ValueError(f"the output of operation {operation.name!r} is never read")
            live_names.remove(operation.name)
            self._last_reads[operation.name] = tuple(set(operation.inputs) - live_names)
            live_names.update(operation.inputs)
