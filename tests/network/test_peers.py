import asyncio
import socket
from contextlib import asynccontextmanager, closing, suppress

import pytest
import uvloop

from roundledger.harness.proxy import LinkConditions, LinkProxy
from roundledger.network.peer_connection import FRAME_HEADER, FrameKind
from roundledger.network.peer_handshake import Handshake
from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.stripes import GET_DATASET_CHUNK, DatasetRead
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import UnavailableError
from tests.network.support import (
    DIGEST,
    ECHO,
    INTERNAL,
    OBJECTS,
    Echo,
    build_identity,
    build_peer_contexts,
    connect_peer,
    run_without_stalls,
    start_peer,
    wait_until,
)

OPEN = LinkConditions()


@asynccontextmanager
async def start_proxied_peer(to_peer=OPEN, **settings):
    async with start_peer() as fixture:
        proxy = LinkProxy(fixture.port)
        proxy.apply_conditions(to_peer, OPEN)
        with closing(await proxy.start_server(socket.create_server(("127.0.0.1", 0)))) as server:
            fixture.transport = connect_peer(server.sockets[0].getsockname()[1], **settings)
            with closing(fixture.transport):
                assert await fixture.call(INTERNAL, Empty()) == Empty()
                yield fixture, proxy


@pytest.mark.parametrize(
    ("caller", "server"),
    [
        (build_identity("replica-1", seed=b"x" * 32), None),
        (build_identity("replica-1", run_id=bytes(32)), None),
        (build_identity("volunteer"), None),
        (None, build_identity("replica-0", seed=b"x" * 32)),
        (None, build_identity("replica-2")),
    ],
    ids=["caller key", "caller run", "caller name", "server key", "server name"],
)
def test_wrong_identity_reaches_no_handler(caller, server):
    async def scenario():
        async with start_peer(identity=server) as fixture:
            fixture.transport = connect_peer(fixture.port, caller)
            with pytest.raises(UnavailableError):
                await fixture.call(INTERNAL, Empty())
            assert fixture.service.request_count == 0

    uvloop.run(scenario())


def test_tls_refuses_a_certificate_outside_the_allowlist(tmp_path):
    async def scenario():
        async with start_peer(tmp_path) as fixture:
            context = build_peer_contexts(tmp_path, "replica-1", seed=b"x" * 32).client
            fixture.transport = connect_peer(fixture.port, tls_context=context)
            with pytest.raises(UnavailableError):
                await fixture.call(INTERNAL, Empty())
            assert fixture.service.request_count == 0

    uvloop.run(scenario())


def test_handshake_between_two_listening_sides_fails():
    first, second = (Handshake(build_identity(f"replica-{index}"), None) for index in range(2))
    proof = first.receive_message(second.build_hello())
    second.receive_message(first.build_hello())
    with pytest.raises(VerificationError):
        second.receive_message(proof)


@pytest.mark.parametrize(
    "data",
    [
        FRAME_HEADER.pack(10, 1, FrameKind.REQUEST) + b"internal\0\x80",
        FRAME_HEADER.pack(2**31, 0, FrameKind.HANDSHAKE),
        b"GET /healthz HTTP/1.1\r\n\r\n",
    ],
)
def test_connection_without_a_handshake_is_closed(data):
    async def scenario():
        async with start_peer() as fixture:
            reader, writer = await asyncio.open_connection("127.0.0.1", fixture.port)
            with closing(writer), suppress(ConnectionError):
                writer.write(data)
                await reader.read()
            assert fixture.service.request_count == 0

    uvloop.run(scenario())


@pytest.mark.parametrize("is_upload", [True, False])
def test_small_calls_pass_a_slow_large_one_that_outlasts_its_timeout(is_upload):
    async def scenario():
        async with start_proxied_peer(silence_timeout_ms=20_000) as (fixture, proxy):
            capped = LinkConditions(bytes_per_second=2_000_000)
            proxy.apply_conditions(*((capped, OPEN) if is_upload else (OPEN, capped)))
            call = (
                (ECHO, Echo(OBJECTS[0]))
                if is_upload
                else (GET_DATASET_CHUNK, DatasetRead(DIGEST, 0))
            )
            large_call = asyncio.create_task(fixture.call(*call, timeout_ms=3500))
            for _ in range(3):
                await fixture.call(INTERNAL, Empty())
            assert not large_call.done()
            reply = await large_call
            assert bytes(reply.payload if is_upload else reply.data) == OBJECTS[0]

    run_without_stalls(scenario())


def test_cancelled_large_calls_are_discarded():
    async def scenario():
        async with start_proxied_peer() as (fixture, proxy):
            proxy.apply_conditions(LinkConditions(is_blocked=True), OPEN)
            requests = [Echo(OBJECTS[0][index:]) for index in range(4)]
            calls = [asyncio.create_task(fixture.call(ECHO, request)) for request in requests]
            await asyncio.sleep(0)
            for call in calls[:3]:
                call.cancel()
            proxy.apply_conditions(OPEN, OPEN)
            assert await calls[3] == requests[3]
            assert fixture.service.request_count == 2

    uvloop.run(scenario())


def test_silent_connection_fails_its_calls_and_is_replaced():
    async def scenario():
        async with start_proxied_peer(silence_timeout_ms=1000) as (fixture, proxy):
            proxy.apply_conditions(OPEN, LinkConditions(is_blocked=True))
            with pytest.raises(UnavailableError, match="silence_timeout_ms=1000"):
                await fixture.call(INTERNAL, Empty())
            await wait_until(lambda: not fixture.server.connections)
            proxy.apply_conditions(OPEN, OPEN)
            assert await fixture.call(INTERNAL, Empty()) == Empty()

    uvloop.run(scenario())
