"""A successor's servers start as the old run's are now, which its run.toml does not record."""

import asyncio
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from itertools import cycle, islice, starmap
from pathlib import Path
from urllib.parse import urlsplit

from msgspec.structs import replace

from roundledger.client.calls.session import Session
from roundledger.network.tls import parse_address, select_valid_urls
from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.requests import STATUS_TIMEOUT_MS
from roundledger.owner.servers.credentials import read_certified_host
from roundledger.owner.servers.referees import apply_membership
from roundledger.owner.setup.placement import LOOPBACK_HOST, normalize_host, plan_placement
from roundledger.owner.setup.settings import ClusterSettings, RunSettings
from roundledger.protocol.api.health import MATCH_HOST, HostQuery, HostRequest
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.nodes import ChangeReplicas, NodeChange
from roundledger.protocol.orders import Action, AddReferee, RemoveReferee
from roundledger.protocol.rpc import NodeRole
from roundledger.server.aggregator.settings import AggregatorSettings, ArchiveSettings
from roundledger.server.config import NodeConfig, NodeDirectory, NodeSettings
from roundledger.storage.local_files import MAX_RECORD_FILE_BYTES, read_file, write_file


async def fetch_machine_hosts(session: Session, owner: Owner) -> set[str]:
    """Return the hosts of urls.toml that a node confirms. A restored `nodes/` lacks a rename."""
    directory, urls = owner.directory, owner.directory.read_urls()
    hosts, answers = _list_hosts(urls.urls), dict[str, bool]()

    async def ask_node(name: str, host: str) -> None:
        request = HostRequest(owner.key.sign(owner.run.run_id, HostQuery(host)))
        with suppress(RoundledgerError):
            reply = await session.transport.call(
                name, MATCH_HOST, request, timeout_ms=STATUS_TIMEOUT_MS
            )
            answers[host] = reply.is_machine or answers.get(host, False)

    if not urls.own_certificates:
        return set()
    await asyncio.gather(*starmap(ask_node, hosts.items()))
    check_settled_hosts(directory, answers, "Start a node there")
    return {host for host, is_machine in answers.items() if is_machine}


def check_settled_hosts(
    directory: RunDirectory, answered_hosts: Iterable[str], advice: str
) -> None:
    """Raise if the files leave open whether a host of urls.toml is a proxy or a renamed machine."""
    urls = directory.read_urls()
    hosts = _list_hosts(urls.urls) if urls.own_certificates else {}
    settled_hosts = _list_peer_hosts(_read_configs(directory, hosts)).union(answered_hosts)
    for name, host in hosts.items():
        certified_host = read_certified_host(directory, name) or host
        if host not in settled_hosts and certified_host != host:
            raise ConfigurationError(
                f"no node answers at {host}, so it can be a proxy or the new name of {name}'s "
                f"machine, which is certified as {certified_host}. {advice}, or name the machine "
                f"in {directory.urls_path} and run `amend certificate` if it was renamed"
            )


def _list_hosts(urls: Mapping[str, str]) -> dict[str, str]:
    return {name: urlsplit(url).hostname or "" for name, url in select_valid_urls(urls).items()}


def _read_configs(directory: RunDirectory, node_names: Iterable[str]) -> list[NodeConfig]:
    nodes = map(directory.get_node_directory, node_names)
    return [node.read_config() for node in nodes if node.config_path.exists()]


def _list_peer_hosts(configs: Iterable[NodeConfig]) -> set[str]:
    return {parse_address(peer)[0] for item in configs for peer in item.addresses.peers.values()}


def apply_deployment(
    settings: RunSettings,
    directory: RunDirectory,
    actions: Sequence[Action],
    machine_hosts: Collection[str] = (),
) -> RunSettings:
    urls = apply_membership(directory.read_urls().urls, actions)
    hosts, configs = _list_hosts(urls), _read_configs(directory, urls)
    has_referee_orders = any(isinstance(item, AddReferee | RemoveReferee) for item in actions)
    manifest = directory.read_run().manifest
    voters = [item.voters for item in actions if isinstance(item, ChangeReplicas)]
    replica_count = len(voters[-1] if voters else manifest.replica_keys)
    has_node_orders = any(isinstance(item, NodeChange) for item in actions)
    cluster = replace(
        settings.cluster,
        # A removed machine must not return.
        machines=() if has_node_orders else settings.cluster.machines,
        replica_count=replica_count,
        own_certificates=directory.read_urls().own_certificates,
    )
    peers = _list_peer_hosts(configs).union(machine_hosts)
    for name in hosts.keys() & directory.read_urls().urls:
        # A proxy, unless the node is certified for that name.
        if cluster.own_certificates and hosts[name] not in peers:
            hosts[name] = read_certified_host(directory, name) or hosts[name]
    cluster = _apply_hosts(cluster, hosts, peers, has_referee_orders)
    cluster = _apply_groups(cluster, manifest)
    if has_node_orders:
        aggregator_count = len(NodeRole.AGGREGATOR.select_names(hosts))
        cluster = _apply_aggregator_count(cluster, manifest, aggregator_count)
    return replace(
        settings,
        name=manifest.name,
        cluster=_apply_referee_count(cluster, manifest, hosts),
        nodes=_apply_node_settings(settings.nodes, configs),
    )


def copy_archive_secrets(old: RunDirectory, new: RunDirectory, settings: NodeSettings) -> list[str]:
    """Give each new aggregator the old run's `secret_key_file`. Return notes on missing ones."""
    archives = settings.aggregator.list_archives()
    return [note for archive in archives for note in _copy_archive_secret(old, new, archive)]


def _copy_archive_secret(
    old: RunDirectory, new: RunDirectory, archive: ArchiveSettings
) -> list[str]:
    notes, file_name = [], archive.secret_key_file
    access_key = archive.endpoint_url, archive.access_key_id
    for name in NodeRole.AGGREGATOR.select_names(new.read_urls().urls):
        target = (new.nodes_path / name / file_name).resolve()
        # A removed node's secret may have been replaced since.
        paths = (old.nodes_path / name, *sorted(old.nodes_path.glob("aggregator-*")))
        nodes = sorted(paths, key=lambda path: path.name not in old.read_urls().urls)
        for node in nodes if target.is_relative_to(new.path.resolve()) else ():
            with suppress(ConfigurationError):
                owned = NodeDirectory(node).read_config().settings.aggregator.list_archives()
                is_same_key = access_key in [(i.endpoint_url, i.access_key_id) for i in owned]
                if is_same_key and not target.exists():
                    secret = read_file(node / file_name, MAX_RECORD_FILE_BYTES)
                    write_file(target, secret, is_secret=True)
        if not (Path(file_name).is_absolute() or target.exists()):
            notes.append(f"{name} needs {file_name}, the archive's secret key, before it starts.")
    return notes


def _apply_groups(cluster: ClusterSettings, manifest: Manifest) -> ClusterSettings:
    """Keep unset counts where possible, so that they follow an edit of the draft."""
    groups = manifest.stripe_groups
    with suppress(ConfigurationError):
        if plan_placement(cluster, len(groups)).stripe_groups == groups:
            return cluster
    return replace(cluster, aggregator_count=1 + max(map(max, groups)), copy_count=len(groups[0]))


def _apply_aggregator_count(
    cluster: ClusterSettings, manifest: Manifest, count: int
) -> ClusterSettings:
    """Use the default if a regular placement of `count` aggregators does not exist."""
    cluster = replace(cluster, copy_count=len(manifest.stripe_groups[0]))
    with suppress(ConfigurationError):
        plan_placement(
            counted := replace(cluster, aggregator_count=count), len(manifest.stripe_groups)
        )
        return counted
    return replace(cluster, aggregator_count=None)


def _apply_referee_count(
    cluster: ClusterSettings, manifest: Manifest, hosts: dict[str, str]
) -> ClusterSettings:
    count = len(NodeRole.REFEREE.select_names(hosts))
    with suppress(ConfigurationError):
        planned = plan_placement(cluster, len(manifest.stripe_groups)).build_urls()
        if len(NodeRole.REFEREE.select_names(planned)) == count:
            return cluster
    return replace(cluster, referee_count=count or None)


def _apply_hosts(
    cluster: ClusterSettings, hosts: dict[str, str], peer_hosts: set[str], has_referee_orders: bool
) -> ClusterSettings:
    replicas, aggregators = (
        [hosts[name] for name in sorted(role.select_names(hosts), key=len)]
        for role in (NodeRole.REPLICA, NodeRole.AGGREGATOR)
    )
    used = replicas + aggregators[len(replicas) : len(cluster.machines)]
    # A further host that is no peer is a cache.
    used += [host for host in aggregators[len(used) :] if host in peer_hosts]
    machines = tuple(dict.fromkeys((*used, *cluster.machines[len(used) :])))
    if machines == (LOOPBACK_HOST,) and not cluster.machines:
        machines = ()
    cluster = replace(cluster, machines=machines)
    planned = cycle(map(normalize_host, cluster.referee_machines or machines or [LOOPBACK_HOST]))
    current = tuple(hosts[name] for name in NodeRole.REFEREE.select_names(hosts))
    if current and (has_referee_orders or current != tuple(islice(planned, len(current)))):
        return replace(cluster, referee_machines=current, referee_count=len(current))
    return cluster


def _apply_node_settings(settings: NodeSettings, configs: Sequence[NodeConfig]) -> NodeSettings:
    """Take the table that most of its nodes have, but none that lacks another node's bucket."""
    for name in NodeSettings.__struct_fields__:
        is_common = name not in [role.value for role in NodeRole]
        tables = [
            getattr(item.settings, name) for item in configs if is_common or item.role.value == name
        ]
        if tables:
            ranks = [
                (_count_buckets(table), tables.count(table), table == getattr(settings, name))
                for table in tables
            ]
            settings = replace(settings, **{name: tables[ranks.index(max(ranks))]})
    return settings


def _count_buckets(table: object) -> int:
    return len(table.list_archives()) if isinstance(table, AggregatorSettings) else 0
