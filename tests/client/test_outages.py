"""Volunteers return soon after an outage that has lost their requests without a reset."""

import asyncio
import math
from random import Random

import pytest

from roundledger.client.calls.call_schedule import STALL_TIMEOUT_MS, CallSchedule, CallTiming
from roundledger.client.calls.retry_policy import get_retry_policy
from roundledger.client.calls.session import Session
from roundledger.client.events import SlotStarted
from roundledger.concurrency import get_monotonic_ms
from roundledger.network.node_health import NodeHealth
from roundledger.protocol.api.stripes import GET_WEIGHTS, UPLOAD_STRIPE, ObjectRead
from tests.aggregator.cluster import run_simulated
from tests.client.scenarios import create_cluster
from tests.client.test_session import NAMES, SILENT_MS, ScriptedTransport
from tests.simulation.loop import wait_until


@pytest.mark.parametrize("outage_seconds", [5, 8])
def test_hosts_continue_before_their_stall_timeout_after_all_replicas_lose_power(outage_seconds):
    cluster = create_cluster(start_host_count=3)
    names = cluster.run.manifest.list_replica_names()

    async def measure_recovery_ms():
        cluster.start_nodes()
        for index in range(3):
            cluster.start_participant(index)
        await cluster.wait_for_state(lambda state: state.head_round == 1)
        cluster.isolate_nodes(names)
        for name in names:
            cluster.kill_process(name)
        await asyncio.sleep(outage_seconds)
        cluster.network.heal()
        start_ms, event_count = get_monotonic_ms(), len(cluster.list_events(SlotStarted))
        for name in names:
            cluster.start_node(name)
        await wait_until(lambda: len(cluster.list_events(SlotStarted)) >= event_count + 3)
        return get_monotonic_ms() - start_ms

    assert cluster.loop.run(measure_recovery_ms()) < STALL_TIMEOUT_MS / 2


def test_silent_aggregator_stays_suspected_after_a_wait_for_its_turn():
    suspects, timing = NodeHealth(20_000), CallTiming(0, 100, 100, 0, math.inf, 1000, None)
    policy = get_retry_policy(UPLOAD_STRIPE)
    schedule = CallSchedule("ab", policy, timing, suspects, NodeHealth(0), Random(0), 0)
    schedule.start_attempt("a", 0)
    schedule.record_progress("a", 1000, 0)
    schedule.start_attempt("b", 1100)
    schedule.record_reply("b", 1110)
    assert suspects.is_suspected("a", 1110)


@pytest.mark.parametrize("endpoint", [GET_WEIGHTS, UPLOAD_STRIPE], ids=lambda item: item.name)
@run_simulated
async def test_transfer_that_an_outage_lost_is_repeated_before_its_stall_timeout(endpoint):
    transport = ScriptedTransport()
    transport.latencies_ms = dict.fromkeys(NAMES, SILENT_MS)
    session = Session(transport, NAMES, Random(0), affinity=0)
    session.min_hedge_ms = 100
    session.record_latency(endpoint.name, 1)
    task = asyncio.create_task(session.call(NAMES[:3], endpoint, ObjectRead(0, 1, bytes(32))))
    await asyncio.sleep(5)
    transport.latencies_ms = dict.fromkeys(NAMES, 1)
    done, _ = await asyncio.wait([task], timeout=10)
    await task
    assert done
