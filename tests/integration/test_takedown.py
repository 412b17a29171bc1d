"""`data exclude`, `data rounds` and `data remove` on a cluster of real processes."""

import asyncio
import shutil

from roundledger.harness.behaviors.updates import RandomizeUpdate
from roundledger.protocol.takedowns import ChunkRange
from roundledger.training.dataset import DEFAULT_CHUNK_BYTES
from roundledger.training.registry import load_program
from tests.cluster.support import DECODER_TRAINING, start_test_run
from tests.support.commands import run_failing, run_json, start_cluster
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
        assert sorted(state.convictions) == sorted(BEHAVIORS)
        shutil.copytree(path / "before", path / "extended")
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
