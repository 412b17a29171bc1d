"""Measure a GPU against the targets for a `llama` host: memory, start, fixed cost and speed.

A small card is imitated by a limit on PyTorch's memory. The baseline is Transformers with bfloat16
autocast, run eagerly with SDPA, clipping and fused Adam. Exact steps include their digests.
"""

import argparse
import multiprocessing
import os
import resource
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import torch

from benchmarks.llama_models import RANDOM_TOKENS, SHAPES, create_program
from benchmarks.reporting import create_parser, measure_seconds, print_progress, print_result
from roundledger.client.execution.trace_files import TraceFiles
from roundledger.protocol.contributions import Slot
from roundledger.training.device_test import compute_test_digests
from roundledger.training.execution import (
    execute_contribution,
    iterate_contribution,
    run_to_completion,
)
from roundledger.training.llama.dimensions import Dimensions
from roundledger.training.llama.model import BETA1, BETA2
from roundledger.training.llama.placement import Placement, format_device
from roundledger.training.llama.program import LlamaProgram
from roundledger.training.registry import build_initial_weights
from roundledger.training.self_test import verify_program
from roundledger.training.step_trace import StepTrace
from roundledger.training.weights import Weights

GIB = 2**30
# What an 8 GB card has free.
SMALL_CARD_GIB = 7


def time_exact_steps(program: LlamaProgram, weights: Weights) -> list[float]:
    """Return the times of the start, of each step's end, and of the end of the contribution."""
    computation = iterate_contribution(program, Slot(1, weights.digest, 0), weights, RANDOM_TOKENS)
    return [time.perf_counter(), *(time.perf_counter() for _ in computation), time.perf_counter()]


def time_baseline_steps(dimensions: Dimensions, device: str) -> list[float]:
    from transformers import LlamaConfig, LlamaForCausalLM  # Its import is no part of a start.

    configuration = LlamaConfig(
        vocab_size=dimensions.vocabulary_size,
        hidden_size=dimensions.width,
        intermediate_size=dimensions.mlp_width,
        num_hidden_layers=dimensions.layer_count,
        num_attention_heads=dimensions.query_width // dimensions.head_width,
        num_key_value_heads=dimensions.kv_head_count,
        head_dim=dimensions.head_width,
        tie_word_embeddings=bool(dimensions.is_head_tied),
        use_cache=False,
    )
    with torch.device(device):
        model = LlamaForCausalLM(configuration)
    parameters, shape = list(model.parameters()), (dimensions.batch_size, dimensions.context_length)
    optimizer = torch.optim.Adam(parameters, dimensions.learning_rate, (BETA1, BETA2), fused=True)
    times = [time.perf_counter()]
    for _ in range(dimensions.local_steps):
        tokens = torch.randint(dimensions.vocabulary_size, shape, device=device)
        with torch.autocast(device, torch.bfloat16):
            loss = model(tokens, labels=tokens).loss
        loss.backward()
        torch.nn.utils.clip_grad_norm_(parameters, 1.0)
        optimizer.step()
        optimizer.zero_grad()
        torch.get_device_module(device).synchronize()
        times.append(time.perf_counter())
    return times


def read_peak_memory() -> dict[str, float]:
    return {
        "gpu_gib": torch.cuda.max_memory_reserved() / GIB,
        "host_gib": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / GIB,
    }


def summarize_times(times: list[float], dimensions: Dimensions) -> dict[str, float]:
    """The first step also loads the weights, which is part of the fixed cost."""
    step_seconds = statistics.median(np.diff(times)[1 : dimensions.local_steps].tolist())
    return {
        "fixed_seconds": times[-1] - times[0] - dimensions.local_steps * step_seconds,
        "tokens_per_second": dimensions.token_count / step_seconds,
    }


def create_variant(options: argparse.Namespace, device: str) -> LlamaProgram:
    sizes = {name: getattr(options, name) for name in ("batch_size", "context_length")}
    program = create_program(
        options.shape, device, is_balanced=True, local_steps=options.steps, **sizes
    )
    program.fit_memory()
    return program


def measure_host(options: argparse.Namespace, is_small_card: bool, repeat_count: int) -> dict:
    """Do what `join` does but for its download, in a new process, and repeat the contribution."""
    device = (
        format_device(options.device, Placement.TWO_PASSES) if is_small_card else options.device
    )
    program = create_variant(options, device)
    if is_small_card and program.device.startswith("cuda"):
        total_bytes = torch.cuda.get_device_properties(0).total_memory
        torch.cuda.set_per_process_memory_fraction(min(1.0, SMALL_CARD_GIB * GIB / total_bytes))
    verify_program(program, None)
    digests = compute_test_digests(program, program.device)
    # A host holds an earlier version of the weights for its audits.
    download_start_seconds = time.time()
    weights, _earlier_weights = (build_initial_weights(program) for _ in range(2))
    download_seconds = time.time() - download_start_seconds
    runs = [time_exact_steps(program, weights)]
    start_seconds = time.time() - psutil.Process().create_time() - download_seconds
    runs += [time_exact_steps(program, weights) for _ in range(repeat_count)]
    result = {"device": program.device, "digests": digests, "start_seconds": start_seconds}
    result |= summarize_times(runs[-1], program.dimensions) | read_peak_memory()
    if is_small_card:
        result |= measure_dispute(program, weights) | {"gpu_gib": read_peak_memory()["gpu_gib"]}
    print_progress(f"{program.device}: first contribution after {start_seconds:.0f} s")
    return result


def measure_dispute(program: LlamaProgram, weights: Weights) -> dict:
    """Trace the second step as a party does, with its files in the temporary directory."""
    files = TraceFiles(Path(tempfile.gettempdir()))
    inputs = program, Slot(1, weights.digest, 0), weights, RANDOM_TOKENS
    expected, trace = execute_contribution(*inputs), StepTrace(*inputs, 1, files.store_value)
    seconds = measure_seconds(lambda: run_to_completion(trace.run_steps()))
    is_equal = trace.compute_state_digest(program.count_operations(1)) == expected.step_digests[1]
    return {"dispute_seconds": seconds, "is_dispute_equal": is_equal}


def compare_speeds(options: argparse.Namespace) -> dict[str, list[float]]:
    """Return the tokens per second of alternating runs. A small card has none of the baseline."""
    program = create_variant(options, options.device)
    variants = {
        "exact": partial(time_exact_steps, program, build_initial_weights(program)),
        "baseline": partial(time_baseline_steps, program.dimensions, options.device),
    }
    speeds = {name: [] for name in variants}
    for name in [*variants] * options.repeats:
        torch.cuda.empty_cache()
        with suppress(torch.OutOfMemoryError):
            summary = summarize_times(variants[name](), program.dimensions)
            speeds[name].append(summary["tokens_per_second"])
    return speeds


def run_in_process(function: Callable[..., dict], *arguments: object) -> dict:
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        return pool.submit(function, *arguments).result()


def build_report(cold: dict, cached: dict, small: dict, speeds: dict[str, list[float]]) -> dict:
    """Return each target with its measurement. `is_met` is None if this card cannot tell."""
    limits = {
        "small_card_gpu_gib": (small["gpu_gib"], SMALL_CARD_GIB),
        "small_card_host_gib": (small["host_gib"], 22),
        "host_gib": (cached["host_gib"], 14),
        "cold_start_seconds": (cold["start_seconds"], 180),
        "cached_start_seconds": (cached["start_seconds"], 60),
        "fixed_seconds": (cached["fixed_seconds"], 1),
    }
    report = {
        name: {"measured": value, "target": limit, "is_met": value <= limit}
        for name, (value, limit) in limits.items()
    }
    exact, baseline = (statistics.median(items) if items else None for items in speeds.values())
    is_met = exact >= baseline if exact and baseline else None
    report["tokens_per_second"] = {"measured": exact, "target": baseline, "is_met": is_met}
    is_equal = cold["digests"] == cached["digests"] == small["digests"]
    report["equal_digests"] = {"is_met": is_equal and small["is_dispute_equal"]}
    return report | {
        "device": cached["device"],
        "runs": speeds,
        "small_card_tokens_per_second": small["tokens_per_second"],
        "dispute_seconds": small["dispute_seconds"],
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--shape", choices=SHAPES, default="1.2b", help="the model")
    parser.add_argument("--batch-size", type=int, default=4, help="windows per step")
    parser.add_argument("--context-length", type=int, default=1024, help="tokens per window")
    parser.add_argument("--steps", type=int, default=4, help="local steps, at least 2")
    parser.add_argument("--repeats", type=int, default=3, help="timed runs beside Transformers")
    parser.add_argument("--device", choices=("cuda", "cpu"), default="cuda", help="cpu tests it")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        os.environ["TRITON_CACHE_DIR"] = directory
        hosts = [
            run_in_process(measure_host, options, *arguments)
            for arguments in ((False, 0), (False, 1), (True, 1))
        ]
        print_result(build_report(*hosts, run_in_process(compare_speeds, options)), options.json)


if __name__ == "__main__":
    main()
