"""One address cannot occupy the event loop with expensive requests or TLS handshakes."""

import asyncio
import itertools
import socket
import ssl
import time
from collections import Counter
from contextlib import ExitStack, suppress

import pytest
import uvloop

from roundledger.concurrency import TaskScope
from roundledger.network import http_connections, http_pages
from roundledger.network.certificates import RunAuthority
from roundledger.network.scheduler import FairScheduler
from roundledger.network.tls import get_client_context
from roundledger.protocol.api.stripes import GET_DATASET_CHUNK, DatasetRead
from roundledger.protocol.rpc import Endpoint, NodeRole, Route
from tests.network.support import (
    DIGEST,
    ECHO,
    GET_ITEM,
    OBJECTS,
    OWNER_SEED,
    RUN_ID,
    TRUST,
    Echo,
    EchoService,
    ItemRead,
    start_http,
    wait_until,
)
from tests.network.test_tls import build_context

YIELDING_ROUTE = Route(NodeRole.REPLICA, "POST", "/yielding", yields_to_rounds=True)
YIELDING_ECHO = Endpoint("yielding_echo", Echo, Echo, "Echo.", YIELDING_ROUTE)


class IterationCounter:
    """Counts events by the iteration of the event loop in which they happen."""

    def __init__(self):
        self.counts, self._iteration = Counter(), 0
        self._advance_iteration()

    def record_event(self, *_):
        self.counts[self._iteration] += 1

    def _advance_iteration(self):
        self._iteration += 1
        asyncio.get_running_loop().call_soon(self._advance_iteration)


def block_event_loop(duration_ms):
    time.sleep(duration_ms / 1000)


def test_expensive_turns_delay_their_own_address_and_keep_their_order():
    async def scenario():
        scheduler, turns = FairScheduler(32, slice_ms=20), []

        async def take_turn(address, index):
            await scheduler.wait_for_turn(address)
            turns.append((address, index))
            if address == "expensive":
                block_event_loop(20)

        await asyncio.gather(
            *(
                take_turn(address, index)
                for address in ("expensive", "cheap")
                for index in range(40)
            )
        )
        return turns

    turns = uvloop.run(scenario())
    assert [index for address, index in turns if address == "expensive"] == list(range(40))
    assert {address for address, _ in turns[-20:]} == {"expensive"}


def test_immediate_turns_keep_the_batch_size_and_the_order_of_arrival():
    async def scenario():
        scheduler, counter = FairScheduler(4, slice_ms=60_000), IterationCounter()
        turns, immediate_turns, indexes = [], [], itertools.count()

        async def take_turn(index):
            if scheduler.try_start_turn("address"):
                immediate_turns.append(index)
            else:
                await scheduler.wait_for_turn("address")
            counter.record_event()
            turns.append(index)

        async with asyncio.TaskGroup() as tasks:
            for arrival_count in (10, 3, 0, 3, 4, *[0] * 10, 2):
                for _ in range(arrival_count):
                    tasks.create_task(take_turn(next(indexes)))
                await asyncio.sleep(0)
        assert turns == list(range(22))
        assert immediate_turns == [0, 1, 2, 3, 20, 21]
        assert max(counter.counts.values()) == 4

    uvloop.run(scenario())


@pytest.mark.parametrize("is_long_poll", [False, True])
def test_expensive_replies_are_encoded_in_separate_iterations(monkeypatch, is_long_poll):
    async def scenario():
        counter, encode = IterationCounter(), http_pages.encode

        def encode_slowly(reply):
            counter.record_event()
            block_event_loop(http_connections.ADDRESS_MS_PER_ITERATION)
            return encode(reply)

        async def handle_read(service, request):
            service.request_count += 1
            if is_long_poll:
                await service.gate.wait()
            return request

        monkeypatch.setattr(http_pages, "encode", encode_slowly)
        monkeypatch.setattr(EchoService, "return_request", handle_read)
        async with start_http() as fixture:
            requests = [ItemRead(index) for index in range(20)]
            replies = asyncio.gather(*(fixture.call(GET_ITEM, request) for request in requests))
            await wait_until(lambda: fixture.service.request_count == 20)
            fixture.service.gate.set()
            assert await replies == requests
        assert list(counter.counts.values()) == [1] * 20

    uvloop.run(scenario())


@pytest.mark.parametrize("call", [(GET_ITEM, ItemRead(0)), (YIELDING_ECHO, Echo())])
def test_round_traffic_passes_readers_that_wait_for_their_turn(monkeypatch, call):
    async def scenario():
        service = EchoService()
        service.bind(YIELDING_ECHO, service.return_request)
        async with start_http(service=service) as fixture, TaskScope() as scope:
            read = scope.create_task(fixture.call(*call))
            await wait_until(lambda: fixture.get_metric("requests_total") == 1)
            assert await fixture.call(ECHO, Echo()) == Echo()
            chunk = await fixture.call(GET_DATASET_CHUNK, DatasetRead(DIGEST, 1))
            assert chunk.data == OBJECTS[1]
            assert not read.done()

    monkeypatch.setattr(http_connections, "READER_REQUESTS_PER_ITERATION", 0)
    uvloop.run(scenario())


def build_client_hello():
    outgoing = ssl.MemoryBIO()
    session = get_client_context(TRUST).wrap_bio(ssl.MemoryBIO(), outgoing, False, "localhost")
    with suppress(ssl.SSLWantReadError):
        session.do_handshake()
    return outgoing.read()


def test_delayed_tls_hellos_are_paced(tmp_path):
    async def scenario(stack):
        counter, hello = IterationCounter(), build_client_hello()
        context = build_context(tmp_path, RunAuthority(RUN_ID, OWNER_SEED))
        context.sni_callback = counter.record_event
        async with start_http(context) as fixture:
            address = "127.0.0.1", fixture.port
            clients = [stack.enter_context(socket.create_connection(address)) for _ in range(40)]
            for client in clients:
                client.sendall(hello[:-1])
            await fixture.call(GET_ITEM, ItemRead(0))
            for client in clients:
                client.sendall(hello[-1:])
            await wait_until(lambda: counter.counts.total() == 41)
        assert max(counter.counts.values()) <= 8

    with ExitStack() as stack:
        uvloop.run(scenario(stack))
