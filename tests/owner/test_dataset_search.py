"""The search behind `data exclude --document`."""

import asyncio
import codecs
import random
from unittest.mock import AsyncMock, Mock

import pytest

from roundledger.owner.takedown import fingerprints
from roundledger.owner.takedown import search as dataset_search
from roundledger.owner.takedown.excluded_data import ExcludedData
from roundledger.owner.takedown.fingerprints import build_fingerprint, find_fingerprints
from roundledger.owner.takedown.planner import TakedownPlanner
from roundledger.owner.takedown.search import find_occurrences
from roundledger.protocol.api.reads import IncidentsReply
from roundledger.protocol.contributions import Slot
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.history import Conviction, Offence, PardonedConviction
from roundledger.protocol.orders import RemoveData
from roundledger.protocol.replies import Position
from roundledger.protocol.takedowns import (
    ChunkRange,
    RemovedChunks,
    RoundReaders,
    list_range_indexes,
)
from roundledger.training.dataset import WholeDataset, hash_chunk
from tests.support.commands import create_small_run

TEXT = random.Random(0).randbytes(20_000).hex().encode()


def erase_chunks(text, ranges, chunk_bytes=4096):
    chunks = (text[index * chunk_bytes :][:chunk_bytes] for index in list_range_indexes(ranges))
    return WholeDataset(text, chunk_bytes, RemovedChunks(ranges, tuple(map(hash_chunk, chunks))))


def locate_document(tmp_path, dataset, document):
    planner = TakedownPlanner(create_small_run(tmp_path / "run").directory, Mock())
    planner._reader = Mock(fetch_takedowns=AsyncMock())
    planner._downloader = Mock(fetch_text=AsyncMock(return_value=dataset))
    (tmp_path / "document").write_bytes(document)
    return list_range_indexes(asyncio.run(planner.locate_chunks([], [tmp_path / "document"], "")))


def test_a_copy_is_found_on_all_sides_of_erased_chunks(tmp_path):
    document = TEXT[4000:25_000]
    dataset = erase_chunks(TEXT + document, (ChunkRange(1, 2), ChunkRange(4, 5)))
    assert locate_document(tmp_path, dataset, document) == [0, 2, 3, 5, 6, *range(9, 15)]


def test_line_ends_and_a_byte_order_mark_do_not_matter(tmp_path):
    document = codecs.BOM_UTF8 + b"one\r\ntwo\r\n"
    assert locate_document(tmp_path, WholeDataset(TEXT + b"one\ntwo\n"), document) == [9]


@pytest.mark.parametrize("is_decoded", [False, True])
def test_every_surviving_chunk_of_a_copy_is_found(monkeypatch, is_decoded):
    generator, decode_chunk = random.Random(1), (lambda _, data: data) if is_decoded else None
    monkeypatch.setattr(dataset_search, "SEARCH_BATCH_CHUNKS", 2)
    monkeypatch.setattr(dataset_search, "MAX_UNINDEXED_PATTERN_COUNT", int(is_decoded))
    for _ in range(300):
        start = 8 * generator.randrange(60)
        stop, erased = start + 8 * generator.randrange(1, 30), generator.sample(range(0, 45, 2), 3)
        ranges = tuple(ChunkRange(index, index + 1) for index in sorted(erased))
        dataset = erase_chunks(TEXT[:720], ranges, 16)
        found = find_occurrences(dataset, [TEXT[start:stop]], decode_chunk)
        indexes = {offset // 16 for _, byte_range in found for offset in byte_range}
        assert indexes == {offset // 16 for offset in range(start, stop)} - set(erased)


@pytest.mark.parametrize("has_digests", [True, False])
@pytest.mark.parametrize("index", [0, 3])
def test_erased_chunks_are_recognized_in_another_dataset(has_digests, index):
    removed = erase_chunks(TEXT, (ChunkRange(index, index + 2),)).removed
    excluded = ExcludedData(
        WholeDataset(TEXT), [], removed if has_digests else RemovedChunks(removed.ranges)
    )
    with pytest.raises(ConfigurationError, match="excluded data"):
        excluded.check_dataset(WholeDataset(b"new" * index + TEXT + b"new"))
    offset = 4096 * (index + 1)
    excluded.check_dataset(WholeDataset(TEXT[: offset - 50] + TEXT[offset + 50 :]))


def test_removal_names_the_verdicts_that_can_hold_the_text(tmp_path):
    def convict(log_index, round_number, offence=Offence.FALSE_OPERATION):
        return Conviction(0, log_index, offence, Slot(round_number, bytes(32), 0), None)

    convictions = [convict(10, 1), convict(11, 2), convict(12, 1, Offence.EQUIVOCATION)]
    pardons = (PardonedConviction(convict(5, 1), 6, 1),)
    incidents = IncidentsReply(Position(0, 12), tuple(convictions), (), (), pardons=pardons)
    planner = TakedownPlanner(create_small_run(tmp_path).directory, Mock())
    planner._reader = Mock(fetch_incidents=AsyncMock(return_value=incidents))
    removal = RemoveData(RemovedChunks(), (RoundReaders(1, (0,)),))
    assert asyncio.run(planner.list_proof_indexes(removal)) == [5, 10]


@pytest.mark.parametrize("is_decoded", [False, True])
def test_fingerprints_of_any_length_are_found_at_any_offset(monkeypatch, is_decoded):
    monkeypatch.setattr(fingerprints, "SEARCH_BATCH_CHUNKS", 2)
    generator, dataset = random.Random(2), WholeDataset(TEXT[:1001], 24)
    decode_chunk = (lambda _, data: data) if is_decoded else None
    for length in range(1, 200):
        start = generator.choice([0, 1001 - length, generator.randrange(1001 - length)])
        document = TEXT[start : start + length]
        items = [build_fingerprint(document), build_fingerprint(b"x" * generator.randrange(1, 99))]
        expected = [index for index in range(1001) if dataset.text.startswith(document, index)]
        if is_decoded:
            expected = [index // 24 * 24 for index in expected]
        assert (
            sorted(offset for _, offset in find_fingerprints(dataset, items, decode_chunk))
            == expected
        )


def test_many_patterns_are_searched_only_in_the_batches_that_can_hold_them(monkeypatch):
    search = Mock(wraps=dataset_search._iterate_offsets)
    monkeypatch.setattr(dataset_search, "_iterate_offsets", search)
    monkeypatch.setattr(dataset_search, "SEARCH_BATCH_CHUNKS", 1)
    starts = range(0, len(TEXT) - 64, 101)
    found = find_occurrences(WholeDataset(TEXT), [TEXT[start : start + 64] for start in starts])
    assert sorted(item.start for _, item in found) == list(starts)
    assert search.call_count < 3 * len(starts)


def test_fragment_between_two_erased_ranges_implies_its_exact_range():
    dataset = erase_chunks(TEXT, (ChunkRange(0, 3), ChunkRange(4, 8)))
    found = find_occurrences(dataset, [TEXT[9000:20_000]], includes_erased=True)
    assert set(found) == {(0, range(9000, 20_000))}
