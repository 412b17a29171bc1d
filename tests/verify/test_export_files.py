"""Each reader of an export's files checks what it returns."""

import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from roundledger.protocol.digests import hash_object
from roundledger.protocol.errors import RoundledgerError, VerificationError
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.storage.local_files import write_record_file
from roundledger.training.codecs import create_codec
from roundledger.verify import downloads
from roundledger.verify.evidence.proof_files import write_proof_file
from roundledger.verify.exporting.export import export_run
from roundledger.verify.exporting.export_directory import (
    ExportDirectory,
    open_export,
    read_object,
    split_update,
    sum_update_file,
)
from roundledger.verify.exporting.export_index import read_index, read_snapshot_index
from tests.support.runs import build_test_run


def test_update_above_the_norm_cap_or_of_another_size_is_refused(tmp_path):
    recipe, path = build_test_run().run.manifest.recipe, tmp_path / "updates"
    values = np.full(recipe.parameter_count, 4 * recipe.norm_cap, np.int32)
    payload = bytes(create_codec(recipe.update_codec).encode(values, 4 * recipe.norm_cap))
    path.write_bytes(payload)
    with pytest.raises(VerificationError, match="norm"):
        sum_update_file(path, recipe, 0, 1)
    with pytest.raises(VerificationError, match="norm"):
        split_update(recipe, payload, compute_merkle_root([hash_object(payload)]))
    with pytest.raises(VerificationError, match="bytes, expected"):
        sum_update_file(path, recipe, 0, 2)
    with pytest.raises(VerificationError, match="does not match digest"):
        read_object(path, bytes(32), len(payload))
    assert sum_update_file(tmp_path / "empty round", recipe, 0, 0)[1] == []


def test_certificate_must_be_one_of_the_exported_run(finished_run, export_copy):
    with pytest.raises(VerificationError, match="not a certificate of the run"):
        ExportDirectory(export_copy, build_test_run().run).read_certificate()
    directory = open_export(export_copy, None)
    write_proof_file(
        directory.certificate_path, finished_run.query_cluster(downloads.fetch_credit_evidence, 3)
    )
    with pytest.raises(VerificationError, match="not a certificate of the run"):
        directory.read_certificate()


def test_snapshots_of_another_state_layout_are_ignored(finished_run, split_export):
    directory = open_export(split_export, None)
    assert read_snapshot_index(directory)
    index = replace(read_index(directory), state_layout=bytes(32))
    write_record_file(split_export / "index.bin", "index", index)
    assert read_snapshot_index(directory) == []
    finished_run.query_cluster(export_run, split_export)
    assert read_snapshot_index(directory)
    (split_export / "index.bin").unlink()
    with pytest.raises(RoundledgerError, match=r"index\.bin"):
        read_index(directory)


def test_repair_of_the_ledger_leaves_no_old_segment(finished_run, export_copy):
    directory = open_export(export_copy, None)
    shutil.move(directory.get_segment_path(1), directory.get_segment_path(2))
    finished_run.query_cluster(export_run, export_copy)
    assert list(directory.ledger_path.iterdir()) == [directory.get_segment_path(1)]
