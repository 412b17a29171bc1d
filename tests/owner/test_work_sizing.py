"""`init` and `plan` choose the local steps from the reports of `doctor`."""

import tomllib

import msgspec
import pytest

from roundledger.client.local.machine_report import DeviceSpeed, MachineReport
from roundledger.owner.directory import RunDirectory
from roundledger.owner.setup.settings import (
    AuditSettings,
    CodecSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.owner.setup.work_sizing import WorkSizer, describe_size
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.recipe import CodecName
from tests.support.commands import run_command, run_failing, run_json


def build_report(step_seconds, **fields):
    defaults = {
        "can_contribute": True,
        "program": "decoder",
        "program_settings": {"local_steps": 4, "width": 64},
        "round_seconds": 10,
        "devices": (DeviceSpeed("cpu", step_seconds, 0),),
        "weights_bytes": 0,
        "upload_bytes_per_round": 0,
        "download_bytes_per_round": 0,
    }
    return MachineReport(**defaults | fields)


BALANCED_RUN_FILE = """
[training]
update_codec = { name = "balanced", entries_per_chunk = 57, value_bits = 1 }
[rounds]
round_seconds = 100
"""


def spread_step_times(ratio, count=40):
    return [2 / ratio ** (index / (count - 1)) for index in range(count)]


def create_sizer(step_times, audit_rate=1, update_codec=None, best_effort=True, **fields):
    settings = RunSettings(
        training=TrainingSettings(update_codec=update_codec),
        rounds=RoundSettings(round_seconds=100),
        audits=AuditSettings(audit_rate=audit_rate, best_effort=best_effort),
    )
    reports = {f"machine-{i}": build_report(item, **fields) for i, item in enumerate(step_times)}
    return WorkSizer(settings, reports)


def test_slowest_admitted_machine_fills_the_round():
    sizer = create_sizer([0.5] * 7 + [2, 2, 30])
    size = sizer.choose_size()
    assert (size.local_steps, size.compute_seconds[-1], size.is_audit_bound) == (34, 68, False)
    assert "admits 9 of 10 machines" in describe_size(size)
    assert describe_size(size).endswith("Too slow: machine-9.")
    assert size.useful_share == round(9 / (700 / 17 + 200 / 68 + 100 / 1020), 3)
    sizes = sizer.compare_sizes()
    assert [item.local_steps for item in sizes] == [2, 34, 57]
    assert [item.useful_share for item in sizes] == sorted(item.useful_share for item in sizes)


def test_equal_machines_leave_time_for_the_audits_and_the_transfers():
    size = create_sizer([1] * 4).choose_size()
    assert (size.local_steps, size.is_audit_bound) == (28, True)
    assert create_sizer([1] * 4, best_effort=False).choose_size().local_steps == 42
    assert create_sizer([1] * 4, audit_rate=0.05).choose_size().local_steps == 68
    # 10 s at 20 Mbit/s.
    sizer = create_sizer([1] * 4, audit_rate=0.05, upload_bytes_per_round=25_000_000)
    assert sizer.choose_size().local_steps == 60


def test_few_fast_machines_cannot_audit_for_all():
    """No key may get more than 2.5 times an even share of the audits."""
    assert create_sizer([0.01] + [1] * 9).choose_size().local_steps < 50


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"program": "llama"}, "measures program 'llama', not 'decoder'"),
        ({"program_settings": {"width": 32}}, "measured with width=32, not 64"),
        ({"upload_bytes_per_round": 10**9}, "with one local step"),
    ],
)
def test_reports_that_do_not_fit_the_run_are_refused(fields, message):
    with pytest.raises(ConfigurationError, match=message):
        create_sizer([1], **fields).choose_size()


def test_init_signs_the_chosen_steps(tmp_path):
    (reports := tmp_path / "reports").mkdir()
    command = "init", tmp_path / "run", "--round-seconds", 10, "--machine-report", reports
    assert "names 0 reports" in run_failing(*command)
    for name, step_seconds in (("fast", 0.05), ("faster", 0.04), ("slow", 0.5)):
        (reports / f"{name}.json").write_bytes(msgspec.json.encode(build_report(step_seconds)))
    assert "--admitted-share=0.0 is not in" in run_failing(*command, "--admitted-share", 0)
    assert "local_steps = 13 admits 3 of 3 machines" in run_command(*command).stderr
    manifest = RunDirectory(tmp_path / "run").read_run().manifest
    assert manifest.recipe.program.settings["local_steps"] == 13


@pytest.mark.parametrize(
    ("ratio", "factor", "min_gain"), [(1, 1, 1), (2, 1, 1), (10, 4, 1.3), (30, 4, 2.4)]
)
def test_two_levels_are_chosen_where_they_train_more(ratio, factor, min_gain):
    step_times = spread_step_times(ratio)
    single = create_sizer(step_times).choose_size(1)
    size = create_sizer(
        step_times, update_codec=CodecSettings(CodecName.BALANCED, 57, 1)
    ).choose_size(1)
    assert (single.upper_step_factor, size.upper_step_factor) == (1, factor)
    assert size.useful_share >= min_gain * single.useful_share and not size.excluded_names
    assert size.repeat_rate == single.repeat_rate == 1


def test_few_fast_machines_get_no_upper_level():
    """They would have to run more than their capped share of its audits."""
    sizer = create_sizer([0.1] * 3 + [2] * 7, update_codec=CodecSettings(CodecName.BALANCED, 57, 1))
    assert sizer.choose_size().upper_step_factor == 1


def test_plan_s_model_keeps_the_chosen_upper_level_open(tmp_path):
    (tmp_path / "run.toml").write_text(BALANCED_RUN_FILE)
    for index, step_seconds in enumerate(spread_step_times(30)):
        (tmp_path / f"{index}.json").write_bytes(msgspec.json.encode(build_report(step_seconds)))
    report = run_json("plan", tmp_path, "--machine-report", tmp_path, "--admitted-share", 1)
    assert report["upper_step_factor"] == 4 and report["pace"] == 1
    assert report["useful_share"] == pytest.approx(report["work_size"]["useful_share"], rel=0.1)
    assert {item["upper_step_factor"] for item in report["work_sizes"]} == {1, 4}


@pytest.mark.parametrize(
    "table", ["", "[training.program_settings]\r\nlocal_steps = 1  # For now.\r\n"]
)
def test_init_sizes_a_draft_and_keeps_its_comments(tmp_path, table):
    run_file = f"\ufeff# Ours.\r\n{table}[rounds]\r\nround_seconds = 10"
    (tmp_path / "run.toml").write_bytes(run_file.encode())
    (tmp_path / "slow.json").write_bytes(msgspec.json.encode(build_report(0.5)))
    report = run_json("init", tmp_path, "--machine-report", tmp_path / "slow.json")
    assert report["manifest"]["recipe"]["program"]["settings"]["local_steps"] == 5
    text = (tmp_path / "run.toml").read_text("utf-8-sig")
    assert (
        "# Ours." in text
        and tomllib.loads(text)["training"]["program_settings"]["local_steps"] == 5
    )
