"""An upload reports progress at the pace of its receiver, not of the buffers in between."""

import asyncio
import socket
from itertools import pairwise

import pytest
import uvloop

from roundledger.network.certificates import RunAuthority
from roundledger.network.http_transport import HttpTransport
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import progress_listener
from tests.network.support import ECHO, OWNER_SEED, RUN_ID, TIMEOUT_MS, TRUST, Echo
from tests.network.test_tls import build_context

UPLOAD_BYTES = 4_000_000
READ_BYTES = 16_384
MAX_UNOBSERVED_BYTES = 512 * 1024


@pytest.mark.parametrize("run_loop", [asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
def test_few_bytes_arrive_between_two_reports_of_progress(tmp_path, run_loop):
    context = build_context(tmp_path, RunAuthority(RUN_ID, OWNER_SEED))
    received, reported_sizes = bytearray(), []

    async def receive_slowly(listener):
        connection, _ = await asyncio.to_thread(listener.accept)
        with await asyncio.to_thread(context.wrap_socket, connection, server_side=True) as stream:
            while len(received) < UPLOAD_BYTES:
                received.extend(await asyncio.to_thread(stream.recv, READ_BYTES))
                await asyncio.sleep(0.001)

    async def scenario(listener):
        receiver = asyncio.create_task(receive_slowly(listener))
        progress_listener.set(lambda _: reported_sizes.append(len(received)))
        urls = {"node": f"https://127.0.0.1:{listener.getsockname()[1]}"}
        async with HttpTransport(urls, TRUST) as transport:
            with pytest.raises(UnavailableError, match="closed the connection"):
                await transport.call("node", ECHO, Echo(bytes(UPLOAD_BYTES)), timeout_ms=TIMEOUT_MS)
        await receiver

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, READ_BYTES)
        run_loop(scenario(listener))
    gaps = [after - before for before, after in pairwise([*reported_sizes, len(received)])]
    assert max(gaps) < MAX_UNOBSERVED_BYTES
