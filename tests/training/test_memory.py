import numpy as np
import pytest

from roundledger.protocol.recipe import LARGE_MODEL_CODEC
from roundledger.training import memory
from roundledger.training.aggregation import deserialize_weights, serialize_weights
from roundledger.training.dataset import WholeDataset
from roundledger.training.jit import view_read_only
from roundledger.training.registry import build_recipe
from roundledger.training.sequential import compute_checkpoints
from tests.support.runs import TEST_TEXT


def allocate_weights():
    return memory.allocate_array(memory.SIZE_CLASS_BYTES // 4, np.int32)


@pytest.mark.parametrize(
    "create_view",
    [
        lambda array: view_read_only(array)[1:][::2],
        lambda array: serialize_weights(view_read_only(array))[4:],
        lambda array: deserialize_weights(serialize_weights(array)),
    ],
)
def test_memory_is_reused_only_after_its_last_view(create_view):
    array = allocate_weights()
    address, view = array.ctypes.data, create_view(array)
    del array
    other = allocate_weights()
    assert other.ctypes.data != address
    del view
    assert allocate_weights().ctypes.data == address


def test_recycled_memory_does_not_change_checkpoints(monkeypatch):
    settings = {"parameter_count": 20_000}
    recipe = build_recipe("synthetic", settings, TEST_TEXT, 0, 2, update_codec=LARGE_MODEL_CODEC)
    arguments = recipe, WholeDataset(TEST_TEXT), [range(3)] * 4
    expected = compute_checkpoints(*arguments)
    monkeypatch.setattr(memory, "SIZE_CLASS_BYTES", 32_768)
    for _ in range(2):
        assert compute_checkpoints(*arguments) == expected
