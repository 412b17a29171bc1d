"""`servers` replaces every replica of a running cluster, over TLS and without a restart."""

import asyncio
import shutil
import time
import tomllib
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from roundledger.client.enrollment.invitation import format_invitation
from roundledger.network.http_transport import HttpTransport
from roundledger.owner.directory import RunDirectory
from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.health import GET_HEALTH
from roundledger.protocol.replies import UnavailableError
from roundledger.verify.watch.supervisor import LOCATION_NAME
from tests.support.commands import (
    TIMEOUT_SECONDS,
    create_small_run,
    run_command,
    run_failing,
    run_json,
    start_command,
    start_volunteer,
    wait_for_status,
)
from tests.support.ports import find_free_ports


def wait_for_next_final_round(path):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while run_command("status", path).returncode and time.monotonic() < deadline:
        time.sleep(0.2)
    head_round = wait_for_status(path, lambda status: status["is_serving"])["head_round"]
    return wait_for_status(path, lambda status: status["final_round"] > head_round)


def get_state(status, node_name):
    return next((node["state"] for node in status["nodes"] if node["node_name"] == node_name), None)


def wait_until_saved(watch_directory, url):
    path, deadline = watch_directory / LOCATION_NAME, time.monotonic() + TIMEOUT_SECONDS
    while not (path.exists() and url.encode() in path.read_bytes()):
        assert time.monotonic() < deadline, f"the watcher has not saved {url}"
        time.sleep(0.1)


def test_run_outlasts_all_of_its_first_replicas(tmp_path):
    path, first_port = tmp_path / "run", find_free_ports()
    owner = create_small_run(path, replica_count=1, tls_on_loopback=True, first_port=first_port)
    key_options, directory = ("--owner-key", owner.key.public_key.hex()), RunDirectory(path)
    first_url = directory.read_urls().urls["replica-0"]
    # As on its own server, which the owner's commands cannot write to.
    shutil.copytree(path / "nodes", servers := tmp_path / "servers")
    shutil.copytree(servers / "replica-0", tmp_path / "leaked")
    with ExitStack() as stack:
        stacks = {}

        def start_node(name):
            stacks[name] = stack.enter_context(ExitStack())
            stacks[name].enter_context(
                start_command(tmp_path / f"{name}.log", "node", servers / name)
            )

        def start_host(name, token):
            arguments = "join", token, "--state-directory", tmp_path / name
            return start_command(tmp_path / f"{name}.log", *arguments)

        for name in directory.read_urls().urls:
            start_node(name)
        stack.enter_context(start_volunteer(path, "host"))
        wait_for_next_final_round(path)
        invite = run_command("invite", path).stdout
        link = run_json("sign-up", "create", path, "--quota", 1, "--operator", "lab")["link"]
        # The invite of this volunteer names no aggregator, like one of an earlier release.
        earlier = replace(owner.issue_invitations(1)[0], replica_urls=(first_url,))
        with start_host("stopped-host", format_invitation(earlier)):
            wait_for_status(path, lambda _: any(tmp_path.glob("stopped-host/*.urls")))
            wait_for_status(path, lambda status: status["host_count"] == 2)
        run_json("fetch", first_url, *key_options, "--output", tmp_path / "old")
        watch = "watch", first_url, *key_options, "--samples", 0, "--state-directory"
        checked_round = run_json(*watch, tmp_path / "stopped", "--once")["checked_round"]
        stack.enter_context(start_command(tmp_path / "watch.log", *watch, tmp_path / "running"))
        wait_until_saved(tmp_path / "running", first_url)
        assert "add another first" in run_failing("servers", "remove", path, "replica-0")
        assert "holds stripes" in run_failing("servers", "remove", path, "aggregator-0")

        for name in "replica-1", "replica-2":
            assert run_json("servers", "add", path, "replica")["node"] == name
            result = run_command("servers", "promote", path, name, "--timeout", 0)
            assert result.returncode == 1 and f"{name} does not answer" in result.stderr
            shutil.copytree(path / "nodes" / name, servers / name)
            start_node(name)
            wait_for_status(path, lambda status, name=name: get_state(status, name) == "learner")
            assert name in run_json("servers", "promote", path, name)["voters"]
        wait_until_saved(tmp_path / "running", directory.read_urls().urls["replica-2"])
        for _ in range(2):
            report = run_json("servers", "remove", path, " Replica-0")
            assert report["voters"] == ["replica-1", "replica-2"]
        status = wait_for_next_final_round(path)  # The volunteer has followed.
        assert "replica-0" not in [node["node_name"] for node in status["nodes"]]

        assert run_json(*watch, tmp_path / "stopped", "--once")["checked_round"] > checked_round

        stacks["replica-0"].close()
        with (
            start_host("invited", invite),
            start_host("linked", link),
            start_host("stopped-host", format_invitation(earlier)),
        ):
            wait_for_status(path, lambda status: status["online_host_count"] == 4)

        # After a power cut, a wiped referee finds replicas that its node.toml does not name.
        for name in (names := list(directory.read_urls().urls)):
            stacks[name].close()
        shutil.rmtree(servers / "referee-0/data")
        stacks["replica-0"].close()
        stack.enter_context(start_command(tmp_path / "leaked.log", "node", tmp_path / "leaked"))
        for name in names:
            start_node(name)
        wait_for_next_final_round(path)

        url = directory.read_urls().urls["replica-2"]
        run_json("fetch", url, *key_options, "--output", tmp_path / "new")
        for name in "old", "new":
            run_json("verify", tmp_path / name, *key_options)
        run_json("export", tmp_path / "export", "--url", url, *key_options)
        run_json("replay", tmp_path / "export", *key_options)
        run_json("backup", path, tmp_path / "backup")
        run_json("hand-over", path, tmp_path / "successor", "--draft")
        draft = tomllib.loads((tmp_path / "successor/run.toml").read_text())
        assert draft["cluster"]["replica_count"] == 2

        async def call_removed_replica():
            async with HttpTransport({"old": first_url}, directory.read_trust()) as transport:
                while True:
                    with pytest.raises(UnavailableError) as caught:
                        await transport.call("old", GET_HEALTH, Empty(), timeout_ms=60_000)
                    if "the owner has removed replica-0" in str(caught.value):
                        return
                    await asyncio.sleep(0.1)  # It has yet to start.

        # A copy of its first directory is running, with a certificate that the owner has issued.
        asyncio.run(asyncio.wait_for(call_removed_replica(), TIMEOUT_SECONDS))
    run_json("restore", tmp_path / "backup", tmp_path / "restored")
    assert RunDirectory(tmp_path / "restored").list_replica_names() == ["replica-0", "replica-1"]
