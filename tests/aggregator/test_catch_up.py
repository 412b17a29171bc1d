"""A replaced member: on a slow link, and at the next rollback."""

import asyncio

from roundledger.protocol.encoding import encode
from roundledger.server.aggregator.derive.stepper import Stepper
from tests.aggregator.cluster import Cluster, run_simulated
from tests.simulation.loop import wait_until
from tests.simulation.network import SimulatedTransport

ROUND_SECONDS = 0.2


def limit_download_rate(monkeypatch, node_name, bytes_per_second):
    call, link = SimulatedTransport.call, asyncio.Lock()

    async def call_over_slow_link(transport, target_name, *arguments, timeout_ms):
        reply = await call(transport, target_name, *arguments, timeout_ms=timeout_ms)
        if transport._source_name == node_name and target_name.startswith("aggregator"):
            async with link:
                await asyncio.sleep(len(encode(reply)) / bytes_per_second)
        return reply

    monkeypatch.setattr(SimulatedTransport, "call", call_over_slow_link)


@run_simulated
async def test_a_state_that_takes_many_rounds_to_copy_is_copied_once(monkeypatch):
    cluster = await Cluster(host_count=1, parameter_count=8000, cache_bytes=1).start()
    await cluster.run_rounds(12, is_finalized=True)
    payload_bytes = cluster.nodes[0].members[0].stripe.payload_bytes
    limit_download_rate(monkeypatch, "aggregator-2", payload_bytes / ROUND_SECONDS)
    cluster.crash_node(2)
    cluster.disks[2].wipe()
    cluster.start_node(2)
    # The state has the size of eight updates.
    for _ in range(14):
        await asyncio.gather(cluster.run_rounds(1, is_finalized=True), asyncio.sleep(ROUND_SECONDS))
    assert cluster.nodes[2].is_ready()


@run_simulated
async def test_a_rollback_does_not_make_a_replaced_member_replay_the_run(monkeypatch):
    cluster = await Cluster(cache_bytes=1).start()
    await cluster.run_rounds(20, is_finalized=True)
    await cluster.run_rounds(3)
    cluster.crash_node(2)
    cluster.disks[2].wipe()
    cluster.start_node(2)
    await cluster.wait_for_history()
    await wait_until(cluster.nodes[2].is_ready)
    take_step, round_numbers = Stepper.take_step, []

    def record_step(stepper, round_number, *arguments):
        if stepper is cluster.nodes[2].members[0].deriver.stepper:
            round_numbers.append(round_number)
        return take_step(stepper, round_number, *arguments)

    monkeypatch.setattr(Stepper, "take_step", record_step)
    for process in cluster.processes.values():
        process.thread_delay_ms = (50, 50)
    cluster.replica.convict_participant(0)
    await asyncio.sleep(0.1)
    await cluster.wait_until_ready()
    await cluster.fill_round()
    await cluster.close_round(vote_count=3)
    assert sum(number <= 20 for number in round_numbers) <= 3
