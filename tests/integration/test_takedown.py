"""`data exclude`, `data rounds` and `data remove` on a cluster of real processes."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from roundledger.harness.behaviors import CorruptOperation, PassFakes, RandomizeUpdate
from roundledger.harness.fleet_messages import ParticipantSpec
from roundledger.owner.setup.settings import AuditSettings
from roundledger.protocol.api.stripes import GET_DATASET_CHUNK, DatasetRead
from roundledger.protocol.replies import NotFoundError
from roundledger.protocol.takedowns import ChunkRange
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.config import NodeSettings
from roundledger.storage.local_files import write_record_file
from roundledger.training.dataset import DEFAULT_CHUNK_BYTES
from roundledger.training.registry import load_program
from tests.cluster.support import DECODER_TRAINING, POLL_INTERVAL_SECONDS, start_test_run
from tests.support.commands import (
    TIMEOUT_SECONDS,
    list_orders,
    run_failing,
    run_json,
    start_cluster,
)
from tests.support.convictions import get_convictions
from tests.support.runs import TEST_TEXT

FIRST_CHUNK, STOP_CHUNK = 2, 9
DOCUMENT = TEST_TEXT[FIRST_CHUNK * DEFAULT_CHUNK_BYTES + 9 : STOP_CHUNK * DEFAULT_CHUNK_BYTES - 9]
# Hosts 1 and 2 cheat before and after the exclusion, which applies from round 3.
BEHAVIORS = {1: [RandomizeUpdate(first_round=2)], 2: [RandomizeUpdate(first_round=4)]}


def list_files_with_document(path):
    files = (item for item in path.rglob("*") if item.is_file() and "dataset" in item.name)
    return [item for item in files if DOCUMENT[:100] in item.read_bytes()]


def export_run(path, name, url, manifest):
    run_json("export", path / name, "--url", url, "--owner-key", manifest.owner_key.hex())


async def train_and_take_down(path):
    settings = {"last_round": 6, "history_bound": 2, "backlog_bound": 2, "replica_count": 1}
    run_path, selection = path / "run", ("--document", path / "document.txt")
    async with start_test_run(run_path, 4, training=DECODER_TRAINING, **settings) as test_run:
        auditor_index = await test_run.start_paused_auditor()
        await test_run.start_hosts(4, BEHAVIORS)
        await test_run.wait_for_state(lambda state: state.head_round == 2)
        await asyncio.to_thread(run_json, "data", "exclude", run_path, *selection)
        assert "is not final" in await asyncio.to_thread(run_failing, "data", "remove", run_path)
        await test_run.fleet.resume_participants([auditor_index])
        await test_run.wait_for_state(lambda state: state.is_run_complete)
        manifest, url = test_run.run.manifest, test_run.cluster.node_urls["replica-0"]
        await asyncio.to_thread(export_run, path, "before", url, manifest)
        listed = await asyncio.to_thread(run_json, "data", "rounds", run_path, *selection)
        assert list_files_with_document(run_path)
        await asyncio.to_thread(run_json, "data", "remove", run_path)
        await test_run.wait_for_state(lambda state: state.removal)
        state = test_run.observer.state
        assert state.removed_chunks.ranges == (ChunkRange(FIRST_CHUNK, STOP_CHUNK),)
        assert sorted(get_convictions(state)) == sorted(BEHAVIORS)
        shutil.copytree(path / "before", path / "extended")
        with (path / "extended" / "dataset.bin").open("ab") as file:
            file.write(b"\n")  # The erasure must not stop at a file that needs a repair.
        await asyncio.to_thread(export_run, path, "extended", url, manifest)
    return manifest, listed["rounds"]


def test_a_run_and_its_replay_continue_without_a_document(tmp_path):
    (tmp_path / "document.txt").write_bytes(DOCUMENT)
    manifest, rounds = asyncio.run(train_and_take_down(tmp_path))
    with start_cluster(tmp_path / "run") as cluster:
        export_run(tmp_path, "after", cluster["node_urls"]["replica-0"], manifest)
    assert list_files_with_document(tmp_path) == [tmp_path / "before" / "dataset.bin"]

    program = load_program(manifest.recipe)
    expected_slots = {
        (round_number, host_index)
        for round_number in (1, 2)
        for host_index in range(1, 5)
        for window in program.get_data_ranges(round_number, host_index)
        if any(FIRST_CHUNK <= offset // DEFAULT_CHUNK_BYTES < STOP_CHUNK for offset in window)
    }
    listed = {(item["round_number"], index) for item in rounds for index in item["host_indexes"]}
    assert listed == expected_slots != set()
    before = run_json("replay", tmp_path / "before", "--reexecute")
    assert not before["skipped_slots"]
    for name in ("extended", "after"):
        report = run_json("replay", tmp_path / name, "--reexecute")
        skipped = {(slot["round_number"], slot["host_index"]) for slot in report["skipped_slots"]}
        assert skipped == expected_slots
    report = run_json("replay", tmp_path / "after")
    assert report["final_checkpoint_digest"] == before["final_checkpoint_digest"]

    shutil.copy(tmp_path / "after" / "removed-chunks.bin", tmp_path / "before")
    assert "does not match the ledger" in run_failing("replay", tmp_path / "before")


async def run_cli(*arguments):
    return await asyncio.to_thread(run_json, *arguments)


async def wait_until(condition):
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while not await asyncio.to_thread(condition):  # noqa: ASYNC110
            await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def pause_run(test_run):
    """Return the state once every opened round is final."""
    await run_cli("pause", test_run.owner.directory.path)
    return await test_run.wait_for_state(lambda state: state.is_paused and not state.rounds)


def test_a_removal_survives_crashes_a_replaced_aggregator_and_retention(tmp_path):
    run_path, nodes = (
        tmp_path / "run",
        NodeSettings(aggregator=AggregatorSettings(retention_rounds=1)),
    )
    (tmp_path / "document.txt").write_bytes(DOCUMENT)

    async def interrupt_removal(test_run):
        """Aggregator 1 has the list of chunks but not erased them, and 2 is newly installed."""
        cluster, directory = test_run.cluster, test_run.owner.directory
        await run_cli("data", "remove", run_path, "--output", tmp_path / "remove.order")
        cluster.kill_nodes("aggregator-1")
        await cluster.wipe_node("aggregator-2")
        await run_cli("submit", run_path, tmp_path / "remove.order")
        state = await test_run.wait_for_state(lambda state: state.removal)
        cluster.restart_nodes("aggregator-0", await cluster.find_leader())
        list_path = directory.get_node_directory("aggregator-1").path / "removed-chunks.bin"
        write_record_file(list_path, "removed-chunks", state.removed_chunks)
        assert len(list_files_with_document(run_path)) >= 2
        cluster.start_nodes("aggregator-1", "aggregator-2")
        await cluster.wait_until_ready()

    async def play_scenario():
        settings = {"history_bound": 2, "backlog_bound": 2, "last_round": 36, "nodes": nodes}
        # Retention deletes the updates only of enough hosts that their sum is smaller.
        async with start_test_run(run_path, 6, training=DECODER_TRAINING, **settings) as test_run:
            auditor_index = await test_run.start_paused_auditor()
            await test_run.start_hosts(6)
            await test_run.wait_for_state(lambda state: state.head_round == 2)
            await run_cli("data", "exclude", run_path, "--document", tmp_path / "document.txt")
            await run_cli("pause", run_path)
            await test_run.fleet.resume_participants([auditor_index])
            await test_run.wait_for_state(lambda state: state.final_round == 2)
            await interrupt_removal(test_run)
            await run_cli("resume", run_path)
            state = await test_run.wait_for_state(lambda state: state.is_run_complete)
            manifest, url = test_run.run.manifest, test_run.cluster.node_urls["replica-0"]
            request = DatasetRead(manifest.recipe.dataset.root, FIRST_CHUNK)
            for name in manifest.list_group_names(0):
                with pytest.raises(NotFoundError, match="has removed"):
                    await test_run.retry_call(name, GET_DATASET_CHUNK, request)
            await wait_until(lambda: not list_files_with_document(run_path))

            def export_pruned_round():
                shutil.rmtree(tmp_path / "export", ignore_errors=True)
                export_run(tmp_path, "export", url, manifest)
                return (tmp_path / "export" / "updates" / "00000003.pruned").exists()

            await wait_until(export_pruned_round)
            assert not get_convictions(state)
            return state.removal.readers

    readers = asyncio.run(play_scenario())
    report = run_json("replay", tmp_path / "export", "--reexecute")
    assert report["final_rounds"] == 36
    assert [(slot["round_number"], slot["host_index"]) for slot in report["skipped_slots"]] == [
        (number, host_index) for number in (1, 2) for host_index in readers[number - 1].host_indexes
    ]


def test_data_can_be_removed_after_retention_has_pruned_its_readers(tmp_path):
    run_path, nodes = (
        tmp_path / "run",
        NodeSettings(aggregator=AggregatorSettings(retention_rounds=1)),
    )

    async def play_scenario():
        settings = {"last_round": 4, "nodes": nodes, "replica_count": 1}
        # The sum is smaller than the updates of more than four hosts.
        async with start_test_run(run_path, 6, training=DECODER_TRAINING, **settings) as test_run:
            await test_run.start_hosts(6)
            await test_run.wait_for_state(lambda state: state.is_run_complete)
            manifest, url = test_run.run.manifest, test_run.cluster.node_urls["replica-0"]

            def export_pruned_round():
                shutil.rmtree(tmp_path / "export", ignore_errors=True)
                export_run(tmp_path, "export", url, manifest)
                return (tmp_path / "export" / "updates" / "00000001.pruned").exists()

            await wait_until(export_pruned_round)
            await run_cli("data", "exclude", run_path, "--bytes", "8192-36863")
            await run_cli("data", "remove", run_path)
            await wait_until(export_pruned_round)

    asyncio.run(play_scenario())
    report = run_json("replay", tmp_path / "export", "--reexecute")
    assert report["final_rounds"] == 4 and report["skipped_slots"][0]["round_number"] == 1


def test_removed_data_blocks_no_recheck_of_another_contribution(tmp_path):
    run_path = tmp_path / "run"

    async def play_scenario():
        settings = {"audits": AuditSettings(repeat_rate=0), "replica_count": 1}
        async with start_test_run(run_path, 2, training=DECODER_TRAINING, **settings) as test_run:
            [colluder] = test_run.owner.create_invitations(1, is_host=False, is_auditor=True)
            await test_run.fleet.start_participants([ParticipantSpec(colluder, (PassFakes(),))])
            await test_run.wait_for_state(lambda state: state.active_auditors)
            await test_run.start_hosts(2)
            await test_run.wait_for_state(lambda state: state.final_round >= 3)
            last_round = (await pause_run(test_run)).final_round
            await run_cli("data", "exclude", run_path, "--bytes", "8192-36863")
            await run_cli("data", "remove", run_path)
            await run_cli("resume", run_path)
            await test_run.wait_for_state(lambda state: state.final_round >= last_round + 3)
            await pause_run(test_run)
            run_file = run_path / "run.toml"
            run_file.write_text(run_file.read_text().replace("repeat_rate = 0", "repeat_rate = 1"))
            await run_cli("amend", "audit-policy", run_path)
            # A restarted referee holds no chunk in memory.
            test_run.cluster.restart_nodes("referee-0")
            await test_run.start_hosts(1, {3: [CorruptOperation()]})
            await run_cli("resume", run_path)
            state = await test_run.wait_for_state(
                lambda state: set(get_convictions(state)) == {0, 3}
            )
            voided = {
                (item.commit.round_number, slot.host_index)
                for item in test_run.observer.final_rounds
                for slot in item.contributions
                if slot.auditor_indexes == (0,)
            }
            readers = {
                (item.round_number, index)
                for item in state.removal.readers
                for index in item.host_indexes
            }
            assert voided & readers
            count = len(voided - readers)
            assert count >= 6
            await test_run.wait_for_state(
                lambda state: sum(map(len, state.audits.rechecked_hosts.values())) == count
            )
            assert not test_run.observer.state.audits.rechecks

    asyncio.run(play_scenario())


def test_a_successor_cannot_train_on_excluded_data_again(tmp_path):
    run_path, next_path, text_path = tmp_path / "run", tmp_path / "next", tmp_path / "text.txt"
    text_path.write_bytes(TEST_TEXT)
    training = replace(DECODER_TRAINING, text_file=str(text_path))

    async def play_scenario():
        async with start_test_run(run_path, 1, training=training, replica_count=1) as test_run:
            await test_run.start_hosts(1)
            await test_run.wait_for_state(lambda state: state.final_round)
            await run_cli("data", "exclude", run_path, "--bytes", "8192-9000")
            error = await asyncio.to_thread(run_failing, "hand-over", run_path, next_path)
            assert "has excluded" in error
            assert len(await asyncio.to_thread(list_orders, run_path)) == 1
            text_path.write_bytes(TEST_TEXT[:8192] + TEST_TEXT[9001:])
            await run_cli("hand-over", run_path, next_path)

    asyncio.run(play_scenario())
