"""Segment and snapshot files under torn writes and damage."""

import zlib
from contextlib import suppress

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from roundledger.protocol.versions import FormatVersionError
from roundledger.storage.disk import DamagedRecordError, StorageError
from roundledger.storage.framing import HEADER_BYTES
from roundledger.storage.segment import READ_AHEAD_BYTES, SegmentFile
from roundledger.storage.snapshot import read_snapshot, write_snapshot
from tests.simulation.disk import MemoryDisk

PAYLOADS = [b"first", b"", b"third" * 5, b"fourth"]


def write_segment(seed=0):
    """Store each of `PAYLOADS` in a batch of its own."""
    disk = MemoryDisk(seed)
    segment = SegmentFile(disk, "file", create=True)
    offsets = []
    for payload in PAYLOADS:
        offsets += segment.append([payload])
        segment.sync()
    return disk, segment, offsets


def recover_payloads(disk, **options):
    return [record.payload for record in SegmentFile(disk, "file").recover(**options)]


def test_payload_can_be_large_and_consist_of_typed_buffers():
    disk, segment, _ = write_segment()
    values = np.arange(READ_AHEAD_BYTES // 2, dtype=np.int32)
    offsets = segment.append([(b"head", values.data), b"next"])
    assert segment.read_record(offsets[0]) == b"head" + values.tobytes()
    assert recover_payloads(disk) == [*PAYLOADS, b"head" + values.tobytes(), b"next"]


def test_crash_keeps_synced_records_and_a_prefix_of_the_rest():
    record_counts = set()
    for seed in range(300):
        disk, segment, _ = write_segment(seed)
        segment.append(PAYLOADS[:2])
        segment.append(PAYLOADS[2:])
        disk.crash()
        payloads = recover_payloads(disk, is_only_copy=True)
        assert payloads == (PAYLOADS * 2)[: len(payloads)]
        assert disk.get_size("file") == sum(HEADER_BYTES + len(payload) for payload in payloads)
        record_counts.add(len(payloads))
    assert record_counts == {4, 5, 6, 7, 8}


def test_bit_flip_at_any_offset_damages_exactly_one_record():
    for flipped_offset in range(write_segment()[1].get_size()):
        disk, segment, offsets = write_segment(flipped_offset)
        disk.flip_bit("file", flipped_offset)
        damaged_offset = max(offset for offset in offsets if offset <= flipped_offset)
        with pytest.raises(DamagedRecordError, match=f"offset {damaged_offset} of file"):
            segment.read_record(damaged_offset)
        for offset, payload in zip(offsets, PAYLOADS, strict=True):
            assert offset == damaged_offset or segment.read_record(offset) == payload


def test_recovery_keeps_the_records_after_a_damaged_payload():
    disk, _, _ = write_segment()
    disk.flip_bit("file", HEADER_BYTES)
    assert recover_payloads(disk) == [None, *PAYLOADS[1:]]


def test_damaged_header_truncates_unless_the_file_is_the_only_copy():
    disk, _, offsets = write_segment()
    disk.flip_bit("file", offsets[1] + 1)
    image = disk.copy_image()
    with pytest.raises(DamagedRecordError):
        recover_payloads(disk, is_only_copy=True)
    assert disk.copy_image() == image
    assert recover_payloads(disk) == PAYLOADS[:1]


def test_newer_format_is_refused_and_left_intact():
    disk = MemoryDisk()
    fields = bytes([4]) + bytes(11)
    disk.restore_image({"file": fields + zlib.crc32(fields).to_bytes(4, "little")})
    with pytest.raises(FormatVersionError, match="format version 2"):
        recover_payloads(disk)
    assert disk.get_size("file") == HEADER_BYTES


@settings(max_examples=300)
@given(st.integers(0, 100), st.integers(0, 100), st.binary(max_size=40))
def test_fuzzed_file_never_yields_a_wrong_record(start, end, replacement):
    disk, _, _ = write_segment()
    data = disk.copy_image()["file"]
    disk.restore_image({"file": data[:start] + replacement + data[end:]})
    for index, payload in enumerate(recover_payloads(disk)):
        assert payload in (PAYLOADS[index], None)


def test_failed_snapshot_write_leaves_the_previous_content():
    disk = MemoryDisk()
    write_snapshot(disk, "state", expected := b"initial")
    disk.failure_rate = 0.3
    for number in range(200):
        with suppress(StorageError):
            write_snapshot(disk, "state", b"%d" % number)
            expected = b"%d" % number
        disk.crash()
        assert read_snapshot(disk, "state") == expected
    disk.flip_bit("state")
    with pytest.raises(DamagedRecordError):
        read_snapshot(disk, "state")


@pytest.mark.parametrize("order", [(0, 1, 2, 3), (3, 2, 0, 0)])
def test_batched_read_isolates_a_damaged_record(order):
    disk, segment, offsets = write_segment()
    disk.flip_bit("file", offsets[2] + HEADER_BYTES)
    ranges = [range(offsets[index], offsets[index] + 100) for index in order]
    expected = [None if index == 2 else PAYLOADS[index] for index in order]
    assert segment.read_records(ranges) == expected
