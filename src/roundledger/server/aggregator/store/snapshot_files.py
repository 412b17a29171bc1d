"""The file of one snapshot: three records with its commit, its weights and its optimizer state.

It is read in blocks, so that no read holds a second copy of a state. Every call blocks.
"""

from collections.abc import Callable, Sequence
from functools import partial

from roundledger.protocol.digests import create_hasher
from roundledger.protocol.encoding import Buffer, encode
from roundledger.server.aggregator.store.records import decode_stored
from roundledger.server.aggregator.stripe import Stripe, StripeCommit
from roundledger.storage.disk import DamagedRecordError, Disk, File
from roundledger.storage.framing import HEADER_BYTES
from roundledger.storage.segment import SegmentFile
from roundledger.storage.snapshot import replace_segment


def copy_block(target: memoryview, start: int, block: bytes) -> None:
    target[start : start + len(block)] = block


class SnapshotParts:
    """Stays readable after the snapshot is deleted. Part 0 is the weights, and 1 the optimizer."""

    def __init__(self, file: File, part_sizes: tuple[int, int]) -> None:
        self._file = file
        optimizer_offset = file.get_size() - part_sizes[1]
        self._offsets = optimizer_offset - HEADER_BYTES - part_sizes[0], optimizer_offset

    def read_range(self, part_index: int, start: int, stop: int) -> bytes:
        """Nothing checks these bytes, because a checksum covers a whole part."""
        if self._offsets[0] > 0:
            data = self._file.read(self._offsets[part_index] + start, stop - start)
            if len(data) == stop - start:
                return data
        raise DamagedRecordError(f"a snapshot of {self._file.get_size()} bytes is truncated")

    def close(self) -> None:
        self._file.close()


class SnapshotFile:
    def __init__(self, disk: Disk, name: str, stripe: Stripe) -> None:
        self._disk = disk
        self.name = name
        self._part_sizes = stripe.weights_bytes, stripe.state_bytes - stripe.weights_bytes

    def write_state(self, commit: StripeCommit, buffers: Sequence[Buffer]) -> None:
        with replace_segment(self._disk, self.name, is_cached=False) as segment:
            segment.append([encode(commit), *buffers])

    def read_state(self, targets: Sequence[memoryview | None]) -> StripeCommit:
        """Fill the weights and the optimizer state, unless None. This checks only the checksums."""
        return self._stream_parts(
            [None if target is None else partial(copy_block, target) for target in targets]
        )

    def open_parts(self) -> SnapshotParts:
        return SnapshotParts(self._disk.open_file(self.name, is_cached=False), self._part_sizes)

    def verify_state(self) -> StripeCommit:
        """Raise `DamagedRecordError` unless the state has the digests of the stored commit."""
        weights, optimizer = create_hasher("object"), create_hasher("object")
        commit = self._stream_parts(
            [lambda _, block: weights.update(block), lambda _, block: optimizer.update(block)]
        )
        if (weights.digest(), optimizer.digest()) != commit.state_digests:
            raise DamagedRecordError(f"{self.name} differs from its commit")
        return commit

    def _stream_parts(
        self, consumers: Sequence[Callable[[int, bytes], object] | None]
    ) -> StripeCommit:
        with SegmentFile(self._disk, self.name, is_cached=False) as segment:
            encoded_commit = segment.read_record(0)
            offset = HEADER_BYTES + len(encoded_commit)
            for part_bytes, consume in zip(self._part_sizes, consumers, strict=True):
                if consume:
                    segment.stream_record(offset, part_bytes, consume)
                offset += HEADER_BYTES + part_bytes
        return decode_stored(encoded_commit, StripeCommit)
