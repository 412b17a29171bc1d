import asyncio
from random import Random

import pytest
from aiohttp import test_utils, web

from roundledger.client.download.shard_mirror import ShardMirror
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.recipe import ShardSpec
from roundledger.storage.dataset_shards import ShardedDataset, write_shards
from roundledger.training.dataset import PartialDataset, WholeDataset
from roundledger.training.shards import SHARD_CHUNK_BYTES

SHARDS = ShardSpec(chunks_per_shard=4)


def create_datasets(directory, chunk_count):
    data = Random(0).randbytes(int(chunk_count * SHARD_CHUNK_BYTES))
    parts = (data[offset : offset + 5000] for offset in range(0, len(data), 5000))
    spec = write_shards(directory, parts, SHARDS)
    return ShardedDataset(directory, spec, SHARDS), WholeDataset(data, SHARD_CHUNK_BYTES)


@pytest.mark.parametrize("chunk_count", [0.1, 4, 4.5, 11, 18.5])
def test_shards_hold_the_chunks_and_proofs_of_one_tree(tmp_path, chunk_count):
    sharded, whole = create_datasets(tmp_path, chunk_count)
    assert sharded.spec == whole.spec
    assert len(list(tmp_path.iterdir())) == sharded.layout.shard_count
    for index in range(sharded.layout.chunk_count):
        assert sharded.get_chunk(index) == whole.get_chunk(index)


@pytest.mark.parametrize("offset", [0, SHARD_CHUNK_BYTES - 1, SHARD_CHUNK_BYTES, -1])
def test_a_damaged_byte_of_data_proof_or_padding_is_reported(tmp_path, offset):
    sharded, _ = create_datasets(tmp_path, 4.5)
    path = tmp_path / sharded.layout.get_file_name(1)
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)
    sharded.verify_shard(0)
    with pytest.raises(VerificationError, match=f"{path.name} is damaged"):
        sharded.verify_shard(1)


@pytest.mark.parametrize(
    "replacement", [None, b"short", bytes(2 * SHARD_CHUNK_BYTES)], ids=range(3)
)
def test_a_static_server_supplies_only_intact_chunks(tmp_path, replacement):
    sharded, whole = create_datasets(tmp_path, 4.5)
    dataset, path = PartialDataset(sharded.spec), tmp_path / sharded.layout.get_file_name(1)
    path.unlink()
    if replacement:
        path.write_bytes(replacement)

    async def read_chunks():
        application = web.Application()
        application.router.add_static("/shards", tmp_path)
        async with test_utils.TestServer(application) as server:
            mirror = ShardMirror(str(server.make_url("/shards/")), sharded.layout)
            return [await mirror.add_chunks(dataset, indexes) for indexes in ([0, 3], [4], [1])]

    # After the failure, the mirror is left alone for a while.
    assert asyncio.run(read_chunks()) == [[], [4], [1]]
    assert dataset.get_chunk(3) == whole.get_chunk(3)
