"""The comparison of a device with the CPU covers every kind of step."""

import pytest

from roundledger.protocol.errors import VerificationError
from roundledger.training.device_test import verify_device
from roundledger.training.llama import fused
from roundledger.training.llama.runtime import load_backend
from tests.integration.llama.support import create_program


@pytest.mark.parametrize("faulty_step", [1, 2])
def test_fault_after_the_first_step_is_found(monkeypatch, faulty_step):
    cpu, compute_step, encode_update = (
        load_backend("cpu"),
        fused.compute_step,
        fused.encode_update,
    )

    def miscompute_step(device, dimensions, step_index, values, columns):
        if device == "faulty" and step_index == faulty_step:
            columns = columns[::-1]
        return compute_step(device, dimensions, step_index, values, columns)

    def miscompute_update(device, *arguments):
        update = encode_update(device, *arguments)
        return update[::-1] if device == "faulty" and faulty_step == 2 else update

    monkeypatch.setattr(fused, "compute_step", miscompute_step)
    monkeypatch.setattr(fused, "encode_update", miscompute_update)
    for module in ("fused", "runtime"):
        monkeypatch.setattr(f"roundledger.training.llama.{module}.load_backend", lambda _: cpu)
    program = create_program()
    program.device = "faulty"
    with pytest.raises(VerificationError, match=f"step {faulty_step} differently from the CPU"):
        verify_device(program, ())


def test_fault_at_the_run_s_full_depth_is_found(monkeypatch):
    cpu, compute_step = load_backend("cpu"), fused.compute_step

    def miscompute_step(device, dimensions, step_index, values, columns):
        if device == "faulty" and dimensions.layer_count == 3:
            columns = columns[::-1]
        return compute_step(device, dimensions, step_index, values, columns)

    monkeypatch.setattr(fused, "compute_step", miscompute_step)
    for module in ("fused", "runtime"):
        monkeypatch.setattr(f"roundledger.training.llama.{module}.load_backend", lambda _: cpu)
    program = create_program({"layer_count": 3})
    program.device = "faulty"
    with pytest.raises(VerificationError, match="differently from the CPU"):
        verify_device(program, ())


def test_fault_in_a_later_stripe_is_found(monkeypatch):
    cpu, encode_update = load_backend("cpu"), fused.encode_update

    def miscompute_update(device, trained, start, *arguments):
        return encode_update(device, trained, 0 if device == "faulty" else start, *arguments)

    monkeypatch.setattr(fused, "encode_update", miscompute_update)
    for module in ("fused", "runtime"):
        monkeypatch.setattr(f"roundledger.training.llama.{module}.load_backend", lambda _: cpu)
    program = create_program({"layer_count": 3, "local_steps": 5})
    program.device = "correct"
    verify_device(program, ())
    program.device = "faulty"
    with pytest.raises(VerificationError, match="step 2 differently from the CPU"):
        verify_device(program, ())
