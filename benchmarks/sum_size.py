"""The bytes per parameter of a round's compact sum, from updates of a pretrained model.

The hosts take the product's local Adam steps and codec, with gradients from bfloat16 autocast,
because 600 exact contributions take hours on a CPU.
"""

import time
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import torch

from benchmarks.llama_models import compute_bfloat16_gradients, create_parameters
from benchmarks.long_run import load_standard_library
from benchmarks.reporting import create_parser, print_result
from roundledger.owner.models import prepare_model
from roundledger.owner.settings import ModelSettings, RunSettings, TrainingSettings
from roundledger.storage.dataset_shards import ShardedDataset
from roundledger.training.aggregation import StripeSum
from roundledger.training.codecs import create_codec
from roundledger.training.llama import model
from roundledger.training.llama.fused import compute_update, load_weights
from roundledger.training.llama.runtime import load_backend
from roundledger.training.llama.windows import parse_windows, select_windows
from roundledger.training.registry import load_program
from roundledger.training.sum_coding import decode_sum, encode_sum


def add_update(recipe, dataset, stripes, sums, host_index: int) -> None:
    dimensions, backend = load_program(recipe).dimensions, load_backend("cpu")
    state = model.create_state(backend, dimensions, load_weights(backend, stripes))
    for index in range(dimensions.local_steps):
        ranges = select_windows(dimensions, recipe.seed, index, 1, host_index)
        parameters = create_parameters(dimensions, state.weights)
        windows = parse_windows(dimensions, dataset.read_ranges(ranges))
        compute_bfloat16_gradients(dimensions, parameters, windows)
        gradients = [parameter.grad for parameter in parameters.values()]
        backend.apply_adam(state, gradients, torch.ones(1), model.get_step_size(dimensions, index))
    scale = model.UPDATE_UNITS / dimensions.learning_rate
    for index, stripe_sum in sums.items():
        start = recipe.get_stripe_range(index).start
        update = compute_update("cpu", state.weights.numpy(), start, stripes[index], scale)
        stripe_sum.add_payloads([create_codec(recipe.update_codec).encode(update, recipe.norm_cap)])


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


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M", help="a name or a path")
    parser.add_argument("--hosts", type=int, nargs="+", default=[600], help="sizes of the sum")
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
        sums = {index: StripeSum(recipe, index) for index in range(recipe.stripe_count)}
        results = {}
        for host_count in range(1, max(options.hosts) + 1):
            add_update(recipe, dataset, stripes, sums, host_count - 1)
            if host_count in options.hosts:
                results[f"{host_count}_hosts"] = measure_sums(recipe, sums)
    print_result(results, options.json)


if __name__ == "__main__":
    main()
