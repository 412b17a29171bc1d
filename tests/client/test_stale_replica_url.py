"""A replica that does not serve still leads its reader to those that do."""

import asyncio

from roundledger.client.calls.connection import connect_run
from roundledger.harness.cluster import LocalCluster
from tests.support.commands import create_small_run


def test_url_of_a_replica_without_peers_reaches_the_others(tmp_path):
    async def play_scenario():
        async with LocalCluster(tmp_path, use_proxies=True) as cluster:
            cluster.links.partition(["replica-0"], ["replica-1", "replica-2"])
            while (await cluster.fetch_status("replica-0", 60_000)).is_serving:  # noqa: ASYNC110
                await asyncio.sleep(0.1)
            await cluster.find_leader(excluding=["replica-0"])
            url, owner_key = (
                cluster.transport.node_urls["replica-0"],
                cluster.run.manifest.owner_key,
            )
            async with connect_run(url, owner_key, retry_timeout_ms=60_000) as connection:
                assert (await connection.fetch_status()).node_name != "replica-0"

    create_small_run(tmp_path, tls_on_loopback=True)
    asyncio.run(play_scenario())
