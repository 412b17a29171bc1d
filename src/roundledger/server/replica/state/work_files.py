"""The file of one block of final rounds, from which a key's rows can be read without the others.

A row is stored in the bucket of each of its parties. The last record has the buckets' offsets.
"""

import zlib
from collections.abc import Collection

import numpy as np

from roundledger.ledger.table.layout import MISSING, IntegerRows
from roundledger.server.replica.state.history_records import COMPRESSION_LEVEL
from roundledger.server.replica.state.work_rows import PARTIES, join_rows, select_party_rows
from roundledger.storage.disk import DamagedRecordError, Disk
from roundledger.storage.framing import HEADER_BYTES
from roundledger.storage.segment import SegmentFile
from roundledger.storage.snapshot import replace_segment

BUCKET_COUNT = 4096  # Part of the stored format.
_INTEGER = np.dtype("<i8")


def write_block(disk: Disk, name: str, rows: IntegerRows) -> None:
    row_numbers, columns = np.nonzero(rows[:, PARTIES] != MISSING)
    buckets = rows[:, PARTIES][row_numbers, columns] % BUCKET_COUNT
    order = buckets.argsort(kind="stable")
    used_buckets, starts = np.unique(buckets[order], return_index=True)
    payloads = [
        zlib.compress(rows[numbers].T.astype(_INTEGER).tobytes(), COMPRESSION_LEVEL)
        for numbers in np.split(row_numbers[order], starts)[1:]
    ]
    # The offset of each bucket, and then the width of a row.
    table = np.full(BUCKET_COUNT + 1, MISSING, _INTEGER)
    with replace_segment(disk, name) as segment:
        table[used_buckets], table[-1] = segment.append(payloads), rows.shape[1]
        segment.append([table.tobytes() + name.encode()])


def read_block(disk: Disk, name: str, indexes: Collection[int]) -> IntegerRows:
    """Return each row of `indexes` at least once, or raise `StorageError`."""
    table_bytes, suffix = (BUCKET_COUNT + 1) * _INTEGER.itemsize, name.encode()
    with SegmentFile(disk, name) as segment:
        record = segment.read_record(
            max(0, segment.get_size() - HEADER_BYTES - table_bytes - len(suffix))
        )
        if record[table_bytes:] != suffix:
            raise DamagedRecordError(f"{name} has the content of another file")
        table = np.frombuffer(record, _INTEGER, BUCKET_COUNT + 1)
        offsets = {table.item(index % BUCKET_COUNT) for index in indexes} - {MISSING}
        payloads = [zlib.decompress(segment.read_record(offset)) for offset in sorted(offsets)]
    parts = [np.frombuffer(item, _INTEGER).reshape(table[-1], -1).T for item in payloads]
    return select_party_rows(join_rows(parts), indexes)
