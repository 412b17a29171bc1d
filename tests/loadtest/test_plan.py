"""Scenario files, due slots and figures, without processes."""

import os
import subprocess
import sys
from dataclasses import replace
from random import Random
from types import SimpleNamespace

import pytest
from msgspec import structs

from roundledger.client.execution.compute import ComputeJob, Purpose
from roundledger.harness.behaviors import CorruptOperation
from roundledger.harness.loadtest import faulty_machine
from roundledger.harness.loadtest.conviction_costs import compute_conviction_costs
from roundledger.harness.loadtest.history import FaultRecord, ParticipantTruth, Summary
from roundledger.harness.loadtest.node_faults import build_target_table
from roundledger.harness.loadtest.plan import LoadPlan, ParticipantPlan
from roundledger.harness.loadtest.report import Observations, build_report
from roundledger.harness.loadtest.runner import run_scenario
from roundledger.harness.loadtest.scenario import (
    LedgerEvent,
    ParticipantGroup,
    Scenario,
    read_scenario,
)
from roundledger.harness.loadtest.timeline import TimedEvent, Timeline
from roundledger.owner.setup.settings import RoundSettings, RunSettings
from roundledger.protocol.contributions import Slot
from roundledger.protocol.errors import ConfigurationError
from tests.loadtest.support import SCENARIOS_PATH
from tests.support.runs import build_test_run

MINIMAL_FILE = '[run.rounds]\nlast_round = 2\n[[participants]]\nname = "hosts"\n'


def build_plan(round_count, seed=0, **group_fields):
    run = RunSettings(rounds=RoundSettings(round_seconds=10, last_round=round_count))
    scenario = Scenario(
        run, (ParticipantGroup("first"), ParticipantGroup("second", **group_fields)), seed=seed
    )
    return LoadPlan(scenario, build_test_run(run.build_policy()).run.manifest, {}, False, 0)


def list_due_rounds(round_count=6, **group_fields):
    return ParticipantPlan(build_plan(round_count, **group_fields), 1).list_due_rounds()


@pytest.mark.parametrize("path", sorted(SCENARIOS_PATH.glob("*.toml")), ids=lambda path: path.stem)
def test_scenario_reads_the_same_as_saved_on_windows(tmp_path, path):
    copy = tmp_path / "copy.toml"
    copy.write_text(path.read_text(), encoding="utf-8-sig", newline="\r\n")
    assert read_scenario(copy) == read_scenario(path)


@pytest.mark.parametrize(
    ("addition", "message"),
    [
        ("dropout = 0.1", r"unknown field `dropout`.*participants\[0\]"),
        ("dropout_rate = 8", r"<= 1.*dropout_rate"),
        ("dropout_rate = nan", "dropout_rate"),
        ("join_round = 2", "no group of participants has hosts with join_round=1"),
        ("count = 60000\nclone_count = 1", "120000 clients"),
        ('[[participants]]\nname = "hosts"', "2 groups of participants have the name 'hosts'"),
        ('[[faults]]\nkind = "restore"\ntargets = ["all"]', "needs copy_round"),
        ('[[faults]]\nkind = "kill"\ntargets = ["all"]\nbit_count = 1', "takes no bit_count"),
        ('[[faults]]\nkind = "kill"\ntargets = ["replica-3"]', "cannot target 'replica-3'"),
        ('[[faults]]\nkind = "wipe"\ntargets = ["hosts"]', "cannot target 'hosts'"),
    ],
)
def test_invalid_scenario_is_refused_before_anything_is_written(tmp_path, addition, message):
    path = tmp_path / "scenario.toml"
    path.write_text(MINIMAL_FILE + addition)
    with pytest.raises(ConfigurationError, match=message):
        run_scenario(read_scenario(path), tmp_path / "run")
    assert not (tmp_path / "run").exists()


@pytest.mark.parametrize(
    ("group_fields", "expected_rounds"),
    [
        ({"compute_seconds": 8.5}, (1, 2, 3, 4, 5, 6)),
        ({"compute_seconds": 8.6}, ()),
        ({"compute_seconds": 8, "round_trip_seconds": 0.3}, ()),
        ({"join_round": 2, "leave_round": 5}, (2, 3, 4)),
        ({"dropout_rate": 1}, ()),
        ({"kill_rate": 1, "compute_seconds": 4}, (1, 2, 3, 4, 5, 6)),
        ({"kill_rate": 1, "compute_seconds": 4.5}, ()),
        # The weights take 24.4 s and each delta 6.5 s, so the host gains 3.5 s per round.
        ({"download_bytes_per_second": 10.5, "compute_seconds": 0}, (6,)),
        ({"behaviors": (CorruptOperation(first_round=5),)}, ()),
        ({"role": "auditor"}, ()),
    ],
)
def test_due_rounds_follow_from_the_scenario(group_fields, expected_rounds):
    assert list_due_rounds(compute_spread=0, **group_fields) == expected_rounds


def test_dropout_and_stragglers_have_their_rates_and_depend_on_the_seed():
    fields = {"round_count": 5_000, "dropout_rate": 0.08, "straggler_rate": 0.5}
    due_rounds = list_due_rounds(**fields)
    late_share = 0.5 * (0.85 * 3) ** -1.5
    assert len(due_rounds) / 5_000 == pytest.approx(0.92 * (1 - late_share), abs=0.02)
    assert list_due_rounds(**fields) == due_rounds != list_due_rounds(seed=1, **fields)


def test_minority_includes_the_leader_and_leaves_a_majority():
    names = [f"{role}-{index}" for role in ("replica", "aggregator") for index in range(5)]
    table = build_target_table([*names, "referee-0"], leader_index=4)
    assert table["leader"] == ["replica-4"]
    assert table["minority"] == [
        "replica-4",
        "aggregator-4",
        "replica-0",
        "aggregator-0",
        "referee-0",
    ]


def test_figures_of_a_known_run(tmp_path):
    """Two 10 s rounds take 25 s, and one of four due slots is missing. Host 2 is never due."""
    plan = build_plan(2)
    state = SimpleNamespace(is_run_complete=True, final_round=2, convictions={}, rollbacks=[])
    state.audits = SimpleNamespace(pardons={})
    timeline = Timeline(state)
    timeline.events = [
        TimedEvent(LedgerEvent(event), number, 0, seconds, time_ms, 10_000 * number)
        for event, number, seconds, time_ms in [
            ("open", 1, 100, 0),
            ("seal", 1, 110.5, 10_100),
            ("commit", 1, 111, 11_000),
            ("open", 2, 111, 11_000),
            ("commit", 2, 122, 21_000),
            ("commit", 2, 125, 21_000),
            ("finalize", 2, 131, 27_000),
        ]
    ]
    final_rounds = [
        SimpleNamespace(
            commit=SimpleNamespace(round_number=number),
            contributions=[
                SimpleNamespace(host_index=index, is_reexecuted=index < 2) for index in host_indexes
            ],
        )
        for number, host_indexes in [(1, (0, 1, 2)), (2, (0, 2))]
    ]
    truths = tuple(
        ParticipantTruth(index, "hosts", True, False, True, due_rounds)
        for index, due_rounds in enumerate([(1, 2), (1, 2), ()])
    )
    summary = Summary(1, None, truths, (), (FaultRecord("kill", ("a",), 113, 114),), True, None)
    weights_times = {(2, 0): 112, (2, 1): 118, (2, 2): 119}
    observed = Observations(plan, summary, state, final_rounds, timeline, weights_times, 0, [], [])
    report = build_report(observed, tmp_path, [])
    assert (report.goodput, report.round_rate, report.lost_due_slots) == (0.6, 0.8, {"hosts": 1})
    assert (report.turnaround_seconds.max, report.turnaround_outside_faults_seconds.max) == (8, 2)
    assert (report.finality_lag_seconds.max, report.faults[0].next_commit_seconds) == (9, 9)
    assert report.reexecuted_share == 0.6
    assert (report.lost_due_slots_by_round, report.delays_by_round) == ({2: 1}, {1: 0.1, 2: 0.4})
    group = ParticipantGroup("hosts", count=3, compute_seconds=2.5, compute_spread=0)
    paced = structs.replace(plan, scenario=structs.replace(plan.scenario, participants=(group,)))
    # Three devices had time for ten executions each, and five are final.
    assert build_report(replace(observed, plan=paced), tmp_path, []).useful_share == round(
        5 / 30, 4
    )
    assert build_report(observed, tmp_path, ["P2: a slot is filled twice"]).goodput == 0
    assert build_report(replace(observed, node_problems=["a crashed"]), tmp_path, []).goodput == 0


def test_convictions_share_the_delays_until_their_rounds_are_final():
    timeline = Timeline(None)
    events = [
        *(("open", number, seconds) for number, seconds in enumerate([0, 12, 27, 47, 57], 1)),
        *(("conviction", 0, seconds) for seconds in (13, 30)),
        *(("finalize", number, seconds) for number, seconds in enumerate([20, 40, 50], 1)),
        ("open", 2, 14),
        ("commit", 5, 90),
    ]
    timeline.events = [
        TimedEvent(LedgerEvent(name), number, 0, seconds, 0, 0)
        for name, number, seconds in sorted(events, key=lambda item: item[2])
    ]
    assert compute_conviction_costs(timeline, 10) == [0.5 + 0.5, 0.5]


@pytest.mark.parametrize(
    ("role", "compute_seconds", "audit_seconds"),
    [("auditor", None, 0), ("auditor", 3, 3), ("both", None, 1)],
)
def test_audit_takes_as_long_as_a_slot(role, compute_seconds, audit_seconds):
    plan = build_plan(1, role=role, compute_seconds=compute_seconds, compute_spread=0)
    get_seconds, slot = ParticipantPlan(plan, 1).get_job_seconds, Slot(1, bytes(32), 0)
    assert get_seconds(ComputeJob(Purpose.SLOT, slot)) == (compute_seconds or 1)
    assert get_seconds(ComputeJob(Purpose.AUDIT, slot)) == audit_seconds
    assert plan.scenario.get_referee_compute_seconds() == 1


FAULTY_MACHINE_SCRIPT = """
import sys, time
from pathlib import Path
import pytest
from roundledger.harness.loadtest.faulty_machine import *
from roundledger.storage.disk import FileDisk, StorageError

directory, start_time = Path(sys.argv[1]), time.time()
write_conditions(directory, MachineConditions(tracks_unsynced_writes=True))
install_conditions(directory)
disk = FileDisk(directory / "data")
file = disk.open_file("log", create=True)
file.append([b"synced"])
file.sync()
file.append([bytes(1000)])
write_conditions(directory, MachineConditions(is_disk_full=True, clock_offset_seconds=-3600))
with pytest.raises(StorageError, match="No space"):
    file.append([b"refused"])
assert disk.get_free_bytes() == 0 and time.time() < start_time
"""


@pytest.mark.skipif(not hasattr(os, "setxattr"), reason="power_loss needs extended attributes")
def test_faulty_machine_fills_the_disk_moves_the_clock_and_loses_unsynced_bytes(tmp_path):
    subprocess.run([sys.executable, "-c", FAULTY_MACHINE_SCRIPT, tmp_path], check=True)
    path = tmp_path / "data" / "log"
    assert path.stat().st_size == 1006
    faulty_machine.discard_unsynced_writes(path.parent, Random(0))
    assert path.read_bytes().startswith(b"synced") and path.stat().st_size < 1006
