"""The progress of one object's download, in ranges."""

import asyncio
from dataclasses import dataclass, field

from roundledger.protocol.api.mirror import MirrorLocation
from roundledger.protocol.api.stripes import ByteRange, ObjectRead
from roundledger.protocol.digests import hash_object
from roundledger.protocol.encoding import Buffer
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.rpc import Endpoint

MAX_RANGE_BYTES = 1024 * 1024


@dataclass
class Download:
    """The progress of one object. Pass it to `Downloader.complete_download` again to resume."""

    endpoint: Endpoint[ObjectRead, ByteRange]
    request: ObjectRead
    total_bytes: int
    range_bytes: int = MAX_RANGE_BYTES
    # Unverified bytes by offset.
    ranges: dict[int, memoryview] = field(default_factory=dict)
    # The requests in flight, by offset.
    range_tasks: dict[int, asyncio.Task[None]] = field(default_factory=dict)
    # Where the mirror has the object, and its requests in flight, by the offset of their content.
    location: MirrorLocation | None = None
    mirror_tasks: dict[int, asyncio.Task[None]] = field(default_factory=dict)

    def list_missing(self, span: range) -> list[int]:
        """Return the offsets of the missing ranges within the bytes `span`."""
        return [offset for offset in span[:: self.range_bytes] if offset not in self.ranges]

    def merge_ranges(self, min_bytes: int) -> None:
        """Before any transfer, multiply `range_bytes` to reach `min_bytes` or `MAX_RANGE_BYTES`."""
        factor = min(-(-min_bytes // self.range_bytes), MAX_RANGE_BYTES // self.range_bytes)
        self.range_bytes *= max(1, factor)

    def fill_ranges(self, data: memoryview, start: int = 0) -> None:
        """Take whole ranges from the offset `start` on, and end their requests in flight."""
        for offset in range(0, len(data), self.range_bytes):
            self.ranges[start + offset] = data[offset : offset + self.range_bytes]
            if task := self.range_tasks.get(start + offset):
                task.cancel()

    def assemble_ranges(self) -> Buffer:
        """Return the verified object."""
        parts = [self.ranges[offset] for offset in sorted(self.ranges)]
        data: Buffer = parts[0] if len(parts) == 1 else b"".join(parts)
        if hash_object(data) != self.request.digest:
            raise VerificationError(
                f"{self.endpoint.name} of stripe_index={self.request.stripe_index}, round_number="
                f"{self.request.round_number} does not match digest {self.request.digest.hex()}"
            )
        return data
