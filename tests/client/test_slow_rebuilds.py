"""A reader with a retry timeout waits for old weights for as long as their rebuild is running."""

import asyncio
from random import Random
from unittest.mock import patch

import pytest

from roundledger.client.calls.connection import DEFAULT_RETRY_TIMEOUT_MS
from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.client.download.transfers import Downloader
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.server.aggregator.serve.weights import WeightsBuilder
from tests.client.scenarios import create_cluster


def download_old_weights(rebuild_seconds, stopped_names=(), stop_delay_seconds=0, is_failing=False):
    """Return the error, if there is one, and the duration."""
    cluster, walk_lineage = create_cluster(start_host_count=1), WeightsBuilder._walk_lineage

    async def walk_slowly(builder, round_number):
        await asyncio.sleep(rebuild_seconds)
        if is_failing:
            raise NotFoundError("a delta is lost")
        return await walk_lineage(builder, round_number)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        await cluster.wait_for_state(lambda state: state.final_round >= 20)
        cluster.kill_process("participant-0")
        manifest, reader = cluster.run.manifest, Reader(cluster.create_session("reader"))
        [digest] = (await reader.fetch_checkpoint(manifest, 2)).stripe_weights
        session = Session(
            reader.session.transport, (), Random(0), retry_timeout_ms=DEFAULT_RETRY_TIMEOUT_MS
        )
        for name in stopped_names:
            cluster.loop.call_later(stop_delay_seconds, cluster.kill_process, name)
        downloader, start_seconds = Downloader(session, manifest), cluster.loop.time()
        with patch.object(WeightsBuilder, "_walk_lineage", walk_slowly):
            download = downloader.complete_download(downloader.plan_weights(0, 2, digest))
            [result] = await asyncio.gather(download, return_exceptions=True)
        error = result if isinstance(result, Exception) else None
        return error, cluster.loop.time() - start_seconds

    with patch.object(WeightsBuilder, "list_states", lambda _: []):
        return cluster.loop.run(run_scenario())


@pytest.mark.parametrize("stopped_names", [(), ("aggregator-0",)])
def test_rebuild_may_outlast_the_retry_timeout(stopped_names):
    error, seconds = download_old_weights(40, stopped_names)
    assert error is None and 40 <= seconds < 50


def test_download_fails_soon_after_the_rebuilding_nodes():
    error, seconds = download_old_weights(100, [f"aggregator-{index}" for index in range(3)], 30)
    assert isinstance(error, UnavailableError) and 30 < seconds < 60


def test_rebuild_that_hangs_fails_the_download():
    with patch("roundledger.server.aggregator.serve.weights.MAX_REBUILD_MS", 30_000):
        error, seconds = download_old_weights(10**6)
    assert isinstance(error, UnavailableError) and 30 < seconds < 70


def test_rebuild_that_keeps_failing_fails_the_download():
    error, seconds = download_old_weights(20, is_failing=True)
    assert isinstance(error, UnavailableError) and 40 < seconds < 200
