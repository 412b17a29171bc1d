"""What a node learns from the load reports of its gateways."""

import asyncio
from contextlib import closing
from unittest.mock import Mock

import pytest

from roundledger.network.http_server import HttpServer
from roundledger.network.settings import HttpSettings
from roundledger.protocol.encoding import encode
from roundledger.protocol.rpc import NodeRole, caller_node_name
from roundledger.server.config import NodeSettings
from roundledger.server.gateway import process
from roundledger.server.gateway.child import GatewayChild
from roundledger.server.gateway.pool import GatewayPool
from roundledger.server.stalls import StallMeter
from tests.network.support import (
    Echo,
    EchoService,
    build_request,
    run_without_stalls,
    start_http,
    wait_until,
)

NAME = "gateway-0"


@pytest.fixture
def pool():
    config = Mock(role=NodeRole.REPLICA, settings=NodeSettings())
    server = HttpServer(EchoService(), HttpSettings())
    pool = GatewayPool(Mock(), Mock(core_count=4), config, server, None, Mock())
    child = pool._children[NAME] = GatewayChild()
    with child._channel, child._child_channel:
        yield pool


async def report_load(server, pool):
    caller_node_name.set(NAME)
    gateway = Mock(collect_metrics=dict, call_node=lambda _, report: pool._record_load(report))
    is_applied = asyncio.Event()
    task = asyncio.create_task(
        process._report_load(gateway, server, StallMeter(), lambda _: is_applied.set())
    )
    await is_applied.wait()
    task.cancel()


def test_node_names_a_link_that_only_its_gateway_finds_full(pool):
    async def scenario():
        server = HttpServer(EchoService(), HttpSettings())
        for message in ("its outgoing link is full", None):
            server._limits.link.describe_overload = Mock(return_value=message)
            await report_load(server, pool)
            assert pool.describe_overload() == message

    run_without_stalls(scenario())


def test_abandoned_requests_do_not_count_towards_further_gateways(pool):
    async def scenario():
        async with start_http() as fixture:
            request = build_request("POST", "/echo", body=encode(Echo(is_gated=True)))
            for count in range(1, 4):
                _, writer = await asyncio.open_connection("127.0.0.1", fixture.port)
                with closing(writer):
                    writer.write(request)
                    await wait_until(lambda count=count: fixture.service.request_count == count)
            connections = fixture.server._limits.connections
            await wait_until(lambda: all(item.is_closed for item in connections))
            await report_load(fixture.server, pool)
            assert len(connections) == 3 and pool._children[NAME].connection_count == 0
            fixture.service.gate.set()
            await wait_until(lambda: not connections)
            assert fixture.server.count_connections() == 0

    run_without_stalls(scenario())
