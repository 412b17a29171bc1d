"""`roundledger loadtest`."""

from __future__ import annotations

import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from roundledger.cli.options import JsonOption, MachinesOption
from roundledger.cli.output import escape_text, print_report
from roundledger.protocol.errors import ConfigurationError

if TYPE_CHECKING:
    from roundledger.harness.loadtest.report import LoadReport


def run_loadtest(
    scenario_file: Annotated[Path, typer.Argument(help="The scenario, a TOML file.")],
    directory: Annotated[
        Path | None, typer.Option(help="For the run and its history. Default: a temporary one.")
    ] = None,
    replicas: Annotated[int | None, typer.Option(help="Overrides replica_count.")] = None,
    seed: Annotated[int | None, typer.Option(help="Overrides the scenario's seed.")] = None,
    lean_rate: Annotated[float | None, typer.Option(help="Overrides lean_rate.")] = None,
    machines: MachinesOption = None,
    create_only: Annotated[
        bool, typer.Option("--create-only", help="Create the run, to deploy its nodes yourself.")
    ] = False,
    attach: Annotated[
        bool, typer.Option("--attach", help="Load the running cluster of the run in --directory.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Run hosts, auditors, readers and faults against real processes, and check every reply."""
    import tempfile

    from roundledger.harness.loadtest.runner import create_scenario_run, run_scenario
    from roundledger.harness.loadtest.scenario import read_scenario
    from roundledger.owner.setup.creation import read_text_files
    from roundledger.protocol.encoding import convert_to_json

    if attach and (create_only or directory is None):
        raise ConfigurationError("--attach needs --directory and excludes --create-only")
    scenario = read_scenario(
        scenario_file,
        replica_count=replicas,
        seed=seed,
        machines=machines or None,
        lean_rate=lean_rate,
    )
    text_file = None if attach else scenario.run.training.text_file
    text = read_text_files(scenario_file.parent, text_file) if text_file else None
    directory = directory or Path(tempfile.mkdtemp(prefix="roundledger-loadtest-"))
    if create_only:
        create_scenario_run(scenario, directory, text)
        summary = f"Created the run in {directory}. Start its nodes, then pass --attach."
        print_report({"directory": str(directory)}, summary, as_json=as_json)
        return
    start_seconds = time.monotonic()

    def report_progress(message: str) -> None:
        elapsed_seconds = time.monotonic() - start_seconds
        print(f"{elapsed_seconds:7.1f} s  {escape_text(message)}", file=sys.stderr, flush=True)

    report = run_scenario(
        scenario, directory, text=text, is_cluster_running=attach, report_progress=report_progress
    )
    lines = [*_format_report(report), f"The run and its history are in {directory}."]
    print_report({**convert_to_json(report), "directory": str(directory)}, *lines, as_json=as_json)
    is_complete = report.final_rounds == scenario.run.rounds.last_round
    if report.violations or report.skipped_faults or not is_complete:
        raise typer.Exit(1)


def _format_report(report: LoadReport) -> Iterator[str]:
    yield (
        f"Goodput {report.goodput:.3f}: {sum(report.lost_due_slots.values())} of "
        f"{report.due_slots} due slots lost, round rate {report.round_rate:.3f}, "
        f"{report.final_rounds} final rounds."
    )
    yield (
        f"Fakes: {report.fakes_signed} signed, {report.fakes_finalized} finalized. "
        f"Re-executed: {report.reexecuted_share:.2%} of the final contributions. "
        f"Convicted: {report.convicted_participants or 'nobody'}."
    )
    if report.useful_share is not None:
        yield f"Useful share: {report.useful_share:.1%} of the online compute became training."
    if report.lost_rounds_per_conviction:
        yield f"Round lengths lost per conviction: {report.lost_rounds_per_conviction}."
    distributions = {
        "Round": report.round_seconds,
        "Finality lag": report.finality_lag_seconds,
        "Turnaround": report.turnaround_seconds,
        "Turnaround outside faults": report.turnaround_outside_faults_seconds,
        **{f"Read of {name}": value for name, value in report.read_seconds.items()},
    }
    for label, value in distributions.items():
        if value:
            yield f"{label}: p50 {value.p50:.3f} s, p99 {value.p99:.3f} s, max {value.max:.3f} s."
    for rollback in report.rollbacks:
        yield (
            f"Rollback of {rollback.round_count} rounds, {rollback.reopened_round_count} reopened: "
            f"{_format_seconds(rollback.seconds)}."
        )
    for fault in report.faults:
        delay = _format_seconds(fault.next_commit_seconds)
        yield f"Fault {fault.kind} of {', '.join(fault.targets)}: next commit {delay}."
    yield from (f"Skipped: faults[{index}] never started." for index in report.skipped_faults)
    yield f"Violations: {report.violations}."
    yield from report.violation_messages


def _format_seconds(seconds: float | None) -> str:
    return "not reached" if seconds is None else f"{seconds:.2f} s"
