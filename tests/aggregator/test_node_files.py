"""The text dataset and the initial weights, which lie outside an aggregator's data directory."""

import asyncio

import pytest

from roundledger.protocol.api.stripes import GET_DATASET_CHUNK, GET_WEIGHTS, DatasetRead, ObjectRead
from roundledger.protocol.digests import hash_object
from roundledger.protocol.orders import Order, RemoveData
from roundledger.protocol.takedowns import ChunkRange, Exclusion, RemovedChunks
from roundledger.server.aggregator.node import Aggregator
from roundledger.server.aggregator.store.initial_state import InitialStateFiles
from roundledger.storage.stored_dataset import StoredDataset
from roundledger.training.dataset import hash_chunk
from tests.aggregator import cluster as cluster_module
from tests.aggregator.cluster import Cluster, run_simulated
from tests.support.runs import TEST_TEXT, derive_key

SCRUB_SECONDS = 8


def create_cluster(path, monkeypatch, orders=()):
    """Give aggregator 0 files in `path`. `orders` is read at each of its starts."""
    cluster = Cluster()
    (path / "text").write_bytes(TEST_TEXT)
    (path / "weights").write_bytes(cluster.expected_states[0][0].to_buffers()[0])

    def create_aggregator(context, settings, *arguments):
        if context.node_index:
            return Aggregator(context, settings, *arguments)
        files = InitialStateFiles(context.run.manifest, lambda _: path / "weights", None)
        node = Aggregator(
            context, settings, StoredDataset(cluster.recipe, path / "text", path), files
        )

        def add_orders():
            for order in orders:
                node.state.orders.append(order)
                node.state.removal = order.body.action

        node.ledger.reset_listeners.append(add_orders)
        return node

    monkeypatch.setattr(cluster_module, "Aggregator", create_aggregator)
    return cluster


def flip_bit(path):
    data = path.read_bytes()
    path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))


def delete_file(path):
    path.unlink()


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("damage_file", [flip_bit, delete_file])
@pytest.mark.parametrize("name", ["text", "weights"])
@run_simulated
async def test_a_damaged_file_is_repaired(tmp_path, monkeypatch, name, damage_file, is_restarted):
    cluster = await create_cluster(tmp_path, monkeypatch).start()
    expected = (tmp_path / name).read_bytes()
    damage_file(tmp_path / name)
    if is_restarted:
        cluster.restart_nodes()
    await asyncio.sleep(SCRUB_SECONDS)
    assert (tmp_path / name).read_bytes() == expected
    assert cluster.nodes[0].is_ready() and not cluster.list_problems(0)
    await cluster.call(0, GET_DATASET_CHUNK, DatasetRead(cluster.recipe.dataset.root, 0))
    digest = cluster.expected_states[0][0].weights_digest
    assert (
        hash_object((await cluster.call(0, GET_WEIGHTS, ObjectRead(0, 0, digest))).data) == digest
    )


@pytest.mark.parametrize(
    ("name", "code"), [("text", "dataset_damaged"), ("weights", "initial_state_damaged")]
)
@run_simulated
async def test_a_file_that_no_peer_sends_is_reported(tmp_path, monkeypatch, name, code):
    cluster = create_cluster(tmp_path, monkeypatch)
    flip_bit(tmp_path / name)
    cluster.start_node(0)
    await asyncio.sleep(SCRUB_SECONDS)
    assert cluster.list_problems(0) == [code]


@pytest.mark.parametrize("damage_file", [flip_bit, delete_file])
@run_simulated
async def test_the_list_of_removed_chunks_is_written_again(tmp_path, monkeypatch, damage_file):
    orders = []
    cluster = create_cluster(tmp_path, monkeypatch, orders)
    chunk = TEST_TEXT[: cluster.recipe.dataset.chunk_bytes]
    removal = RemoveData(RemovedChunks((ChunkRange(0, 1),), (hash_chunk(chunk),)), ())
    orders.append(derive_key("owner").sign(cluster.state.run_id, Order(1, removal)))
    # An earlier erasure was killed while it wrote this.
    (tmp_path / ".text.123.tmp").write_bytes(TEST_TEXT)
    await cluster.start()
    await asyncio.sleep(1)
    assert not any(chunk in path.read_bytes() for path in tmp_path.iterdir())
    expected = (path := tmp_path / "removed-chunks.bin").read_bytes()
    damage_file(path)
    cluster.restart_nodes()
    await asyncio.sleep(SCRUB_SECONDS)
    assert path.read_bytes() == expected and not cluster.list_problems(0)
    await cluster.call(0, GET_DATASET_CHUNK, DatasetRead(cluster.recipe.dataset.root, 1))


@run_simulated
async def test_erased_chunks_that_the_ledger_lacks_are_reported(tmp_path, monkeypatch):
    cluster = create_cluster(tmp_path, monkeypatch)
    chunk_bytes = cluster.recipe.dataset.chunk_bytes
    removed = RemovedChunks((ChunkRange(0, 1),), (hash_chunk(TEST_TEXT[:chunk_bytes]),))
    StoredDataset(cluster.recipe, tmp_path / "text", tmp_path).erase_chunks(removed)
    await cluster.start()
    await asyncio.sleep(1)
    [problem] = cluster.problems[0].list_problems()
    assert problem.code == "removal_lost" and f"--bytes 0-{chunk_bytes - 1}" in problem.message
    # No round may open that reads the chunk, because an exclusion applies only to later ones.
    assert cluster.replica.reports[0].stripes[0].is_rebuilding
    cluster.nodes[0].state.exclusions = (Exclusion(1, removed.ranges, 2),)
    await asyncio.sleep(1)
    assert not cluster.replica.reports[0].stripes[0].is_rebuilding
    (tmp_path / "text").write_bytes(TEST_TEXT)
    await asyncio.sleep(SCRUB_SECONDS)
    assert not cluster.list_problems(0)
    await cluster.call(0, GET_DATASET_CHUNK, DatasetRead(cluster.recipe.dataset.root, 0))


@run_simulated
async def test_a_second_removal_that_the_ledger_lacks_is_reported(tmp_path, monkeypatch):
    orders = []
    cluster = create_cluster(tmp_path, monkeypatch, orders)
    size = cluster.recipe.dataset.chunk_bytes
    digests = tuple(hash_chunk(TEST_TEXT[start : start + size]) for start in (0, size))
    first, second = (RemovedChunks((ChunkRange(0, count),), digests[:count]) for count in (1, 2))
    orders.append(derive_key("owner").sign(cluster.state.run_id, Order(1, RemoveData(first, ()))))
    StoredDataset(cluster.recipe, tmp_path / "text", tmp_path).erase_chunks(second)
    await cluster.start()
    await asyncio.sleep(SCRUB_SECONDS)
    assert cluster.list_problems(0) == ["removal_lost"]
