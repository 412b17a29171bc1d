"""`declare-lost` after a power cut that one of three machines does not survive."""

import asyncio

from roundledger.harness.cluster import LocalCluster
from tests.support.commands import create_small_run, run_json


def test_orders_are_logged_after_the_declaration(tmp_path):
    create_small_run(tmp_path)

    async def run_scenario():
        async with LocalCluster(tmp_path) as cluster:
            await cluster.wait_until_ready()
            cluster.kill_nodes(*cluster.nodes)
            cluster.start_nodes(*(name for name in cluster.nodes if not name.endswith("-2")))
            for is_declared in True, False:
                report = await asyncio.to_thread(run_json, "declare-lost", tmp_path, "Replica-2")
                assert report == {"is_declared": is_declared}
            assert (await asyncio.to_thread(run_json, "pause", tmp_path))["orders"]

    asyncio.run(run_scenario())
