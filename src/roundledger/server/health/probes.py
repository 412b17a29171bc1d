"""Probes of other nodes: at their peer ports, and at the URLs that clients use."""

import asyncio
import importlib
from itertools import filterfalse
from typing import NoReturn

from roundledger.concurrency import TaskScope, get_monotonic_ms, run_concurrently
from roundledger.network.http_transport import HttpTransport
from roundledger.network.tls import ServerTrust, get_client_context
from roundledger.planning.intervals import scale_timeout_ms
from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.health import GET_HEALTH, Health
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.replies import RequestError
from roundledger.protocol.rpc import NodeRole, Transport
from roundledger.server.group_view import GroupView
from roundledger.server.health.settings import HealthSettings
from roundledger.server.node import NodeContext

# An unreachable node is probed this many times as often, to catch the short lives of a crash loop.
FAILED_PROBE_RATE_FACTOR = 4


class Prober:
    """A replica probes every node, and another node the aggregators that it needs."""

    def __init__(self, context: NodeContext, role: NodeRole, settings: HealthSettings) -> None:
        self._context = context
        self._role = role
        self._view = GroupView(context)
        self._settings = settings

    async def run(self) -> None:
        async with TaskScope() as scope:
            if self._role is NodeRole.REPLICA and self._settings.probes_urls:
                scope.create_task(self._watch_urls())
            watchers: dict[str, asyncio.Task[NoReturn]] = {}
            while True:  # The owner can add and remove referees.
                names = self._list_targets()
                for name in watchers.keys() - names:
                    watchers.pop(name).cancel()
                    self._context.observations.remove_node(name)
                for name in filterfalse(watchers.__contains__, names):
                    watchers[name] = scope.create_task(self._watch_peer(name))
                await asyncio.sleep(self._settings.peer_interval_ms / 1000)

    def _list_targets(self) -> list[str]:
        context = self._context
        if self._role is NodeRole.REPLICA:
            return list(context.node_urls)
        indexes = {
            index
            for group in (item.holder_indexes for item in self._view.groups)
            if self._role is NodeRole.REFEREE or context.node_index in group
            for index in group
        }
        return [NodeRole.AGGREGATOR.format_name(index) for index in sorted(indexes)]

    async def _watch_peer(self, name: str) -> NoReturn:
        # Each replica probes every node, so a large cluster is probed less often.
        usual_ms = scale_timeout_ms(self._context.run.manifest, self._settings.peer_interval_ms)
        interval_ms: float = self._settings.peer_interval_ms
        while True:
            await asyncio.sleep(interval_ms / 1000)
            start_ms = get_monotonic_ms()
            result = await self._fetch_health(self._context.transport, name)
            self._context.observations.record_peer_probe(name, result, start_ms, get_monotonic_ms())
            interval_ms = usual_ms
            if isinstance(result, str) or not result.is_ready:
                interval_ms = self._settings.peer_interval_ms / FAILED_PROBE_RATE_FACTOR

    async def _watch_urls(self) -> NoReturn:
        context, interval_seconds = self._context, self._settings.url_interval_ms / 1000
        trust = ServerTrust(context.run.manifest.owner_key, system_roots=True)
        transport = HttpTransport(context.node_urls, trust)

        async def probe_url(name: str) -> None:
            context.observations.record_url_probe(name, await self._fetch_health(transport, name))

        await asyncio.sleep(interval_seconds)
        # On the event loop, each of these would take about as long as an election timeout.
        await asyncio.to_thread(importlib.import_module, "roundledger.network.http_client")
        if any(url.startswith("https") for url in context.node_urls.values()):
            await asyncio.to_thread(get_client_context, trust)
        while True:
            # New connections, because old ones outlive a certificate or a firewall's rule.
            transport.add_node_urls(context.node_urls)
            async with transport:
                await run_concurrently(map(probe_url, context.node_urls))
            await asyncio.sleep(interval_seconds)

    async def _fetch_health(self, transport: Transport, name: str) -> Health | str:
        """Return the reply, or why there is none."""
        try:
            timeout_ms = self._settings.probe_timeout_ms
            return await transport.call(name, GET_HEALTH, Empty(), timeout_ms=timeout_ms)
        except (RequestError, ConfigurationError) as error:
            return str(error)
