"""A copy of the node directories was the backup of earlier releases."""

from roundledger.owner.directory import RunDirectory
from roundledger.storage.closing_files import PARENT_CLOSING_NAME, read_closing_file
from tests.support.commands import run_json


def test_a_released_run_is_restored_from_its_export(root):
    run_json("restore", root / "run", root / "successor", "--from", root / "export")
    manifest = RunDirectory(root / "successor").read_run().manifest
    closing = read_closing_file(root / "successor" / PARENT_CLOSING_NAME).body
    assert manifest.initial_checkpoint == closing.certificate.finalization.checkpoint
