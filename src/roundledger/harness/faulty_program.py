"""Programs with one wrong operation, whose traces are false but self-consistent."""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from roundledger.training.graph import OperationContext, Step, Value
from roundledger.training.program import Program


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

    steps = list(program.graph.steps)
    operations = list(steps[step_index].operations)
    operations[operation_index] = replace(honest, compute=compute_corrupted)
    # The step loses its fused path, which would bypass the replaced operation.
    steps[step_index] = Step(operations)
    return program.replace_steps(steps)
