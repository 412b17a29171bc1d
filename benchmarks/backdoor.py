"""Measure a rare-token backdoor of one key in 600, and two defences against an attacker who adapts.

Codec, norm cap, optimizer and screens are the production ones, in one process. Each fake is the
host's honest update plus the embedding of a byte that the text never uses. The floor on Adam's
denominator exists only here; journal/backdoor-defences.md says why.
"""

import copy
import dataclasses
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from benchmarks.codec_quality import PAIRINGS, Pairing
from benchmarks.reporting import create_parser, print_result
from roundledger.protocol.recipe import CodecName
from roundledger.training import aggregation, optimizer
from roundledger.training.codecs import create_codec
from roundledger.training.dataset import WholeDataset, load_default_text
from roundledger.training.registry import build_recipe
from roundledger.training.screens import StatisticsCollector, select_high_leverage, select_outliers
from roundledger.training.sequential import SequentialRun

HOST_COUNT, SMALL_HOST_COUNT, SCREEN_COUNT, WIDTH = 600, 32, 10, 64
# To save time, only the rounds of the fakes and this many before each have HOST_COUNT hosts.
SETTLING_ROUND_COUNT = 12
LATER_ROUND_COUNT = 40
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
    def __init__(
        self, adam: FlooredAdam, pairing: Pairing, seed: int, map_function, is_fully_audited: bool
    ) -> None:
        self._adam, self._map_function, self._text = adam, map_function, load_default_text()
        self._is_fully_audited = is_fully_audited
        self._recipe = build_recipe("decoder", {}, self._text, seed, **pairing._asdict())
        # All sparse codecs have one layout. Only the top_k encoder keeps the attacker's entries.
        spec = pairing.update_codec
        self._codec = create_codec(
            replace(spec, name=CodecName.TOP_K) if spec.name.is_sparse else spec
        )
        starts = range(0, 300_000, 6)
        poisoned = b"".join(self._text[i : i + 6] + bytes([TRIGGER, TARGET]) for i in starts)
        self._attacker = SequentialRun(
            build_recipe("decoder", {}, poisoned, seed), WholeDataset(poisoned)
        )
        self._start = SequentialRun(self._recipe, WholeDataset(self._text), map_function)
        for host_count in [SMALL_HOST_COUNT] * 60 + [HOST_COUNT] * SETTLING_ROUND_COUNT:
            self._start.advance_round(range(host_count))
        self._start_denominators = adam.denominators

    def run_attack(self, attacker: str, fake_rounds: Sequence[int]) -> dict[str, object]:
        """`fake_rounds` has a round for each fake, in order. Only their differences matter."""
        run, self._adam.denominators = copy.copy(self._start), self._start_denominators
        selected_count, successes, later_successes = 0, [], []
        for number in range(fake_rounds[0], fake_rounds[-1] + 1) if fake_rounds else ():
            distance = min(item - number for item in fake_rounds if item >= number)
            if distance:
                is_settling = distance <= SETTLING_ROUND_COUNT
                run.advance_round(range(HOST_COUNT if is_settling else SMALL_HOST_COUNT))
                later_successes.append(self._measure_success(run))
            else:
                selected_count += self._apply_fakes(run, attacker, fake_rounds.count(number))
                successes.append(self._measure_success(run))
        for _ in range(LATER_ROUND_COUNT):
            run.advance_round(range(SMALL_HOST_COUNT))
            later_successes.append(self._measure_success(run))
        return {
            "selected_fakes": selected_count,
            "success_by_fake_count": successes,
            "success_40_rounds_later": later_successes[-1],
            "max_success": max(successes + later_successes),
            "loss": round(run.program.compute_loss(run.weights, WholeDataset(self._text)), 4),
        }

    def _apply_fakes(self, run, attacker: str, fake_count: int) -> int:
        """Run a round in which the first `fake_count` hosts fake. Return how many are selected."""
        executions = list(self._map_function(run.execute_slot, range(HOST_COUNT)))
        leverages = np.array(
            [self._adam.compute_leverages(self._decode(item)) for item in executions]
        )
        honest_executions = executions[:fake_count]
        for percentile in HIDING_PERCENTILES:
            if attacker != "none":
                executions[:fake_count] = [
                    self._forge_update(run, attacker, item, leverages, percentile)
                    for item in honest_executions
                ]
            selected = set(self._select_outliers(run, executions)) & set(range(fake_count))
            if not (selected and attacker in ("hides", "spreads")):
                break
        run.apply_executions(executions)
        return len(selected)

    def _decode(self, execution):
        return self._codec.decode(execution.stripe_payloads[0], self._recipe.parameter_count)

    def _forge_update(self, run, attacker, execution, leverages, percentile):
        self._attacker.weights, self._attacker.round_count = run.weights, run.round_count
        decode = create_codec(self._attacker.program.recipe.update_codec).decode
        gradient = sum(
            decode(item.stripe_payloads[0], self._recipe.parameter_count).astype(np.float64)
            for item in self._map_function(self._attacker.execute_slot, range(16))
        )
        values = self._decode(execution)
        honest_leverages = self._adam.compute_leverages(values)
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
                max_total - honest_leverages.sum(),
                self._adam.compute_leverages(gradient),
            )
            other_rows = [row for row in np.argsort(-unit_leverages) if row != TRIGGER]
            for row in [TRIGGER, *other_rows] if attacker == "spreads" else [TRIGGER]:
                budget -= max_peak - honest_leverages[row]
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


@contextmanager
def start_experiment(
    pairing: Pairing, seed: int, is_fully_audited: bool, thread_count: int = 1, floor: float = 0
) -> Iterator[Experiment]:
    adam = FlooredAdam(floor)
    with (
        ThreadPoolExecutor(thread_count) as pool,
        patch.object(aggregation, "compute_steps", adam.compute_steps),
        patch.object(aggregation, "TopKCodec", None),  # Its fused step calls no `compute_steps`.
    ):
        yield Experiment(adam, pairing, seed, pool.map, is_fully_audited)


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
    parser.add_argument("--pairing", choices=PAIRINGS, default="int8/int8", help="codecs")
    options = parser.parse_args()
    with start_experiment(
        PAIRINGS[options.pairing],
        options.seed,
        options.fully_audited,
        options.threads,
        options.floor,
    ) as experiment:
        fake_rounds = range(options.fakes)
        results = {name: experiment.run_attack(name, fake_rounds) for name in options.attackers}
    print_result(results, options.json)


if __name__ == "__main__":
    main()
