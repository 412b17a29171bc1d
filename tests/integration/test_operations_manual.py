"""The alert rules and the deployment commands of docs/guides/operations.md."""

import json
import re
import subprocess
import tarfile

import pytest

from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import ClusterSettings, RunSettings, TrainingSettings
from tests.support.documentation import ROOT, list_commands
from tests.support.runs import TEST_TEXT


@pytest.mark.parametrize(
    ("samples", "runs", "evaluation_time", "is_firing"),
    [
        ("0x5 1x5", ["1x10"], "10m", True),
        ("1x10 _x60 1x20 2x20", ["1x10 _x60 1x40"], "100m", True),
        ("1x10 _x60 1x40", ["1x10 _x60 1x40"], "100m", False),
        ("0x10", ["1x10"], "10m", False),
        # A restored run has the lost one's address.
        ("1x119 0x119 1x20", ["1x119 stale", "_x120 1x140"], "250m", True),
        ("1x119 0x140", ["1x119 stale", "_x120 1x140"], "250m", False),
    ],
)
def test_new_advisory_alerts_without_a_sample_from_an_hour_ago(
    tmp_path, samples, runs, evaluation_time, is_firing
):
    series = {f'roundledger_run_info{{run_id="{index}"}}': item for index, item in enumerate(runs)}
    series["roundledger_advisories_total"] = samples
    check_alert(tmp_path, "FakeInFinalRound", series, evaluation_time, is_firing)


@pytest.mark.parametrize(
    ("backlogs", "histories", "is_firing"),
    [
        ("1 2 3 1 ", "16 15 12 15 ", True),
        ("8 8 6 7 ", "9 9 8 8 ", True),
        ("1 2 3 1 ", "9 10 11 9 ", False),
    ],
)
def test_pace_alert_fires_near_either_bound(tmp_path, backlogs, histories, is_firing):
    series = {
        "roundledger_backlog_rounds": backlogs * 10,
        "roundledger_backlog_bound_rounds": "8x40",
        "roundledger_non_final_rounds": histories * 10,
        "roundledger_history_bound_rounds": "16x40",
    }
    check_alert(tmp_path, "AuditsLimitThePace", series, "39m", is_firing)


def check_alert(tmp_path, alert_name, series, evaluation_time, is_firing):
    expectation = {"eval_time": evaluation_time, "alertname": alert_name}
    case = {
        "interval": "1m",
        "input_series": [{"series": name, "values": text.strip()} for name, text in series.items()],
        "alert_rule_test": [expectation | {"exp_alerts": [{}] * is_firing}],
    }
    rule_files = [str(ROOT / "docs/alerts.yml")]
    (tmp_path / "test.json").write_text(json.dumps({"rule_files": rule_files, "tests": [case]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.json"], check=True)


def test_installed_files_are_synced_before_the_nodes_start(pytestconfig):
    page = (pytestconfig.rootpath / "docs/guides/operations.md").read_text()
    blocks = re.findall(r"```sh\n(.*?)```", page, re.DOTALL)
    installations = [block for block in blocks if re.search("pip install|systemctl enable", block)]
    assert len(installations) == 3
    for block in installations:
        assert block.partition("systemctl start")[0].endswith("\nsync\n")


def test_each_machine_gets_its_nodes_if_it_has_several_aggregators(tmp_path):
    machines = ("a.example.org", "aa.example.org", "b.example.org")
    settings = RunSettings(
        training=TrainingSettings(stripe_count=2),
        cluster=ClusterSettings(machines, aggregator_count=6, beacon_length=1024),
    )
    urls = create_run(tmp_path / "run", settings, text=TEST_TEXT).directory.read_urls().urls
    commands = list_commands(ROOT / "docs/guides/operations.md")
    (command,) = (item for item in commands if "tar --create" in item)
    subprocess.run(["bash", "-e", "-c", command], cwd=tmp_path, check=True)
    for machine in machines:
        with tarfile.open(tmp_path / f"run/machine-{machine}.tar") as archive:
            names = {name.partition("/")[0] for name in archive.getnames()}
        assert names == {name for name, url in urls.items() if f"//{machine}:" in url}
