"""Compare the held-out loss and the recomputed work of both kinds of re-derivation.

Run it as `python -m experiments.rederivation_loss`. See journal/selective-rederivation.md.
One of 32 hosts is convicted after round 43, when rounds 37 to 43 are not final. Its update of
round 40 is negated at the norm cap, or else it is convicted of a false accusation.
"""

import copy
import dataclasses
import statistics

from benchmarks.reporting import create_parser, print_result
from roundledger.training.codecs import create_codec
from roundledger.training.dataset import WholeDataset, load_default_text
from roundledger.training.execution import Execution
from roundledger.training.registry import build_recipe
from roundledger.training.sequential import SequentialRun

HONEST_HOSTS, OFFENDER = range(31), 31
FINAL_ROUND, FAKE_ROUND, HEAD_ROUND, LAST_ROUND = 36, 40, 43, 60
NON_FINAL_ROUNDS = range(FINAL_ROUND + 1, HEAD_ROUND + 1)


def negate_update(run: SequentialRun, execution: Execution) -> Execution:
    recipe = run.program.recipe
    codec, (payload,) = create_codec(recipe.update_codec), execution.stripe_payloads
    # Encoding clips the values to the norm cap.
    payload = codec.encode(-10 * codec.decode(payload, recipe.parameter_count), recipe.norm_cap)
    return dataclasses.replace(execution, stripe_payloads=(payload,))


def compute_abandoned_updates(final: SequentialRun, has_fake: bool) -> dict[int, list[Execution]]:
    """Return the honest updates of each non-final round, as computed before the conviction."""
    run, updates = copy.copy(final), {}
    for number in NON_FINAL_ROUNDS:
        updates[number] = list(map(run.execute_slot, HONEST_HOSTS))
        execution = run.execute_slot(OFFENDER)
        if has_fake and number == FAKE_ROUND:
            execution = negate_update(run, execution)
        run.apply_executions([*updates[number], execution])
    return updates


def measure_seed(seed: int) -> dict[str, tuple[int, float, float]]:
    """Return, by variant, the recomputed rounds and the losses at HEAD_ROUND and LAST_ROUND."""
    text = load_default_text()
    dataset = WholeDataset(text)
    final = SequentialRun(build_recipe("decoder", {"shard_count": 32}, text, seed), dataset)
    for _ in range(FINAL_ROUND):
        final.advance_round([*HONEST_HOSTS, OFFENDER])
    faked, unfaked = (compute_abandoned_updates(final, has_fake) for has_fake in (True, False))
    # The updates to sum again, and the last round that keeps them.
    variants = {
        "full": (faked, FINAL_ROUND + 1),
        "selective": (faked, FAKE_ROUND),
        "selective_after_accusation": (unfaked, HEAD_ROUND),
        "subtraction_only": (faked, HEAD_ROUND),
    }
    results = {}
    for name, (updates, last_kept_round) in variants.items():
        run, losses = copy.copy(final), {}
        for number in range(FINAL_ROUND + 1, LAST_ROUND + 1):
            if number <= last_kept_round:
                run.apply_executions(updates[number])
            else:
                run.advance_round(HONEST_HOSTS)
            if number in (HEAD_ROUND, LAST_ROUND):
                losses[number] = run.program.compute_loss(run.weights, dataset)
        results[name] = HEAD_ROUND - last_kept_round, losses[HEAD_ROUND], losses[LAST_ROUND]
    return results


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(5), help="recipe seeds")
    options = parser.parse_args()
    results = list(map(measure_seed, options.seeds))
    summary = {
        name: {
            "recomputed_rounds": results[0][name][0],
            "head_loss": statistics.mean(result[name][1] for result in results),
            "last_loss": statistics.mean(result[name][2] for result in results),
            "head_loss_above_full": [result[name][1] - result["full"][1] for result in results],
            "last_loss_above_full": [result[name][2] - result["full"][2] for result in results],
        }
        for name in results[0]
    }
    print_result(summary, options.json)


if __name__ == "__main__":
    main()
