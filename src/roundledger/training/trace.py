"""State digests, and the execution of one operation on inputs that are proved against a state.

A state maps the name of each live value to its digest. The first state holds the base stripes and
hashes to the slot's `base_digest`. The last holds the encoded stripes and hashes to the header's
`update_digest`. The digests of the states between steps are the `step_digests`.
"""

from collections.abc import Mapping, Sequence

from roundledger.protocol.amendments import list_added_specs
from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest, hash_object, hash_values
from roundledger.protocol.encoding import Label, Record
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.training.dataset import Dataset, DatasetChunk, PartialDataset, list_chunk_indexes
from roundledger.training.graph import Graph, Operation, OperationContext, Value
from roundledger.training.program import Program
from roundledger.training.values import load_value


class StateEntry(Record, frozen=True):
    name: Label
    digest: Digest


class OperationWitness(Record, frozen=True):
    """All that the execution of one operation needs. It is unverified data from a party."""

    # The state before the operation.
    opening: tuple[StateEntry, ...]
    # The serialized values of `Operation.inputs`, in that order.
    inputs: tuple[bytes, ...]
    # The dataset chunks that the operation reads, in order of chunk index.
    chunks: tuple[DatasetChunk, ...]


def hash_state(
    graph: Graph, step_index: int, completed_count: int, digests: Mapping[str, Digest]
) -> Digest:
    """Return the digest of the state after `completed_count` operations of a step."""
    names = graph.get_live_names(step_index, completed_count)
    if names is graph.base_names or names is graph.update_names:
        return compute_merkle_root([digests[name] for name in names])
    return hash_values("state", [(name, digests[name]) for name in names])


def compute_output(
    operation: Operation, slot: Slot, inputs: Sequence[Value], dataset: Dataset
) -> Value:
    """Run `operation`, and check that its output has the declared type."""
    data = dataset.read_ranges(operation.select_data(slot.round_number, slot.host_index))
    output = operation.compute(OperationContext(slot, data), *map(load_value, inputs))
    operation.output_type.verify_value(operation.name, output)
    return output


def list_operation_chunks(program: Program, slot: Slot, operation: Operation) -> list[int]:
    """Return the indexes of the dataset chunks that the witness of `operation` must hold."""
    byte_ranges = operation.select_data(slot.round_number, slot.host_index)
    added = list_added_specs(program.training)
    return list_chunk_indexes(program.recipe.dataset, byte_ranges, added)


def execute_operation(
    program: Program,
    slot: Slot,
    step_index: int,
    operation_index: int,
    state_digest: Digest,
    witness: OperationWitness,
) -> Digest:
    """Return the digest of the state that follows `state_digest` after one operation.

    Raise `VerificationError` unless `witness` is the one valid witness for `state_digest`.
    """
    graph = program.graph
    operation = graph.get_operation(step_index, operation_index)
    position = (step_index, operation_index)
    digests = verify_opening(graph, slot, *position, state_digest, witness.opening)
    inputs = _parse_inputs(graph, operation, digests, witness.inputs)
    dataset = verify_chunks(program, slot, operation, witness.chunks)
    output = compute_output(operation, slot, inputs, dataset)
    digests[operation.name] = operation.output_type.compute_digest(output)
    return hash_state(graph, step_index, operation_index + 1, digests)


def verify_opening(
    graph: Graph,
    slot: Slot,
    step_index: int,
    operation_index: int,
    state_digest: Digest,
    opening: Sequence[StateEntry],
) -> dict[str, Digest]:
    """Return the digests of the values in `state_digest`, the state before an operation."""
    operation = graph.get_operation(step_index, operation_index)
    if step_index == operation_index == 0 and state_digest != slot.base_digest:
        raise VerificationError(
            f"the first state is {state_digest.hex()}, not base_digest={slot.base_digest.hex()}"
        )
    names = graph.get_live_names(step_index, operation_index)
    if tuple(entry.name for entry in opening) != names:
        raise VerificationError(f"the opening does not list the values live at {operation.name!r}")
    digests = {entry.name: entry.digest for entry in opening}
    if hash_state(graph, step_index, operation_index, digests) != state_digest:
        raise VerificationError(f"the opening does not match state_digest={state_digest.hex()}")
    return digests


def verify_chunks(
    program: Program, slot: Slot, operation: Operation, chunks: Sequence[DatasetChunk]
) -> Dataset:
    """Return `chunks` as a dataset. Raise unless they are exactly those that `operation` reads."""
    chunk_indexes = list_operation_chunks(program, slot, operation)
    dataset = PartialDataset(program.recipe.dataset, added=list_added_specs(program.training))
    leaf_indexes = [dataset.locate_chunk(index)[1] for index in chunk_indexes]
    if [chunk.proof.leaf_index for chunk in chunks] != leaf_indexes:
        raise VerificationError(f"{operation.name!r} needs exactly dataset chunks {chunk_indexes}")
    for index, chunk in zip(chunk_indexes, chunks, strict=True):
        dataset.set_chunk(index, chunk)
    return dataset


def _parse_inputs(
    graph: Graph, operation: Operation, digests: Mapping[str, Digest], inputs: Sequence[bytes]
) -> list[Value]:
    if len(inputs) != len(operation.inputs):
        raise VerificationError(
            f"the witness has {len(inputs)} inputs; {operation.name!r} has {len(operation.inputs)}"
        )
    values = []
    for name, data in zip(operation.inputs, inputs, strict=True):
        if hash_object(data) != digests[name]:
            raise VerificationError(f"input {name!r} does not match digest {digests[name].hex()}")
        values.append(graph.value_types[name].parse_value(name, data))
    return values
