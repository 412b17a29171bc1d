"""Replicas on empty or restored data directories, whose node directories have survived."""

import asyncio
from contextlib import closing
from itertools import count

import pytest

from roundledger.protocol.api import participation, reads
from roundledger.protocol.api.common import Read
from roundledger.protocol.encoding import encode
from roundledger.protocol.entries import ApplyOrder, Entry
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.orders import Pause, Revoke
from roundledger.protocol.replies import UnavailableError
from roundledger.server.ledger_identity.markers import (
    ANCHOR_FILE_NAME,
    TRACKING_FILE_NAME,
    read_anchor,
)
from roundledger.server.replica.settings import ReplicaSettings
from roundledger.server.replica.state.snapshots import SNAPSHOT_NAME
from roundledger.storage.disk import DamagedRecordError, StorageError
from tests.replica.cluster import ReplicaCluster, ScriptedAggregator, simulate
from tests.simulation.loop import wait_until


def copy_images(cluster):
    return {name: cluster.disks[name].copy_image() for name in cluster.replica_names}


def restart_replicas(cluster, images):
    for name, image in images.items():
        if name in cluster.processes:
            cluster.kill_process(name)
        cluster.disks[name].restore_image(image)
        cluster.start_node(name)
    cluster.session = cluster.create_session("client")


def wipe_aggregators(cluster, indexes=range(3)):
    for index in indexes:
        cluster.kill_process(f"aggregator-{index}")
        cluster.disks[f"aggregator-{index}"].wipe()
        cluster.aggregators[index] = ScriptedAggregator(cluster, index)


def list_problem_codes(cluster, name):
    problems = cluster.nodes[name]._context.problems
    return [item.code for item in cluster.processes[name].call(problems.list_problems)]


def has_origin_marker(disk):
    return any(name.startswith("origin.") for name in disk.list_files())


async def finalize_without_follower(cluster):
    """Return the name of the stopped follower, and the images of all replicas."""
    lagging_name = cluster.list_follower_names()[0]
    cluster.kill_process(lagging_name)
    await cluster.finalize_rounds(2)
    return lagging_name, copy_images(cluster)


async def start_second_ledger(cluster):
    for name in cluster.replica_names:
        cluster.reset_node_directory(name)
    restart_replicas(cluster, {name: {} for name in cluster.replica_names})
    wipe_aggregators(cluster)
    await wait_until(lambda: all(map(cluster.is_ready, cluster.replica_names)))
    await asyncio.sleep(0.1)


@pytest.mark.parametrize("marked_count", [1, 3])
def test_failed_mount_of_every_node_starts_no_second_ledger(marked_count):
    cluster = ReplicaCluster()

    async def run_scenario():
        await cluster.finalize_rounds(2)
        images = copy_images(cluster)
        for name in cluster.replica_names[marked_count:]:
            cluster.reset_node_directory(name)
        restart_replicas(cluster, {name: {} for name in images})
        wipe_aggregators(cluster)
        await asyncio.sleep(5)
        for name, node in cluster.nodes.items():
            assert node.log.last_index == 0
            assert list_problem_codes(cluster, name) == ["ledger_missing"]
            assert "mount or restore" in (await cluster.fetch_status(name)).waiting_for.message

        restart_replicas(cluster, images)
        await wait_until(lambda: cluster.state.final_round == 2)
        await cluster.finalize_rounds(1)

    cluster.run_scenario(run_scenario)


@simulate()
async def test_failed_mount_at_the_first_upgraded_start_begins_no_second_ledger(cluster):
    for name in cluster.replica_names:
        cluster.node_disks[name].wipe()
    restart_replicas(cluster, {name: {} for name in cluster.replica_names})
    wipe_aggregators(cluster)
    await asyncio.sleep(5)
    assert not any(node.log.last_index for node in cluster.nodes.values())


def upgrade_replicas(cluster, images):
    """Start on `images` and on node directories of 0.2.0, which record no start."""
    for name in images:
        cluster.node_disks[name].wipe()
    restart_replicas(cluster, images)


@simulate()
async def test_failed_mounts_at_the_first_upgraded_start_elect_no_lagging_replica(cluster):
    lagging_name, images = await finalize_without_follower(cluster)
    upgrade_replicas(cluster, {name: {} for name in images} | {lagging_name: images[lagging_name]})
    await asyncio.sleep(5)
    assert not any(node.log.is_available() for node in cluster.nodes.values())

    del images[lagging_name]
    restart_replicas(cluster, images)
    await wait_until(lambda: cluster.state.final_round == 2)
    await cluster.finalize_rounds(1)


@simulate()
async def test_replacement_with_a_node_directory_of_an_earlier_release_needs_no_step(cluster):
    await cluster.finalize_rounds(1)
    upgrade_replicas(cluster, copy_images(cluster) | {"replica-0": {}})
    await wait_until(lambda: all(map(cluster.is_ready, cluster.replica_names)))
    await cluster.finalize_rounds(1)
    for name in cluster.replica_names:
        disk = cluster.node_disks[name]
        assert has_origin_marker(disk) and TRACKING_FILE_NAME in disk.list_files()


@pytest.mark.parametrize("replica_count", [1, 3])
def test_unstarted_run_of_an_earlier_release_names_the_file_that_starts_it(replica_count):
    cluster = ReplicaCluster(replica_count=replica_count)

    async def run_scenario():
        upgrade_replicas(cluster, copy_images(cluster))
        await asyncio.sleep(5)
        for name in cluster.replica_names:
            assert list_problem_codes(cluster, name) == ["ledger_missing"]
            assert TRACKING_FILE_NAME in (await cluster.fetch_status(name)).waiting_for.message
            cluster.node_disks[name].open_file(TRACKING_FILE_NAME, create=True).close()
        restart_replicas(cluster, copy_images(cluster))
        await wait_until(lambda: all(map(cluster.is_ready, cluster.replica_names)))

    cluster.loop.run(run_scenario())


def test_single_replica_does_not_start_again_from_an_empty_directory():
    cluster = ReplicaCluster(replica_count=1)

    async def run_scenario():
        cluster.start_node("replica-0")
        await wait_until(lambda: has_origin_marker(cluster.node_disks["replica-0"]))
        restart_replicas(cluster, {"replica-0": {}})
        await asyncio.sleep(5)
        assert list_problem_codes(cluster, "replica-0") == ["ledger_missing"]
        assert cluster.nodes["replica-0"].log.last_index == 0

    cluster.loop.run(run_scenario())


@simulate()
async def test_lagging_replica_that_returns_first_is_not_elected_by_empty_ones(cluster):
    lagging_name, images = await finalize_without_follower(cluster)
    restart_replicas(cluster, {name: {} for name in images})
    restart_replicas(cluster, {lagging_name: images.pop(lagging_name)})
    await asyncio.sleep(5)
    assert not any(map(cluster.is_ready, cluster.replica_names))
    assert list_problem_codes(cluster, lagging_name) == ["ledger_missing"]

    restart_replicas(cluster, dict([images.popitem()]))
    await wait_until(lambda: cluster.state.final_round == 2)
    await cluster.finalize_rounds(1)


def test_copy_of_a_lagging_replicas_snapshot_does_not_hide_a_lost_log(monkeypatch):
    monkeypatch.setattr("roundledger.storage.record_log.RECORDS_PER_SEGMENT", 4)
    cluster = ReplicaCluster()
    cluster.replica_settings = ReplicaSettings(snapshot_interval_entries=2)

    async def run_scenario():
        await cluster.wait_for_state_check()
        lagging_name = cluster.list_follower_names()[0]
        cluster.isolate_nodes([lagging_name])
        await cluster.finalize_rounds(2)
        images = copy_images(cluster)
        del images[lagging_name]
        for name in images:
            cluster.kill_process(name)
        cluster.network.heal()
        restart_replicas(cluster, {name: {} for name in images})
        for _ in range(2):
            await asyncio.sleep(5)
            assert all(cluster.nodes[name].log.last_index for name in images)
            assert not any(node.log.is_available() for node in cluster.nodes.values())
            restart_replicas(cluster, {name: copy_images(cluster)[name] for name in images})

        for name in images:
            cluster.reset_node_directory(name)
        wipe_aggregators(cluster)
        restart_replicas(cluster, {name: copy_images(cluster)[name] for name in images})
        await wait_until(lambda: all(map(cluster.is_ready, cluster.replica_names)))
        assert not any("lost" in cluster.disks[name].list_files("log") for name in images)

    cluster.run_scenario(run_scenario)


@simulate()
async def test_paused_leader_commits_nothing_through_replicas_that_lost_their_logs(cluster):
    leader_name, names = cluster.get_leader_name(), cluster.list_follower_names()
    cluster.processes[leader_name].pause()
    cluster.isolate_nodes([leader_name])
    await cluster.finalize_rounds(2)
    images = copy_images(cluster)
    restart_replicas(cluster, {name: {} for name in names})
    await asyncio.sleep(5)
    cluster.network.heal()
    cluster.processes[leader_name].resume()
    await asyncio.sleep(5)
    assert not any(node.log.is_available() for node in cluster.nodes.values())

    restart_replicas(cluster, {name: images[name] for name in names})
    await wait_until(lambda: cluster.state.final_round == 2)
    await cluster.finalize_rounds(1)


@simulate()
async def test_new_machine_and_failed_mount_elect_no_lagging_replica(cluster):
    lagging_name, images = await finalize_without_follower(cluster)
    new_name, unmounted_name = (name for name in images if name != lagging_name)
    cluster.reset_node_directory(new_name)
    restart_replicas(cluster, images | {new_name: {}, unmounted_name: {}})
    await asyncio.sleep(5)
    assert not any(node.log.is_available() for node in cluster.nodes.values())
    assert list_problem_codes(cluster, lagging_name) == ["ledger_missing"]

    restart_replicas(cluster, {unmounted_name: images[unmounted_name]})
    await wait_until(lambda: cluster.state.final_round == 2)
    await cluster.finalize_rounds(1)


@simulate()
async def test_only_a_cold_start_waits_for_the_aggregators(cluster):
    await asyncio.sleep(1)
    for index in range(3):
        cluster.kill_process(f"aggregator-{index}")
    for name in cluster.replica_names:
        await cluster.restart_replica(name)
        await asyncio.sleep(1)
    await asyncio.wait_for(cluster.enroll_participant(8), 10)
    restart_replicas(cluster, copy_images(cluster))
    await wait_until(lambda: all(map(cluster.is_ready, cluster.replica_names)))
    for name in cluster.replica_names:
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(cluster.enroll_participant(9), 10)
        await cluster.restart_replica(name)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(cluster.enroll_participant(9), 10)
    for index in range(2):
        ScriptedAggregator(cluster, index)
    await asyncio.wait_for(cluster.enroll_participant(9), 10)


@pytest.mark.parametrize("seed", range(4))
def test_rolling_restart_that_waits_only_for_readiness_needs_no_aggregator(seed):
    cluster = ReplicaCluster(seed)

    async def run_scenario():
        await asyncio.sleep(1)
        for index in range(3):
            cluster.kill_process(f"aggregator-{index}")
        for name in cluster.replica_names * 4:
            await cluster.restart_replica(name)
        await asyncio.wait_for(cluster.enroll_participant(8), 10)

    cluster.run_scenario(run_scenario)


def restore_without_aggregators(cluster, backups):
    for name in *backups, *(f"aggregator-{index}" for index in range(len(cluster.aggregators))):
        cluster.kill_process(name)
    cluster.network.heal()
    restart_replicas(cluster, backups)


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("is_paused", [False, True])
@pytest.mark.parametrize("is_leader_absent", [False, True])
@pytest.mark.parametrize("is_backup_older", [False, True])
def test_restored_replicas_take_no_request_on_the_word_of_an_absent_one(
    replica_count, is_paused, is_leader_absent, is_backup_older
):
    cluster = ReplicaCluster(replica_count=replica_count)

    async def run_scenario():
        await asyncio.sleep(3)
        backups = copy_images(cluster)
        if is_backup_older:
            await cluster.finalize_rounds(1)
        names = [cluster.get_leader_name()] * is_leader_absent + cluster.list_follower_names()
        absent_names = names[: replica_count // 2]
        cluster.isolate_nodes(absent_names)
        for name in absent_names:
            del backups[name]
            if is_paused:
                cluster.processes[name].pause()
        await cluster.finalize_rounds(2)
        await asyncio.sleep(5)
        restore_without_aggregators(cluster, backups)
        for name in absent_names * is_paused:
            cluster.processes[name].resume()
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(cluster.enroll_participant(9), 20)
        assert all(map(cluster.is_ready, cluster.replica_names))
        assert 9 not in cluster.state.participants

    cluster.run_scenario(run_scenario)


@simulate()
async def test_restored_replicas_confirm_no_retry_of_an_entry_that_the_run_discarded(cluster):
    leader_name = cluster.get_leader_name()
    request = cluster.build_order_request(1, Revoke((9,)))
    cluster.isolate_nodes([leader_name])
    log = cluster.nodes[leader_name].log
    payload = encode(Entry(cluster.state.time_ms, ApplyOrder(request.order)))
    cluster.processes[leader_name].call(log.propose, [payload], log.term)
    await asyncio.sleep(0.1)
    backups = copy_images(cluster)
    await cluster.finalize_rounds(2)
    restore_without_aggregators(cluster, backups)
    await wait_until(lambda: cluster.state.orders)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(cluster.session.call_replica(participation.SUBMIT_ORDER, request), 9)


@pytest.mark.parametrize("anchored_count", [1, 2])
def test_restored_replicas_refuse_clients_while_a_majority_of_a_group_is_ahead(anchored_count):
    cluster = ReplicaCluster()

    async def run_scenario():
        backups = copy_images(cluster)
        await cluster.finalize_rounds(2)
        await cluster.wait_for_state_check()
        await asyncio.sleep(0.3)
        restart_replicas(cluster, backups)
        wipe_aggregators(cluster, range(anchored_count, 3))
        request = cluster.build_order_request(1, Revoke((1,)))
        if anchored_count == 2:
            for name in cluster.replica_names * 200:  # Also at the moment of the election.
                with pytest.raises(UnavailableError):
                    await cluster.call_node(name, participation.SUBMIT_ORDER, request)
            for name in cluster.replica_names:
                assert cluster.nodes[name].log.is_available() and not cluster.is_ready(name)
                assert not (await cluster.fetch_status(name)).is_serving
                with pytest.raises(UnavailableError, match="aggregator-0, aggregator-1"):
                    await cluster.call_node(name, reads.GET_INCIDENTS, Read())
            for index in range(2):
                cluster.kill_process(f"aggregator-{index}")
            with pytest.raises(TimeoutError):  # Also after their anchors have expired.
                async with asyncio.timeout(20):
                    await cluster.session.call_replica(participation.SUBMIT_ORDER, request)
            assert not cluster.state.orders
            cluster.disks["aggregator-1"].wipe()
            ScriptedAggregator(cluster, 1)
        async with asyncio.timeout(10):
            await cluster.session.call_replica(participation.SUBMIT_ORDER, request)

    cluster.run_scenario(run_scenario)


@pytest.mark.parametrize("is_same_origin", [False, True])
def test_replica_copies_no_snapshot_of_another_history(is_same_origin):
    cluster = ReplicaCluster()

    async def run_scenario():
        backups = copy_images(cluster)
        restart_replicas(cluster, backups)
        await cluster.finalize_rounds(1)
        await asyncio.sleep(3)
        image, markers = copy_images(cluster)["replica-0"], cluster.node_disks["replica-0"]
        marker_image = markers.copy_image()
        cluster.replica_settings = ReplicaSettings(snapshot_interval_entries=2)
        if is_same_origin:
            restart_replicas(cluster, backups)
            wipe_aggregators(cluster)
        else:
            await start_second_ledger(cluster)
        await asyncio.sleep(3)
        markers.restore_image(marker_image)
        restart_replicas(cluster, {"replica-0": image})
        await asyncio.sleep(5)
        assert SNAPSHOT_NAME not in cluster.disks["replica-0"].list_files()
        assert list_problem_codes(cluster, "replica-0") == ["ledger_conflict"]

    cluster.run_scenario(run_scenario)


@simulate()
async def test_data_directory_of_another_origin_than_the_marker_is_refused(cluster):
    image = copy_images(cluster)["replica-0"]
    await start_second_ledger(cluster)
    cluster.expected_errors = (ConfigurationError,)
    restart_replicas(cluster, {"replica-0": image})
    errors = await wait_until(lambda: cluster.exit_errors.get("replica-0"))
    assert "delete origin.*" in str(errors.exceptions[0])


@simulate()
async def test_unwritable_node_directory_is_reported_and_tried_again(cluster):
    disk = cluster.node_disks["replica-0"]
    disk.wipe()
    disk.failure_rate = 1.0
    await cluster.restart_replica("replica-0")
    await asyncio.sleep(1)
    assert list_problem_codes(cluster, "replica-0") == ["node_directory_failing"]
    disk.failure_rate = 0.0
    await asyncio.sleep(6)
    assert has_origin_marker(disk) and not list_problem_codes(cluster, "replica-0")


async def fork_lagging_replica(cluster, has_order=False, returning_count=None):
    """The others run on a backup beside one replica, and then get their latest disks back."""
    cluster.allows_restarts = True
    backups = copy_images(cluster)
    lagging_name = cluster.list_follower_names()[0]
    cluster.kill_process(lagging_name)
    del backups[lagging_name]
    await cluster.finalize_rounds(2)
    await asyncio.sleep(5)
    images = {name: copy_images(cluster)[name] for name in list(backups)[:returning_count]}
    restart_replicas(cluster, backups)
    cluster.start_node(lagging_name)
    await asyncio.sleep(5)
    if has_order:
        leader_name = cluster.get_leader_name()
        order = cluster.build_order_request(1, Revoke((9,))).order
        log, payload = (
            cluster.nodes[leader_name].log,
            encode(Entry(cluster.state.time_ms, ApplyOrder(order))),
        )
        cluster.processes[leader_name].call(log.propose, [payload], log.term)
        await wait_until(lambda: cluster.nodes[lagging_name].state.orders)
        await asyncio.sleep(0.1)
    restart_replicas(cluster, copy_images(cluster) | images)
    return lagging_name


@pytest.mark.parametrize("seed", range(4))
def test_conflict_says_whether_the_aggregators_contradict_the_replicas_own_log(seed):
    cluster = ReplicaCluster(seed)

    async def run_scenario():
        lagging_name = await fork_lagging_replica(cluster, has_order=True)
        await asyncio.sleep(15)
        assert not cluster.restarted_names
        names = [name for name in cluster.replica_names if list_problem_codes(cluster, name)]
        assert names
        for name in names:
            message = (await cluster.fetch_status(name)).waiting_for.message
            verdict = "lacks committed entries that" if name == lagging_name else "has every entry"
            assert f"This replica's own log {verdict}" in message

        restart_replicas(cluster, {lagging_name: {}})
        await wait_until(
            lambda: all(item.state.final_round == 2 for item in cluster.nodes.values())
        )
        await cluster.finalize_rounds(1)

    cluster.run_scenario(run_scenario)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("has_snapshots", [False, True])
def test_run_continues_unaided_after_a_lagging_replica_followed_a_backup(
    seed, replica_count, has_snapshots
):
    cluster = ReplicaCluster(seed, replica_count)
    if has_snapshots:
        cluster.replica_settings = ReplicaSettings(snapshot_interval_entries=2)

    async def run_scenario():
        lagging_name = await fork_lagging_replica(cluster)
        await asyncio.sleep(15)
        assert all(map(cluster.is_ready, cluster.replica_names))
        assert set(cluster.restarted_names) <= {lagging_name}
        assert {node.state.final_round for node in cluster.nodes.values()} == {2}
        await cluster.finalize_rounds(1)

    cluster.run_scenario(run_scenario)


@simulate()
async def test_replica_keeps_a_fork_while_only_a_minority_has_the_aggregators_ledger(cluster):
    await fork_lagging_replica(cluster, returning_count=1)
    await asyncio.sleep(15)
    assert not cluster.restarted_names
    assert not any(map(cluster.is_ready, cluster.replica_names))


@pytest.mark.parametrize("write_index", range(8))
def test_interrupted_return_from_a_fork_is_repeated(write_index):
    cluster, write_indexes = ReplicaCluster(), count()
    cluster.replica_settings = ReplicaSettings(snapshot_interval_entries=2)

    async def run_scenario():
        def fail_one_repair_write(*_):
            if lagging_name not in cluster.nodes and next(write_indexes) == write_index:
                raise StorageError("Input/output error")

        lagging_name = await fork_lagging_replica(cluster)
        cluster.disks[lagging_name].before_write = fail_one_repair_write
        await asyncio.sleep(20)
        assert next(write_indexes) > write_index
        assert all(map(cluster.is_ready, cluster.replica_names))
        assert {node.state.final_round for node in cluster.nodes.values()} == {2}

    cluster.run_scenario(run_scenario)


@simulate()
async def test_single_emptied_replica_gives_no_advice_to_delete_its_marker(cluster):
    emptied_name, dead_name = cluster.list_follower_names()
    cluster.kill_process(dead_name)
    images = copy_images(cluster) | {emptied_name: {}}
    del images[dead_name]
    restart_replicas(cluster, images)
    await asyncio.sleep(5)
    assert not list_problem_codes(cluster, emptied_name)
    assert (
        f"waiting for {dead_name}" in (await cluster.fetch_status(emptied_name)).waiting_for.message
    )


@pytest.mark.parametrize("outage_seconds", [1, 60])
def test_disk_outage_at_the_aggregators_start_admits_no_restored_ledger(
    monkeypatch, outage_seconds
):
    cluster = ReplicaCluster()

    def fail_open(*_, **__):
        raise StorageError("the volume fails")

    async def run_scenario():
        backups = copy_images(cluster)
        await cluster.finalize_rounds(2)
        await asyncio.sleep(5)
        restore_without_aggregators(cluster, backups)
        for index in range(3):
            monkeypatch.setattr(cluster.disks[f"aggregator-{index}"], "open_file", fail_open)
            ScriptedAggregator(cluster, index)
        await asyncio.sleep(outage_seconds)
        monkeypatch.undo()
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(cluster.enroll_participant(9), 10)
        assert list_problem_codes(cluster, "replica-0") == ["ledger_forked"]

    cluster.run_scenario(run_scenario)


def test_read_outage_at_a_replicas_start_does_not_drop_its_anchor(monkeypatch):
    cluster = ReplicaCluster()

    def fail_read(*_):
        raise DamagedRecordError("Input/output error")

    async def run_scenario():
        await cluster.finalize_rounds(1)
        await asyncio.sleep(5)
        restart_replicas(cluster, copy_images(cluster))
        cluster.isolate_nodes(["replica-0"])
        disk = cluster.disks["replica-0"]
        expected = read_anchor(disk)
        with closing(disk.open_file(ANCHOR_FILE_NAME)) as file:
            monkeypatch.setattr(type(file), "read", fail_read)
        await asyncio.sleep(5)
        monkeypatch.undo()
        await asyncio.sleep(5)
        assert expected.log_index and cluster.nodes["replica-0"].log._core.log.anchor == expected

    cluster.run_scenario(run_scenario)


@simulate()
async def test_anchor_whose_write_failed_is_stored_while_the_ledger_is_idle(cluster):
    await cluster.session.call_replica(
        participation.SUBMIT_ORDER, cluster.build_order_request(1, Pause())
    )
    await asyncio.sleep(60)
    backups = copy_images(cluster)
    disks = [cluster.disks[f"aggregator-{index}"] for index in range(3)]
    for disk in disks:
        disk.failure_rate = 1.0
    request = cluster.build_order_request(2, Revoke((1,)))
    await cluster.session.call_replica(participation.SUBMIT_ORDER, request)
    await asyncio.sleep(10)
    for disk in disks:
        disk.failure_rate = 0.0
    await asyncio.sleep(5)
    restore_without_aggregators(cluster, backups)
    for index in range(3):
        ScriptedAggregator(cluster, index)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(cluster.enroll_participant(9), 10)


@simulate()
async def test_idle_ledger_is_published_when_a_fork_ends(cluster):
    """Only a published state admits the referees."""
    backups = copy_images(cluster)
    await cluster.finalize_rounds(2)
    await asyncio.sleep(5)
    restart_replicas(cluster, backups)
    states = []
    cluster.nodes["replica-0"]._context.ledger_listeners.append(states.append)
    for name in cluster.replica_names:  # The anchors arrive before the election.
        cluster.network.partition([name], set(cluster.replica_names) - {name})
    await asyncio.sleep(2)
    cluster.network.heal()
    await wait_until(cluster.nodes["replica-0"].log.is_available)
    await asyncio.sleep(1)
    assert not states
    for index in range(3):
        cluster.kill_process(f"aggregator-{index}")
    await wait_until(lambda: cluster.is_ready("replica-0"))
    await wait_until(lambda: states, timeout_ms=1_000)
