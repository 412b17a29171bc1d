"""`up` keeps every node running that can run, and leaves no process behind."""

import asyncio
import errno
import json
import signal
import sys
import time
from unittest.mock import Mock

import psutil
import pytest

from roundledger.client.execution.worker import Setup, VerifyProgram
from roundledger.client.execution.worker_process import WorkerProcess
from roundledger.harness import cluster as cluster_module
from roundledger.harness.cluster import LocalCluster
from roundledger.harness.processes import start_child
from tests.harness.test_processes import is_running
from tests.support.commands import create_small_run, run_json, start_command
from tests.support.runs import build_test_run

TIMEOUT_SECONDS = 60


def start_up(path):
    return start_command(path / "up.log", "up", path, "--ephemeral-ports", "--json")


def test_up_keeps_the_other_nodes_when_one_cannot_start(tmp_path):
    create_small_run(tmp_path, replica_count=1)
    (tmp_path / "nodes" / "referee-0" / "keys" / "peer.pem").unlink()
    with start_up(tmp_path) as child:
        report = json.loads(child.stdout.readline())
        assert "peer.pem" in report["not_ready"].pop("referee-0") and not report["not_ready"]
        assert run_json("status", tmp_path)["is_serving"]


@pytest.mark.parametrize("name", ["replica-0", "aggregator-0"])
def test_up_ends_when_no_majority_can_start(tmp_path, name):
    create_small_run(tmp_path, replica_count=1)
    (tmp_path / "nodes" / name / "keys" / "peer.pem").unlink()
    with start_up(tmp_path) as child:
        assert "peer.pem" in json.loads(child.stdout.readline())["error"]


def test_a_failed_restart_is_tried_again(tmp_path, monkeypatch):
    create_small_run(tmp_path, replica_count=1)
    errors = [OSError(errno.EMFILE, "Too many open files")]

    def fail_once(*arguments, **options):
        if errors:
            raise errors.pop()
        return start_child(*arguments, **options)

    async def crash_node():
        async with LocalCluster(tmp_path) as cluster, asyncio.timeout(TIMEOUT_SECONDS):
            monkeypatch.setattr(cluster_module, "start_child", fail_once)
            cluster.nodes["referee-0"].process.kill()
            while errors or "referee-0" not in cluster.get_pids():  # noqa: ASYNC110
                await asyncio.sleep(0.05)

    asyncio.run(crash_node())


def test_a_node_is_restarted_while_the_node_orders_are_unreadable(tmp_path, monkeypatch):
    create_small_run(tmp_path, replica_count=1)
    read_nodes = Mock(side_effect=OSError(errno.EMFILE, "Too many open files"))

    async def crash_node():
        async with LocalCluster(tmp_path) as cluster, asyncio.timeout(TIMEOUT_SECONDS):
            monkeypatch.setattr(type(cluster.directory), "read_nodes", read_nodes)
            pid = cluster.get_pids()["referee-0"]
            cluster.nodes["referee-0"].process.kill()
            while cluster.get_pids().get("referee-0", pid) == pid:  # noqa: ASYNC110
                await asyncio.sleep(0.05)

    asyncio.run(crash_node())
    assert read_nodes.called


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux signals the death of a parent")
def test_a_worker_that_reads_no_input_ends_with_its_parent():
    parent = start_child(__name__, use_pipes=True)
    worker = psutil.Process(int(parent.stdout.readline()))
    worker.suspend()
    parent.kill()
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while is_running(worker) and time.monotonic() < deadline:
        time.sleep(0.01)
    if is_running(worker):
        worker.kill()
        pytest.fail("the worker outlived its parent")


async def act_as_referee():
    worker = await WorkerProcess.start(Setup(build_test_run().run.manifest, "cpu"), 0)
    await worker.call(VerifyProgram())
    print(psutil.Process().children()[0].pid, flush=True)
    signal.pause()


if __name__ == "__main__":
    asyncio.run(act_as_referee())
