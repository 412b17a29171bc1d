"""Compare a device's contributions with a CPU's stored digests, in every variant of the step.

A case is SHAPE:BATCH_SIZE:CONTEXT_LENGTH:LOCAL_STEPS:WEIGHTS. Its digests are the starts of those
of the base, of each step and of the update. A variant that does not fit the GPU is skipped.
"""

import json
import sys
from collections import Counter
from collections.abc import Iterator
from fnmatch import fnmatch
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.llama_models import RANDOM_TOKENS, create_program
from benchmarks.reporting import create_parser, print_progress, print_result
from roundledger.protocol.contributions import Slot
from roundledger.protocol.errors import ConfigurationError
from roundledger.training.execution import execute_contribution
from roundledger.training.llama.placement import Placement, format_device
from roundledger.training.llama.runtime import load_backend
from roundledger.training.program import Program
from roundledger.training.registry import build_initial_weights, load_program
from roundledger.training.weights import Weights

CPU_DIGESTS = json.loads(Path(__file__).with_name("llama_digests.json").read_text())


def create_stripe(kind: str, index: int, count: int) -> np.ndarray:
    """Use the raw stream of PCG64, which no release of NumPy changes."""
    words = np.random.PCG64(index).random_raw(count).view(np.int32)
    values, shifts = words[0::2], words[1::2]
    return {
        "zero": lambda: np.zeros(count, np.int32),
        "largest": lambda: np.full(count, 2**31 - 1, np.int32),
        "random": values.copy,
        "magnitudes": lambda: values >> (shifts & 31),
        "tiny": lambda: values >> 30,
        "outliers": lambda: np.where(shifts & 4095, values >> 20, values >> 11),
    }[kind]()


def create_weights(program: Program, kind: str) -> Weights:
    if kind == "initial":
        return build_initial_weights(program)
    sizes = np.diff(program.recipe.stripe_bounds).tolist()
    return Weights.from_stripes(create_stripe(kind, *item) for item in enumerate(sizes))


def compare_case(case: str, device: str, is_portable: bool = False) -> Iterator[tuple[str, str]]:
    """Yield each variant's device name, and "equal", "different" or "skipped"."""
    shape, *sizes, kind = case.split(":")
    names = ("batch_size", "context_length", "local_steps")
    cpu_program = create_program(shape, **dict(zip(names, map(int, sizes), strict=True)))
    weights = create_weights(cpu_program, kind)
    for placement in Placement:
        program = load_program(cpu_program.recipe, format_device(device, placement))
        name, outcome = program.device, "skipped"
        if is_portable:
            from roundledger.training.llama.gpu.linear import PORTABLE_CONFIGS, multiply_matrices

            multiply = partial(multiply_matrices, configs=PORTABLE_CONFIGS)
            load_backend(name).multiply_matrices = multiply
        if is_within_memory(program):
            slot = Slot(1, weights.digest, 0)
            result = execute_contribution(program, slot, weights, RANDOM_TOKENS)
            digests = weights.digest, *result.step_digests, result.update_digest
            is_equal = " ".join(item.hex()[:16] for item in digests) == CPU_DIGESTS[case]
            outcome = "equal" if is_equal else "different"
        yield name, outcome


def is_within_memory(program: Program) -> bool:
    name = program.device
    try:
        program.fit_memory()
    except ConfigurationError:
        return False
    return program.device == name


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], help="cases, such as '135m:*'")
    parser.add_argument("--device", default="cuda", help="cpu, cuda or cuda:INDEX")
    parser.add_argument(
        "--portable", action="store_true", help="use a consumer card's launch settings"
    )
    options, counts = parser.parse_args(), Counter()
    for case in CPU_DIGESTS:
        if any(fnmatch(case, pattern) for pattern in options.patterns):
            for name, outcome in compare_case(case, options.device, options.portable):
                print_progress(f"{case} on {name}: {outcome}")
                counts[outcome] += 1
    print_result(dict(counts), options.json)
    sys.exit(bool(counts["different"]) or not counts["equal"])


if __name__ == "__main__":
    main()
