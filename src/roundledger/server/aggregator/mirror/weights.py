"""Publishes the compact weights of regularly spaced final rounds, in parts and with an index."""

import asyncio
from collections.abc import Sequence

from roundledger.protocol.api.mirror import MirrorLocation, MirrorObject, WeightsLookup
from roundledger.protocol.digests import hash_object
from roundledger.protocol.encoding import MEBIBYTE, Record
from roundledger.server.aggregator.memory_budget import scope_leases
from roundledger.server.aggregator.mirror.bucket import MirrorBucket, ObjectName
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.serve.weights import WeightsBuilder
from roundledger.server.aggregator.store.archive import decode_checked, encode_checked, map_objects
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.training.codecs.base import Int32Array
from roundledger.training.weight_coding import encode_weights

# A part must hold whole ranges of a client's download, and those have 1 MiB only in larger stripes.
PART_PARAMETERS = 2**21
MAX_UNDIVIDED_PARAMETERS = 2**23
MAX_INDEX_BYTES = MEBIBYTE


class WeightsIndex(Record, frozen=True):
    part_parameter_count: int
    parts: tuple[MirrorObject, ...]


def _encode_part(values: Int32Array) -> tuple[bytes, bytes]:
    data = encode_weights(values)
    return data, hash_object(data)


class WeightsPublisher:
    def __init__(
        self,
        store: StripeStore,
        weights: WeightsBuilder,
        bucket: MirrorBucket,
        pacer: BulkPacer,
        memory_lock: asyncio.Lock,
    ) -> None:
        """With `memory_lock`, a process holds the copied weights of one stripe at a time."""
        self._store = store
        self._weights = weights
        self._bucket = bucket
        self._pacer = pacer
        self._memory_lock = memory_lock
        # By round number: the weights whose parts were all in the latest listing.
        self.indexes: dict[int, WeightsIndex] = {}

    def locate_weights(self, request: WeightsLookup) -> MirrorLocation:
        bucket, final_round = self._bucket, self._store.ledger.state.final_round
        first_round = bucket.get_first_offered_round("index", final_round)
        if not (numbers := [number for number in self.indexes if number >= first_round]):
            return MirrorLocation(bucket.url)
        number = min(numbers, key=lambda item: abs(item - request.round_number))
        index = self.indexes[number]
        return MirrorLocation(bucket.url, index.parts, number, index.part_parameter_count)

    async def load_indexes(self, names: Sequence[ObjectName], final_round: int) -> None:
        """Adopt a listing. After a restore, it can have weights of another history."""
        indexes, texts = dict[int, WeightsIndex](), {name.text for name in names}
        first_round = self._bucket.get_first_offered_round("index", final_round)
        for name in names:
            number = name.round_number
            if (
                name.kind != "index"
                or number in indexes
                or not first_round <= number <= final_round
            ):
                continue
            if (await self._store.load_commit(number)).result.weights == name.digest:
                data = await self._bucket.read_object(name, MAX_INDEX_BYTES)
                index = decode_checked(data, WeightsIndex)
                if index and all(part.name in texts for part in index.parts):
                    indexes[number] = index
        self.indexes = indexes

    async def publish_weights(self, round_number: int) -> None:
        bucket, count = self._bucket, self._store.stripe.parameter_count
        part_count = count if count <= MAX_UNDIVIDED_PARAMETERS else PART_PARAMETERS
        commit = await self._store.load_commit(round_number)

        async def encode_part(start: int) -> tuple[bytes, bytes]:
            """Other work may evict the weights during any wait, so it never awaits an upload."""
            while True:
                if not cached:
                    with scope_leases():
                        cached.append(await self._weights.copy_weights(commit))
                        if stripe.holds_one_state:
                            stripe.memory.add_cached_array(stripe.index, cached[0], cached.clear)
                async with self._pacer.schedule_bulk_step():
                    if cached:
                        return await asyncio.to_thread(_encode_part, cached[0][start:][:part_count])

        async def publish_part(start: int) -> MirrorObject:
            async with part_lock:
                data, digest = await encode_part(start)
            name = bucket.build_name(round_number, "part", digest)
            # Parts of equal weights have one name.
            if digest not in written_digests:
                written_digests.add(digest)
                await bucket.write_object(name, data)
            return MirrorObject(name.text, digest, len(data))

        written_digests: set[bytes] = set()
        cached: list[Int32Array] = []
        stripe, part_lock = self._store.stripe, asyncio.Lock()
        async with self._memory_lock:
            await self._pacer.wait_for_distribution()
            try:
                parts = await map_objects(publish_part, range(0, count, part_count))
            finally:
                cached.clear()
        index = WeightsIndex(part_count, tuple(parts))
        name = bucket.build_name(round_number, "index", commit.result.weights)
        await bucket.write_object(name, encode_checked(index))
        self.indexes[round_number] = index
