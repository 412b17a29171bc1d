"""Turns bytes from any source into objects that a store accepts.

Each member checks against the host's signed digest or the committed digest itself, so that no node
vouches for another. It computes the record's checksum first: bytes that change before the digest
is checked are refused, and bytes that change later fail the checksum when they are read.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import TypeVar

from roundledger.concurrency import compute_by_size
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest, hash_object
from roundledger.protocol.encoding import MEBIBYTE, Buffer
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.merkle import MerkleProof, verify_merkle_proof
from roundledger.server.aggregator.store.records import (
    Siblings,
    StoredObject,
    build_object,
    parse_record,
)
from roundledger.server.aggregator.store.sum_builder import SumBuilder
from roundledger.server.aggregator.stripe import Stripe, StripeCommit
from roundledger.training.aggregation import StripeSum
from roundledger.training.sum_coding import decode_sum
from roundledger.training.sum_stream import StreamedSum

# Checking this many bytes takes half a millisecond. The switch to a thread would cost as much, and
# the bytes would leave the core's cache. See journal/aggregator-cpu-time.md.
MAX_INLINE_UPDATE_BYTES = 3 * MEBIBYTE // 2

ResultT = TypeVar("ResultT")


async def run_update_check(stripe: Stripe, check: Callable[[], ResultT]) -> ResultT:
    """Run `check`, which hashes payloads of `stripe`, on a thread unless those are short."""
    is_short = stripe.payload_bytes <= MAX_INLINE_UPDATE_BYTES
    return check() if is_short else await asyncio.to_thread(check)


def verify_update(
    stripe: Stripe, header: SignedHeader, siblings: Siblings, payload: Buffer
) -> StoredObject:
    stored = build_object(header.body.slot.round_number, header, payload, siblings)
    # Format version 1 stored no proofs. Only the round's aggregate digest checks such an update.
    if siblings is not None or stripe.recipe.stripe_count == 1:
        proof = MerkleProof(stripe.index, stripe.recipe.stripe_count, siblings or ())
        verify_merkle_proof(header.body.update_digest, hash_object(payload), proof)
    return stored


async def select_verified_updates(
    stripe: Stripe, updates: Sequence[tuple[SignedHeader, Siblings, Buffer]]
) -> list[StoredObject]:
    """Return those of `updates` that match their headers."""

    def verify_updates() -> list[StoredObject]:
        verified = []
        for update in updates:
            with suppress(VerificationError):
                verified.append(verify_update(stripe, *update))
        return verified

    return await run_update_check(stripe, verify_updates)


async def verify_record(stripe: Stripe, header: SignedHeader, record: Buffer) -> StoredObject:
    label, payload = parse_record(record)
    return await run_update_check(
        stripe, lambda: verify_update(stripe, header, label.siblings, payload)
    )


async def verify_delta(round_number: int, digest: Digest, delta: Buffer) -> StoredObject:
    def build_verified_object() -> StoredObject:
        stored = build_object(round_number, digest, delta)
        if hash_object(delta) != digest:
            raise VerificationError(f"the bytes of delta {digest.hex()} have another digest")
        return stored

    return await compute_by_size(len(delta), build_verified_object)


async def verify_sum(stripe: Stripe, commit: StripeCommit, data: Buffer) -> StripeSum:
    def decode_verified_sum() -> StripeSum:
        stripe_sum = decode_sum(stripe.recipe, stripe.index, data, commit.update_count)
        _require_aggregate(commit, stripe_sum.compute_digest())
        return stripe_sum

    return await stripe.allocate(decode_verified_sum)


async def check_sum(stripe: Stripe, commit: StripeCommit, data: Buffer) -> None:
    """Like `verify_sum`, without the memory of a sum."""
    arguments = stripe.recipe, stripe.index, data, commit.update_count
    digest = await asyncio.to_thread(lambda: StreamedSum(*arguments).compute_digest())
    _require_aggregate(commit, digest)


def _require_aggregate(commit: StripeCommit, digest: Digest) -> None:
    if digest != commit.result.aggregate:
        raise VerificationError(f"the sum of round {commit.round_number} has another digest")


async def sum_verified_updates(
    stripe: Stripe, commit: StripeCommit, read_bytes: Callable[[int, int], Awaitable[Buffer]]
) -> StripeSum:
    """Add a round's payloads, or raise `VerificationError` if they have another sum."""
    with SumBuilder(stripe) as builder:
        for start, stop in stripe.list_batch_ranges(commit):
            data = await read_bytes(start, stop)
            await builder.add_batch(partial(stripe.add_unverified_payloads, data=data))
        stripe_sum = await builder.obtain_sum()
    if await asyncio.to_thread(stripe_sum.compute_digest) != commit.result.aggregate:
        raise VerificationError(f"these updates of round {commit.round_number} have another sum")
    return stripe_sum


async def matches_digest(data: Buffer, digest: Digest) -> bool:
    return await compute_by_size(len(data), lambda: hash_object(data)) == digest
