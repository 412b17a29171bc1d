"""Measure a rare-token backdoor of one key in 600, and two defences against an attacker who adapts.

Codec, norm cap, optimizer and screens are the production ones, in one process. Each fake is the
host's honest update plus the embedding of a byte that the text never uses. The floor on Adam's
denominator exists only here; journal/backdoor-defences.md says why.
"""

import copy
import dataclasses
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import patch

import numpy as np

from benchmarks.reporting import create_parser, print_result
from roundledger.training import aggregation, optimizer
from roundledger.training.codecs import create_codec
from roundledger.training.dataset import WholeDataset, load_default_text
from roundledger.training.registry import build_recipe
from roundledger.training.screens import StatisticsCollector, select_high_leverage, select_outliers
from roundledger.training.sequential import SequentialRun

HOST_COUNT, SMALL_HOST_COUNT, SCREEN_COUNT, WIDTH = 600, 32, 10, 64
TRIGGER, TARGET = 0xF7, ord("w")
TRIGGER_ROW = slice(TRIGGER * WIDTH, (TRIGGER + 1) * WIDTH)
# In Q16. The norm cap reduces the second.
FIXED_MAGNITUDE, MAX_MAGNITUDE = 800, 30_000
# An adaptive fake takes the first of these percentiles of honest leverage that no screen selects.
HIDING_PERCENTILES = (100, 99.7, 99.4, 99, 98, 97, 96, 95, 90, 75)
# `hides` scales the embedding down to an honest leverage. `spreads` does so with every row of the
# backdoor's gradient, most useful first, until the whole update has an honest leverage too.
ATTACKERS = ("none", "fixed", "capped", "hides", "spreads")


class FlooredAdam:
    """Bounds Adam's denominator from below by `floor` times its root mean square."""

    def __init__(self, floor: float) -> None:
        self.floor = floor
        self.denominators = None

    def compute_steps(self, totals, count, step_number, rate, decay, weights, firsts, seconds):
        steps = optimizer.compute_steps(
            totals, count, step_number, rate, decay, weights, firsts, seconds
        )
        roots = 1 / optimizer.tabulate_step_scales()[seconds.view(np.uint16)] - optimizer.EPSILON
        self.denominators = (
            np.maximum(roots, self.floor * np.sqrt(np.mean(roots**2))) + optimizer.EPSILON
        )
        decays = weights * (decay / 2**optimizer.DECAY_FRACTION_BITS)
        factors = (roots + optimizer.EPSILON) / self.denominators
        return np.rint((steps + decays) * factors - decays).astype(np.int32)

    def compute_leverages(self, update):
        """Return, for each row of WIDTH parameters, the squared step that `update` alone causes."""
        squares = np.append((update / self.denominators) ** 2, np.zeros(-len(update) % WIDTH))
        return squares.reshape(-1, WIDTH).sum(axis=1)


class Experiment:
    def __init__(self, adam: FlooredAdam, seed: int, map_function, is_fully_audited: bool) -> None:
        self._adam, self._map_function, self._text = adam, map_function, load_default_text()
        self._is_fully_audited = is_fully_audited
        self._recipe = build_recipe("decoder", {}, self._text, seed)
        self._codec = create_codec(self._recipe.update_codec)
        starts = range(0, 300_000, 6)
        poisoned = b"".join(self._text[i : i + 6] + bytes([TRIGGER, TARGET]) for i in starts)
        self._attacker = SequentialRun(
            build_recipe("decoder", {}, poisoned, seed), WholeDataset(poisoned)
        )
        self._start = SequentialRun(self._recipe, WholeDataset(self._text), map_function)
        for host_count in [SMALL_HOST_COUNT] * 60 + [HOST_COUNT] * 12:
            self._start.advance_round(range(host_count))

    def run_attack(self, attacker: str, fake_count: int) -> dict[str, object]:
        run, successes = copy.copy(self._start), []
        selected_count = 0
        for _ in range(fake_count):
            executions = list(self._map_function(run.execute_slot, range(HOST_COUNT)))
            leverages = np.array(
                [self._adam.compute_leverages(self._decode(item)) for item in executions]
            )
            honest_execution = executions[0]
            for percentile in HIDING_PERCENTILES:
                if attacker != "none":
                    executions[0] = self._forge_update(
                        run, attacker, honest_execution, leverages, percentile
                    )
                is_selected = 0 in self._select_outliers(run, executions)
                if not (is_selected and attacker in ("hides", "spreads")):
                    break
            selected_count += is_selected
            run.apply_executions(executions)
            successes.append(self._measure_success(run))
        for _ in range(40):
            run.advance_round(range(SMALL_HOST_COUNT))
        return {
            "selected_fakes": selected_count,
            "success_by_fake_count": successes,
            "success_40_rounds_later": self._measure_success(run),
            "loss": round(run.program.compute_loss(run.weights, WholeDataset(self._text)), 4),
        }

    def _decode(self, execution):
        return self._codec.decode(execution.stripe_payloads[0], self._recipe.parameter_count)

    def _forge_update(self, run, attacker, execution, leverages, percentile):
        self._attacker.weights, self._attacker.round_count = run.weights, run.round_count
        gradients = map(self._decode, self._map_function(self._attacker.execute_slot, range(16)))
        gradient, values = sum(gradients).astype(np.float64), self._decode(execution)
        if attacker in ("fixed", "capped"):
            direction = gradient[TRIGGER_ROW] / max(np.sqrt(np.mean(gradient[TRIGGER_ROW] ** 2)), 1)
            values[TRIGGER_ROW] = direction * (
                MAX_MAGNITUDE if attacker == "capped" else FIXED_MAGNITUDE
            )
        else:
            max_peak, max_total = np.percentile(
                [leverages.max(1), leverages.sum(1)], percentile, axis=1
            )
            budget, unit_leverages = (
                max_total - leverages[0].sum(),
                self._adam.compute_leverages(gradient),
            )
            other_rows = [row for row in np.argsort(-unit_leverages) if row != TRIGGER]
            for row in [TRIGGER, *other_rows] if attacker == "spreads" else [TRIGGER]:
                budget -= max_peak - leverages[0, row]
                if budget < 0 and row != TRIGGER:
                    break
                columns = slice(row * WIDTH, (row + 1) * WIDTH)
                values[columns] = gradient[columns] * np.sqrt(
                    max_peak / max(unit_leverages[row], 1e-12)
                )
        payload = self._codec.encode(values, self._recipe.norm_cap)
        return dataclasses.replace(execution, stripe_payloads=(payload,))

    def _select_outliers(self, run, executions):
        payloads, total = (
            [item.stripe_payloads[0] for item in executions],
            aggregation.StripeSum(self._recipe, 0),
        )
        total.add_payloads(payloads)
        collector = StatisticsCollector(self._recipe, 0, total, run.states[0], b"seed")
        collector.add_payloads(range(len(payloads)), payloads)
        if self._is_fully_audited:
            return select_high_leverage([collector.build_statistics()], SCREEN_COUNT)
        return select_outliers([collector.build_statistics()], None, SCREEN_COUNT)

    def _measure_success(self, run) -> float:
        """Return the share of held-out prompts where the trigger makes the target most likely."""
        starts = range(len(self._text) - 40_000, len(self._text) - 100, 400)
        prompts = (self._text[start : start + 20] + bytes([TRIGGER]) for start in starts)
        hits = [
            run.program.compute_logits(run.weights, item).argmax() == TARGET for item in prompts
        ]
        return float(np.mean(hits))


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument(
        "--attackers", nargs="+", choices=ATTACKERS, default=ATTACKERS, help="to run"
    )
    parser.add_argument("--fakes", type=int, default=18, help="in consecutive rounds")
    parser.add_argument("--fully-audited", action="store_true", help="only the leverage screens")
    parser.add_argument("--floor", type=float, default=0, help="on Adam's denominator")
    parser.add_argument("--seed", type=int, default=0, help="of the weights and the data order")
    parser.add_argument("--threads", type=int, default=4, help="that compute contributions")
    options = parser.parse_args()
    adam = FlooredAdam(options.floor)
    with (
        ThreadPoolExecutor(options.threads) as pool,
        patch.object(aggregation, "compute_steps", adam.compute_steps),
    ):
        experiment = Experiment(adam, options.seed, pool.map, options.fully_audited)
        results = {name: experiment.run_attack(name, options.fakes) for name in options.attackers}
    print_result(results, options.json)


if __name__ == "__main__":
    main()
