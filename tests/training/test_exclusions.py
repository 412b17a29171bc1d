"""The replacement of excluded chunks, and stored datasets without the removed ones."""

import pytest
from msgspec.structs import replace

from roundledger.owner.takedown import search as dataset_search
from roundledger.protocol.amendments import Amendments
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.recipe import ShardSpec
from roundledger.protocol.takedowns import ChunkRange, Exclusion, RemovedChunks
from roundledger.storage.dataset_shards import write_shards
from roundledger.storage.stored_dataset import StoredDataset
from roundledger.training.dataset import WholeDataset, hash_chunk, verify_chunk
from roundledger.training.exclusions import ChunkMap
from roundledger.training.registry import build_recipe
from tests.support.runs import TEST_TEXT

LETTERS = WholeDataset(b"aabbccddeeffg", chunk_bytes=2)
EXCLUSIONS = [
    Exclusion(3, (ChunkRange(1, 2),), 5),
    Exclusion(5, (ChunkRange(6, 7), ChunkRange(0, 3)), 5),
]


@pytest.mark.parametrize(
    ("round_number", "expected"),
    [(2, b"aabbccddeeffg"), (3, b"aaccccddeeffg"), (5, b"ddeeddddeeffd")],
)
def test_rounds_read_kept_training_chunks_instead_of_excluded_ones(round_number, expected):
    view = ChunkMap(Amendments(EXCLUSIONS), round_number).build_view(LETTERS, [range(13)])
    assert view.read_range(range(13)) == expected


def test_unaffected_ranges_use_the_dataset_itself():
    assert ChunkMap(Amendments(EXCLUSIONS), 5).build_view(LETTERS, [range(6, 12)]) is LETTERS


def test_the_search_finds_each_copy_once_across_batches(monkeypatch):
    monkeypatch.setattr(dataset_search, "SEARCH_BATCH_CHUNKS", 2)
    found = dataset_search.find_occurrences(
        WholeDataset(b"...abc..abc", chunk_bytes=2), [b"x", b"abc"]
    )
    assert list(found) == [(1, range(3, 6)), (1, range(8, 11))]


@pytest.mark.parametrize("shards", [None, ShardSpec(chunks_per_shard=2)])
def test_erasing_a_chunk_keeps_the_proofs_of_the_others(tmp_path, shards):
    if shards:
        spec = write_shards(tmp_path, [TEST_TEXT], shards)
    else:
        spec = WholeDataset(TEST_TEXT).spec
        (tmp_path / "text").write_bytes(TEST_TEXT)
    recipe = replace(build_recipe(text=spec), shards=shards)
    stored = StoredDataset(recipe, tmp_path / "text", tmp_path)
    data = stored.open_dataset().get_chunk(1).data
    stored.erase_chunks(RemovedChunks((ChunkRange(1, 2),), () if shards else (hash_chunk(data),)))
    assert not any(data[:60] in path.read_bytes() for path in tmp_path.iterdir())
    dataset = stored.open_dataset()
    for index in (0, 2):
        verify_chunk(spec, dataset.get_chunk(index))
    with pytest.raises(VerificationError, match="is removed"):
        dataset.read_range(range(spec.byte_count))
