"""Proofs about one leaf of an operation's output, from only the parts of the inputs that it needs.

The size of such a proof does not grow with the size of the values.
"""

from collections.abc import Mapping, Sequence
from dataclasses import replace

import numpy as np

from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import DIGEST_BYTES, Digest
from roundledger.protocol.encoding import Record, Unsigned
from roundledger.protocol.errors import VerificationError
from roundledger.training.dataset import DatasetChunk
from roundledger.training.graph import Graph, Operation, OperationContext, Tiling
from roundledger.training.hash_tree import HashTree, iterate_siblings
from roundledger.training.program import Program
from roundledger.training.trace import (
    StateEntry,
    hash_state,
    verify_chunks,
    verify_opening,
)
from roundledger.training.values import TILE_HEADER_BYTES, Region, Value, ValueType, crop_value


class RegionProof(Record, frozen=True):
    """The leaves that hold a region of a value, and the digests of the subtrees around them."""

    leaves: bytes
    siblings: bytes


class LeafClaim(Record, frozen=True):
    """One leaf of the output digest that a party claimed."""

    leaf_index: Unsigned
    digest: Digest
    siblings: bytes


class TileInputs(Record, frozen=True):
    """All that the computation of one output leaf needs. It is unverified data from a party."""

    opening: tuple[StateEntry, ...]
    # One for each input of which the leaf needs a region.
    regions: tuple[RegionProof, ...]
    chunks: tuple[DatasetChunk, ...]


class TileWitness(Record, frozen=True):
    """The witness of a fraud proof about an operation that has a `Tiling`."""

    inputs: TileInputs
    claim: LeafClaim


class ValueTree(HashTree):
    """Maps between the regions of a value and the leaves of its digest."""

    def __init__(self, value_type: ValueType) -> None:
        super().__init__(value_type.serialized_bytes)
        self._type = value_type
        # Without tiles, the unit is one index of the first axis.
        self._extents = value_type.tile_shape or (1, *value_type.shape[1:])
        self._header_bytes = TILE_HEADER_BYTES if value_type.tile_shape else 0
        self._unit_bytes = (
            value_type.padded_tile_bytes
            if value_type.tile_shape
            else value_type.serialized_bytes // value_type.shape[0]
        )

    def get_leaf_region(self, leaf_index: int) -> Region:
        """Return the region that determines a leaf. The header counts toward the first tile."""
        units = self._get_leaf_units(leaf_index)
        if self._type.tile_shape is None:
            return (units, *map(range, self._type.shape[1:]))
        indexes = map(int, np.unravel_index(units.start, self._type.tile_counts))
        return tuple(
            range(index * extent, (index + 1) * extent)
            for index, extent in zip(indexes, self._extents, strict=True)
        )

    def hash_leaf(self, name: str, leaf_index: int, value: Value) -> Digest:
        """Return the digest of a leaf, given the elements of its region."""
        part_type = self._get_part_type(self.get_leaf_region(leaf_index))
        part_type.verify_value(name, value)
        leaf = range(leaf_index, leaf_index + 1)
        byte_range = self.get_byte_range(leaf)
        start = byte_range.start - self._get_leaf_units(leaf_index).start * self._unit_bytes
        return self.hash_content(leaf, part_type.serialize_value(value)[start:][: len(byte_range)])

    def count_proof_bytes(self, region: Region) -> int:
        covered, siblings = self._partition_leaves(region)
        return sum(len(self.get_byte_range(node)) for node in covered) + DIGEST_BYTES * len(
            siblings
        )

    def prove_region(self, value: Value, region: Region) -> RegionProof:
        data = self._type.serialize_value(value)
        covered, siblings = self._partition_leaves(region)
        return RegionProof(
            b"".join(data[item.start : item.stop] for item in map(self.get_byte_range, covered)),
            b"".join(self.hash_node(node, data) for node in siblings),
        )

    def verify_region(self, name: str, digest: Digest, region: Region, proof: RegionProof) -> Value:
        """Return the elements of `region`. Raise unless they belong to the value of `digest`."""
        covered, siblings = self._partition_leaves(region)
        digests, offset = _parse_siblings(siblings, proof.siblings), 0
        sizes = [len(self.get_byte_range(node)) for node in covered]
        if len(proof.leaves) != sum(sizes):
            raise VerificationError(f"the region of {name!r} must have {sum(sizes)} bytes")
        for node, size in zip(covered, sizes, strict=True):
            digests[node] = self.hash_content(node, proof.leaves[offset : offset + size])
            offset += size
        if self.combine_digests(self.root, digests) != digest:
            raise VerificationError(f"input {name!r} does not match digest {digest.hex()}")
        aligned = self._align_region(region)
        part_type = self._get_part_type(aligned)
        if self._type.tile_shape:
            data = bytes(TILE_HEADER_BYTES) + proof.leaves
        else:
            start = region[0].start * self._unit_bytes - self.get_byte_range(covered[0]).start
            data = proof.leaves[start : start + part_type.serialized_bytes]
        return crop_value(part_type.parse_value(name, data), aligned, region)

    def build_claim(self, leaf_index: int, digests: Mapping[range, Digest]) -> LeafClaim:
        """Condense `digests`, which cover the tree and include the leaf's, to the leaf's path."""
        siblings = iterate_siblings(self.root, [leaf_index])
        return LeafClaim(
            leaf_index,
            digests[range(leaf_index, leaf_index + 1)],
            b"".join(self.combine_digests(node, digests) for node in siblings),
        )

    def compute_claimed_root(self, claim: LeafClaim) -> Digest:
        leaf = range(claim.leaf_index, claim.leaf_index + 1)
        self.verify_node(leaf)
        digests = _parse_siblings(list(iterate_siblings(self.root, leaf)), claim.siblings)
        return self.combine_digests(self.root, {**digests, leaf: claim.digest})

    def _get_leaf_units(self, leaf_index: int) -> range:
        leaf = range(leaf_index, leaf_index + 1)
        self.verify_node(leaf)
        byte_range = self.get_byte_range(leaf)
        first, last = (
            max(offset - self._header_bytes, 0) // self._unit_bytes
            for offset in (byte_range[0], byte_range[-1])
        )
        return range(first, last + 1)

    def _get_part_type(self, region: Region) -> ValueType:
        return replace(self._type, shape=tuple(map(len, region)))

    def _align_region(self, region: Region) -> Region:
        return tuple(
            range(indexes.start - indexes.start % extent, indexes.stop + -indexes.stop % extent)
            for indexes, extent in zip(region, self._extents, strict=True)
        )

    def _list_leaves(self, region: Region) -> Sequence[int]:
        if self._type.tile_shape is None:
            start, stop = region[0].start, region[0].stop
            return self.get_leaf_range(range(start * self._unit_bytes, stop * self._unit_bytes))
        indexes = (
            np.arange(item.start // extent, item.stop // extent)
            for item, extent in zip(self._align_region(region), self._extents, strict=True)
        )
        tiles = np.ravel_multi_index(np.ix_(*indexes), self._type.tile_counts).reshape(-1, 1)
        first = self.get_leaf_range(range(TILE_HEADER_BYTES, TILE_HEADER_BYTES + self._unit_bytes))
        leaves: list[int] = (tiles * len(first) + np.array(first)).reshape(-1).tolist()
        return leaves

    def _partition_leaves(self, region: Region) -> tuple[list[range], list[range]]:
        """Return the leaves that hold `region`, and the subtrees that cover all others."""
        leaves = self._list_leaves(region)
        return [range(leaf, leaf + 1) for leaf in leaves], list(iterate_siblings(self.root, leaves))


def _parse_siblings(nodes: Sequence[range], data: bytes) -> dict[range, Digest]:
    if len(data) != DIGEST_BYTES * len(nodes):
        raise VerificationError(f"{len(data)} bytes are not {len(nodes)} sibling digests")
    return {
        node: data[DIGEST_BYTES * index : DIGEST_BYTES * (index + 1)]
        for index, node in enumerate(nodes)
    }


def get_tiling(operation: Operation) -> Tiling:
    if operation.tiling is None:
        raise VerificationError(f"operation {operation.name!r} has no tiles")
    return operation.tiling


def select_regions(operation: Operation, leaf_index: int) -> list[tuple[str, Region]]:
    """Return the name and the region of each input that a leaf of the output needs."""
    region = ValueTree(operation.output_type).get_leaf_region(leaf_index)
    regions = get_tiling(operation).select_inputs(region)
    return [(name, item) for name, item in zip(operation.inputs, regions, strict=True) if item]


def estimate_proof_bytes(graph: Graph, operation: Operation) -> int:
    """Return the largest size of the input regions' proofs among a sample of output leaves."""
    last_leaf = ValueTree(operation.output_type).root[-1]
    return max(
        sum(
            ValueTree(graph.value_types[name]).count_proof_bytes(region)
            for name, region in select_regions(operation, leaf_index)
        )
        for leaf_index in {min(1, last_leaf), last_leaf // 3, last_leaf}
    )


def execute_leaf(
    program: Program,
    slot: Slot,
    position: tuple[int, int],
    state_digest: Digest,
    leaf_index: int,
    inputs: TileInputs,
) -> Digest:
    """Return the true digest of one output leaf of the operation that follows `state_digest`.

    `position` is the step index and the operation index. Raise `VerificationError` unless `inputs`
    are proved against that state.
    """
    graph = program.graph
    operation = graph.get_operation(*position)
    digests = verify_opening(graph, slot, *position, state_digest, inputs.opening)
    regions = select_regions(operation, leaf_index)
    if len(regions) != len(inputs.regions):
        raise VerificationError(f"leaf_index={leaf_index} needs exactly {len(regions)} regions")
    values = [
        ValueTree(graph.value_types[name]).verify_region(name, digests[name], region, proof)
        for (name, region), proof in zip(regions, inputs.regions, strict=True)
    ]
    dataset = verify_chunks(program, slot, operation, inputs.chunks)
    data = dataset.read_ranges(operation.select_data(slot.round_number, slot.host_index))
    tree = ValueTree(operation.output_type)
    region = tree.get_leaf_region(leaf_index)
    output = get_tiling(operation).compute(OperationContext(slot, data), region, *values)
    return tree.hash_leaf(operation.name, leaf_index, output)


def compute_claimed_state(
    program: Program, position: tuple[int, int], witness: TileWitness
) -> Digest:
    """Return the digest of the state in which the operation's output has the claimed leaf."""
    step_index, operation_index = position
    operation = program.graph.get_operation(*position)
    digests = {entry.name: entry.digest for entry in witness.inputs.opening}
    digests[operation.name] = ValueTree(operation.output_type).compute_claimed_root(witness.claim)
    return hash_state(program.graph, step_index, operation_index + 1, digests)
