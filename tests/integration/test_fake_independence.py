"""P4 on real processes: the bytes of a removed fake leave no trace in the final lineage.

Each run follows one schedule. Host 3 fakes round 2 and is convicted after round 5. Host 4 fakes its
recomputation of round 3, and is convicted while round 5 is still being recomputed.
"""

import asyncio
import copy
import os
from pathlib import Path

import pytest
from msgspec.structs import replace

from roundledger.client.duties.context import ParticipantSettings
from roundledger.concurrency import run_concurrently
from roundledger.harness.behaviors import (
    AuditHost,
    IgnoreAudits,
    RandomizeUpdate,
    ScaleUpdate,
    SkipRounds,
)
from roundledger.harness.local_run import start_local_run
from roundledger.harness.scripted import ParticipantSpec
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import ClusterSettings, RoundSettings, RunSettings
from roundledger.protocol.checkpoints import build_checkpoint
from roundledger.protocol.entries import ActivateRevision
from roundledger.protocol.manifest import Rederivation
from roundledger.training.dataset import WholeDataset
from roundledger.training.sequential import SequentialRun
from tests.cluster.support import DECODER_TRAINING
from tests.integration import crashing_leader
from tests.integration.crashing_leader import CrashMode
from tests.support.convictions import get_convictions
from tests.support.runs import TEST_TEXT

HONEST_HOSTS = (0, 1, 2)
FIRST_OFFENDER, SECOND_OFFENDER = 3, 4
ROUND_COUNT = 5
TIMEOUT_SECONDS = 600
SETTINGS = RunSettings(
    training=DECODER_TRAINING,
    rounds=RoundSettings(
        round_seconds=TIMEOUT_SECONDS,
        window_seconds=0,
        last_round=ROUND_COUNT,
        start_host_count=5,
        seal_when_complete=True,
        rederivation=Rederivation.SELECTIVE,
    ),
    cluster=ClusterSettings(replica_count=3, beacon_length=4096),
)


async def follow_schedule(local_run, forgery):
    owner, fleet, wait_for_state = (
        local_run.owner,
        local_run.fleet,
        local_run.observer.wait_for_state,
    )
    invitations = [
        *owner.create_invitations(5, is_host=True, is_auditor=False),
        *owner.create_invitations(2, is_host=False, is_auditor=True),
    ]

    async def restart_participant(index, *behaviors):
        settings = ParticipantSettings(accepts_substitution=False)
        await fleet.stop_participants([index])
        await fleet.start_participants([ParticipantSpec(invitations[index], behaviors, settings)])

    async def challenge_slot(auditor_index, round_number, host_index):
        audit = AuditHost(host_index, first_round=round_number, last_round=round_number)
        await restart_participant(auditor_index, IgnoreAudits(), audit)

    # No round becomes final while the auditors ignore their assignments.
    for index in (5, 6):
        await restart_participant(index, IgnoreAudits())
    await wait_for_state(lambda state: len(state.active_auditors) == 2)
    for index in (*HONEST_HOSTS, SECOND_OFFENDER):
        await restart_participant(index)
    await restart_participant(FIRST_OFFENDER, replace(forgery, first_round=2, last_round=2))
    await wait_for_state(lambda state: state.head_round == ROUND_COUNT)

    await restart_participant(SECOND_OFFENDER, replace(forgery, first_round=3, last_round=3))
    await restart_participant(0, SkipRounds(first_round=ROUND_COUNT))
    await challenge_slot(5, 2, FIRST_OFFENDER)
    await wait_for_state(lambda state: state.taints and state.head_round == ROUND_COUNT - 1)
    await challenge_slot(6, 3, SECOND_OFFENDER)
    await wait_for_state(lambda state: len(state.taints) == 2)
    for index in (0, 5, 6):
        await restart_participant(index)
    await wait_for_state(lambda state: state.is_run_complete)


async def run_with_forgery(owner, forgery, crashes_leader):
    """Return the final checkpoints, the abandoned commits of round 2 and the logged commands."""
    outcomes = []
    async with (
        asyncio.timeout(TIMEOUT_SECONDS),
        start_local_run(
            owner, process_count=1, on_event=lambda event: None, allows_crashes=crashes_leader
        ) as local_run,
    ):
        if crashes_leader:
            names = owner.run.manifest.list_replica_names()
            local_run.cluster.node_modules.update(dict.fromkeys(names, crashing_leader.__name__))
            local_run.cluster.restart_nodes(*names)
        local_run.observer.listeners.append(outcomes.append)
        await follow_schedule(local_run, forgery)
    state, final_rounds = local_run.observer.state, local_run.observer.final_rounds
    assert sorted(get_convictions(state)) == [FIRST_OFFENDER, SECOND_OFFENDER]
    checkpoints = [build_checkpoint(final.commit.results) for final in final_rounds]
    commands = [outcome.command for outcome in outcomes if outcome.command]
    return checkpoints, state.rollbacks[0].abandoned[1].results, commands


def compute_expected_checkpoints(recipe):
    """Rounds 2 and 3 keep updates that were computed on the offenders' correct ones."""
    final = SequentialRun(recipe, WholeDataset(TEST_TEXT))
    first_base, second_base, third_base = (copy.copy(final) for _ in range(3))
    second_base.advance_round((*HONEST_HOSTS, FIRST_OFFENDER, SECOND_OFFENDER))
    for base in (first_base, second_base):
        third_base.apply_executions(map(base.execute_slot, (*HONEST_HOSTS, SECOND_OFFENDER)))
    checkpoints = []
    for base in (first_base, second_base, third_base, final, final):
        final.apply_executions(list(map(base.execute_slot, HONEST_HOSTS)))
        checkpoints.append(final.checkpoint)
    return checkpoints


@pytest.mark.long
@pytest.mark.timeout(2 * TIMEOUT_SECONDS)
@pytest.mark.parametrize("crash_mode", [None, *CrashMode])
def test_runs_with_different_fakes_end_in_one_lineage(tmp_path, monkeypatch, crash_mode):
    crashes_leader = crash_mode is not None
    monkeypatch.setenv(crashing_leader.MODE_VARIABLE, str(crash_mode))
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    owners = [create_run(tmp_path / name, SETTINGS, text=TEST_TEXT) for name in "ab"]
    crashes_paths = [owner.directory.path / crashing_leader.CRASHES_DIRECTORY for owner in owners]
    for crashes_path in crashes_paths:
        crashes_path.mkdir()
    forgeries = RandomizeUpdate(), ScaleUpdate(-1)
    runs = map(run_with_forgery, owners, forgeries, [crashes_leader] * 2)
    outcomes, faked_results = asyncio.run(run_concurrently(runs)), set()
    for owner, crashes_path, outcome in zip(owners, crashes_paths, outcomes, strict=True):
        checkpoints, results, commands = outcome
        assert checkpoints == compute_expected_checkpoints(owner.run.manifest.recipe)
        # An opening, an acceptance, a seal and a commit for each of nine computed rounds.
        assert len(list(crashes_path.iterdir())) >= 36 * crashes_leader
        if crash_mode is CrashMode.WRITE:
            marker_names = {path.name for path in crashes_path.iterdir()}
            # The first leader logs the revision before the replicas restart with crash points.
            commands = [item for item in commands if not isinstance(item, ActivateRevision)]
            assert set(map(crashing_leader.format_marker_name, commands)) <= marker_names
        faked_results.add(results)
    assert len(faked_results) == 2
