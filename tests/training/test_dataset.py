import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from roundledger.protocol.errors import VerificationError
from roundledger.training.dataset import PartialDataset, WholeDataset, verify_chunk, verify_text

DATASET = WholeDataset(bytes(range(100)), chunk_bytes=16)


@given(st.lists(st.integers(0, 100), min_size=2, max_size=2, unique=True).map(sorted))
def test_whole_and_partial_datasets_read_the_text(bounds):
    byte_range = range(*bounds)
    indexes = PartialDataset(DATASET.spec).list_missing_chunks([byte_range])
    partial = PartialDataset(DATASET.spec, map(DATASET.get_chunk, indexes))

    assert indexes == sorted({offset // 16 for offset in byte_range})
    assert partial.list_missing_chunks([byte_range]) == []
    assert partial.read_range(byte_range) == DATASET.read_range(byte_range) == bytes(byte_range)


def test_chunk_is_bound_to_its_data_and_index():
    chunk = DATASET.get_chunk(2)
    verify_chunk(DATASET.spec, chunk)
    for changes in ({"data": chunk.data[:-1]}, {"proof": replace(chunk.proof, leaf_index=3)}):
        with pytest.raises(VerificationError):
            verify_chunk(DATASET.spec, replace(chunk, **changes))


@pytest.mark.parametrize("chunk_index", [-1, 7])
def test_chunk_index_outside_the_dataset_is_rejected(chunk_index):
    with pytest.raises(VerificationError, match=f"chunk_index={chunk_index}"):
        DATASET.get_chunk(chunk_index)


def test_text_is_verified_against_the_spec():
    assert verify_text(DATASET.spec, DATASET.text).spec == DATASET.spec
    with pytest.raises(VerificationError, match="expected 100 bytes"):
        verify_text(DATASET.spec, DATASET.text[::-1])
