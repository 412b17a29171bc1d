"""The later steps are traced only on demand, and are then the same as if traced at once."""

from itertools import pairwise

from roundledger.protocol.amendments import TrainingAmendment, TrainingChange
from roundledger.protocol.contributions import Slot
from roundledger.training.llama.program import LlamaProgram
from roundledger.training.registry import build_initial_weights
from roundledger.training.step_trace import trace_step
from tests.integration.llama.support import DATASET, create_program, execute_slot


def test_only_a_disputed_step_is_traced_after_the_second(monkeypatch):
    traced, trace = [], LlamaProgram._trace_step
    monkeypatch.setattr(
        LlamaProgram, "_trace_step", lambda *items: traced.append(items[1]) or trace(*items)
    )
    program = create_program({"local_steps": 5})
    weights = build_initial_weights(program)
    execution = execute_slot(program, weights)
    assert traced == [0, 1]
    states = trace_step(program, Slot(1, weights.digest, 0), weights, DATASET, 3).state_digests
    assert traced == [0, 1, 3]
    assert (states[0], states[-1]) == execution.step_digests[2:4]


def test_a_graph_of_all_operations_has_the_same_states():
    program = create_program({"local_steps": 4})
    unfused = program.remove_fused_paths()
    assert execute_slot(unfused) == execute_slot(program)
    assert unfused.graph.value_types == program.graph.value_types
    assert unfused.get_data_ranges(3, 1) == program.get_data_ranges(3, 1)


def test_the_shuffle_continues_after_a_change_of_local_steps():
    program = create_program({"local_steps": 3, "slot_count": 2, "context_length": 64})
    amendment = TrainingAmendment(change=TrainingChange(local_steps=1), first_round=3)
    programs = {1: program, 2: program, 3: program.amend_training((amendment,))}
    starts = sorted(
        window.start
        for round_number, item in programs.items()
        for host_index in (0, 1)
        for window in item.get_data_ranges(round_number, host_index)
    )
    assert len(starts) == 14
    assert all(first < second for first, second in pairwise(starts))
