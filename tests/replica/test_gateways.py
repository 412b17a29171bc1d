"""A gateway answers as its replica would, and shields it from the number of its clients."""

import asyncio
from collections import Counter
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from roundledger.planning.audits import base
from roundledger.protocol import entries
from roundledger.protocol.api import participation, reads
from roundledger.protocol.api.common import Read
from roundledger.protocol.errors import CorruptMemoryError
from roundledger.protocol.replies import InvalidRequestError, NotFoundError, UnavailableError
from roundledger.protocol.rpc import NodeRole
from roundledger.server.gateway import sizing
from roundledger.server.gateway.endpoints import RELAY_REQUEST
from roundledger.server.replica.gateway import endpoints
from roundledger.server.replica.gateway.mirror import IDLE_INTERVAL_MS
from tests.replica.cluster import AUDITOR, ReplicaCluster
from tests.simulation.gateways import SimulatedGateways
from tests.simulation.loop import wait_until

GIBIBYTE = 1024**3


class GatewayCluster(ReplicaCluster):
    """Each replica has two gateways, and `call_gateway` selects one."""

    def __init__(self):
        super().__init__()
        self.errors, self.call_counts = [], Counter()
        self.gateways = SimulatedGateways(self, 2, lambda _, error: not self.errors.append(error))
        self.gateways.network.long_delay_rate = 0
        self.gateways.network.observe_call = lambda *call: self.call_counts.update([call[2]])

    def serve_node(self, name, node, process):
        super().serve_node(name, node, process)
        self.gateways.start_gateways(name)

    def get_gateway(self, name, index=0):
        return self.gateways.members[name][f"{name}/gateway-{index}"]

    async def wait_for_mirrors(self):
        def have_all_caught_up():
            members = [item for items in self.gateways.members.values() for item in items.values()]
            return all(gateway.mirror and gateway.mirror.has_caught_up for gateway, _ in members)

        await wait_until(have_all_caught_up)

    async def call_gateway(self, name, endpoint, request, index=0):
        gateway, process = self.get_gateway(name, index)
        return await process.create_task(gateway.service.dispatch(endpoint, request))

    async def poll_gateway(self, name, *arguments, **options):
        request = replace(self.build_poll(*arguments, **options), min_log_index=0)
        return await self.call_gateway(name, participation.POLL_DUTIES, request)


def simulate_gateways(scenario):
    def run_test():
        cluster = GatewayCluster()

        async def run_scenario():
            await cluster.wait_for_mirrors()
            await wait_until(lambda: all(node.state.open_round for node in cluster.nodes.values()))
            await scenario(cluster, cluster.list_follower_names()[0])
            assert not cluster.errors

        cluster.run_scenario(run_scenario)

    return run_test


@pytest.mark.parametrize(
    ("core_count", "memory_gib", "expected"),
    [(2, 128, 0), (32, 1, 0), (4, 16, 2), (8, 32, 4), (64, 256, 8)],
)
def test_count_is_limited_by_the_machine(core_count, memory_gib, expected):
    assert sizing.compute_max_count(core_count, memory_gib * GIBIBYTE) == expected


@pytest.mark.parametrize(
    ("host_count", "connection_count", "core_shares", "expected"),
    [
        (600, 1_500, [], 0),
        (600, 3_000, [], 1),
        (6_000, 0, [], 2),
        (20_000, 0, [], 4),
        (600, 13_000, [0.1], 3),
        (3_000, 3_000, [0.7, 0.9], 3),
        (3_000, 3_000, [0.9, 0], 1),
    ],
)
def test_count_follows_the_run_and_the_load(host_count, connection_count, core_shares, expected):
    load = host_count, connection_count, core_shares
    assert sizing.compute_needed_count(NodeRole.REPLICA, *load) == expected


def test_only_an_aggregator_starts_a_gateway_for_the_bursts_of_a_smaller_fleet():
    counts = [
        sizing.compute_needed_count(role, host_count, 0, [], seal_when_complete=True)
        for role in (NodeRole.AGGREGATOR, NodeRole.REPLICA)
        for host_count in (100, 600)
    ]
    assert counts == [0, 1, 0, 0]


@simulate_gateways
async def test_polls_and_passes_are_not_relayed(cluster, name):
    await cluster.commit_round()
    cluster.call_counts.clear()
    version, audits = None, ()
    while not audits:
        duties = await cluster.poll_gateway(name, AUDITOR, version, wait_ms=1_000)
        version, audits = duties.version, duties.audits
    commands = cluster.record_commands()
    forged = cluster.build_pass(audits[0])
    forged = replace(forged, audit_pass=replace(forged.audit_pass, signature=bytes(64)))
    with pytest.raises(InvalidRequestError, match="signature"):
        request = participation.PassesRequest((forged,))
        await cluster.call_gateway(name, participation.SUBMIT_PASSES, request)
    passes = tuple(map(cluster.build_pass, audits))
    request = participation.PassesRequest(passes)
    reply = await cluster.call_gateway(name, participation.SUBMIT_PASSES, request)
    assert entries.RecordPasses(tuple(item.audit_pass for item in passes)) in commands
    assert reply.position.log_index > duties.position.log_index
    assert cluster.call_counts[RELAY_REQUEST] == 0


@simulate_gateways
async def test_passes_of_all_gateways_and_replicas_share_one_entry(cluster, name):
    for _ in range(3):
        await cluster.commit_round()
    audits = ()
    while len(audits) < 3:
        audits = await cluster.wait_for_audits()
    commands, other_name = cluster.record_commands(), cluster.list_follower_names()[1]

    async def submit_pass(task, name, index):
        request = participation.PassesRequest((cluster.build_pass(task),))
        await cluster.call_gateway(name, participation.SUBMIT_PASSES, request, index)

    with (
        patch.object(base, "MIN_BATCHING_HOST_COUNT", 1),
        patch.object(base, "compute_entry_spacing_ms"),
    ):
        base.compute_entry_spacing_ms.return_value = 300
        await asyncio.gather(*map(submit_pass, audits, (name, name, other_name), (0, 1, 0)))
    assert [len(item.passes) for item in commands if type(item) is entries.RecordPasses] == [3]


@simulate_gateways
async def test_lagging_gateway_answers_nothing_older_than_its_replica_has(cluster, name):
    await cluster.poll_gateway(name, 0)
    cluster.gateways.network.delay_ms = (100, 100)
    await cluster.enroll_participant(7)
    await wait_until(lambda: 7 in cluster.nodes[name].state.participants)
    log_index = cluster.nodes[name].state.log_index
    assert cluster.get_gateway(name)[0].mirror.state.log_index < log_index
    assert (await cluster.poll_gateway(name, 0)).position.log_index >= log_index


@simulate_gateways
async def test_parked_poll_needs_a_barrier_only_if_no_later_call_has_fetched_entries(cluster, name):
    version = (await cluster.poll_gateway(name, 0)).version
    cluster.call_counts.clear()
    await cluster.poll_gateway(name, 0, version, wait_ms=1_000)
    assert cluster.call_counts[endpoints.PASS_BARRIER] == 0
    cluster.gateways.network.delay_ms = (100, 100)
    await cluster.enroll_participant(7)
    await wait_until(lambda: 7 in cluster.nodes[name].state.participants)
    log_index = cluster.nodes[name].state.log_index
    assert cluster.get_gateway(name)[0].mirror.state.log_index < log_index
    duties = await cluster.poll_gateway(name, 0, version, wait_ms=1)
    assert duties.position.log_index >= log_index


@simulate_gateways
async def test_min_log_index_beyond_the_replica_is_refused(cluster, name):
    future_index = cluster.state.log_index + 1_000
    poll = replace(cluster.build_poll(0), min_log_index=future_index)
    requests = (
        (participation.POLL_DUTIES, poll),
        (reads.GET_STATUS, Read(min_log_index=future_index)),
        (reads.GET_CERTIFICATE, reads.CertificateRead(min_log_index=future_index)),
    )
    for endpoint, request in requests:
        with pytest.raises(UnavailableError, match="is behind min_log_index"):
            await cluster.call_gateway(name, endpoint, request)
    with pytest.raises(NotFoundError, match="not final"):
        await cluster.call_gateway(name, reads.GET_CERTIFICATE, reads.CertificateRead())


@simulate_gateways
async def test_replica_without_a_quorum_ends_its_gateways_polls(cluster, name):
    version = (await cluster.poll_gateway(name, 0)).version
    poll = asyncio.create_task(cluster.poll_gateway(name, 0, version, wait_ms=30_000))
    await asyncio.sleep(0.1)
    cluster.isolate_nodes([name])
    with pytest.raises(UnavailableError, match="is not serving"):
        await asyncio.wait_for(poll, 2)
    with pytest.raises(UnavailableError, match="is not serving"):
        await cluster.poll_gateway(name, 0)


@simulate_gateways
async def test_gateway_refuses_what_the_fork_guard_refuses(cluster, name):
    cluster.nodes[name]._cluster.forks.explain_refusal = lambda _: "a fork"
    with pytest.raises(UnavailableError, match="a fork"):
        await cluster.poll_gateway(name, 0)
    await asyncio.sleep(0.5)
    with pytest.raises(UnavailableError, match="a fork"):
        request = participation.PassesRequest(())
        await cluster.call_gateway(name, participation.SUBMIT_PASSES, request)


@simulate_gateways
async def test_gateway_of_a_paused_replica_answers_no_parked_poll(cluster, name):
    version = (await cluster.poll_gateway(name, 0)).version
    poll = asyncio.create_task(cluster.poll_gateway(name, 0, version, wait_ms=1_000))
    await asyncio.sleep(0.1)
    cluster.processes[name].pause()
    await asyncio.sleep(3)
    assert not poll.done()
    cluster.processes[name].resume()
    await asyncio.wait([poll])
    poll.exception()


@simulate_gateways
async def test_idle_gateways_fetch_entries_in_batches_until_a_poll_arrives(cluster, name):
    cluster.call_counts.clear()
    start_seconds = cluster.loop.time()
    for index in range(10, 50):
        request = participation.EnrollRequest(cluster.keyed_run.build_enrollment(index))
        await cluster.create_session(name).call_replica(participation.ENROLL, request)
    interval_count = 1000 * (cluster.loop.time() - start_seconds) / IDLE_INTERVAL_MS
    assert cluster.call_counts[endpoints.FOLLOW_REPLICA] <= 6 * (interval_count + 2) < 40
    await asyncio.wait_for(cluster.poll_gateway(name, 49), 0.05)


@simulate_gateways
async def test_repeated_enrollments_reach_the_replica_once(cluster, name):
    request = participation.EnrollRequest(enrollment := cluster.keyed_run.build_enrollment(9))
    cluster.call_counts.clear()
    for _ in range(2):
        calls = (cluster.call_gateway(name, participation.ENROLL, request) for _ in range(20))
        assert {reply.participant_index for reply in await asyncio.gather(*calls)} == {9}
    assert cluster.call_counts[RELAY_REQUEST] == 1
    forged = replace(enrollment, invite=replace(enrollment.invite, signature=bytes(64)))
    with pytest.raises(InvalidRequestError, match="signature"):
        await cluster.call_gateway(name, participation.ENROLL, participation.EnrollRequest(forged))
    cluster.nodes[name]._cluster.forks.is_verified = lambda: False
    with pytest.raises(UnavailableError, match="not an old copy"):
        await cluster.call_gateway(name, participation.ENROLL, request)


@simulate_gateways
async def test_equal_reads_share_a_call(cluster, name):
    cluster.call_counts.clear()
    requests = [Read(min_log_index=index % 5) for index in range(500)]
    calls = (cluster.call_gateway(name, reads.GET_STATUS, request) for request in requests)
    assert {status.node_name for status in await asyncio.gather(*calls)} == {name}
    assert cluster.call_counts[RELAY_REQUEST] == 1


@simulate_gateways
async def test_new_leader_learns_who_polls_a_gateway(cluster, name):
    version = (await cluster.poll_gateway(name, AUDITOR)).version
    poll = asyncio.create_task(cluster.poll_gateway(name, AUDITOR, version, wait_ms=30_000))
    await asyncio.sleep(0.1)
    cluster.kill_process(cluster.get_leader_name())
    leader = cluster.nodes[await wait_until(cluster.get_leader_name)]._leader

    def list_live_indexes():
        return leader._planner._presences.list_indexes() if leader._planner else ()

    await wait_until(lambda: AUDITOR in list_live_indexes(), 200)
    poll.cancel()


@simulate_gateways
async def test_gateway_with_a_wrong_state_starts_again(cluster, name):
    state = cluster.get_gateway(name)[0].mirror.state
    state.next_contribution_id += 1
    await cluster.enroll_participant(7)
    await wait_until(lambda: cluster.errors)
    assert cluster.errors.pop().subgroup(CorruptMemoryError)
    await asyncio.sleep(0.5)
    await cluster.wait_for_mirrors()
    assert cluster.get_gateway(name)[0].mirror.state.next_contribution_id == 0
