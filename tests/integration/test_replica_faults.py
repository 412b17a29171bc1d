"""Wrong values, lost data and a distant leader, on real processes with real hosts."""

import asyncio
import os
import re
import signal
from contextlib import asynccontextmanager

import pytest

from roundledger.protocol.api.common import Read
from roundledger.protocol.api.reads import GET_STATUS
from roundledger.server.ledger_identity.follower_anchor import ANCHOR_NAME
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.cluster.support import TIMEOUT_SECONDS, start_test_run
from tests.integration import corruptible_node
from tests.simulation.loop import wait_until
from tests.support.restores import imitate_volume_snapshot

HOST_COUNT = 4
REPLICA_NAMES = ["replica-0", "replica-1", "replica-2"]


async def wait_for_rounds(test_run):
    last_round = test_run.observer.state.head_round + 3
    await test_run.wait_for_state(lambda state: state.final_round >= last_round)


async def wait_for_log_text(test_run, node_name, text):
    path = test_run.cluster.nodes[node_name].log_path
    await wait_until(lambda: text in path.read_text(), 1000 * TIMEOUT_SECONDS, interval_ms=100)


@asynccontextmanager
async def start_checked_run(path, **options):
    """After the block, the run must continue, convict nobody and replay."""
    async with start_test_run(path / "run", HOST_COUNT, **options) as test_run:
        await test_run.start_hosts(HOST_COUNT, is_auditor=True)
        await wait_for_rounds(test_run)
        yield test_run
        await wait_for_rounds(test_run)
        await export_run(test_run.connection.session, test_run.run, path / "export")
    report = replay_export(path / "export", test_run.run.manifest.owner_key)
    assert report.final_rounds >= 6 and not (report.convictions or report.probations)


def test_wrong_commit_and_wrong_state_heal_without_a_supervisor(tmp_path):
    async def run_scenario():
        async with start_checked_run(tmp_path) as test_run:
            cluster = test_run.cluster
            cluster.node_modules |= dict.fromkeys(REPLICA_NAMES, corruptible_node.__name__)
            cluster.restart_nodes(*REPLICA_NAMES)
            await cluster.wait_until_ready()
            for signal_number, text in [
                (signal.SIGUSR2, "no majority reported the commit"),
                (signal.SIGUSR1, "differs from that of 2 replicas"),
            ]:
                name = await cluster.find_leader()
                os.kill(pid := cluster.get_pids()[name], signal_number)
                await wait_for_log_text(test_run, name, text)
                await wait_for_rounds(test_run)
                await cluster.wait_until_ready()
                assert cluster.get_pids()[name] == pid

    asyncio.run(run_scenario())


def test_wrong_settings_keys_and_manifest_heal_without_a_supervisor(tmp_path):
    async def run_scenario():
        async with start_checked_run(tmp_path) as test_run:
            cluster, name = test_run.cluster, REPLICA_NAMES[0]
            cluster.node_modules[name] = corruptible_node.__name__
            cluster.restart_nodes(name)
            pid = cluster.get_pids()[name]
            subjects = [
                "settings",
                "signing_keys",
                "beacons",
                "manifest",
                "peer_addresses",
                "peer_keys",
            ]
            texts = [f"the node's {subject} changed in memory" for subject in subjects]
            for offset, text in enumerate([*texts, "one callback of the event loop"]):
                await cluster.wait_until_ready()
                os.kill(pid, signal.SIGRTMIN + offset)
                await wait_for_log_text(test_run, name, text)
            await cluster.wait_until_ready()
            assert cluster.get_pids()[name] == pid

    asyncio.run(run_scenario())


def test_replicas_on_empty_directories_run_no_round(tmp_path):
    async def run_scenario():
        async with start_checked_run(tmp_path) as test_run:
            cluster = test_run.cluster
            cluster.kill_nodes(*cluster.nodes)
            for name in REPLICA_NAMES:
                await cluster.copy_node_data(name, tmp_path / name)
                await cluster.wipe_node(name)
            cluster.start_nodes(*cluster.nodes)
            for name in REPLICA_NAMES:
                await wait_for_log_text(test_run, name, "problem ledger_missing")
                status = await test_run.retry_call(name, GET_STATUS, Read())
                assert not status.is_serving and status.position.log_index == 0
            for name in REPLICA_NAMES:
                await cluster.restore_node_data(name, tmp_path / name)
                imitate_volume_snapshot(cluster.nodes[name].data_directory)
            cluster.start_nodes(*REPLICA_NAMES)

    asyncio.run(run_scenario())


@pytest.mark.parametrize("first_role", ["referee", "aggregator"])
def test_followers_refuse_replicas_that_start_empty_on_new_machines(tmp_path, first_role):
    """A replica that knows of the fork admits no referee, since its ledger may lack a removal."""

    async def run_scenario():
        async with start_checked_run(tmp_path) as test_run:
            cluster = test_run.cluster
            cluster.kill_nodes(*cluster.nodes)
            markers = {path: path.read_bytes() for path in tmp_path.rglob("origin.*")}
            for path in markers:
                path.unlink()
            for name in REPLICA_NAMES:
                await cluster.copy_node_data(name, tmp_path / name)
                await cluster.wipe_node(name)
            anchors = {path: path.read_bytes() for path in tmp_path.rglob(ANCHOR_NAME)}
            first_names = [name for name in cluster.nodes if name.startswith(first_role)]
            cluster.start_nodes(*REPLICA_NAMES, *first_names)
            for name in first_names:
                await wait_for_log_text(test_run, name, "problem ledger_forked")
            log_path = cluster.nodes["referee-0"].log_path
            log_offset = len(log_path.read_text())
            cluster.start_nodes(*set(cluster.nodes).difference(REPLICA_NAMES, first_names))
            for name in set(cluster.nodes) - {"referee-0"}:
                await wait_for_log_text(test_run, name, "problem ledger_forked")
            if first_role == "aggregator":
                refusal = re.compile("problem ledger_forked|replica-.: handshake failed")
                await wait_until(
                    lambda: refusal.search(log_path.read_text(), log_offset), 1000 * TIMEOUT_SECONDS
                )
            assert len(anchors) == len(cluster.nodes) - len(REPLICA_NAMES)
            assert {path: path.read_bytes() for path in anchors} == anchors
            status = await test_run.retry_call("replica-0", GET_STATUS, Read())
            assert (status.is_serving, status.head_round, status.open_round) == (False, 0, None)
            for name in REPLICA_NAMES:
                await cluster.restore_node_data(name, tmp_path / name)
                imitate_volume_snapshot(cluster.nodes[name].data_directory)
            for path in list(tmp_path.rglob("origin.*")):
                path.unlink()
            for path, content in markers.items():
                path.write_bytes(content)
            cluster.start_nodes(*REPLICA_NAMES)

    asyncio.run(run_scenario())


def test_distant_leader_transfers_its_leadership(tmp_path):
    async def run_scenario():
        async with start_checked_run(tmp_path, use_proxies=True) as test_run:
            cluster = test_run.cluster
            name = await cluster.find_leader()
            other_names = [other for other in cluster.nodes if other != name]
            cluster.links.shape_traffic([name], other_names, delay_ms=100)
            await wait_for_log_text(test_run, name, "transferring its leadership")
            await test_run.wait_for_reply(
                name, GET_STATUS, Read(), lambda status: status.leader_name in other_names
            )

    asyncio.run(run_scenario())
