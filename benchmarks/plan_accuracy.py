"""Compare the forecast of `roundledger plan` with a run of synthetic updates on real processes."""

import argparse
import asyncio
from pathlib import Path

from msgspec.structs import asdict

from benchmarks.audited_run import BEACON_LENGTH, start_audited_run
from benchmarks.reporting import create_parser, print_result
from roundledger.harness.behaviors import SkipRounds
from roundledger.harness.fleet import choose_process_count
from roundledger.owner.forecast.audits import WARM_UP_FACTOR, forecast_audits
from roundledger.owner.forecast.fleet import Workload
from roundledger.owner.forecast.resources import forecast_resources
from roundledger.owner.setup.settings import (
    AuditSettings,
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.protocol.manifest import Rederivation
from tests.support.observation import measure_steady_state

DROPOUT_RATE = 0.08
MAX_PROCESS_COUNT = 5
PARAMETER_COUNT = 10_000


def measure_directory_bytes(path: Path) -> int:
    return sum(item.stat().st_size for item in path.rglob("*") if item.is_file())


async def compare_forecast(options: argparse.Namespace) -> dict[str, object]:
    settings = RunSettings(
        training=TrainingSettings(
            "synthetic", program_settings={"parameter_count": PARAMETER_COUNT}
        ),
        rounds=RoundSettings(
            options.round_seconds, start_host_count=options.hosts, rederivation=Rederivation.FULL
        ),
        audits=AuditSettings(audit_rate=0.05),
        cluster=ClusterSettings(beacon_length=BEACON_LENGTH),
    )
    warm_up_count = WARM_UP_FACTOR * settings.rounds.history_bound
    async with start_audited_run(
        settings,
        min(MAX_PROCESS_COUNT, choose_process_count(options.hosts)),
        get_behaviors=lambda _: (SkipRounds(DROPOUT_RATE),),
        audits_per_round=options.audits_per_round,
    ) as (local_run, _, _):
        measured = await measure_steady_state(local_run.observer, warm_up_count, options.rounds)
        state, nodes = local_run.observer.state, local_run.cluster.nodes
        await local_run.cluster.stop_nodes(*nodes)
        for name, node_name in (("ledger", "replica-0"), ("aggregator", "aggregator-0")):
            total_bytes = measure_directory_bytes(nodes[node_name].data_directory)
            measured[f"{name}_bytes_per_round"] = total_bytes // state.head_round

    workload = Workload(
        options.hosts, options.audits_per_round, len(state.active_auditors), DROPOUT_RATE
    )
    resources = forecast_resources(settings, workload)
    forecast = asdict(forecast_audits(state.policy, workload)) | {
        "aggregator_bytes_per_round": round(
            resources.aggregator_storage_bytes_per_day / resources.rounds_per_day
        )
    }
    return {name: {"forecast": forecast[name], "measured": measured[name]} for name in measured}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--hosts", type=int, default=600, help="enrolled hosts")
    parser.add_argument("--audits-per-round", type=float, default=150, help="of all auditors")
    parser.add_argument("--rounds", type=int, default=32, help="measured, after a warm-up")
    parser.add_argument("--round-seconds", type=float, default=2, help="the length of a round")
    options = parser.parse_args()
    print_result(asyncio.run(compare_forecast(options)), options.json)


if __name__ == "__main__":
    main()
