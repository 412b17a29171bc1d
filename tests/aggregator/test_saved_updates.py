"""A group without an archive loses every disk after a removal of data."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.harness.behaviors import CorruptOperation
from roundledger.owner.takedown.saved_updates import UpdateSaver
from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.protocol.manifest import PolicyV2, Rederivation
from roundledger.protocol.orders import ExcludeData, Order, RemoveData
from roundledger.protocol.takedowns import ChunkRange, RemovedChunks, RoundReaders
from roundledger.server.aggregator import sizes
from roundledger.server.aggregator.store.saved_updates import SAVED_DIRECTORY_NAME
from roundledger.training.dataset import count_chunks, hash_chunk
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.client.scenarios import (
    build_decoder_recipe,
    create_cluster,
    wait_for_completion,
)

LAST_ROUND = 3
HOST_COUNT = 3


def build_actions(cluster, readers):
    spec, text = cluster.run.manifest.recipe.dataset, cluster.keyed_run.text
    kept_index = count_chunks(spec) - 2
    ranges = (ChunkRange(0, kept_index),)
    offsets = range(0, kept_index * spec.chunk_bytes, spec.chunk_bytes)
    digests = tuple(hash_chunk(text[start:][: spec.chunk_bytes]) for start in offsets)
    return ExcludeData(ranges, kept_index + 1), RemoveData(RemovedChunks(ranges, digests), readers)


def copy_saved_files(run_path, disk, *, is_damaged):
    for path in (run_path / SAVED_DIRECTORY_NAME).iterdir():
        name, data = f"{SAVED_DIRECTORY_NAME}/{path.name}", path.read_bytes()
        disk.delete_file(name)
        file = disk.open_file(name, create=True)
        file.append([data[:-1] if is_damaged else data])
        file.sync()


@pytest.mark.parametrize("retention_rounds", [None, 1])
def test_a_lost_group_rebuilds_a_round_that_read_removed_data(
    tmp_path, monkeypatch, retention_rounds
):
    monkeypatch.setattr(sizes, "MIN_UPDATES_PER_SUM_RATIO", 0)
    recipe = build_decoder_recipe(stripe_count=2)
    cluster = create_cluster(
        recipe=recipe, policy_type=PolicyV2, start_host_count=HOST_COUNT, last_round=LAST_ROUND
    )
    cluster.aggregator_settings = replace(
        cluster.aggregator_settings, retention_rounds=retention_rounds
    )
    keyed_run, manifest = cluster.keyed_run, cluster.run.manifest
    names = [name for name in cluster.node_names if name.startswith("aggregator")]
    hosts = tuple(range(HOST_COUNT))
    readers = tuple(RoundReaders(number, hosts) for number in range(1, LAST_ROUND + 1))

    def list_derived_rounds():
        members = (item for name in names for item in cluster.nodes[name].members.values())
        return {member.deriver.get_derived_round() for member in members}

    async def run_scenario():
        cluster.start_nodes()
        for index in hosts:
            cluster.start_participant(index)
        await wait_for_completion(cluster)
        await asyncio.sleep(10)
        session = cluster.create_session("owner")
        await UpdateSaver(session, manifest, tmp_path).save_updates(readers)
        file_count = len(list((tmp_path / SAVED_DIRECTORY_NAME).iterdir()))
        assert (file_count == LAST_ROUND * HOST_COUNT) == (retention_rounds is None)
        for number, action in enumerate(build_actions(cluster, readers), 1):
            order = keyed_run.owner_key.sign(cluster.run.run_id, Order(number, action))
            await session.call_replica(SUBMIT_ORDER, OrderRequest(order))
        for name in *names, "referee-0":
            cluster.kill_process(name)
            cluster.disks[name].wipe()
            cluster.start_node(name)
        for is_damaged in True, False:
            cluster.kill_process(names[0])
            copy_saved_files(tmp_path, cluster.node_disks[names[0]], is_damaged=is_damaged)
            cluster.start_node(names[0])
            await asyncio.sleep(20)
            assert (list_derived_rounds() == {LAST_ROUND}) != is_damaged

    cluster.loop.run(run_scenario())


def test_a_lost_group_serves_a_struck_update_on_which_final_work_rests(tmp_path):
    cluster = create_cluster(
        recipe=build_decoder_recipe(stripe_count=2),
        policy_type=PolicyV2,
        start_host_count=HOST_COUNT + 1,
        last_round=LAST_ROUND,
        rederivation=Rederivation.SELECTIVE,
        window_ms=6_000,
    )
    keyed_run, manifest = cluster.keyed_run, cluster.run.manifest
    names = [name for name in cluster.node_names if name.startswith("aggregator")]
    hosts = tuple(range(HOST_COUNT + 1))
    readers = tuple(RoundReaders(number, hosts) for number in range(1, LAST_ROUND + 1))

    async def run_scenario():
        cluster.start_nodes()
        for index in hosts[:-1]:
            cluster.start_participant(index, is_auditor=True)
        behavior = CorruptOperation(first_round=LAST_ROUND, step_index=1, operation_index=9)
        cluster.start_participant(hosts[-1], behaviors=[behavior])
        assert (await wait_for_completion(cluster)).rollbacks[0].first_round < LAST_ROUND
        await asyncio.sleep(10)
        session = cluster.create_session("owner")
        await UpdateSaver(session, manifest, tmp_path).save_updates(readers)
        for number, action in enumerate(build_actions(cluster, readers), 1):
            order = keyed_run.owner_key.sign(cluster.run.run_id, Order(number, action))
            await session.call_replica(SUBMIT_ORDER, OrderRequest(order))
        for name in *names, "referee-0":
            cluster.kill_process(name)
            cluster.disks[name].wipe()
        copy_saved_files(tmp_path, cluster.node_disks[names[0]], is_damaged=False)
        for name in *names, "referee-0":
            cluster.start_node(name)
        await asyncio.sleep(60)
        export = export_run(cluster.create_session("user"), cluster.run, tmp_path / "export")
        await asyncio.wait_for(export, 120)

    cluster.loop.run(run_scenario())
    replay_export(tmp_path / "export", manifest.owner_key)
