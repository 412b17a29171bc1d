"""The checkpoints that a witness has cosigned in one run: one fixed-size record per round.

A signature is deterministic, so it is computed for each request. Every call blocks.
"""

from contextlib import closing, suppress
from typing import NamedTuple

from roundledger.protocol.digests import DIGEST_BYTES, Digest, hash_values
from roundledger.protocol.errors import ForkError
from roundledger.storage.disk import Disk, File, MissingFileError

_TIME_BYTES, _CHECKSUM_BYTES = 8, 8
RECORD_BYTES = DIGEST_BYTES + _TIME_BYTES + _CHECKSUM_BYTES


class CosignedRound(NamedTuple):
    round_number: int
    checkpoint_digest: Digest
    time_seconds: int


def _encode_record(item: CosignedRound) -> bytes:
    checksum = hash_values("cosigned", *item)[:_CHECKSUM_BYTES]
    return item.checkpoint_digest + item.time_seconds.to_bytes(_TIME_BYTES) + checksum


def _read_record(file: File, round_number: int) -> CosignedRound | None:
    """Return None for a round before the witness began, and for a damaged record."""
    data = file.read((round_number - 1) * RECORD_BYTES, RECORD_BYTES)
    time_seconds = int.from_bytes(data[DIGEST_BYTES : DIGEST_BYTES + _TIME_BYTES])
    item = CosignedRound(round_number, data[:DIGEST_BYTES], time_seconds)
    return item if _encode_record(item) == data else None


class CosignatureLog:
    def __init__(self, disk: Disk, run_id: Digest) -> None:
        self._disk = disk
        self._name = f"{run_id.hex()}/cosignatures.bin"

    def read_record(self, round_number: int) -> tuple[CosignedRound | None, int]:
        """Also return the last round of the log."""
        with suppress(MissingFileError), closing(self._disk.open_file(self._name)) as file:
            last_round = file.get_size() // RECORD_BYTES
            is_listed = round_number <= last_round
            return _read_record(file, round_number) if is_listed else None, last_round
        return None, 0

    def append_records(self, items: list[CosignedRound]) -> None:
        """`items` are of ascending rounds. Those that the log has already must be equal.

        A power cut can tear any record behind the last sync. The caller keeps `items` durable
        until this returns, so the log is written again from the first of them that it lacks.
        """
        with closing(self._disk.open_file(self._name, create=True)) as file:
            count = file.get_size() // RECORD_BYTES
            while count >= items[0].round_number and not _read_record(file, count):
                count -= 1
            held = {i.round_number: _read_record(file, i.round_number) for i in items}
            for item in items:
                record = held[item.round_number]
                if record and record.checkpoint_digest != item.checkpoint_digest:
                    raise ForkError(
                        f"this witness has cosigned another checkpoint of round {item.round_number}"
                    )
            # An equal later checkpoint shows that the damaged record was of the same history.
            first_missing = next((number for number in held if not held[number]), count + 1)
            if all(number in held for number in range(first_missing, count + 1)):
                count = min(count, first_missing - 1)
            file.truncate(count * RECORD_BYTES)
            buffers = list[bytes]()
            for item in items:
                if item.round_number > count:
                    gap = bytes((item.round_number - count - 1) * RECORD_BYTES)
                    buffers += gap, _encode_record(held[item.round_number] or item)
                    count = item.round_number
            file.append(buffers)
            file.sync()
