"""Real nodes publish in a real bucket, which clients read directly or through nginx."""

import asyncio
import socket
from collections import Counter
from contextlib import ExitStack
from random import Random

import pytest
from msgspec.structs import asdict

from roundledger.client.calls.session import Session
from roundledger.harness.cluster import LocalCluster, reserve_port
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import (
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.protocol.api.mirror import LOCATE_WEIGHTS, WeightsLookup
from roundledger.server.aggregator.settings import AggregatorSettings, MirrorSettings
from roundledger.server.config import NodeSettings
from roundledger.verify.checkpoints.fetch import Selection, fetch_checkpoint
from tests.integration.test_storage import HOST_COUNT, run_nginx, run_volunteers
from tests.support.seaweedfs import (
    PUBLIC_BUCKET,
    create_s3_client,
    retry_until_success,
    start_seaweedfs,
)

ROUND_COUNT = 5
# Like many CDNs, this caches a 404 too.
CDN_SITE = """
proxy_cache_path cache keys_zone=objects:1m;
server {{
    listen 127.0.0.1:{port};
    proxy_cache objects;
    proxy_cache_lock on;
    proxy_cache_valid 404 1h;
    location / {{ proxy_pass {url}; }}
    location /lying/ {{ return 200 "other bytes"; }}
}}
"""


class CountingTransport:
    def __init__(self, transport):
        self._transport = transport
        self.node_urls = transport.node_urls
        self.reply_counts = Counter()

    async def call(self, node_name, endpoint, request, *, timeout_ms):
        reply = await self._transport.call(node_name, endpoint, request, timeout_ms=timeout_ms)
        self.reply_counts[endpoint.name] += 1
        return reply


@pytest.fixture(scope="module")
def bucket(tmp_path_factory):
    with start_seaweedfs(tmp_path_factory.mktemp("seaweedfs")) as settings:
        client = create_s3_client(settings)
        client.create_bucket(Bucket=PUBLIC_BUCKET)
        client.put_object(Bucket=PUBLIC_BUCKET, Key="probe", Body=b"probe")
        yield asdict(settings) | {"bucket": PUBLIC_BUCKET}


def run_and_fetch(path, mirror):
    """Return the replies that the volunteers got, and those of a `fetch` after the run."""
    settings = RunSettings(
        training=TrainingSettings("synthetic", program_settings={"parameter_count": 600_000}),
        rounds=RoundSettings(
            window_seconds=0.2,
            last_round=ROUND_COUNT,
            start_host_count=HOST_COUNT,
            seal_when_complete=True,
        ),
        cluster=ClusterSettings(beacon_length=16384),
        nodes=NodeSettings(aggregator=AggregatorSettings(mirror=mirror)),
    )
    owner = create_run(path / "run", settings)
    manifest = owner.run.manifest

    async def run_clients():
        async with LocalCluster(path / "run") as cluster, asyncio.timeout(200):
            volunteers, reader = (CountingTransport(cluster.transport) for _ in range(2))
            await run_volunteers(owner, volunteers)
            session = Session(reader, manifest.list_replica_names(), Random(0))
            for name in manifest.list_group_names(0):
                lookup = WeightsLookup(0, ROUND_COUNT)
                while (await session.call([name], LOCATE_WEIGHTS, lookup)).round_number != 4:  # noqa: ASYNC110
                    await asyncio.sleep(0.2)
            await fetch_checkpoint(session, owner.run, path / "checkpoint", Selection())
            return volunteers.reply_counts, reader.reply_counts

    return asyncio.run(run_clients())


@pytest.mark.parametrize("cdn_path", [None, PUBLIC_BUCKET, "lying"])
def test_volunteers_and_fetch_download_from_an_honest_mirror(tmp_path, bucket, cdn_path):
    with ExitStack() as stack:
        url = f"{bucket['endpoint_url']}/{PUBLIC_BUCKET}"
        if cdn_path:
            address = "127.0.0.1", reserve_port(stack)
            site = CDN_SITE.format(port=address[1], url=bucket["endpoint_url"])
            nginx = stack.enter_context(run_nginx(tmp_path, site))
            retry_until_success(lambda: socket.create_connection(address).close(), nginx, [OSError])
            url = f"http://127.0.0.1:{address[1]}/{cdn_path}/"
        volunteers, reader = run_and_fetch(tmp_path, MirrorSettings(**bucket, public_url=url))
    if cdn_path == "lying":
        assert volunteers["get_delta"] >= HOST_COUNT * (ROUND_COUNT - 1) and reader["get_weights"]
        return
    assert volunteers["get_mirror_object"] > volunteers["get_delta"]
    assert reader["get_mirror_object"] == 2
    assert not (reader["get_delta"] or reader["get_weights"])
    if cdn_path:
        lines = [line.split() for line in (tmp_path / "access.log").read_text().splitlines()]
        assert {status for _, _, status in lines} == {"200", "-"}
