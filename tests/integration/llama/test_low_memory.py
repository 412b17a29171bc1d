"""Every variant of the step gives the same bytes, within the memory that is estimated for it."""

import weakref
from types import SimpleNamespace

import pytest
import torch
import triton
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from benchmarks import llama_identity, llama_models
from roundledger.client.execution import memory_budget
from roundledger.protocol.contributions import Slot
from roundledger.protocol.errors import ConfigurationError
from roundledger.server.referee import memory as referee_memory
from roundledger.server.referee.settings import RefereeSettings
from roundledger.training.execution import iterate_contribution, run_to_completion
from roundledger.training.llama import (
    fused,
    gpu,
    low_memory,
    placement,
    reference,
    runtime,
    segments,
)
from roundledger.training.llama.memory import (
    GPU_LIBRARY_BYTES,
    estimate_gpu_bytes,
    select_placement,
)
from roundledger.training.llama.placement import Placement
from roundledger.training.registry import build_initial_weights, load_program
from roundledger.training.step_trace import trace_step
from tests.integration.llama.support import (
    DATASET,
    IRREGULAR_SETTINGS,
    create_extreme_weights,
    create_program,
    execute_slot,
)

GIB = 2**30
VARIANTS = [item for item in Placement if item]


@pytest.fixture
def small_slices(monkeypatch):
    """No slice divides its axis, and segments end within rows."""
    monkeypatch.setattr(placement, "SEGMENT_SIZE", 2**15 + 256)
    monkeypatch.setattr(placement, "HEAD_SLICE_TOKENS", 256)
    monkeypatch.setattr(placement, "HEAD_SLICE_ENTRIES", 128)
    monkeypatch.setattr(placement, "EMBEDDING_SLICE_COLUMNS", 96)


@pytest.mark.parametrize(("is_head_tied", "kind"), [(1, None), (0, "all magnitudes")])
def test_each_variant_gives_the_same_contribution(small_slices, is_head_tied, kind):
    settings = {"layer_count": 2, "local_steps": 3, "is_head_tied": is_head_tied, "width": 128}
    program = create_program(IRREGULAR_SETTINGS | settings)
    weights = create_extreme_weights(program, kind) if kind else None
    expected = execute_slot(program, weights)
    for variant in VARIANTS:
        assert execute_slot(load_program(program.recipe, f"cpu/{variant}"), weights) == expected


def test_each_variant_gives_the_stored_digests():
    outcomes = dict(llama_identity.compare_case("narrow:2:192:2:outliers", "cpu"))
    assert list(outcomes.values()) == ["equal"] * len(Placement)


@pytest.mark.parametrize("variant", VARIANTS)
def test_a_variant_can_be_suspended_and_disputed(small_slices, variant):
    program = create_program({"local_steps": 3})
    weights, expected = build_initial_weights(program), execute_slot(program)
    inputs = load_program(program.recipe, f"cpu/{variant}"), Slot(1, weights.digest, 0), weights
    computation = iterate_contribution(*inputs, DATASET)
    next(computation).release_device()
    assert run_to_completion(computation) == expected
    assert trace_step(*inputs, DATASET, 1).state_digests[-1] == expected.step_digests[1]


@pytest.mark.parametrize(
    ("free_gib", "expected"),
    [
        (31, "cpu"),
        (22.5, "cpu/recompute"),
        (15, "cpu/host-moments"),
        (7, "cpu/two-passes"),
    ],
)
def test_the_free_memory_selects_the_variant(monkeypatch, free_gib, expected):
    monkeypatch.setattr(runtime, "read_free_bytes", lambda _: int(free_gib * GIB))
    program = llama_models.create_program("1.2b", batch_size=4, context_length=1024)
    assert (program.fit_memory().max_execution_count, program.device) == (1, expected)


@pytest.mark.parametrize(
    ("free_gib", "expected"),
    [(139, ("cpu", 2)), (79, ("cpu", 1)), (22.5, ("cpu/two-passes", 1))],
)
def test_a_referee_fits_its_workers_too(monkeypatch, free_gib, expected):
    monkeypatch.setattr(runtime, "read_free_bytes", lambda _: int(free_gib * GIB))
    monkeypatch.setattr(referee_memory, "read_memory_limit_bytes", lambda: 64 * GIB)
    recipe = llama_models.create_program("1.2b", batch_size=4, context_length=1024).recipe
    settings = referee_memory.fit_settings(recipe, RefereeSettings(device="cpu"))
    assert (settings.device, settings.max_reexecutions) == expected


def test_the_host_of_an_8_gb_card_fits_22_gib_of_main_memory(monkeypatch):
    monkeypatch.setattr(runtime, "read_free_bytes", lambda _: 7 * GIB)
    monkeypatch.setattr(memory_budget, "read_memory_limit_bytes", lambda: 22 * GIB)
    program = llama_models.create_program("1.2b", batch_size=4, context_length=1024)
    assert memory_budget.plan_memory(program, 1, None).execution_count == 1


def test_a_small_gpu_is_told_the_need(monkeypatch):
    monkeypatch.setattr(runtime, "read_free_bytes", lambda _: 5 * GIB)
    with pytest.raises(ConfigurationError, match=r"needs 6\.\d+ GiB of GPU memory, but only 5\.00"):
        llama_models.create_program("1.2b", batch_size=4, context_length=1024).fit_memory()


class MemoryCounter(TorchDispatchMode):
    """Counts the live tensors of the device "meta", which have no data."""

    def __init__(self):
        super().__init__()
        self.live_bytes = self.peak_bytes = 0
        self._storages = weakref.WeakSet()

    def __torch_dispatch__(self, function, types, args=(), kwargs=None):
        if function is torch.ops.aten.copy_.default and args[0].is_cpu:
            return args[0]
        if function is torch.ops.aten._to_copy.default and str(kwargs.get("device")) == "cpu":
            return torch.empty_like(args[0], device="cpu")
        result = function(*args, **kwargs or {})
        for item in tree_leaves(result):
            if isinstance(item, torch.Tensor) and item.is_meta:
                self._add_storage(item.untyped_storage())
        return result

    def _add_storage(self, storage):
        if storage not in self._storages:
            self._storages.add(storage)
            self._add_bytes(storage.nbytes())
            weakref.finalize(storage, self._add_bytes, -storage.nbytes())

    def _add_bytes(self, byte_count):
        self.live_bytes += byte_count
        self.peak_bytes = max(self.peak_bytes, self.live_bytes)


def count_peak_bytes(monkeypatch, dimensions, variant):
    """Run the second of three steps with the GPU's functions, but launch no kernel.

    Return the peak of the device, and the pinned bytes in main memory.
    """
    host_sizes = []

    def allocate_host_tensor(_, shape, dtype):
        host_sizes.append((tensor := torch.empty(shape, dtype=dtype)).nbytes)
        return tensor

    for module in low_memory, segments:
        monkeypatch.setattr(module, "allocate_host_tensor", allocate_host_tensor)
    functions = reference.FUNCTIONS | gpu.create_functions("meta", 86) | {"placement": variant}
    functions["select_device"] = torch.no_grad
    functions["build_rope_tables"] = lambda rope, positions: torch.empty(2, len(positions), 64)
    backend, size = SimpleNamespace(**functions), dimensions.parameter_count
    monkeypatch.setattr(triton.JITFunction, "run", lambda *arguments, **options: None)
    monkeypatch.setattr(fused, "load_backend", lambda _: backend)
    tokens = [torch.empty(dimensions.token_count, 1, dtype=torch.int32).numpy()] * 2
    with MemoryCounter() as counter:
        state = [fused.DeviceVector(backend, torch.empty(size, device="meta"))] + [
            fused.SegmentedVector(backend, size, is_on_host=variant.offloads_moments)
            if variant
            else fused.DeviceVector(backend, torch.empty(size, device="meta"))
            for _ in range(2)
        ]
        fused.compute_step("meta", dimensions, 1, state, tokens)
    return counter.peak_bytes, sum(1 << (size - 1).bit_length() for size in host_sizes)


@pytest.mark.parametrize("variant", Placement)
@pytest.mark.parametrize(("shape", "batch_size"), [("1.2b", 4), ("135m", 16)])
def test_the_estimate_bounds_the_live_tensors(monkeypatch, shape, batch_size, variant):
    settings = {"batch_size": batch_size, "context_length": 1024, "local_steps": 3}
    dimensions = llama_models.create_program(shape, **settings).dimensions
    peak_bytes, pinned_bytes = count_peak_bytes(monkeypatch, dimensions, variant)
    assert peak_bytes <= estimate_gpu_bytes(dimensions, variant) <= 1.15 * peak_bytes
    needs = select_placement(dimensions, variant, 2**40, 1)[1]
    assert needs.execution_bytes - GPU_LIBRARY_BYTES == pytest.approx(pinned_bytes, abs=2**26)
