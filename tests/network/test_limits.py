"""One address saturates each limit, and a client at another address is still served."""

import asyncio
import select
import socket
import ssl
import sys
import weakref
from contextlib import AsyncExitStack, ExitStack, closing, suppress
from unittest.mock import AsyncMock

import numpy as np
import pytest
import uvloop

from roundledger.network.certificates import RunAuthority
from roundledger.network.fair_share import BodyShare, FairShare
from roundledger.network.http_connections import READ_THRESHOLD_BYTES
from roundledger.network.http_mapping import CREDENTIAL_HEADER, MESSAGEPACK_TYPE
from roundledger.network.http_objects import SEGMENT_BYTES
from roundledger.network.peer_server import PeerServer
from roundledger.network.settings import PeerSettings
from roundledger.protocol.api.stripes import (
    GET_DATASET_CHUNK,
    GET_DELTA,
    GET_WEIGHTS,
    ByteRange,
    DatasetRead,
    ObjectRead,
)
from roundledger.protocol.encoding import encode
from roundledger.protocol.upload_credentials import OWNER_INDEX
from tests.network.support import (
    DIGEST,
    ECHO,
    GET_ITEM,
    OBJECTS,
    OWNER_SEED,
    RUN_ID,
    TIMEOUT_MS,
    Echo,
    EchoService,
    ItemRead,
    build_credential,
    build_identity,
    build_peer_contexts,
    build_request,
    connect_peer,
    read_response,
    run_server,
    run_without_stalls,
    start_http,
    wait_until,
)
from tests.network.test_tls import build_context

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs all of 127.0.0.0/8")

LARGE_DOWNLOAD = build_request("GET", f"/v1/dataset/{DIGEST.hex()}/0")
UNFINISHED_UPLOAD = build_request("POST", "/echo", {"Content-Length": 1_000_000}) + bytes(1000)


@pytest.fixture
def open_connections():
    """Send `request` on `count` connections from 127.0.0.2, and read nothing."""

    def open_sockets(port, count, request=b"", address="127.0.0.2"):
        sockets = [stack.enter_context(socket.socket()) for _ in range(count)]
        for client in sockets:
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            client.bind((address, 0))
            client.connect(("127.0.0.1", port))
            client.sendall(request)
        return sockets

    with ExitStack() as stack:
        yield open_sockets


def count_closed(sockets):
    poller = select.poll()
    for client in sockets:
        poller.register(client, select.POLLRDHUP)
    return len(poller.poll(0))


def test_saturating_addresses_leave_room():
    share = FairShare(120)
    assert sum(share.try_acquire("a") for _ in range(200)) == 60
    assert sum(share.try_acquire("b") for _ in range(200)) == 30
    share.release("a", 20)
    assert sum(share.try_acquire("b") for _ in range(200)) == 10
    assert not share.try_acquire("a")
    assert share.try_acquire("c")


def test_waiters_are_granted_in_order_and_leak_nothing():
    async def scenario():
        share = FairShare(2)
        assert share.try_acquire("a")
        assert not await share.acquire("a", 1, timeout_ms=1)
        tasks = [asyncio.create_task(share.acquire("a", 1, timeout_ms=60_000)) for _ in range(4)]
        await asyncio.sleep(0)
        tasks[1].cancel()
        share.release("a")
        tasks[0].cancel()  # After its grant, but before it has resumed.
        assert await tasks[2]
        assert not tasks[3].done()
        share.release("a")
        assert await tasks[3]
        share.release("a")
        assert share.used == 0

    asyncio.run(scenario())


def test_keys_that_hold_all_body_memory_leave_one_body_to_the_owner():
    share, owner_name = BodyShare(100), f"{BodyShare.KEY_PREFIX}{OWNER_INDEX}"
    assert sum(share.try_acquire(f"{BodyShare.KEY_PREFIX}{index}", 10) for index in range(20)) == 10
    assert [share.try_acquire(owner_name, 10) for _ in range(2)] == [True, False]


def test_connections(open_connections):
    async def scenario():
        async with start_http(max_connections=20) as fixture:
            open_connections(fixture.port, 30)
            await wait_until(lambda: fixture.get_metric("refused_connections_total") == 20)
            assert await fixture.call(ECHO, Echo()) == Echo()

    uvloop.run(scenario())


def test_a_new_connection_evicts_the_longest_idle_one_of_its_address(open_connections):
    async def scenario():
        async with start_http(max_connections=20) as fixture:
            request, sockets = build_request("POST", "/echo", body=encode(Echo())), []
            for count in range(1, 14):
                sockets.extend(open_connections(fixture.port, 1, request))
                await wait_until(lambda: select.select(sockets[-1:], [], [], 0)[0])
                assert sockets[-1].recv(4096).startswith(b"HTTP/1.1 200")
                assert fixture.get_metric("connections") == min(count, 10)
            await wait_until(lambda: count_closed(sockets[:3]) == 3)
            assert count_closed(sockets[3:]) == 0
            assert fixture.get_metric("refused_connections_total") == 0

    uvloop.run(scenario())


@pytest.mark.parametrize(
    "request_bytes",
    [
        b"",
        build_request("GET", "/items/1"),
        UNFINISHED_UPLOAD,
        build_request("POST", "/echo", body=encode(Echo(is_gated=True))),
    ],
    ids=["silent", "idle", "slow body", "long poll"],
)
def test_a_new_address_evicts_a_connection_of_the_largest_holder(open_connections, request_bytes):
    async def scenario():
        async with start_http(max_connections=32) as fixture:
            sockets, share = [], fixture.server.listener.share
            for index, count in enumerate([16, 8, 4, 2, 1, 1]):
                sockets.extend(
                    open_connections(fixture.port, count, request_bytes, f"127.0.1.{index}")
                )
                await wait_until(lambda: share.used == len(sockets))
            await wait_until(
                lambda: not request_bytes or fixture.get_metric("requests_total") == 32
            )
            assert await fixture.call(ECHO, Echo()) == Echo()
            await wait_until(lambda: count_closed(sockets[:16]) == 1)
            assert (count_closed(sockets[16:]), share.used) == (0, 32)
            fixture.service.gate.set()
            for client in sockets:
                client.close()
            await wait_until(lambda: fixture.get_metric("connections") == share.used == 1)

    uvloop.run(scenario())


@pytest.mark.parametrize("is_abandoned", [False, True], ids=["handshake", "abandoned poll"])
def test_a_new_address_evicts_a_tls_connection(open_connections, tmp_path, caplog, is_abandoned):
    async def scenario():
        context = build_context(tmp_path, RunAuthority(RUN_ID, OWNER_SEED))
        client_context = ssl.create_default_context()
        client_context.check_hostname, client_context.verify_mode = False, ssl.CERT_NONE
        async with start_http(context, max_connections=4) as fixture:
            share, service = fixture.server.listener.share, fixture.service
            for count, index in enumerate([0, 0, 1, 2], 1):
                [client] = open_connections(fixture.port, 1, address=f"127.0.1.{index}")
                if is_abandoned:
                    _, writer = await asyncio.open_connection(
                        sock=client, ssl=client_context, server_hostname="node"
                    )
                    writer.write(build_request("POST", "/echo", body=encode(Echo(is_gated=True))))
                    await wait_until(lambda count=count: service.request_count == count)
                    writer.transport.abort()
            expected_count = 0 if is_abandoned else 4
            await wait_until(lambda: share.used == 4)
            await wait_until(lambda: fixture.get_metric("connections") == expected_count)
            assert await fixture.call(ECHO, Echo()) == Echo()
            service.gate.set()
            await wait_until(lambda: fixture.get_metric("connections") == share.used)
            assert share.get_held_amount("127.0.1.0") <= 1

    uvloop.run(scenario())
    assert not caplog.records


def test_strangers_on_the_peer_port_neither_exclude_nor_evict_a_node(open_connections):
    async def scenario():
        settings = PeerSettings(32, connect_timeout_ms=TIMEOUT_MS, silence_timeout_ms=TIMEOUT_MS)
        server = PeerServer(EchoService(), build_identity("replica-0"), settings)
        async with run_server(server) as port, AsyncExitStack() as stack:

            async def connect_node():
                transport = stack.enter_context(closing(connect_peer(port)))
                await transport.call("replica-0", ECHO, Echo(), timeout_ms=TIMEOUT_MS)

            for _ in range(16):
                await connect_node()
            nodes = set(server.connections)
            for index, count in enumerate([8, 4, 2, 1, 1]):
                open_connections(port, count, address=f"127.0.1.{index}")
            await wait_until(lambda: len(server.connections) == 32)
            [client] = open_connections(port, 1, address="127.0.2.1")
            await wait_until(lambda: select.select([client], [], [], 0)[0] or has_newcomer(server))
            assert has_newcomer(server) and nodes <= server.connections

    def has_newcomer(server):
        return any(item._permit.address == "127.0.2.1" for item in server.connections)

    uvloop.run(scenario())


def test_granting_to_waiters_is_not_quadratic_in_their_addresses():
    async def count_calls(address_count):
        share, call_count = BodyShare(4), 0

        async def hold_unit(address):
            assert await share.acquire(address, 1, timeout_ms=TIMEOUT_MS)
            await asyncio.sleep(0)
            share.release(address)

        def count_call(*_):
            nonlocal call_count
            call_count += 1

        sys.setprofile(count_call)
        try:
            await asyncio.gather(*(hold_unit(str(index)) for index in range(address_count)))
        finally:
            sys.setprofile(None)
        return call_count

    assert asyncio.run(count_calls(1000)) < 12 * asyncio.run(count_calls(100))


def test_unfinished_tls_handshakes(open_connections, tmp_path, caplog):
    async def scenario():
        context = build_context(tmp_path, RunAuthority(RUN_ID, OWNER_SEED))
        async with start_http(context, max_connections=20) as fixture:
            sockets = open_connections(fixture.port, 30)
            await wait_until(lambda: fixture.get_metric("refused_connections_total") == 20)
            assert await fixture.call(ECHO, Echo()) == Echo()
            sockets[0].sendall(build_request("GET", "/items/1"))
            for client in sockets[1:]:
                client.close()
            await wait_until(lambda: fixture.get_metric("connections") == 1)

    uvloop.run(scenario())
    assert not caplog.records


def test_unfinished_tls_handshakes_time_out(open_connections, tmp_path):
    async def scenario():
        context = build_context(tmp_path, RunAuthority(RUN_ID, OWNER_SEED))
        async with start_http(context, stall_timeout_ms=200) as fixture:
            sockets = open_connections(fixture.port, 2) + open_connections(fixture.port, 2, b"\x16")
            await wait_until(lambda: count_closed(sockets) == 4)
            await wait_until(lambda: fixture.get_metric("connections") == 0)

    uvloop.run(scenario())


@pytest.mark.parametrize("uses_tls", [False, True])
def test_unauthenticated_peer_connections(open_connections, tmp_path, uses_tls):
    async def scenario():
        settings = PeerSettings(20, connect_timeout_ms=TIMEOUT_MS, silence_timeout_ms=TIMEOUT_MS)
        server = PeerServer(EchoService(), build_identity("replica-0"), settings)
        server_context = build_peer_contexts(tmp_path, "replica-0").server if uses_tls else None
        client_context = build_peer_contexts(tmp_path, "replica-1").client if uses_tls else None
        async with run_server(server, server_context) as port:
            sockets = open_connections(port, 30)
            await wait_until(lambda: count_closed(sockets) == 20)
            # More calls than the limit, so each closed connection must free its share.
            for _ in range(25):
                with closing(connect_peer(port, tls_context=client_context)) as transport:
                    await transport.call("replica-0", ECHO, Echo(), timeout_ms=TIMEOUT_MS)
            assert count_closed(sockets) == 20

    uvloop.run(scenario())


def test_abandoned_long_polls_keep_their_connection_slots(open_connections):
    async def scenario():
        async with start_http(max_connections=20) as fixture:
            request = build_request("POST", "/echo", body=encode(Echo(is_gated=True)))
            sockets = open_connections(fixture.port, 10, request)
            await wait_until(lambda: fixture.service.request_count == 10)
            for client in sockets:
                client.close()
            await fixture.call(ECHO, Echo())
            open_connections(fixture.port, 5, request)
            await wait_until(lambda: fixture.get_metric("refused_connections_total") == 5)
            fixture.service.gate.set()
            await wait_until(lambda: fixture.get_metric("connections") == 1)

    uvloop.run(scenario())


def test_request_rate(open_connections):
    async def scenario():
        async with start_http(max_requests_per_second=4) as fixture:
            sockets = open_connections(fixture.port, 40, build_request("GET", "/items/1"))
            await wait_until(lambda: fixture.get_metric("requests_total") == 40)
            assert await fixture.call(ECHO, Echo()) == Echo()
            reader, writer = await asyncio.open_connection(sock=sockets[20].dup())
            with closing(writer):
                response = await read_response(reader)
            assert (response.status, response.headers["Retry-After"]) == (503, "1")
            assert b"max_requests_per_second=4" in response.body

    run_without_stalls(scenario())


def test_json_time(open_connections):
    async def return_long_list(_):
        return [0] * 50_000

    async def scenario():
        async with start_http(max_json_ms_per_second=200) as fixture:
            fixture.service.bind(GET_ITEM, return_long_list)
            sockets = open_connections(fixture.port, 100, build_request("GET", "/items/1"))
            refusal_count = 0
            for client in sockets:
                reader, writer = await asyncio.open_connection(sock=client.dup())
                with closing(writer):
                    response = await read_response(reader)
                refusal_count += b"max_json_ms_per_second=200" in response.body
            assert 0 < refusal_count < len(sockets)
            assert await fixture.call(ECHO, Echo()) == Echo()

    uvloop.run(scenario())


def test_upload_bytes(open_connections, caplog):
    async def scenario():
        async with start_http(max_upload_bytes=10_000_000) as fixture:
            sockets = open_connections(fixture.port, 30, UNFINISHED_UPLOAD)
            await wait_until(lambda: fixture.get_metric("requests_total") == 30)
            await wait_until(lambda: fixture.get_metric("upload_bytes") >= 5_000_000)
            assert fixture.get_metric("upload_bytes") == 5_000_000
            # These exceed their own address's share too, and take turns.
            requests = [Echo(bytes(1_000_000))] * 12
            assert (
                await asyncio.gather(*(fixture.call(ECHO, item) for item in requests)) == requests
            )
            await wait_until(lambda: fixture.get_metric("upload_bytes") == 5_000_000)
            for client in sockets:
                client.close()
            await wait_until(lambda: fixture.get_metric("upload_bytes") == 0)

    uvloop.run(scenario())
    assert not caplog.records


def test_slow_senders_at_many_addresses_leave_room_for_an_upload(open_connections):
    async def scenario():
        async with start_http(max_upload_bytes=10_000_000) as fixture:
            for index in range(20):
                open_connections(fixture.port, 1, UNFINISHED_UPLOAD, f"127.0.1.{1 + index}")
            await wait_until(lambda: fixture.get_metric("requests_total") == 20)
            await fixture.call(ECHO, Echo())
            return fixture.get_metric("upload_bytes")

    assert uvloop.run(scenario()) < 10_000_000


async def upload_beside_slow_senders(open_connections, body_bytes, credential, other_credential):
    """Return whether the node reads a body while 20 addresses send theirs slowly."""

    def build_head(text):
        headers = {"Content-Length": len(body), CREDENTIAL_HEADER: text, "Expect": "100-continue"}
        return build_request("POST", "/echo", headers)

    body = encode(Echo(bytes(body_bytes)))
    limits = dict.fromkeys(["max_upload_bytes", "max_small_body_bytes"], 10 * len(body))
    async with start_http(**limits, stall_timeout_ms=TIMEOUT_MS) as fixture:
        for index in range(20):
            open_connections(fixture.port, 1, build_head(other_credential), f"127.0.1.{1 + index}")
        await wait_until(lambda: fixture.get_metric("requests_total") == 20)
        [client] = open_connections(fixture.port, 1, build_head(credential))
        await wait_until(lambda: fixture.get_metric("requests_total") == 21)
        await fixture.call(ECHO, Echo())
        if not select.select([client], [], [], 0)[0]:
            return False
        reader, writer = await asyncio.open_connection(sock=client.dup())
        with closing(writer):
            assert (await read_response(reader)).status == 100
            writer.write(body)
            return (await read_response(reader, has_body=False)).status == 200


@pytest.mark.parametrize("body_bytes", [10_000, 1_000_000])
@pytest.mark.parametrize(
    "other_credential",
    ["", "zz", build_credential(1), build_credential(0, key_index=1), build_credential(9)],
    ids=["no key", "malformed", "one key", "forged", "inactive"],
)
def test_slow_senders_do_not_delay_a_participants_upload(
    open_connections, body_bytes, other_credential
):
    arguments = open_connections, body_bytes, build_credential(0), other_credential
    assert run_without_stalls(upload_beside_slow_senders(*arguments))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing tells it from the others")
def test_slow_senders_do_not_delay_an_upload_without_a_credential(open_connections):
    assert run_without_stalls(upload_beside_slow_senders(open_connections, 1_000_000, "", ""))


@pytest.mark.parametrize("address", ["127.0.1.{}", "127.0.0.1"], ids=["direct", "behind a proxy"])
def test_transport_presents_its_credential(open_connections, address):
    async def scenario():
        options, request = {"credential": build_credential(0)}, Echo(bytes(1_000_000))
        limits = {"max_upload_bytes": 10_000_000, "stall_timeout_ms": 10 * TIMEOUT_MS}
        async with start_http(transport_options=options, **limits) as fixture:
            for index in range(20):
                open_connections(fixture.port, 1, UNFINISHED_UPLOAD, address.format(1 + index))
            await wait_until(lambda: fixture.get_metric("requests_total") == 20)
            assert await fixture.call(ECHO, request, 10_000) == request

    run_without_stalls(scenario())


def test_slow_readers_at_many_addresses_leave_room_for_a_whole_reply(open_connections, caplog):
    reply = ItemRead(item_index=1, text="x" * 2_000_000)

    async def scenario():
        async with start_http(max_download_bytes=32_000_000) as fixture:
            fixture.service.bind(GET_ITEM, AsyncMock(return_value=reply))
            request = build_request("GET", "/items/1", {"Accept": MESSAGEPACK_TYPE})
            for index in range(40):
                open_connections(fixture.port, 1, request, f"127.0.1.{1 + index}")
            await wait_until(lambda: fixture.get_metric("requests_total") == 40)
            assert await fixture.call(GET_ITEM, ItemRead(item_index=1)) == reply
            assert 28_000_000 < fixture.get_metric("download_bytes") <= 32_000_000

    run_without_stalls(scenario())
    assert not caplog.records


def test_download_bytes(open_connections, caplog):
    async def scenario():
        async with start_http(max_download_bytes=6 * SEGMENT_BYTES) as fixture:
            sockets = open_connections(fixture.port, 30, LARGE_DOWNLOAD)
            await wait_until(lambda: fixture.get_metric("requests_total") == 30)
            await wait_until(lambda: fixture.get_metric("download_bytes") >= 3 * SEGMENT_BYTES)
            assert fixture.get_metric("download_bytes") == 3 * SEGMENT_BYTES
            reply = await fixture.call(GET_DATASET_CHUNK, DatasetRead(DIGEST, 0))
            assert bytes(reply.data) == OBJECTS[0]
            await wait_until(lambda: fixture.get_metric("download_bytes") == 3 * SEGMENT_BYTES)
            for client in sockets:
                client.close()
            await wait_until(lambda: fixture.get_metric("download_bytes") == 0)

    uvloop.run(scenario())
    assert not caplog.records


@pytest.mark.parametrize("address_count", [32, 200])
def test_slow_readers_at_many_addresses_leave_room_for_a_download(open_connections, address_count):
    async def scenario():
        async with start_http(max_download_bytes=16 * SEGMENT_BYTES) as fixture:
            for index in range(address_count):
                open_connections(fixture.port, 1, LARGE_DOWNLOAD, f"127.0.1.{1 + index}")
                await wait_until(
                    lambda count=index + 1: fixture.get_metric("requests_total") == count
                )
            assert fixture.get_metric("download_bytes") < 16 * SEGMENT_BYTES
            reply = await fixture.call(GET_DATASET_CHUNK, DatasetRead(DIGEST, 0))
            assert bytes(reply.data) == OBJECTS[0]

    uvloop.run(scenario())


def test_slow_readers_beyond_the_limit_hold_a_bounded_quota_each(open_connections):
    async def scenario():
        async with start_http(max_download_bytes=3 * SEGMENT_BYTES) as fixture:
            for index in range(3):
                open_connections(fixture.port, 1, LARGE_DOWNLOAD, f"127.0.1.{1 + index}")
            await wait_until(lambda: fixture.get_metric("download_bytes") == 3 * SEGMENT_BYTES)
            open_connections(fixture.port, 20, LARGE_DOWNLOAD)
            await wait_until(lambda: fixture.get_metric("requests_total") == 23)
            expected_bytes = 3 * SEGMENT_BYTES + 256 * 1024
            await wait_until(lambda: fixture.get_metric("download_bytes") == expected_bytes)
            replies = await asyncio.gather(
                *(fixture.call(GET_DATASET_CHUNK, DatasetRead(DIGEST, 0)) for _ in range(10))
            )
            assert all(bytes(reply.data) == OBJECTS[0] for reply in replies)
            assert fixture.get_metric("download_bytes") <= expected_bytes

    uvloop.run(scenario())


def test_slow_readers_that_hold_all_download_bytes_do_not_delay_deltas(open_connections):
    async def read_object(read):
        data = memoryview(OBJECTS[0])
        return ByteRange(data[read.offset :][: read.max_bytes], len(data))

    async def scenario():
        service = EchoService()
        service.bind(GET_WEIGHTS, read_object)
        service.bind(GET_DELTA, read_object)
        async with start_http(service=service, max_download_bytes=SEGMENT_BYTES) as fixture:
            request = build_request("GET", f"/v1/stripes/0/rounds/1/weights/{DIGEST.hex()}")
            open_connections(fixture.port, 2, request)
            await wait_until(lambda: fixture.get_metric("download_bytes") == SEGMENT_BYTES)
            reply = await fixture.call(GET_DELTA, ObjectRead(0, 1, DIGEST))
            assert bytes(reply.data) == OBJECTS[0]

    uvloop.run(scenario())


def test_slow_downloads_do_not_retain_whole_objects(open_connections):
    async def scenario():
        references = []

        async def read_uncached_object(read):
            data = np.zeros(10 * SEGMENT_BYTES, np.uint8)
            references.append(weakref.ref(data))
            return ByteRange(data.data[read.offset :][: read.max_bytes], len(data))

        async with start_http() as fixture:
            fixture.service.bind(GET_DATASET_CHUNK, read_uncached_object)
            open_connections(fixture.port, 3, LARGE_DOWNLOAD)
            await wait_until(lambda: fixture.get_metric("download_bytes") == 3 * SEGMENT_BYTES)
            assert references
            assert all(reference() is None for reference in references)

    uvloop.run(scenario())


def test_slow_clients_are_disconnected_but_long_polls_are_not(open_connections):
    async def scenario():
        settings = {"stall_timeout_ms": 500, "idle_timeout_ms": 500, "min_bytes_per_second": 10**6}
        async with start_http(**settings) as fixture:
            long_poll = asyncio.create_task(fixture.call(ECHO, Echo(is_gated=True)))
            unfinished_head = b"GET /items/1 HTTP/1.1\r\nHo"
            second_head = build_request("GET", "/items/1") + unfinished_head
            for request in (b"", unfinished_head, second_head, UNFINISHED_UPLOAD, LARGE_DOWNLOAD):
                open_connections(fixture.port, 1, request)
            (slow_sender,) = open_connections(fixture.port, 1, UNFINISHED_UPLOAD)
            await wait_until(lambda: fixture.get_metric("requests_total") == 5)

            def send_byte_and_check():
                with suppress(ConnectionError):
                    slow_sender.send(b"x")
                return fixture.get_metric("connections") == 1

            await wait_until(send_byte_and_check)
            assert fixture.get_metric("upload_bytes") == fixture.get_metric("download_bytes") == 0
            fixture.service.gate.set()
            assert (await long_poll).is_gated

    run_without_stalls(scenario())


def test_binding_delays_a_request_until_it_has_capacity():
    async def scenario():
        service, is_waiting = EchoService(), asyncio.Event()

        async def wait_for_capacity():
            is_waiting.set()
            await service.gate.wait()

        service.bind(ECHO, service.return_request, wait_for_capacity=wait_for_capacity)
        async with start_http(service=service) as fixture:
            request = Echo(bytes(50_000))
            call = asyncio.create_task(fixture.call(ECHO, request))
            await is_waiting.wait()
            assert service.request_count == 0
            service.gate.set()
            assert await call == request

    uvloop.run(scenario())


def test_sender_above_the_minimum_rate_outlasts_the_read_threshold():
    async def scenario():
        async with start_http(stall_timeout_ms=1500, min_bytes_per_second=1000) as fixture:
            body = encode(Echo(bytes(2 * READ_THRESHOLD_BYTES)))
            request = build_request("POST", ECHO.route.path, body=body)
            reader, writer = await asyncio.open_connection("127.0.0.1", fixture.port)
            for offset in range(0, 200_000, 5000):
                writer.write(request[offset : offset + 5000])
                await asyncio.sleep(0.1)
            writer.write(request[200_000:])
            assert await reader.readline() == b"HTTP/1.1 200 OK\r\n"
            writer.close()

    uvloop.run(scenario())
