"""A dispute's trace keeps its large values in files."""

import shutil
from unittest.mock import Mock

import numpy as np
import pytest

from roundledger.client.execution.trace_files import TraceFiles
from roundledger.dispute.party import WithdrawalError
from roundledger.protocol.contributions import Slot
from roundledger.training import step_trace
from roundledger.training.execution import run_to_completion
from roundledger.training.registry import build_initial_weights, load_program
from roundledger.training.step_trace import StepTrace, estimate_trace_bytes, trace_step
from tests.integration.llama.support import DATASET, create_program


@pytest.fixture(autouse=True)
def small_limits(monkeypatch):
    monkeypatch.setattr(step_trace, "MAX_RETAINED_BYTES", 0)
    monkeypatch.setattr(step_trace, "MIN_STORED_BYTES", 2**15)


@pytest.mark.parametrize(("device", "step_index"), [("cpu", 0), ("cpu/two-passes", 2)])
def test_stored_trace_has_the_same_answers_within_the_estimate(tmp_path, device, step_index):
    program = load_program(create_program({"local_steps": 3}).recipe, device)
    weights, estimate = build_initial_weights(program), estimate_trace_bytes(program)
    inputs = program, Slot(1, weights.digest, 0), weights, DATASET, step_index
    trace, expected = StepTrace(*inputs, TraceFiles(tmp_path).store_value), trace_step(*inputs)
    peak_bytes = 0
    for progress in trace.run_steps():
        if not progress.share:
            values = {**trace._first_values, **trace._interpreter.values}
            held = [item for name, item in values.items() if not name.startswith("base/")]
            in_memory = [item for item in held if not isinstance(item, np.memmap)]
            peak_bytes = max(peak_bytes, sum(item.nbytes for item in in_memory))
    assert 0 < peak_bytes <= estimate.memory_bytes < estimate.stored_bytes / 2
    assert trace.state_digests == expected.state_digests
    index = program.count_operations(step_index) - 1
    run_to_completion(trace.restore_values(index))
    assert trace.build_tile_inputs(index, 3) == expected.build_tile_inputs(index, 3)
    assert not list(tmp_path.iterdir())


def test_a_short_disk_leaves_the_dispute_to_the_referee(tmp_path, monkeypatch):
    TraceFiles(tmp_path).check_space(program := create_program())
    monkeypatch.setattr(shutil, "disk_usage", lambda _: Mock(free=2**30))
    with pytest.raises(WithdrawalError, match=r"needs 1\.0\d GiB of free space"):
        TraceFiles(tmp_path).check_space(program)
