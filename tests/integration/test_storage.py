"""Real node processes with a real S3 server, and behind a real HTTP cache."""

import asyncio
import re
import socket
from collections import Counter
from contextlib import ExitStack, suppress
from random import Random

import pytest
from msgspec.structs import replace

from roundledger.client.calls.connection import DEFAULT_RETRY_TIMEOUT_MS
from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.client.download.shard_mirror import ShardMirror
from roundledger.client.duties.context import RunResources
from roundledger.client.execution.compute import ComputeEngine
from roundledger.harness.cluster import LocalCluster, reserve_port
from roundledger.harness.loadtest.node_faults import NodeFaults
from roundledger.harness.loadtest.runner import run_scenario
from roundledger.harness.scripted import ParticipantSpec, ScriptedParticipant
from roundledger.network.http_transport import HttpTransport
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import (
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.protocol.api.stripes import GET_UPDATES, UpdatesRead
from roundledger.protocol.recipe import ShardSpec
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.server.aggregator.serve.weights import MAX_REPLY_DELAY_MS
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.aggregator.store.archive import summarize_object
from roundledger.server.aggregator.store.archived_rounds import INDEX_OBJECT_NAME
from roundledger.server.aggregator.store.s3_archive import S3Archive
from roundledger.server.config import NodeSettings
from roundledger.storage.dataset_shards import write_shards
from roundledger.storage.local_files import write_file
from roundledger.training.dataset import PartialDataset
from roundledger.training.shards import SHARD_CHUNK_BYTES, ShardLayout
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.loadtest.support import read_small_scenario
from tests.simulation.loop import wait_until
from tests.support.documentation import ROOT
from tests.support.seaweedfs import (
    PUBLIC_BUCKET,
    create_s3_client,
    retry_until_success,
    run_program,
    start_seaweedfs,
)

HOST_COUNT = 8
ROUND_COUNT = 3
# The last shard has one record, so its range is the whole file.
SHARD_DATA = Random(0).randbytes(32 * SHARD_CHUNK_BYTES + 100)

NGINX_CONFIG = """
daemon off;
master_process off;
user {user};
pid nginx.pid;
events {{}}
http {{
    log_format cache '$request_method $uri $upstream_status';
    access_log access.log cache;
    {temporary_paths}
    {site}
}}
"""


@pytest.fixture(scope="module")
def reserve_ports():
    with ExitStack() as stack:
        yield lambda count: [reserve_port(stack) for _ in range(count)]


def run_nginx(directory, site):
    modules = ("client_body", "proxy", "fastcgi", "scgi", "uwsgi")
    config = NGINX_CONFIG.format(
        user=f"{directory.owner()} {directory.group()}",
        temporary_paths="".join(f"{module}_temp_path {module};" for module in modules),
        site=site,
    )
    write_file(directory / "nginx.conf", config.encode())
    return run_program(["nginx", "-p", ".", "-c", "nginx.conf", "-e", "stderr"], directory)


@pytest.fixture(scope="module")
def archive_settings(tmp_path_factory):
    with start_seaweedfs(tmp_path_factory.mktemp("seaweedfs")) as settings:
        yield settings


def create_owner(path, archive=None, retention_rounds=None, **cluster_settings):
    settings = RunSettings(
        # A round's updates fill two archive objects.
        training=TrainingSettings("synthetic", program_settings={"parameter_count": 600_000}),
        rounds=RoundSettings(
            window_seconds=0.2,
            last_round=ROUND_COUNT,
            start_host_count=HOST_COUNT,
            seal_when_complete=True,
        ),
        cluster=ClusterSettings(beacon_length=16384, **cluster_settings),
        nodes=NodeSettings(
            aggregator=AggregatorSettings(
                archive=archive,
                archive_durability_ms=1_000,
                scrub_interval_ms=1_000,
                retention_rounds=retention_rounds,
            )
        ),
    )
    return create_run(path, settings)


async def run_volunteers(owner, transport):
    """Return when the run is complete. Each volunteer downloads its own copy of every object."""
    volunteers = [
        ScriptedParticipant(
            ParticipantSpec(invitation),
            RunResources(owner.run, transport.node_urls),
            ComputeEngine(),
            transport,
            Random(index),
            on_event=lambda _: None,
        )
        for index, invitation in enumerate(owner.create_invitations(HOST_COUNT, is_auditor=True))
    ]
    await asyncio.gather(*(volunteer.run() for volunteer in volunteers))


def test_only_a_missing_key_reads_as_absent(archive_settings, tmp_path):
    async def check_archive():
        archive = S3Archive(archive_settings, tmp_path)
        assert await archive.read_object("key", max_bytes=7) is None
        await archive.write_object("key", b"content")
        assert await archive.read_object("key", max_bytes=7) == b"content"
        for data in b"content", bytes(range(256)) * 4096:
            await archive.write_object("key", data)
            assert (await archive.inspect_object("key")).summary == await summarize_object(data)
        await archive.delete_object("key")
        assert await archive.inspect_object("key") is None
        for changes in {"bucket": "absent"}, {"access_key_id": "unknown"}:
            archive = S3Archive(replace(archive_settings, **changes), tmp_path)
            with pytest.raises(UnavailableError):
                await archive.read_object("key", max_bytes=7)

    asyncio.run(check_archive())


def test_a_deletion_frees_a_versioned_bucket(archive_settings, tmp_path):
    client, bucket = create_s3_client(archive_settings), "versioned"
    client.create_bucket(Bucket=bucket)
    client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})

    async def delete_versions():
        archive = S3Archive(replace(archive_settings, bucket=bucket), tmp_path)
        for key in "key", "key", "key-2":
            await archive.write_object(key, b"content")
        await archive.delete_object("key")
        assert await archive.list_keys("key") == ["key-2"]

    asyncio.run(delete_versions())
    listing = client.list_object_versions(Bucket=bucket)
    assert [item["Key"] for item in listing["Versions"]] == ["key-2"]
    assert not listing.get("DeleteMarkers")


def test_an_archived_run_that_lost_objects_and_a_disk_exports_and_replays(
    archive_settings, tmp_path
):
    owner = create_owner(tmp_path / "run", archive_settings)

    def is_archived():
        suffixes = Counter(path.suffix for path in (tmp_path / "run").rglob("stripe-0/**/*.*"))
        local_copy_count = suffixes[".uploads"] + suffixes[".compacted"]
        return suffixes[".result"] == 3 * ROUND_COUNT and not local_copy_count

    def has_parities():
        return len(list((tmp_path / "run").rglob("*.parity"))) == 3 * ROUND_COUNT

    async def lose_objects():
        archive = S3Archive(archive_settings, tmp_path)
        names = f"{1:010}/000001", f"{2:010}/{INDEX_OBJECT_NAME}"
        keys = [f"{owner.run.run_id.hex()}/stripe-0/{name}" for name in names]
        for key in keys:
            await archive.delete_object(key)
        while None in await asyncio.gather(*map(archive.inspect_object, keys)):  # noqa: ASYNC110
            await asyncio.sleep(0.2)

    async def run_and_export():
        async with LocalCluster(tmp_path / "run") as cluster:
            await run_volunteers(owner, cluster.transport)
            await wait_until(is_archived, interval_ms=200)
            await asyncio.wait_for(lose_objects(), timeout=120)
            await cluster.wipe_node("aggregator-0")
            cluster.start_nodes("aggregator-0")
            await wait_until(is_archived, interval_ms=200)
            await wait_until(has_parities, interval_ms=200)
            cluster.kill_nodes("aggregator-1", "aggregator-2")
            session = Session(cluster.transport, owner.run.manifest.list_replica_names(), Random(0))
            await export_run(session, owner.run, tmp_path / "export")

    asyncio.run(run_and_export())
    assert replay_export(tmp_path / "export").final_rounds == ROUND_COUNT


@pytest.mark.parametrize("has_archive", [False, True])
def test_a_pruned_run_exports_and_replays_by_reexecution(archive_settings, tmp_path, has_archive):
    owner = create_owner(tmp_path / "run", archive_settings if has_archive else None, 1)

    async def run_and_export():
        async with LocalCluster(tmp_path / "run") as cluster, asyncio.timeout(200):
            await run_volunteers(owner, cluster.transport)
            manifest = owner.run.manifest
            session = Session(cluster.transport, manifest.list_replica_names(), Random(0))
            commit = (await Reader(session).fetch_round(1)).summary.commit
            request = UpdatesRead(0, 1, commit.results[0].aggregate, max_bytes=1)
            with suppress(NotFoundError):
                while await session.call(manifest.list_group_names(0), GET_UPDATES, request):  # noqa: ASYNC110
                    await asyncio.sleep(0.2)
            await export_run(session, owner.run, tmp_path / "export")

    asyncio.run(run_and_export())
    assert list((tmp_path / "export").rglob("*.pruned"))
    assert replay_export(tmp_path / "export").final_rounds == ROUND_COUNT


def test_a_group_that_loses_every_disk_recovers_under_load(archive_settings, tmp_path, monkeypatch):
    """The wipe waits until the archive has a round. Referees re-execute those that it lacks."""
    resolve_targets, archive = NodeFaults.resolve_targets, S3Archive(archive_settings, tmp_path)

    async def resolve_after_archival(faults, targets):
        key = f"{faults.cluster.run.run_id.hex()}/stripe-0/{1:010}/{INDEX_OBJECT_NAME}"
        async with asyncio.timeout(120):
            while await archive.read_object(key, max_bytes=1) is None:  # noqa: ASYNC110
                await asyncio.sleep(0.1)
        return await resolve_targets(faults, targets)

    monkeypatch.setattr(NodeFaults, "resolve_targets", resolve_after_archival)
    scenario = replace(read_small_scenario("group-loss"), stall_timeout_seconds=None)
    nodes = replace(scenario.run.nodes, aggregator=AggregatorSettings(archive=archive_settings))
    report = run_scenario(replace(scenario, run=replace(scenario.run, nodes=nodes)), tmp_path)
    assert (report.violation_messages, report.skipped_faults) == ([], [])
    assert report.final_rounds == scenario.run.rounds.last_round
    assert report.convicted_participants == []


def find_free_ports(count):
    """Return the first of `count` consecutive ports below the ephemeral range."""
    while True:
        first_port = Random().randrange(20_000, 30_000)
        with suppress(OSError):
            for port in range(first_port, first_port + count):
                socket.create_server(("127.0.0.1", port)).close()
            return first_port


def adapt_documented_site(directory, node_urls, cache_ports):
    """Return the page's text for each aggregator, with only its paths and addresses replaced."""
    page = (ROOT / "docs/reference/storage.md").read_text()
    cache_path, server = re.search(r"```nginx\n(.*?)\n(.*?)```", page, re.S).groups()
    site = cache_path.replace("/var/cache", str(directory))
    for name, port in cache_ports.items():
        site += (
            server.replace("listen 7443", f"listen 127.0.0.1:{port}")
            .replace("https://a.example.org:7402", node_urls[name])
            .replace("/etc/roundledger/aggregator-0", f"{directory}/run/nodes/{name}")
            .replace("/etc/nginx/ca.pem", f"{directory}/run/ca.pem")
        )
    assert "example.org" not in site
    return site


def run_behind_nginx(tmp_path, reserve_ports, send_requests=None):
    """Return the path and the aggregator's status, or "-", of each download of a whole run."""
    placement = {"machines": ("localhost",), "first_port": find_free_ports(14)}
    owner = create_owner(tmp_path / "run", tls_on_loopback=True, **placement)
    ports = dict(zip(owner.run.manifest.list_group_names(0), reserve_ports(3), strict=True))

    async def run_behind_cache():
        async with LocalCluster(tmp_path / "run", ephemeral_ports=False) as cluster:
            urls = {name: f"https://localhost:{port}" for name, port in ports.items()}
            with run_nginx(tmp_path, adapt_documented_site(tmp_path, cluster.node_urls, ports)):
                async with HttpTransport(cluster.node_urls | urls, cluster.trust) as transport:
                    await asyncio.wait_for(run_volunteers(owner, transport), timeout=120)
                    if send_requests:
                        await send_requests(owner.run.manifest, transport)

    asyncio.run(run_behind_cache())
    lines = map(str.split, (tmp_path / "access.log").read_text().splitlines())
    # An aggregator that is behind the ledger answers 503, and the client asks again.
    reads = [
        (path, status) for method, path, status in lines if method == "GET" and status != "503"
    ]
    return [(path, status) for path, status in reads if "/mirror/" not in path]


def test_the_documented_nginx_site_forwards_each_range_of_updates(tmp_path, reserve_ports):
    async def read_ranges(manifest, transport):
        session = Session(transport, manifest.list_replica_names(), Random(0))
        commit = (await Reader(session).fetch_round(1)).summary.commit
        for offset in 0, 1:
            request = UpdatesRead(0, 1, commit.results[0].aggregate, offset=offset, max_bytes=1)
            await session.call(manifest.list_group_names(0)[:1], GET_UPDATES, request)

    downloads = run_behind_nginx(tmp_path, reserve_ports, read_ranges)
    # A caching location would fetch the whole object once, and hold back its ranges meanwhile.
    assert [status for path, status in downloads if "/updates/" in path] == ["206", "206"]


def test_the_documented_nginx_cache_absorbs_the_downloads(tmp_path, reserve_ports):
    downloads = run_behind_nginx(tmp_path, reserve_ports)
    request_counts = Counter(path for path, _ in downloads)
    forwarded_counts = Counter(path for path, status in downloads if status != "-")
    assert forwarded_counts == dict.fromkeys(request_counts, 1)
    for kind in "/weights/", "/delta/":
        assert max(count for path, count in request_counts.items() if kind in path) >= HOST_COUNT


def test_the_documented_nginx_site_lets_each_reader_see_a_rebuild(tmp_path, reserve_ports):
    """The first reader holds the cache lock until the others have reached the aggregator."""
    node_port, cache_port = reserve_ports(2)
    site = adapt_documented_site(
        tmp_path, {"a": f"http://127.0.0.1:{node_port}"}, {"a": cache_port}
    )
    address, timeout_ms = ("127.0.0.1", cache_port), DEFAULT_RETRY_TIMEOUT_MS - MAX_REPLY_DELAY_MS
    with ExitStack() as stack:
        node = stack.enter_context(socket.create_server(("127.0.0.1", node_port)))
        node.settimeout(timeout_ms / 1000)
        process = stack.enter_context(
            run_nginx(tmp_path, re.sub(r".*ssl_.*\n| ssl(?=;)", "", site))
        )
        retry_until_success(lambda: socket.create_connection(address).close(), process, [OSError])
        readers = [stack.enter_context(socket.create_connection(address)) for _ in range(4)]
        for reader in readers:
            reader.sendall(b"GET /v1/stripes/0/rounds/1/weights/00 HTTP/1.0\r\n\r\n")
        for _ in readers:
            assert stack.enter_context(node.accept()[0]).recv(3) == b"GET"


@pytest.fixture
def shard_layout(tmp_path):
    shards = ShardSpec(chunks_per_shard=16)
    return ShardLayout(write_shards(tmp_path / "shards", [SHARD_DATA], shards), shards)


def check_shard_mirror(url, layout):
    dataset, indexes = PartialDataset(layout.spec), list(range(layout.chunk_count))
    assert asyncio.run(ShardMirror(url, layout).add_chunks(dataset, indexes)) == []
    assert dataset.read_range(range(len(SHARD_DATA))) == SHARD_DATA


def test_a_public_bucket_serves_the_shards(tmp_path, archive_settings, shard_layout):
    client = create_s3_client(archive_settings)
    client.create_bucket(Bucket=PUBLIC_BUCKET)
    for path in (tmp_path / "shards").iterdir():
        client.upload_file(path, PUBLIC_BUCKET, f"shards/{path.name}")
    check_shard_mirror(f"{archive_settings.endpoint_url}/{PUBLIC_BUCKET}/shards", shard_layout)


def test_a_compressing_nginx_serves_the_shards(tmp_path, reserve_ports, shard_layout):
    address = "127.0.0.1", *reserve_ports(1)
    site = f"server {{ listen {address[0]}:{address[1]}; root .; gzip on; gzip_types *; }}"
    with run_nginx(tmp_path, site) as process:
        retry_until_success(lambda: socket.create_connection(address).close(), process, [OSError])
        check_shard_mirror(f"http://{address[0]}:{address[1]}/shards/", shard_layout)
