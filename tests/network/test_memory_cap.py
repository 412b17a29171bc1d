"""A server with a capped address space survives uploads that total several times that cap."""

import asyncio
import resource
import sys

import psutil
import pytest
import uvloop

from roundledger.harness.processes import start_child
from roundledger.network.http_transport import HttpTransport
from tests.network.support import (
    ECHO,
    MAX_ECHO_BYTES,
    TIMEOUT_MS,
    TRUST,
    Echo,
    build_request,
    start_http,
    wait_until,
)

HEADROOM_BYTES = 200_000_000
MAX_UPLOAD_BYTES = 10 * MAX_ECHO_BYTES
UPLOAD_COUNT = 100


async def serve_under_cap():
    async with start_http(max_upload_bytes=MAX_UPLOAD_BYTES) as fixture:
        cap_bytes = psutil.Process().memory_info().vms + HEADROOM_BYTES
        resource.setrlimit(resource.RLIMIT_AS, (cap_bytes, cap_bytes))
        print(fixture.port, flush=True)
        await asyncio.Future()


@pytest.mark.skipif(sys.platform != "linux", reason="needs RLIMIT_AS and all of 127.0.0.0/8")
@pytest.mark.timeout(120)
def test_unfinished_uploads_do_not_exhaust_memory(tmp_path):
    async def scenario(port):
        head = build_request("POST", "/echo", {"Content-Length": MAX_ECHO_BYTES})
        body, writers = bytes(MAX_ECHO_BYTES - 1), []
        for _ in range(UPLOAD_COUNT):
            _, writer = await asyncio.open_connection(
                "127.0.0.1", port, local_addr=("127.0.0.2", 0)
            )
            writer.writelines([head, body])
            writers.append(writer)

        def count_consumed_uploads():
            return sum(not writer.transport.get_write_buffer_size() for writer in writers)

        await wait_until(lambda: count_consumed_uploads() >= 5)
        async with HttpTransport({"node": f"http://127.0.0.1:{port}"}, TRUST) as transport:
            request = Echo(bytes(4_000_000))
            for _ in range(10):
                assert await transport.call("node", ECHO, request, timeout_ms=TIMEOUT_MS) == request
        for writer in writers:
            writer.transport.abort()

    server = start_child(__name__, log_path=tmp_path / "server.log", use_pipes=True)
    try:
        uvloop.run(scenario(int(server.stdout.readline())))
        assert server.get_exit_status() is None
    finally:
        server.kill()
    assert (tmp_path / "server.log").read_text() == ""


if __name__ == "__main__":
    uvloop.run(serve_under_cap())
