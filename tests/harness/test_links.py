"""Which connections share a machine's limited link."""

import asyncio
import time
from contextlib import closing

import pytest

from roundledger.harness.links import CLIENTS, ClusterLinks

BYTES_PER_SECOND = 1_000_000
TRANSFER_BYTES = 200_000
# The proxy lets a link save up 20 ms.
BURST_BYTES = 20_000
NODE_NAMES = ("replica-0", "aggregator-0", "aggregator-1")


async def time_downloads(log_path, rates, pairs):
    """Return the seconds in which each source of `pairs` downloads from its target at once."""

    async def send_object(reader, writer):
        with closing(writer):
            await reader.read(1)
            writer.write(bytes(TRANSFER_BYTES))

    async def download_object(port):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        with closing(writer):
            writer.write(b"?")
            assert len(await reader.read()) == TRANSFER_BYTES

    async with await asyncio.start_server(send_object, "127.0.0.1", 0) as server:
        ports = dict.fromkeys((*NODE_NAMES, CLIENTS), server.sockets[0].getsockname()[1])
        with closing(ClusterLinks(log_path, rates)) as links:
            routes = links.start_proxies(dict.fromkeys(NODE_NAMES, ports))
            start_seconds = time.monotonic()
            async with asyncio.timeout(60):
                await asyncio.gather(*(download_object(routes[b][a]) for a, b in pairs))
            return time.monotonic() - start_seconds


@pytest.mark.parametrize(
    "pairs",
    [
        [(CLIENTS, "replica-0"), (CLIENTS, "aggregator-0"), ("aggregator-1", "aggregator-0")],
        [("replica-0", "aggregator-1"), ("aggregator-0", "aggregator-1")],
    ],
)
def test_nodes_of_a_machine_share_its_link_in_each_direction(tmp_path, pairs):
    seconds = asyncio.run(time_downloads(tmp_path / "log", [BYTES_PER_SECOND, 1e9], pairs))
    assert len(pairs) * TRANSFER_BYTES <= BYTES_PER_SECOND * seconds + BURST_BYTES


def test_other_machines_and_local_traffic_bypass_a_link(tmp_path):
    pairs = [("replica-0", "aggregator-0"), (CLIENTS, "aggregator-1")]
    asyncio.run(time_downloads(tmp_path / "log", [1, 1e9], pairs))
