"""Merkle trees over digests.

Leaves, inner nodes and the root use different domains, so that no node can pass as a leaf. The
root includes the leaf count, so that a proof holds for one tree size only. A node without a
sibling moves up one level unchanged.
"""

from collections.abc import Sequence
from typing import Annotated, Self

import msgspec

from roundledger.protocol.digests import Digest, hash_bytes
from roundledger.protocol.encoding import Record, Unsigned
from roundledger.protocol.errors import VerificationError


class MerkleProof(Record, frozen=True):
    leaf_index: Unsigned
    leaf_count: Unsigned
    siblings: Annotated[tuple[Digest, ...], msgspec.Meta(max_length=53)]


def _hash_leaf(leaf: Digest) -> Digest:
    return hash_bytes("merkle-leaf", leaf)


def _hash_node(left: Digest, right: Digest) -> Digest:
    return hash_bytes("merkle-node", left + right)


def _hash_root(leaf_count: int, top_node: bytes) -> Digest:
    return hash_bytes("merkle-root", leaf_count.to_bytes(8, "big") + top_node)


class MerkleTree:
    def __init__(self, leaves: Sequence[Digest]) -> None:
        self._build_levels([_hash_leaf(leaf) for leaf in leaves], len(leaves))

    @classmethod
    def from_subtrees(cls, top_nodes: Sequence[Digest], leaf_count: int) -> Self:
        """Return the levels above subtrees that, but for the last, have the same 2 ** n leaves."""
        tree = cls(())
        tree._build_levels(list(top_nodes), leaf_count)
        return tree

    def _build_levels(self, level: list[Digest], leaf_count: int) -> None:
        self._levels = [level]
        while len(level) > 1:
            parents = list(map(_hash_node, level[0::2], level[1::2]))
            level = parents + level[2 * len(parents) :]
            self._levels.append(level)
        self.top_node = b"".join(level)
        self.root: Digest = _hash_root(leaf_count, self.top_node)

    def build_proof(self, leaf_index: int) -> MerkleProof:
        siblings = tuple(
            level[sibling_index]
            for height, level in enumerate(self._levels)
            if (sibling_index := (leaf_index >> height) ^ 1) < len(level)
        )
        return MerkleProof(leaf_index, len(self._levels[0]), siblings)


def compute_merkle_root(leaves: Sequence[Digest]) -> Digest:
    return MerkleTree(leaves).root


def verify_merkle_proof(root: Digest, leaf: Digest, proof: MerkleProof) -> None:
    """Raise unless `leaf` is at `proof.leaf_index` under `root`. The caller checks that index."""
    index, width = proof.leaf_index, proof.leaf_count
    if index >= width:
        raise VerificationError(f"Merkle proof has leaf_index={index} with leaf_count={width}")
    node = _hash_leaf(leaf)
    siblings = list(reversed(proof.siblings))
    while width > 1:
        if index ^ 1 < width:
            if not siblings:
                raise VerificationError(f"Merkle proof has only {len(proof.siblings)} siblings")
            sibling = siblings.pop()
            node = _hash_node(sibling, node) if index & 1 else _hash_node(node, sibling)
        index, width = index // 2, (width + 1) // 2
    if siblings or _hash_root(proof.leaf_count, node) != root:
        raise VerificationError(
            f"Merkle proof for leaf_index={proof.leaf_index} does not match root {root.hex()}"
        )
