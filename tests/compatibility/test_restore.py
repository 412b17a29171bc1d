"""Runs of each release can be restored. Their backup was a copy of the node directories."""

import shutil

import pytest

from roundledger.owner.directory import RunDirectory
from roundledger.storage.closing_files import PARENT_CLOSING_NAME, read_closing_file
from roundledger.verify.exporting.export_directory import open_export
from tests.support.commands import run_json


@pytest.mark.parametrize("has_nodes", [True, False], ids=["nodes", "export"])
def test_a_released_run_is_restored(root, has_nodes):
    for path in () if has_nodes else root.glob("run/nodes/*/data"):
        shutil.rmtree(path)
    options = () if has_nodes else ("--from", root / "export")
    run_json("restore", root / "run", root / "successor", *options)
    successor = RunDirectory(root / "successor")
    closing = read_closing_file(successor.path / PARENT_CLOSING_NAME).body
    exported = open_export(root / "export", None).read_certificate().finalization
    assert closing.certificate.finalization.checkpoint == exported.checkpoint
    initial = successor.read_run().manifest.initial_checkpoint
    assert initial.stripe_weights == exported.checkpoint.stripe_weights
    assert has_nodes or initial == exported.checkpoint
    convicted_indexes = {item.participant_index for item in closing.convictions}
    inherited = successor.get_node_directory("replica-0").read_inherited_invites()
    assert inherited and convicted_indexes.isdisjoint(inherited)
