"""aiohttp's client, set up for slow links, and one request and response on it."""

import asyncio
import socket
import ssl
import urllib.request
from collections.abc import Awaitable, Callable
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import dataclass
from functools import cached_property, partial
from typing import Any, cast

import aiohttp
from aiohttp.abc import AbstractResolver, AbstractStreamWriter, ResolveResult
from aiohttp.http import HttpProcessingError, StreamWriter
from yarl import URL

from roundledger.network.bandwidth import BandwidthLimit
from roundledger.network.http_mapping import MESSAGEPACK_TYPE
from roundledger.network.resolver import AddressInfo, resolve_host
from roundledger.network.sockets import enable_keepalive, limit_unsent_bytes
from roundledger.network.tls import ServerTrust, get_client_context
from roundledger.protocol.errors import ConfigurationError, DecodingError
from roundledger.protocol.rpc import connection_listener, progress_listener

# A larger write buffer would hide an upload's progress.
BUFFER_BYTES = 64 * 1024
# A body up to this size leaves in one write, together with the head.
MAX_SINGLE_WRITE_BYTES = 256 * 1024
# Shorter than the servers' default `idle_timeout_ms`, so that a request never meets their close.
MAX_IDLE_SECONDS = 840
# The response to a cancelled request is awaited within these limits.
MAX_DRAINED_BYTES = 256 * 1024
DRAIN_TIMEOUT_SECONDS = 10
# A handshake that ends this soon after its call was cancelled still yields a pooled connection.
HANDSHAKE_GRACE_SECONDS = 0.1
# What an exchange raises if the server cannot be reached, authenticated or understood.
EXCHANGE_ERRORS = (OSError, aiohttp.ClientError, HttpProcessingError, DecodingError)


@dataclass
class _ExchangeState:
    is_connected: bool = False
    is_cancelled: bool = False
    is_verifying_proxy: bool = False


_exchange_state: ContextVar[_ExchangeState] = ContextVar("exchange_state")


class _Connector(aiohttp.TCPConnector):
    """Observes connecting, for which aiohttp's tracing would cost several calls per request."""

    async def connect(self, *arguments: Any, **options: Any) -> aiohttp.connector.Connection:
        connection, state = await super().connect(*arguments, **options), _exchange_state.get()
        if state.is_cancelled:
            connection.release()
            raise asyncio.CancelledError
        state.is_connected = True
        return connection

    async def _wrap_create_connection(self, *arguments: Any, **options: Any) -> Any:
        def create_protocol() -> Any:
            """The event loop calls this between TCP's handshake and that of TLS."""
            if listener := connection_listener.get():
                listener()
            return arguments[0]()

        return await super()._wrap_create_connection(create_protocol, *arguments[1:], **options)


class _TlsProxyConnector(_Connector):
    """aiohttp would verify the proxy with the server's context, which trusts only the owner."""

    @cached_property
    def _proxy_context(self) -> ssl.SSLContext:
        return ssl.create_default_context()

    def _get_ssl_context(self, req: aiohttp.ClientRequest) -> ssl.SSLContext | None:
        # Only the request to the proxy itself has no proxy.
        _exchange_state.get().is_verifying_proxy = is_proxy = req.proxy is None
        return self._proxy_context if is_proxy else super()._get_ssl_context(req)

    async def _start_tls_connection(
        self, underlying_transport: asyncio.Transport, *arguments: Any, **options: Any
    ) -> Any:
        with suppress(AttributeError):  # uvloop needs no patch.
            _patch_tunnel(underlying_transport)
        return await super()._start_tls_connection(underlying_transport, *arguments, **options)


def _patch_tunnel(transport: Any) -> None:
    """Avoid three errors of asyncio's TLS inside TLS. See journal/tls-proxy-tracebacks.md."""
    tcp_transport = transport._ssl_protocol._transport
    report_loss = tcp_transport._call_connection_lost
    tcp_transport._call_connection_lost = lambda error: tcp_transport._sock and report_loss(error)
    # Python 3.11.2 fails to abort a transport that was closed twice.
    abort = transport.abort
    transport.abort = lambda: transport._ssl_protocol and abort()
    # The tunnel's own `close` can call this, and would fail after an immediate abort.
    transport._force_close = lambda _: transport._loop.call_soon(transport.abort)


class _Resolver(AbstractResolver):
    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        return [
            ResolveResult(hostname=host, host=address[0], port=port, family=kind, proto=0, flags=0)
            for kind, *_, address in await resolve_host(host, port)
        ]

    async def close(self) -> None:
        return


def _create_socket(address_info: AddressInfo) -> socket.socket:
    tcp_socket = socket.socket(*address_info[:3])
    limit_unsent_bytes(tcp_socket, BUFFER_BYTES)
    enable_keepalive(tcp_socket)
    return tcp_socket


def _find_proxy(base_url: str) -> URL | None:
    """aiohttp's `trust_env` would switch threads twice per request, and send `.netrc` passwords."""
    url, setting = URL(base_url), urllib.request.getproxies().get("https", "").strip()
    if url.scheme != "https" or not setting or urllib.request.proxy_bypass(url.authority):
        return None
    message = "HTTPS_PROXY must have the form http://[USER:PASSWORD@]HOST:PORT"
    try:
        proxy = URL(setting if "://" in setting else f"http://{setting}")
    except ValueError:
        raise ConfigurationError(message) from None
    if proxy.scheme not in ("http", "https") or not proxy.host:
        raise ConfigurationError(message)
    credentials = proxy.user or "", proxy.password or ""
    if max("".join(credentials), default="") > "\xff":  # aiohttp can send only Latin-1.
        user, password = (text.encode().decode("latin-1") for text in credentials)
        return proxy.with_user(user).with_password(password)
    return proxy


def create_session(base_url: str, trust: ServerTrust | None) -> aiohttp.ClientSession:
    """Return a pool of kept-alive connections to one server.

    With `trust=None`, the server needs a certificate of a public authority.
    """
    proxy = _find_proxy(base_url)
    connector_class = _TlsProxyConnector if proxy and proxy.scheme == "https" else _Connector
    connector = connector_class(
        ssl=get_client_context(trust) if trust and base_url.startswith("https") else True,
        limit=0,
        keepalive_timeout=MAX_IDLE_SECONDS,
        resolver=_Resolver(),
        use_dns_cache=False,
        socket_factory=_create_socket,
    )
    return aiohttp.ClientSession(
        connector=connector,
        proxy=proxy,
        cookie_jar=aiohttp.DummyCookieJar(),
        skip_auto_headers=("Accept-Encoding",),
        timeout=aiohttp.ClientTimeout(),
    )


class _ChunkedBody(aiohttp.Payload):
    """A body of known length that awaits `record_progress` before each short write."""

    _autoclose = True

    def __init__(
        self, body: bytes, chunk_bytes: int, record_progress: Callable[[int], Awaitable[None]]
    ) -> None:
        super().__init__(memoryview(body), content_type=MESSAGEPACK_TYPE)
        self._size = self.unsent_bytes = len(body)
        self._chunk_bytes = chunk_bytes
        self._record_progress = record_progress

    def decode(self, encoding: str = "utf-8", errors: str = "strict") -> str:
        return str(self._value, encoding, errors)

    async def write(self, writer: AbstractStreamWriter) -> None:
        if transport := cast(StreamWriter, writer).transport:
            transport.set_write_buffer_limits(BUFFER_BYTES)
        for offset in range(0, len(self._value), self._chunk_bytes):
            chunk = self._value[offset : offset + self._chunk_bytes]
            await self._record_progress(len(chunk))
            await writer.write(chunk)
            self.unsent_bytes -= len(chunk)
            # A lost TLS connection takes every write, and logs it, until this task suspends.
            await asyncio.sleep(0)


async def _read_chunk(content: aiohttp.StreamReader, limit: BandwidthLimit | None) -> bytes:
    try:
        return await (content.read(limit.chunk_bytes) if limit else content.readany())
    except RuntimeError as error:  # aiohttp has closed the connection at a framing error.
        raise aiohttp.ClientConnectionError(str(error)) from error


class Exchange:
    """One request and its response. Use it inside `timeout`, which moving bytes postpone."""

    def __init__(self, session: aiohttp.ClientSession, timeout_ms: int) -> None:
        self.timeout = asyncio.timeout(timeout_ms / 1000)
        self._state = _ExchangeState()
        self._session = session
        self._timeout_ms = timeout_ms
        self._chunked_body: _ChunkedBody | None = None
        self._response: aiohttp.ClientResponse | None = None

    async def send_request(
        self,
        method: str,
        url: str,
        headers: dict[str, str],
        body: bytes | None,
        limit: BandwidthLimit | None,
    ) -> aiohttp.ClientResponse:
        """Return once the response's headers have arrived."""
        data: Any = body
        if body and (limit or len(body) > MAX_SINGLE_WRITE_BYTES):
            chunk_bytes = min(BUFFER_BYTES, limit.chunk_bytes) if limit else BUFFER_BYTES
            record_progress = partial(self._record_progress, limit=limit)
            data = self._chunked_body = _ChunkedBody(body, chunk_bytes, record_progress)
        _exchange_state.set(self._state)
        self._response = await self._session.request(
            method, URL(url, encoded=True), headers=headers, data=data, allow_redirects=False
        )
        return self._response

    async def read_body(self, max_bytes: int, limit: BandwidthLimit | None) -> bytes:
        content, body_bytes = cast(aiohttp.ClientResponse, self._response).content, 0
        chunks: list[bytes] = []
        while chunk := await _read_chunk(content, limit):
            chunks.append(chunk)
            body_bytes += len(chunk)
            if body_bytes > (MAX_DRAINED_BYTES if self._state.is_cancelled else max_bytes):
                raise DecodingError(f"the reply exceeds the limit of {max_bytes} bytes")
            if limit or not content.is_eof():
                await self._record_progress(len(chunk), limit)
        return b"".join(chunks)

    def start_draining(self) -> float:
        """Return the seconds that this cancelled exchange may take to leave a reusable connection.

        An overloaded server makes clients cancel, and their new TLS handshakes would sustain the
        overload. See journal/separate-machines.md.
        """
        self._state.is_cancelled = True
        if not self._state.is_connected:
            return HANDSHAKE_GRACE_SECONDS
        return (
            0 if self._chunked_body and self._chunked_body.unsent_bytes else DRAIN_TIMEOUT_SECONDS
        )

    def release_connection(self) -> None:
        """The connection of a complete response is in the pool already."""
        if (response := self._response) and not response.closed:
            # A read may have scheduled uvloop to resume, which fails on a closed TLS connection.
            asyncio.get_running_loop().call_soon(response.close)
        self._response = self._chunked_body = None  # Breaks a reference cycle around the body.

    def describe_failure(self, error: Exception) -> str:
        """aiohttp's own messages can hold the proxy's password."""
        if self.timeout.expired():
            return f"no progress for timeout_ms={self._timeout_ms}"
        match error:
            case aiohttp.ClientConnectorCertificateError():
                cause = getattr(error.certificate_error, "verify_message", "")
                if self._state.is_verifying_proxy:
                    return f"the certificate of the proxy of HTTPS_PROXY is not trusted ({cause})"
                return f"its TLS certificate is not trusted for this run ({cause})"
            case aiohttp.ClientHttpProxyError():
                return f"the proxy of HTTPS_PROXY refused the tunnel with status {error.status}"
            case aiohttp.ClientProxyConnectionError():
                return f"cannot connect to the proxy of HTTPS_PROXY ({error.os_error})"
            case aiohttp.ClientConnectorError():
                return f"cannot connect ({error.os_error})"
            case aiohttp.ClientResponseError() | HttpProcessingError():
                return f"malformed HTTP: {error.message!r:.200}"
            case aiohttp.ClientConnectionError():
                return "the peer closed the connection"
        return str(error) or type(error).__name__

    async def _record_progress(self, byte_count: int, limit: BandwidthLimit | None) -> None:
        delay = limit.reserve_delay(byte_count) if limit else 0.0
        if not self.timeout.expired():
            now = asyncio.get_running_loop().time()
            self.timeout.reschedule(now + delay + self._timeout_ms / 1000)
        if listener := progress_listener.get():
            listener(1000 * delay)
        if delay:
            await asyncio.sleep(delay)
