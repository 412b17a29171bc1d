"""Two nodes with different values of `silence_timeout_ms`."""

import asyncio
from contextlib import closing

import pytest

from roundledger.protocol.api.common import Empty
from tests.network.support import (
    INTERNAL,
    TIMEOUT_MS,
    connect_peer,
    run_without_stalls,
    start_peer,
    wait_until,
)
from tests.network.test_peer_bulk import HASH_BATCH, bind_hash_batch, build_batch, compute_reply

SHORT_TIMEOUT_MS = 800


@pytest.mark.parametrize(
    ("caller_ms", "server_ms"), [(SHORT_TIMEOUT_MS, TIMEOUT_MS), (TIMEOUT_MS, SHORT_TIMEOUT_MS)]
)
def test_idle_connection_outlasts_the_shorter_timeout(caller_ms, server_ms):
    async def scenario():
        async with start_peer(silence_timeout_ms=server_ms) as fixture:
            fixture.transport = connect_peer(fixture.port, silence_timeout_ms=caller_ms)
            with closing(fixture.transport):
                await fixture.call(INTERNAL, Empty())
                connections = set(fixture.server.connections)
                await asyncio.sleep(2 * SHORT_TIMEOUT_MS / 1000)
                assert fixture.server.connections == connections

    run_without_stalls(scenario())


def test_bulk_connection_that_the_peer_has_closed_is_not_reused():
    async def scenario():
        async with start_peer(silence_timeout_ms=SHORT_TIMEOUT_MS) as fixture:
            bind_hash_batch(fixture.service)
            fixture.transport = connect_peer(fixture.port, silence_timeout_ms=TIMEOUT_MS)
            with closing(fixture.transport):
                await fixture.call(HASH_BATCH, batch := build_batch())
                await wait_until(lambda: len(fixture.server.connections) == 1)
                assert await fixture.call(HASH_BATCH, batch) == compute_reply(batch)

    run_without_stalls(scenario())
