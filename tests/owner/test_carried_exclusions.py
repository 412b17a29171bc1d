"""What a successor's checks and copies make of erased chunks."""

import random

import pytest
from msgspec.structs import replace

from roundledger.owner.setup.settings import AuditSettings, RunSettings
from roundledger.owner.succession.carried_data import carry_datasets
from roundledger.owner.succession.successor_draft import apply_signed_terms, check_later_amendments
from roundledger.owner.takedown.excluded_data import ExcludedData, ExcludedDataError
from roundledger.protocol.added_data import AddedDataset, get_chunk_indexes
from roundledger.protocol.amendments import TrainingAmendment, TrainingChange
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.orders import AmendAuditPolicy, Order
from roundledger.protocol.signatures import Signed
from roundledger.protocol.takedowns import ChunkRange, RemovedChunks
from roundledger.training.dataset import DEFAULT_CHUNK_BYTES, PartialDataset, WholeDataset
from tests.support.commands import create_small_run

TEXT = random.Random(0).randbytes(8 * DEFAULT_CHUNK_BYTES - 100)


def build_excluded_data(text, erased):
    """The removal has no digests, like that of shards."""
    dataset = WholeDataset(text)
    chunks = PartialDataset(dataset.spec)
    for index in set(range(8)) - set(range(erased.start, erased.stop)):
        chunks.add_chunk(dataset.get_chunk(index))
    return ExcludedData(chunks, [], RemovedChunks((erased,)))


def test_an_erased_end_is_found_by_its_length():
    excluded = build_excluded_data(TEXT, ChunkRange(6, 8))
    with pytest.raises(ExcludedDataError):
        excluded.check_dataset(WholeDataset(b"Another start. " + TEXT))
    kept = TEXT[: 6 * DEFAULT_CHUNK_BYTES]
    for text in kept, kept + b"Another end.", kept.ljust(len(TEXT), b"\0"):
        excluded.check_dataset(WholeDataset(b"Another start. " + text))


def test_removed_zeros_are_no_copy():
    size = DEFAULT_CHUNK_BYTES
    dataset = WholeDataset(TEXT[: 2 * size] + bytes(size) + TEXT[3 * size :])
    build_excluded_data(dataset.text, ChunkRange(2, 3)).check_dataset(dataset)
    with pytest.raises(ExcludedDataError):
        build_excluded_data(dataset.text, ChunkRange(2, 4)).check_dataset(dataset)


def test_wholly_excluded_datasets_keep_their_indexes_and_weights(tmp_path):
    datasets = [WholeDataset(bytes([index]) + TEXT) for index in range(4)]
    added = [
        AddedDataset(index=index, spec=datasets[index].spec, weight_ppm=1000 * index)
        for index in (1, 2, 3)
    ]
    training = [TrainingAmendment(change=TrainingChange(dataset=i), first_round=1) for i in added]
    *excluded, kept = (get_chunk_indexes(item.index, item.spec) for item in added)
    actions, ranges = carry_datasets(
        training,
        [ChunkRange(item.start, item.stop) for item in excluded],
        lambda index: datasets[3].get_chunk_data(index - kept.start),
        tmp_path,
        datasets[0].spec,
    )
    carried = [item.change.dataset for item in actions]
    assert [(item.index, item.weight_ppm) for item in carried] == [(1, 1000), (2, 2000), (3, 3000)]
    assert carried[2] == added[2]
    spans = (get_chunk_indexes(item.index, item.spec) for item in carried[:2])
    assert ranges == tuple(ChunkRange(item.start, item.stop) for item in spans)


def test_a_draft_with_a_later_order_is_outdated_by_a_still_later_one(tmp_path):
    manifest = create_small_run(tmp_path / "run").run.manifest
    orders = [
        Signed(Order(number, AmendAuditPolicy(AuditSettings(audit_rate=rate).build_policy())), b"")
        for number, rate in ((5, 0.5), (6, 0.25))
    ]
    draft = replace(apply_signed_terms(RunSettings(), manifest, orders[:1]), parent_order_count=0)
    check_later_amendments(draft, manifest, orders[:1])
    with pytest.raises(ConfigurationError, match=r"audit_rate was amended from 0\.5 to 0\.25"):
        check_later_amendments(draft, manifest, orders)
