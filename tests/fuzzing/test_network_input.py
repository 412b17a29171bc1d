"""Malformed messages from clients, servers and peers raise nothing unexpected, on loopback."""

import asyncio
import re
from contextlib import closing, suppress

import pytest
from hypothesis import given
from hypothesis import strategies as st

from roundledger.harness.loadtest.history import ENDPOINTS
from roundledger.network.http_mapping import MESSAGEPACK_TYPE, format_target, parse_parameters
from roundledger.network.http_transport import HttpTransport
from roundledger.network.peer_connection import FRAME_HEADER, FrameKind
from roundledger.network.peer_handshake import Handshake, Hello, Proof
from roundledger.protocol.api.stripes import GET_DATASET_CHUNK
from roundledger.protocol.encoding import encode
from roundledger.protocol.replies import InvalidRequestError, RequestError
from tests.fuzzing.mutations import FUZZ_SETTINGS, mutate_bytes, mutate_text
from tests.network import support
from tests.network.support import ECHO, Echo, build_request

CHUNK_READ = GET_DATASET_CHUNK.request_type(chunk_index=1, digest=support.DIGEST)
CHUNK_TARGET = format_target(GET_DATASET_CHUNK.route.path, CHUNK_READ, ("offset", "max_bytes"))
ECHO_BODY = encode({"payload": b"payload"})
HTTP_REQUESTS = (
    build_request("POST", "/echo", {"Content-Type": MESSAGEPACK_TYPE}, ECHO_BODY),
    build_request("POST", "/echo", {"Transfer-Encoding": "chunked"}) + b"1\r\n\x80\r\n0\r\n\r\n",
    build_request("GET", "/items/5?key=ab&text=%41&is_verbose=1"),
    build_request("GET", CHUNK_TARGET, {"Range": "bytes=2-5"}),
)
ECHO_HEAD = (
    f"HTTP/1.1 200 OK\r\nContent-Type: {MESSAGEPACK_TYPE}\r\nContent-Length: {len(ECHO_BODY)}"
)
RANGE_RESPONSE = b"HTTP/1.1 206 OK\r\nContent-Range: bytes 0-1/10\r\nContent-Length: 2\r\n\r\n01"


def build_frame(kind, payload):
    return FRAME_HEADER.pack(len(payload), 1, kind) + payload


HANDSHAKE_FRAMES = b"".join(
    build_frame(FrameKind.HANDSHAKE, encode(message))
    for message in (Hello(1, "replica-1", bytes(32)), Proof(bytes(64)))
)
REQUEST_FRAMES = (
    FRAME_HEADER.pack(len(b"echo\0" + ECHO_BODY), 1, FrameKind.ANNOUNCE)
    + build_frame(FrameKind.FRAGMENT, b"echo\0")
    + build_frame(FrameKind.REQUEST, ECHO_BODY)
)


def assert_no_error_logged(caplog):
    errors = [record for record in caplog.records if record.exc_info]
    text = caplog.text
    caplog.clear()
    assert not errors, text


async def exchange_bytes(port, data, handshake=None):
    """Send `data`, after `handshake` if given, and return all that the server sends back."""
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    with closing(writer), suppress(ConnectionError):
        message = handshake and handshake.build_hello()
        while message:
            writer.write(build_frame(FrameKind.HANDSHAKE, message))
            size, _, _ = FRAME_HEADER.unpack(await reader.readexactly(FRAME_HEADER.size))
            message = handshake.receive_message(await reader.readexactly(size))
        writer.write(data)
        # The server shares this event loop, and drops a request whose connection has ended.
        for _ in range(30):
            await asyncio.sleep(0)
        with suppress(OSError):
            writer.write_eof()
        return await reader.read()
    return b""


@FUZZ_SETTINGS
@given(
    request_bytes=mutate_bytes(*HTTP_REQUESTS)
    | mutate_text("bytes=2-5", "bytes=-3").map(
        lambda value: build_request("GET", CHUNK_TARGET, {"Range": value})
    )
)
def test_http_request(caplog, request_bytes):
    async def send_request():
        async with support.start_http() as fixture:
            response = await exchange_bytes(fixture.port, request_bytes)
            assert re.match(rb"$|HTTP/1.1 [1-4]", response)
            assert await fixture.call(ECHO, Echo()) == Echo()

    asyncio.run(send_request())
    assert_no_error_logged(caplog)


@pytest.mark.parametrize(
    ("endpoint", "message", "response"),
    [
        (ECHO, Echo(), f"{ECHO_HEAD}\r\n\r\n".encode() + ECHO_BODY),
        (GET_DATASET_CHUNK, CHUNK_READ, RANGE_RESPONSE),
    ],
    ids=["reply", "range"],
)
@FUZZ_SETTINGS
@given(data=st.data())
def test_http_response(caplog, endpoint, message, response, data):
    mutated_response = data.draw(mutate_bytes(response))

    async def send_response(reader, writer):
        with closing(writer):
            await reader.readuntil(b"\r\n\r\n")
            writer.write(mutated_response)

    async def send_request():
        async with await asyncio.start_server(send_response, "127.0.0.1", 0) as server:
            urls = {"replica-0": f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"}
            async with HttpTransport(urls, support.TRUST) as transport:
                with suppress(RequestError):
                    await transport.call(
                        "replica-0", endpoint, message, timeout_ms=support.TIMEOUT_MS
                    )

    asyncio.run(send_request())
    assert_no_error_logged(caplog)


@FUZZ_SETTINGS
@given(data=st.data())
def test_query_parameters(data):
    request_types = [
        item.request_type
        for item in ENDPOINTS.values()
        if item.route and item.route.method == "GET"
    ]
    request_type = data.draw(st.sampled_from(request_types))
    parameters = {
        name: data.draw(st.just(sample) | mutate_text(sample))
        for name in request_type.__struct_fields__
        for sample in ["ab" * 32 if "digest" in name else "1"]
    }
    with suppress(InvalidRequestError):
        assert isinstance(parse_parameters(parameters, request_type), request_type)


@pytest.mark.parametrize("is_authenticated", [False, True])
@FUZZ_SETTINGS
@given(data=st.data())
def test_peer_frames(caplog, is_authenticated, data):
    frames = data.draw(mutate_bytes(REQUEST_FRAMES if is_authenticated else HANDSHAKE_FRAMES))
    handshake = Handshake(support.build_identity("replica-1"), "replica-0")

    async def send_frames():
        async with support.start_peer() as fixture:
            await exchange_bytes(
                fixture.port, frames + REQUEST_FRAMES, is_authenticated and handshake
            )
            assert is_authenticated or fixture.service.request_count == 0
            assert await fixture.call(ECHO, Echo()) == Echo()

    asyncio.run(send_frames())
    assert_no_error_logged(caplog)
