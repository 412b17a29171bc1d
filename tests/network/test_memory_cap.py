"""A server with a capped address space survives uploads that total several times that cap."""

import asyncio
import resource
import sys
from contextlib import contextmanager
from pathlib import Path

import psutil
import pytest
import uvloop

from roundledger.harness.processes import start_child
from roundledger.network.certificates import RunAuthority
from roundledger.network.http_transport import HttpTransport
from roundledger.network.tls import get_client_context
from roundledger.server.serving import MAX_CONNECTION_BYTES
from tests.network.support import (
    ECHO,
    MAX_ECHO_BYTES,
    OWNER_SEED,
    RUN_ID,
    TIMEOUT_MS,
    TRUST,
    Echo,
    build_request,
    start_http,
    wait_until,
)
from tests.network.test_tls import build_context

HEADROOM_BYTES = 200_000_000
MAX_UPLOAD_BYTES = 10 * MAX_ECHO_BYTES
UPLOAD_COUNT = 100
TLS_UPLOAD_COUNT = 300

pytestmark = [
    pytest.mark.skipif(sys.platform != "linux", reason="needs RLIMIT_AS and all of 127.0.0.0/8"),
    pytest.mark.timeout(120),
]


async def serve_under_cap(max_upload_bytes, tls_directory=None):
    context = tls_directory and build_context(Path(tls_directory), RunAuthority(RUN_ID, OWNER_SEED))
    async with start_http(context, max_upload_bytes=int(max_upload_bytes)) as fixture:
        cap_bytes = psutil.Process().memory_info().vms + HEADROOM_BYTES
        resource.setrlimit(resource.RLIMIT_AS, (cap_bytes, cap_bytes))
        print(fixture.port, flush=True)
        await asyncio.Future()


@contextmanager
def start_capped_server(tmp_path, *arguments):
    log_path = tmp_path / "server.log"
    server = start_child(__name__, list(map(str, arguments)), log_path=log_path, use_pipes=True)
    try:
        yield psutil.Process(server.pid), int(server.stdout.readline())
        assert server.get_exit_status() is None
    finally:
        server.kill()
    assert log_path.read_text() == ""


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

    with start_capped_server(tmp_path, MAX_UPLOAD_BYTES) as (_, port):
        uvloop.run(scenario(port))


def test_waiting_tls_uploads_stay_within_the_memory_of_their_connections(tmp_path):
    async def scenario(process, port):
        request, writers = build_request("POST", "/echo", {"Content-Length": 10**6}), []
        initial_bytes = process.memory_info().rss
        for _ in range(TLS_UPLOAD_COUNT):
            _, writer = await asyncio.open_connection(
                "127.0.0.1", port, ssl=get_client_context(TRUST), local_addr=("127.0.0.2", 0)
            )
            writer.write(request + bytes(600_000))
            writers.append(writer)
        async with HttpTransport({"node": f"https://127.0.0.1:{port}"}, TRUST) as transport:
            echo = Echo(bytes(500_000))
            assert await transport.call("node", ECHO, echo, timeout_ms=TIMEOUT_MS) == echo
        growth_bytes = process.memory_info().rss - initial_bytes
        for writer in writers:
            writer.transport.abort()
        assert growth_bytes < TLS_UPLOAD_COUNT * MAX_CONNECTION_BYTES

    with start_capped_server(tmp_path, 2_000_000, tmp_path) as (process, port):
        uvloop.run(scenario(process, port))


if __name__ == "__main__":
    uvloop.run(serve_under_cap(*sys.argv[1:]))
