"""Releases up to 0.3.0 wrote no stamp, so their directories may be an old copy."""

import shutil

import pytest

from tests.compatibility.generate import RELEASES_DIRECTORY
from tests.support.commands import run_failing, run_json, start_cluster, wait_for_status


@pytest.mark.parametrize("name", ["0.1.0.tar.gz", "0.3.0.tar.gz"])
def test_ledger_waits_for_the_order_to_continue(name, tmp_path, monkeypatch):
    monkeypatch.setattr("roundledger.owner.requests.STATUS_TIMEOUT_MS", 60_000)
    shutil.unpack_archive(RELEASES_DIRECTORY / name, tmp_path)
    with start_cluster(path := tmp_path / "run"):
        assert "roundledger continue" in run_failing("resume", path)
        assert run_json("continue", path, "--yes")["orders"]
        run_json("resume", path)
        wait_for_status(path, lambda status: status["open_round"])
