"""Replicas that start without their data: one of them, or all."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from roundledger.protocol.api import reads
from roundledger.protocol.api.common import Read
from roundledger.protocol.replies import UnavailableError
from roundledger.server.replica.log.reader import LogReader
from roundledger.server.replica.log.store import LogStore
from roundledger.server.replica.settings import ReplicaSettings
from roundledger.server.replica.state.history_records import DETAILS_DIRECTORY, TOTALS_DIRECTORY
from roundledger.server.replica.state.snapshots import SNAPSHOT_NAME
from roundledger.storage.record_log import RecordLog
from tests.replica.cluster import HOSTS, ReplicaCluster, ScriptedAggregator, simulate
from tests.simulation.disk import MemoryDisk
from tests.simulation.loop import wait_until


def read_records(disk, directory, last_index):
    copy = MemoryDisk()
    copy.restore_image(disk.copy_image())
    return RecordLog(copy, directory).read(1, last_index, 10**9)


@pytest.mark.parametrize("is_wiped", [True, False])
def test_replica_serves_from_a_peers_snapshot_and_copies_history_behind_it(monkeypatch, is_wiped):
    monkeypatch.setattr("roundledger.storage.record_log.RECORDS_PER_SEGMENT", 8)
    cluster = ReplicaCluster()
    cluster.replica_settings = ReplicaSettings(snapshot_interval_entries=20)

    async def scenario():
        await cluster.finalize_rounds(5)
        await cluster.wait_for_state_check()
        await asyncio.sleep(0.1)
        log_index, (name, peer_name) = cluster.state.log_index, cluster.list_follower_names()
        disk = cluster.disks[name]
        cluster.kill_process(name)
        disk.wipe() if is_wiped else disk.flip_bit(SNAPSHOT_NAME)
        handle_copy_request = LogReader.handle_copy_request
        monkeypatch.setattr(
            LogReader, "handle_copy_request", AsyncMock(side_effect=UnavailableError("busy"))
        )
        cluster.start_node(name)
        assert cluster.nodes[name].log.uncopied_entry_count == 0
        metrics = cluster.processes[name].call(cluster.nodes[name].collect_metrics)
        assert metrics["roundledger_replica_uncopied_entries"] > 0
        assert metrics["roundledger_replica_uncopied_rounds"] > 0
        first_index = await wait_until(
            lambda: cluster.nodes[name].state.log_index, interval_ms=0.01
        )
        assert first_index > 20 and not cluster.nodes[name].log.commit_index
        copy = MemoryDisk()
        copy.restore_image(disk.copy_image())
        assert bool(LogStore(copy, is_only_copy=False).skipped_index) == is_wiped
        await wait_until(lambda: cluster.is_ready(name))
        assert bool(cluster.nodes[name].log.uncopied_entry_count) == is_wiped
        monkeypatch.setattr(LogReader, "handle_copy_request", handle_copy_request)
        await cluster.restart_replica(name)  # The copy continues after a crash.
        await cluster.call_node(name, reads.GET_CERTIFICATE, reads.CertificateRead(2))
        await asyncio.sleep(0.5)
        for directory, count in ("log", log_index), (DETAILS_DIRECTORY, 5), (TOTALS_DIRECTORY, 5):
            expected = read_records(cluster.disks[peer_name], directory, count)
            assert read_records(disk, directory, count) == expected
        assert cluster.nodes[name].log.uncopied_entry_count == 0
        assert cluster.nodes[name].collect_metrics()["roundledger_replica_uncopied_rounds"] == 0
        cluster.kill_process(peer_name)
        await cluster.finalize_rounds(1)

    cluster.run_scenario(scenario)


@pytest.mark.parametrize("is_wiped", [True, False])
@pytest.mark.parametrize("restarts_aggregators", [True, False])
def test_no_round_runs_on_a_ledger_that_lost_its_end(is_wiped, restarts_aggregators):
    cluster = ReplicaCluster()

    def copy_images():
        return {name: cluster.disks[name].copy_image() for name in cluster.replica_names}

    def restart_replicas(images):
        for name in cluster.replica_names:
            cluster.kill_process(name)
            cluster.disks[name].restore_image(images.get(name, {}))
            cluster.start_node(name)
        cluster.session = cluster.create_session("client")

    async def scenario():
        old_images = {} if is_wiped else copy_images()
        await cluster.finalize_rounds(2)
        await cluster.wait_for_state_check()
        await asyncio.sleep(0.3)
        images = copy_images()
        markers = {name: disk.copy_image() for name, disk in cluster.node_disks.items()}
        for name in cluster.replica_names * is_wiped:
            cluster.reset_node_directory(name)  # As on new machines.
        restart_replicas(old_images)
        for index in range(3 * restarts_aggregators):
            cluster.kill_process(f"aggregator-{index}")
            cluster.aggregators[index] = ScriptedAggregator(cluster, index)
        for index in HOSTS:
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(cluster.enroll_participant(10 + index), 1)
        assert cluster.state.head_round == 0
        for aggregator in cluster.aggregators:
            assert not aggregator.follower.is_current
            assert [item.code for item in aggregator.problems.list_problems()] == ["ledger_forked"]

        for name, image in markers.items():
            cluster.node_disks[name].restore_image(image)
        restart_replicas(images)
        await wait_until(lambda: cluster.state.final_round == 2)
        await cluster.finalize_rounds(1)
        await wait_until(lambda: not cluster.aggregators[0].problems.list_problems(), 1_000)

    cluster.run_scenario(scenario)


@simulate()
async def test_cut_off_replica_gives_no_status_from_below_min_log_index(cluster):
    name = cluster.list_follower_names()[0]
    cluster.network.partition([name], set(cluster.replica_names) - {name})
    await asyncio.sleep(2)
    own_index = cluster.nodes[name].state.log_index
    status = await cluster.call_node(name, reads.GET_STATUS, Read(min_log_index=own_index))
    assert not status.is_serving
    for request in Read(min_log_index=own_index + 1), Read(epoch=1):
        with pytest.raises(UnavailableError):
            await cluster.call_node(name, reads.GET_STATUS, request)
