"""A leader whose plans take seconds, although its pings are fast, as on a saturated core."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.protocol.entries import Tick
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.orders import Order, Pause
from tests.client.scenarios import create_cluster
from tests.simulation.loop import wait_until

PLAN_SECONDS = 1.5
OBSERVATION_SECONDS = 20


def measure_clock_rate(round_ms, own_work_ms):
    """Return the rate of ledger time, and the number of elections since the slowdown."""
    cluster = create_cluster(
        policy_type=PolicyV2, start_host_count=1, round_ms=round_ms, window_ms=round_ms
    )

    def find_leader():
        replicas = (cluster.nodes[name] for name in cluster.replica_names)
        return next(replica for replica in replicas if replica.log.is_leader)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        await cluster.wait_for_state(lambda state: state.open_round)
        leader = find_leader()
        term, plan_commands = leader.log.term, leader._leader._planner.plan_commands
        for name in cluster.replica_names:
            cluster.nodes[name]._transfer._measure_work_ms = lambda: 50
        leader._transfer._measure_work_ms = lambda: own_work_ms
        leader._leader._planner.plan_commands = lambda *item: plan_commands(*item) or [Tick()]

        async def read_slowly(*arguments):
            await asyncio.sleep(PLAN_SECONDS)
            return await read_entries(*arguments)

        read_entries, leader.log.read_entries = leader.log.read_entries, read_slowly
        await asyncio.sleep(OBSERVATION_SECONDS)
        start_ms = find_leader()._leader._planner.clock.time_ms
        await asyncio.sleep(OBSERVATION_SECONDS)
        elapsed_ms = find_leader()._leader._planner.clock.time_ms - start_ms
        return elapsed_ms / 1000 / OBSERVATION_SECONDS, find_leader().log.term - term

    return cluster.loop.run(run_scenario())


@pytest.mark.parametrize(("round_ms", "election_count"), [(90_000, 0), (20_000, 1)])
def test_ledger_time_keeps_its_pace(round_ms, election_count):
    assert measure_clock_rate(round_ms, 200) == (pytest.approx(1, abs=0.02), election_count)


def test_slow_leader_stays_if_no_machine_is_faster():
    rate, election_count = measure_clock_rate(20_000, own_work_ms=60)
    assert rate < 0.9 and election_count == 0


def test_order_waits_for_room_on_a_slow_disk():
    cluster = create_cluster(policy_type=PolicyV2, start_host_count=1)
    log_settings = replace(cluster.replica_settings.log, max_unsaved_bytes=1)
    cluster.replica_settings = replace(cluster.replica_settings, log=log_settings)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        await cluster.wait_for_state(lambda state: state.head_round)
        name = next(name for name in cluster.replica_names if cluster.nodes[name].log.is_leader)
        cluster.processes[name].thread_delay_ms = (100, 100)
        await wait_until(lambda: cluster.nodes[name].log._core.log.is_backlogged, interval_ms=1)
        order = cluster.keyed_run.owner_key.sign(cluster.run.run_id, Order(1, Pause()))
        transport = cluster.network.create_transport("owner")
        await transport.call(name, SUBMIT_ORDER, OrderRequest(order), timeout_ms=5000)
        assert cluster.nodes[name].state.orders == [order]

    cluster.loop.run(run_scenario())
