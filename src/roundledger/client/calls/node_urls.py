"""Follows servers that move, join and leave, for as long as one known node answers."""

import asyncio
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path
from random import Random
from typing import NoReturn

from roundledger.client.calls.fallback_urls import attach_fallback_urls
from roundledger.client.calls.key_generations import synchronize_generations
from roundledger.client.calls.nodes import apply_node_orders
from roundledger.client.calls.session import Session
from roundledger.client.duties.context import RunResources
from roundledger.client.enrollment.invitation import Invitation
from roundledger.concurrency import wait_for_event
from roundledger.network.http_transport import HttpTransport
from roundledger.network.tls import normalize_url
from roundledger.protocol.api.common import Empty, Read
from roundledger.protocol.api.reads import GET_RUN
from roundledger.protocol.api.servers import GET_NODE_ORDERS
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.manifest import verify_manifest
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import NodeRole, Transport
from roundledger.storage.local_files import read_record_file, write_record_file

# While requests fail, and while none does.
MIN_REFRESH_INTERVAL_MS = 5_000
MAX_REFRESH_INTERVAL_MS = 300_000
_FILE_KIND = "node-urls"


def read_node_urls(path: Path) -> dict[str, str]:
    """Return the URLs that an earlier process saved. A missing or damaged file has none."""
    with suppress(RoundledgerError):
        return read_record_file(path, _FILE_KIND, dict[str, str])
    return {}


def add_replica_url(path: Path, url: str) -> None:
    """Try `url` first at the next start. The URLs that the run then publishes replace it."""
    urls = {NodeRole.REPLICA.value: normalize_url(url)}
    write_record_file(path, _FILE_KIND, read_node_urls(path) | urls)


def list_replica_urls(invitation: Invitation, saved_urls: dict[str, str]) -> list[str]:
    saved_replica_urls = [saved_urls[name] for name in NodeRole.REPLICA.select_names(saved_urls)]
    urls = list(dict.fromkeys([*saved_replica_urls, *invitation.replica_urls]))
    return list(attach_fallback_urls(urls, saved_urls))


class NodeFollower:
    """A new URL needs no signature, because its server must present the owner's certificate."""

    def __init__(
        self,
        transport: Transport,
        resources: RunResources,
        published_urls: Mapping[str, str],
        replace_urls: Callable[[dict[str, str]], None],
        random: Random,
    ) -> None:
        """`replace_urls` is called with those that have changed."""
        self.refresh_requested = asyncio.Event()
        self._transport = transport
        self._resources = resources
        self._published_urls = dict(published_urls)
        self._replace_urls = replace_urls
        self._random = random

    async def run(self) -> NoReturn:
        names = self._resources.replica_names
        while True:
            # A new one each time, because a restored ledger never reaches an earlier position.
            session = Session(
                self._transport, names, self._random, retry_timeout_ms=MIN_REFRESH_INTERVAL_MS
            )
            await self._record_urls()
            await asyncio.sleep(MIN_REFRESH_INTERVAL_MS / 2000)
            await wait_for_event(self.refresh_requested, MAX_REFRESH_INTERVAL_MS)
            # A failure hits the whole fleet at once.
            await asyncio.sleep(session.random.uniform(0, MIN_REFRESH_INTERVAL_MS / 1000))
            self.refresh_requested.clear()
            with suppress(RoundledgerError):
                self._adopt_urls(await self._fetch_urls(session))

    async def _fetch_urls(self, session: Session) -> dict[str, str]:
        run, known_urls = self._resources.run, self._published_urls
        try:
            reply = await session.call_replica(GET_RUN, Read())
        except UnavailableError:  # The owner may have replaced every known replica.
            names = NodeRole.AGGREGATOR.select_names(known_urls) or session.replica_names
            orders = (await session.call(names, GET_NODE_ORDERS, Empty())).orders
            return apply_node_orders(run, known_urls, orders)
        if verify_manifest(reply.manifest, run.manifest.owner_key).run_id != run.run_id:
            return known_urls
        return apply_node_orders(run, reply.node_urls, reply.node_orders)

    def _adopt_urls(self, node_urls: dict[str, str]) -> None:
        self._replace_urls(dict(node_urls.items() - self._published_urls.items()))
        self._resources.referee_names[:] = NodeRole.REFEREE.select_names(node_urls)
        if replica_names := NodeRole.REPLICA.select_names(node_urls):
            self._resources.replica_names[:] = replica_names
        self._published_urls = node_urls

    async def _record_urls(self) -> None:
        pass


class UrlFollower(NodeFollower):
    """It also saves the URLs in `path`, for the next process."""

    def __init__(
        self,
        transport: HttpTransport,
        resources: RunResources,
        published_urls: Mapping[str, str],
        path: Path,
    ) -> None:
        super().__init__(
            transport, resources, published_urls, transport.replace_node_urls, Random()
        )
        self._path = path

    async def _record_urls(self) -> None:
        await asyncio.to_thread(self._save_urls)

    def _save_urls(self) -> None:
        synchronize_generations(self._path.parent, self._resources.run.manifest.owner_key)
        if read_node_urls(self._path) != self._published_urls:
            with suppress(RoundledgerError, OSError):
                write_record_file(self._path, _FILE_KIND, self._published_urls)
