"""Small versions of the fault scenarios, on real processes."""

import asyncio
import json
import os
from collections import defaultdict
from contextlib import suppress
from unittest.mock import patch

import pytest

from roundledger.harness.loadtest.history import iterate_calls, read_summary
from roundledger.harness.loadtest.node_faults import NodeFaults
from roundledger.harness.loadtest.runner import HISTORY_DIRECTORY, run_scenario
from roundledger.protocol.replies import UnavailableError
from tests.loadtest import ordered_participants
from tests.loadtest.support import read_small_scenario

# By scenario and round: the group that must contribute for the expected rollbacks to happen.
FIRST_GROUPS = {
    "disks-and-clocks": {14: "cheater"},
    "history-bound": {1: "cheater"},
    "leader-kills": {1: "cheater", 2: "equivocator", 3: "leavers", 4: "equivocator"},
    "owner-orders": {4: "cheater", 8: "equivocator", 9: "equivocator"},
    "volunteers": {5: "equivocator", 6: "equivocator"},
}


def run_small_scenario(name, directory, has_default_audits=False):
    scenario = read_small_scenario(name, has_default_audits)
    first_groups = json.dumps(list(FIRST_GROUPS.get(name, {}).items()))
    with (
        patch.dict(os.environ, {ordered_participants.FIRST_GROUPS_VARIABLE: first_groups}),
        patch("roundledger.harness.loadtest.runner.participant_process", ordered_participants),
    ):
        report = run_scenario(scenario, directory, report_progress=print)
    summary = read_summary(directory / HISTORY_DIRECTORY)
    assert report.violation_messages == []
    assert report.skipped_faults == []
    assert report.final_rounds == scenario.run.rounds.last_round
    assert report.fakes_finalized == 0
    assert report.convicted_participants == [
        truth.participant_index for truth in summary.participants if not truth.is_honest
    ]
    return report


@pytest.mark.parametrize("name", ["minority", "disks-and-clocks", "owner-orders"])
def test_promises_hold_under_faults(tmp_path, name):
    run_small_scenario(name, tmp_path)


@pytest.mark.parametrize(
    "name", ["minority", "disks-and-clocks", "owner-orders", "history-bound", "volunteers"]
)
def test_promises_hold_under_faults_with_the_default_audits(tmp_path, name):
    run_small_scenario(name, tmp_path, has_default_audits=True)


async def wait_for_suspension(cluster):
    for name in cluster.run.manifest.list_replica_names():
        while name in cluster.list_running_nodes():
            with suppress(UnavailableError):
                if any(
                    node.state == "suspended" for node in (await cluster.fetch_status(name)).nodes
                ):
                    break
            await asyncio.sleep(0.1)


@pytest.mark.parametrize("has_default_audits", [False, True])
def test_cold_starts_after_the_loss_of_a_machine(tmp_path, monkeypatch, has_default_audits):
    """A cold start waits for the lost replica unless its suspension preceded the power loss."""
    resolve_targets, suspension_tasks = NodeFaults.resolve_targets, []

    async def resolve_after_suspension(faults, targets):
        if targets == ["all"]:
            await suspension_tasks[0]
        else:
            suspension_tasks.append(asyncio.create_task(wait_for_suspension(faults.cluster)))
        return await resolve_targets(faults, targets)

    monkeypatch.setattr(NodeFaults, "resolve_targets", resolve_after_suspension)
    run_small_scenario("machine-loss", tmp_path, has_default_audits)


@pytest.mark.parametrize("has_default_audits", [False, True])
def test_second_conviction_and_leader_kills_during_a_rollback(tmp_path, has_default_audits):
    report = run_small_scenario("leader-kills", tmp_path, has_default_audits)
    # A fraud proof and the re-execution that taints can start an epoch each.
    assert len(report.rollbacks) >= len(report.convicted_participants) == 2
    assert report.rollbacks[0].round_count >= 5


def test_conviction_at_the_history_bound_rolls_back_every_round(tmp_path):
    report = run_small_scenario("history-bound", tmp_path)
    assert (len(report.convicted_participants), report.rollbacks[0].round_count) == (1, 16)
    # A later fake can be proved first. The fake of round 1 then starts the last epoch.
    assert report.rollbacks[-1].reopened_round_count == 15


def test_honest_volunteers_send_one_content_for_each_slot(tmp_path):
    """A killed volunteer resends only on some schedules; cluster/test_restart.py forces that."""
    run_small_scenario("volunteers", tmp_path)
    history = tmp_path / HISTORY_DIRECTORY
    truths = {truth.participant_index: truth for truth in read_summary(history).participants}
    contents = defaultdict(list)
    for call in iterate_calls(history):
        if call.endpoint_name == "upload_stripe" and truths[call.participant_index].is_honest:
            header = call.decode_request().header
            contents[call.participant_index, header.body.slot].append((header, call.bulk))
    for uploads in contents.values():
        assert len({header for header, _ in uploads}) == 1
        # A retry may first ask for the status, without a payload.
        assert len({bulk for _, bulk in uploads if bulk.byte_count}) == 1
    assert "retriers" in {truths[key[0]].group_name for key in contents if len(contents[key]) > 1}
