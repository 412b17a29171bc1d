"""The replicas' copies of the owner's invite count."""

import pytest

from roundledger.protocol.api.ownership import (
    EXCHANGE_INVITE_COUNT,
    IssuedInvites,
    IssuedInvitesMessage,
)
from tests.replica.cluster import simulate
from tests.simulation.disk import MemoryDisk
from tests.simulation.loop import wait_until


async def exchange_count(cluster, name, invite_count):
    issued = cluster.keyed_run.owner_key.sign(cluster.run.run_id, IssuedInvites(invite_count))
    reply = await cluster.call_node(name, EXCHANGE_INVITE_COUNT, IssuedInvitesMessage(issued))
    return reply.issued.body.invite_count


def is_copy_complete(cluster, name):
    metrics = cluster.processes[name].call(cluster.nodes[name].collect_metrics)
    return not metrics["roundledger_replica_uncopied_entries"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only `invite` stores the count")
@simulate()
async def test_invite_count_survives_the_replacement_of_every_replica(cluster):
    for name in cluster.replica_names:
        await exchange_count(cluster, name, 7)
    for name in cluster.replica_names:
        await cluster.restart_replica(name, MemoryDisk.wipe)
        await wait_until(lambda name=name: is_copy_complete(cluster, name))
    assert [await exchange_count(cluster, name, 0) for name in cluster.replica_names] == [7] * 3
