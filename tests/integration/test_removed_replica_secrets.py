"""`servers remove` replaces the beacon chain that the removed replica's directory holds."""

import asyncio
import shutil
from contextlib import ExitStack

from roundledger.owner.ordering.orders import fetch_orders
from roundledger.owner.requests import open_session
from roundledger.protocol.orders import ReplaceBeacon
from roundledger.server.config import NodeDirectory
from tests.integration.test_server_changes import wait_for_next_final_round
from tests.support.commands import (
    create_small_run,
    run_command,
    run_json,
    start_command,
    start_volunteer,
    wait_for_status,
)
from tests.support.ports import find_free_ports


async def fetch_commitments(owner):
    async with open_session(owner.directory) as session:
        actions = [order.body.action for order in await fetch_orders(session, owner.run)]
    return [action.commitment for action in actions if isinstance(action, ReplaceBeacon)]


def test_removed_replica_predicts_no_later_draw(tmp_path):
    path, servers = tmp_path / "run", tmp_path / "servers"
    owner = create_small_run(
        path, replica_count=5, copy_count=1, tls_on_loopback=True, first_port=find_free_ports()
    )
    # As on their own servers, which the owner's commands cannot write to.
    shutil.copytree(path / "nodes", servers)

    def list_holders(commitment):
        return [
            item.name
            for item in sorted(servers.glob("replica-*"))
            if any(chain.commitment == commitment for chain in NodeDirectory(item).read_beacons())
        ]

    with ExitStack() as stack:
        stacks = {
            name: stack.enter_context(ExitStack()) for name in owner.directory.read_urls().urls
        }

        def start_node(name):
            command = start_command(tmp_path / f"{name}.log", "node", servers / name)
            stacks[name].enter_context(command)

        for name in stacks:
            start_node(name)
        stack.enter_context(start_volunteer(path, "host"))
        wait_for_next_final_round(path)
        stacks["replica-4"].close()

        result = run_command("servers", "remove", path, "replica-0")

        assert result.returncode == 0 and "replica-4 lacks the new beacon chain" in result.stderr
        [commitment] = asyncio.run(fetch_commitments(owner))
        assert list_holders(commitment) == ["replica-1", "replica-2", "replica-3"]
        # The documented unit mounts keys/ read-only.
        assert len(list(servers.glob("replica-1/keys/beacon-*"))) == 1
        wait_for_next_final_round(path)
        start_node("replica-4")
        wait_for_status(path, lambda status: "key_missing" in str(status))
        run_json("servers", "remove", path, "replica-0")
        assert asyncio.run(fetch_commitments(owner)) == [commitment]
        assert "replica-4" in list_holders(commitment)
        wait_for_status(path, lambda status: "key_missing" not in str(status))
        stacks["replica-0"].close()
