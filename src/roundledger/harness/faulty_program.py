"""Programs that deviate from the honest one, whose traces are false but self-consistent."""

from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial

import numpy as np
from msgspec import structs

from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.training.graph import Operation, OperationContext, Step, Value
from roundledger.training.program import Program
from roundledger.training.weights import Weights


def perturb_value(value: Value) -> Value:
    """Return a different value of the same type.

    A tensor is negated, because later rounding can absorb a small error. Bytes are rotated within
    the last 16 positions, which keeps the norm and the scales of a dense encoded stripe.
    """
    if value.dtype != np.uint8:
        return -value if value.any() else value + 1
    result = value.flatten()
    result[-16:] = np.roll(result[-16:], 1)
    if np.array_equal(result, value.reshape(-1)):
        result[-1] ^= 1
    return result.reshape(value.shape)


def flip_bit(bit_index: int, value: Value) -> Value:
    """Flip one bit of the last element. `bit_index` wraps around at the element's width."""
    result = value.flatten()
    result.view(f"u{result.itemsize}")[-1] ^= 1 << bit_index % (8 * result.itemsize)
    return result.reshape(value.shape)


def replace_operations(
    program: Program, edit_operation: Callable[[Operation], Operation]
) -> Program:
    """An edited step loses its fused path, which would bypass the replaced operations."""
    steps = []
    for step in program.graph.steps:
        operations = list(map(edit_operation, step.operations))
        steps.append(step if operations == list(step.operations) else Step(operations))
    return program.replace_steps(steps)


def corrupt_operation(
    program: Program,
    step_index: int,
    operation_index: int,
    corrupt_output: Callable[[Value], Value] = perturb_value,
) -> Program:
    """Return a copy of `program` that passes one operation's output through `corrupt_output`."""
    honest = program.graph.get_operation(step_index, operation_index)

    def compute_corrupted(context: OperationContext, *inputs: Value) -> Value:
        return corrupt_output(honest.compute(context, *inputs))

    corrupted = replace(honest, compute=compute_corrupted)
    return replace_operations(program, lambda item: corrupted if item is honest else item)


def replace_update(program: Program, payloads: Sequence[bytes]) -> Program:
    """Return a copy of `program` with an honest trace, whose update is `payloads`."""
    outputs = dict(zip(program.graph.update_names, payloads, strict=True))

    def edit_operation(operation: Operation) -> Operation:
        if operation.name not in outputs:
            return operation
        output = np.frombuffer(outputs[operation.name], np.uint8)
        return replace(operation, compute=lambda *_: output)

    return replace_operations(program, edit_operation)


def replace_host(program: Program, host_index: ParticipantIndex) -> Program:
    """Return a copy of `program` that computes every slot as that of `host_index`."""

    def compute_output(operation: Operation, context: OperationContext, *inputs: Value) -> Value:
        slot = structs.replace(context.slot, host_index=host_index)
        return operation.compute(replace(context, slot=slot), *inputs)

    def edit_operation(operation: Operation) -> Operation:
        return replace(
            operation,
            compute=partial(compute_output, operation),
            select_data=lambda round_number, _: operation.select_data(round_number, host_index),
        )

    return replace_operations(program, edit_operation)


def replace_base(program: Program, weights: Weights) -> Program:
    """Return a copy of `program` that computes every slot on `weights`."""
    stripes = dict(zip(program.graph.base_names, weights.stripes or (), strict=False))

    def compute_output(operation: Operation, context: OperationContext, *inputs: Value) -> Value:
        slot = structs.replace(context.slot, base_digest=weights.digest)
        values = map(stripes.get, operation.inputs, inputs)
        return operation.compute(replace(context, slot=slot), *values)

    return replace_operations(
        program, lambda item: replace(item, compute=partial(compute_output, item))
    )


def replace_data(program: Program, text: bytes) -> Program:
    """Return a copy of `program` that trains on repetitions of `text`."""

    def compute_output(operation: Operation, context: OperationContext, *inputs: Value) -> Value:
        data = np.resize(np.frombuffer(text, np.uint8), len(context.data)).tobytes()
        return operation.compute(replace(context, data=data), *inputs)

    return replace_operations(
        program, lambda item: replace(item, compute=partial(compute_output, item))
    )


def skip_step(program: Program, step_index: int) -> Program:
    """Return a copy of `program` in which one step passes on the result of the step before."""
    steps = list(program.graph.steps)
    previous, last = (steps[index].operations[-1] for index in (step_index - 1, step_index))
    identity = Operation(last.name, (previous.name,), last.output_type, lambda _, value: value)
    steps[step_index] = Step([identity])
    return program.replace_steps(steps)
