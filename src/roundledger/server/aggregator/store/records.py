"""The records of updates and deltas: a two-byte label size, a label and the object's bytes."""

from collections.abc import Sequence
from itertools import groupby
from typing import NamedTuple, TypeVar

from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import MEBIBYTE, Buffer, Record, decode, encode
from roundledger.protocol.errors import DecodingError
from roundledger.storage.disk import DamagedRecordError
from roundledger.storage.framing import HEADER_BYTES, compute_checksum
from roundledger.storage.segment import SegmentFile

ValueT = TypeVar("ValueT")
_LABEL_SIZE_BYTES = 2
# With its size: a signed header of at most 199 bytes, and the proof of one of 2**24 stripes.
_MAX_LABEL_BYTES = 1024
_COPY_BATCH_BYTES = MEBIBYTE

# Those of the Merkle proof of a payload under its update digest. Format version 1 stored none.
Siblings = tuple[Digest, ...] | None


class Extent(NamedTuple):
    """The last `byte_count` bytes of the record at `offset`."""

    offset: int
    byte_count: int


class Label(Record, frozen=True):
    # The header of an update, or the digest of a delta.
    identity: SignedHeader | Digest
    siblings: Siblings = None

    @property
    def digest(self) -> Digest:
        identity = self.identity
        return identity if isinstance(identity, bytes) else identity.body.update_digest


class StoredObject(NamedTuple):
    """A record that is ready to be written. The functions of `verified` return these."""

    round_number: int
    label: Label
    prefix: bytes
    data: Buffer
    checksum: bytes

    def join_record(self) -> bytes:
        return self.prefix + self.data


def build_object(
    round_number: int, identity: SignedHeader | Digest, data: Buffer, siblings: Siblings = None
) -> StoredObject:
    label = Label(identity, siblings)
    encoded_label = encode(label)
    prefix = len(encoded_label).to_bytes(_LABEL_SIZE_BYTES, "little") + encoded_label
    return StoredObject(round_number, label, prefix, data, compute_checksum((prefix, data)))


def decode_stored(payload: Buffer, value_type: type[ValueT]) -> ValueT:
    """A value that was out of range in memory is stored with a valid checksum, and is damage."""
    try:
        return decode(payload, value_type)
    except DecodingError as error:
        raise DamagedRecordError(str(error)) from error


def parse_record(record: Buffer) -> tuple[Label, memoryview]:
    view = memoryview(record)
    end = _LABEL_SIZE_BYTES + int.from_bytes(view[:_LABEL_SIZE_BYTES], "little")
    return decode(view[_LABEL_SIZE_BYTES:end], Label), view[end:]


def append_objects(segment: SegmentFile, objects: Sequence[StoredObject]) -> list[int]:
    """Make `objects` durable, and return their offsets."""
    records = [(stored.prefix, stored.data) for stored in objects]
    offsets = segment.append(records, [stored.checksum for stored in objects])
    segment.sync()
    return offsets


def read_records(segment: SegmentFile, extents: Sequence[Extent]) -> list[memoryview | None]:
    """Return the whole record of each extent, or None if it is damaged."""
    overhead_bytes = HEADER_BYTES + _MAX_LABEL_BYTES
    return segment.read_records(
        [range(offset, offset + overhead_bytes + size) for offset, size in extents]
    )


def copy_records(
    source: SegmentFile, target: SegmentFile, extents: Sequence[Extent]
) -> list[tuple[Label, Extent]]:
    """Make the intact records of `extents` durable in `target`, and return their new extents."""
    copied = []
    for _, batch in groupby(extents, lambda extent: extent.offset // _COPY_BATCH_BYTES):
        records = list(filter(None, read_records(source, list(batch))))
        for record, offset in zip(records, target.append(records), strict=True):
            label, data = parse_record(record)
            copied.append((label, Extent(offset, len(data))))
        # Recovery removes the last batch if it is damaged, so that must not be the whole file.
        target.sync()
    return copied
