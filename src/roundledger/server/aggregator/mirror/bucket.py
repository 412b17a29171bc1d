"""One stripe's objects in the mirror: their names, and for how many rounds they stay.

No name is written twice with different bytes, except that of an index, which no client reads.
"""

import math
import re
from collections.abc import Iterable
from typing import Literal, NamedTuple

from roundledger.protocol.digests import Digest
from roundledger.server.aggregator.store.archive import ArchiveClient, map_objects
from roundledger.server.aggregator.stripe import Stripe

# Weights are published each time the deltas have grown by this share of their plain size.
WEIGHTS_INTERVAL_FRACTION = 1 / 16
MIN_WEIGHTS_INTERVAL_ROUNDS = 4
# Clients are sent to this many. One more stays for the downloads in progress.
OFFERED_WEIGHTS_COUNT = 2

Kind = Literal["delta", "part", "index"]
# Some CDNs cache only the extensions that they know, such as this one.
_NAME = re.compile(r"stripe-[0-9]+-([0-9]{10,})-(delta|part|index)-([0-9a-f]{64})-[0-9]+\.bin")


class ObjectName(NamedTuple):
    text: str
    round_number: int
    kind: str
    # Of the object's bytes. For an index, it is that of the plain weights.
    digest: Digest


class MirrorBucket:
    def __init__(
        self,
        client: ArchiveClient,
        url: str,
        run_id: Digest,
        stripe: Stripe,
        writer_index: int,
    ) -> None:
        self.client = client
        self.url = url
        self._key_prefix = f"{run_id.hex()}/"
        self._name_prefix = f"{stripe.directory}-"
        # Each aggregator writes names of its own, because some stores limit the writes per key.
        self._writer_index = writer_index
        # A client that lacks more deltas than this downloads weights.
        self._useful_delta_count = -(-stripe.weights_bytes // stripe.delta_bytes)
        self.interval_rounds = max(
            MIN_WEIGHTS_INTERVAL_ROUNDS,
            math.ceil(WEIGHTS_INTERVAL_FRACTION * self._useful_delta_count),
        )

    def get_weights_round(self, final_round: int) -> int:
        """Return the latest round whose weights are due."""
        return final_round - final_round % self.interval_rounds

    def get_first_offered_round(self, kind: str, final_round: int) -> int:
        """Earlier objects stay for one more interval, so no client is sent to a deleted one."""
        round_count = (OFFERED_WEIGHTS_COUNT - 1) * self.interval_rounds
        if kind == "delta":
            round_count = max(round_count, self._useful_delta_count)
        return self.get_weights_round(final_round) - round_count

    def build_name(self, round_number: int, kind: Kind, digest: Digest) -> ObjectName:
        suffix = f"{round_number:010}-{kind}-{digest.hex()}-{self._writer_index}.bin"
        return ObjectName(self._name_prefix + suffix, round_number, kind, digest)

    async def write_object(self, name: ObjectName, data: bytes) -> None:
        await self.client.write_object(self._key_prefix + name.text, data)

    async def read_object(self, name: ObjectName, max_bytes: int) -> bytes | None:
        return await self.client.read_object(self._key_prefix + name.text, max_bytes)

    async def list_names(self) -> list[ObjectName]:
        """Return those of all members. Keys of another form are not this program's."""
        keys = await self.client.list_keys(self._key_prefix + self._name_prefix)
        matches = (_NAME.fullmatch(key.removeprefix(self._key_prefix)) for key in keys)
        return [
            ObjectName(match[0], int(match[1]), match[2], bytes.fromhex(match[3]))
            for match in filter(None, matches)
        ]

    async def delete_expired(self, names: Iterable[ObjectName], final_round: int) -> None:
        keys = [
            self._key_prefix + name.text
            for name in names
            if name.round_number + self.interval_rounds
            < self.get_first_offered_round(name.kind, final_round)
        ]
        await map_objects(self.client.delete_object, keys)
