"""What `incomplete_final_rounds` = 0 promises about a replaced member."""

import asyncio
from random import Random

import pytest

from tests.aggregator.cluster import Cluster, create_archive, run_simulated
from tests.aggregator.test_selective_rollback import (
    SELECTIVE,
    commit_sealed_rounds,
    sum_rounds_again,
)
from tests.simulation.loop import wait_until


async def replace_member(cluster, index):
    """Follow the documented procedure."""
    cluster.crash_node(index)
    cluster.disks[index].wipe()
    cluster.start_node(index)
    node = cluster.nodes[index]
    await wait_until(
        lambda: node.is_ready() and not cluster.get_metric(index, "incomplete_final_rounds"),
        interval_ms=1,
    )


@run_simulated
async def test_a_complete_replacement_holds_the_rounds_that_are_not_final():
    cluster = await Cluster(12, policy=SELECTIVE).start()
    cluster.block_referee()
    await cluster.run_rounds(4)
    await sum_rounds_again(cluster)
    await commit_sealed_rounds(cluster)
    await replace_member(cluster, 0)
    cluster.crash_node(1)
    cluster.crash_node(2)
    await cluster.check_all_rounds(0)
    for commit in cluster.state.rollbacks[0].abandoned:
        await cluster.check_objects(0, commit)


# With 12 hosts, the rounds' sums are stored, and the peers keep an earlier final snapshot.
@pytest.mark.parametrize("host_count", [3, 12])
@run_simulated
async def test_a_replaced_group_rolls_back_without_the_archive(host_count):
    archive = create_archive()
    cluster = await Cluster(host_count, archive=archive, cache_bytes=1).start()
    await cluster.run_rounds(3)
    for _ in range(5):
        await cluster.run_rounds(1)
        await cluster.finalize_oldest_round()
        await asyncio.sleep(5)
    for index in cluster.indexes:
        await replace_member(cluster, index)
    with archive.fail_requests(Random(1)):
        cluster.replica.convict_participant(0)
        await cluster.wait_until_ready()
        await cluster.run_rounds(4)


@run_simulated
async def test_a_member_that_lacks_the_ledger_does_not_call_itself_complete():
    cluster = await Cluster().start()
    await cluster.run_rounds(2, is_finalized=True)
    await cluster.wait_for_history()
    cluster.isolate_node(0)
    await asyncio.sleep(5)
    assert cluster.get_metric(0, "incomplete_final_rounds")
    cluster.crash_node(0)
    cluster.disks[0].wipe()
    cluster.start_node(0)
    await asyncio.sleep(5)
    assert cluster.get_metric(0, "incomplete_final_rounds")
