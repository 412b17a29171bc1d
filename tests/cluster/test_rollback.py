"""A fake is proved three committed rounds later, on real processes."""

import asyncio
import sys
from contextlib import suppress

import pytest

from roundledger.client.enrollment.invitation import format_invitation
from roundledger.concurrency import TaskScope
from roundledger.harness.behaviors import CorruptOperation, Leave
from roundledger.harness.scripted import ParticipantSpec
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.reads import GET_STATUS, LIST_ROUNDS, RoundsRead
from roundledger.protocol.replies import UnavailableError
from tests.client.scenarios import assert_final_lineage
from tests.cluster.support import (
    DECODER_TRAINING,
    IS_FULL_SIZE,
    POLL_INTERVAL_SECONDS,
    REPLICA_COUNT,
    start_test_run,
)
from tests.network.support import wait_until
from tests.support.convictions import get_convictions

HOST_COUNT, DEPARTED_COUNT, FAULT_ROUND = (600, 30, 40) if IS_FULL_SIZE else (8, 2, 4)
LAST_ROUND = FAULT_ROUND + 3
OFFENDER_INDEX = 0
DEPARTED_INDEXES = range(HOST_COUNT - DEPARTED_COUNT, HOST_COUNT)


class LineageReaders:
    """Records each (epoch, round number, checkpoint digest) that any reply shows."""

    def __init__(self, test_run):
        self._test_run = test_run
        self.observations = set()

    async def wait_for_epoch(self, epoch):
        await wait_until(lambda: any(item[0] == epoch for item in self.observations))

    async def poll_replica(self, name):
        while True:
            with suppress(UnavailableError):
                reply = await self._test_run.call_node(name, LIST_ROUNDS, RoundsRead())
                self.observations.update(
                    (reply.position.epoch, summary.round_number, summary.checkpoint_digest)
                    for summary in reply.rounds
                    if summary.checkpoint_digest
                )
                status = await self._test_run.call_node(name, GET_STATUS, Read())
                head = (status.head_round, status.head_checkpoint_digest)
                self.observations.add((status.position.epoch, *head))
            await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def fetch_lineage(test_run, epoch):
    summaries = await test_run.connection.list_rounds(epoch=epoch)
    return {(epoch, summary.round_number, summary.checkpoint_digest) for summary in summaries}


async def challenge_fake(test_run, state_directory):
    (invitation,) = test_run.owner.create_invitations(1, is_host=False, is_auditor=True)
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "roundledger", "audit", format_invitation(invitation)),
        *(f"--round={FAULT_ROUND}", f"--host={OFFENDER_INDEX}"),
        f"--state-directory={state_directory}",
    )
    assert await process.wait() == 0


async def commit_rounds_on_fake(test_run, first_open_round):
    """Finalize the rounds before `first_open_round` only. Return the paused auditors' indexes."""
    specs = await test_run.start_hosts(HOST_COUNT, {OFFENDER_INDEX: [Leave(first_open_round)]})
    auditor_indexes = [spec.participant_index for spec in await test_run.start_auditors(4)]
    await test_run.wait_for_state(lambda state: state.final_round == first_open_round - 1)
    await test_run.fleet.pause_participants(auditor_indexes)
    behavior = CorruptOperation(first_round=FAULT_ROUND, last_round=FAULT_ROUND, step_index=1)
    offender_spec = ParticipantSpec(specs[OFFENDER_INDEX].invitation, (behavior,))
    await test_run.fleet.start_participants([offender_spec])
    await test_run.wait_for_state(lambda state: state.head_round == LAST_ROUND)
    return auditor_indexes


async def run_late_proof(path, first_round, kills_leader):
    async with (
        start_test_run(
            path / "run",
            HOST_COUNT,
            training=DECODER_TRAINING,
            replica_count=3 if kills_leader else REPLICA_COUNT,
            last_round=LAST_ROUND,
            rederivation="full",
            substitute_timeout_seconds=3 if IS_FULL_SIZE else 0.5,
        ) as test_run,
        TaskScope() as scope,
    ):
        auditor_indexes = await commit_rounds_on_fake(test_run, first_round)
        await test_run.fleet.stop_participants(DEPARTED_INDEXES)
        old_lineage, readers = await fetch_lineage(test_run, 0), LineageReaders(test_run)
        for name in test_run.run.manifest.list_replica_names():
            scope.create_task(readers.poll_replica(name))
        await readers.wait_for_epoch(0)

        challenge_task = scope.create_task(challenge_fake(test_run, path / "challenger"))
        await test_run.wait_for_state(lambda state: state.epoch and state.head_round > FAULT_ROUND)
        if kills_leader:
            test_run.cluster.kill_nodes(await test_run.cluster.find_leader())
        await test_run.fleet.resume_participants(auditor_indexes)
        state = await test_run.wait_for_state(lambda state: state.is_run_complete)
        await challenge_task
        await readers.wait_for_epoch(1)
        new_lineage = await fetch_lineage(test_run, 1)

    (conviction,), (rollback,) = get_convictions(state).values(), state.rollbacks
    assert conviction.participant_index == OFFENDER_INDEX
    assert conviction.slot.round_number == FAULT_ROUND
    abandoned_rounds = [commit.round_number for commit in rollback.abandoned]
    assert abandoned_rounds == list(range(first_round, LAST_ROUND + 1))
    rosters = [range(HOST_COUNT)] * (first_round - 1)
    assert_final_lineage(test_run, rosters + [range(1, HOST_COUNT)] * len(abandoned_rounds))
    departed_slots = test_run.observer.final_rounds[-1].contributions[-DEPARTED_COUNT:]
    assert all(slot.executor_index not in DEPARTED_INDEXES for slot in departed_slots)
    assert readers.observations <= old_lineage | new_lineage
    assert {epoch for epoch, _, _ in readers.observations} == {0, 1}


@pytest.mark.parametrize(
    ("first_round", "kills_leader"),
    [
        pytest.param(FAULT_ROUND, False, id="plain"),
        pytest.param(FAULT_ROUND, True, id="leader_killed_halfway"),
        pytest.param(FAULT_ROUND - 2, False, id="earlier_honest_work"),
    ],
)
def test_new_lineage_equals_a_run_without_the_offender(tmp_path, first_round, kills_leader):
    asyncio.run(run_late_proof(tmp_path, first_round, kills_leader))


async def run_selective_rollback(path):
    async with (
        start_test_run(
            path / "run",
            HOST_COUNT,
            training=DECODER_TRAINING,
            last_round=LAST_ROUND,
            substitute_timeout_seconds=3 if IS_FULL_SIZE else 0.5,
        ) as test_run,
        TaskScope() as scope,
    ):
        auditor_indexes = await commit_rounds_on_fake(test_run, FAULT_ROUND)
        await test_run.fleet.stop_participants(DEPARTED_INDEXES)
        old_lineage, readers = await fetch_lineage(test_run, 0), LineageReaders(test_run)
        for name in test_run.run.manifest.list_replica_names():
            scope.create_task(readers.poll_replica(name))
        await readers.wait_for_epoch(0)

        challenge_task = scope.create_task(challenge_fake(test_run, path / "challenger"))
        await test_run.wait_for_state(lambda state: state.taints and state.head_round > FAULT_ROUND)
        test_run.cluster.kill_nodes(await test_run.cluster.find_leader())
        await test_run.fleet.resume_participants(auditor_indexes)
        state = await test_run.wait_for_state(lambda state: state.is_run_complete)
        await challenge_task
        await readers.wait_for_epoch(state.epoch)
        new_lineage = await fetch_lineage(test_run, state.epoch)

    assert list(get_convictions(state)) == [OFFENDER_INDEX]
    rosters = [range(HOST_COUNT)] * (FAULT_ROUND - 1)
    assert_final_lineage(test_run, rosters + [range(1, HOST_COUNT)] * 4)
    # The conviction and the proof of the taint can start an epoch each.
    outer = {item for item in readers.observations if item[0] in (0, state.epoch)}
    assert outer <= old_lineage | new_lineage
    assert len({item[:2] for item in readers.observations}) == len(readers.observations)


def test_leader_is_killed_halfway_through_a_default_rollback(tmp_path):
    asyncio.run(run_selective_rollback(tmp_path))
