"""A referee with one device, under more work than it can do at once."""

import asyncio

from roundledger.harness.behaviors import CorruptOperation, StaySilent
from roundledger.harness.faulty_program import corrupt_operation
from roundledger.protocol.manifest import PolicyV2
from roundledger.server.referee.settings import RefereeSettings
from tests.client.scenarios import create_cluster
from tests.referee.scenarios import ManualAuditor, record_verdicts
from tests.simulation.loop import wait_until


def test_struck_updates_without_a_pass_overtake_older_false_challenges():
    cluster = create_cluster(
        policy_type=PolicyV2, replica_count=1, start_host_count=3, last_round=3, round_ms=500
    )
    cluster.referee_settings = RefereeSettings(max_reexecutions=1)
    verdicts = record_verdicts(cluster)

    async def run_scenario():
        cluster.start_nodes()
        cluster.nodes["referee-0"].engine.pace = lambda job: 1
        honest, *liars = await asyncio.gather(
            *(ManualAuditor(cluster, i).enroll() for i in (50, 51, 52))
        )
        for index in range(3):
            behaviors = [StaySilent(), CorruptOperation()] if index == 0 else [StaySilent()]
            cluster.start_participant(index, behaviors=behaviors)
        await honest.open_challenge(3, 0)
        for host_index, liar in enumerate(liars, 1):
            liar.program = corrupt_operation(liar.program, 1, 0)
            await liar.open_challenge(1, host_index)
        await wait_until(lambda: len(verdicts) >= 5, interval_ms=100)

    cluster.loop.run(run_scenario())
    slots = [verdict.header.body.slot for verdict in verdicts]
    expected = [(3, 0), (1, 0), (2, 0), (1, 1), (1, 2)]
    assert [(slot.round_number, slot.host_index) for slot in slots] == expected
