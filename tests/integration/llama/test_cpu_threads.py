"""A contribution on several threads has the digests of one thread."""

import threading
from unittest.mock import Mock

import pytest
import torch

from roundledger.protocol.errors import ConfigurationError
from roundledger.training.llama import cpu, placement
from roundledger.training.llama.program import LlamaProgram
from roundledger.training.llama.reference.arithmetic import multiply_integers
from roundledger.training.registry import compute_known_answer, load_program
from roundledger.training.self_test import compute_program_digest
from tests.integration.llama.support import (
    IRREGULAR_SETTINGS,
    NARROW_HEAD_SETTINGS,
    create_extreme_weights,
    create_program,
    execute_slot,
)


@pytest.mark.parametrize(
    ("device", "settings"),
    [
        ("cpu:2", IRREGULAR_SETTINGS),
        ("cpu:7", NARROW_HEAD_SETTINGS),
        ("cpu:3/two-passes", IRREGULAR_SETTINGS),
    ],
)
def test_threads_give_the_same_contribution(monkeypatch, device, settings):
    program = create_program(settings)
    weights = create_extreme_weights(program, "all magnitudes")
    expected = execute_slot(program), execute_slot(program, weights)
    monkeypatch.setattr(placement, "TRANSFER_SIZE", 2**15)
    threaded = load_program(program.recipe, device)
    assert (execute_slot(threaded), execute_slot(threaded, weights)) == expected


def test_operations_of_a_dispute_run_on_several_threads(monkeypatch):
    program, thread_ids, apply_adam = create_program(), set(), cpu._apply_adam
    expected = compute_program_digest(program)
    monkeypatch.setattr(
        cpu,
        "_apply_adam",
        lambda *items: thread_ids.add(threading.get_ident()) or apply_adam(*items),
    )
    assert compute_program_digest(load_program(program.recipe, "cpu:3")) == expected
    assert len(thread_ids) > 1


@pytest.mark.parametrize("device", ["cpu:0", "cpu:", "cpu:1000", "cpu:two"])
def test_invalid_thread_count_is_refused(device):
    with pytest.raises(ConfigurationError, match="cpu:THREADS"):
        load_program(create_program().recipe, device)


def test_a_cpu_without_vnni_multiplies_exactly_in_float32(monkeypatch):
    monkeypatch.setattr(cpu, "_is_int_mm_usable", cpu._is_int_mm_usable.__wrapped__)
    monkeypatch.setattr(torch.cpu, "_is_vnni_supported", lambda: False)
    monkeypatch.setattr(torch, "_int_mm", Mock(side_effect=AssertionError))
    generator = torch.Generator().manual_seed(0)
    left, right = (
        torch.randint(-128, -120, (count, 3136), generator=generator, dtype=torch.int8)
        for count in (64, cpu.PRODUCT_ROWS + 64)
    )
    left[0], right[0], right[1] = -128, -128, 127
    assert torch.equal(cpu._multiply_limbs(left, right), multiply_integers(left, right))
    assert compute_known_answer("llama") == LlamaProgram.KNOWN_ANSWER
