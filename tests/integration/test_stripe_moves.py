"""`servers` replaces the only aggregator of a running cluster, over TLS and without a restart."""

import shutil
from contextlib import ExitStack

from roundledger.owner.directory import RunDirectory
from tests.integration.test_server_changes import wait_for_next_final_round
from tests.support.commands import (
    create_small_run,
    run_command,
    run_failing,
    run_json,
    start_command,
    start_volunteer,
    wait_for_status,
)
from tests.support.ports import find_free_ports


def is_active(node_name, status):
    return any(i["node_name"] == node_name and i["state"] == "active" for i in status["nodes"])


def test_run_outlasts_its_first_aggregator(tmp_path):
    path, first_port = tmp_path / "run", find_free_ports()
    owner = create_small_run(path, replica_count=1, tls_on_loopback=True, first_port=first_port)
    key_options = "--owner-key", owner.key.public_key.hex()
    urls = RunDirectory(path).read_urls().urls
    with ExitStack() as stack:
        stacks = {}

        def start_node(name):
            shutil.copytree(path / "nodes" / name, tmp_path / name, dirs_exist_ok=True)
            stacks[name] = stack.enter_context(ExitStack())
            stacks[name].enter_context(
                start_command(tmp_path / f"{name}.log", "node", tmp_path / name)
            )

        for name in urls:
            start_node(name)
        stack.enter_context(start_volunteer(path, "host"))
        wait_for_next_final_round(path)
        assert "is not one of aggregator-0" in run_failing("servers", "drain", path, "replica-0")
        assert run_json("servers", "add", path, "aggregator")["node"] == "aggregator-1"
        assert "no active aggregator" in run_failing("servers", "drain", path, "aggregator-0")
        start_node("aggregator-1")
        wait_for_status(path, lambda status: is_active("aggregator-1", status))
        assert run_json("servers", "balance", path)["move_count"] == 0

        run_json("pause", path)
        stacks["aggregator-0"].close()
        assert run_json("servers", "drain", path, " Aggregator-0", "--no-wait")["move_count"] == 1
        assert "aggregator-0 -> aggregator-1, copying" in run_command("status", path).stdout
        assert "still holds stripes" in run_failing("servers", "remove", path, "aggregator-0")
        start_node("aggregator-0")
        run_json("resume", path)
        assert run_json("servers", "drain", path, "aggregator-0")["stripe_groups"] == [[1]]
        wait_for_next_final_round(path)  # The volunteer has followed.
        assert not list((tmp_path / "aggregator-0/data").glob("stripe-*"))
        run_json("servers", "remove", path, "aggregator-0")
        stacks["aggregator-0"].close()

        wait_for_next_final_round(path)
        run_json("fetch", urls["replica-0"], *key_options, "--output", tmp_path / "checkpoint")
        run_json("export", tmp_path / "export", "--url", urls["replica-0"], *key_options)
        run_json("replay", tmp_path / "export", *key_options)
        run_json("backup", path, tmp_path / "backup")
    run_json("restore", tmp_path / "backup", tmp_path / "restored")
