"""Paused auditors stop new rounds at a bound, on real processes."""

import asyncio

import pytest

from roundledger.protocol.api.common import Read
from roundledger.protocol.api.reads import GET_STATUS
from tests.client.scenarios import assert_final_lineage
from tests.cluster.support import IS_FULL_SIZE, REPLICA_COUNT, start_test_run
from tests.support.commands import run_command

HOST_COUNT, ROUND_SECONDS = (600, 3) if IS_FULL_SIZE else (4, 0.25)
PAUSE_ROUND_COUNT = 20


async def run_paused_auditors(path, expected_code, bound):
    """Return the status at the end of the pause."""
    async with start_test_run(
        path,
        HOST_COUNT,
        replica_count=REPLICA_COUNT,
        round_seconds=ROUND_SECONDS,
        seal_when_complete=False,
        min_contributions=HOST_COUNT,
        **{"backlog_bound": 100, "history_bound": 100, expected_code: bound},
    ) as test_run:
        await test_run.start_hosts(HOST_COUNT)
        auditor_indexes = [spec.participant_index for spec in await test_run.start_auditors(3)]
        state = await test_run.wait_for_state(
            lambda state: state.final_round >= 2 and len(state.active_auditors) == 3
        )
        await test_run.fleet.pause_participants(auditor_indexes)
        leader_name = await test_run.cluster.find_leader()
        # No later round was sealed before the pause, so none can have a pass.
        last_audited_round = (await test_run.fetch_status(leader_name)).head_round + 1

        def is_at_bound(status):
            return status.waiting_for and status.waiting_for.code.endswith("_bound")

        await asyncio.sleep(PAUSE_ROUND_COUNT * ROUND_SECONDS)
        stopped = await test_run.wait_for_reply(leader_name, GET_STATUS, Read(), is_at_bound)
        await asyncio.sleep(2 * ROUND_SECONDS)
        status = await test_run.fetch_status(leader_name)
        assert (status.head_round, status.open_round) == (stopped.head_round, None)
        assert status.final_round <= last_audited_round
        assert stopped.waiting_for.code == expected_code
        output = (await asyncio.to_thread(run_command, "status", path)).stdout
        assert stopped.waiting_for.message in " ".join(output.split())

        await test_run.fleet.resume_participants(auditor_indexes)
        await test_run.wait_for_state(lambda state: state.final_round > stopped.head_round)
    for final_round in test_run.observer.final_rounds:
        assert sum(item.is_reexecuted for item in final_round.contributions) >= 0.05 * HOST_COUNT
    assert_final_lineage(test_run, [range(HOST_COUNT)] * state.final_round)
    return status


@pytest.mark.parametrize(
    ("expected_code", "counter_name", "bound"),
    [
        ("backlog_bound", "backlog_round_count", 8),
        ("history_bound", "non_final_round_count", 16),
    ],
)
def test_rounds_stop_at_a_bound_and_resume(tmp_path, expected_code, counter_name, bound):
    status = asyncio.run(run_paused_auditors(tmp_path, expected_code, bound))
    assert getattr(status, counter_name) == bound
