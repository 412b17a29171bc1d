import asyncio
import gc
import itertools
import socket
import ssl
import struct
import time
from contextlib import nullcontext, suppress

import aiohappyeyeballs
import pytest
import uvloop

from roundledger.network.certificates import RunAuthority
from roundledger.network.http_client import MAX_DRAINED_BYTES
from roundledger.network.http_transport import HttpTransport
from roundledger.network.peer_transport import PeerTransport
from roundledger.network.settings import PeerSettings
from roundledger.network.tls import (
    LIMITS_KEY_EXCHANGE,
    ServerTrust,
    check_listener,
    create_server_context,
    get_client_context,
    normalize_url,
)
from roundledger.network.tls_stream import TlsStream
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.replies import UnavailableError
from tests.network.support import (
    ECHO,
    OWNER_SEED,
    RUN_ID,
    TIMEOUT_MS,
    TRUST,
    Echo,
    build_identity,
    run_without_stalls,
    start_http,
    wait_until,
)
from tests.support.runs import derive_key


def build_context(directory, authority, host="127.0.0.1"):
    path = directory / "server.pem"
    path.write_bytes(authority.issue_server_identity("replica-0", host))
    return create_server_context(path, path)


def call_server(context, trust=TRUST):
    async def scenario():
        async with start_http(context, trust) as fixture:
            return await fixture.call(ECHO, Echo())

    return asyncio.run(scenario())


@pytest.mark.parametrize(
    ("owner_seed", "host"),
    [(b"x" * 32, "127.0.0.1"), (OWNER_SEED, "localhost")],
    ids=["another owner", "another host"],
)
def test_client_refuses_the_certificate_of(tmp_path, owner_seed, host):
    with pytest.raises(UnavailableError, match="certificate is not trusted"):
        call_server(build_context(tmp_path, RunAuthority(RUN_ID, owner_seed), host))


def test_system_roots_count_only_when_the_owner_allows_them(tmp_path, monkeypatch):
    public_authority = RunAuthority(RUN_ID, b"x" * 32)
    (tmp_path / "roots.pem").write_bytes(public_authority.root_certificate)
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "roots.pem"))
    context, owner_key = build_context(tmp_path, public_authority), derive_key("roots").public_key
    assert call_server(context, ServerTrust(owner_key, system_roots=True)) == Echo()
    with pytest.raises(UnavailableError, match="certificate is not trusted"):
        call_server(context, ServerTrust(owner_key))


def test_ordinary_client_verifies_with_the_root_certificate(tmp_path):
    async def scenario():
        authority = RunAuthority(RUN_ID, OWNER_SEED)
        roots = RunAuthority(RUN_ID, OWNER_SEED).root_certificate + authority.root_certificate
        context = ssl.create_default_context(cadata=roots.decode())
        context.verify_flags |= ssl.VERIFY_X509_STRICT
        async with start_http(build_context(tmp_path, authority)) as fixture:
            _, writer = await asyncio.open_connection("127.0.0.1", fixture.port, ssl=context)
            assert writer.get_extra_info("ssl_object").version() == "TLSv1.3"
            writer.close()

    asyncio.run(scenario())


@pytest.mark.skipif(not LIMITS_KEY_EXCHANGE, reason="this OpenSSL prefers a post-quantum hybrid")
@pytest.mark.parametrize("curve", ["prime256v1", "secp384r1", "secp521r1"])
@pytest.mark.parametrize("is_server_foreign", [False, True])
def test_no_peer_can_select_an_expensive_key_exchange(tmp_path, curve, is_server_foreign):
    server_context = build_context(tmp_path, RunAuthority(RUN_ID, OWNER_SEED))
    client_context = get_client_context.__wrapped__(TRUST)
    (server_context if is_server_foreign else client_context).set_ecdh_curve(curve)
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server, server_hostname="127.0.0.1")
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    refusal = pytest.raises(ssl.SSLError, match="no suitable key share")
    with nullcontext() if curve == "prime256v1" else refusal:
        for session in client, server:
            with suppress(ssl.SSLWantReadError):
                session.do_handshake()
        # Both complete, so no second round trip was needed.
        client.do_handshake()
        server.do_handshake()


def test_plaintext_is_refused_off_loopback_before_any_connection():
    with pytest.raises(ConfigurationError, match="must use https"):
        normalize_url("http://node.invalid:7400")
    with pytest.raises(ConfigurationError, match="needs TLS"):
        PeerTransport({"n": "node.invalid:7401"}, build_identity("replica-0"), PeerSettings(), None)
    with socket.socket() as unbound, pytest.raises(ConfigurationError, match="needs TLS"):
        check_listener(unbound, is_encrypted=False)


def test_urls():
    assert normalize_url("http://localhost:7400/#/rounds/4") == "http://localhost:7400"
    with pytest.raises(ConfigurationError, match="http://HOST:PORT on loopback"):
        normalize_url("127.0.0.1:7400")
    assert normalize_url(" HTTP://[::1]:7400/ ") == "http://[::1]:7400"
    assert normalize_url("https://node.invalid/prefix/") == "https://node.invalid/prefix"
    for url in (
        "",
        "localhost:1",
        "ftp://localhost",
        "http://localhost:x",
        "https://a/?b",
        "https://[",
    ):
        with pytest.raises(ConfigurationError, match="URL"):
            normalize_url(url)


@pytest.mark.parametrize("iteration_count", range(6))
def test_cancelling_a_reset_connection_logs_no_error(monkeypatch, iteration_count):
    start_connection, logged_errors, call_tasks = aiohappyeyeballs.start_connection, [], []

    def cancel_later(task, remaining_count):
        if remaining_count:
            task.get_loop().call_soon(cancel_later, task, remaining_count - 1)
        else:
            task.cancel()

    async def connect_and_reset(*arguments, **options):
        connected_socket = await start_connection(*arguments, **options)
        with listener.accept()[0] as accepted_socket:
            accepted_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        cancel_later(call_tasks[0], iteration_count)
        return connected_socket

    async def scenario():
        asyncio.get_running_loop().set_exception_handler(lambda _, item: logged_errors.append(item))
        urls = {"replica-0": f"https://127.0.0.1:{listener.getsockname()[1]}"}
        async with HttpTransport(urls, TRUST) as transport:
            call = transport.call("replica-0", ECHO, Echo(), timeout_ms=TIMEOUT_MS)
            call_tasks.append(asyncio.create_task(call))
            with pytest.raises((asyncio.CancelledError, UnavailableError)):
                await call_tasks[0]
            call_tasks.clear()

    monkeypatch.setattr(aiohappyeyeballs, "start_connection", connect_and_reset)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        uvloop.run(scenario())
    gc.collect()
    assert logged_errors == []


def test_damaged_and_incomplete_records_affect_no_other_connection(tmp_path):
    record = b"\x17\x03\x03\x00\x40" + bytes(64)

    def send_ciphertext(port, ciphertext):
        raw_socket = socket.create_connection(("127.0.0.1", port), TIMEOUT_MS / 1000)
        with get_client_context(TRUST).wrap_socket(raw_socket, server_hostname="127.0.0.1") as peer:
            socket.socket.sendall(peer, ciphertext)
            peer.shutdown(socket.SHUT_WR)
            with suppress(ConnectionResetError):
                while peer.recv(1024):
                    pass

    async def scenario():
        request = Echo(bytes(range(256)) * 2000)
        async with start_http(build_context(tmp_path, RunAuthority(RUN_ID, OWNER_SEED))) as fixture:
            for ciphertext in (record[:3], record[:20], 3 * record):
                await asyncio.to_thread(send_ciphertext, fixture.port, ciphertext)
                assert await fixture.call(ECHO, request) == request

    asyncio.run(scenario())


def test_cancelling_a_connection_whose_handshake_has_just_ended_logs_no_error(tmp_path, caplog):
    async def cancel_call(urls, iteration_count):
        """Each iteration of this event loop lasts long enough for the server to answer."""

        def run_iteration():
            time.sleep(0.02)
            if next(iteration_numbers) == iteration_count:
                call.cancel()

        loop, iteration_numbers = asyncio.get_running_loop(), itertools.count(1)
        async with HttpTransport(urls, TRUST, download_bytes_per_second=1e9) as transport:
            call = loop.create_task(
                transport.call("replica-0", ECHO, Echo(), timeout_ms=TIMEOUT_MS)
            )
            with socket.socket(type=socket.SOCK_DGRAM) as writable_socket:
                loop.add_writer(writable_socket, loop.call_soon, run_iteration)
                await asyncio.wait([call])
                loop.remove_writer(writable_socket)

    async def scenario():
        async with start_http(build_context(tmp_path, RunAuthority(RUN_ID, OWNER_SEED))) as fixture:
            for count in range(3, 7):
                await asyncio.to_thread(uvloop.run, cancel_call(fixture.transport.node_urls, count))

    uvloop.run(scenario())
    assert not [record for record in caplog.records if record.exc_info]


# The large reply also exceeds what TLS and aiohttp read ahead, or it could arrive whole at once.
@pytest.mark.parametrize("reply_bytes", [100_000, 16 * MAX_DRAINED_BYTES])
def test_cancelled_call_keeps_its_connection_if_the_reply_is_small(tmp_path, reply_bytes):
    async def scenario():
        async with start_http(build_context(tmp_path, RunAuthority(RUN_ID, OWNER_SEED))) as fixture:
            call = asyncio.create_task(fixture.call(ECHO, Echo(bytes(reply_bytes), is_gated=True)))
            await wait_until(lambda: fixture.service.request_count)
            [connection] = connections = fixture.server._limits.connections
            call.cancel()
            await asyncio.wait([call])
            fixture.service.gate.set()
            await wait_until(lambda: not fixture.transport._drain_tasks)
            assert await fixture.call(ECHO, Echo(b"next")) == Echo(b"next")
            assert (connections == {connection}) == (reply_bytes < MAX_DRAINED_BYTES)

    run_without_stalls(scenario())


def test_server_notices_a_client_that_leaves_before_its_handshake(tmp_path, monkeypatch):
    queued_streams = []

    async def wait_behind_backlog(stream, *_):
        await stream._has_handshake_input.wait()
        queued_streams.append(stream)
        await asyncio.Future()

    async def scenario():
        async with start_http(build_context(tmp_path, RunAuthority(RUN_ID, OWNER_SEED))) as fixture:
            call = asyncio.create_task(fixture.call(ECHO, Echo()))
            await wait_until(lambda: queued_streams)
            call.cancel()
            await wait_until(queued_streams[0].is_closing)

    monkeypatch.setattr(TlsStream, "complete_handshake", wait_behind_backlog)
    asyncio.run(scenario())
