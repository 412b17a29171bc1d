"""Small programs and their inputs."""

from typing import NamedTuple

from roundledger.protocol.contributions import Slot
from roundledger.training.dataset import WholeDataset, load_default_text
from roundledger.training.program import Program
from roundledger.training.registry import build_initial_weights, build_recipe, load_program
from roundledger.training.weights import Weights

DATASET = WholeDataset(load_default_text()[:60_000])
SMALL_DECODER = {
    "width": 32,
    "layer_count": 1,
    "context_length": 16,
    "batch_size": 2,
    "local_steps": 2,
    "shard_count": 4,
}


class Task(NamedTuple):
    """The arguments of `execute_contribution`."""

    program: Program
    slot: Slot
    weights: Weights
    dataset: WholeDataset


def create_task(program_name="decoder", settings=SMALL_DECODER, dataset=DATASET, **options):
    program = load_program(build_recipe(program_name, settings, dataset.text, **options))
    weights = build_initial_weights(program)
    return Task(program, Slot(3, weights.digest, 5), weights, dataset)
