"""Connects to a run over HTTP and verifies its manifest."""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from contextlib import asynccontextmanager, suppress
from itertools import chain
from random import Random
from urllib.parse import urlsplit

from roundledger.client.calls.fallback_urls import list_fallback_urls
from roundledger.client.calls.nodes import apply_node_orders
from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.concurrency import TaskScope, run_concurrently
from roundledger.network.http_transport import HttpTransport
from roundledger.network.tls import CertificateId, ServerTrust, normalize_url, select_valid_urls
from roundledger.protocol.api.common import Empty, Read
from roundledger.protocol.api.reads import GET_RUN
from roundledger.protocol.api.servers import GET_NODE_ORDERS
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.protocol.manifest import MAX_REPLICA_COUNT, Run, verify_manifest
from roundledger.protocol.nodes import AddNode, RemoveNode
from roundledger.protocol.orders import Action
from roundledger.protocol.replies import NotFoundError, UnavailableError, WrongNodeError
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import PublicKey, parse_public_key, verify_signature
from roundledger.protocol.versions import (
    PROTOCOL_VERSION,
    FormatVersionError,
    UnsupportedManifestError,
    describe_protocol_mismatch,
)

UPGRADE_ADVICE = "ask the run's owner which release and plug-ins to install"
DEFAULT_RETRY_TIMEOUT_MS = 15_000
NODE_ORDERS_TIMEOUT_MS = 5_000
# From the first failure until the nodes of a fragment are asked, and between two attempts.
FALLBACK_DELAY_MS = 2_000
FALLBACK_INTERVAL_MS = 60_000


class Connection(Reader):
    """A `Reader` of a verified run. Its transport knows the URL of every node."""

    def __init__(
        self,
        session: Session,
        transport: HttpTransport,
        run: Run,
        published_urls: dict[str, str],
        reached_url: str,
    ) -> None:
        super().__init__(session)
        self.transport = transport
        self.run = run
        self.published_urls = published_urls
        # The URL that served the manifest: a given one, unless none of those serves.
        self.reached_url = reached_url


@asynccontextmanager
async def connect_run(
    replica_urls: str | Sequence[str],
    owner_key: PublicKey | str,
    *,
    run_id: Digest | None = None,
    system_roots: bool = False,
    revoked: frozenset[CertificateId] = frozenset(),
    retry_timeout_ms: int | None = DEFAULT_RETRY_TIMEOUT_MS,
    on_retry: Callable[[Exception], None] | None = None,
) -> AsyncIterator[Connection]:
    """Reach the run through any of `replica_urls`, and trust only `owner_key`.

    Reads also fail over to the replicas that the run lists. `system_roots` accepts TLS
    certificates of public authorities besides those that the owner signed. With `run_id`, URLs
    of other runs are skipped, and `WrongNodeError` is raised if no URL is left. The fragment of a
    URL can name other nodes, which are asked for the replicas if none of `replica_urls` serves.
    """
    owner_key = parse_public_key(owner_key)
    urls = [replica_urls] if isinstance(replica_urls, str) else replica_urls
    if not urls:
        raise ConfigurationError("replica_urls is empty")
    given_urls = {f"url-{index}": url for index, url in enumerate(urls)}
    trust = ServerTrust(owner_key, system_roots, revoked)
    async with HttpTransport(given_urls, trust, run_id=run_id) as transport:
        session = Session(transport, list(given_urls), Random(), retry_timeout_ms=retry_timeout_ms)

        has_failed, has_refused = asyncio.Event(), asyncio.Event()

        async def add_serving_replica(url: str) -> bool:
            if found_url := await _find_serving_replica(url, urls, trust, run_id):
                transport.add_node_urls({found_url: found_url})
                session.replica_names = [*session.replica_names, found_url]
            return bool(found_url)

        async def ask_refusing_node(url: str) -> None:
            await has_refused.wait()
            await add_serving_replica(url)

        async def ask_fallback_nodes() -> None:
            await has_failed.wait()
            await asyncio.sleep(FALLBACK_DELAY_MS / 1000)
            while fallback_urls := list_fallback_urls(urls):
                for url in session.random.sample(fallback_urls, len(fallback_urls)):
                    if await add_serving_replica(url):
                        return
                await asyncio.sleep(FALLBACK_INTERVAL_MS / 1000)

        def handle_retry(error: Exception) -> None:
            _raise_version_error(error)
            has_failed.set()
            # Only a node's own error has a position.
            if type(error) is UnavailableError and error.position:
                has_refused.set()
            if on_retry:
                on_retry(error)

        session.on_retry = handle_retry
        try:
            async with TaskScope() as scope:
                for url in urls:
                    scope.create_task(ask_refusing_node(url))
                scope.create_task(ask_fallback_nodes())
                source_name, reply = await session.select_replica(
                    GET_RUN,
                    Read(),
                    refusal_types=(NotFoundError, WrongNodeError),
                    refusal_count=len(urls),
                )
        except (NotFoundError, WrongNodeError) as error:
            if run_id and isinstance(error, WrongNodeError):
                raise
            raise ConfigurationError(
                f"{' or '.join(map(repr, urls))} is not the base URL of a replica: {error}"
            ) from error
        if reply.protocol_version != PROTOCOL_VERSION:
            raise FormatVersionError(
                describe_protocol_mismatch("this program", "the server", reply.protocol_version)
            )
        run = verify_manifest(reply.manifest, owner_key)
        node_urls = apply_node_orders(run, reply.node_urls, reply.node_orders)
        transport.run_id = run.run_id
        transport.add_node_urls(node_urls)
        names = [*given_urls, *NodeRole.REPLICA.select_names(node_urls)]
        names_by_url = {transport.node_urls.get(name): name for name in names}
        session.replica_names = list(names_by_url.values())
        yield Connection(session, transport, run, node_urls, transport.node_urls[source_name])


async def _find_serving_replica(
    url: str, given_urls: Sequence[str], trust: ServerTrust, run_id: Digest | None
) -> str | None:
    """Return a URL outside `given_urls` that the node at `url` names, and that serves its run."""
    with suppress(RoundledgerError):
        async with HttpTransport({url: url}, trust, run_id=run_id) as transport:
            reply = await transport.call(
                url, GET_NODE_ORDERS, Empty(), timeout_ms=NODE_ORDERS_TIMEOUT_MS
            )
            # They are unsigned, so only a node without TLS, which is on loopback, may name such.
            schemes = "https", urlsplit(normalize_url(url)).scheme
            valid_urls = select_valid_urls({item: item for item in reply.replica_urls})
            new_urls = set(map(normalize_url, valid_urls)) - set(map(normalize_url, given_urls))
            names = [item for item in new_urls if urlsplit(item).scheme in schemes]
            if names := names[:MAX_REPLICA_COUNT]:
                transport.run_id = run_id or reply.run_id
                transport.add_node_urls({name: name for name in names})
                session = Session(transport, names, Random())
                return (await session.select_replica(GET_RUN, Read()))[0]
    return None


async def find_added_replicas(
    node_urls: Iterable[str], trust: ServerTrust, run_id: Digest
) -> list[str]:
    """Return the URLs of the replicas that the owner has added and not removed, the newest first.

    It is for a client whose known replicas are gone. `node_urls` are of any nodes, such as the
    aggregators. Those that fail are skipped.
    """

    async def fetch_actions(url: str) -> list[Action]:
        with suppress(RoundledgerError):
            async with HttpTransport({url: url}, trust, run_id=run_id) as transport:
                reply = await transport.call(
                    url, GET_NODE_ORDERS, Empty(), timeout_ms=NODE_ORDERS_TIMEOUT_MS
                )
            return [verify_signature(run_id, item, trust.owner_key).action for item in reply.orders]
        return []

    actions = list(chain(*await run_concurrently(map(fetch_actions, node_urls))))
    removed_ids = {item.node for item in actions if isinstance(item, RemoveNode)}
    added = {item.node for item in actions if isinstance(item, AddNode)}
    replicas = (node for node in added if node.replica_key and node.id not in removed_ids)
    urls = {node.id.name: node.url for node in sorted(replicas, key=lambda node: -node.id.index)}
    return list(select_valid_urls(urls).values())


def _raise_version_error(error: BaseException | None) -> None:
    """No retry helps if a reply failed to decode because a later release created the run."""
    while error:
        if isinstance(error, UnsupportedManifestError):
            raise FormatVersionError(f"the run needs a later release: {error}; {UPGRADE_ADVICE}")
        error = error.__cause__
