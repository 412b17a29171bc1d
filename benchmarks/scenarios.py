"""Runs the scenario files that define the load-test benchmarks."""

import argparse
import tempfile
from collections.abc import Sequence
from pathlib import Path

from benchmarks.reporting import create_parser, print_progress
from roundledger.harness.loadtest.report import LoadReport
from roundledger.harness.loadtest.runner import run_scenario
from roundledger.harness.loadtest.scenario import Scenario

SCENARIOS_PATH = Path(__file__).parent.parent / "scenarios"


def create_scenario_parser(description: str | None, file_name: str) -> argparse.ArgumentParser:
    parser = create_parser(description)
    parser.add_argument(
        "--scenario", type=Path, default=SCENARIOS_PATH / file_name, help="the workload"
    )
    return parser


def measure_scenario(scenario: Scenario, reader_cores: Sequence[int] = ()) -> LoadReport:
    """Run `scenario` in a temporary directory. Exit unless every round and fault took place."""
    with tempfile.TemporaryDirectory(prefix="roundledger-benchmark-") as directory:
        report = run_scenario(
            scenario, Path(directory), reader_cores=reader_cores, report_progress=print_progress
        )
    if report.skipped_faults or report.final_rounds != scenario.run.rounds.last_round:
        raise SystemExit(f"the scenario did not complete: {report}")
    return report
