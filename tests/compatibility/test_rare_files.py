"""This code opens the released files that only plug-in and Llama runs write."""

import asyncio
import shutil

import msgspec
import pytest
from msgspec.structs import replace

from roundledger.client.duties.signing_history import SigningHistory
from roundledger.protocol.recipe import DatasetSpec
from roundledger.server.problems import ProblemRegistry
from roundledger.server.referee.suspect_cases import SuspectCases
from roundledger.storage.dataset_shards import ShardedDataset
from roundledger.storage.disk import FileDisk
from tests.compatibility.generate_lineage import (
    EXCLUSIONS_DIGEST,
    LINEAGES_DIRECTORY,
    SHARD_DATA,
    SHARDS,
)


@pytest.fixture(params=sorted(LINEAGES_DIRECTORY.iterdir()), ids=lambda path: path.name)
def directory(request, tmp_path):
    shutil.unpack_archive(request.param, tmp_path)
    return tmp_path / "files"


def test_shards_hold_their_data(directory):
    spec = msgspec.msgpack.decode((directory / "shards.spec").read_bytes(), type=DatasetSpec)
    dataset = ShardedDataset(directory / "shards", spec, SHARDS)
    assert dataset.read_range(range(len(SHARD_DATA))) == SHARD_DATA


def test_referee_and_volunteer_remember_a_header(directory):
    async def check_files():
        cases = SuspectCases(FileDisk(directory), ProblemRegistry(), lambda: None)
        await cases.load_cases()
        (case,) = cases
        history, header = SigningHistory(directory / "0.headers"), case.header.body
        other = replace(header, update_digest=bytes(32))
        assert not await history.register_header(other, EXCLUSIONS_DIGEST)
        assert await history.register_header(header, EXCLUSIONS_DIGEST)

    asyncio.run(check_files())
