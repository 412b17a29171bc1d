"""The steps of docs/reference/integrity.md after a majority of a group has followed restored
replicas."""

import asyncio
from contextlib import contextmanager, suppress

import pytest

from roundledger.harness.cluster import LocalCluster
from roundledger.harness.processes import start_child
from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.health import GET_HEALTH
from roundledger.protocol.replies import RequestError
from tests.support.commands import (
    TIMEOUT_SECONDS,
    create_small_run,
    edit_run_file,
    run_command,
    run_json,
)
from tests.support.restores import imitate_volume_snapshot

REPLICA_NAMES = "replica-0", "replica-1", "replica-2"
RESTORED_AGGREGATOR_NAMES = "aggregator-0", "aggregator-1"


class ForkedRun:
    def __init__(self, cluster, root):
        self.cluster = cluster
        self.root = root
        self.invites = []

    @contextmanager
    def start_volunteer(self, index):
        arguments = ["join", self.invites[index], "--state-directory", f"{self.root}/host-{index}"]
        for path in self.root.glob("host-*/*.certificate"):
            path.unlink()  # It would stop the other history for good.
        child = start_child("roundledger", arguments, log_path=self.root / f"host-{index}.log")
        try:
            yield
        finally:
            child.kill()

    async def wait_for_status(self, condition=lambda _: True):
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while True:
                with suppress(RequestError):
                    status = await self.cluster.fetch_status("replica-0")
                    if status.is_serving and condition(status):
                        return status
                await asyncio.sleep(0.1)

    async def commit_rounds(self, volunteer_index):
        """The volunteers differ, so the two histories commit different checkpoints."""
        head_round = (await self.wait_for_status()).head_round
        with self.start_volunteer(volunteer_index):
            return await self.wait_for_status(lambda status: status.head_round >= head_round + 2)

    async def save_directories(self, label, names):
        await self.cluster.stop_nodes(*names)
        for name in names:
            await self.cluster.copy_node_data(name, self.root / label / name)

    async def restore_directories(self, label, names):
        self.cluster.kill_nodes(*names)
        for name in names:
            await self.cluster.restore_node_data(name, self.root / label / name)
            imitate_volume_snapshot(self.cluster.nodes[name].data_directory)
        self.cluster.start_nodes(*names)

    async def wait_for_problem(self, name, code):
        """Return its message."""
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while True:
                with suppress(RequestError):
                    call = self.cluster.transport.call(name, GET_HEALTH, Empty(), timeout_ms=5_000)
                    for problem in (await call).problems:
                        if problem.code == code:
                            return problem.message
                await asyncio.sleep(0.1)

    async def delete_anchors(self, names):
        for name in names:
            assert "ledger.anchor" in await self.wait_for_problem(name, "ledger_forked")
            await self.cluster.stop_nodes(name)
            (self.cluster.nodes[name].data_directory / "ledger.anchor").unlink()
            self.cluster.start_nodes(name)

    async def create_fork(self):
        """Leave the replicas and two aggregators on a second history, which has finalized nothing.

        The referee is the only auditor, so no round becomes final while it is stopped.
        """
        cluster = self.cluster
        with self.start_volunteer(0):
            await self.wait_for_status(lambda status: status.final_round)
            await asyncio.to_thread(run_json, "pause", self.root / "run")
            await self.wait_for_status(
                lambda status: not status.open_round and not status.non_final_round_count
            )
        await asyncio.to_thread(run_json, "resume", self.root / "run")
        await self.save_directories("backup", cluster.nodes)
        names = [name for name in cluster.nodes if name != "referee-0"]
        cluster.start_nodes(*names)
        await cluster.wait_until_ready(*names)
        await self.commit_rounds(0)
        await self.save_directories("latest", names)
        await self.restore_directories("backup", names := REPLICA_NAMES + RESTORED_AGGREGATOR_NAMES)
        await cluster.wait_until_ready(*names)
        return await self.commit_rounds(1)


@pytest.mark.parametrize(
    ("has_final_rounds", "is_fork_kept"), [(False, False), (True, False), (True, True)]
)
def test_run_continues_after_a_majority_of_a_group_followed_a_backup(
    tmp_path, has_final_rounds, is_fork_kept
):
    owner = create_small_run(tmp_path / "run")

    async def follow_procedure(run, cluster):
        fork = await run.create_fork()
        if not has_final_rounds:
            # Only the fork has this window, so the referee follows it and finalizes nothing.
            edit_run_file(tmp_path / "run", window_seconds=3_600)
            await asyncio.to_thread(run_json, "amend", "timing", tmp_path / "run")
        cluster.start_nodes("referee-0")
        await cluster.wait_until_ready("referee-0")
        if has_final_rounds:
            await run.wait_for_status(lambda status: status.final_round >= fork.head_round)
        else:
            assert (await run.commit_rounds(1)).final_round == fork.final_round
        await run.save_directories("fork", REPLICA_NAMES)
        await run.restore_directories("latest", (*REPLICA_NAMES, "aggregator-2"))
        await run.delete_anchors((*RESTORED_AGGREGATOR_NAMES, "referee-0"))
        for name in RESTORED_AGGREGATOR_NAMES if has_final_rounds else ():
            assert "backup" in await run.wait_for_problem(name, "ledger_contradiction")
        if is_fork_kept:
            await run.restore_directories("fork", REPLICA_NAMES)
            await run.delete_anchors(["aggregator-2"])
        elif has_final_rounds:
            await cluster.wait_until_ready("aggregator-2")
            await run.restore_directories("backup", ["aggregator-0"])
            await cluster.wipe_node("aggregator-1")
            cluster.start_nodes("aggregator-1")
        await cluster.wait_until_ready()

    async def run_scenario():
        async with LocalCluster(tmp_path / "run") as cluster:
            run = ForkedRun(cluster, tmp_path)
            for _ in range(2):
                arguments = "invite", tmp_path / "run", "--role", "host"
                run.invites.append((await asyncio.to_thread(run_command, *arguments)).stdout)
            await follow_procedure(run, cluster)
            head_round = (await run.commit_rounds(1)).head_round
            status = await run.wait_for_status(lambda status: status.final_round >= head_round)
            assert not status.conviction_count
            options = "--url", cluster.node_urls["replica-0"]
            options += "--owner-key", owner.key.public_key.hex()
            await asyncio.to_thread(run_json, "export", tmp_path / "export", *options)
            assert not any(node.crash_count for node in cluster.nodes.values())
            return head_round

    head_round = asyncio.run(run_scenario())
    assert run_json("replay", tmp_path / "export", "--reexecute")["final_rounds"] >= head_round
