"""The rounds that a fleet needs to reach a held-out loss, for one choice of codecs and rate."""

import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from itertools import chain
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from benchmarks.long_run import load_standard_library
from benchmarks.reporting import create_parser, print_progress, print_result
from roundledger.network.runtime import count_usable_cores
from roundledger.owner.setup.settings import ScheduleSettings
from roundledger.protocol.amendments import Amendments, TrainingAmendment, TrainingChange
from roundledger.protocol.recipe import SPREAD_NORM_CAP, CodecName, CodecSpec, OptimizerSpec
from roundledger.training.dataset import WholeDataset, load_default_text
from roundledger.training.execution import Execution
from roundledger.training.registry import build_recipe
from roundledger.training.sequential import SequentialRun
from roundledger.training.weights import Weights

VALIDATION_TOKENS = 2**19
# 10.4 million parameters, trained on bytes.
LLAMA_SETTINGS = {
    "width": 512,
    "layer_count": 3,
    "kv_head_count": 8,
    "mlp_width": 1536,
    "local_steps": 1,
    "batch_size": 2,
    "validation_tokens": VALIDATION_TOKENS,
}


def parse_setting(text: str) -> tuple[str, int]:
    name, _, value = text.partition("=")
    return name, int(value)


def parse_codec(text: str) -> CodecSpec:
    name, _, entry_count = text.partition(":")
    return CodecSpec(CodecName(name), int(entry_count or 0), value_bits=int(bool(entry_count)))


class Case(NamedTuple):
    program_name: str
    seed: int
    update_codec: CodecSpec
    delta_codec: CodecSpec
    optimizer: OptimizerSpec
    peak_rate: float
    norm_cap: int | None
    # Those of the program, and the share of the hosts that execute this multiple of the steps.
    settings: tuple[tuple[str, int], ...]
    upper_share: float
    upper_step_factor: int


@cache
def load_run(case: Case) -> tuple[SequentialRun, WholeDataset]:
    if case.program_name == "llama":
        tokens = np.frombuffer(load_standard_library(), np.uint8).astype("<u2")
        dataset = WholeDataset(tokens.tobytes())
        settings = LLAMA_SETTINGS | {"training_tokens": len(tokens) - VALIDATION_TOKENS}
    else:
        dataset, settings = WholeDataset(load_default_text()), {}
    recipe = build_recipe(
        case.program_name,
        settings | dict(case.settings),
        dataset.spec,
        case.seed,
        update_codec=case.update_codec,
        delta_codec=case.delta_codec,
        optimizer=case.optimizer,
        norm_cap=case.norm_cap or (SPREAD_NORM_CAP if case.update_codec.name.is_spread else None),
    )
    recipe = replace(recipe, schedules=(ScheduleSettings(case.peak_rate).build_schedule(),))
    run = SequentialRun(recipe, dataset)
    change = TrainingChange(upper_step_factor=case.upper_step_factor)
    run.amendments = Amendments(training=(TrainingAmendment(change=change, first_round=1),))
    return run, dataset


def execute_slots(
    case: Case, round_count: int, weights: Weights, host_indexes: range
) -> list[Execution]:
    run, _ = load_run(case)
    run.round_count, run.weights = round_count, weights
    # A key reports its speed during its first round.
    upper_share = case.upper_share * bool(round_count)
    executions = (
        run.execute_slot(i, i * upper_share % 1 < upper_share - 1e-9) for i in host_indexes
    )
    return [Execution(execution.stripe_payloads, (), b"", ()) for execution in executions]


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--program", choices=["decoder", "llama"], default="decoder")
    for name in ("--update", "--delta"):
        parser.add_argument(name, type=parse_codec, default="top_k:57", help="NAME[:ENTRIES]")
    parser.add_argument("--rate-shift", type=int, default=5, help="of the outer optimizer")
    parser.add_argument("--peak-rate", type=float, default=1, help="a share of 2 ** -rate_shift")
    parser.add_argument("--error-feedback", action="store_true", help="for the delta")
    parser.add_argument("--norm-cap", type=int, help="None: the default for the update codec")
    parser.add_argument("--hosts", type=int, default=600, help="contributions per round")
    parser.add_argument("--upper-share", type=float, default=0, help="of hosts at the upper level")
    parser.add_argument("--upper-step-factor", type=int, default=4, help="their multiple of steps")
    parser.add_argument(
        "--setting", type=parse_setting, action="append", default=[], help="NAME=VALUE, repeatable"
    )
    parser.add_argument("--loss", type=float, default=1.9, help="stop at this held-out loss")
    parser.add_argument("--rounds", type=int, default=300, help="or after this many rounds")
    parser.add_argument("--interval", type=int, default=2, help="rounds between evaluations")
    parser.add_argument("--seed", type=int, default=0, help="the recipe's seed")
    parser.add_argument("--workers", type=int, default=count_usable_cores(), help="processes")
    options = parser.parse_args()

    optimizer = OptimizerSpec(options.rate_shift, options.error_feedback)
    codecs, worker_count = (options.update, options.delta), options.workers
    work = (
        tuple(options.setting),
        options.upper_share,
        options.upper_step_factor * bool(options.upper_share),
    )
    case = Case(
        options.program,
        options.seed,
        *codecs,
        optimizer,
        options.peak_rate,
        options.norm_cap,
        *work,
    )
    os.environ["OPENBLAS_NUM_THREADS"] = os.environ["OMP_NUM_THREADS"] = "1"
    run, dataset = load_run(case)
    batches = [range(index, options.hosts, worker_count) for index in range(worker_count)]
    losses, rounds_to_loss = {}, None
    with ProcessPoolExecutor(worker_count, multiprocessing.get_context("spawn")) as pool:
        while rounds_to_loss is None and run.round_count < options.rounds:
            execute = partial(execute_slots, case, run.round_count, run.weights)
            run.apply_executions(chain.from_iterable(pool.map(execute, batches)))
            if run.round_count % options.interval == 0:
                loss = losses[run.round_count] = run.program.compute_loss(run.weights, dataset)
                print_progress(f"round {run.round_count}: loss {loss:.4f}")
                rounds_to_loss = run.round_count if loss <= options.loss else None
    print_result({"rounds_to_loss": rounds_to_loss, "losses": list(losses.items())}, options.json)


if __name__ == "__main__":
    main()
