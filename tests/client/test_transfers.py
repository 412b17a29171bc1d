"""Downloads, the weights cache and paged reads against real nodes in the simulator."""

import asyncio
from collections import Counter
from contextlib import suppress

import pytest
from msgspec.structs import replace

from roundledger.client.calls import reader as reader_module
from roundledger.client.calls.session import Session
from roundledger.client.download import weights_files
from roundledger.client.download.transfers import Downloader
from roundledger.client.download.weights_cache import WeightsCache
from roundledger.client.duties.context import RunResources
from roundledger.harness.behaviors import Equivocate
from roundledger.ledger.duties import build_assignment
from roundledger.protocol.api.stripes import ByteRange, WholeObjectRange
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.recipe import CodecName, CodecSpec
from roundledger.protocol.replies import EpochSupersededError
from roundledger.training.aggregation import hash_weights
from roundledger.training.dataset import PartialDataset
from roundledger.training.layout import get_delta_bytes
from roundledger.training.registry import build_recipe
from tests.client.scenarios import ROUND_MS, create_cluster
from tests.simulation.disk import MemoryDisk
from tests.support.runs import TEST_TEXT

PARAMETER_COUNT = 65_536
WEIGHTS_BYTES = 4 * PARAMETER_COUNT


class MeteredTransport:
    """Counts the bytes of downloads, and can delay replies or corrupt the bytes of some nodes."""

    def __init__(self, inner):
        self.inner = inner
        self.byte_counts = Counter()
        self.call_counts = Counter()
        self.source_names = set()
        self.corrupting_names = set()
        self.delays_seconds = {}

    async def call(self, node_name, endpoint, request, *, timeout_ms):
        self.call_counts[endpoint.name] += 1
        reply = await self.inner.call(node_name, endpoint, request, timeout_ms=timeout_ms)
        await asyncio.sleep(self.delays_seconds.get(endpoint.name, 0))
        if isinstance(reply, ByteRange):
            self.byte_counts[endpoint.name] += len(reply.data)
            self.source_names.add(node_name)
            if node_name in self.corrupting_names:
                data = bytearray(reply.data)
                data[len(data) // 2] ^= 1
                return ByteRange(memoryview(data), reply.total_bytes)
        return reply


class Scenario:
    """Host 1 equivocates in round 4, which abandons rounds 1 to 3."""

    def __init__(self, delta_codec):
        settings = {"parameter_count": PARAMETER_COUNT}
        recipe = build_recipe("synthetic", settings, TEST_TEXT, delta_codec=delta_codec)
        self.cluster = create_cluster(recipe=recipe, start_host_count=2, window_ms=8 * ROUND_MS)
        self.manifest = self.cluster.run.manifest
        self.transport = MeteredTransport(self.cluster.network.create_transport("client"))
        names, random = self.manifest.list_replica_names(), self.cluster.create_random()
        self.session = Session(self.transport, names, random)
        self.downloader = Downloader(self.session, self.manifest)
        self.cache = WeightsCache(recipe, max_bytes=1)
        self.delta_bytes = get_delta_bytes(self.downloader.manifest.recipe, 0)
        self.run = self.cluster.loop.run_until_complete

    async def start_cluster(self):
        self.cluster.start_nodes()
        self.cluster.start_participant(0)
        self.cluster.start_participant(1, behaviors=[Equivocate(first_round=4)])

    def wait_for_assignment(self, round_number, epoch=0):
        def is_open(state):
            return state.open_round and (state.epoch, state.head_round + 1) >= (epoch, round_number)

        return build_assignment(self.run(self.cluster.wait_for_state(is_open)), 0)

    def load_assignment(self, assignment):
        weights = self.run(self.cache.load_assignment(self.downloader, assignment))
        assert tuple(map(hash_weights, weights.stripes)) == assignment.stripe_weights


@pytest.fixture
def scenario(request):
    scenario = Scenario(CodecSpec(getattr(request, "param", CodecName.INT8)))
    scenario.run(scenario.start_cluster())
    yield scenario
    scenario.cluster.loop.close()


def test_one_cached_version_crosses_a_rollback_through_deltas(scenario):
    scenario.load_assignment(scenario.wait_for_assignment(3))
    assert len(scenario.transport.source_names) == 3
    scenario.wait_for_assignment(4, epoch=1)
    checkpoint = scenario.run(
        scenario.cluster.observer.reader.fetch_checkpoint(scenario.manifest, 2)
    )
    weights = scenario.run(
        scenario.cache.load_weights(scenario.downloader, 2, checkpoint.stripe_weights)
    )
    assert (hash_weights(weights.stripes[0]),) == checkpoint.stripe_weights
    assert scenario.transport.byte_counts == {
        "get_weights": WEIGHTS_BYTES,
        "get_delta": 4 * scenario.delta_bytes,
    }


def test_a_host_loads_a_rederived_lineage_in_two_round_trips(scenario):
    scenario.cache = WeightsCache(scenario.manifest.recipe)
    for round_number in (1, 2, 3, 4):
        scenario.load_assignment(scenario.wait_for_assignment(round_number))
    assignment, transport = scenario.wait_for_assignment(4, epoch=1), scenario.transport
    scenario.session.min_hedge_ms = ROUND_MS
    transport.delays_seconds = {"list_rounds": 0.5, "get_delta": 0.5}
    transport.call_counts.clear()
    start_seconds = scenario.cluster.loop.time()
    scenario.load_assignment(assignment)
    assert transport.call_counts == {"list_rounds": 1, "get_delta": 3}
    assert scenario.cluster.loop.time() - start_seconds == pytest.approx(1, abs=0.1)


def test_a_running_host_fetches_a_snapshot_in_ranges_as_large_as_a_delta(scenario):
    for round_number in (3, 4):
        scenario.load_assignment(scenario.wait_for_assignment(round_number))
    scenario.transport.call_counts.clear()
    scenario.load_assignment(scenario.wait_for_assignment(4, epoch=1))
    assert scenario.transport.call_counts["get_weights"] == 4


@pytest.mark.parametrize(("is_damaged", "delta_count"), [(False, 1), (True, 3)])
def test_a_restart_downloads_only_deltas(scenario, monkeypatch, is_damaged, delta_count):
    monkeypatch.setattr(weights_files, "SAVE_INTERVAL_MS", 10)
    disk, errors = MemoryDisk(0), []

    def restart_volunteer():
        resources = RunResources(scenario.cluster.run, ())
        files, scenario.cache = weights_files.WeightsFiles(disk, resources), resources.weights_cache
        scenario.run(files.restore_stripes())
        scenario.transport.byte_counts.clear()
        return files

    files = restart_volunteer()
    scenario.load_assignment(scenario.wait_for_assignment(3))
    with suppress(TimeoutError):
        scenario.run(asyncio.wait_for(files.run(errors.append), 1))
    (name,) = disk.copy_image()
    if is_damaged:
        disk.open_file(name).truncate(WEIGHTS_BYTES)
    restart_volunteer()
    scenario.load_assignment(scenario.wait_for_assignment(4))
    assert scenario.transport.byte_counts == {"get_delta": delta_count * scenario.delta_bytes}
    assert not errors


def test_distant_version_is_loaded_from_a_snapshot(scenario):
    scenario.load_assignment(scenario.wait_for_assignment(1))
    scenario.load_assignment(scenario.wait_for_assignment(7, epoch=1))
    assert scenario.transport.byte_counts == {"get_weights": 2 * WEIGHTS_BYTES}


# With int8, five deltas are larger than a new snapshot, and the cache would rightly fetch that.
@pytest.mark.parametrize("scenario", [CodecName.TERNARY], indirect=True)
def test_snapshot_download_survives_three_rounds_and_a_rollback(scenario):
    scenario.transport.delays_seconds["get_weights"] = 1.4
    scenario.session.min_hedge_ms = ROUND_MS

    async def load_for_one_round(assignment):
        with suppress(TimeoutError):
            async with asyncio.timeout(2.9 if assignment.round_number < 4 else 1.5):
                return await scenario.cache.load_assignment(scenario.downloader, assignment)

    for round_number, epoch in ((2, 0), (3, 0), (4, 1)):
        assignment = scenario.wait_for_assignment(round_number, epoch)
        assert scenario.run(load_for_one_round(assignment)) is None
    scenario.load_assignment(scenario.wait_for_assignment(5, epoch=1))
    assert scenario.transport.byte_counts == {
        "get_weights": WEIGHTS_BYTES,
        "get_delta": 5 * scenario.delta_bytes,
    }


def test_interrupted_snapshot_does_not_delay_a_version_that_one_delta_reaches(scenario):
    old_assignment = scenario.wait_for_assignment(1)
    scenario.load_assignment(scenario.wait_for_assignment(7, epoch=1))
    scenario.transport.delays_seconds["get_weights"] = 0.1
    old_load = scenario.cache.load_assignment(scenario.downloader, old_assignment)
    with pytest.raises(TimeoutError):
        scenario.run(asyncio.wait_for(old_load, 0.2))
    assignment = scenario.wait_for_assignment(8, epoch=1)
    scenario.transport.byte_counts.clear()
    scenario.load_assignment(assignment)
    assert scenario.transport.byte_counts == {"get_delta": scenario.delta_bytes}


@pytest.mark.parametrize(("transfers_every_delta", "delta_count"), [(False, 1), (True, 5)])
def test_hosts_share_a_cache(scenario, transfers_every_delta, delta_count):
    cache = WeightsCache(scenario.manifest.recipe, transfers_every_delta=transfers_every_delta)

    async def load_concurrently(assignment):
        loads = (cache.load_assignment(scenario.downloader, assignment) for _ in range(5))
        return await asyncio.gather(*loads)

    for round_number in (1, 2):
        loaded = scenario.run(load_concurrently(scenario.wait_for_assignment(round_number)))
        assert all(weights.stripes[0] is loaded[0].stripes[0] for weights in loaded)
    assert scenario.transport.byte_counts == {
        "get_weights": WEIGHTS_BYTES,
        "get_delta": delta_count * scenario.delta_bytes,
    }


def test_corrupt_sources_are_bypassed_and_never_trusted(scenario):
    scenario.transport.corrupting_names = {"aggregator-0", "aggregator-1"}
    scenario.load_assignment(scenario.wait_for_assignment(1))
    dataset = PartialDataset(scenario.manifest.recipe.dataset)
    scenario.run(scenario.downloader.fill_dataset(dataset, [range(100, 20_000)]))
    assert dataset.read_range(range(100, 20_000)) == TEST_TEXT[100:20_000]
    scenario.transport.corrupting_names.add("aggregator-2")
    with pytest.raises(VerificationError, match="get_delta of stripe_index=0, round_number=1"):
        scenario.load_assignment(scenario.wait_for_assignment(2))


def test_paged_read_fails_openly_across_a_rollback(scenario, monkeypatch):
    monkeypatch.setattr(reader_module, "ROUNDS_PER_PAGE", 1)
    reader = reader_module.Reader(scenario.session)
    scenario.wait_for_assignment(3)
    assert [item.round_number for item in scenario.run(reader.list_rounds(1, 2))] == [1, 2]
    scenario.transport.delays_seconds["list_rounds"] = 2
    with pytest.raises(EpochSupersededError):
        scenario.run(reader.list_rounds())


def test_the_first_delta_is_not_hedged_while_the_whole_fleet_fetches_it(scenario):
    [digest] = scenario.wait_for_assignment(2).stripe_deltas
    scenario.session.min_hedge_ms = ROUND_MS / 50
    scenario.transport.delays_seconds["get_delta"] = ROUND_MS / 15 / 1000
    calls = []
    scenario.cluster.network.observe_call = lambda *call: calls.append((call[0], call[2].name))
    scenario.run(scenario.downloader.fetch_delta(0, 1, digest))
    assert [name for source, name in calls if source == "client"] == ["locate_delta", "get_delta"]


def test_initial_weights_take_one_unhedged_request_per_delta_size(scenario):
    assignment = scenario.wait_for_assignment(1)
    scenario.session.min_hedge_ms = ROUND_MS / 50
    scenario.transport.delays_seconds["get_weights"] = ROUND_MS / 15 / 1000
    scenario.load_assignment(assignment)
    assert scenario.transport.call_counts["get_weights"] <= 4


def test_cache_that_ignores_ranges_is_asked_once_per_worker(scenario):
    scenario.run(scenario.start_cluster())
    (digest,) = scenario.wait_for_assignment(2).stripe_weights
    call_node = scenario.transport.call

    async def ignore_range(node_name, endpoint, request, **options):
        if not endpoint.route.immutable:
            return await call_node(node_name, endpoint, request, **options)
        whole_read = replace(request, offset=0, max_bytes=None)
        whole = (await call_node(node_name, endpoint, whole_read, **options)).data
        data = whole[request.offset :][: request.max_bytes]
        return WholeObjectRange(data, len(whole), whole_data=whole)

    scenario.transport.call = ignore_range
    download = scenario.downloader.plan_weights(0, 1, digest)
    assert len(scenario.run(scenario.downloader.complete_download(download))) == WEIGHTS_BYTES
    assert scenario.transport.call_counts["get_weights"] <= 3
