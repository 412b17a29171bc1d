"""Status names each fault of a real node process, and a node reloads its certificate."""

import asyncio
import signal
import ssl
from contextlib import suppress
from urllib.parse import urlsplit

from roundledger.harness.cluster import LocalCluster
from roundledger.harness.links import CLIENTS
from roundledger.protocol.replies import UnavailableError
from roundledger.server.config import SERVER_IDENTITY_FILE
from tests.support.commands import TIMEOUT_SECONDS, create_small_run


async def wait_for_node(cluster, node_name, state, problem_code=None):
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while True:
            with suppress(UnavailableError):
                for node in (nodes := (await cluster.fetch_status("replica-0")).nodes):
                    codes = {None, *(problem.code for problem in node.problems)}
                    if (node.node_name, node.state) == (node_name, state) and problem_code in codes:
                        return nodes
            await asyncio.sleep(0.1)


async def check_faults(cluster):
    marker = cluster.nodes["replica-1"].directory / "stall"
    marker.touch()
    cluster.links.partition(["referee-0"], [CLIENTS])
    await wait_for_node(cluster, "replica-1", "disk_stalled")
    await wait_for_node(cluster, "referee-0", "url_unreachable")
    marker.unlink()
    cluster.links.heal()
    cluster.links.partition(["aggregator-2"], ["aggregator-0", "aggregator-1"])
    nodes = await wait_for_node(cluster, "aggregator-2", "cut_off")
    names = [node.node_name for node in nodes for item in node.problems if item.code == "cut_off"]
    assert names == ["aggregator-2"]
    cluster.links.partition(["aggregator-1"], cluster.run.manifest.list_replica_names())
    await wait_for_node(cluster, "aggregator-1", "unreachable")
    cluster.links.heal()
    for name in cluster.nodes:
        await wait_for_node(cluster, name, "active")
    crash_loop = asyncio.create_task(wait_for_node(cluster, "referee-0", "crash_looping"))
    while not crash_loop.done():
        cluster.restart_nodes("referee-0")
        await cluster.wait_until_ready("referee-0")
        await asyncio.sleep(0.5)
    await crash_loop


async def check_certificate_renewal(cluster):
    async def fetch_certificate(name):
        address = "127.0.0.1", urlsplit(cluster.node_urls[name]).port
        return await asyncio.to_thread(ssl.get_server_certificate, address)

    node, other_node = cluster.nodes["aggregator-0"], cluster.nodes["aggregator-1"]
    old_certificate, path = (
        await fetch_certificate(node.name),
        node.directory / SERVER_IDENTITY_FILE,
    )
    path.write_text("half of a renewal")
    node.process.send_signal(signal.SIGHUP)
    await wait_for_node(cluster, node.name, "active", "certificate_invalid")
    assert await fetch_certificate(node.name) == old_certificate
    path.write_bytes((other_node.directory / SERVER_IDENTITY_FILE).read_bytes())
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while await fetch_certificate(node.name) == old_certificate:  # noqa: ASYNC110
            await asyncio.sleep(0.2)
    assert await fetch_certificate(node.name) == await fetch_certificate(other_node.name)
    assert node.crash_count == 0


def test_status_shows_whether_each_node_can_do_its_job(tmp_path):
    async def scenario():
        module = "tests.integration.stalling_node"
        async with LocalCluster(tmp_path, use_proxies=True, node_module=module) as cluster:
            await check_faults(cluster)
            await check_certificate_renewal(cluster)

    create_small_run(tmp_path, tls_on_loopback=True)
    asyncio.run(scenario())
