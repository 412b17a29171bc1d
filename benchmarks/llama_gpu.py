"""Time a GPU's start and a `llama` contribution, beside Transformers with bfloat16 autocast.

The baseline runs eagerly, with SDPA, clipping and fused Adam. Exact steps include their digests.
"""

import argparse
import resource
import statistics
import tempfile
import time
from functools import partial
from pathlib import Path

import torch
from transformers import LlamaConfig, LlamaForCausalLM

from benchmarks.llama_models import RANDOM_TOKENS, SHAPES, create_program
from benchmarks.reporting import create_parser, measure_seconds, print_progress, print_result
from roundledger.client.trace_files import TraceFiles
from roundledger.protocol.contributions import Slot
from roundledger.training.device_test import compute_test_digests
from roundledger.training.execution import (
    execute_contribution,
    iterate_contribution,
    run_to_completion,
)
from roundledger.training.llama.dimensions import Dimensions
from roundledger.training.llama.model import BETA1, BETA2
from roundledger.training.llama.program import LlamaProgram
from roundledger.training.registry import build_initial_weights
from roundledger.training.self_test import verify_program
from roundledger.training.step_trace import StepTrace
from roundledger.training.weights import Weights

GIB = 2**30


def time_exact_steps(program: LlamaProgram, weights: Weights) -> list[float]:
    """Return the times of the start, of each step's end, and of the end of the contribution."""
    computation = iterate_contribution(program, Slot(1, weights.digest, 0), weights, RANDOM_TOKENS)
    return [time.perf_counter(), *(time.perf_counter() for _ in computation), time.perf_counter()]


def time_baseline_steps(dimensions: Dimensions) -> list[float]:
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
    with torch.device("cuda"):
        model = LlamaForCausalLM(configuration)
    parameters, shape = list(model.parameters()), (dimensions.batch_size, dimensions.context_length)
    optimizer = torch.optim.Adam(parameters, dimensions.learning_rate, (BETA1, BETA2), fused=True)
    times = [time.perf_counter()]
    for _ in range(dimensions.local_steps):
        tokens = torch.randint(dimensions.vocabulary_size, shape, device="cuda")
        with torch.autocast("cuda", torch.bfloat16):
            loss = model(tokens, labels=tokens).loss
        loss.backward()
        torch.nn.utils.clip_grad_norm_(parameters, 1.0)
        optimizer.step()
        optimizer.zero_grad()
        torch.cuda.synchronize()
        times.append(time.perf_counter())
    return times


def measure_start(program: LlamaProgram) -> dict:
    """Run what `join` runs before its download. Empty Triton's cache for a first start."""
    tests = {
        "small_model_and_layer_seconds": partial(verify_program, program, None),
        "whole_steps_seconds": partial(compute_test_digests, program, program.device),
    }
    return {name: measure_seconds(test) for name, test in tests.items()} | read_peak_memory()


def read_peak_memory() -> dict[str, float]:
    return {
        "allocated_gib": torch.cuda.max_memory_allocated() / GIB,
        "reserved_gib": torch.cuda.max_memory_reserved() / GIB,
        "host_gib": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / GIB,
    }


def measure_dispute(program: LlamaProgram) -> dict:
    """Trace the second step as a party does, with its files in the temporary directory."""
    weights, files = build_initial_weights(program), TraceFiles(Path(tempfile.gettempdir()))
    inputs = program, Slot(1, weights.digest, 0), weights, RANDOM_TOKENS
    expected, trace = execute_contribution(*inputs), StepTrace(*inputs, 1, files.store_value)
    torch.cuda.empty_cache()
    torch.cuda.reset_peak_memory_stats()
    seconds = measure_seconds(lambda: run_to_completion(trace.run_steps()))
    is_equal = trace.compute_state_digest(program.count_operations(1)) == expected.step_digests[1]
    reserved_gib = read_peak_memory()["reserved_gib"]
    return {"seconds": seconds, "equals_fused_step": is_equal, "reserved_gib": reserved_gib}


def measure_speed(program: LlamaProgram, options: argparse.Namespace) -> dict:
    variants = {"exact": partial(time_exact_steps, program, build_initial_weights(program))}
    if options.baseline:
        variants["baseline"] = partial(time_baseline_steps, program.dimensions)
    runs = {name: [] for name in variants}
    for name in [*variants] * options.repeats:
        torch.cuda.empty_cache()
        torch.cuda.reset_peak_memory_stats()
        times = variants[name]()
        step_seconds = statistics.median(
            times[index + 1] - times[index] for index in range(1, options.steps)
        )
        total_seconds = times[-1] - times[0]
        runs[name].append(
            {
                "step_ms": 1000 * step_seconds,
                "fixed_seconds": total_seconds - options.steps * step_seconds,
                "tokens_per_second": program.dimensions.token_count / step_seconds,
                **read_peak_memory(),
            }
        )
        print_progress(f"{name}: {runs[name][-1]}")
    return runs


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--shape", choices=SHAPES, default="1.2b", help="the model")
    parser.add_argument("--batch-size", type=int, default=4, help="windows per step")
    parser.add_argument("--context-length", type=int, default=1024, help="tokens per window")
    parser.add_argument("--steps", type=int, default=8, help="local steps, at least 2")
    parser.add_argument("--repeats", type=int, default=3, help="timed runs of each variant")
    parser.add_argument("--device", default="cuda", help="such as cuda/two-passes")
    parser.add_argument("--memory-gib", type=float, help="limit PyTorch's GPU memory")
    parser.add_argument("--baseline", action="store_true", help="also time Transformers")
    parser.add_argument("--dispute", action="store_true", help="also trace one step")
    options = parser.parse_args()
    if options.memory_gib:
        total_bytes = torch.cuda.get_device_properties(0).total_memory
        torch.cuda.set_per_process_memory_fraction(options.memory_gib * GIB / total_bytes)
    program = create_program(
        options.shape,
        options.device,
        is_balanced=True,
        batch_size=options.batch_size,
        context_length=options.context_length,
        local_steps=options.steps,
    )
    program.fit_memory()
    start = measure_start(program)
    print_progress(f"start on {program.device}: {start}")
    result = {"gpu": torch.cuda.get_device_name(), "device": program.device, "start": start}
    result |= measure_speed(program, options)
    if options.dispute:
        result["dispute"] = measure_dispute(program)
    print_result(result, options.json)


if __name__ == "__main__":
    main()
