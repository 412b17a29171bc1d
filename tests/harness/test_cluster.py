"""Each fault of `LocalCluster` takes effect on real processes."""

import asyncio

import pytest

from roundledger.harness.cluster import ClusterError, LocalCluster
from roundledger.harness.links import CLIENTS
from roundledger.network.http_transport import HttpTransport
from roundledger.owner.requests import submit_orders
from roundledger.protocol.api.common import Empty, Read
from roundledger.protocol.api.health import GET_HEALTH
from roundledger.protocol.api.reads import GET_STATUS
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.orders import Pause
from roundledger.protocol.replies import UnavailableError
from tests.network.support import wait_until
from tests.support.commands import create_small_run


async def check_link_faults(cluster):
    async with HttpTransport(cluster.node_urls, cluster.trust) as client:
        leader = await cluster.find_leader()
        cluster.links.isolate(leader)
        await cluster.find_leader(excluding=[leader])
        with pytest.raises(UnavailableError, match="no progress"):
            await client.call(leader, GET_HEALTH, Empty(), timeout_ms=300)
        cluster.links.heal()
        cluster.links.shape_traffic([leader], [CLIENTS], delay_ms=300)
        start_time = asyncio.get_running_loop().time()
        await client.call(leader, GET_HEALTH, Empty(), timeout_ms=60_000)
        assert asyncio.get_running_loop().time() - start_time > 0.29


async def check_process_faults(cluster, owner, copy_path):
    leader = await cluster.find_leader()
    cluster.pause_nodes(leader)
    assert await cluster.find_leader() != leader
    cluster.resume_nodes(leader)

    await cluster.copy_node_data("replica-1", copy_path)
    await submit_orders(cluster.directory, [order := owner.sign_order(Pause())])
    await cluster.restore_node_data("replica-1", copy_path)
    cluster.start_nodes("replica-1")
    await cluster.wait_until_ready()
    await cluster.wipe_node("replica-2")
    assert not cluster.nodes["replica-2"].data_directory.exists()
    cluster.start_nodes("replica-2")
    await cluster.wait_until_ready()
    cluster.nodes["replica-0"].process.kill()
    await wait_until(lambda: cluster.nodes["replica-0"].crash_count)
    await cluster.wait_until_ready()
    for name in cluster.run.manifest.list_replica_names():
        status = await cluster.transport.call(name, GET_STATUS, Read(), timeout_ms=60_000)
        assert status.last_order_number == order.body.sequence_number


def test_faults(tmp_path):
    owner = create_small_run(tmp_path / "run", aggregator_count=1)

    async def scenario():
        async with LocalCluster(tmp_path / "run", use_proxies=True) as cluster:
            with pytest.raises(ConfigurationError, match="another process"):
                await LocalCluster(tmp_path / "run").__aenter__()
            await check_link_faults(cluster)
            await check_process_faults(cluster, owner, tmp_path / "copy")
            processes = [node.process for node in cluster.nodes.values()]
        assert sum(node.crash_count for node in cluster.nodes.values()) == 1
        assert None not in [process.get_exit_status() for process in processes]

    asyncio.run(scenario())


def test_node_that_cannot_start_is_reported_with_its_error(tmp_path):
    create_small_run(tmp_path, replica_count=1)
    (tmp_path / "nodes" / "replica-0" / "keys" / "peer.pem").unlink()
    cluster = LocalCluster(tmp_path)
    with pytest.raises(ClusterError, match=r"replica-0 exited.*cannot read .*peer\.pem"):
        asyncio.run(cluster.__aenter__())
    assert not cluster.get_pids()
