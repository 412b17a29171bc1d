"""`invite` for a run that opens no further round."""

from roundledger.cli.orders import issue_order
from roundledger.protocol.orders import HandOver
from tests.support.commands import (
    create_small_run,
    run_command,
    run_failing,
    run_json,
    start_cluster,
    wait_for_status,
)
from tests.support.runs import TEST_TEXT


def test_a_complete_run_invites_only_for_audits(tmp_path, monkeypatch):
    monkeypatch.setattr("roundledger.owner.requests.STATUS_TIMEOUT_MS", 60_000)
    monkeypatch.setattr("roundledger.owner.setup.creation.load_default_text", lambda: TEST_TEXT)
    path = create_small_run(tmp_path / "old", last_round=1, replica_count=1).directory.path
    with start_cluster(path):
        run_json("join", run_command("invite", path).stdout, "--state-directory", tmp_path / "host")
        wait_for_status(path, lambda status: status["is_run_complete"])
        assert "has ended" in run_failing("invite", path, "--role", "host")
        arguments = ("--round", 1, "--host", 0, "--state-directory", tmp_path / "auditor")
        assert run_json("audit", run_command("invite", path).stdout, *arguments)["is_correct"]

        issue_order(path, HandOver(("http://127.0.0.1:1",), False), None, as_json=True)
        assert "handed over" in run_failing("invite", path)
        run_json("hand-over", path, tmp_path / "new")
    assert "handed over" in run_failing("invite", path)
    assert len(run_json("invite", path, "--role", "auditor")["invites"]) == 1
