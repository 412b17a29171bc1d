"""The dataflow graph of a contribution: steps, operations and the values between them.

The graph is in static single-assignment form: each operation defines one value, which has the
operation's name. The graph depends only on the recipe, so every party derives the same one.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest, hash_object
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.recipe import Recipe

Value = NDArray[Any]
Shape = tuple[int, ...]


def get_base_name(stripe_index: int) -> str:
    """Return the name of the value that holds a stripe of the base weights."""
    return f"base/{stripe_index}"


def get_update_name(stripe_index: int) -> str:
    """Return the name of the operation that encodes a stripe of the update."""
    return f"update/{stripe_index}"


def serialize_value(value: Value) -> memoryview:
    """Return the elements of `value` in row-major order as little-endian bytes."""
    array = np.ascontiguousarray(value, value.dtype.newbyteorder("<"))
    return array.reshape(-1).view(np.uint8).data


def hash_value(value: Value) -> Digest:
    """Hash the elements of `value`. The graph, not the digest, fixes its shape and dtype."""
    return hash_object(serialize_value(value))


@dataclass(frozen=True)
class ValueType:
    shape: Shape
    dtype: type[np.integer[Any]] = np.int32
    # Operations that read the value need to be exact only up to this absolute value.
    max_magnitude: int | None = None

    def verify_value(self, name: str, value: Value) -> None:
        if value.shape != self.shape or value.dtype.type != self.dtype:
            raise VerificationError(
                f"value {name!r} has shape={value.shape} and dtype={value.dtype}; "
                f"expected shape={self.shape} and dtype={self.dtype.__name__}"
            )
        limit = self.max_magnitude
        if limit is not None and max(int(value.max()), -int(value.min())) > limit:
            raise VerificationError(f"value {name!r} exceeds max_magnitude={limit}")

    def parse_value(self, name: str, data: bytes) -> Value:
        """Invert `serialize_value`. Raise unless `data` is a value of this type."""
        dtype = np.dtype(self.dtype).newbyteorder("<")
        expected_bytes = math.prod(self.shape) * dtype.itemsize
        if len(data) != expected_bytes:
            raise VerificationError(
                f"value {name!r} has {len(data)} bytes; expected {expected_bytes}"
            )
        value = np.frombuffer(data, dtype).reshape(self.shape)
        self.verify_value(name, value)
        return value


@dataclass(frozen=True)
class OperationContext:
    slot: Slot
    # The concatenated bytes of the ranges that the operation's `select_data` returned.
    data: bytes


def _select_no_data(round_number: int, host_index: int) -> Sequence[range]:
    return ()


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


# Takes step indexes, a context with the data of all their operations, and the values that are live
# before them. Returns each output that is live after any of those steps.
FusedFunction = Callable[[Sequence[int], OperationContext, Mapping[str, Value]], dict[str, Value]]


@dataclass(frozen=True)
class Step:
    """The operations between two committed states."""

    operations: Sequence[Operation]
    # An optional fast path. Consecutive steps that have the same function run in one call of it.
    compute_fused: FusedFunction | None = None


class Graph:
    """Validated steps, with the type and live range of every value."""

    def __init__(self, recipe: Recipe, steps: Sequence[Step]) -> None:
        if len(steps) < 2 or not all(step.operations for step in steps):
            # An audit pass proves knowledge of the digests between steps, so one must exist.
            raise ValueError("a program needs at least 2 steps, each with at least 1 operation")
        self.steps = tuple(steps)
        stripe_indexes = range(recipe.stripe_count)
        self.base_names = tuple(map(get_base_name, stripe_indexes))
        self.update_names = tuple(map(get_update_name, stripe_indexes))
        self.value_types = {
            name: ValueType((len(recipe.get_stripe_range(index)),))
            for index, name in enumerate(self.base_names)
        }
        operations = [operation for step in steps for operation in step.operations]
        for operation in operations:
            self._define_value(operation)
        if missing_names := [name for name in self.update_names if name not in self.value_types]:
            raise ValueError(f"the program has no operations named {missing_names}")
        input_names = {name for operation in operations for name in operation.inputs}
        self.reads_weights = not input_names.isdisjoint(self.base_names)
        self._names_after = self._compute_liveness()
        self._data_selectors = [
            [item.select_data for item in step.operations if item.select_data != _select_no_data]
            for step in steps
        ]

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
        if completed_count:
            return self._names_after[step_index][completed_count - 1]
        return self._names_after[step_index - 1][-1] if step_index else self.base_names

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

    def _define_value(self, operation: Operation) -> None:
        if operation.name in self.value_types:
            raise ValueError(f"value {operation.name!r} is defined twice")
        for name in operation.inputs:
            if name not in self.value_types:
                raise ValueError(f"operation {operation.name!r} reads undefined value {name!r}")
        self.value_types[operation.name] = operation.output_type

    def _compute_liveness(self) -> list[list[tuple[str, ...]]]:
        live_names = set(self.update_names)
        names_after: list[list[tuple[str, ...]]] = []
        for step in reversed(self.steps):
            step_names = []
            for operation in reversed(step.operations):
                if operation.name not in live_names:
                    raise ValueError(f"the output of operation {operation.name!r} is never read")
                step_names.append(tuple(sorted(live_names)))
                live_names.remove(operation.name)
                live_names.update(operation.inputs)
            names_after.append(step_names[::-1])
        names_after.reverse()
        # The last state lists the leaves of the update's Merkle tree, in stripe order.
        names_after[-1][-1] = self.update_names
        return names_after
