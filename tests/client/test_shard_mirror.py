"""The dataset mirror is read under the same rules as the run's own servers."""

import asyncio
import itertools
import math
import socket
from contextlib import asynccontextmanager, nullcontext, suppress
from random import Random
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import test_utils, web

from roundledger.client.calls.session import Session
from roundledger.client.download import shard_mirror
from roundledger.client.download.shard_mirror import ShardMirror
from roundledger.client.download.transfers import Downloader
from roundledger.protocol.added_data import DATASET_STRIDE_CHUNKS
from roundledger.protocol.recipe import ShardSpec
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.storage.dataset_shards import write_added_dataset, write_shards
from roundledger.training.dataset import PartialDataset
from roundledger.training.shards import SHARD_CHUNK_BYTES, ShardLayout
from tests.network.support import run_without_stalls, wait_until
from tests.simulation.loop import SimulatedLoop

SHARDS = ShardSpec(chunks_per_shard=4)
INDEXES = [0, 1, 2]


@pytest.fixture
def spec(tmp_path):
    return write_shards(tmp_path, [Random(0).randbytes(4 * SHARD_CHUNK_BYTES)], SHARDS)


@asynccontextmanager
async def serve_mirror(directory, handle_other=None):
    """Yield the server, and the requests that it gets. `/shards` serves `directory`."""
    requests = []

    @web.middleware
    async def record_request(request, handler):
        requests.append(request)
        return await handler(request)

    application = web.Application(middlewares=[record_request])
    application.router.add_static("/shards", directory)
    if handle_other:
        application.router.add_get("/other/{name}", handle_other)
    async with test_utils.TestServer(application) as server:
        yield server, requests


async def read_chunks(url, spec):
    mirror = ShardMirror(str(url), ShardLayout(spec, SHARDS))
    return await mirror.add_chunks(PartialDataset(spec), INDEXES)


def create_downloader(url, spec, limit=None, retry_timeout_ms=None):
    """Its aggregator has no chunk."""
    shards = ShardSpec(SHARDS.chunks_per_shard, str(url))
    recipe = Mock(dataset=spec, shards=shards, stripe_count=1)
    manifest = Mock(recipe=recipe, stripe_groups=((0,),))
    transport = Mock(call=AsyncMock(side_effect=NotFoundError("absent here")))
    session = Session(transport, (), Random(0), retry_timeout_ms=retry_timeout_ms)
    return Downloader(session, manifest, limit)


def test_mirror_gets_no_netrc_password(tmp_path, spec, monkeypatch):
    (tmp_path / "netrc").write_text("default login volunteer password secret\n")
    monkeypatch.setenv("NETRC", str(tmp_path / "netrc"))

    async def scenario():
        async with serve_mirror(tmp_path) as (server, requests):
            assert await read_chunks(server.make_url("/shards"), spec) == []
        assert [request.headers.get("Authorization") for request in requests] == [None] * 3

    run_without_stalls(scenario())


def test_redirect_is_not_followed(tmp_path, spec):
    async def redirect_request(request):
        raise web.HTTPFound(f"/shards/{request.match_info['name']}")

    async def scenario():
        async with serve_mirror(tmp_path, redirect_request) as (server, requests):
            assert await read_chunks(server.make_url("/other"), spec) == INDEXES
        assert {request.url.parts[1] for request in requests} == {"other"}

    run_without_stalls(scenario())


@pytest.mark.parametrize("url", ["http://cdn..localhost", "http://127.0.0.1:99999", "http://[::1"])
def test_malformed_url_leaves_the_chunks_to_the_aggregators(url, spec):
    assert run_without_stalls(read_chunks(url, spec)) == INDEXES


def test_trickling_mirror_is_given_up(tmp_path, spec, monkeypatch):
    monkeypatch.setattr(shard_mirror, "READ_TIMEOUT_SECONDS", 0.2)

    async def trickle_bytes(request):
        response = web.StreamResponse(status=206)
        await response.prepare(request)
        while True:
            await response.write(b"0")
            await asyncio.sleep(0.05)

    async def scenario():
        async with serve_mirror(tmp_path, trickle_bytes) as (server, _), asyncio.timeout(30):
            assert await read_chunks(server.make_url("/other"), spec) == INDEXES

    run_without_stalls(scenario())


def test_mirror_shares_the_download_limit(tmp_path, spec):
    limit, dataset = Mock(reserve_delay=Mock(return_value=0.2)), PartialDataset(spec)

    async def scenario():
        async with serve_mirror(tmp_path) as (server, _):
            downloader = create_downloader(server.make_url("/shards"), spec, limit)
            start_seconds = asyncio.get_running_loop().time()
            await downloader.fill_chunks(dataset, INDEXES)
            assert asyncio.get_running_loop().time() - start_seconds >= 0.2

    run_without_stalls(scenario())
    assert all(map(dataset.has_chunk, INDEXES))
    record_bytes = ShardLayout(spec, SHARDS).record_bytes
    assert [call.args for call in limit.reserve_delay.call_args_list] == [(record_bytes,)] * 3


@pytest.mark.parametrize(
    ("status", "failure_count", "error_type"),
    [(503, 4, None), (429, math.inf, UnavailableError), (404, math.inf, NotFoundError)],
)
def test_outage_of_the_only_source_is_retried(tmp_path, spec, status, failure_count, error_type):
    request_numbers, dataset = itertools.count(), PartialDataset(spec)

    async def fail_at_first(request):
        if next(request_numbers) < failure_count:
            return web.Response(status=status)
        return web.FileResponse(tmp_path / request.match_info["name"])

    async def scenario():
        async with serve_mirror(tmp_path, fail_at_first) as (server, _):
            timeout_ms = 300 if error_type else None
            downloader = create_downloader(server.make_url("/other"), spec, None, timeout_ms)
            await downloader.fill_chunks(dataset, INDEXES)

    with pytest.raises(error_type) if error_type else nullcontext():
        run_without_stalls(scenario())
    assert all(map(dataset.has_chunk, INDEXES)) == (error_type is None)


def test_error_names_the_redirect_of_the_only_source(tmp_path, spec):
    async def redirect_request(request):
        raise web.HTTPFound("/shards")

    async def scenario():
        async with serve_mirror(tmp_path, redirect_request) as (server, _):
            downloader = create_downloader(server.make_url("/other"), spec)
            await downloader.fill_chunks(PartialDataset(spec), INDEXES)

    with pytest.raises(NotFoundError, match=r"absent here.*HTTP status 302.*not followed"):
        run_without_stalls(scenario())


@pytest.mark.xfail(strict=True, raises=NotFoundError, reason="no client follows a redirect")
def test_run_continues_whose_only_source_redirects(tmp_path, spec):
    async def redirect_request(request):
        raise web.HTTPFound(f"/shards/{request.match_info['name']}")

    async def scenario():
        async with serve_mirror(tmp_path, redirect_request) as (server, _):
            downloader = create_downloader(server.make_url("/other"), spec)
            await downloader.fill_chunks(PartialDataset(spec), INDEXES)

    run_without_stalls(scenario())


def create_flaky_handler(directory):
    statuses = [503]

    async def fail_once(request):
        path = directory / request.match_info["name"]
        return web.Response(status=statuses.pop()) if statuses else web.FileResponse(path)

    return fail_once


def test_mirror_is_tried_again_in_the_next_round_while_an_aggregator_is_silent(tmp_path, spec):
    unasked_names = {"aggregator-0", "aggregator-1", "aggregator-2"}

    async def call_aggregator(node_name, *_, **options):
        unasked_names.discard(node_name)
        if node_name == "aggregator-2":
            await asyncio.Event().wait()
        raise NotFoundError("absent here")

    async def scenario():
        async with serve_mirror(tmp_path, create_flaky_handler(tmp_path)) as (server, _):
            downloader = create_downloader(server.make_url("/other"), spec)
            downloader.manifest.stripe_groups, dataset = ((0, 1, 2),), PartialDataset(spec)
            downloader.session.transport.call = call_aggregator
            task = asyncio.create_task(downloader.fill_chunks(dataset, [0]))
            await wait_until(lambda: not unasked_names)
            task.cancel()
            await asyncio.wait([task])
            await asyncio.wait_for(downloader.fill_chunks(dataset, [0]), 10)

    run_without_stalls(scenario())


def test_success_of_a_parallel_read_does_not_hide_an_outage(tmp_path, spec):
    async def scenario():
        async def call_aggregator(*_, **options):
            downloader._shard_mirror.cancel_retry_delay()
            await downloader.fill_chunks(PartialDataset(spec), [1])
            raise NotFoundError("absent here")

        async with serve_mirror(tmp_path, create_flaky_handler(tmp_path)) as (server, _):
            downloader = create_downloader(server.make_url("/other"), spec)
            downloader.session.transport.call = call_aggregator
            await downloader.fill_chunks(PartialDataset(spec), [0])

    run_without_stalls(scenario())


def test_silent_mirror_is_left_although_no_read_reaches_its_timeout(spec):
    async def scenario():
        with socket.create_server(("127.0.0.1", 0)) as listener:
            url = f"http://127.0.0.1:{listener.getsockname()[1]}"
            mirror = ShardMirror(url, ShardLayout(spec, SHARDS))
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(mirror.add_chunks(PartialDataset(spec), INDEXES), 1)
            return await asyncio.wait_for(mirror.add_chunks(PartialDataset(spec), INDEXES), 1)

    assert run_without_stalls(scenario()) == INDEXES


def test_slow_link_to_the_only_source_gets_fewer_parallel_reads(tmp_path):
    """The link carries two records within a timeout, and parallel reads share it equally."""
    spec = write_shards(tmp_path, [Random(0).randbytes(20 * SHARD_CHUNK_BYTES)], SHARDS)
    dataset, start_times = PartialDataset(spec), []

    async def read_range(session, name, offsets):
        start_times.append(start_time := asyncio.get_running_loop().time())
        await asyncio.sleep(shard_mirror.READ_TIMEOUT_SECONDS)
        if start_times.count(start_time) > 2:
            raise UnavailableError("timeout")
        return (tmp_path / name).read_bytes()[offsets.start : offsets.stop]

    downloader = create_downloader("http://mirror.invalid", spec)
    downloader._shard_mirror._read_range = read_range
    SimulatedLoop().run(downloader.fill_chunks(dataset, range(20)))
    assert all(map(dataset.has_chunk, range(20)))


@pytest.mark.parametrize(("failure_seconds", "round_count"), [(0.25, 1), (5, 2)])
def test_parallel_reads_return_after_an_outage(tmp_path, failure_seconds, round_count):
    """A round of 5 s is too short to read the 64 records one by one."""
    spec = write_shards(tmp_path, [Random(0).randbytes(64 * SHARD_CHUNK_BYTES)], SHARDS)
    mirror, indexes = ShardMirror("http://mirror.invalid", ShardLayout(spec, SHARDS)), [*range(64)]

    async def fail_read(*_):
        await asyncio.sleep(failure_seconds)
        raise UnavailableError("outage")

    async def read_range(session, name, offsets):
        await asyncio.sleep(0.25)
        return (tmp_path / name).read_bytes()[offsets.start : offsets.stop]

    async def scenario():
        mirror._read_range = fail_read
        for _ in range(5):
            await mirror.add_chunks(PartialDataset(spec), indexes)
            mirror.cancel_retry_delay()
        mirror._read_range = read_range
        for _ in range(round_count):
            with suppress(TimeoutError):
                await asyncio.wait_for(
                    mirror.add_chunks(dataset := PartialDataset(spec), indexes), 5
                )
        assert all(map(dataset.has_chunk, indexes))

    SimulatedLoop().run(scenario())


def test_burst_of_a_slow_link_does_not_restore_the_parallel_reads(tmp_path):
    """The first record of each load is fast. The link then carries two within a timeout."""
    spec = write_shards(tmp_path, [Random(0).randbytes(64 * SHARD_CHUNK_BYTES)], SHARDS)
    mirror, dataset = (
        ShardMirror("http://mirror.invalid", ShardLayout(spec, SHARDS)),
        PartialDataset(spec),
    )
    sessions, start_times = set(), []

    async def read_range(session, name, offsets):
        if session in sessions:
            start_times.append(start_time := asyncio.get_running_loop().time())
            await asyncio.sleep(shard_mirror.READ_TIMEOUT_SECONDS)
            if start_times.count(start_time) > 2:
                raise UnavailableError("timeout")
        sessions.add(session)
        return (tmp_path / name).read_bytes()[offsets.start : offsets.stop]

    async def scenario():
        indexes = list(range(64))
        for _ in range(4):
            indexes = await mirror.add_chunks(dataset, indexes)
            mirror.cancel_retry_delay()
        return indexes

    mirror._read_range = read_range
    assert SimulatedLoop().run(scenario()) == []
    assert mirror._reader_count <= 3


@pytest.mark.parametrize("is_published", [True, False])
def test_added_dataset_is_read_from_its_subdirectory(tmp_path, spec, is_published):
    directory = tmp_path if is_published else tmp_path / "unpublished"
    directory.mkdir(exist_ok=True)
    added = write_added_dataset(directory, [Random(1).randbytes(30_000)], SHARD_CHUNK_BYTES)
    added_indexes = [DATASET_STRIDE_CHUNKS + index for index in INDEXES]

    async def scenario():
        async with serve_mirror(tmp_path) as (server, _):
            mirror = ShardMirror(str(server.make_url("/shards")), ShardLayout(spec, SHARDS))
            # An absent subdirectory must not keep the second read from the first dataset.
            for _ in range(2):
                dataset = PartialDataset(spec, added=(added,))
                missing = await mirror.add_chunks(dataset, INDEXES + added_indexes)
                assert missing == ([] if is_published else added_indexes)
            assert mirror.outage is mirror.refusal is None

    run_without_stalls(scenario())
