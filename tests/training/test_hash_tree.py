import numpy as np
import pytest
from msgspec.structs import replace

from roundledger.protocol.digests import hash_object
from roundledger.protocol.errors import VerificationError
from roundledger.training.hash_tree import HashTree, list_descendants
from roundledger.training.tiles import ValueTree
from roundledger.training.values import ValueType, select_region

REGIONS = [
    (ValueType((3,)), (range(1, 2),)),
    (ValueType((5000,)), (range(250, 1300),)),
    (ValueType((40, 100), np.int16), (range(38, 40), range(7, 9))),
    (ValueType((96, 48), np.float32, tile_shape=(32, 2)), (range(96), range(5, 8))),
    (ValueType((2, 64, 96), tile_shape=(1, 16, 24)), (range(2), range(20, 21), range(96))),
]


def create_value(value_type):
    return np.random.default_rng(0).integers(-99, 99, value_type.shape).astype(value_type.dtype)


@pytest.mark.parametrize("byte_count", [1, 43, 44, 1002, 1003, 1004, 2027, 7000, 4200 * 1024])
def test_tree_equals_the_library_digest(byte_count):
    data, tree = memoryview(np.random.default_rng(0).bytes(byte_count)), HashTree(byte_count)
    assert tree.hash_node(tree.root, data) == hash_object(data)
    digests = {node: tree.hash_node(node, data) for node in list_descendants(tree.root, 3)}
    assert tree.combine_digests(tree.root, digests) == hash_object(data)


@pytest.mark.parametrize("node", [range(0), range(1, 3), range(3), range(7, 8), range(8)])
def test_a_range_that_is_not_a_node_is_rejected(node):
    with pytest.raises(VerificationError, match="not a node"):
        HashTree(7000).verify_node(node)


@pytest.mark.parametrize(("value_type", "region"), REGIONS)
def test_region_proof_holds_only_unchanged(value_type, region):
    value, tree = create_value(value_type), ValueTree(value_type)
    digest, proof = value_type.compute_digest(value), tree.prove_region(value, region)
    elements = tree.verify_region("value", digest, region, proof)
    assert np.array_equal(elements, select_region(value, region))
    assert len(proof.leaves) + len(proof.siblings) == tree.count_proof_bytes(region)
    for field in ("leaves", "siblings"):
        data = getattr(proof, field)
        for changed in (data + b"\0", bytes([(data or b"\0")[0] ^ 1]) + data[1:]):
            with pytest.raises(VerificationError):
                tree.verify_region("value", digest, region, replace(proof, **{field: changed}))


@pytest.mark.parametrize("value_type", [value_type for value_type, _ in REGIONS])
def test_each_leaf_follows_from_its_region(value_type):
    value, tree = create_value(value_type), ValueTree(value_type)
    digests = {
        range(index, index + 1): tree.hash_leaf(
            "value", index, select_region(value, tree.get_leaf_region(index))
        )
        for index in tree.root
    }
    claim = tree.build_claim(tree.root[-1], digests)
    assert tree.compute_claimed_root(claim) == value_type.compute_digest(value)
