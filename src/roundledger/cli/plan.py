"""`plan`."""

from __future__ import annotations

import math
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from roundledger.cli.options import JsonOption
from roundledger.cli.output import print_report
from roundledger.cli.sizing_options import AdmittedShareOption, MachineReportsOption
from roundledger.protocol.errors import ConfigurationError

if TYPE_CHECKING:
    from roundledger.owner.forecast.audits import AuditForecast
    from roundledger.owner.forecast.capacity import CapacityForecast, MonthlyCost
    from roundledger.owner.forecast.disks import DiskForecast
    from roundledger.owner.forecast.pace import PaceLimit
    from roundledger.owner.forecast.resources import ResourceForecast
    from roundledger.owner.setup.settings import RunSettings
    from roundledger.owner.setup.work_sizing import WorkSize
    from roundledger.protocol.recipe import Recipe

MIN_DEFAULT_AUDITORS = 3
DEFAULT_HOSTS_PER_AUDITOR = 100
MAX_CLASS_COUNT = 20
COST_MONTHS = (1, 12)
TOKENS_PER_PARAMETER = 20


def plan_run(
    source: Annotated[
        Path | None, typer.Argument(help="A run file or its directory. Default: default settings.")
    ] = None,
    hosts: Annotated[int, typer.Option(help="The number of enrolled hosts.")] = 600,
    compute_seconds: Annotated[
        list[float] | None,
        typer.Option(
            help="The time that a host takes for local_steps. Repeat it for equally large "
            "classes of hosts. Default: five classes, from 19% to 68% of a round."
        ),
    ] = None,
    auditing_share: Annotated[
        float | None,
        typer.Option(
            help="The share of hosts that audit. Default: 1, or 0 with --audits-per-round."
        ),
    ] = None,
    audits_per_round: Annotated[
        float, typer.Option(help="What all dedicated auditors can re-execute in one round.")
    ] = 0,
    auditors: Annotated[
        int | None,
        typer.Option(
            help="The dedicated auditors that share it. Default: hosts / 100, at least 3."
        ),
    ] = None,
    audit_rate: Annotated[
        float | None, typer.Option(help="Try this rate instead of the run's.")
    ] = None,
    dropout: Annotated[float, typer.Option(help="The chance that a host misses a round.")] = 0.08,
    downlink_mbit: Annotated[float, typer.Option(help="A host's downlink, in Mbit/s.")] = 100,
    uplink_mbit: Annotated[float, typer.Option(help="A host's uplink, in Mbit/s.")] = 20,
    server_mbit: Annotated[
        float, typer.Option(help="What all servers can send, and receive, together, in Mbit/s.")
    ] = 10_000,
    aggregator_mbit: Annotated[
        float, typer.Option(help="What one aggregator can verify and store, in Mbit/s.")
    ] = 1200,
    server_cores: Annotated[float, typer.Option(help="The cores of one server.")] = 8,
    server_gb: Annotated[float, typer.Option(help="The memory of one server, in GB.")] = 32,
    server_price: Annotated[float, typer.Option(help="Of one server, per month.")] = 0,
    disk_price: Annotated[float, typer.Option(help="Of 1 TB of its disk, per month.")] = 0,
    egress_price: Annotated[float, typer.Option(help="Of 1 TB that leaves the servers.")] = 0,
    archive_price: Annotated[float, typer.Option(help="Of 1 TB in a bucket, per month.")] = 0,
    mirror_price: Annotated[float, typer.Option(help="Of 1 TB that a mirror sends.")] = 0,
    machine_reports: MachineReportsOption = None,
    admitted_share: AdmittedShareOption = None,
    as_json: JsonOption = False,
) -> None:
    """Forecast the pace, what an audit capacity buys, the servers, the traffic and the cost."""
    from msgspec.structs import asdict, replace

    from roundledger.ledger.audits.explanations import describe_assurance
    from roundledger.owner.forecast import capacity
    from roundledger.owner.forecast.audits import forecast_audits
    from roundledger.owner.forecast.deltas import recommend_delta
    from roundledger.owner.forecast.disks import forecast_disks
    from roundledger.owner.forecast.fleet import MIXED_DUTIES, Workload
    from roundledger.owner.forecast.pace import Links, compute_max_duty, list_pace_limits
    from roundledger.owner.forecast.resources import forecast_resources
    from roundledger.owner.setup.work_sizing import (
        WorkSizer,
        apply_size,
        describe_size,
        read_reports,
    )
    from roundledger.protocol.amendments import LOCAL_STEPS

    links = Links(downlink_mbit, uplink_mbit, server_mbit, aggregator_mbit)
    size = capacity.ServerSize(server_cores, server_gb)
    prices = capacity.Prices(server_price, disk_price, egress_price, archive_price, mirror_price)
    settings, recipe = _read_run(source)
    if audit_rate is not None:
        if not 0 <= audit_rate <= 1:
            raise ConfigurationError(f"--audit-rate={audit_rate} is not in 0..1")
        settings = replace(settings, audits=replace(settings.audits, audit_rate=audit_rate))
    # An order can change this one setting of a signed recipe.
    local_steps, work_sizes = settings.training.program_settings.get(LOCAL_STEPS), []
    if (machine_reports and compute_seconds) or (
        admitted_share is not None and not machine_reports
    ):
        raise ConfigurationError(
            "--machine-report excludes --compute-seconds, and --admitted-share needs it"
        )
    if machine_reports:
        sizer = WorkSizer(settings, read_reports(machine_reports), downlink_mbit, uplink_mbit)
        work_sizes = list(
            dict.fromkeys([sizer.choose_size(admitted_share), *sizer.compare_sizes()])
        )
        local_steps, compute_seconds = work_sizes[0].local_steps, _list_classes(work_sizes[0])
        settings = apply_size(settings, work_sizes[0])
    if local_steps:
        values = recipe.program.settings | {LOCAL_STEPS: local_steps}
        recipe = replace(recipe, program=replace(recipe.program, settings=values))
    step_factor = settings.training.build_step_factor(recipe) or 1
    if auditors is None:
        auditors = max(MIN_DEFAULT_AUDITORS, hosts // DEFAULT_HOSTS_PER_AUDITOR) * bool(
            audits_per_round
        )
    if auditing_share is None:
        auditing_share = 0 if audits_per_round else 1
    duties = tuple(seconds / settings.rounds.round_seconds for seconds in compute_seconds or ())
    hosts, duties, slow_count = _omit_slow_hosts(hosts, duties)
    workload = Workload(
        *(hosts, audits_per_round, auditors, dropout, duties or MIXED_DUTIES, auditing_share),
        upper_step_factor=step_factor,
        max_upper_duty=compute_max_duty(settings, recipe, links),
    )
    if not (settings.cluster.machines or settings.cluster.aggregator_count):
        settings = capacity.assume_machines(settings, recipe, workload, links, size)
    audits = forecast_audits(settings.build_policy(), workload)
    resources = forecast_resources(settings, workload, recipe, audits.work_factor)
    disks = forecast_disks(settings, hosts, recipe)
    servers = capacity.forecast_capacity(settings, recipe, workload, links, size)
    server_count = max(servers.server_count, len(settings.cluster.machines))
    costs = [
        capacity.forecast_cost(settings, prices, server_count, resources, disks, month)
        for month in (COST_MONTHS if any(vars(prices).values()) else ())
    ]
    limits = list_pace_limits(settings, workload, links, resources, audits)
    limits += capacity.list_server_limits(settings, servers, size)
    if limits := sorted(limits, key=lambda limit: limit.pace):
        audits = replace(audits, pace=limits[0].pace, pace_limit=limits[0].reason)
    work = audits.pace * audits.work_factor * workload.contribution_count
    useful_share = work / workload.estimate_capacity()
    ledger_bytes = round(audits.ledger_bytes_per_round * resources.rounds_per_day)
    delta, delta_lines = None, []
    if recipe.delta_codec.name.is_sparse:
        delta = recommend_delta(
            resources.parameter_count,
            settings.rounds.round_seconds,
            1 if resources.mirror_bytes_per_day else workload.participant_count,
            links,
        )
        delta_lines.append(
            f"With balanced updates, the recommended delta_codec has entries_per_chunk = "
            f"{delta.entries_per_chunk} and takes {delta.download_seconds:,.1f} s to download."
        )
    print_report(
        {
            **vars(workload),
            **asdict(audits),
            **asdict(resources),
            **asdict(disks),
            **asdict(servers),
            "monthly_costs": costs,
            "slow_host_count": slow_count,
            "useful_share": useful_share,
            "work_size": work_sizes[0] if work_sizes else None,
            "work_sizes": work_sizes,
            "ledger_bytes_per_day": ledger_bytes,
            "pace_limits": limits,
            "recommended_delta": delta,
        },
        describe_assurance(settings.audits.build_policy()),
        *("Or: " * bool(index) + describe_size(item) for index, item in enumerate(work_sizes)),
        f"{hosts:,} hosts with {dropout:.0%} dropout, of which {auditing_share:.0%} audit, and "
        f"{auditors:,} dedicated auditors with {audits_per_round:,g} audits per round:",
        *([f"  {slow_count:,} further hosts are too slow for a round."] if slow_count else []),
        *_describe_pace(audits.pace, limits),
        *_format_rows({"useful share": f"{useful_share:.0%} of their compute becomes training"}),
        *_format_rows(_describe_levels(step_factor, audits.work_factor)),
        *_format_rows(_describe_audits(audits, settings.rounds.round_seconds)),
        f"Per day at full pace ({resources.rounds_per_day:,g} rounds), with "
        f"{resources.parameter_count:,} parameters:",
        *_format_rows(_describe_resources(resources, ledger_bytes)),
        "Disk space of the aggregators, besides that growth:",
        *_format_rows(_describe_disks(disks)),
        f"Servers with {server_cores:g} cores and {server_gb:g} GB, besides a referee's device:",
        *_format_rows(_describe_servers(servers, disks) | _describe_costs(costs)),
        *delta_lines,
        "The pace assumes that the disks and the archive keep up, and that no node fails.",
        as_json=as_json,
    )


def _read_run(source: Path | None) -> tuple[RunSettings, Recipe]:
    """A signed run has its own recipe and layout, and any other those that `init` would choose."""
    from msgspec.structs import replace

    from roundledger.owner.directory import RunDirectory
    from roundledger.owner.models import prepare_model
    from roundledger.owner.setup.fixed_settings import check_fixed_settings
    from roundledger.owner.setup.placement import choose_aggregator_count
    from roundledger.owner.setup.settings import RunSettings
    from roundledger.storage.settings_files import read_settings

    if source is None:
        return RunSettings(), RunSettings().training.build_recipe()
    path = RunDirectory(source).run_file_path if source.is_dir() else source
    settings = read_settings(path, RunSettings)
    if manifest := check_fixed_settings(path, settings):
        cluster = replace(
            settings.cluster,
            aggregator_count=manifest.aggregator_count,
            copy_count=len(manifest.stripe_groups[0]),
        )
        return replace(settings, cluster=cluster), manifest.recipe
    model = prepare_model(path.parent, settings)
    recipe = model.draft if model else settings.training.build_recipe()
    return replace(settings, cluster=choose_aggregator_count(settings.cluster, recipe)), recipe


def _list_classes(size: WorkSize) -> list[float]:
    """Return the median compute time of equally large classes of the reported machines."""
    seconds = [*size.compute_seconds, *[math.inf] * len(size.excluded_names)]
    count = min(len(seconds), MAX_CLASS_COUNT)
    return [seconds[(2 * index + 1) * len(seconds) // (2 * count)] for index in range(count)]


def _omit_slow_hosts(
    host_count: int, duties: tuple[float, ...]
) -> tuple[int, tuple[float, ...], int]:
    """Return the hosts and the classes that finish within a round, and the other hosts."""
    from roundledger.owner.forecast.fleet import MAX_DUTY

    if not (fast_duties := tuple(duty for duty in duties if not duty > MAX_DUTY)):
        return host_count, duties, 0
    slow_count = max(0, host_count) * (len(duties) - len(fast_duties)) // len(duties)
    return host_count - slow_count, fast_duties, slow_count


def _format_rows(rows: dict[str, str]) -> list[str]:
    return [f"  {label:<19} {text}" for label, text in rows.items()]


def _describe_pace(pace: float, limits: list[PaceLimit]) -> list[str]:
    hint = f", because {limits[0].reason}" if limits else ""
    rows = [{"pace": f"{pace:.0%} of the scheduled round rate{hint}"}]
    rows += ({"also at most": f"{item.pace:.0%}, because {item.reason}"} for item in limits[1:])
    return [line for row in rows for line in _format_rows(row)]


def _describe_levels(step_factor: int, work_factor: float) -> dict[str, str]:
    if step_factor == 1:
        return {}
    upper_share = (work_factor - 1) / (step_factor - 1)
    text = f"{upper_share:.0%} of the contributions have {step_factor} times the steps"
    return {"upper level": text + "; too few auditors are fast enough" * (not upper_share)}


def _describe_audits(forecast: AuditForecast, round_seconds: float) -> dict[str, str]:
    lag_rounds, timed_count = forecast.finality_lag_rounds, forecast.timed_fakes_finalized
    return {
        "finality lag": f"{lag_rounds:.1f} round lengths ({lag_rounds * round_seconds:,.0f} s)",
        "rollback depth": f"{forecast.rollback_depth_rounds:.1f} rounds per conviction",
        "repeats": f"{forecast.repeat_rate:.0%} of the passes get a second auditor",
        "one-time fake": f"if inconspicuous, escapes {forecast.escape_rate:.0%} of the time, or "
        f"{forecast.timed_escape_rate:.0%} if well timed",
        "timed cheater": "is not caught"
        if timed_count is None
        else f"finalizes {timed_count:.1f} fakes before it is caught",
        "persistent cheater": f"finalizes {forecast.persistent_fakes_finalized:.1f} fakes",
    }


def _describe_resources(forecast: ResourceForecast, ledger_bytes: int) -> dict[str, str]:
    from rich.filesize import decimal as format_bytes

    rows = {}
    if tokens := forecast.tokens_per_day:
        days = TOKENS_PER_PARAMETER * forecast.parameter_count / tokens
        rows["tokens"] = (
            f"{tokens:,}, so {TOKENS_PER_PARAMETER} per parameter take {days:,.1f} days"
        )
    if forecast.mirror_bytes_per_day:
        rows["the mirror"] = f"{format_bytes(forecast.mirror_bytes_per_day)} out"
    return rows | {
        "each round": f"an update of {format_bytes(forecast.update_bytes)} per host, and "
        f"a delta of {format_bytes(forecast.delta_bytes)}",
        "each host": f"{format_bytes(forecast.host_upload_bytes_per_day)} up, "
        f"{format_bytes(forecast.host_download_bytes_per_day)} down, and "
        f"{format_bytes(forecast.weights_bytes)} once to join",
        "all servers": f"{format_bytes(forecast.ingress_bytes_per_day)} in, "
        f"{format_bytes(forecast.egress_bytes_per_day)} out, "
        f"{format_bytes(forecast.replication_bytes_per_day)} between aggregators",
        "storage": f"{format_bytes(forecast.storage_bytes_per_day)} on all aggregators, "
        f"at most {format_bytes(forecast.aggregator_storage_bytes_per_day)} on one",
        "or with an archive": f"{format_bytes(forecast.archive_bytes_per_day)} there, "
        f"{format_bytes(forecast.archived_storage_bytes_per_day)} on all aggregators",
        "ledger": f"{format_bytes(ledger_bytes)} on each replica",
    }


def _describe_disks(forecast: DiskForecast) -> dict[str, str]:
    from rich.filesize import decimal as format_bytes

    rows = {
        "fullest machine": f"{format_bytes(forecast.history_bound_disk_bytes)} for the history "
        "bound; less can delay rounds, and none opens below "
        f"{format_bytes(forecast.min_disk_bytes)}",
        "never deleted": f"{format_bytes(forecast.permanent_bytes_per_day)} per day, on all "
        "aggregators: deltas, weights, and an archive's parities or the sums that retention keeps",
    }
    if backup_bytes := forecast.backup_bytes_per_day:
        rows["with an archive"] = (
            f"{format_bytes(backup_bytes)} of backups per day, on all aggregators; "
            "a short disk deletes the oldest, given a backup_archive or is_archive_replicated"
        )
    if retained_bytes := forecast.retained_update_bytes:
        rows["with retention"] = (
            f"each copy of the fully re-executed updates stops at {format_bytes(retained_bytes)}"
        )
    if rollback_bytes := forecast.bytes_per_rollback:
        rows["each rollback"] = (
            f"adds up to {format_bytes(rollback_bytes)} to the backups or to what retention keeps, "
            "on all aggregators"
        )
    return rows


def _describe_servers(forecast: CapacityForecast, disks: DiskForecast) -> dict[str, str]:
    from rich.filesize import decimal as format_bytes

    return {
        "needed": f"{forecast.server_count}, with together {forecast.core_count:,} cores, "
        f"{format_bytes(forecast.memory_bytes)} of memory in use and "
        f"{format_bytes(disks.total_disk_bytes)} of disk",
        "each aggregator": f"up to {format_bytes(forecast.aggregator_peak_bytes)} of memory, in a "
        "repair or a rollback",
        "each round": f"{forecast.core_seconds_per_round:,.0f} core-seconds",
        "peak bandwidth": f"{forecast.peak_ingress_mbit:,.0f} Mbit/s in and "
        f"{forecast.peak_egress_mbit:,.0f} Mbit/s out, on all servers",
        "each host's month": f"{format_bytes(forecast.host_bytes_per_month)}, up and down together",
    }


def _describe_costs(costs: list[MonthlyCost]) -> dict[str, str]:
    return {
        f"cost of month {item.month}": f"{item.total:,.0f}: servers {item.servers:,.0f}, disks "
        f"{item.disks:,.0f}, egress {item.egress:,.0f}, archive {item.archive:,.0f}, "
        f"mirror {item.mirror:,.0f}"
        for item in costs
    }
