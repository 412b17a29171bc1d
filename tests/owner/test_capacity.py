"""The servers, tokens and cost that `plan` states."""

import msgspec
import pytest

from roundledger.owner.forecast.capacity import DAYS_PER_MONTH, estimate_load
from roundledger.owner.forecast.fleet import Workload
from roundledger.owner.forecast.resources import forecast_resources
from roundledger.owner.setup.settings import (
    CodecSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.protocol.recipe import LARGE_MODEL_CODEC
from tests.owner.test_work_sizing import build_report
from tests.support.commands import run_failing, run_json

RUN_FILE = """
[training]
program = "synthetic"
program_settings = { parameter_count = 1200000000 }
stripe_count = 16
[rounds]
history_bound = 8
"""
ARCHIVE_TABLE = """
[nodes.aggregator]
is_archive_replicated = true
[nodes.aggregator.archive]
endpoint_url = "https://archive.invalid"
bucket = "updates"
"""


def plan_run(directory, tables, *options):
    (directory / "run.toml").write_text(RUN_FILE + tables)
    return run_json("plan", directory, *options)


def test_large_draft_is_planned_on_enough_servers_and_priced(tmp_path):
    prices = "--server-price=80", "--egress-price=2", "--archive-price=6"
    hardware = "--server-cores=2", "--server-gb=8", "--compute-seconds=20"
    report = plan_run(tmp_path, ARCHIVE_TABLE, *hardware, *prices)
    count, (first, last) = report["server_count"], report["monthly_costs"]
    assert report["pace"] > 0.98
    assert 2 * count >= report["core_count"] > report["core_seconds_per_round"] / 90
    assert 8e9 * count > report["memory_bytes"] > 3 * 12 * report["parameter_count"]
    assert report["total_disk_bytes"] > 3 * report["history_bound_disk_bytes"]
    daily_terabytes = (report["egress_bytes_per_day"] + report["archive_bytes_per_day"]) / 1e12
    assert first["egress"] == pytest.approx(2 * DAYS_PER_MONTH * daily_terabytes)
    assert first["total"] == pytest.approx(80 * count + first["egress"] + first["archive"])
    archived_terabytes = 11.5 * DAYS_PER_MONTH * report["archive_bytes_per_day"] / 1e12
    assert last["archive"] == pytest.approx(6 * archived_terabytes)


def test_mirror_takes_over_the_deltas(tmp_path):
    table = ARCHIVE_TABLE.replace("aggregator.archive", "aggregator.mirror")
    table += 'public_url = "https://mirror.invalid"\n'
    report = plan_run(tmp_path, table, "--mirror-price=1")
    assert report["mirror_bytes_per_day"] == 600 * report["host_download_bytes_per_day"]
    assert report["egress_bytes_per_day"] < 0.05 * report["mirror_bytes_per_day"]
    expected = DAYS_PER_MONTH * report["mirror_bytes_per_day"] / 1e12
    assert report["monthly_costs"][0]["total"] == pytest.approx(expected)


def test_named_machines_that_are_too_small_limit_the_pace(tmp_path):
    table = '[cluster]\nmachines = ["a", "b", "c"]\n'
    report = plan_run(tmp_path, table, "--server-gb=4", "--server-cores=1", "--hosts=3000")
    assert report["pace"] == 0 and "--server-gb" in report["pace_limit"]
    (limit,) = (item for item in report["pace_limits"] if "--server-cores" in item["reason"])
    assert limit["pace"] == pytest.approx(3 * 90 / report["core_seconds_per_round"])
    assert report["server_count"] > 3 and not report["monthly_costs"]


def test_hosts_that_are_too_slow_add_no_tokens():
    report = run_json(
        "plan", "--hosts=9", "--dropout=0", *(f"--compute-seconds={n}" for n in (5, 9, 200))
    )
    # The default decoder takes 4 steps on 4 windows of 32 bytes.
    assert (report["slow_host_count"], report["tokens_per_day"]) == (3, 6 * 960 * 4 * 4 * 32)
    assert "--compute-seconds" in run_failing("plan", "--compute-seconds=200")


@pytest.mark.parametrize("option", ["--server-cores=0", "--server-gb=nan", "--disk-price=-1"])
def test_bad_sizes_and_prices_are_named(option):
    assert option in run_failing("plan", option)


def test_machine_reports_set_the_steps_and_the_speeds(tmp_path):
    for index, step_seconds in enumerate([0.5] * 7 + [2, 2, 300]):
        (tmp_path / f"{index}.json").write_bytes(msgspec.json.encode(build_report(step_seconds)))
    options = "--hosts=20", "--dropout=0", "--machine-report", tmp_path
    report = run_json("plan", *options)
    steps = report["work_size"]["local_steps"]
    assert report["duties"] == pytest.approx([steps * n / 90 for n in [0.5] * 7 + [2, 2]])
    assert (report["slow_host_count"], report["tokens_per_day"]) == (2, 18 * 960 * steps * 4 * 32)
    expected_share = report["pace"] * report["work_size"]["useful_share"]
    assert report["useful_share"] == pytest.approx(expected_share, rel=0.02)
    assert "excludes" in run_failing("plan", *options, "--compute-seconds=5")


@pytest.mark.parametrize(
    ("host_count", "parameter_count", "stripe_count", "round_seconds", "core_seconds", "mebibytes"),
    [
        (30, 143_360, 1, 20, 9.5, 1648),
        (600, 143_360, 1, 20, 13.8, 1751),
        (600, 1_146_880, 8, 27.6, 33.9, 2076),
        (600, 20_000_000, 1, 24, 18.9, 2622),
        (600, 75_000_000, 1, 27, 32.7, 4841),
        (30, 200_000_000, 3, 25.7, 19.6, 8989),
    ],
)
def test_unit_costs_reproduce_the_measured_runs(
    host_count, parameter_count, stripe_count, round_seconds, core_seconds, mebibytes
):
    """The rows are those of journal/sizing-the-servers.md."""
    codec = CodecSettings(**msgspec.structs.asdict(LARGE_MODEL_CODEC))
    training = TrainingSettings(
        "synthetic",
        stripe_count=stripe_count,
        program_settings={"parameter_count": parameter_count},
        update_codec=codec,
        delta_codec=codec,
    )
    settings = RunSettings(training=training, rounds=RoundSettings(round_seconds=round_seconds))
    recipe, workload = training.build_recipe(), Workload(host_count, auditing_share=1)
    load = estimate_load(settings, recipe, workload, forecast_resources(settings, workload, recipe))
    assert load == pytest.approx((core_seconds, mebibytes * 2**20), rel=0.2)


def test_the_peak_of_an_aggregator_must_fit_its_machine(tmp_path):
    table = f"[cluster]\nmachines = {[f'server-{index}' for index in range(24)]}\n"
    report = plan_run(tmp_path, f"{table}copy_count = 3\n", "--server-gb=3")
    # Each has two stripes of 75 million parameters, and with them eight arrays of 300 MB.
    assert report["memory_bytes"] / 24 < 3e9 < report["aggregator_peak_bytes"] < 3.4e9
    assert report["pace"] == 0 and "--server-gb" in report["pace_limit"]
