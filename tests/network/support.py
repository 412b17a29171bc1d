"""A small service, and real HTTP and peer servers for it on loopback."""

import asyncio
import socket
import time
from contextlib import asynccontextmanager, closing, suppress
from dataclasses import dataclass

from roundledger.network.certificates import build_peer_certificate, encode_peer_key
from roundledger.network.http_server import HttpServer
from roundledger.network.http_transport import HttpTransport
from roundledger.network.peer_handshake import PeerIdentity
from roundledger.network.peer_server import PeerServer
from roundledger.network.peer_transport import PeerTransport
from roundledger.network.settings import HttpSettings, PeerSettings
from roundledger.network.tls import ServerTrust, create_peer_contexts
from roundledger.protocol.api.common import Empty, Read
from roundledger.protocol.api.stripes import GET_DATASET_CHUNK, ByteRange
from roundledger.protocol.digests import create_hasher
from roundledger.protocol.encoding import Message, Unsigned
from roundledger.protocol.replies import ERROR_TYPES, NotFoundError, Position
from roundledger.protocol.rpc import Endpoint, NodeRole, Route, Service
from roundledger.protocol.signatures import SigningKey
from roundledger.protocol.upload_credentials import format_credential
from tests.support.runs import derive_key, derive_seed

RUN_ID = bytes(range(32))
OWNER_SEED = b"o" * 32
TRUST = ServerTrust(SigningKey(OWNER_SEED).public_key)
POSITION = Position(epoch=3, log_index=77)
DIGEST = b"\xab" * 32
# Chunk 0 spans three segments of the server, and chunk 2 is empty.
OBJECTS = [create_hasher("test").digest(9_000_000), b"0123456789", b""]
MAX_ECHO_BYTES = 8_000_000
TIMEOUT_MS = 60_000
NODE_NAMES = ("replica-0", "replica-1", "replica-2")
ACTIVE_KEYS = {index: derive_key("participant", index).public_key for index in (0, 1)}


class Echo(Message, frozen=True):
    payload: bytes = b""
    error_code: str | None = None
    # The handler waits until `EchoService.gate` is set.
    is_gated: bool = False


class ItemRead(Read, frozen=True):
    item_index: Unsigned
    key: bytes | None = None
    text: str = ""
    is_verbose: bool = False


ECHO = Endpoint("echo", Echo, Echo, "Echo.", Route(NodeRole.REPLICA, "POST", "/echo"))
GET_ITEM = Endpoint(
    "get_item", ItemRead, ItemRead, "Item.", Route(NodeRole.REPLICA, "GET", "/items/{item_index}")
)
INTERNAL = Endpoint("internal", Empty, Empty, "Only for nodes.")


class EchoService(Service):
    def __init__(self):
        super().__init__(lambda: POSITION)
        self.request_count = 0
        self.gate = asyncio.Event()
        self.bind(ECHO, self.handle_echo, max_request_bytes=MAX_ECHO_BYTES)
        self.bind(GET_ITEM, self.return_request)
        self.bind(INTERNAL, self.return_request)
        self.bind(GET_DATASET_CHUNK, self.read_object)

    async def return_request(self, request):
        self.request_count += 1
        return request

    async def handle_echo(self, request):
        self.request_count += 1
        if request.is_gated:
            await self.gate.wait()
        if request.error_code:
            raise ERROR_TYPES[request.error_code]("as requested", retry_after_ms=2500)
        return request

    async def read_object(self, read):
        if read.digest != DIGEST:
            raise NotFoundError("no such digest")
        data = memoryview(OBJECTS[read.chunk_index])
        return ByteRange(data[read.offset :][: read.max_bytes], len(data))


class StallFreeLoop(asyncio.SelectorEventLoop):
    """Real sockets, with a clock that gains at most `MAX_STEP_SECONDS` between two readings.

    A stall of the process therefore expires no timeout of a client or server on this loop.
    """

    MAX_STEP_SECONDS = 0.02

    def __init__(self):
        self._time = self._last_reading = time.monotonic()
        super().__init__()
        self._keep_clock_running()

    def time(self):
        reading = time.monotonic()
        self._time += min(reading - self._last_reading, self.MAX_STEP_SECONDS)
        self._last_reading = reading
        return self._time

    def _keep_clock_running(self):
        self.call_later(self.MAX_STEP_SECONDS / 2, self._keep_clock_running)


def run_without_stalls(coroutine):
    """For a test in which a timeout of a few seconds must not expire."""
    with asyncio.Runner(loop_factory=StallFreeLoop) as runner:
        return runner.run(coroutine)


async def wait_until(condition):
    async with asyncio.timeout(TIMEOUT_MS / 1000):
        while not condition():  # noqa: ASYNC110
            await asyncio.sleep(0.01)


@asynccontextmanager
async def run_server(server, tls_context=None):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        task = asyncio.create_task(server.serve(listener.dup(), tls_context))
        try:
            yield listener.getsockname()[1]
        finally:
            task.cancel()
            with suppress(asyncio.CancelledError):
                await task


@dataclass
class Fixture:
    service: Service
    server: object
    port: int
    transport: object

    def call(self, endpoint, request, timeout_ms=TIMEOUT_MS):
        return self.transport.call("replica-0", endpoint, request, timeout_ms=timeout_ms)

    def get_metric(self, name):
        return self.server.collect_metrics().get(f"roundledger_http_{name}", 0)


@asynccontextmanager
async def start_http(
    tls_context=None, trust=TRUST, transport_options=None, service=None, **settings
):
    service = service or EchoService()
    # This limit measures CPU time, so whether a test reaches it would depend on the machine.
    settings.setdefault("max_decoding_ms_per_second", 10**9)
    server = HttpServer(service, HttpSettings(**settings), RUN_ID, ACTIVE_KEYS.get)
    async with run_server(server, tls_context) as port:
        urls = {"replica-0": f"{'https' if tls_context else 'http'}://127.0.0.1:{port}"}
        async with HttpTransport(urls, trust, **(transport_options or {})) as transport:
            yield Fixture(service, server, port, transport)


@dataclass
class RawResponse:
    status: int
    headers: dict
    body: bytes


def build_credential(participant_index, key_index=None):
    key = derive_key("participant", participant_index if key_index is None else key_index)
    return format_credential(RUN_ID, participant_index, key)


def build_request(method, target, headers=None, body=None):
    headers = {"Host": "127.0.0.1", **(headers or {})}
    if body is not None:
        headers["Content-Length"] = len(body)
    lines = [f"{method} {target} HTTP/1.1", *(f"{name}: {headers[name]}" for name in headers)]
    return "\r\n".join([*lines, "", ""]).encode() + (body or b"")


async def read_response(reader, has_body=True):
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    headers = dict(line.split(": ", 1) for line in lines)
    body = await reader.readexactly(int(headers.get("Content-Length", 0)) * has_body)
    return RawResponse(int(status_line.split()[1]), headers, body)


async def send_raw_request(port, request):
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    with closing(writer):
        writer.write(request)
        async with asyncio.timeout(TIMEOUT_MS / 1000):
            return await read_response(reader, has_body=not request.startswith(b"HEAD"))


def build_identity(node_name, seed=None, run_id=RUN_ID):
    peer_keys = {name: SigningKey(derive_seed(name)).public_key for name in NODE_NAMES}
    return PeerIdentity(run_id, node_name, SigningKey(seed or derive_seed(node_name)), peer_keys)


def build_peer_contexts(directory, node_name, seed=None):
    """Without `seed`, use the certificate that is in the allowlist."""
    peers_path = directory / "peers.pem"
    if not peers_path.exists():
        for name in NODE_NAMES:
            (directory / name).write_bytes(build_peer_certificate(name, derive_seed(name)))
        peers_path.write_bytes(b"".join((directory / name).read_bytes() for name in NODE_NAMES))
    if seed is None:
        identity = encode_peer_key(derive_seed(node_name)) + (directory / node_name).read_bytes()
    else:
        identity = encode_peer_key(seed) + build_peer_certificate(node_name, seed)
    (directory / "identity.pem").write_bytes(identity)
    return create_peer_contexts(directory / "identity.pem", peers_path)


def connect_peer(port, identity=None, tls_context=None, link=None, **settings):
    identity = identity or build_identity("replica-1")
    settings = PeerSettings(**{"connect_timeout_ms": TIMEOUT_MS, **settings})
    return PeerTransport({"replica-0": f"127.0.0.1:{port}"}, identity, settings, tls_context, link)


@asynccontextmanager
async def start_peer(tls_directory=None, identity=None, **settings):
    service = EchoService()
    settings = PeerSettings(connect_timeout_ms=TIMEOUT_MS, **settings)
    server = PeerServer(service, identity or build_identity("replica-0"), settings)
    server_context = tls_directory and build_peer_contexts(tls_directory, "replica-0").server
    client_context = tls_directory and build_peer_contexts(tls_directory, "replica-1").client
    async with run_server(server, server_context) as port:
        transport = connect_peer(port, tls_context=client_context)
        try:
            yield Fixture(service, server, port, transport)
        finally:
            transport.close()
