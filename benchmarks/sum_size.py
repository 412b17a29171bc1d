"""The bytes per parameter of compact sums and weights, from updates of a pretrained model.

The hosts take the product's local Adam steps and codec, with gradients from bfloat16 autocast,
because 600 exact contributions take hours on a CPU. The measured round follows
`--warmup-rounds` smaller ones, which the product's outer optimizer applies.
"""

import sys
import time
from collections.abc import Iterator
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import torch

from benchmarks.llama_models import compute_bfloat16_gradients, create_parameters
from benchmarks.long_run import load_standard_library
from benchmarks.reporting import create_parser, print_result
from roundledger.owner.models import prepare_model
from roundledger.owner.setup.settings import ModelSettings, RunSettings, TrainingSettings
from roundledger.storage.dataset_shards import ShardedDataset
from roundledger.training.aggregation import StripeState, StripeSum, advance_stripe
from roundledger.training.llama import model
from roundledger.training.llama.fused import encode_update, load_weights
from roundledger.training.llama.runtime import load_backend
from roundledger.training.llama.windows import parse_windows, select_windows
from roundledger.training.registry import load_program
from roundledger.training.sum_coding import decode_sum, encode_sum
from roundledger.training.weight_coding import decode_weights, encode_weights

PART_PARAMETERS = 2**21


def add_update(recipe, dataset, stripes, sums, round_number: int, host_index: int) -> None:
    dimensions, backend = load_program(recipe).dimensions, load_backend("cpu")
    state = model.create_state(backend, dimensions, load_weights(backend, stripes))
    for index in range(dimensions.local_steps):
        ranges = select_windows(dimensions, recipe.seed, index, round_number, host_index)
        parameters = create_parameters(dimensions, state.weights)
        windows = parse_windows(dimensions, dataset.read_ranges(ranges))
        compute_bfloat16_gradients(dimensions, parameters, windows)
        gradients = [parameter.grad for parameter in parameters.values()]
        backend.apply_adam(state, gradients, torch.ones(1), model.get_step_size(dimensions, index))
    scale = model.UPDATE_UNITS / dimensions.learning_rate
    for index, stripe_sum in sums.items():
        start = recipe.get_stripe_range(index).start
        payload = encode_update("cpu", state.weights.numpy(), start, stripes[index], scale, recipe)
        stripe_sum.add_payloads([payload])


def measure_sums(recipe, sums: dict[int, StripeSum]) -> dict[str, float]:
    parameter_count = sum(len(item.totals) for item in sums.values())
    start_seconds = time.thread_time()
    encoded = {index: encode_sum(item) for index, item in sums.items()}
    middle_seconds = time.thread_time()
    for index, item in sums.items():
        decoded = decode_sum(recipe, index, encoded[index], item.update_count)
        assert np.array_equal(decoded.totals, item.totals)
    return {
        "bytes_per_parameter": sum(map(len, encoded.values())) / parameter_count,
        "encode_ns": 1e9 * (middle_seconds - start_seconds) / parameter_count,
        "decode_ns": 1e9 * (time.thread_time() - middle_seconds) / parameter_count,
    }


def measure_weights(stripes) -> dict[str, float]:
    parts = [
        stripe[start : start + PART_PARAMETERS]
        for stripe in stripes
        for start in range(0, len(stripe), PART_PARAMETERS)
    ]
    parameter_count, start_seconds = sum(map(len, parts)), time.thread_time()
    encoded = list(map(encode_weights, parts))
    middle_seconds = time.thread_time()
    for part, data in zip(parts, encoded, strict=True):
        assert np.array_equal(decode_weights(data, len(part)), part)
    return {
        "bytes_per_parameter": sum(map(len, encoded)) / parameter_count,
        "encode_ns": 1e9 * (middle_seconds - start_seconds) / parameter_count,
        "decode_ns": 1e9 * (time.thread_time() - middle_seconds) / parameter_count,
    }


def run_rounds(recipe, dataset, stripes, options) -> Iterator[tuple[str, dict[str, float]]]:
    states = [StripeState.from_weights(recipe, stripe) for stripe in stripes]
    yield "initial_weights", measure_weights(stripes)
    for round_number in range(1, options.warmup_rounds + 2):
        is_measured = round_number > options.warmup_rounds
        stripes = [state.weights for state in states]
        sums = {index: StripeSum(recipe, index) for index in range(recipe.stripe_count)}
        if is_measured:
            yield f"weights_after_{round_number - 1}_rounds", measure_weights(stripes)
        for host_index in range(max(options.hosts) if is_measured else options.warmup_hosts):
            add_update(recipe, dataset, stripes, sums, round_number, host_index)
            if is_measured and host_index + 1 in options.hosts:
                yield f"{host_index + 1}_hosts", measure_sums(recipe, sums)
        states = [advance_stripe(recipe, states[index], item)[0] for index, item in sums.items()]


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M", help="a name or a path")
    parser.add_argument("--hosts", type=int, nargs="+", default=[600], help="sizes of the sum")
    parser.add_argument("--warmup-rounds", type=int, default=0)
    parser.add_argument("--warmup-hosts", type=int, default=2)
    options = parser.parse_args()
    with TemporaryDirectory() as name:
        directory = Path(name)
        (directory / "text.txt").write_bytes(load_standard_library())
        settings = RunSettings(
            training=TrainingSettings("llama", program_settings={"slot_count": max(options.hosts)}),
            model=ModelSettings(options.model, ("text.txt",)),
        )
        preparation = prepare_model(directory, settings)
        preparation.check_data()
        recipe = preparation.write_dataset(directory / "shards")
        dataset = ShardedDataset(directory / "shards", recipe.dataset, recipe.shards)
        stripes = list(map(preparation.select_weights(recipe), range(recipe.stripe_count)))
        results = {}
        for name, result in run_rounds(recipe, dataset, stripes, options):
            print(name, result, file=sys.stderr, flush=True)
            results[name] = result
    print_result(results, options.json)


if __name__ == "__main__":
    main()
