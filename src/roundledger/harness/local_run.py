"""A whole run on this machine: its nodes, a fleet of participants and an observer of its ledger."""

from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass

from roundledger.client.concurrency import TaskScope
from roundledger.client.connection import Connection, connect_run
from roundledger.harness.cluster import LocalCluster
from roundledger.harness.fleet import Fleet
from roundledger.harness.fleet_messages import FleetEvent, FleetSettings
from roundledger.harness.observer import LedgerObserver
from roundledger.owner.signing import Owner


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
) -> AsyncIterator[LocalRun]:
    """Start the nodes of the owner's run and an empty fleet. No process outlives the block."""
    run, directory = owner.run, owner.directory
    async with LocalCluster(directory.path, use_proxies=use_proxies) as cluster:
        replica_urls = [cluster.node_urls[name] for name in run.manifest.list_replica_names()]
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
            yield LocalRun(owner, cluster, fleet, connection, observer)
