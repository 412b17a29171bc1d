"""Aggregators restore lost and damaged shards from each other."""

import asyncio
import shutil
from contextlib import nullcontext
from random import Random
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from roundledger.client.download import shard_mirror
from roundledger.protocol.api.stripes import GET_DATASET_CHUNK, DatasetRead
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.orders import Order, RemoveData
from roundledger.protocol.recipe import ShardSpec
from roundledger.protocol.replies import NotFoundError
from roundledger.protocol.rpc import Service
from roundledger.protocol.takedowns import NO_REMOVED_CHUNKS, ChunkRange, RemovedChunks
from roundledger.server.aggregator.serve.dataset import DatasetService
from roundledger.server.node import NodeContext
from roundledger.storage.dataset_shards import write_shards
from roundledger.storage.stored_dataset import StoredDataset
from roundledger.training.registry import build_recipe
from roundledger.training.shards import SHARD_CHUNK_BYTES, ShardLayout
from tests.aggregator.cluster import SETTINGS, run_simulated
from tests.simulation.loop import wait_until
from tests.simulation.network import SimulatedNetwork
from tests.support.runs import build_test_run, derive_key

SCRUB_SECONDS = SETTINGS.scrub_interval_ms / 1000


class DatasetCluster:
    """The dataset services of three aggregators, each with its own copy of three shards."""

    def __init__(self, path, url=None):
        shards, self.path = ShardSpec(4, url), path
        spec = write_shards(path / "source", [Random(0).randbytes(10 * SHARD_CHUNK_BYTES)], shards)
        recipe = replace(build_recipe("synthetic", {"parameter_count": 64}, spec), shards=shards)
        self.layout, self.expected = ShardLayout(spec, shards), self.read_files("source")
        self.run = build_test_run(PolicyV2(), recipe=recipe).run
        self.network = SimulatedNetwork(asyncio.get_running_loop())
        self.state = SimpleNamespace(
            removed_chunks=NO_REMOVED_CHUNKS, orders=[], training_amendments=()
        )
        self.services, self.contexts = [], []
        for index in range(3):
            shutil.copytree(path / "source", path / str(index))

    async def start(self):
        async def wait_for_change():
            await asyncio.Event().wait()

        ledger = SimpleNamespace(state=self.state, wait_for_change=wait_for_change, is_current=True)
        node_urls = {f"aggregator-{index}": "" for index in range(3)}
        for index in range(3):
            name, service = f"aggregator-{index}", Service(lambda: None)
            transport = self.network.create_transport(name)
            context = NodeContext(self.run, index, node_urls, transport, None, Random(index))
            stored = StoredDataset(
                self.run.manifest.recipe, self.path / name, self.path / str(index)
            )
            dataset = DatasetService(context, SETTINGS, ledger, stored)
            service.bind(GET_DATASET_CHUNK, dataset.get_chunk)
            process = asyncio.get_running_loop().create_process(name)
            self.network.attach(name, service, process)
            process.start(dataset.run())
            self.services.append(dataset)
            self.contexts.append(context)
        await asyncio.sleep(0.5)

    def read_files(self, name):
        return {path.name: path.read_bytes() for path in (self.path / str(name)).glob("*")}

    def write_record(self, node_index, chunk_index, record):
        name, byte_range = self.layout.locate_record(chunk_index)
        with (self.path / str(node_index) / name).open("r+b") as file:
            file.seek(byte_range.start)
            file.write(record)

    def is_intact(self):
        return all(self.read_files(index) == self.expected for index in range(3))

    def list_problems(self):
        return [item for context in self.contexts for item in context.problems.list_problems()]


@run_simulated
async def test_no_aggregator_needs_a_complete_copy(tmp_path):
    cluster = DatasetCluster(tmp_path)
    shutil.rmtree(tmp_path / "0")
    cluster.write_record(1, 1, b"damage")
    cluster.write_record(2, 2, b"damage")
    (tmp_path / "2" / cluster.layout.get_file_name(2)).write_bytes(b"truncated")
    await cluster.start()
    await wait_until(cluster.is_intact, interval_ms=500)
    assert cluster.list_problems() == []


@pytest.mark.parametrize("is_read", [False, True])
@run_simulated
async def test_a_read_finds_damage_before_the_scrubber(tmp_path, is_read):
    cluster = DatasetCluster(tmp_path)
    await cluster.start()
    cluster.write_record(0, 9, b"damage")
    if is_read:
        with pytest.raises(NotFoundError):
            await cluster.services[0].get_chunk(DatasetRead(cluster.layout.spec.root, 9))
    await asyncio.sleep(SCRUB_SECONDS / 2)
    assert cluster.is_intact() == is_read
    await asyncio.sleep(SCRUB_SECONDS)
    assert cluster.is_intact()


@run_simulated
async def test_a_chunk_that_nobody_has_is_reported_until_one_copy_is_restored(tmp_path):
    cluster = DatasetCluster(tmp_path)
    for index in range(3):
        cluster.write_record(index, 4, b"damage")
    cluster.write_record(0, 5, b"damage")
    await cluster.start()
    await wait_until(lambda: len(cluster.list_problems()) == 3)
    assert all("1 of its chunks, from chunk_index=4" in p.message for p in cluster.list_problems())
    assert cluster.read_files(0) == cluster.read_files(1)
    shutil.copytree(tmp_path / "source", tmp_path / "1", dirs_exist_ok=True)
    await wait_until(lambda: cluster.is_intact() and not cluster.list_problems(), interval_ms=500)


@run_simulated
async def test_a_removed_chunk_is_not_restored(tmp_path):
    cluster = DatasetCluster(tmp_path)
    removed = cluster.state.removed_chunks = RemovedChunks((ChunkRange(0, 1),), (bytes(32),))
    order = Order(1, RemoveData(removed, ()))
    cluster.state.orders.append(derive_key("owner").sign(cluster.run.run_id, order))
    shutil.rmtree(tmp_path / "0")
    await cluster.start()
    await asyncio.sleep(2 * SCRUB_SECONDS)
    cluster.write_record("source", 0, bytes(cluster.layout.record_bytes))
    cluster.expected = cluster.read_files("source")
    assert cluster.is_intact()
    # A view of the ledger that is older than the files.
    cluster.state.removed_chunks = NO_REMOVED_CHUNKS
    await asyncio.sleep(2 * SCRUB_SECONDS)
    assert cluster.is_intact()
    assert cluster.list_problems() == []


@run_simulated
async def test_the_removals_of_an_earlier_run_hide_no_chunk(tmp_path):
    cluster = DatasetCluster(tmp_path)
    earlier = StoredDataset(cluster.run.manifest.recipe, tmp_path / "text", tmp_path / "deleted")
    earlier.erase_chunks(RemovedChunks((ChunkRange(2, 3), ChunkRange(9, 10))))
    await cluster.start()
    await asyncio.sleep(2 * SCRUB_SECONDS)
    for service in cluster.services:
        await service.get_chunk(DatasetRead(cluster.layout.spec.root, 2))
    assert cluster.list_problems() == [] and earlier.read_removed() == NO_REMOVED_CHUNKS


@run_simulated
async def test_a_failed_erasure_is_retried_after_the_amended_round_length(tmp_path):
    cluster = DatasetCluster(tmp_path)
    cluster.state.policy = replace(cluster.run.manifest.policy, round_ms=1_000)
    removed = cluster.state.removed_chunks = RemovedChunks((ChunkRange(0, 1),))
    await cluster.start()
    assert cluster.list_problems()  # No signed order names the chunk yet.
    order = Order(1, RemoveData(removed, ()))
    cluster.state.orders.append(derive_key("owner").sign(cluster.run.run_id, order))
    await asyncio.sleep(1)
    assert cluster.list_problems() == []


def replace_mirror(monkeypatch, status):
    response = Mock(status=status)
    exchange = Mock(timeout=nullcontext(), send_request=AsyncMock(return_value=response))
    monkeypatch.setattr(shard_mirror, "create_session", lambda *_: nullcontext())
    monkeypatch.setattr(shard_mirror, "Exchange", lambda *_: exchange)


@run_simulated
async def test_files_that_were_left_to_a_mirror_stay_deleted(tmp_path, monkeypatch):
    replace_mirror(monkeypatch, 503)
    cluster = DatasetCluster(tmp_path, "http://127.0.0.1/shards")
    shutil.rmtree(tmp_path / "0")
    await cluster.start()
    with pytest.raises(NotFoundError):
        await cluster.services[0].get_chunk(DatasetRead(cluster.layout.spec.root, 0))
    await asyncio.sleep(2 * SCRUB_SECONDS)
    assert (cluster.read_files(0), cluster.list_problems()) == ({}, [])


@pytest.mark.parametrize("status", [302, 404, 503])
@run_simulated
async def test_a_mirror_that_cannot_replace_deleted_files_is_reported(
    tmp_path, monkeypatch, status
):
    replace_mirror(monkeypatch, status)
    cluster = DatasetCluster(tmp_path, "http://127.0.0.1/shards")
    shutil.rmtree(tmp_path / "0")
    await cluster.start()
    with pytest.raises(NotFoundError):
        await cluster.services[0].get_chunk(DatasetRead(cluster.layout.spec.root, 0))
    await asyncio.sleep(2 * SCRUB_SECONDS)
    is_reported = [f"HTTP status {status}" in item.message for item in cluster.list_problems()]
    assert is_reported == ([] if status == 503 else [True])
    shutil.copytree(tmp_path / "source", tmp_path / "0")
    await cluster.services[0].get_chunk(DatasetRead(cluster.layout.spec.root, 0))
    await wait_until(lambda: not cluster.list_problems(), interval_ms=500)
