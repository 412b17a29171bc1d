"""Train a small Llama from scratch, exactly and with bfloat16 autocast, and compare the losses.

Both variants read the same windows and use the same local Adam, codecs and outer optimizer.
"""

import multiprocessing
import statistics
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np
import torch

from benchmarks.llama_models import compute_bfloat16_gradients, create_parameters
from benchmarks.long_run import load_standard_library
from benchmarks.reporting import create_parser, print_result
from roundledger.network.runtime import count_usable_cores
from roundledger.training.dataset import WholeDataset
from roundledger.training.execution import Execution
from roundledger.training.llama import model
from roundledger.training.llama.fused import encode_update, load_weights
from roundledger.training.llama.runtime import load_backend
from roundledger.training.llama.windows import parse_windows, select_windows
from roundledger.training.registry import build_recipe
from roundledger.training.sequential import SequentialRun

VALIDATION_TOKENS = 2**19
SETTINGS = {"layer_count": 2, "mlp_width": 384, "batch_size": 2, "held_out_windows": 1024}


def execute_in_bfloat16(run: SequentialRun, dataset: WholeDataset, host_index: int) -> Execution:
    recipe, dimensions, backend = run.program.recipe, run.program.dimensions, load_backend("cpu")
    (base,) = run.weights.get_stripes()
    state = model.create_state(backend, dimensions, load_weights(backend, [base]))
    for index in range(dimensions.local_steps):
        ranges = select_windows(dimensions, recipe.seed, index, run.round_count + 1, host_index)
        parameters = create_parameters(dimensions, state.weights)
        windows = parse_windows(dimensions, dataset.read_ranges(ranges))
        compute_bfloat16_gradients(dimensions, parameters, windows)
        gradients = [parameter.grad for parameter in parameters.values()]
        backend.apply_adam(state, gradients, torch.ones(1), model.get_step_size(dimensions, index))
    scale = model.UPDATE_UNITS / dimensions.learning_rate
    payload = encode_update("cpu", state.weights.numpy(), 0, base, scale, recipe)
    return Execution((payload,), (), b"", ())


def measure_loss(host_count: int, round_count: int, is_exact: bool, seed: int) -> float:
    torch.set_num_threads(1)
    tokens = np.frombuffer(load_standard_library(), np.uint8).astype("<u2")
    dataset = WholeDataset(tokens.tobytes())
    settings = SETTINGS | {
        "slot_count": host_count,
        "training_tokens": len(tokens) - VALIDATION_TOKENS,
        "validation_tokens": VALIDATION_TOKENS,
    }
    run = SequentialRun(build_recipe("llama", settings, dataset.spec, seed), dataset)
    execute_slot = run.execute_slot if is_exact else partial(execute_in_bfloat16, run, dataset)
    for _ in range(round_count):
        run.apply_executions(map(execute_slot, range(host_count)))
    return run.program.compute_loss(run.weights, dataset)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--hosts", type=int, default=4, help="contributions per round")
    parser.add_argument("--rounds", type=int, default=300, help="rounds per run")
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2], help="recipe seeds")
    options = parser.parse_args()
    measure = partial(measure_loss, options.hosts, options.rounds)
    with ProcessPoolExecutor(count_usable_cores(), multiprocessing.get_context("spawn")) as pool:
        exact, baseline = (
            list(pool.map(partial(measure, item), options.seeds)) for item in (True, False)
        )
    result = {
        "relative_difference": statistics.mean(exact) / statistics.mean(baseline) - 1,
        "loss_per_seed": exact,
        "bfloat16_loss_per_seed": baseline,
    }
    print_result(result, options.json)


if __name__ == "__main__":
    main()
