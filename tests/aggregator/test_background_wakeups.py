"""A long round's routine events cause few passes of a stripe's background work."""

import asyncio

from msgspec.structs import replace

from roundledger.concurrency import TaskScope, get_monotonic_ms
from roundledger.server.aggregator.endpoints import RelayRequest
from roundledger.server.aggregator.repair.queue import Repair, RepairPriority, RepairQueue
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.aggregator.tasks import ChangeSignal, RetrySchedule
from tests.aggregator.cluster import Cluster, run_simulated
from tests.ledger.script import POLICY


@run_simulated
async def test_queries_and_arriving_relays_cause_one_pass_per_thirtieth_of_a_round():
    cluster = await Cluster(policy=replace(POLICY, round_ms=90_000)).start()
    cluster.is_receiving = lambda: True
    cluster.replica.open_round()
    await asyncio.sleep(1)
    member, header = cluster.nodes[0].members[0], cluster.build_uploads(0)[0].header
    first_version = member.store.changes.background.version
    for _ in range(300):
        request = RelayRequest(0, cluster.state.log_index, (header,), (None,), (None,))
        await member.replicator.handle_relay(request)
        await asyncio.sleep(0.1)
    assert 9 <= member.store.changes.background.version - first_version <= 11


@run_simulated
async def test_queues_that_start_apart_poll_at_the_same_times():
    poll_times_ms = []

    def list_rounds():
        poll_times_ms.append(get_monotonic_ms())
        return []

    async with TaskScope() as scope:
        for _ in range(2):
            retries = RetrySchedule(AggregatorSettings())
            repair = Repair(
                RepairPriority.NORMAL, list_rounds, None, retries, poll_interval_ms=1000
            )
            scope.create_task(RepairQueue([repair], ChangeSignal(), 200).run())
            await asyncio.sleep(0.3)
        poll_times_ms.clear()
        await asyncio.sleep(5)
    assert (len(poll_times_ms), len(set(poll_times_ms))) == (10, 5)
