"""Compares a device's kernels with what the referee would compute, at a run's own shapes."""

from collections.abc import Mapping, Sequence

import numpy as np

from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest, create_hasher
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import ParticipantIndex, RoundNumber
from roundledger.training.graph import Graph, Operation, OperationContext
from roundledger.training.program import Program
from roundledger.training.tiles import ValueTree, get_tiling
from roundledger.training.values import Value, select_region

# Evenly spaced over an output, with its first and its last.
SAMPLED_LEAVES = 4


def compare_backend(
    program: Program, stripes: Sequence[Value], leaf_count: int = SAMPLED_LEAVES
) -> None:
    """Run the first step fused, then operation by operation, and recompute tiles of each."""
    graph, step = program.graph, program.graph.steps[0]
    context, values = _build_context(program), dict(zip(graph.base_names, stripes, strict=True))
    digests = _hash_fused_step(graph, context, values)
    for operation in step.operations:
        inputs = [values[name] for name in operation.inputs]
        values[operation.name] = output = operation.compute(context, *inputs)
        digest = digests.get(operation.name)
        if (digest and digest != operation.output_type.compute_digest(output)) or (
            operation.tiling and not _match_tiles(operation, context, inputs, output, leaf_count)
        ):
            raise VerificationError(
                f"device {program.device!r} computed {operation.name!r} differently from the "
                "reference; its contributions would fail audits"
            )
        for name in graph.get_last_reads(operation):
            del values[name]


def _build_context(program: Program) -> OperationContext:
    byte_count = sum(map(len, program.graph.select_data([0], 1, 0)))
    return OperationContext(
        Slot(RoundNumber(1), bytes(32), ParticipantIndex(0)),
        create_hasher("self-test").digest(byte_count),
    )


def _hash_fused_step(
    graph: Graph, context: OperationContext, values: Mapping[str, Value]
) -> dict[str, Digest]:
    compute_fused = graph.steps[0].compute_fused
    outputs = compute_fused([0], context, values) if compute_fused else {}
    return {name: graph.value_types[name].compute_digest(item) for name, item in outputs.items()}


def _match_tiles(
    operation: Operation,
    context: OperationContext,
    inputs: list[Value],
    output: Value,
    leaf_count: int,
) -> bool:
    tree, tiling = ValueTree(operation.output_type), get_tiling(operation)
    for leaf_index in set(np.linspace(0, tree.root[-1], leaf_count, dtype=int).tolist()):
        region = tree.get_leaf_region(leaf_index)
        pairs = zip(inputs, tiling.select_inputs(region), strict=True)
        parts = [select_region(value, part) for value, part in pairs if part]
        expected = tiling.compute(context, region, *parts)
        if expected.tobytes() != select_region(output, region).tobytes():
            return False
    return True
