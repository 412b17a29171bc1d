"""A node's data directory is replaced while the node runs, as by a late mount."""

import asyncio

from roundledger.harness.cluster import LocalCluster
from tests.integration.test_fork_procedure import REPLICA_NAMES, ForkedRun
from tests.support.commands import create_small_run, list_orders, run_json


def test_replicas_use_a_late_mount_only_after_their_restart(tmp_path):
    path = tmp_path / "run"
    create_small_run(path)

    async def run_scenario():
        async with LocalCluster(path) as cluster:
            await asyncio.to_thread(run_json, "pause", path)
            await cluster.stop_nodes(*REPLICA_NAMES)
            directories = {name: cluster.nodes[name].data_directory for name in REPLICA_NAMES}
            for name, directory in directories.items():
                directory.rename(tmp_path / f"volume-{name}")
                (tmp_path / f"empty-{name}").mkdir()
                directory.symlink_to(tmp_path / f"empty-{name}")
            cluster.start_nodes(*REPLICA_NAMES)
            run = ForkedRun(cluster, tmp_path)
            for name in REPLICA_NAMES:
                await run.wait_for_problem(name, "ledger_missing")
            for name, directory in directories.items():
                (tmp_path / "link").symlink_to(tmp_path / f"volume-{name}")
                (tmp_path / "link").replace(directory)
            cluster.restart_nodes(REPLICA_NAMES[0])
            for name in REPLICA_NAMES[1:]:
                await run.wait_for_problem(name, "disk_failing")
            cluster.restart_nodes(*REPLICA_NAMES[1:])
            await cluster.wait_until_ready()
            assert len(await asyncio.to_thread(list_orders, path)) == 1

    asyncio.run(run_scenario())
