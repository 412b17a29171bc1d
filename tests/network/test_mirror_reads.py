"""Reads of a mirror's objects, against a server that is no node."""

import asyncio

import pytest

from roundledger.network.http_client import Exchange
from roundledger.network.http_transport import HttpTransport
from roundledger.network.tls import ServerTrust
from roundledger.protocol.mirror import GET_MIRROR_OBJECT, MirrorRead
from roundledger.protocol.replies import NotFoundError, UnavailableError


async def read_mirror(response, heads):
    async def answer_request(reader, writer):
        heads.append(await reader.readuntil(b"\r\n\r\n"))
        writer.write(b"HTTP/1.1 " + response)
        writer.close()

    async with (
        await asyncio.start_server(answer_request, "127.0.0.1") as server,
        HttpTransport({}, ServerTrust(bytes(32)), run_id=bytes(32), credential="c") as transport,
    ):
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/bucket"
        read = MirrorRead("deltas/1", object_bytes=9, offset=2, max_bytes=3)
        return await transport.call(url, GET_MIRROR_OBJECT, read, timeout_ms=20_000)


def test_mirror_gets_a_range_and_nothing_about_the_caller():
    heads = []
    response = b"206 Partial\r\nContent-Range: bytes 2-4/9\r\nContent-Length: 3\r\n\r\ncde"
    reply = asyncio.run(read_mirror(response, heads))
    assert (reply.data, reply.total_bytes) == (b"cde", 9)
    assert heads[0].startswith(b"GET /bucket/deltas/1 ") and b"Range: bytes=2-4\r\n" in heads[0]
    assert b"roundledger-" not in heads[0].lower()


@pytest.mark.parametrize(("status", "error_type"), [(404, NotFoundError), (403, UnavailableError)])
def test_mirror_status_becomes_an_error(status, error_type):
    with pytest.raises(error_type, match="the mirror"):
        asyncio.run(read_mirror(b"%d Error\r\nContent-Length: 0\r\n\r\n" % status, []))


@pytest.mark.parametrize(
    "date", [b"21 Oct 2015 %b:28:00 GMT" % (b"9" * 400), b"1 Oct 2015 1:28:00 +" + b"9" * 400]
)
def test_retry_after_with_a_huge_number_is_ignored(date):
    response = b"503 Error\r\nRetry-After: Wed, %b\r\nContent-Length: 0\r\n\r\n" % date
    with pytest.raises(UnavailableError, match="the mirror") as caught:
        asyncio.run(read_mirror(response, []))
    assert caught.value.retry_after_ms is None


def test_mirror_that_ignores_the_range_may_send_only_the_objects_size():
    head = b"200 OK\r\nContent-Length: %d\r\n\r\n"
    assert asyncio.run(read_mirror(head % 9 + b"abcdefghi", [])).data == b"cde"
    with pytest.raises(UnavailableError, match="limit of 9 bytes"):
        asyncio.run(read_mirror(head % 10 + bytes(10), []))


def test_chunked_reply_that_breaks_during_a_download_limits_delay_is_unavailable(monkeypatch):
    async def scenario():
        has_first_chunk, is_disconnected = asyncio.Event(), asyncio.Event()

        async def wait_for_disconnection(*_):
            has_first_chunk.set()
            await is_disconnected.wait()

        async def answer_request(reader, writer):
            await reader.readuntil(b"\r\n\r\n")
            writer.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n")
            await has_first_chunk.wait()
            writer.write(b"<html>error</html>\r\n")
            await reader.read()
            writer.close()
            is_disconnected.set()

        monkeypatch.setattr(Exchange, "_record_progress", wait_for_disconnection)
        async with (
            await asyncio.start_server(answer_request, "127.0.0.1") as server,
            HttpTransport({}, ServerTrust(bytes(32)), download_bytes_per_second=1000) as transport,
        ):
            url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            await transport.call(url, GET_MIRROR_OBJECT, MirrorRead("a"), timeout_ms=20_000)

    with pytest.raises(UnavailableError, match="the mirror"):
        asyncio.run(scenario())
