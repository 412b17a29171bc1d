"""Reads of a mirror's objects, against a server that is no node."""

import asyncio

import pytest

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
        read = MirrorRead("deltas/1", offset=2, max_bytes=3)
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
