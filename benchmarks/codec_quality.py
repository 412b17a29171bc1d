"""Held-out loss against transferred bytes for pairings of update and delta codecs."""

import multiprocessing
import os
import statistics
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

from msgspec import structs

from benchmarks.reporting import create_parser, print_result
from roundledger.network.runtime import count_usable_cores
from roundledger.protocol.recipe import (
    LARGE_MODEL_CODEC,
    LARGE_MODEL_UPDATE_CODEC,
    SPARSE_DECODER_OPTIMIZER,
    SPREAD_NORM_CAP,
    CodecName,
    CodecSpec,
    OptimizerSpec,
)
from roundledger.training.codecs import create_codec
from roundledger.training.dataset import WholeDataset, load_default_text
from roundledger.training.registry import build_recipe
from roundledger.training.sequential import SequentialRun

INT8, TERNARY, TOP_K = CodecSpec(), CodecSpec(CodecName.TERNARY), LARGE_MODEL_CODEC


class Pairing(NamedTuple):
    update_codec: CodecSpec
    delta_codec: CodecSpec
    optimizer: OptimizerSpec
    # None: the program's.
    norm_cap: int | None = None


# Each pairing has the rate that was best for it with 32 hosts, 100 rounds and seed 100.
# The last two have the default rate of their delta codec, and the default norm cap.
PAIRINGS = {
    "int8/int8": Pairing(INT8, INT8, OptimizerSpec(7)),
    "ternary/ternary": Pairing(TERNARY, TERNARY, OptimizerSpec(7)),
    "int8/top_k+feedback": Pairing(INT8, TOP_K, OptimizerSpec(7, error_feedback=True)),
    "top_k/int8": Pairing(TOP_K, INT8, OptimizerSpec(6)),
    "top_k/ternary": Pairing(TOP_K, TERNARY, OptimizerSpec(6)),
    "top_k/top_k+feedback": Pairing(TOP_K, TOP_K, OptimizerSpec(7, error_feedback=True)),
    "top_k/top_k": Pairing(TOP_K, TOP_K, SPARSE_DECODER_OPTIMIZER),
    "balanced/top_k": Pairing(
        LARGE_MODEL_UPDATE_CODEC, TOP_K, SPARSE_DECODER_OPTIMIZER, SPREAD_NORM_CAP
    ),
    "sampled/top_k": Pairing(
        CodecSpec(CodecName.SAMPLED, 57, 1), TOP_K, SPARSE_DECODER_OPTIMIZER, SPREAD_NORM_CAP
    ),
}


def create_run(pairing: Pairing, seed: int, host_count: int) -> SequentialRun:
    text = load_default_text()
    recipe = build_recipe("decoder", {"shard_count": host_count}, text, seed, **pairing._asdict())
    return SequentialRun(recipe, WholeDataset(text))


def count_round_bytes(pairing: Pairing, parameter_count: int) -> int:
    """Return the bytes that one host uploads and downloads per round."""
    specs = pairing.update_codec, pairing.delta_codec
    return sum(create_codec(spec).get_encoded_bytes(parameter_count) for spec in specs)


def measure_losses(
    pairing: Pairing, seed: int, host_count: int, round_counts: list[int]
) -> list[float]:
    """Return the held-out loss after each of the increasing `round_counts`."""
    run, dataset = create_run(pairing, seed, host_count), WholeDataset(load_default_text())
    losses = []
    for round_count in round_counts:
        while run.round_count < round_count:
            run.advance_round(range(host_count))
        losses.append(run.program.compute_loss(run.weights, dataset))
    return losses


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--hosts", type=int, default=32, help="contributions per round")
    parser.add_argument("--rounds", type=int, default=100, help="rounds per run")
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2], help="recipe seeds")
    parser.add_argument("--pairings", nargs="+", choices=PAIRINGS, default=list(PAIRINGS))
    parser.add_argument("--rate-shift", type=int, help="replaces every pairing's rate_shift")
    options = parser.parse_args()

    parameter_count = build_recipe().parameter_count
    # All pairings are also compared at the bytes that the smallest transfers in the whole run.
    budget_bytes = options.rounds * count_round_bytes(PAIRINGS["top_k/top_k"], parameter_count)
    result: dict[str, object] = {
        "host_count": options.hosts,
        "round_count": options.rounds,
        "budget_bytes": budget_bytes,
    }
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # Each spawned worker uses one core.
    with ProcessPoolExecutor(count_usable_cores(), multiprocessing.get_context("spawn")) as pool:
        futures = {}
        for name in options.pairings:
            pairing = PAIRINGS[name]
            if options.rate_shift is not None:
                optimizer = structs.replace(pairing.optimizer, rate_shift=options.rate_shift)
                pairing = pairing._replace(optimizer=optimizer)
            budget_rounds = budget_bytes // count_round_bytes(pairing, parameter_count)
            round_counts = [budget_rounds, options.rounds]
            futures[name] = [
                pool.submit(measure_losses, pairing, seed, options.hosts, round_counts)
                for seed in options.seeds
            ]
        for name, group in futures.items():
            budget_losses, losses = zip(*(future.result() for future in group), strict=True)
            result[name] = {
                "round_bytes": count_round_bytes(PAIRINGS[name], parameter_count),
                "loss": statistics.mean(losses),
                "loss_at_budget": statistics.mean(budget_losses),
                "loss_per_seed": losses,
            }
    print_result(result, options.json)


if __name__ == "__main__":
    main()
