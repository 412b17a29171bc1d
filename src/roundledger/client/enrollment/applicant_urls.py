"""The servers that a waiting applicant knows, which the owner can replace meanwhile."""

import asyncio
import random
from contextlib import suppress
from pathlib import Path

from roundledger.client.calls.connection import Connection, find_added_replicas
from roundledger.client.calls.node_urls import read_node_urls
from roundledger.network.tls import ServerTrust
from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.orders import HandOver
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import PublicKey
from roundledger.storage.local_files import write_record_file

# Every applicant asks that many after each failed attempt.
MAX_ASKED_AGGREGATORS = 3


class ApplicantUrls:
    """Those of the run that a link or a hand-over names at `location`."""

    def __init__(self, location: HandOver, path_prefix: Path, run_id: Digest) -> None:
        """`run_id` is replaced by that of the first run that answers."""
        self._location = location
        self._path = Path(f"{path_prefix}-{hash_values('location', location).hex()[:8]}.urls")
        self._run_id = run_id
        self._published_urls = read_node_urls(self._path)
        self._added_urls: list[str] = []

    def list_replica_urls(self) -> tuple[str, ...]:
        published_urls = self._select_urls(NodeRole.REPLICA)
        return tuple(
            dict.fromkeys((*self._added_urls, *published_urls, *self._location.replica_urls))
        )

    async def record_connection(self, connection: Connection) -> None:
        self._run_id, self._added_urls = connection.run.run_id, []
        if connection.published_urls != self._published_urls:
            self._published_urls = urls = connection.published_urls
            with suppress(RoundledgerError, OSError):
                await asyncio.to_thread(write_record_file, self._path, "node-urls", urls)

    async def find_new_replicas(self, owner_key: PublicKey) -> bool:
        """Return whether the aggregators name a replica that `list_replica_urls` lacked."""
        urls = self._select_urls(NodeRole.AGGREGATOR)
        urls = random.sample(urls, min(len(urls), MAX_ASKED_AGGREGATORS))
        trust = ServerTrust(owner_key, self._location.system_roots)
        added_urls = await find_added_replicas(urls, trust, self._run_id)
        new_urls = [url for url in added_urls if url not in self.list_replica_urls()]
        self._added_urls += new_urls
        return bool(new_urls)

    def _select_urls(self, role: NodeRole) -> list[str]:
        return [self._published_urls[name] for name in role.select_names(self._published_urls)]
