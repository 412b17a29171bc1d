"""Plant a fault in each operation of a one-layer Llama of real dimensions, and verify its proof.

At the default shape this needs about 30 GB of memory and ten minutes.
"""

from functools import partial

import torch

from benchmarks.llama_models import RANDOM_TOKENS, SHAPES, create_program
from benchmarks.reporting import create_parser, measure_seconds, print_progress, print_result
from roundledger.dispute.proofs import verify_fraud_proof
from roundledger.protocol.contributions import Slot
from roundledger.protocol.encoding import encode
from roundledger.protocol.evidence import FraudProof, TraceClaim
from roundledger.protocol.signatures import SigningKey
from roundledger.training.execution import Interpreter
from roundledger.training.graph import Operation
from roundledger.training.hash_tree import iterate_siblings
from roundledger.training.program import Program
from roundledger.training.registry import build_initial_weights
from roundledger.training.tiles import TileInputs, TileWitness, ValueTree, select_regions
from roundledger.training.trace import (
    OperationWitness,
    StateEntry,
    hash_state,
    list_operation_chunks,
)
from roundledger.training.values import select_region

RUN_ID, KEY = bytes(32), SigningKey(bytes(32))


def prove_fault(
    program: Program, slot: Slot, interpreter: Interpreter, step_index: int, index: int
) -> FraudProof:
    """Flip the lowest bits of one tile of the latest output, sign that claim, and disprove it."""
    graph, values = program.graph, interpreter.values
    operation: Operation = graph.get_operation(step_index, index)
    tree, output = ValueTree(operation.output_type), values[operation.name].copy()
    leaf_index = 2 * len(tree.root) // 3
    elements = select_region(output.view(f"u{output.itemsize}"), tree.get_leaf_region(leaf_index))
    elements ^= 1
    false_digests = interpreter.digests | {
        operation.name: operation.output_type.compute_digest(output)
    }
    states = (
        interpreter.compute_state_digest(step_index, index),
        hash_state(graph, step_index, index + 1, false_digests),
    )
    claim = KEY.sign(RUN_ID, TraceClaim(0, slot, step_index, (index, index + 1), states))

    names = graph.get_live_names(step_index, index)
    opening = tuple(StateEntry(name, interpreter.digests[name]) for name in names)
    chunks = tuple(map(RANDOM_TOKENS.get_chunk, list_operation_chunks(program, slot, operation)))
    if operation.tiling is None:
        inputs = tuple(values[name].tobytes() for name in operation.inputs)
        return FraudProof(
            operation.name, index, claim, encode(OperationWitness(opening, inputs, chunks))
        )
    regions = tuple(
        ValueTree(graph.value_types[name]).prove_region(values[name], region)
        for name, region in select_regions(operation, leaf_index)
    )
    data = operation.output_type.serialize_value(output)
    nodes = [range(leaf_index, leaf_index + 1), *iterate_siblings(tree.root, [leaf_index])]
    leaf = tree.build_claim(leaf_index, {node: tree.hash_node(node, data) for node in nodes})
    witness = TileWitness(TileInputs(opening, regions, chunks), leaf)
    return FraudProof(operation.name, index, claim, encode(witness))


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--shape", choices=SHAPES, default="1.2b", help="the model")
    parser.add_argument("--batch-size", type=int, default=4, help="windows of 1,024 tokens")
    options = parser.parse_args()
    settings = {"batch_size": options.batch_size, "context_length": 1024}
    program = create_program(options.shape, layer_count=1, local_steps=1, **settings)
    weights, thread_count = build_initial_weights(program), torch.get_num_threads()
    slot = Slot(1, weights.digest, 0)
    interpreter, sizes, seconds = Interpreter(program, slot, weights, RANDOM_TOKENS), {}, {}
    for step_index, step in enumerate(program.graph.steps):
        for index, operation in enumerate(step.operations):
            name = operation.name
            torch.set_num_threads(thread_count)
            interpreter.run_operation(operation)
            interpreter.compute_state_digest(step_index, index + 1)
            proof = prove_fault(program, slot, interpreter, step_index, index)
            interpreter.discard_inputs(operation)
            torch.set_num_threads(1)
            verify_proof = partial(verify_fraud_proof, RUN_ID, program, proof, KEY.public_key)
            sizes[name], seconds[name] = len(encode(proof)), measure_seconds(verify_proof)
            print_progress(f"{name}: {sizes[name]} bytes, {seconds[name]:.3f} s")
    result = {
        "operation_count": len(sizes),
        "max_proof_bytes": max(sizes.values()),
        "largest_operation": max(sizes, key=sizes.get),
        "max_verification_seconds": max(seconds.values()),
        "slowest_operation": max(seconds, key=seconds.get),
    }
    print_result(result, options.json)


if __name__ == "__main__":
    main()
