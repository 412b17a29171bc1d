"""Fleet commands against real nodes."""

import asyncio
import os
import signal

import pytest

from roundledger.client.events import AuditPassed, Enrolled
from roundledger.harness.fleet import FleetError
from roundledger.harness.scripted import ParticipantEnded
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.reads import GET_STATUS
from tests.cluster.support import start_test_run


def is_at_backlog_bound(status):
    return status.waiting_for and status.waiting_for.code == "backlog_bound"


def test_fleet_pauses_restarts_and_reports_a_dead_worker(tmp_path):
    async def run_scenario():
        async with start_test_run(tmp_path, 4, last_round=4, backlog_bound=2) as test_run:
            fleet = test_run.fleet
            auditor_index = await test_run.start_paused_auditor()
            specs = await test_run.start_hosts(4)
            await test_run.wait_for_state(lambda state: state.head_round == 2)
            # An election or a late report of an aggregator shows another blocker for a moment.
            status = await test_run.wait_for_reply(
                "replica-0", GET_STATUS, Read(), is_at_backlog_bound
            )
            assert (status.head_round, status.final_round) == (2, 0)

            await fleet.stop_participants([1])
            assert test_run.list_events(ParticipantEnded) == [ParticipantEnded(None)]
            assert not test_run.list_events(AuditPassed)
            await fleet.start_participants(specs[:1])
            await fleet.resume_participants([auditor_index])
            state = await test_run.wait_for_state(lambda state: state.is_run_complete)
            assert state.lineage_contribution_count == 16
            assert len(test_run.list_events(Enrolled, 1)) == 2

            os.kill(fleet.get_pids()[0], signal.SIGKILL)
            await test_run.wait_for_state(lambda state: False)

    with pytest.raises(FleetError, match="a fleet process exited"):
        asyncio.run(run_scenario())
