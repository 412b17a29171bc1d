"""Single operations, executed from witnesses, agree with whole executions and expose faults."""

import numpy as np
import pytest
from msgspec.structs import replace

from roundledger.harness.faulty_program import corrupt_operation
from roundledger.protocol.digests import hash_object
from roundledger.protocol.encoding import decode_canonical, encode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.training.dataset import PartialDataset, WholeDataset, count_chunks
from roundledger.training.execution import execute_contribution
from roundledger.training.graph import Operation, Step, ValueType
from roundledger.training.step_trace import trace_step
from roundledger.training.trace import StateEntry, execute_operation, hash_state
from tests.training.program_fixtures import create_task

OTHER_DIGEST = bytes(32)


@pytest.fixture(params=["decoder", "synthetic"])
def task(request):
    if request.param == "decoder":
        return create_task(stripe_count=3)
    # With more than 10 stripes, stripe order differs from the lexical order of their names.
    return create_task("synthetic", {"local_steps": 2}, stripe_count=12)


def find_operation(task, name):
    """Return the arguments of `execute_operation`, after the slot, for an operation of step 0."""
    names = [operation.name for operation in task.program.graph.steps[0].operations]
    index, trace = names.index(name), trace_step(*task, 0)
    return 0, index, trace.state_digests[index], trace.build_witness(index)


def test_witnesses_chain_from_base_digest_to_update_digest(task):
    execution = execute_contribution(*task)
    points = [task.slot.base_digest]
    for step_index in range(task.program.step_count):
        trace, digests = trace_step(*task, step_index), points[-1:]
        for index in range(task.program.count_operations(step_index)):
            witness = trace.build_witness(index)
            witness = decode_canonical(encode(witness), type(witness))
            digests.append(execute_operation(*task[:2], step_index, index, digests[-1], witness))
        assert tuple(digests) == trace.state_digests
        points.append(digests[-1])

    assert points[1:] == [*execution.step_digests, execution.update_digest]
    assert execution.stripe_digests == tuple(map(hash_object, execution.stripe_payloads))
    assert execution.update_digest == compute_merkle_root(execution.stripe_digests)


def test_fault_at_any_operation_diverges_exactly_there(task):
    for step_index in range(task.program.step_count):
        honest = trace_step(*task, step_index).state_digests
        for index in range(task.program.count_operations(step_index)):
            faulty_task = task._replace(program=corrupt_operation(task.program, step_index, index))
            faulty = trace_step(*faulty_task, step_index).state_digests

            assert faulty[: index + 1] == honest[: index + 1]
            assert faulty[index + 1] != honest[index + 1]
            assert faulty[-1] != honest[-1]


@pytest.mark.parametrize(
    ("name", "field", "mutate", "message"),
    [
        ("step0/head.output", "opening", lambda old: old[1:], "does not list"),
        ("step0/head.output", "opening", lambda old: old[::-1], "does not list"),
        (
            "step0/head.output",
            "opening",
            lambda old: (replace(old[0], digest=OTHER_DIGEST), *old[1:]),
            "does not match state_digest",
        ),
        ("step0/head.output", "inputs", lambda old: old[:1], "has 1 inputs"),
        ("step0/head.output", "inputs", lambda old: old[::-1], "does not match digest"),
        ("load_weights", "inputs", lambda old: (bytes(len(old[0])),), "does not match digest"),
        ("step0/tokens", "chunks", lambda old: old[1:], "needs exactly dataset chunks"),
        ("step0/tokens", "chunks", lambda old: old * 2, "needs exactly dataset chunks"),
        (
            "step0/tokens",
            "chunks",
            lambda old: (replace(old[0], data=old[0].data[::-1]), *old[1:]),
            "does not match root",
        ),
    ],
)
def test_mutated_witness_is_rejected(name, field, mutate, message):
    task = create_task()
    *position, witness = find_operation(task, name)
    witness = replace(witness, **{field: mutate(getattr(witness, field))})
    with pytest.raises(VerificationError, match=message):
        execute_operation(task.program, task.slot, *position, witness)


@pytest.mark.parametrize(
    ("mutate", "message"),
    [(lambda data: data[4:], "bytes; expected"), (lambda data: b"\x80" * len(data), "exceeds")],
)
def test_state_that_commits_to_an_ill_typed_value_cannot_be_opened(mutate, message):
    task = create_task()
    _, index, _, witness = find_operation(task, "step0/head.output")
    data = mutate(witness.inputs[1])
    digests = {entry.name: entry.digest for entry in witness.opening}
    digests["step0/head"] = hash_object(data)
    opening = tuple(StateEntry(*item) for item in digests.items())
    witness = replace(witness, opening=opening, inputs=(witness.inputs[0], data))
    state_digest = hash_state(task.program.graph, 0, index, digests)

    with pytest.raises(VerificationError, match=message):
        execute_operation(task.program, task.slot, 0, index, state_digest, witness)


def test_first_state_must_be_the_slots_base():
    task = create_task()
    slot = replace(task.slot, base_digest=OTHER_DIGEST)
    with pytest.raises(VerificationError, match="the first state"):
        execute_operation(task.program, slot, *find_operation(task, "load_weights"))


@pytest.mark.parametrize("position", [(-1, 0), (0, -1), (3, 0), (0, 1000)])
def test_position_outside_the_trace_is_rejected(position):
    task = create_task()
    with pytest.raises(VerificationError, match="no operation has"):
        execute_operation(*task[:2], *position, *find_operation(task, "load_weights")[2:])


def test_execution_refuses_wrong_inputs(task):
    with pytest.raises(VerificationError, match="not base_digest"):
        execute_contribution(*task._replace(slot=replace(task.slot, base_digest=OTHER_DIGEST)))
    with pytest.raises(VerificationError, match="is not the recipe's"):
        execute_contribution(*task._replace(dataset=WholeDataset(task.dataset.text[::-1])))


def test_host_needs_only_the_chunks_of_its_data_ranges():
    task = create_task()
    partial = PartialDataset(task.dataset.spec)
    byte_ranges = task.program.get_data_ranges(task.slot.round_number, task.slot.host_index)
    chunk_indexes = partial.list_missing_chunks(byte_ranges)
    assert 0 < len(chunk_indexes) < count_chunks(partial.spec) / 2

    for chunk_index in chunk_indexes:
        with pytest.raises(VerificationError, match="is missing"):
            execute_contribution(*task._replace(dataset=partial))
        partial.add_chunk(task.dataset.get_chunk(chunk_index))

    assert execute_contribution(*task._replace(dataset=partial)) == execute_contribution(*task)


@pytest.mark.parametrize(
    ("definitions", "message"),
    [
        ([("update/0", "base/0")], "at least 2 steps"),
        ([("a", "base/0"), ("a", "a")], "'a' is defined twice"),
        ([("a", "b"), ("update/0", "a")], "reads undefined value 'b'"),
        ([("a", "base/0"), ("b", "a")], "no operations named"),
        ([("a", "base/0"), ("update/0", "base/0")], "'a' is never read"),
    ],
)
def test_malformed_graph_is_rejected(definitions, message):
    steps = [
        Step([Operation(name, (source,), ValueType((1,)), np.copy)]) for name, source in definitions
    ]
    with pytest.raises(ValueError, match=message):
        create_task().program.replace_steps(steps)
