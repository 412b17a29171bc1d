"""A whole run on this machine: its nodes, a fleet of participants and an observer of its ledger."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass

from roundledger.client.calls.connection import Connection, connect_run
from roundledger.concurrency import TaskScope
from roundledger.harness.cluster import RESTART_INTERVAL_SECONDS, ClusterError, LocalCluster
from roundledger.harness.fleet import Fleet
from roundledger.harness.fleet_messages import FleetEvent, FleetSettings
from roundledger.harness.observer import LedgerObserver
from roundledger.owner.ordering.signing import Owner


@dataclass(frozen=True)
class LocalRun:
    owner: Owner
    cluster: LocalCluster
    fleet: Fleet
    connection: Connection
    observer: LedgerObserver


@asynccontextmanager
async def start_local_run(
    owner: Owner,
    *,
    process_count: int,
    on_event: Callable[[FleetEvent], None],
    fleet_settings: FleetSettings | None = None,
    use_proxies: bool = False,
    allows_crashes: bool = False,
) -> AsyncIterator[LocalRun]:
    """Start the nodes of the owner's run and an empty fleet. No process outlives the block.

    Unless `allows_crashes`, a node that exits by itself ends the block with `ClusterError`.
    """
    run, directory = owner.run, owner.directory
    async with LocalCluster(directory.path, use_proxies=use_proxies) as cluster:
        replica_urls = [cluster.node_urls[name] for name in cluster.directory.list_replica_names()]
        async with (
            Fleet(
                run,
                cluster.node_urls,
                directory.logs_path,
                process_count=process_count,
                on_event=on_event,
                settings=fleet_settings,
            ) as fleet,
            connect_run(replica_urls, run.manifest.owner_key, retry_timeout_ms=None) as connection,
            TaskScope() as scope,
        ):
            observer = LedgerObserver(run, connection)
            scope.create_task(observer.run())
            if not allows_crashes:
                scope.create_task(_raise_on_crash(cluster))
            yield LocalRun(owner, cluster, fleet, connection, observer)


async def _raise_on_crash(cluster: LocalCluster) -> None:
    while True:
        await asyncio.sleep(RESTART_INTERVAL_SECONDS)
        for node in cluster.nodes.values():
            if node.crash_count:
                raise ClusterError(f"{node.name} crashed; see {node.log_path}")
