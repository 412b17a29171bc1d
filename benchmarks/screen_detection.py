"""The share of conspicuous fake updates that the screens select, on the real decoder.

Training is honest. In every round and for each kind of fake, the screens run on a copy of the
round in which `--fakes` random hosts have submitted that kind instead.
"""

from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from benchmarks.codec_quality import PAIRINGS, create_run
from benchmarks.reporting import create_parser, print_result
from roundledger.network.runtime import count_usable_cores
from roundledger.protocol.recipe import Recipe
from roundledger.training.aggregation import StripeSum
from roundledger.training.codecs import create_codec
from roundledger.training.screens import StatisticsCollector, StripeStatistics, select_outliers
from roundledger.training.sequential import SequentialRun

OUTLIER_COUNT = 10
FAKE_KINDS = ("zero", "random", "sign_flipped", "doubled", "copied", "resubmitted")


def compute_statistics(run: SequentialRun, payloads: Sequence[bytes]) -> list[StripeStatistics]:
    recipe = run.program.recipe
    stripe_sum = StripeSum(recipe, 0)
    stripe_sum.add_payloads(payloads)
    collector = StatisticsCollector(recipe, 0, stripe_sum, run.states[0], b"%d" % recipe.seed)
    collector.add_payloads(range(len(payloads)), payloads)
    return [collector.build_statistics()]


def forge_payload(
    kind: str,
    host_index: int,
    recipe: Recipe,
    payloads: Sequence[bytes],
    previous_payloads: Sequence[bytes],
    victim_index: int,
    generator: np.random.Generator,
) -> bytes:
    if kind == "mixed":
        kind = generator.choice(FAKE_KINDS)
    if kind == "copied":
        return payloads[victim_index]
    if kind == "resubmitted":
        return previous_payloads[host_index]
    codec = create_codec(recipe.update_codec)
    values = codec.decode(payloads[host_index], recipe.parameter_count)
    if kind in ("random", "noisy_copy"):
        noise = generator.normal(0, np.sqrt(np.mean(values**2.0)), len(values))
        if kind == "noisy_copy":
            values = codec.decode(payloads[victim_index], len(values)) + noise / 2
        else:
            # A lossy codec drops part of the norm, so the norm is matched after decoding.
            decoded = codec.decode(codec.encode(noise.astype(np.int32), None), len(values))
            values = noise * np.linalg.norm(values) / np.linalg.norm(decoded)
    else:
        values = values * {"zero": 0, "sign_flipped": -1, "doubled": 2, "halved": 0.5}[kind]
    return codec.encode(values.astype(np.int32), recipe.norm_cap)


def iterate_trials(
    run: SequentialRun, pool: ThreadPoolExecutor, host_count: int, round_count: int, fake_count: int
) -> Iterator[tuple[str, list[int], list[StripeStatistics], list[StripeStatistics]]]:
    """Yield each trial's kind, cheating hosts, statistics and previous round's statistics."""
    recipe = run.program.recipe
    generator = np.random.default_rng(recipe.seed)
    payloads: list[bytes] = []
    for _ in range(round_count):
        previous_payloads = payloads
        executions = list(pool.map(run.execute_slot, range(host_count)))
        payloads = [execution.stripe_payloads[0] for execution in executions]
        run.apply_executions(executions)
        if not previous_payloads:
            continue
        previous_statistics = compute_statistics(run, previous_payloads)
        yield "honest", [], compute_statistics(run, payloads), previous_statistics
        for kind in (*FAKE_KINDS, "mixed", "noisy_copy", "halved"):
            cheaters, victims = generator.choice(host_count, (2, fake_count), replace=False)
            forged = list(payloads)
            for host_index, victim_index in zip(cheaters, victims, strict=True):
                forged[host_index] = forge_payload(
                    kind, host_index, recipe, payloads, previous_payloads, victim_index, generator
                )
            # The norm cap can turn a doubled update back into the honest one.
            fakes = [index for index in cheaters.tolist() if forged[index] != payloads[index]]
            yield kind, fakes, compute_statistics(run, forged), previous_statistics


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--hosts", type=int, default=600, help="contributions per round")
    parser.add_argument("--rounds", type=int, default=100, help="rounds of training")
    parser.add_argument("--fakes", type=int, default=10, help="fake updates per round")
    parser.add_argument("--pairing", choices=PAIRINGS, default="int8/int8", help="codecs")
    parser.add_argument("--seed", type=int, default=0, help="seed of the recipe and the fakes")
    options = parser.parse_args()

    run = create_run(PAIRINGS[options.pairing], options.seed, options.hosts)
    fake_counts, detected_counts = Counter[str](), Counter[str]()
    honest_selection_sizes = []
    with ThreadPoolExecutor(count_usable_cores()) as pool:
        trials = iterate_trials(run, pool, options.hosts, options.rounds, options.fakes)
        for kind, cheaters, statistics, previous_statistics in trials:
            selected = select_outliers(statistics, previous_statistics, OUTLIER_COUNT)
            if kind != "honest":
                fake_counts[kind] += len(cheaters)
                detected_counts[kind] += len(set(cheaters) & set(selected))
            else:
                honest_selection_sizes.append(len(selected))
    result = {
        "detection_rates": {
            kind: detected_counts[kind] / count for kind, count in fake_counts.items() if count
        },
        "fakes_per_kind": dict(fake_counts),
        "hosts_selected_per_honest_round": float(np.mean(honest_selection_sizes)),
        "pairing": options.pairing,
        "host_count": options.hosts,
    }
    print_result(result, options.json)


if __name__ == "__main__":
    main()
