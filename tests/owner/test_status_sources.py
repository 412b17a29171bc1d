"""`status` takes an invite, and never prints it."""

from tests.support.commands import (
    create_small_run,
    run_command,
    run_failing,
    run_json,
    start_cluster,
)


def test_status_of_an_invite(tmp_path):
    run = create_small_run(tmp_path, replica_count=1).run
    with start_cluster(tmp_path):
        invite = run_command("invite", tmp_path).stdout
        assert run_json("status", f" {invite}")["run_id"] == run.run_id.hex()
    error = run_failing("status", invite[:-9])
    assert "truncated" in error and invite[4:40] not in error
