"""This code opens a released run with changed servers, its backup and its restored successor."""

import pytest

from roundledger.owner.directory import RunDirectory
from roundledger.storage.closing_files import PARENT_CLOSING_NAME, read_closing_file
from roundledger.verify.replaying.replay import replay_export
from tests.compatibility.generate_restoration import FORGER, RESTORATIONS_DIRECTORY
from tests.integration.test_released_lineage import unpack_release
from tests.support.commands import run_json, start_cluster


@pytest.fixture(params=sorted(RESTORATIONS_DIRECTORY.iterdir()), ids=lambda path: path.name)
def root(request, tmp_path, monkeypatch):
    with unpack_release(request.param, tmp_path, monkeypatch) as root:
        yield root


@pytest.mark.parametrize(("run_name", "export_name"), [("run", "export"), ("next", "next-export")])
def test_nodes_serve_what_the_release_exported(root, run_name, export_name):
    key_option = "--owner-key", (root / "owner-key.txt").read_text()
    expected = replay_export(root / export_name)
    with start_cluster(root / run_name) as cluster:
        url = cluster["node_urls"]["replica-0"]
        # Copied replicas serve only reads, and the other run is off.
        options = "--skip-freshness", "--skip-ancestors"
        run_json("export", root / "again", "--url", url, *key_option, *options)
    report = replay_export(root / "again")
    assert report.final_checkpoint_digest == expected.final_checkpoint_digest


@pytest.mark.parametrize("source_name", ["backup", "run"])
def test_restore_reaches_the_checkpoint_that_the_release_restored(root, source_name):
    run_json("restore", root / source_name, root / "again")
    expected, restored = (RunDirectory(root / name) for name in ("next", "again"))
    checkpoints = [item.read_run().manifest.initial_checkpoint for item in (expected, restored)]
    assert checkpoints[0] == checkpoints[1]
    closing = read_closing_file(restored.path / PARENT_CLOSING_NAME).body
    assert closing.certificate.finalization.checkpoint == checkpoints[0]
    assert FORGER in restored.get_node_directory("replica-0").read_inherited_invites()
    assert list(restored.path.glob("shards/added-*"))
