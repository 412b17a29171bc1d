"""An address that belongs to another run, another role or nobody."""

import asyncio
import socket
from contextlib import AsyncExitStack, asynccontextmanager

import pytest

from roundledger.client.calls.connection import connect_run
from roundledger.network import http_transport
from roundledger.network.http_server import HttpServer
from roundledger.network.http_transport import HttpTransport
from roundledger.network.settings import HttpSettings
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.participation import POLL_DUTIES
from roundledger.protocol.api.reads import GET_RUN, RunReply
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.replies import WrongNodeError
from roundledger.protocol.versions import PROTOCOL_VERSION, FormatVersionError
from tests.network.support import (
    ECHO,
    POSITION,
    TIMEOUT_MS,
    TRUST,
    Echo,
    EchoService,
    build_request,
    run_server,
    run_without_stalls,
    send_raw_request,
)
from tests.support.runs import build_test_run

RUN, OTHER_RUN = (build_test_run(seed=seed).run for seed in (0, 1))


@asynccontextmanager
async def serve_node(run, *, is_replica=True, node_urls=None, version=PROTOCOL_VERSION):
    """Yield the node's URL and service."""

    async def get_run(_):
        return RunReply(POSITION, run.signed_manifest, node_urls or {}, version)

    service = EchoService()
    if is_replica:
        service.bind(POLL_DUTIES, service.return_request)
        service.bind(GET_RUN, get_run)
    server = HttpServer(service, HttpSettings(), run.run_id)
    async with run_server(server) as port:
        yield f"http://127.0.0.1:{port}", service


def test_transport_learns_only_unknown_urls_from_the_reply_of_its_run():
    async def scenario():
        async with (
            serve_node(RUN) as (added_url, _),
            serve_node(RUN, node_urls={"node": added_url, "added": added_url}) as (url, _),
            HttpTransport({"node": url}, TRUST, run_id=RUN.run_id) as transport,
        ):
            with pytest.raises(WrongNodeError, match="'added' is unknown"):
                await transport.call("added", ECHO, Echo(), timeout_ms=TIMEOUT_MS)
            await transport.call("node", GET_RUN, Read(), timeout_ms=TIMEOUT_MS)
            assert transport.node_urls == {"node": url, "added": added_url}

    run_without_stalls(scenario())


def test_remote_replica_cannot_name_a_plaintext_port_of_the_clients_machine(monkeypatch):
    monkeypatch.setattr(http_transport, "is_loopback", lambda host: False)
    remote_urls = {"remote": "https://node.invalid:7000"}

    async def scenario():
        async with (
            serve_node(RUN) as (local_url, _),
            serve_node(RUN, node_urls={"local": local_url.upper(), **remote_urls}) as (url, _),
            HttpTransport({"node": url}, TRUST, run_id=RUN.run_id) as transport,
        ):
            reply = await transport.call("node", GET_RUN, Read(), timeout_ms=TIMEOUT_MS)
            assert reply.node_urls == remote_urls
            assert transport.node_urls == {"node": url, **remote_urls}

    run_without_stalls(scenario())


def test_node_of_another_run_runs_no_handler_and_the_other_url_is_used():
    async def scenario():
        async with (
            serve_node(OTHER_RUN) as (wrong_url, wrong_service),
            serve_node(RUN) as (url, _),
            HttpTransport({"node": wrong_url}, TRUST, run_id=RUN.run_id) as transport,
        ):
            transport.add_node_urls({"node": url})
            with pytest.raises(WrongNodeError, match=f"serves run {OTHER_RUN.run_id.hex()}"):
                await transport.call("node", ECHO, Echo(), timeout_ms=TIMEOUT_MS)
            assert await transport.call("node", ECHO, Echo(), timeout_ms=TIMEOUT_MS) == Echo()
            assert wrong_service.request_count == 0

    run_without_stalls(scenario())


@pytest.mark.parametrize(("path", "status"), [("/v1/run", 421), ("/v1/unknown", 404)])
def test_route_of_another_role_is_no_missing_record(path, status):
    async def scenario():
        async with serve_node(RUN, is_replica=False) as (url, _):
            port = int(url.rpartition(":")[2])
            return await send_raw_request(port, build_request("GET", path))

    assert run_without_stalls(scenario()).status == status


def test_connection_needs_only_one_right_url_and_names_its_run_afterwards():
    async def scenario():
        async with AsyncExitStack() as stack:
            nodes = [serve_node(RUN, is_replica=False), serve_node(OTHER_RUN), serve_node(RUN)]
            urls = [(await stack.enter_async_context(node))[0] for node in nodes]
            owner_key = RUN.manifest.owner_key
            for _ in range(10):
                async with connect_run(urls, owner_key, run_id=RUN.run_id) as connection:
                    assert (connection.run, connection.reached_url) == (RUN, urls[2])
            async with connect_run(urls[::2], owner_key) as connection:
                assert connection.transport.run_id == RUN.run_id
            with pytest.raises(WrongNodeError):
                await stack.enter_async_context(connect_run(urls[:2], owner_key, run_id=RUN.run_id))
            for wrong_urls in (urls[:1], []):
                with pytest.raises(ConfigurationError):
                    await stack.enter_async_context(connect_run(wrong_urls, owner_key))

    run_without_stalls(scenario())


@pytest.mark.parametrize(
    "url", ["http://127.0.0.1:65537", "http://example.org", "https://a b", "https://a\\b:1", ""]
)
def test_malformed_url_of_a_referee_is_skipped(url):
    async def scenario():
        node_urls = {"referee-0": "https://referee.invalid", "referee-1": url}
        async with (
            serve_node(RUN, node_urls=node_urls) as (replica_url, _),
            connect_run(replica_url, RUN.manifest.owner_key) as connection,
        ):
            return connection.published_urls

    assert run_without_stalls(scenario()) == {"referee-0": "https://referee.invalid"}


def test_silent_url_is_left_although_no_call_reaches_its_timeout():
    async def scenario():
        with socket.create_server(("127.0.0.1", 0)) as listener:
            silent_url = f"http://127.0.0.1:{listener.getsockname()[1]}"
            async with (
                serve_node(RUN) as (url, _),
                HttpTransport({"node": silent_url}, TRUST) as transport,
            ):
                transport.add_node_urls({"node": url})
                with pytest.raises(TimeoutError):
                    call = transport.call("node", ECHO, Echo(), timeout_ms=TIMEOUT_MS)
                    await asyncio.wait_for(call, 0.1)
                assert transport.node_urls["node"] == url

    run_without_stalls(scenario())


@pytest.mark.parametrize(
    ("method", "path", "headers", "expected"),
    [
        ("GET", "/v1/run", {}, None),
        ("GET", "/v1/run", {"Roundledger-Run": RUN.run_id.hex(), "User-Agent": "curl"}, None),
        ("GET", "/v1/run", {"Roundledger-Run": RUN.run_id.hex()}, b"upgrade the client to"),
        ("GET", "/v1/run", {"Roundledger-Protocol": PROTOCOL_VERSION + 1}, b"upgrade the server"),
        ("POST", "/v1/duties", {"User-Agent": "curl"}, b"upgrade the client to"),
    ],
)
def test_client_of_another_version_learns_what_to_upgrade(method, path, headers, expected):
    async def scenario():
        async with serve_node(RUN) as (url, _):
            port = int(url.rpartition(":")[2])
            return await send_raw_request(port, build_request(method, path, headers))

    response = run_without_stalls(scenario())
    assert response.status == (400 if expected else 200)
    assert (expected or b"") in response.body


def test_connection_refuses_the_server_of_an_earlier_release():
    async def scenario():
        async with serve_node(RUN, version=2) as (url, _), connect_run(url, RUN.manifest.owner_key):
            pass

    with pytest.raises(FormatVersionError, match="upgrade the server to roundledger"):
        run_without_stalls(scenario())
