"""The contract of `protocol.rpc.Transport`, on every socket implementation."""

import asyncio

import pytest
import uvloop

from roundledger.network.certificates import RunAuthority
from roundledger.network.tls import create_server_context
from roundledger.protocol.api.stripes import GET_DATASET_CHUNK, DatasetRead
from roundledger.protocol.replies import ERROR_TYPES, UnavailableError
from tests.network.support import (
    DIGEST,
    ECHO,
    GET_ITEM,
    OBJECTS,
    OWNER_SEED,
    POSITION,
    RUN_ID,
    Echo,
    ItemRead,
    start_http,
    start_peer,
)


@pytest.fixture(params=["http", "https", "peer", "peer-tls"])
def start_server(request, tmp_path):
    if request.param == "https":
        path = tmp_path / "server.pem"
        path.write_bytes(RunAuthority(RUN_ID, OWNER_SEED).issue_server_identity("n", "127.0.0.1"))
        return lambda: start_http(create_server_context(path, path))
    if request.param == "peer-tls":
        return lambda: start_peer(tmp_path)
    return start_http if request.param == "http" else start_peer


@pytest.fixture(params=[asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
def run_scenario(request, start_server):
    async def run_with_server(scenario):
        async with start_server() as fixture:
            await scenario(fixture)

    return lambda scenario: request.param(run_with_server(scenario))


def test_concurrent_calls_of_any_size_get_their_own_replies(run_scenario):
    async def scenario(fixture):
        sizes = [0, 1, 16_000, 16_400, 65_536, 262_100, 262_144, 1_000_000, 3_000_000] * 2
        requests = [Echo(OBJECTS[0][index : index + size]) for index, size in enumerate(sizes)]
        assert await asyncio.gather(*(fixture.call(ECHO, item) for item in requests)) == requests
        read = ItemRead(7, b"\x00\xff", "a&b=/ {item_index}\u00e9+", True, epoch=0)
        assert await fixture.call(GET_ITEM, read) == read

    run_scenario(scenario)


def test_errors_keep_their_type_and_fields(run_scenario):
    async def scenario(fixture):
        for code, error_type in ERROR_TYPES.items():
            with pytest.raises(error_type, match="as requested") as caught:
                await fixture.call(ECHO, Echo(error_code=code))
            assert type(caught.value) is error_type
            assert (caught.value.position, caught.value.retry_after_ms) == (POSITION, 2500)
        with pytest.raises(UnavailableError, match="internal error") as caught:
            await fixture.call(ECHO, Echo(error_code="raises KeyError with this text"))
        assert "this text" not in str(caught.value)
        assert await fixture.call(ECHO, Echo()) == Echo()

    run_scenario(scenario)


def test_ranges(run_scenario):
    async def scenario(fixture):
        reads = [(0, 0, None), (0, 5, 5_000_000), (1, 3, None), (1, 8, 9), (1, 10, 1), (2, 0, 5)]
        for chunk_index, offset, max_bytes in reads:
            read = DatasetRead(DIGEST, chunk_index, offset=offset, max_bytes=max_bytes)
            reply = await fixture.call(GET_DATASET_CHUNK, read)
            assert bytes(reply.data) == OBJECTS[chunk_index][offset:][:max_bytes]
            assert reply.total_bytes == len(OBJECTS[chunk_index])

    run_scenario(scenario)


def test_timeout_leaves_the_transport_usable(run_scenario):
    async def scenario(fixture):
        await fixture.call(ECHO, Echo())
        with pytest.raises(UnavailableError, match="timeout_ms=50"):
            await fixture.call(ECHO, Echo(b"late", is_gated=True), timeout_ms=50)
        fixture.service.gate.set()
        assert await fixture.call(ECHO, Echo(b"next")) == Echo(b"next")

    run_scenario(scenario)
