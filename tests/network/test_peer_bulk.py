"""Large requests, which threads send on connections of their own."""

import asyncio
import gc
import socket
import ssl
import sys
import threading
import weakref
from contextlib import suppress
from unittest.mock import patch

import numpy as np
import pytest
import uvloop

from roundledger.harness.proxy import LinkConditions, SharedLink
from roundledger.network.link_scheduler import LinkScheduler
from roundledger.network.peer_bulk import (
    MAX_CONNECTIONS_PER_PEER,
    MIN_BULK_REQUEST_BYTES,
    BulkConnection,
)
from roundledger.network.peer_connection import FRAGMENT_BYTES
from roundledger.network.sockets import TCP_NOTSENT_LOWAT
from roundledger.protocol.digests import hash_values
from roundledger.protocol.encoding import BulkMessage
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.protocol.rpc import Endpoint
from roundledger.server.aggregator import endpoints
from tests.network.support import OBJECTS, Echo, start_peer, wait_until
from tests.network.test_peers import OPEN, start_proxied_peer


class Batch(BulkMessage, frozen=True):
    echo: Echo
    payloads: tuple[memoryview | None, ...]


HASH_BATCH = Endpoint("hash_batch", Batch, Echo, "The digest of the payloads.")


def build_batch(sizes=(MIN_BULK_REQUEST_BYTES,), **echo_fields):
    payloads = (memoryview(OBJECTS[0])[index : index + size] for index, size in enumerate(sizes))
    return Batch(Echo(**echo_fields), (*payloads, None))


def compute_reply(batch):
    return Echo(hash_values("test", batch.payloads))


def bind_hash_batch(service):
    async def hash_batch(batch):
        await service.handle_echo(batch.echo)
        return compute_reply(batch)

    service.bind(HASH_BATCH, hash_batch)


@pytest.fixture(params=["plaintext", "tls"])
def run_scenario(request, tmp_path):
    async def run_with_server(scenario):
        async with start_peer(tmp_path if request.param == "tls" else None) as fixture:
            bind_hash_batch(fixture.service)
            await scenario(fixture)
            assert await fixture.call(HASH_BATCH, build_batch()) == compute_reply(build_batch())

    return lambda scenario: uvloop.run(run_with_server(scenario))


async def start_gated_call(fixture):
    call = asyncio.create_task(fixture.call(HASH_BATCH, build_batch(is_gated=True)))
    await wait_until(lambda: fixture.service.request_count == 1)
    return call


def test_calls_beyond_the_pool_share_the_multiplexed_connection(run_scenario):
    async def scenario(fixture):
        shapes = [[8_000_000], [300] * 2000, [100_000, 0] * 20] * 2
        batches = [build_batch(sizes, is_gated=True) for sizes in shapes]
        calls = asyncio.gather(*(fixture.call(HASH_BATCH, batch) for batch in batches))
        await wait_until(lambda: fixture.service.request_count == len(batches))
        assert len(fixture.server.connections) == 1 + MAX_CONNECTIONS_PER_PEER
        fixture.service.gate.set()
        assert await calls == list(map(compute_reply, batches))

    run_scenario(scenario)


def test_error_keeps_its_type(run_scenario):
    async def scenario(fixture):
        with pytest.raises(NotFoundError, match="as requested"):
            await fixture.call(HASH_BATCH, build_batch(error_code=NotFoundError.code))

    run_scenario(scenario)


def test_pings_do_not_extend_the_timeout(run_scenario):
    async def scenario(fixture):
        with pytest.raises(UnavailableError, match="timeout_ms=800"):
            await fixture.call(HASH_BATCH, build_batch(is_gated=True), timeout_ms=800)

    run_scenario(scenario)


@pytest.mark.parametrize(
    ("method_name", "error"), [("send", ssl.SSLWantWriteError), ("recv", ssl.SSLWantReadError)]
)
def test_interrupted_tls_transfer_is_not_a_timeout(tmp_path, monkeypatch, method_name, error):
    """SIGSTOP and SIGCONT raise these errors on a socket that has a kernel timeout."""
    transfer, errors = getattr(ssl.SSLSocket, method_name), [error()]

    def interrupt_once(*arguments):
        if errors:
            raise errors.pop()
        return transfer(*arguments)

    async def scenario():
        async with start_peer(tmp_path) as fixture:
            bind_hash_batch(fixture.service)
            assert await fixture.call(HASH_BATCH, build_batch()) == compute_reply(build_batch())

    monkeypatch.setattr(ssl.SSLSocket, method_name, interrupt_once)
    uvloop.run(scenario())
    assert not errors


def test_request_to_a_peer_that_stops_reading_times_out(run_scenario):
    async def scenario(fixture):
        await fixture.call(HASH_BATCH, build_batch(sizes=()))
        multiplexed_connections = set(fixture.server.connections)
        await fixture.call(HASH_BATCH, build_batch())
        (connection,) = fixture.server.connections - multiplexed_connections
        connection._transport.pause_reading()
        with pytest.raises(UnavailableError, match="timeout_ms=300"):
            await fixture.call(HASH_BATCH, build_batch([8_000_000] * 8), timeout_ms=300)

    with patch.object(BulkConnection, "is_expired", return_value=False):
        run_scenario(scenario)


def test_kernel_holds_at_most_one_unsent_fragment(run_scenario, monkeypatch):
    """Those bytes show no progress, so more of them would time out a call on a slow link."""
    set_option, limits = socket.socket.setsockopt, []

    def record_option(connection, level, name, value):
        is_bulk = threading.current_thread() is not loop_thread
        if is_bulk and (level, name) == (socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT):
            limits.append(value)
        set_option(connection, level, name, value)

    loop_thread = threading.current_thread()
    monkeypatch.setattr(socket.socket, "setsockopt", record_option)
    run_scenario(lambda fixture: fixture.call(HASH_BATCH, build_batch()))
    assert limits and max(limits) <= FRAGMENT_BYTES


def test_slow_transfer_outlasts_its_timeout():
    async def scenario():
        async with start_proxied_peer(silence_timeout_ms=20_000) as (fixture, proxy):
            bind_hash_batch(fixture.service)
            proxy.apply_conditions(LinkConditions(bytes_per_second=1_000_000), OPEN)
            batch = build_batch([8_000_000])
            assert await fixture.call(HASH_BATCH, batch, timeout_ms=6000) == compute_reply(batch)

    uvloop.run(scenario())


@pytest.mark.skipif(sys.platform != "linux", reason="needs TCP_INFO")
@pytest.mark.parametrize("size", [MIN_BULK_REQUEST_BYTES, 5 * FRAGMENT_BYTES // 4])
def test_call_does_not_time_out_while_the_kernel_delivers_its_request(size):
    async def scenario():
        full_link = LinkConditions(shared_links=(SharedLink(f"link-{size}", 80_000),))
        async with start_proxied_peer(full_link) as (fixture, _):
            bind_hash_batch(fixture.service)
            batch = build_batch([size])
            call = asyncio.create_task(fixture.call(HASH_BATCH, batch, timeout_ms=2000))
            await wait_until(fixture.server.is_receiving)
            assert await call == compute_reply(batch)
            assert not fixture.server.is_receiving()

    uvloop.run(scenario())


@pytest.mark.skipif(sys.platform != "linux", reason="needs TCP_INFO")
def test_small_call_does_not_time_out_behind_a_relay_in_the_kernel():
    async def scenario():
        full_link = LinkConditions(shared_links=(SharedLink("small-call", 80_000),))
        async with start_proxied_peer(full_link) as (fixture, _):
            bind_hash_batch(fixture.service)
            call = asyncio.create_task(fixture.call(HASH_BATCH, build_batch([FRAGMENT_BYTES])))
            await wait_until(fixture.server.is_receiving)
            batch = build_batch([1000])
            assert await fixture.call(HASH_BATCH, batch, timeout_ms=2000) == compute_reply(batch)
            await call

    uvloop.run(scenario())


def test_relay_takes_turns_under_a_configured_rate_and_can_be_cancelled():
    async def scenario():
        link = LinkScheduler(1_000_000)
        async with start_proxied_peer(link=link) as (fixture, _):
            bind_hash_batch(fixture.service)
            call = asyncio.create_task(fixture.call(HASH_BATCH, build_batch([8_000_000])))
            await wait_until(link.count_waiting_transfers)
            small_batch, batch = build_batch([1000]), build_batch([100_000])
            next_call = asyncio.create_task(fixture.call(HASH_BATCH, batch))
            assert await fixture.call(HASH_BATCH, small_batch) == compute_reply(small_batch)
            assert not (call.done() or next_call.done())
            call.cancel()
            assert await next_call == compute_reply(batch)
            assert not (link.count_waiting_transfers() or fixture.server.is_receiving())

    uvloop.run(scenario())


def test_relay_that_fails_while_it_waits_for_a_turn_logs_no_error(caplog):
    async def scenario():
        link = LinkScheduler(1_000)
        async with start_proxied_peer(link=link) as (fixture, _):
            call = asyncio.create_task(fixture.call(HASH_BATCH, build_batch()))
            await wait_until(link.count_waiting_transfers)
            fixture.transport.close()
            await wait_until(lambda: not fixture.server.connections)
            call.cancel()
            await asyncio.wait([call])

    uvloop.run(scenario())
    gc.collect()
    assert "never retrieved" not in caplog.text


def test_cancelled_call_closes_its_connection(run_scenario):
    async def scenario(fixture):
        (await start_gated_call(fixture)).cancel()
        await wait_until(lambda: len(fixture.server.connections) == 1)

    run_scenario(scenario)


def test_closing_the_transport_ends_a_blocked_call(run_scenario):
    async def scenario(fixture):
        call = await start_gated_call(fixture)
        fixture.transport.close()
        with pytest.raises(UnavailableError, match="the transport was closed"):
            await call

    run_scenario(scenario)


def test_expired_connection_is_replaced(run_scenario, monkeypatch):
    monkeypatch.setattr(BulkConnection, "is_expired", lambda _: True)

    async def scenario(fixture):
        await fixture.call(HASH_BATCH, build_batch())
        first_connections = set(fixture.server.connections)
        await fixture.call(HASH_BATCH, build_batch())
        assert fixture.server.connections - first_connections
        await wait_until(lambda: first_connections - fixture.server.connections)

    run_scenario(scenario)


@pytest.mark.parametrize("byte_count", [1_000, MIN_BULK_REQUEST_BYTES])
def test_a_failed_call_frees_its_request_without_a_collection(run_scenario, byte_count):
    async def scenario(fixture):
        payload = np.zeros(byte_count, np.uint8)
        reference, batch = weakref.ref(payload), Batch(Echo(is_gated=True), (payload.data,))
        with suppress(UnavailableError):
            await fixture.call(HASH_BATCH, batch, timeout_ms=100)
        del payload, batch
        await wait_until(lambda: reference() is None)

    gc.disable()
    try:
        run_scenario(scenario)
    finally:
        gc.enable()


def test_every_bulk_message_ends_with_its_payloads():
    assert endpoints.RelayRequest in BulkMessage.__subclasses__()
    for message_type in BulkMessage.__subclasses__():
        assert message_type.__struct_fields__[-1] == "payloads"
