"""Clients take deltas and weights from the mirror, and from the aggregators if it fails them."""

import asyncio
from collections import Counter
from contextlib import suppress
from functools import partial
from itertools import product
from random import Random

import pytest
from msgspec.structs import replace

from roundledger.client.calls.session import Session
from roundledger.client.download import mirror as mirror_client
from roundledger.client.download import transfers
from roundledger.client.download.transfers import Downloader
from roundledger.client.download.weights_cache import WeightsCache
from roundledger.concurrency import get_monotonic_ms, run_concurrently
from roundledger.protocol.api.mirror import (
    LOCATE_DELTA,
    LOCATE_WEIGHTS,
    DeltaLookup,
    MirrorLocation,
)
from roundledger.protocol.digests import hash_object
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.mirror import GET_MIRROR_OBJECT
from roundledger.protocol.replies import NotFoundError
from roundledger.protocol.rpc import Service, progress_listener
from roundledger.server.aggregator.mirror import publisher, weights
from roundledger.server.aggregator.settings import AggregatorSettings, ArchiveSettings
from roundledger.training.aggregation import hash_weights
from tests.aggregator.cluster import Cluster, run_simulated
from tests.ledger.script import POLICY
from tests.simulation.mirror import CDN_FAULTS, MIRROR_SETTINGS, SimulatedMirror

PARAMETER_COUNT, STRIPE_COUNT, PART_PARAMETERS = 4 * 32_768, 4, 8192
CHUNK_BYTES = 512


@pytest.fixture(autouse=True)
def divide_weights(monkeypatch):
    monkeypatch.setattr(weights, "PART_PARAMETERS", PART_PARAMETERS)
    monkeypatch.setattr(weights, "MAX_UNDIVIDED_PARAMETERS", 0)


class Client:
    """Its replies share one link. `mirror_share` limits the mirror to a part of that."""

    def __init__(self, cluster, bytes_per_second=1e9, mirror_share=1, name="client"):
        self._cluster = cluster
        self._transport = cluster.network.create_transport(name)
        self._chunk_seconds = CHUNK_BYTES / bytes_per_second
        self._mirror_share = mirror_share
        self._link, self._mirror_link = asyncio.Lock(), asyncio.Lock()
        # Both by endpoint name.
        self.request_counts, self.byte_counts = Counter(), Counter()
        session = Session(self, ["replica-0"], Random(0))
        self.downloader = Downloader(session, cluster.state.manifest)
        self.cache = WeightsCache(cluster.recipe)

    @property
    def direct_bytes(self):
        return self.byte_counts["get_delta"] + self.byte_counts["get_weights"]

    async def call(self, node_name, endpoint, request, *, timeout_ms):
        self.request_counts[endpoint.name] += 1
        reply = await self._transport.call(node_name, endpoint, request, timeout_ms=timeout_ms)
        for _ in range(0, len(getattr(reply, "data", b"")), CHUNK_BYTES):
            if node_name == self._cluster.mirror.url and self._mirror_share < 1:
                async with self._mirror_link:
                    await asyncio.sleep(self._chunk_seconds / self._mirror_share)
            async with self._link:
                await asyncio.sleep(self._chunk_seconds)
            self.byte_counts[endpoint.name] += CHUNK_BYTES
            progress_listener.get()(0)
        return reply

    async def load_commit(self, commit=None):
        """Return how many milliseconds it took."""
        start_ms = get_monotonic_ms()
        commit = commit or get_commit(self._cluster, self._cluster.state.head_round)
        loaded = await self.cache.load_commit(self.downloader, commit)
        assert list(map(hash_weights, loaded.stripes)) == [item.weights for item in commit.results]
        return get_monotonic_ms() - start_ms


def get_commit(cluster, round_number):
    return cluster.replica.round_replies[round_number][0].commit


async def start_cluster(round_count=0, host_count=2):
    groups, policy = ((0, 1, 2),) * STRIPE_COUNT, replace(POLICY, round_ms=10_000)
    cluster = Cluster(host_count, PARAMETER_COUNT, groups, policy=policy, mirror=MIRROR_SETTINGS)
    cluster.mirror = SimulatedMirror(cluster.network, cluster.state.run_id)
    await cluster.start()
    await run_rounds(cluster, round_count)
    return cluster


async def run_rounds(cluster, round_count, pause_seconds=6):
    for _ in range(round_count):
        await cluster.run_rounds(1, is_finalized=True)
        await asyncio.sleep(pause_seconds)


def list_mirrored_rounds(cluster, kind):
    names = [key.split("-") for key in cluster.mirror.objects]
    return sorted({int(name[2]) for name in names if name[3] == kind})


@run_simulated
async def test_a_client_joins_and_follows_without_a_byte_from_the_aggregators():
    cluster = await start_cluster(5)
    client = Client(cluster)
    await client.load_commit()
    weights_bytes = client.byte_counts["get_mirror_object"]
    assert cluster.mirror.served_counts == {"part": 16, "delta": STRIPE_COUNT}
    assert weights_bytes < 4 * PARAMETER_COUNT
    for _ in range(3):
        await cluster.run_rounds(1)
        await client.load_commit()
    assert cluster.mirror.served_counts["delta"] == 4 * STRIPE_COUNT
    assert not client.direct_bytes
    assert None not in cluster.mirror.cached_objects.values()
    assert sum("-0000000004-part-" in key for key in cluster.mirror.written_keys) == 16
    assert not any(map(cluster.list_problems, cluster.indexes))


@pytest.mark.parametrize("fault", CDN_FAULTS)
@run_simulated
async def test_a_faulty_mirror_costs_little_and_is_used_again(fault):
    cluster = await start_cluster(5)
    client = Client(cluster)
    with cluster.mirror.disturb_cdn(fault):
        assert await client.load_commit() < 1_500
        await cluster.run_rounds(1)
        assert await client.load_commit() < 200
    await asyncio.sleep(mirror_client.MIN_BYPASS_MS / 1000)
    await cluster.run_rounds(1)
    client.byte_counts.clear()
    await client.load_commit()
    assert not client.direct_bytes


@run_simulated
async def test_a_slow_link_keeps_using_the_mirror():
    cluster = await start_cluster(4)
    client = Client(cluster, bytes_per_second=8_000)
    await client.load_commit()
    assert client.direct_bytes < client.byte_counts["get_mirror_object"] / 5
    client.byte_counts.clear()
    await run_rounds(cluster, 1)
    await client.load_commit()
    assert not client.direct_bytes


@run_simulated
async def test_a_trickling_mirror_is_bypassed():
    cluster = await start_cluster(4)
    assert await Client(cluster, 1e6, mirror_share=0.001).load_commit() < 2_500


@run_simulated
async def test_a_load_that_every_round_cancels_keeps_its_progress():
    cluster = await start_cluster(4)
    reference, client = Client(cluster, 8_000), Client(cluster, 8_000)
    duration_ms, start_ms = await reference.load_commit(), get_monotonic_ms()
    with client.downloader:
        while True:
            assert get_monotonic_ms() - start_ms < 1.5 * duration_ms
            with suppress(TimeoutError):
                await asyncio.wait_for(client.load_commit(), 3)
                break


@run_simulated
async def test_weights_of_an_abandoned_commit_come_from_the_mirror():
    cluster = await start_cluster(4, host_count=3)
    await cluster.run_rounds(1)
    follower, abandoned = Client(cluster), get_commit(cluster, 5)
    await follower.load_commit()
    cluster.replica.convict_participant(0)
    await cluster.run_rounds(1)
    assert get_commit(cluster, 5) != abandoned
    await follower.load_commit()
    auditor = Client(cluster)
    await auditor.load_commit(abandoned)
    assert not (follower.direct_bytes or auditor.direct_bytes)


@pytest.mark.parametrize("is_rolled_back", [False, True])
@run_simulated
async def test_a_delta_is_prefetched_before_its_commit(is_rolled_back):
    cluster = await start_cluster(1, host_count=3)
    client = Client(cluster)
    with client.downloader:
        await client.load_commit()
        await cluster.fill_round()
        client.downloader.prefetch_deltas(2, 0)
        await asyncio.sleep(1)
        cluster.replica.seal_round()
        await asyncio.sleep(1)
        assert cluster.mirror.served_counts["delta"] == 2 * STRIPE_COUNT
        if is_rolled_back:
            cluster.replica.convict_participant(0)
            await cluster.fill_round()
        await cluster.close_round()
        client.request_counts.clear()
        await client.load_commit()
    assert client.request_counts["get_mirror_object"] == is_rolled_back * STRIPE_COUNT
    assert client.request_counts.total() == 2 * is_rolled_back * STRIPE_COUNT


@run_simulated
async def test_an_unclaimed_prefetch_from_a_silent_mirror_delays_no_load(monkeypatch):
    for module in mirror_client, transfers:
        monkeypatch.setattr(module, "MAX_PARALLEL_OBJECTS", STRIPE_COUNT)
    monkeypatch.setattr(mirror_client, "READ_TIMEOUT_MS", 10**7)
    cluster = await start_cluster(1, host_count=3)
    client = Client(cluster)
    with client.downloader:
        await client.load_commit()
        await cluster.fill_round()
        with cluster.mirror.disturb_cdn("silence"):
            client.downloader.prefetch_deltas(2, 0)
            cluster.replica.seal_round()
            await asyncio.sleep(1)
        cluster.replica.convict_participant(0)
        await cluster.run_rounds(1)
        assert await client.load_commit() < 1_000
        await asyncio.sleep(cluster.state.policy.round_ms / 1000)
        assert not client.downloader._tasks._tasks


@pytest.mark.parametrize("changes", [{"byte_count": 2**36}, {"name": "shutdown"}])
@run_simulated
async def test_a_client_ignores_an_implausible_location(changes):
    def edit_location(source, target, endpoint, message_type, data):
        if message_type is not MirrorLocation:
            return data
        reply = decode(data, message_type)
        return encode(replace(reply, objects=tuple(replace(i, **changes) for i in reply.objects)))

    cluster = await start_cluster(5)
    cluster.network.message_editors.append(edit_location)
    await (client := Client(cluster)).load_commit()
    assert not client.request_counts["get_mirror_object"]


@run_simulated
async def test_old_objects_are_deleted_and_no_client_is_sent_to_one():
    cluster = await start_cluster()
    foreign_key = f"{cluster.state.run_id.hex()}/stripe-0-notes.txt"
    cluster.mirror.objects[foreign_key] = b"notes"
    await run_rounds(cluster, 17, pause_seconds=2)
    assert cluster.mirror.objects.pop(foreign_key)
    assert list_mirrored_rounds(cluster, "index") == [8, 12, 16]
    assert list_mirrored_rounds(cluster, "part") == [8, 12, 16]
    assert 1 < list_mirrored_rounds(cluster, "delta")[0] <= 8
    for number in range(1, 18):
        await Client(cluster).load_commit(get_commit(cluster, number))
    assert None not in cluster.mirror.cached_objects.values()


@run_simulated
async def test_another_member_publishes_the_weights_and_a_restart_repeats_nothing():
    cluster = await start_cluster(3)
    cluster.crash_node(0)
    await run_rounds(cluster, 1)
    await asyncio.sleep(publisher.MIN_TAKEOVER_MS / 1000 + 5)
    cluster.start_node(0)
    await asyncio.sleep(10)
    cluster.mirror.written_keys, earlier_keys = [], cluster.mirror.written_keys
    cluster.restart_nodes()
    await asyncio.sleep(100)
    assert not cluster.mirror.written_keys
    cluster.mirror.written_keys = earlier_keys
    client = Client(cluster)
    await client.load_commit()
    assert not client.direct_bytes


@run_simulated
async def test_a_failing_bucket_delays_no_round_and_shows_in_status():
    cluster = await start_cluster(3)
    client = Client(cluster)
    await client.load_commit()
    with cluster.mirror.fail_requests(Random(0)):
        await cluster.run_rounds(1, is_finalized=True)
        assert await client.load_commit() < 2_500
        await asyncio.sleep(5)
        assert "mirror_behind" in cluster.list_problems(0)
        await cluster.run_rounds(1)
        assert await client.load_commit() < 200
    await run_rounds(cluster, 1, pause_seconds=30)
    await run_rounds(cluster, 1)
    assert list_mirrored_rounds(cluster, "index") == [0, 4]
    assert not any(map(cluster.list_problems, cluster.indexes))


@run_simulated
async def test_status_shows_that_the_hosts_cannot_read_the_mirror():
    cluster = await start_cluster(1, host_count=8)

    async def run_round():
        await cluster.run_rounds(1, is_finalized=True)
        commit = get_commit(cluster, cluster.state.head_round)
        fields = 0, commit.round_number, commit.results[0].delta
        await run_concurrently(Client(cluster).downloader.fetch_delta(*fields) for _ in range(8))
        await asyncio.sleep(2)
        return [code for index in cluster.indexes for code in cluster.list_problems(index)]

    with cluster.mirror.disturb_cdn("refusal"):
        await run_round()
    assert await run_round() == ["mirror_bypassed"]
    assert not await run_round()


@run_simulated
async def test_a_node_and_a_client_of_a_run_without_a_mirror_stop_asking():
    cluster = await start_cluster(2)
    referee = Client(cluster, name="referee-0")
    await referee.load_commit(get_commit(cluster, 1))
    referee.request_counts.clear()
    await referee.load_commit()
    assert referee.request_counts == {"get_delta": STRIPE_COUNT}
    reply = await cluster.call(0, LOCATE_DELTA, DeltaLookup(0, 2, hash_object(b"")))
    assert reply.url == cluster.mirror.url and not reply.objects


@pytest.mark.parametrize("faulty_count", [1, 3])
@pytest.mark.parametrize("has_signature", [False, True])
@run_simulated
async def test_a_client_sends_nothing_to_a_url_that_the_owner_has_not_signed(
    faulty_count, has_signature
):
    cluster, other_url = await start_cluster(5), "https://other.invalid"
    requests = []

    async def record_request(request):
        requests.append(request)
        raise NotFoundError("HTTP status 404")

    service = Service(lambda: cluster.state.position)
    service.bind(GET_MIRROR_OBJECT, record_request)
    cluster.network.attach(other_url, service)

    async def name_other_url(handler, request):
        location = await handler(request)
        signature = location.url_signature if has_signature else None
        return replace(location, url=other_url, url_signature=signature)

    for index, endpoint in product(range(faulty_count), (LOCATE_DELTA, LOCATE_WEIGHTS)):
        service = cluster.nodes[index].service
        service.bind(endpoint, partial(name_other_url, service.bindings[endpoint.name].handler))
    for affinity in cluster.indexes:
        client = Client(cluster)
        client.downloader.session.set_affinity(affinity)
        await client.load_commit()
        assert not requests
        assert bool(client.direct_bytes) == (faulty_count == 3)


@run_simulated
async def test_an_aggregator_refuses_a_url_that_the_owner_has_not_signed():
    cluster = await start_cluster()
    signed = cluster.settings.mirror
    for mirror in MIRROR_SETTINGS, replace(signed, public_url="https://other.invalid"):
        cluster.settings = replace(cluster.settings, mirror=mirror)
        with pytest.raises(ConfigurationError, match="amend mirror-url"):
            cluster.start_node(0)


@run_simulated
async def test_parts_that_split_a_range_are_not_used(monkeypatch):
    monkeypatch.setattr(transfers, "MIN_SNAPSHOT_RANGE_BYTES", 5_000)
    cluster = await start_cluster(4)
    await Client(cluster).load_commit()
    assert not cluster.mirror.served_counts


def test_the_mirror_is_neither_an_archive_nor_on_plain_http():
    archive = ArchiveSettings("https://S3.invalid/", "mirror")
    with pytest.raises(ValueError, match="bucket of its own"):
        AggregatorSettings(archive=archive, mirror=MIRROR_SETTINGS)
    with pytest.raises(ValueError, match="must use https"):
        AggregatorSettings(mirror=replace(MIRROR_SETTINGS, public_url="http://cdn.invalid"))
