"""Applicants that wait for approval while the owner replaces the servers."""

from contextlib import ExitStack

from roundledger.owner.directory import RunDirectory
from tests.owner.test_sign_up import create_link, start_join, wait_for_queue, wait_for_value
from tests.support.commands import (
    create_small_run,
    run_command,
    run_json,
    start_command,
    wait_for_status,
)
from tests.support.ports import find_free_ports


def test_running_and_stopped_applicants_outlast_the_replicas_of_their_link(tmp_path):
    create_small_run(path := tmp_path / "run", replica_count=1, first_port=find_free_ports())
    link = create_link(path, "--quota", 2)["link"]
    with ExitStack() as stack:

        def start_node(name):
            log_path = tmp_path / f"{name}.log"
            stack.enter_context(start_command(log_path, "node", path / "nodes" / name))

        for name in RunDirectory(path).read_urls().urls:
            start_node(name)
        wait_for_value(lambda: run_command("status", path).returncode == 0)
        stack.enter_context(start_join(tmp_path, "running", link, "--name", "Running"))
        with start_join(tmp_path, "stopped", link, "--name", "Stopped"):
            wait_for_queue(path, 2)
        for name in "replica-1", "replica-2":
            run_json("servers", "add", path, "replica")
            start_node(name)
            run_json("servers", "promote", path, name)
        run_json("servers", "remove", path, "replica-0")
        stack.enter_context(start_join(tmp_path, "stopped", link, "--name", "Stopped"))
        assert wait_for_queue(path, 2).keys() == {"Running", "Stopped"}
        run_json("sign-up", "approve", path, "--all")
        wait_for_status(path, lambda status: status["host_count"] == 2 and status["head_round"])
