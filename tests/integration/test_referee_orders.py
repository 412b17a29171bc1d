"""Orders replace the only referee of a running cluster, over TLS and without a restart."""

from tests.support.commands import (
    create_small_run,
    run_command,
    run_failing,
    run_json,
    start_command,
    wait_for_status,
)
from tests.support.ports import find_free_ports


def list_referees(status):
    return [node["node_name"] for node in status["nodes"] if "referee" in node["node_name"]]


def test_added_referee_takes_over_from_a_removed_one(tmp_path):
    path = tmp_path / "run"
    create_small_run(path, 2, replica_count=1, tls_on_loopback=True, first_port=find_free_ports())
    with start_command(tmp_path / "up.log", "up", path, "--json") as cluster:
        cluster.stdout.readline()
        assert "only referee" in run_failing("amend", "remove-referee", path, "referee-0")
        peer_files = {item: item.read_bytes() for item in path.glob("nodes/*/peers.pem")}
        run_json("amend", "add-referee", path)
        for item, data in peer_files.items():
            item.write_bytes(data)  # As on servers to which the owner copies nothing.
        run_json("amend", "remove-referee", path, "referee-0")
        wait_for_status(path, lambda status: list_referees(status) == ["referee-1"])
        join = ("join", run_command("invite", path).stdout, "--state-directory", tmp_path / "host")
        with start_command(tmp_path / "host.log", *join):
            # The only host cannot audit itself, so finality needs a referee.
            assert (
                wait_for_status(path, lambda status: status["head_round"] == 2)["final_round"] == 0
            )
            with start_command(tmp_path / "referee.log", "node", path / "nodes/referee-1"):
                wait_for_status(path, lambda status: status["is_run_complete"])
