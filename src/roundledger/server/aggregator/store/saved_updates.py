"""Reads the files that `data remove` has saved, once the operator has copied them to this node.

Each file is named by its digest. An update's file has the payloads of all stripes in order.
"""

import asyncio
from contextlib import closing, suppress

from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest, hash_object
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.merkle import MerkleTree
from roundledger.protocol.recipe import Recipe
from roundledger.server.aggregator.store.records import StoredObject
from roundledger.server.aggregator.store.verified import verify_sum, verify_update
from roundledger.server.aggregator.stripe import Stripe, StripeCommit
from roundledger.storage.disk import Disk, MissingFileError
from roundledger.training.aggregation import StripeSum
from roundledger.training.layout import get_update_bytes

SAVED_DIRECTORY_NAME = "removed-updates"


def format_saved_name(digest: Digest) -> str:
    return f"{SAVED_DIRECTORY_NAME}/{digest.hex()}"


def list_payload_sizes(recipe: Recipe) -> list[int]:
    return [get_update_bytes(recipe, index) for index in range(recipe.stripe_count)]


def build_payload_tree(recipe: Recipe, data: bytes) -> MerkleTree:
    """Its root is the update digest of the file's content `data`."""
    view, digests = memoryview(data), []
    for size in list_payload_sizes(recipe):
        digests.append(hash_object(view[:size]))
        view = view[size:]
    return MerkleTree(digests)


class SavedUpdates:
    """A file that is absent or damaged gives None."""

    def __init__(self, stripe: Stripe, node_disk: Disk) -> None:
        self._stripe = stripe
        self._disk = node_disk

    async def find_update(self, header: SignedHeader) -> StoredObject | None:
        stripe, sizes = self._stripe, list_payload_sizes(self._stripe.recipe)

        def read_update() -> StoredObject:
            data = self._read_file(header.body.update_digest)
            proof = build_payload_tree(stripe.recipe, data).build_proof(stripe.index)
            start = sum(sizes[: stripe.index])
            payload = data[start : start + stripe.payload_bytes]
            return verify_update(stripe, header, proof.siblings, payload)

        with suppress(MissingFileError, VerificationError):
            return await asyncio.to_thread(read_update)
        return None

    async def find_sum(self, commit: StripeCommit) -> StripeSum | None:
        with suppress(MissingFileError, VerificationError):
            data = await asyncio.to_thread(self._read_file, commit.result.aggregate)
            return await verify_sum(self._stripe, commit, data)
        return None

    def _read_file(self, digest: Digest) -> bytes:
        with closing(self._disk.open_file(format_saved_name(digest))) as file:
            return file.read(0, file.get_size())
