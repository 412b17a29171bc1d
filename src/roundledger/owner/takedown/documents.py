"""What `data exclude` named. The ledger has only its chunks, which also hold other text.

Only encrypted copies leave `owner/`: a public hash of a short document would let anybody guess it.
"""

import secrets
from collections.abc import Collection, Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from roundledger.owner.takedown.fingerprints import (
    FINGERPRINTS_PER_FILE,
    MIN_CHUNK_BYTES,
    Fingerprint,
    build_fingerprint,
    build_lf_fingerprints,
    find_fingerprints,
    read_fingerprints,
)
from roundledger.protocol.digests import hash_values
from roundledger.protocol.encoding import Record, Unsigned
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.protocol.takedowns import (
    ChunkRange,
    list_range_indexes,
    merge_ranges,
)
from roundledger.storage.disk import FileDisk
from roundledger.storage.local_files import read_record_file, write_file, write_record_file
from roundledger.training.dataset import PartialDataset, WholeDataset
from roundledger.training.shards import SHARD_CHUNK_BYTES

_FILE_KIND = "excluded-documents"
_APPLIED_KIND = "applied-exclusion"
_DISCARD_SUFFIX = ".discarded"


class DocumentRecord(Record, frozen=True):
    # The file is written before the order that excludes these.
    ranges: Sequence[ChunkRange]
    fingerprints: Sequence[Fingerprint]
    # The start and stop of each `--bytes`, which an offline command cannot read.
    byte_ranges: Sequence[tuple[Unsigned, Unsigned]]

    def split(self, max_count: int) -> Iterator["DocumentRecord"]:
        """Yield parts with at most `max_count` fingerprints and byte ranges each."""
        for start in range(0, max(len(self.fingerprints), len(self.byte_ranges)), max_count):
            part = slice(start, start + max_count)
            yield DocumentRecord(self.ranges, self.fingerprints[part], self.byte_ranges[part])


def save_documents(directory: Path, record: DocumentRecord) -> list[Path]:
    """Return the files. No other command shares them, so the caller may delete them."""
    new_paths = []
    for part in record.split(FINGERPRINTS_PER_FILE):
        new_paths.append(path := directory / f"excluded-{secrets.token_hex(8)}.bin")
        write_record_file(path, _FILE_KIND, part)
    return new_paths


def save_applied_ranges(directory: Path, ranges: Sequence[ChunkRange]) -> None:
    """A restored ledger can lack them. Without `directory`, the file goes to the run directory."""
    name = f"{_APPLIED_KIND}-{hash_values(_APPLIED_KIND, ranges).hex()[:16]}.bin"
    path = (directory if directory.is_dir() else directory.parent) / name
    with suppress(RoundledgerError):  # `submit` needs no writable directory.
        write_record_file(path, _APPLIED_KIND, ranges)


def read_applied_ranges(directory: Path) -> tuple[ChunkRange, ...]:
    ranges: list[ChunkRange] = []
    for location in (directory, directory.parent):
        for path in location.glob(f"{_APPLIED_KIND}-*.bin"):
            ranges += read_record_file(path, _APPLIED_KIND, list[ChunkRange])
    return merge_ranges(ranges)


def list_discarded_names(directory: Path) -> set[str]:
    """Return the file names of the discarded records. A backup may still have those files."""
    return {path.stem for path in directory.glob(f"excluded-*.bin{_DISCARD_SUFFIX}")}


def _read_records(
    directory: Path, discarded_names: Collection[str] = ()
) -> dict[Path, DocumentRecord]:
    names = list_discarded_names(directory).union(discarded_names)
    paths = sorted(path for path in directory.glob("excluded-*.bin") if path.name not in names)
    return {path: read_record_file(path, _FILE_KIND, DocumentRecord) for path in paths}


def _select_records(
    directory: Path, excluded_ranges: Sequence[ChunkRange], *, is_applied: bool
) -> dict[Path, DocumentRecord]:
    applied = merge_ranges((*excluded_ranges, *read_applied_ranges(directory)))
    return {
        path: record
        for path, record in _read_records(directory).items()
        if (merge_ranges((*applied, *record.ranges)) == applied) == is_applied
    }


def read_applied_records(directory: Path) -> list[DocumentRecord]:
    """Include the hashes that `data remove` kept, and those that the run has inherited."""
    erased = DocumentRecord((), read_fingerprints(directory), ())
    return [*_select_records(directory, (), is_applied=True).values(), erased]


def read_signed_ranges(
    directory: Path, discarded_names: Collection[str] = ()
) -> tuple[ChunkRange, ...]:
    """Return the chunks of every exclusion that was signed here, and neither refused nor discarded.

    An order file that was submitted elsewhere and then lost looks like one that nobody submitted.
    `discarded_names` adds the result of `list_discarded_names` for other copies of `directory`.
    """
    records = _read_records(directory, discarded_names).values()
    signed = (item for record in records for item in record.ranges)
    return merge_ranges((*signed, *read_applied_ranges(directory)))


def list_unconfirmed_records(directory: Path, listed_ranges: Sequence[ChunkRange]) -> list[Path]:
    """Return the files of exclusions that were signed, and are not known to have been applied."""
    return list(_select_records(directory, listed_ranges, is_applied=False))


def discard_record(path: Path, listed_ranges: Sequence[ChunkRange]) -> None:
    """Delete the record of an exclusion whose order the owner never submitted."""
    if path not in _read_records(path.parent):
        raise ConfigurationError(f"{path} is not an owner/excluded-*.bin file of a run directory")
    if path not in list_unconfirmed_records(path.parent, listed_ranges):
        raise ConfigurationError(f"the exclusion of {path} was applied, which cannot be undone")
    write_file(path.with_name(path.name + _DISCARD_SUFFIX), b"")
    FileDisk(path.parent).delete_file(path.name)


def has_document_records(directory: Path, excluded_ranges: Sequence[ChunkRange]) -> bool:
    """An `owner/` of release 0.2.0, or from a backup, lacks some."""
    records = _read_records(directory).values()
    ranges = merge_ranges(item for record in records for item in record.ranges)
    return merge_ranges((*ranges, *excluded_ranges)) == ranges


def iterate_document_fingerprints(
    directory: Path, excluded_ranges: tuple[ChunkRange, ...], chunks: PartialDataset
) -> Iterator[Fingerprint]:
    records = _select_records(directory, excluded_ranges, is_applied=True).values()
    fingerprints = [item for record in records for item in record.fingerprints]
    size = chunks.spec.chunk_bytes
    for item in (range(*bounds) for record in records for bounds in record.byte_ranges):
        indexes = range(item.start // size, -(-item.stop // size))
        if len(item) >= MIN_CHUNK_BYTES and all(map(chunks.has_chunk, indexes)):
            fingerprints.append(build_fingerprint(chunks.read_range(item), is_named=True))
    yield from fingerprints
    if size != SHARD_CHUNK_BYTES:
        ranges = merge_ranges(item for record in records for item in record.ranges)
        yield from build_lf_fingerprints(_recover_cr_documents(chunks, ranges, fingerprints))


def _recover_cr_documents(
    chunks: PartialDataset, ranges: Sequence[ChunkRange], fingerprints: Sequence[Fingerprint]
) -> Iterator[bytes]:
    """A hash does not tell which line ends had a CR, but the chunks do until they are erased."""
    indexes = filter(chunks.has_chunk, list_range_indexes(ranges))
    text = b"".join(chunks.get_chunk(index).data for index in indexes)
    if b"\r" in text:
        for item, start in dict(find_fingerprints(WholeDataset(text), set(fingerprints))).items():
            yield text[start : start + item.byte_count]
