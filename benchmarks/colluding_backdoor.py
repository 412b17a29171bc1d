"""Measure the backdoor that 30 colluding keys of 600 plant with the fakes that they finalize.

For each seed, the model of `benchmarks.collusion` decides in which rounds fakes become final. The
real decoder is then trained with the fakes of `benchmarks.backdoor` in exactly those rounds.
"""

from concurrent.futures import ProcessPoolExecutor
from functools import partial
from statistics import fmean

from benchmarks.backdoor import start_experiment
from benchmarks.codec_quality import PAIRINGS
from benchmarks.collusion import COLLUDER_DUTY, CollusionModel
from benchmarks.reporting import create_parser, print_progress, print_result
from roundledger.network.runtime import count_usable_cores
from roundledger.owner.setup.settings import AuditSettings

MAX_ROUND_COUNT = 400
# The share of the model's best-effort audits that run, and the attacker. The leverage screens
# select every fake of `capped` for a second audit, and none of `hides`.
CASES = ((1, "hides"), (0.5, "hides"), (0, "hides"), (1, "capped"), (0, "capped"))


def play_collusion(options, best_effort_share: float, attacker: str, seed: int) -> CollusionModel:
    audits = AuditSettings(best_effort=best_effort_share > 0)
    model = CollusionModel(audits, 1, seed, colluder_duty=options.colluder_duty)
    model.best_effort_share, model.has_high_leverage = best_effort_share, attacker == "capped"
    model.run_tick()
    model.play_attack(MAX_ROUND_COUNT)
    return model


def run_seed(options, seed: int) -> dict[str, dict[str, float]]:
    results, attacks = {}, {}
    with start_experiment(PAIRINGS[options.pairing], seed, is_fully_audited=True) as experiment:
        for share, attacker in CASES:
            model = play_collusion(options, share, attacker, seed)
            fake_rounds = tuple(number - model.fake_rounds[0] for number in model.fake_rounds)
            key = (attacker if fake_rounds else "none", fake_rounds)
            attack = attacks[key] = attacks.get(key) or experiment.run_attack(*key)
            results[f"{attacker}/{share}"] = {
                "fakes_submitted": model.counts["fakes_submitted"],
                "fakes_finalized": len(fake_rounds),
                "selected_fakes": attack["selected_fakes"],
                "success_40_rounds_later": attack["success_40_rounds_later"],
                "max_success": attack["max_success"],
            }
    print_progress(f"seed {seed}: {results}")
    return results


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--seeds", type=int, default=20, help="the number of attacks")
    parser.add_argument("--pairing", choices=PAIRINGS, default="int8/int8", help="codecs")
    parser.add_argument("--colluder-duty", type=float, default=COLLUDER_DUTY, help="per audit")
    parser.add_argument("--processes", type=int, default=count_usable_cores(), help="in parallel")
    options = parser.parse_args()
    with ProcessPoolExecutor(options.processes) as pool:
        results = list(pool.map(partial(run_seed, options), range(options.seeds)))
    report = {
        case: {name: fmean(item[case][name] for item in results) for name in measures}
        | {
            f"worst_{name}": max(item[case][name] for item in results)
            for name in ("fakes_finalized", "max_success")
        }
        for case, measures in results[0].items()
    }
    print_result(report, options.json)


if __name__ == "__main__":
    main()
