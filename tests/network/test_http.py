"""What clients other than `HttpTransport` see, and how `HttpTransport` treats other servers."""

import asyncio
import gzip
import json
import socket
import sys
from contextlib import asynccontextmanager, closing
from email.utils import parsedate_to_datetime
from unittest.mock import Mock

import pytest
import uvloop

from roundledger.client.calls.call_schedule import STALL_TIMEOUT_MS
from roundledger.network import http_client, http_pages
from roundledger.network.http_mapping import MESSAGEPACK_TYPE
from roundledger.network.http_transport import HttpTransport
from roundledger.protocol.api.stripes import GET_DATASET_CHUNK, DatasetRead
from roundledger.protocol.encoding import encode
from roundledger.protocol.replies import TooLargeError, UnavailableError
from tests.network.support import (
    DIGEST,
    ECHO,
    GET_ITEM,
    MAX_ECHO_BYTES,
    TIMEOUT_MS,
    TRUST,
    Echo,
    ItemRead,
    build_request,
    read_response,
    run_without_stalls,
    send_raw_request,
    start_http,
    wait_until,
)
from tests.support.known_issues import expect_failure

OBJECT_PATH = f"/v1/dataset/{DIGEST.hex()}/1"
ETAG = f'"{DIGEST.hex()}"'


def exchange_once(request):
    async def scenario():
        async with start_http() as fixture:
            return await send_raw_request(fixture.port, request), fixture.service.request_count

    return uvloop.run(scenario())


def test_get_answers_json_unless_the_client_accepts_messagepack():
    response, _ = exchange_once(build_request("GET", "/items/7?key=AB01&epoch=3&text=%3Cb%3E"))
    assert response.headers["Content-Type"] == "application/json"
    assert response.headers["Cache-Control"] == "no-store"
    assert json.loads(response.body) == {
        "item_index": 7,
        "key": "ab01",
        "text": "<b>",
        "is_verbose": False,
        "min_log_index": 0,
        "epoch": 3,
    }


def test_only_an_equal_reply_in_the_same_format_shares_an_encoding(monkeypatch):
    async def scenario():
        async with start_http() as fixture:
            for index in (1, 1, 2, 2, 1):
                assert await fixture.call(GET_ITEM, ItemRead(index)) == ItemRead(index)
                request = build_request("GET", f"/items/{index}")
                response = await send_raw_request(fixture.port, request)
                assert json.loads(response.body)["item_index"] == index

    monkeypatch.setattr(http_pages, "encode", encoder := Mock(wraps=encode))
    uvloop.run(scenario())
    assert [call.args[0].item_index for call in encoder.call_args_list] == [1, 2, 1]


BAD_REQUESTS = {
    "not HTTP": (b"\x16\x03\x01 hello\r\n\r\n", "invalid"),
    "long line": (build_request("GET", "/" + "a" * 20_000), "invalid"),
    "unfinished header": (b"GET / HTTP/1.1\r\nName: " + b"a" * 20_000, "invalid"),
    "two lengths": (build_request("POST", "/echo", {"content-length": 1}, b"ab"), "invalid"),
    "many headers": (build_request("GET", "/", {f"H{n}": n for n in range(99)}), "invalid"),
    "repeated header": (b"GET /items/1 HTTP/1.1\r\n" + b"H:\r\n" * 99 + b"\r\n", "invalid"),
    "chunked GET": (
        build_request("GET", "/items/1", {"Transfer-Encoding": "chunked"}) + b"1\r\nx\r\n" * 99,
        "invalid",
    ),
    "unknown route": (build_request("GET", "/missing%0d%0a%ff"), "not_found"),
    "invalid UTF-8 path": (b"GET /items/\xff HTTP/1.0\r\n\r\n", "invalid"),
    "invalid UTF-8 query": (b"GET /items/1?text=\xff&\xfe=1 HTTP/1.0\r\n\r\n", "invalid"),
    "internal endpoint": (build_request("POST", "/internal", body=b"\x80"), "not_found"),
    "wrong method": (build_request("DELETE", "/echo"), "not_found"),
    "negative index": (build_request("GET", "/items/-1"), "invalid"),
    "huge index": (build_request("GET", "/items/" + "9" * 400), "invalid"),
    "not hexadecimal": (build_request("GET", "/items/1?key=xyz"), "invalid"),
    "short digest": (build_request("GET", "/v1/dataset/abab/0"), "invalid"),
    "unknown digest": (build_request("GET", f"/v1/dataset/{'00' * 32}/0"), "not_found"),
    "empty body": (build_request("POST", "/echo", body=b""), "invalid"),
    "wrong type": (build_request("POST", "/echo", body=encode({"payload": 1})), "invalid"),
    "deep nesting": (
        build_request("POST", "/echo", body=b"\x81\xa1x" + b"\x91" * 10**6),
        "too_large",
    ),
    "deep nesting within the limit on items": (
        build_request("POST", "/echo", body=b"\x81\xa1x" + b"\x91" * 10**5 + bytes(10**6)),
        "invalid",
    ),
    "false array size": (build_request("POST", "/echo", body=b"\xdd\xff\xff\xff\xff"), "invalid"),
    "no length": (build_request("POST", "/echo"), "invalid"),
    "chunked POST": (
        build_request("POST", "/echo", {"Transfer-Encoding": "chunked"}) + b"0\r\n\r\n",
        "invalid",
    ),
    "oversized": (
        build_request("POST", "/echo", {"Content-Length": MAX_ECHO_BYTES + 1}),
        "too_large",
    ),
}


@pytest.mark.parametrize("name", BAD_REQUESTS)
def test_bad_request_gets_a_typed_error_and_reaches_no_handler(name, caplog):
    request, expected_code = BAD_REQUESTS[name]
    response, request_count = exchange_once(request)
    reply = json.loads(response.body)
    assert (reply["code"], reply["position"]) == (expected_code, {"epoch": 3, "log_index": 77})
    assert response.status == {"invalid": 400, "not_found": 404, "too_large": 413}[expected_code]
    assert response.headers["Cache-Control"] == "no-store"
    assert request_count == 0
    assert not caplog.records


def test_upgrade_with_a_body_is_named_as_the_cause():
    headers = {"Connection": "Upgrade", "Upgrade": "h2c"}
    response, _ = exchange_once(build_request("POST", "/echo", headers, encode(Echo())))
    assert b"cannot ask for an Upgrade" in response.body


def test_unavailable_has_retry_after():
    body = encode(Echo(error_code="unavailable"))
    response, _ = exchange_once(build_request("POST", "/echo", body=body))
    assert (response.status, response.headers["Retry-After"]) == (503, "3")


@pytest.mark.parametrize(
    ("headers", "status", "body", "content_range"),
    [
        ({}, 200, b"0123456789", None),
        ({"Range": "bytes=2-4"}, 206, b"234", "bytes 2-4/10"),
        ({"Range": "bytes=7-"}, 206, b"789", "bytes 7-9/10"),
        ({"Range": "bytes=7-99"}, 206, b"789", "bytes 7-9/10"),
        ({"Range": "bytes=-2"}, 206, b"89", "bytes 8-9/10"),
        ({"Range": "bytes=4-2"}, 200, b"0123456789", None),
        ({"Range": "bytes=0-1,3-4"}, 200, b"0123456789", None),
        ({"Range": "bytes=2-4", "If-Range": ETAG}, 206, b"234", "bytes 2-4/10"),
        ({"Range": "bytes=2-4", "If-Range": '"other"'}, 200, b"0123456789", None),
        ({"If-None-Match": f'"other", W/{ETAG}'}, 304, b"", None),
        ({"If-None-Match": '"other"'}, 200, b"0123456789", None),
    ],
)
def test_immutable_object(headers, status, body, content_range):
    response, _ = exchange_once(build_request("GET", OBJECT_PATH, headers))
    assert (response.status, response.body) == (status, body)
    assert response.headers.get("Content-Range") == content_range
    assert response.headers["ETag"] == ETAG
    assert response.headers["Cache-Control"] == "public, max-age=31536000, immutable"


def test_range_beyond_an_object_is_an_error():
    response, _ = exchange_once(build_request("GET", OBJECT_PATH, {"Range": "bytes=10-"}))
    assert (response.status, response.headers["Content-Range"]) == (416, "bytes */10")
    assert response.headers["Cache-Control"] == "no-store"
    assert json.loads(response.body)["code"] == "invalid"


def test_request_that_arrives_byte_by_byte_and_keep_alive():
    async def scenario():
        async with start_http() as fixture:
            reader, writer = await asyncio.open_connection("127.0.0.1", fixture.port)
            for payload in (b"first", b"second"):
                for byte in build_request("POST", "/echo", body=encode(Echo(payload))):
                    writer.write(bytes([byte]))
                    await asyncio.sleep(0.001)
                assert json.loads((await read_response(reader)).body)["payload"] == payload.hex()
            writer.write(b"GET /items/4 HTTP/1.0\r\n\r\n")
            assert b'"item_index":4' in await reader.read()
            writer.close()

    uvloop.run(scenario())


@pytest.mark.parametrize(
    "request_bytes",
    [
        build_request("GET", "/items/1") + build_request("GET", "/items/2"),
        build_request("GET", "/items/1", {"Connection": "Upgrade", "Upgrade": "h2c"}),
        b"GET /items/1 HTTP/1.0\r\nConnection: keep-alive\r\n\r\n",
    ],
    ids=["pipelining", "upgrade", "HTTP/1.0 keep-alive"],
)
def test_unsupported_feature_gets_one_answer_and_ends_the_keep_alive(request_bytes):
    response, request_count = exchange_once(request_bytes)
    assert (json.loads(response.body)["item_index"], request_count) == (1, 1)
    assert response.headers["Connection"] == "close"


def test_client_sees_the_refusal_of_an_oversized_upload_and_reuses_connections():
    async def scenario():
        async with start_http() as fixture:
            with pytest.raises(TooLargeError):
                await fixture.call(ECHO, Echo(bytes(4 * MAX_ECHO_BYTES)))
            for _ in range(5):
                assert await fixture.call(ECHO, Echo()) == Echo()
            await wait_until(lambda: fixture.get_metric("connections") == 1)

    uvloop.run(scenario())


def test_head_reports_the_size():
    response, _ = exchange_once(build_request("HEAD", OBJECT_PATH))
    assert (response.status, response.headers["Content-Length"]) == (200, "10")


@asynccontextmanager
async def start_fixed_server(status, headers, body, prefix=b""):
    """Yield a transport to a server that always sends one reply, and the requests that it saw."""
    requests = []

    async def handle_connection(reader, writer):
        requests.append(await reader.readuntil(b"\r\n\r\n"))
        head = f"HTTP/1.1 {status} X\r\n{headers}\r\nContent-Length: {len(body)}\r\n\r\n"
        writer.write(prefix + head.encode() + body)
        writer.close()

    async with await asyncio.start_server(handle_connection, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        async with HttpTransport({"node": url}, TRUST) as transport:
            yield transport, requests


@pytest.mark.parametrize(
    ("status", "headers", "body", "message"),
    [
        (302, "Location: /elsewhere", b"", "HTTP status 302"),
        (502, "Content-Type: text/html", b"<h1>", "HTTP status 502"),
        (400, "Content-Type: application/vnd.msgpack", b"\xc1", "malformed ErrorReply"),
        (206, "Content-Range: bytes 0-2/10", b"012", "offset=2"),
        (206, "Content-Range: bytes 2-9/10", b"23456789", "limit of 3 bytes"),
    ],
)
def test_client_treats_a_foreign_reply_as_unavailable(status, headers, body, message):
    async def scenario():
        async with start_fixed_server(status, headers, body) as (transport, requests):
            read = DatasetRead(DIGEST, 0, offset=2, max_bytes=3)
            with pytest.raises(UnavailableError, match=message):
                await transport.call("node", GET_DATASET_CHUNK, read, timeout_ms=TIMEOUT_MS)
            assert len(requests) == 1

    asyncio.run(scenario())


@pytest.mark.parametrize("prefix", [b"", b"HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n"])
def test_client_accepts_a_cache_that_ignores_the_range(prefix):
    async def scenario():
        async with start_fixed_server(200, "Age: 1", b"0123456789", prefix) as (transport, _):
            read = DatasetRead(DIGEST, 0, offset=2, max_bytes=3)
            reply = await transport.call("node", GET_DATASET_CHUNK, read, timeout_ms=TIMEOUT_MS)
            assert (reply.data, reply.total_bytes) == (b"234", 10)

    asyncio.run(scenario())


@expect_failure("the transport does not know the object's size", pytest.fail.Exception)
def test_client_refuses_a_caches_reply_that_exceeds_any_chunk_of_the_run():
    async def scenario():
        async with start_fixed_server(200, "Age: 1", bytes(8 * 2**20)) as (transport, _):
            read = DatasetRead(DIGEST, 0, offset=2, max_bytes=3)
            with pytest.raises(UnavailableError):
                await transport.call("node", GET_DATASET_CHUNK, read, timeout_ms=TIMEOUT_MS)

    asyncio.run(scenario())


@pytest.mark.parametrize("option", ["upload_bytes_per_second", "download_bytes_per_second"])
def test_capped_transfer_outlasts_its_timeout_while_it_progresses(option):
    async def scenario():
        async with start_http(transport_options={option: 1_000_000}) as fixture:
            loop, request = asyncio.get_running_loop(), Echo(bytes(3_000_000))
            start_time = loop.time()
            assert await fixture.call(ECHO, request, timeout_ms=2000) == request
            assert loop.time() - start_time > 2.9

    run_without_stalls(scenario())


@pytest.mark.skipif(sys.platform != "linux", reason="names a Linux socket option")
def test_client_probes_a_silent_connection_long_before_its_call_times_out(monkeypatch):
    async def scenario():
        async with start_http() as fixture:
            await fixture.call(ECHO, Echo())
            [client] = enable_keepalive.call_args.args
            assert client.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
            for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
                interval_ms = 1000 * client.getsockopt(socket.IPPROTO_TCP, option)
                assert interval_ms <= STALL_TIMEOUT_MS / 4

    enable_keepalive = Mock(wraps=http_client.enable_keepalive)
    monkeypatch.setattr(http_client, "enable_keepalive", enable_keepalive)
    asyncio.run(scenario())


def test_client_obeys_the_retry_after_of_a_proxy():
    async def fetch_retry_after_ms(value):
        async with start_fixed_server(429, f"Retry-After: {value}", b"") as (transport, _):
            with pytest.raises(UnavailableError) as raised:
                await transport.call("node", GET_ITEM, ItemRead(1), timeout_ms=TIMEOUT_MS)
            return raised.value.retry_after_ms

    expected = {"7": 7000, "86400": 60_000, "Fri, 01 Jan 2100 00:00:00 GMT": 60_000, "soon": None}
    assert {value: asyncio.run(fetch_retry_after_ms(value)) for value in expected} == expected


def test_client_reads_a_compressed_reply_that_ends_with_its_connection():
    async def send_reply(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        head = f"HTTP/1.0 200 OK\r\nContent-Type: {MESSAGEPACK_TYPE}\r\nContent-Encoding: gzip"
        writer.write(f"{head}\r\n\r\n".encode() + gzip.compress(encode(ItemRead(5))))
        writer.close()

    async def scenario():
        async with await asyncio.start_server(send_reply, "127.0.0.1", 0) as server:
            urls = {"node": f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"}
            async with HttpTransport(urls, TRUST) as transport:
                return await transport.call("node", GET_ITEM, ItemRead(5), timeout_ms=TIMEOUT_MS)

    assert asyncio.run(scenario()) == ItemRead(5)


def test_server_accepts_an_absolute_target_and_dates_its_reply():
    response, _ = exchange_once(build_request("GET", "http://127.0.0.1:1/items/7?text=a"))
    assert json.loads(response.body).items() >= {"item_index": 7, "text": "a"}.items()
    assert parsedate_to_datetime(response.headers["Date"]).tzname() == "UTC"


def test_server_answers_an_expectation_only_if_it_will_read_the_body():
    async def scenario():
        async with start_http() as fixture:
            body = encode(Echo(b"late"))
            reader, writer = await asyncio.open_connection("127.0.0.1", fixture.port)
            with closing(writer):
                headers = {"Expect": "100-continue", "Content-Length": len(body)}
                writer.write(build_request("POST", "/echo", headers))
                assert (await read_response(reader)).status == 100
                writer.write(body)
                assert json.loads((await read_response(reader)).body)["payload"] == b"late".hex()
                headers["Content-Length"] = MAX_ECHO_BYTES + 1
                writer.write(build_request("POST", "/echo", headers))
                assert (await read_response(reader)).status == 413

    uvloop.run(scenario())
