"""What a challenger learns of the referee's verdict."""

from unittest.mock import Mock

import pytest

from roundledger.client.duties.auditor import fetch_challenge_outcome
from roundledger.harness.behaviors import CorruptOperation
from roundledger.harness.faulty_program import corrupt_operation
from roundledger.protocol.history import Offence
from roundledger.protocol.manifest import PolicyV2
from tests.client.scenarios import create_cluster
from tests.referee.scenarios import ManualAuditor, wait_for_offences

CHALLENGER = 50


@pytest.mark.parametrize("is_host_honest", [True, False])
def test_challenger_that_loses_the_game_learns_what_the_referee_found(is_host_honest):
    cluster = create_cluster(policy_type=PolicyV2, start_host_count=1, move_timeout_ms=100_000)

    async def run_scenario():
        cluster.start_nodes()
        cluster.nodes["referee-0"].engine.pace = lambda job: 2
        auditor = await ManualAuditor(cluster, CHALLENGER).enroll()
        auditor.program = corrupt_operation(auditor.program, 0, 0)
        behaviors = [] if is_host_honest else [CorruptOperation(step_index=1, operation_index=0)]
        cluster.start_participant(0, behaviors=behaviors)
        task = await auditor.open_challenge(1, 0)
        auditor.start_responding(task)
        assert (await wait_for_offences(cluster, 1))[CHALLENGER] is Offence.FALSE_OPERATION
        auditor.session.observe_position(cluster.observer.state.position)
        context = Mock(session=auditor.session, participant_index=CHALLENGER)
        return await fetch_challenge_outcome(context, task.header.body)

    assert cluster.loop.run(run_scenario()) == (is_host_honest, True)
