"""Proxies, slow name servers and Python builds that lack socket constants."""

import asyncio
import logging
import os
import socket
import threading
from base64 import b64encode
from contextlib import asynccontextmanager, closing, suppress

import pytest
import uvloop
from msgspec.structs import replace

from roundledger.client.calls.connection import connect_run
from roundledger.network import http_client
from roundledger.network.certificates import RunAuthority
from roundledger.network.http_transport import HttpTransport
from roundledger.network.peer_transport import PeerTransport
from roundledger.network.resolver import resolve_host
from roundledger.network.settings import PeerSettings
from roundledger.network.tls import get_client_context
from roundledger.protocol.api.reads import GET_RUN
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import FORMAT_VERSION
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import Service
from roundledger.server.aggregator.settings import ArchiveSettings
from roundledger.server.aggregator.store.s3_archive import S3Archive
from roundledger.server.telemetry import MAX_QUEUED_LOG_LINES, NonBlockingHandler
from tests.network.support import (
    ECHO,
    OWNER_SEED,
    POSITION,
    RUN_ID,
    TIMEOUT_MS,
    TRUST,
    Echo,
    build_identity,
    build_peer_contexts,
    start_http,
    start_peer,
)
from tests.network.test_tls import build_context


class MockResolver:
    """Maps every name to 127.0.0.1 and sends no query. A name in `blocked_names` gets no answer."""

    def __init__(self):
        self.blocked_names, self.blocked_lookups = set(), []
        self.release = threading.Event()
        self._getaddrinfo = socket.getaddrinfo

    def __call__(self, host, *arguments, **options):
        if host in self.blocked_names:
            self.blocked_lookups.append(host)
            self.release.wait()
            raise socket.gaierror(socket.EAI_AGAIN, "timed out")
        return self._getaddrinfo("127.0.0.1", *arguments, **options)


@pytest.fixture
def resolver(monkeypatch):
    monkeypatch.setattr(socket, "getaddrinfo", mock := MockResolver())
    yield mock
    mock.release.set()


def test_blocked_lookup_takes_one_thread_and_delays_no_other_peer(resolver, tmp_path):
    async def scenario():
        async with start_peer(tmp_path) as fixture:
            context = build_peer_contexts(tmp_path, "replica-1").client
            hosts = {"replica-0": "live.localhost", "replica-2": "dead.localhost"}
            addresses = {name: f"{host}:{fixture.port}" for name, host in hosts.items()}
            settings = PeerSettings(connect_timeout_ms=5)
            identity = build_identity("replica-1")
            with closing(PeerTransport(addresses, identity, settings, context)) as transport:
                for _ in range(40):
                    with pytest.raises(UnavailableError):
                        await transport.call("replica-2", ECHO, Echo(), timeout_ms=TIMEOUT_MS)
            settings = PeerSettings(connect_timeout_ms=TIMEOUT_MS)
            with closing(PeerTransport(addresses, identity, settings, context)) as transport:
                return await transport.call("replica-0", ECHO, Echo(), timeout_ms=TIMEOUT_MS)

    resolver.blocked_names.add("dead.localhost")
    assert asyncio.run(scenario()) == Echo()
    assert resolver.blocked_lookups == ["dead.localhost"]


def test_name_keeps_its_address_during_an_outage_of_the_name_server(resolver):
    expected = asyncio.run(resolve_host("known.localhost", 1))
    resolver.blocked_names.add("known.localhost")
    assert asyncio.run(resolve_host("known.localhost", 1)) == expected
    resolver.release.set()
    with pytest.raises(OSError, match=r"cannot resolve known\.localhost: timed out"):
        asyncio.run(resolve_host("known.localhost", 2))


@asynccontextmanager
async def start_tunnel(target_port, status, context):
    """Yield the port of a CONNECT proxy that reaches only `target_port`, and the heads it saw."""
    heads = []

    async def copy_bytes(reader, writer):
        with closing(writer), suppress(ConnectionError):
            while data := await reader.read(65536):
                writer.write(data)

    async def handle_connection(reader, writer):
        heads.append(await reader.readuntil(b"\r\n\r\n"))
        target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
        writer.write(b"HTTP/1.1 %d X\r\n\r\n" % status)
        await asyncio.gather(copy_bytes(reader, target_writer), copy_bytes(target_reader, writer))

    server = await asyncio.start_server(handle_connection, "127.0.0.1", 0, ssl=context)
    with closing(server):
        yield server.sockets[0].getsockname()[1], heads


def call_through_proxy(tmp_path, monkeypatch, setting, no_proxy="", status=200, context=None):
    async def scenario():
        async with (
            start_http(build_context(tmp_path, RunAuthority(RUN_ID, OWNER_SEED))) as fixture,
            start_tunnel(fixture.port, status, context) as (port, heads),
        ):
            monkeypatch.setenv("https_proxy", setting.format(port=port))
            monkeypatch.setenv("no_proxy", no_proxy)
            request = Echo(bytes(1_000_000))
            assert await fixture.call(ECHO, request) == request
            return heads

    return asyncio.run(scenario())


@pytest.mark.parametrize("setting", ["http://a:b@127.0.0.1:{port}", " a:b@127.0.0.1:{port} "])
def test_client_tunnels_through_https_proxy(tmp_path, monkeypatch, setting):
    [head] = call_through_proxy(tmp_path, monkeypatch, setting)
    assert head.startswith(b"CONNECT 127.0.0.1:") and b"Proxy-Authorization: Basic YTpi" in head
    assert call_through_proxy(tmp_path, monkeypatch, setting, no_proxy="127.0.0.1") == []


@pytest.mark.parametrize(("password", "encoding"), [("pä", "latin-1"), ("p€", "utf-8")])
def test_proxy_password_need_not_be_ascii(tmp_path, monkeypatch, password, encoding):
    [head] = call_through_proxy(tmp_path, monkeypatch, f"http://a:{password}@127.0.0.1:{{port}}")
    assert b64encode(f"a:{password}".encode(encoding)) in head


def test_proxy_with_tls_needs_a_certificate_of_the_system_roots(tmp_path, monkeypatch):
    authority, setting = RunAuthority(RUN_ID, b"x" * 32), "https://127.0.0.1:{port}"
    context = build_context(tmp_path, authority)
    with pytest.raises(UnavailableError, match="certificate of the proxy"):
        call_through_proxy(tmp_path, monkeypatch, setting, context=context)
    (tmp_path / "roots.pem").write_bytes(authority.root_certificate)
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "roots.pem"))
    assert call_through_proxy(tmp_path, monkeypatch, setting, context=context)
    monkeypatch.setitem(globals(), "OWNER_SEED", b"x" * 32)  # The node has such a certificate too.
    with pytest.raises(UnavailableError):
        call_through_proxy(tmp_path, monkeypatch, setting, context=context)


def test_tls_proxy_that_closes_a_tunnel_causes_no_traceback(tmp_path, monkeypatch, caplog):
    async def close_tunnel(reader, writer):
        with closing(writer):
            await reader.readuntil(b"\r\n\r\n")
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            await reader.read(65536)

    async def scenario():
        context = build_context(tmp_path, authority)
        server = await asyncio.start_server(close_tunnel, "127.0.0.1", 0, ssl=context)
        url = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        monkeypatch.setenv("https_proxy", url)
        with closing(server), pytest.raises(UnavailableError):
            async with HttpTransport({"node": url}, TRUST) as transport:
                await transport.call("node", ECHO, Echo(), timeout_ms=TIMEOUT_MS)

    authority = RunAuthority(RUN_ID, b"x" * 32)
    (tmp_path / "roots.pem").write_bytes(authority.root_certificate)
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "roots.pem"))
    monkeypatch.setenv("no_proxy", "")
    asyncio.run(scenario())
    assert "Traceback" not in caplog.text


def test_tunnel_that_is_aborted_as_its_output_drains_causes_no_traceback(tmp_path, caplog):
    async def scenario():
        context, loop = build_context(tmp_path, authority), asyncio.get_running_loop()
        server = await loop.create_server(asyncio.Protocol, "127.0.0.1", 0, ssl=context)
        with closing(server):
            _, writer = await asyncio.open_connection(
                *server.sockets[0].getsockname(), ssl=get_client_context(TRUST)
            )
            http_client._patch_tunnel(writer.transport)
            protocol = writer.transport._ssl_protocol
            protocol._transport.set_write_buffer_limits(0)
            protocol.resume_writing = protocol._transport.abort
            writer.write(bytes(16 * 1024**2))
            await writer.wait_closed()

    authority = RunAuthority(RUN_ID, OWNER_SEED)
    asyncio.run(scenario())
    assert "Traceback" not in caplog.text


def test_proxy_errors_name_the_cause_but_not_the_password(tmp_path, monkeypatch):
    with pytest.raises(UnavailableError, match="refused the tunnel with status 407") as raised:
        call_through_proxy(tmp_path, monkeypatch, "http://a:secret@127.0.0.1:{port}", status=407)
    assert "secret" not in str(raised.value)
    with pytest.raises(ConfigurationError, match="HTTPS_PROXY must have the form"):
        call_through_proxy(tmp_path, monkeypatch, "socks5://127.0.0.1:{port}")


def test_client_switches_to_the_other_url_of_a_node_after_a_failure():
    async def scenario(closed_port):
        urls = {"node": f"http://127.0.0.1:{closed_port}"}
        async with start_http() as fixture, HttpTransport(urls, TRUST) as transport:
            transport.add_node_urls({"node": f"http://127.0.0.1:{fixture.port}"})
            with pytest.raises(UnavailableError, match="cannot connect"):
                await transport.call("node", ECHO, Echo(), timeout_ms=TIMEOUT_MS)
            return await transport.call("node", ECHO, Echo(), timeout_ms=TIMEOUT_MS)

    with socket.socket() as reservation:
        reservation.bind(("127.0.0.1", 0))
        assert asyncio.run(scenario(reservation.getsockname()[1])) == Echo()


@pytest.mark.parametrize("start_server", [start_http, start_peer])
def test_python_without_the_name_tcp_notsent_lowat(monkeypatch, start_server):
    async def scenario():
        async with start_server() as fixture:
            return await fixture.call(ECHO, Echo())

    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT", raising=False)
    assert uvloop.run(scenario()) == Echo()


def test_log_that_nobody_reads_drops_lines_instead_of_blocking():
    read_descriptor, write_descriptor = os.pipe()
    handler = NonBlockingHandler(write_descriptor)
    for _ in range(2 * MAX_QUEUED_LOG_LINES):
        handler.emit(logging.makeLogRecord({"msg": 1000 * "x"}))
    assert handler.dropped_count > 0
    os.close(read_descriptor)
    handler.close()


def test_manifest_of_a_later_release_is_not_retried():
    async def get_run(_request):
        return {
            "position": POSITION,
            "manifest": [[FORMAT_VERSION + 1], bytes(64)],
            "node_urls": {},
        }

    async def scenario():
        service = Service(lambda: POSITION)
        service.bind(GET_RUN, get_run)
        async with start_http(service=service) as fixture:
            url = f"http://127.0.0.1:{fixture.port}"
            await connect_run(url, TRUST.owner_key, retry_timeout_ms=None).__aenter__()

    with pytest.raises(ConfigurationError, match=r"needs a later release.*ask the run's owner"):
        asyncio.run(scenario())


def test_remote_archive_over_plain_http_needs_a_setting(tmp_path):
    settings = ArchiveSettings("http://archive.invalid", "bucket", "id", "missing.secret")
    with pytest.raises(ConfigurationError, match="allow_plain_http = true"):
        S3Archive(settings, tmp_path)
    # The next check precedes the creation of a client.
    with pytest.raises(ConfigurationError, match=r"missing\.secret"):
        S3Archive(replace(settings, allow_plain_http=True), tmp_path)
