"""Compare the held-out loss of the fixed-point decoder with the same recipe in float64."""

import multiprocessing
import os
import statistics
from concurrent.futures import ProcessPoolExecutor

from benchmarks.float_decoder import train_in_float
from benchmarks.reporting import create_parser, print_result
from roundledger.network.runtime import count_usable_cores
from roundledger.protocol.recipe import Recipe
from roundledger.training.dataset import WholeDataset, load_default_text
from roundledger.training.decoder.program import DecoderProgram
from roundledger.training.registry import build_recipe
from roundledger.training.sequential import SequentialRun


def measure_fixed_point_loss(seed: int, host_count: int, round_count: int) -> float:
    recipe, dataset = _prepare_run(seed, host_count)
    run = SequentialRun(recipe, dataset)
    for _ in range(round_count):
        run.advance_round(range(host_count))
    return run.program.compute_loss(run.weights, dataset)


def measure_float_loss(seed: int, host_count: int, round_count: int) -> float:
    recipe, dataset = _prepare_run(seed, host_count)
    return train_in_float(DecoderProgram(recipe), dataset, host_count, round_count)


def _prepare_run(seed: int, host_count: int) -> tuple[Recipe, WholeDataset]:
    text = load_default_text()
    return build_recipe("decoder", {"shard_count": host_count}, text, seed), WholeDataset(text)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--hosts", type=int, default=32, help="contributions per round")
    parser.add_argument("--rounds", type=int, default=100, help="rounds per run")
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2], help="recipe seeds")
    options = parser.parse_args()

    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # Each spawned worker uses one core.
    with ProcessPoolExecutor(count_usable_cores(), multiprocessing.get_context("spawn")) as pool:
        futures = [
            [pool.submit(measure, seed, options.hosts, options.rounds) for seed in options.seeds]
            for measure in (measure_float_loss, measure_fixed_point_loss)
        ]
        float_losses, losses = ([future.result() for future in group] for group in futures)
    loss, float_loss = statistics.mean(losses), statistics.mean(float_losses)
    result = {
        "loss": loss,
        "float_loss": float_loss,
        "relative_difference": loss / float_loss - 1,
        "loss_per_seed": losses,
        "float_loss_per_seed": float_losses,
        "host_count": options.hosts,
        "round_count": options.rounds,
    }
    print_result(result, options.json)


if __name__ == "__main__":
    main()
