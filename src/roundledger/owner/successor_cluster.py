"""A successor's servers start as the old run's are now, which its run.toml does not record."""

from collections.abc import Sequence
from itertools import cycle, islice
from urllib.parse import urlsplit

from msgspec.structs import replace

from roundledger.network.tls import select_valid_urls
from roundledger.owner.directory import RunDirectory
from roundledger.owner.placement import LOOPBACK_HOST, normalize_host
from roundledger.owner.referees import apply_membership
from roundledger.owner.settings import ClusterSettings, RunSettings
from roundledger.protocol.orders import Action, AddReferee, RemoveReferee
from roundledger.protocol.rpc import NodeRole
from roundledger.server.config import NodeConfig, NodeSettings


def apply_deployment(
    settings: RunSettings, directory: RunDirectory, actions: Sequence[Action]
) -> RunSettings:
    urls = apply_membership(directory.read_urls().urls, actions)
    hosts = {name: urlsplit(url).hostname or "" for name, url in select_valid_urls(urls).items()}
    has_referee_orders = any(isinstance(item, AddReferee | RemoveReferee) for item in actions)
    nodes = map(directory.get_node_directory, urls)
    configs = [node.read_config() for node in nodes if node.config_path.exists()]
    return replace(
        settings,
        cluster=_apply_hosts(settings.cluster, hosts, has_referee_orders),
        nodes=_apply_node_settings(settings.nodes, configs),
    )


def _apply_hosts(
    cluster: ClusterSettings, hosts: dict[str, str], has_referee_orders: bool
) -> ClusterSettings:
    machines = tuple(
        hosts.get(NodeRole.REPLICA.format_name(index))
        or hosts.get(NodeRole.AGGREGATOR.format_name(index), machine)
        for index, machine in enumerate(cluster.machines)
    )
    cluster = replace(cluster, machines=machines)
    planned = cycle(map(normalize_host, cluster.referee_machines or machines or [LOOPBACK_HOST]))
    current = tuple(hosts[name] for name in NodeRole.REFEREE.select_names(hosts))
    if current and (has_referee_orders or current != tuple(islice(planned, len(current)))):
        return replace(cluster, referee_machines=current, referee_count=len(current))
    return cluster


def _apply_node_settings(settings: NodeSettings, configs: Sequence[NodeConfig]) -> NodeSettings:
    """Take each table on which all nodes that use it agree."""
    for name in NodeSettings.__struct_fields__:
        is_common = name not in [role.value for role in NodeRole]
        tables = [
            getattr(item.settings, name) for item in configs if is_common or item.role.value == name
        ]
        if tables and all(table == tables[0] for table in tables):
            settings = replace(settings, **{name: tables[0]})
    return settings
