"""Time a `llama` contribution on a GPU beside bfloat16 PyTorch, or compare it with a CPU's.

The baseline runs eagerly, with autocast, SDPA and fused Adam. Exact steps include their digests.
"""

import argparse
import statistics
import time

import torch

from benchmarks.llama_models import (
    RANDOM_TOKENS,
    SHAPES,
    compute_bfloat16_gradients,
    create_parameters,
    create_program,
)
from benchmarks.reporting import create_parser, measure_seconds, print_progress, print_result
from roundledger.protocol.contributions import Slot
from roundledger.training.execution import execute_contribution, iterate_contribution
from roundledger.training.llama.fused import load_weights
from roundledger.training.llama.model import BETA1, BETA2
from roundledger.training.llama.program import LlamaProgram
from roundledger.training.llama.runtime import load_backend
from roundledger.training.llama.windows import parse_windows, select_windows
from roundledger.training.registry import build_initial_weights, load_program
from roundledger.training.weights import Weights


def time_exact_steps(program: LlamaProgram, weights: Weights) -> list[float]:
    """Return the times of the start, of each step's end, and of the end of the contribution."""
    computation = iterate_contribution(program, Slot(1, weights.digest, 0), weights, RANDOM_TOKENS)
    return [time.perf_counter(), *(time.perf_counter() for _ in computation), time.perf_counter()]


def time_bfloat16_steps(program: LlamaProgram, weights: Weights) -> list[float]:
    dimensions, times = program.dimensions, [time.perf_counter()]
    vector = load_weights(load_backend(program.device), weights.get_stripes())
    parameters = create_parameters(dimensions, vector)
    optimizer = torch.optim.Adam(
        parameters.values(), dimensions.learning_rate, (BETA1, BETA2), fused=True
    )
    for index in range(dimensions.local_steps):
        data = RANDOM_TOKENS.read_ranges(select_windows(dimensions, 0, index, 1, 0))
        compute_bfloat16_gradients(dimensions, parameters, parse_windows(dimensions, data))
        optimizer.step()
        optimizer.zero_grad()
        torch.cuda.synchronize()
        times.append(time.perf_counter())
    return times


def measure_speed(program: LlamaProgram, weights: Weights, options: argparse.Namespace) -> dict:
    variants = {"exact": time_exact_steps, "bfloat16": time_bfloat16_steps}
    runs = {name: [] for name in variants}
    total_bytes = torch.cuda.get_device_properties().total_memory
    for name in [*variants] * options.repeats:
        torch.cuda.empty_cache()
        torch.cuda.reset_peak_memory_stats()
        limit_bytes = options.memory_gib * 2**30 if name == "exact" else total_bytes
        torch.cuda.set_per_process_memory_fraction(min(1.0, limit_bytes / total_bytes))
        times = variants[name](program, weights)
        steps = [times[index + 1] - times[index] for index in range(1, options.steps)]
        runs[name].append(
            {
                "step_ms": 1000 * statistics.median(steps),
                "total_seconds": times[-1] - times[0],
                "allocated_gib": torch.cuda.max_memory_allocated() / 2**30,
                "reserved_gib": torch.cuda.max_memory_reserved() / 2**30,
            }
        )
        print_progress(f"{name}: {runs[name][-1]}")
    exact_ms, baseline_ms = (
        statistics.median(run["step_ms"] for run in runs[name]) for name in runs
    )
    return {
        "tokens_per_second": 1000 * program.dimensions.token_count / exact_ms,
        "speed_ratio": baseline_ms / exact_ms,
        **runs,
    }


def compare_digests(program: LlamaProgram, weights: Weights) -> dict:
    self_test_seconds = measure_seconds(program.run_self_test)
    gpu, cpu = (
        execute_contribution(item, Slot(1, weights.digest, 0), weights, RANDOM_TOKENS)
        for item in (program, load_program(program.recipe, "cpu"))
    )
    return {
        "is_identical": gpu == cpu,
        "gpu_digest": gpu.step_digests[-1].hex(),
        "cpu_digest": cpu.step_digests[-1].hex(),
        "self_test_seconds": self_test_seconds,
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("measure", choices=["speed", "digests"], help="what to compare")
    parser.add_argument("--shape", choices=SHAPES, default="1.2b", help="the model")
    parser.add_argument("--batch-size", type=int, default=4, help="windows per step")
    parser.add_argument("--context-length", type=int, default=1024, help="tokens per window")
    parser.add_argument("--steps", type=int, default=3, help="local steps, at least 2")
    parser.add_argument("--repeats", type=int, default=3, help="timed runs of each variant")
    parser.add_argument("--memory-gib", type=float, default=23, help="limit of the exact variant")
    options = parser.parse_args()
    program = create_program(
        options.shape,
        "cuda",
        batch_size=options.batch_size,
        context_length=options.context_length,
        local_steps=options.steps,
    )
    weights = build_initial_weights(program)
    if options.measure == "speed":
        result = measure_speed(program, weights, options)
    else:
        result = compare_digests(program, weights)
    print_result({**result, "gpu": torch.cuda.get_device_name()}, options.json)


if __name__ == "__main__":
    main()
