"""A reply about final rounds describes the state at its position, also just after a conviction."""

import asyncio

import pytest

from roundledger.protocol.api import attestations, browsing, participation, reads
from roundledger.protocol.replies import NotFoundError
from tests.audits.script import FIRST_AUDITOR
from tests.replica.cluster import simulate
from tests.replica.services import ScriptedReplica
from tests.simulation.loop import SimulatedLoop


async def count_listed(replica):
    reply = await replica.reads.list_rounds(reads.RoundsRead())
    return reply.position, reply.rounds[0].reexecuted_count


async def count_in_round(replica):
    reply = await replica.reads.get_round(reads.RoundRead(1))
    assert reply.summary.reexecuted_count == len(reply.reexecuted_hosts)
    return reply.position, len(reply.reexecuted_hosts)


async def count_round_slots(replica):
    reply = await replica.browsing.list_round_slots(browsing.RoundSlotsRead(1))
    return reply.position, sum(item.is_reexecuted for item in reply.slots)


async def count_host_slots(replica):
    reply = await replica.browsing.list_host_slots(browsing.HostSlotsRead(0, last_round=1))
    return reply.position, 2 + reply.slots[0].is_reexecuted


@pytest.mark.parametrize("yield_count", range(8))
@pytest.mark.parametrize(
    "count_passes", [count_listed, count_in_round, count_round_slots, count_host_slots]
)
def test_count_of_passes_matches_the_position(count_passes, yield_count):
    async def run_scenario():
        replica = ScriptedReplica(auditor_count=1)
        replica.finalize_rounds(2)
        earlier_position = replica.state.position
        read = asyncio.create_task(count_passes(replica))
        for _ in range(yield_count):
            await asyncio.sleep(0)
        replica.convict_participant(FIRST_AUDITOR)
        replica.convict_participant(0)
        assert await read in ((earlier_position, 3), (replica.state.position, 2))

    SimulatedLoop().run(run_scenario())


@simulate()
async def test_lagging_replica_calls_no_enrolled_participant_unknown(cluster):
    name, leader_name = cluster.list_follower_names()[0], cluster.get_leader_name()
    for index, endpoint in enumerate((reads.GET_PARTICIPANT, attestations.GET_CREDIT), 8):
        cluster.network.block([leader_name], [name])
        session = cluster.create_session(f"client-{index}")
        request = participation.EnrollRequest(cluster.keyed_run.build_enrollment(index))
        await session.call([leader_name], participation.ENROLL, request)
        cluster.network.heal()
        assert index not in cluster.nodes[name].state.participants
        await cluster.call_node(name, endpoint, reads.ParticipantRead(index))


@simulate()
async def test_participant_that_may_still_enroll_is_not_found(cluster):
    for endpoint in reads.GET_PARTICIPANT, attestations.GET_CREDIT:
        with pytest.raises(NotFoundError, match="participant 8 is not enrolled"):
            await cluster.call_node("replica-0", endpoint, reads.ParticipantRead(8))
