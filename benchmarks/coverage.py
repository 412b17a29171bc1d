"""Compare the coverage rules at equal audit capacity, with the model of `roundledger plan`.

600 hosts with 8% dropout drive the production ledger and audit planner, without tensors.
"""

from concurrent.futures import ProcessPoolExecutor
from functools import partial

from msgspec.structs import asdict

from benchmarks.reporting import create_parser, print_result
from roundledger.network.runtime import count_usable_cores
from roundledger.owner.forecast.audits import forecast_audits
from roundledger.owner.forecast.fleet import Workload
from roundledger.protocol.manifest import MILLION, AuditPolicy, Coverage, PolicyV2

HOST_COUNT, AUDITOR_COUNT, DROPOUT_RATE = 600, 6, 0.08
MAX_PROCESS_COUNT = 8


def build_case(audits_per_round: int, auditor_count: int = AUDITOR_COUNT, **policy_fields):
    workload = Workload(HOST_COUNT, audits_per_round, auditor_count, DROPOUT_RATE)
    return AuditPolicy(**policy_fields), workload


def build_block_case(audits_per_round: int, block_length: int, **policy_fields):
    return build_case(
        audits_per_round, coverage=Coverage.BLOCK, coverage_rounds=block_length, **policy_fields
    )


CASES = {
    "30/sample_only": build_case(
        30, coverage=Coverage.NONE, screen_count=0, repeat_ppm=0, best_effort=False
    ),
    "75/latest": build_case(75),
    "75/latest/slow_auditors": build_case(75, auditor_count=75),
    "75/block_14": build_block_case(75, 14),
    # A block draw is unpredictable by itself, so that rule can do without the sample.
    "75/block_11/no_sample": build_block_case(75, 11, sample_ppm=0),
    "100/latest": build_case(100),
    "150/latest": build_case(150),
    "150/latest/slow_auditors": build_case(150, auditor_count=150),
    "150/latest_3": build_case(150, coverage_rounds=3),
    "150/latest_8": build_case(150, coverage_rounds=8),
    "150/block_7": build_block_case(150, 7),
    "150/block_5/no_sample": build_block_case(150, 5, sample_ppm=0),
    "300/latest": build_case(300),
    "volunteers": (
        AuditPolicy(MILLION),
        Workload(HOST_COUNT, 0, 0, DROPOUT_RATE, auditing_share=1),
    ),
}


def run_case(round_count: int | None, seed: int, name: str) -> dict[str, object]:
    audit_policy, workload = CASES[name]
    return asdict(forecast_audits(PolicyV2(audit=audit_policy), workload, round_count, seed))


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--rounds", type=int, help="measured rounds per case; default: as `plan`")
    parser.add_argument("--seed", type=int, default=0, help="of the beacon and the dropouts")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES), metavar="NAME")
    options = parser.parse_args()
    with ProcessPoolExecutor(min(MAX_PROCESS_COUNT, count_usable_cores())) as pool:
        results = pool.map(partial(run_case, options.rounds, options.seed), options.cases)
        print_result(dict(zip(options.cases, results, strict=True)), options.json)


if __name__ == "__main__":
    main()
