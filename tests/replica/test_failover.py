"""Leader changes and partitions, as clients and ledger followers see them. Times are simulated."""

import asyncio

import pytest

from roundledger.protocol import entries
from roundledger.protocol.api import nodes, participation, reads
from roundledger.protocol.replies import UnavailableError
from roundledger.server import follower as follower_module
from tests.replica.cluster import HOSTS, ReplicaCluster, ScriptedAggregator
from tests.simulation.loop import wait_until


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("is_black_holed", [False, True])
@pytest.mark.parametrize("replica_count", [3, 5])
def test_leader_death_just_before_the_deadline_loses_no_update(seed, is_black_holed, replica_count):
    cluster = ReplicaCluster(seed, replica_count, seal_when_complete=False)

    async def run_scenario():
        headers = list(map(cluster.build_header, HOSTS))
        await cluster.upload_headers(headers[:1])
        await asyncio.sleep(0.85)
        leader_name, death_time = cluster.get_leader_name(), cluster.loop.time()
        cluster.kill_process(leader_name)
        if is_black_holed:
            cluster.isolate_nodes([leader_name])
        cluster.durable_headers.append(headers[1])
        await wait_until(cluster.get_leader_name)
        # This host has had to move from the dead machine.
        await asyncio.sleep(0.3)
        await cluster.upload_headers(headers[2:])
        await wait_until(lambda: cluster.state.head_round == 1)
        assert cluster.state.head_commit.contribution_count == len(HOSTS)
        assert cluster.loop.time() - death_time < 1.5

    cluster.run_scenario(run_scenario)


@pytest.mark.parametrize("is_leader", [False, True])
def test_isolated_replica_answers_only_status(is_leader):
    cluster = ReplicaCluster()

    async def run_scenario():
        name = cluster.get_leader_name() if is_leader else cluster.list_follower_names()[0]
        duties = await cluster.call_node(name, participation.POLL_DUTIES, cluster.build_poll(0))
        cluster.isolate_nodes([name])
        enrollment = participation.EnrollRequest(cluster.keyed_run.build_enrollment(9))
        for endpoint, request in (
            (participation.POLL_DUTIES, cluster.build_poll(0, duties.version, wait_ms=30_000)),
            (participation.ENROLL, enrollment),
            (reads.LIST_ROUNDS, reads.RoundsRead()),
            (reads.READ_ENTRIES, reads.EntriesRead(1_000, wait_ms=30_000)),
        ):
            with pytest.raises(UnavailableError, match="is not serving"):
                await asyncio.wait_for(cluster.call_node(name, endpoint, request), 1.5)
        status = await cluster.fetch_status(name)
        assert not status.is_serving
        assert status.waiting_for.code == "quorum"
        cluster.network.heal()
        await wait_until(lambda: cluster.is_ready(name))
        await cluster.call_node(name, participation.ENROLL, enrollment)

    cluster.run_scenario(run_scenario)


@pytest.mark.parametrize("replica_count", [1, 3])
def test_pausing_every_replica_does_not_advance_ledger_time(replica_count):
    cluster = ReplicaCluster(replica_count=replica_count, round_ms=5_000)

    async def run_scenario():
        await cluster.upload_headers([cluster.build_header(0)])
        for name in cluster.replica_names:
            cluster.processes[name].pause()
        await asyncio.sleep(20)
        for name in cluster.replica_names:
            cluster.processes[name].resume()
        await asyncio.sleep(3)
        assert cluster.state.open_round.round_number == 1
        await wait_until(lambda: cluster.state.head_round == 1)

    cluster.run_scenario(run_scenario)


def test_slow_commits_do_not_advance_ledger_time_while_the_aggregators_are_down():
    cluster = ReplicaCluster(round_ms=20_000)

    async def run_scenario():
        for name in cluster.replica_names:
            cluster.processes[name].thread_delay_ms = (600, 600)
        await asyncio.sleep(1)
        for name in cluster.run.manifest.list_group_names(0):
            cluster.processes[name].pause()
        await asyncio.sleep(5)
        time_ms = cluster.state.time_ms
        await asyncio.sleep(10)
        assert cluster.state.time_ms == time_ms

    cluster.run_scenario(run_scenario)


def test_aggregators_that_cannot_reach_the_leader_work_through_another_replica():
    cluster = ReplicaCluster()

    async def run_scenario():
        leader_name = cluster.get_leader_name()
        cluster.network.partition([leader_name], cluster.run.manifest.list_group_names(0))
        await cluster.finalize_rounds(3)
        assert cluster.get_leader_name() == leader_name

    cluster.run_scenario(run_scenario)


def test_follower_starts_from_a_snapshot_and_loads_another_after_a_long_absence(monkeypatch):
    monkeypatch.setattr(follower_module, "MAX_LAG_ENTRIES", 10)
    cluster = ReplicaCluster()

    async def run_scenario():
        await cluster.finalize_rounds(2)
        cluster.kill_process("aggregator-2")
        follower, reset_rounds, outcomes = ScriptedAggregator(cluster, 2).follower, [], []
        follower.reset_listeners.append(lambda: reset_rounds.append(follower.state.final_round))
        follower.entry_listeners.append(outcomes.append)
        await wait_until(lambda: follower.is_current)
        cluster.isolate_nodes(["aggregator-2"])
        await cluster.finalize_rounds(3)
        await wait_until(lambda: not follower.is_current)
        with pytest.raises(UnavailableError):
            await follower.synchronize()
        cluster.network.heal()
        await wait_until(lambda: follower.is_current)
        await cluster.finalize_rounds(1)
        await follower.synchronize()
        assert reset_rounds == [2, 5]
        assert [item.final_round.commit.round_number for item in outcomes if item.final_round] == [
            6
        ]
        await wait_until(lambda: follower.state == cluster.state)

    cluster.run_scenario(run_scenario)


def test_follower_makes_progress_when_every_reply_is_slow():
    cluster = ReplicaCluster()

    def delay_polls(service):
        handler = service.bindings[nodes.FOLLOW_LEDGER.name].handler

        async def follow_slowly(request):
            await asyncio.sleep(1)
            return await handler(request)

        service.bind(nodes.FOLLOW_LEDGER, follow_slowly)

    async def run_scenario():
        for replica in cluster.nodes.values():
            delay_polls(replica.service)
        await cluster.finalize_rounds(5)
        assert cluster.state.final_round == 5

    cluster.run_scenario(run_scenario)


def test_proposal_returns_the_ledgers_rejection():
    cluster = ReplicaCluster()

    async def run_scenario():
        follower = cluster.aggregators[0].follower
        reply = await follower.propose(entries.RecordScreens(seal_index=1, host_indexes=()))
        assert reply.rejection == "seal_index=1 is not a current seal"
        assert follower.state.log_index >= reply.position.log_index

    cluster.run_scenario(run_scenario)
