"""Train the decoder with every default for many rounds, and report whether its loss rises again."""

import statistics
import sysconfig
from pathlib import Path

from msgspec.structs import replace

from benchmarks.codec_quality import PAIRINGS
from benchmarks.float_decoder import compute_total_loss
from benchmarks.reporting import create_parser, print_progress, print_result
from roundledger.protocol.schedule import Schedule
from roundledger.training.dataset import WholeDataset, load_default_text
from roundledger.training.decoder.operations import ONE
from roundledger.training.registry import build_recipe
from roundledger.training.sequential import SequentialRun

EVALUATION_INTERVAL = 50
AVERAGED_ROUNDS = 500


def load_standard_library() -> bytes:
    paths = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
    return b"".join(path.read_bytes() for path in paths)


CORPORA = {"reference": load_default_text, "library": load_standard_library}


def compute_float_loss(run: SequentialRun, dataset: WholeDataset) -> float:
    """Return the loss that a framework computes from the fetched weights, without saturation."""
    windows, dimensions = run.program.get_held_out_ranges(), run.program.dimensions
    weights = run.weights.concatenate_stripes() / ONE
    total = compute_total_loss(dimensions, weights, dataset.read_ranges(windows))
    return total / (len(windows) * dimensions.context_length)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--corpus", choices=CORPORA, default="library", help="the training text")
    parser.add_argument("--pairing", choices=PAIRINGS, default="int8/int8", help="codecs")
    parser.add_argument("--no-decay", action="store_true", help="train as version 1 manifests do")
    parser.add_argument("--shard-count", type=int, default=1, help="slices of the text")
    parser.add_argument("--hosts", type=int, default=5, help="contributions per round")
    parser.add_argument("--rounds", type=int, default=20_000, help="a multiple of 500")
    options = parser.parse_args()

    dataset = WholeDataset(CORPORA[options.corpus]())
    settings, pairing = {"shard_count": options.shard_count}, PAIRINGS[options.pairing]
    recipe = build_recipe("decoder", settings, dataset.text, **pairing._asdict())
    if options.no_decay:
        recipe = replace(recipe, weight_decay_ppm=0, schedules=(Schedule(),))
    run = SequentialRun(recipe, dataset)
    losses, averages, float_errors = [], [], []
    for round_number in range(1, options.rounds + 1):
        run.advance_round(range(options.hosts))
        if round_number % EVALUATION_INTERVAL == 0:
            losses.append(run.program.compute_loss(run.weights, dataset))
            averages.append(statistics.mean(losses[-AVERAGED_ROUNDS // EVALUATION_INTERVAL :]))
        if round_number % AVERAGED_ROUNDS == 0:
            float_errors.append(abs(compute_float_loss(run, dataset) - losses[-1]))
            print_progress(f"round {round_number}: average loss {averages[-1]:.4f}")
    result = {
        "min_average_loss": min(averages),
        "final_average_loss": averages[-1],
        "max_rise": max(loss - min(averages[: index + 1]) for index, loss in enumerate(averages)),
        "max_float_error": max(float_errors),
    }
    print_result(result, options.json)


if __name__ == "__main__":
    main()
