"""This code opens a released run with an archive and a takedown, and that run's successor."""

import json
import re
import shutil
from contextlib import contextmanager

import pytest

from roundledger.owner.directory import RunDirectory
from roundledger.verify.replaying.replay import replay_export
from tests.compatibility.generate_lineage import DOCUMENT, LINEAGES_DIRECTORY
from tests.support.commands import run_command, run_json, start_cluster
from tests.support.runs import TEST_TEXT
from tests.support.seaweedfs import create_s3_client, start_seaweedfs


@contextmanager
def unpack_release(archive_path, tmp_path, monkeypatch):
    """Yield the unpacked files, whose nodes use a bucket with the release's objects."""
    shutil.unpack_archive(archive_path, root := tmp_path / "release")
    monkeypatch.setenv("XDG_STATE_HOME", str(root / "state"))
    (tmp_path / "seaweedfs").mkdir()
    with start_seaweedfs(tmp_path / "seaweedfs") as archive:
        client = create_s3_client(archive)
        for key, metadata in json.loads((root / "bucket/metadata.json").read_text()).items():
            data = (root / "bucket" / key).read_bytes()
            client.put_object(Bucket=archive.bucket, Key=key, Body=data, Metadata=metadata)
        for path in root.glob("**/*.toml"):
            setting = f'endpoint_url = "{archive.endpoint_url}"'
            path.write_text(re.sub(r"(?m)^endpoint_url = .*", setting, path.read_text()))
        yield root


@pytest.fixture(params=sorted(LINEAGES_DIRECTORY.iterdir()), ids=lambda path: path.name)
def root(request, tmp_path, monkeypatch):
    with unpack_release(request.param, tmp_path, monkeypatch) as root:
        yield root


@pytest.mark.parametrize(("run_name", "export_name"), [("run", "export"), ("next", "next-export")])
def test_nodes_serve_what_the_release_exported(root, run_name, export_name):
    key_option = "--owner-key", (root / "owner-key.txt").read_text()
    expected = replay_export(root / export_name)
    for path in root.glob(f"{run_name}/nodes/*/data/**/*.backup"):
        path.unlink()  # The export must then read the archive's objects.
    with start_cluster(root / run_name) as cluster:
        url = cluster["node_urls"]["replica-0"]
        # Copied replicas serve only reads, and the other run is off.
        options = "--skip-freshness", "--skip-ancestors"
        run_json("export", root / "again", "--url", url, *key_option, *options)
    report = replay_export(root / "again")
    assert report.final_checkpoint_digest == expected.final_checkpoint_digest


def test_successor_refuses_the_document_that_its_parent_removed(root):
    run_json("verify", root / "checkpoint", "--owner-key", (root / "owner-key.txt").read_text())
    assert RunDirectory(root / "next").read_run().manifest.parent
    (root / "text.txt").write_bytes(TEST_TEXT[:100] + DOCUMENT + TEST_TEXT[-30_000:])
    with start_cluster(root / "next"):
        result = run_command("hand-over", root / "next", root / "third", "--skip-ancestors")
    assert result.returncode == 1 and "excluded data" in result.stderr
