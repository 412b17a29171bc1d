"""Legal request bodies cannot take a node's event loop."""

import asyncio
import itertools
from collections import Counter

import uvloop

from roundledger.network import http_server
from roundledger.network.http_connections import (
    BODY_BYTES_PER_TURN,
    BODY_TURNS_PER_ITERATION,
    ClientConnection,
    ClientLimits,
)
from roundledger.network.settings import HttpSettings
from roundledger.protocol.replies import UnavailableError
from tests.network.support import ECHO, Echo, start_http


def test_address_that_has_used_its_decoding_time_is_refused_only_large_bodies(monkeypatch):
    async def scenario():
        default_limit = HttpSettings().max_decoding_ms_per_second
        async with start_http(max_decoding_ms_per_second=default_limit) as fixture:
            calls = [fixture.call(ECHO, Echo(bytes(100_000))) for _ in range(8)]
            results = await asyncio.gather(*calls, return_exceptions=True)
            errors = [str(item) for item in results if isinstance(item, UnavailableError)]
            assert len(errors) == 7 and all("max_decoding_ms" in error for error in errors)
            assert await fixture.call(ECHO, Echo(bytes(9000))) == Echo(bytes(9000))

    # Each decoding takes 60 ms, and the second never ends.
    monkeypatch.setattr(http_server.time, "thread_time", itertools.count(step=0.06).__next__)
    monkeypatch.setattr(ClientLimits, "run", lambda _: asyncio.Event().wait())
    uvloop.run(scenario())


def test_long_bodies_arrive_in_a_bounded_number_of_parts_per_iteration(monkeypatch):
    advance_body, bytes_by_batch = ClientConnection._advance_body, Counter()
    body_bytes = 7 * BODY_BYTES_PER_TURN

    def record_input(connection, unread, byte_count):
        if len(unread) < body_bytes - 2 * BODY_BYTES_PER_TURN:
            bytes_by_batch[connection.limits.body_scheduler.batch_number] += byte_count
        advance_body(connection, unread, byte_count)

    async def scenario():
        async with start_http() as fixture:
            request = Echo(bytes(body_bytes), error_code="invalid")
            calls = [fixture.call(ECHO, request) for _ in range(16)]
            await asyncio.gather(*calls, return_exceptions=True)
            assert fixture.service.request_count == 16

    # On a loaded machine, one decoding can take a whole second's share.
    monkeypatch.setattr(http_server.time, "thread_time", itertools.count(step=0.06).__next__)
    monkeypatch.setattr(ClientConnection, "_advance_body", record_input)
    uvloop.run(scenario())
    assert len(bytes_by_batch) >= 16 * 2 / BODY_TURNS_PER_ITERATION
