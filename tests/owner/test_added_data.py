"""`data add` on real nodes, and what the other commands do with an added dataset."""

import random
import shutil
from types import SimpleNamespace

import pytest

from roundledger.owner.ordering.signing import Owner
from roundledger.owner.recovery import history_directory
from roundledger.owner.setup.creation import create_run, read_text_files
from roundledger.owner.setup.settings import (
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.owner.takedown import planner
from roundledger.protocol.added_data import DATASET_STRIDE_CHUNKS
from roundledger.protocol.orders import AmendTraining, ExcludeData
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.takedowns import ChunkRange
from roundledger.storage.dataset_shards import open_added_dataset
from roundledger.storage.stored_dataset import StoredDataset
from tests.client.scenarios import SMALL_DECODER
from tests.owner.test_restore import TEXT, create_synthetic_run, pause_after_round
from tests.support.commands import (
    list_orders,
    list_reader_options,
    run_command,
    run_failing,
    run_json,
    start_cluster,
    start_volunteer,
    wait_for_status,
)
from tests.support.restores import imitate_volume_snapshot

ADDED_TEXT = random.Random(1).randbytes(8_000).hex()
DOCUMENT = ADDED_TEXT[5000:5100]
KEPT_TEXT = ADDED_TEXT[:4096] + "\0" * 4096 + ADDED_TEXT[8192:]


def test_data_add_refuses_files_and_held_out_text_that_the_run_has(tmp_path):
    texts = {name: random.Random(name).randbytes(20_000).hex() for name in ("a", "b", "c", "new")}
    texts |= {
        "merged": texts["new"] + texts["b"][-9_000:],
        "quoting": texts["new"] + texts["a"][:2_000],
    }
    for name, text in texts.items():
        (tmp_path / name).write_text(text)
    settings = RunSettings(
        training=TrainingSettings(text_file=("../a", "../b"), program_settings=SMALL_DECODER),
        cluster=ClusterSettings(replica_count=1, beacon_length=4096),
    )
    (path := tmp_path / "run").mkdir()
    create_run(path, settings)

    def add_files(*names):
        options = (item for name in names for item in ("--data", tmp_path / name))
        return run_command("data", "add", path, *options, "--weight", 0.1, "--yes")

    with start_cluster(path):
        assert add_files("c").returncode == 0
        for names, message in (
            (["new", "a"], f"first dataset has {tmp_path / 'a'} already"),
            (["b", "a"], f"held-out data has {tmp_path / 'b'} already"),
            (["c", "new"], f"dataset 1 has {tmp_path / 'c'} already"),
            (["merged"], "samples of the run's held-out data"),
        ):
            result = add_files(*names)
            assert result.returncode == 1 and message in result.stderr
        assert len(list_orders(path)) == len(list(path.glob("shards/added-*"))) == 1
        assert add_files("quoting").returncode == 0


def test_a_small_last_text_file_is_not_held_out(tmp_path):
    (tmp_path / "general").write_text(TEXT)
    (tmp_path / "domain").write_text(DOCUMENT)
    text = read_text_files(tmp_path, ["general", "domain"])
    assert text == f"{DOCUMENT}\n{TEXT}\n".encode()


def has_text(path, text):
    return any(text.encode() in item.read_bytes() for item in path.rglob("shard-*.bin"))


@pytest.fixture(scope="module")
def mixed(tmp_path_factory):
    """A run that has added a dataset, and erased one document of it."""
    root = tmp_path_factory.mktemp("mixed")
    for name, text in ("first", TEXT), ("added", ADDED_TEXT), ("document", DOCUMENT):
        (root / name).write_text(text)
    settings = RunSettings(
        training=TrainingSettings(text_file=str(root / "first"), program_settings=SMALL_DECODER),
        rounds=RoundSettings(round_seconds=30, window_seconds=0.1, seal_when_complete=True),
        cluster=ClusterSettings(replica_count=1, beacon_length=4096),
    )
    create_run(path := root / "run", settings)
    with start_cluster(path), start_volunteer(path, "host"):
        plain_round = pause_after_round(path, 1)
        run_json("backup", path, root / "early-backup")
        run_json("data", "add", path, "--data", root / "added", "--weight", 0.75)
        run_json("resume", path)
        mixed_round = pause_after_round(path, plain_round + 3)
        url, *key = list_reader_options(path)
        run_json("export", root / "export", "--url", url, *key)
        assert has_text(root / "export", DOCUMENT) and has_text(path / "nodes", DOCUMENT)
        listed = run_json("data", "rounds", path, "--document", root / "document")
        run_json("data", "exclude", path, "--document", root / "document")
        run_json("resume", path)
        pause_after_round(path, mixed_round + 3)
        run_json("data", "remove", path)
        wait_for_status(path, lambda _: not has_text(path / "nodes", DOCUMENT))
        run_json("export", root / "export", "--url", url, *key)
        run_json("backup", path, root / "backup")
        run_json("fetch", url, *key, "--output", root / "checkpoint")
    return SimpleNamespace(root=root, listed=listed, rounds=range(plain_round + 1, mixed_round + 1))


@pytest.fixture
def run_path(mixed, tmp_path):
    imitate_volume_snapshot(path := shutil.copytree(mixed.root / "run", tmp_path / "run"))
    return path


def test_takedown_and_replay_cover_the_added_dataset(mixed):
    index = DATASET_STRIDE_CHUNKS + 1
    assert mixed.listed["chunks"] == [{"start": index, "stop": index + 1}]
    reading_rounds = {item["round_number"] for item in mixed.listed["rounds"]}
    assert reading_rounds and reading_rounds <= set(mixed.rounds)
    for name in "export", "backup":
        assert has_text(mixed.root / name, KEPT_TEXT[:100])
        assert not has_text(mixed.root / name, DOCUMENT)
    report = run_json("replay", mixed.root / "export", "--reexecute")
    assert len(report["skipped_slots"]) == len(reading_rounds) < report["final_rounds"]


def test_wrong_files_and_weights_are_refused_and_a_repetition_adds_nothing(mixed, run_path):
    arguments, path = ("data", "add", run_path, "--data"), run_path.with_name("new")
    with start_cluster(run_path):
        for text, weight, message in (
            (f"{TEXT[::-1]}{DOCUMENT}", 0.5, "has excluded"),
            (TEXT, 0.5, "started with"),
            ("short", 0.5, "must hold one window"),
            ("", 0.5, "holds no data"),
            (ADDED_TEXT, 0.5, "with the weight 0.75"),
            (TEXT[::-1], "nan", "is not between"),
        ):
            path.write_text(text)
            assert message in run_command(*arguments, path, "--weight", weight).stderr
        assert run_json(*arguments, mixed.root / "added", "--weight", 0.75)["orders"] == []
        assert "no added dataset 2" in run_failing("data", "rounds", run_path, "--bytes", "2:0-9")
        assert run_json("data", "rounds", run_path, "--bytes", "1:5000-5099") == mixed.listed
    assert not has_text(run_path / "nodes", DOCUMENT)
    assert len(list((run_path / "shards").iterdir())) == 1


def test_program_that_mixes_no_data_is_refused(tmp_path):
    create_synthetic_run(path := tmp_path / "run")
    assert "DataMix" in run_failing("data", "add", path, "--data", "run.txt", "--weight", 1)


def test_a_takedown_of_added_data_that_the_ledger_lost_can_be_repeated(mixed, tmp_path):
    path, cluster = tmp_path / "run", ClusterSettings(replica_count=1, beacon_length=4096)
    training = TrainingSettings(program_settings=SMALL_DECODER)
    create_run(path, RunSettings(training=training, cluster=cluster), text=TEXT.encode())

    def take_down_document():
        run_json("data", "exclude", path, "--document", mixed.root / "document")
        (order,) = run_json("data", "remove", path)["orders"]
        wait_for_status(path, lambda _: not has_text(path / "nodes", DOCUMENT))
        return order["action"]

    with start_cluster(path):
        run_json("data", "add", path, "--data", mixed.root / "added", "--weight", 0.5)
    shutil.copytree(path, tmp_path / "backup")
    with start_cluster(path):
        expected = take_down_document()
    for name in ("replica-0", "referee-0"):
        shutil.rmtree(path / "nodes" / name)
        shutil.copytree(tmp_path / "backup" / "nodes" / name, path / "nodes" / name)
    shutil.rmtree(path / "nodes" / "aggregator-0" / "data")
    imitate_volume_snapshot(path)
    with start_cluster(path):
        wait_for_status(path, lambda status: "data exclude --bytes 1:4096-8191" in str(status))
        assert take_down_document() == expected


def test_restore_does_not_drop_an_exclusion_of_a_lost_dataset(mixed, tmp_path):
    backup_path = shutil.copytree(mixed.root / "early-backup", tmp_path / "backup")
    command = "restore", backup_path, (path := tmp_path / "new"), "--from"
    refusal = run_command(*command, mixed.root / "checkpoint")
    assert refusal.returncode == 1 and "added datasets [1]" in refusal.stderr
    # Its owner/ has the hashes of the document, but it has no later ledger.
    shutil.copytree(mixed.root / "backup" / "owner", backup_path / "owner", dirs_exist_ok=True)
    run_json(*command, mixed.root / "checkpoint")
    with start_cluster(path):
        addition = "data", "add", path, "--data", mixed.root / "added", "--weight", 0.5
        assert "has excluded" in run_failing(*addition)


def test_added_dataset_that_no_source_has_is_left_out_on_request(mixed, tmp_path):
    backup_path = shutil.copytree(mixed.root / "backup", tmp_path / "backup")
    shutil.rmtree(*backup_path.glob("history/shards/added-*"))
    arguments = "restore", backup_path, tmp_path / "new"
    assert "--drop-added-data" in run_command(*arguments).stderr
    run_json(*arguments, "--drop-added-data")
    assert not has_text(tmp_path / "new", KEPT_TEXT[:100])


@pytest.mark.parametrize("has_shards", [True, False])
def test_backup_that_fails_after_an_addition_restores_its_earlier_round(
    mixed, run_path, monkeypatch, has_shards
):
    async def fail_download(*_):
        raise UnavailableError("no aggregator answers")

    backup_path = shutil.copytree(mixed.root / "early-backup", run_path.with_name("backup"))
    if not has_shards:
        shutil.rmtree(run_path / "shards")
    monkeypatch.setattr(history_directory, "_download_checkpoint", fail_download)
    with start_cluster(run_path):
        assert run_command("backup", run_path, backup_path).returncode
    run_json(
        "restore", backup_path, path := run_path.with_name("new"), "--round", mixed.rounds[0] - 1
    )
    assert has_text(path, KEPT_TEXT[:100]) == has_shards and not has_text(backup_path, DOCUMENT)


def test_removed_document_of_which_no_source_has_hashes_refuses_the_restore(mixed, tmp_path):
    backup_path = shutil.copytree(mixed.root / "early-backup", tmp_path / "backup")
    refusal = run_command("restore", backup_path, tmp_path / "new", "--from", mixed.root / "export")
    assert refusal.returncode == 1 and "--skip-exclusions" in refusal.stderr


def check_successor(path):
    with start_cluster(path):
        run_json("resume", path)
        with start_volunteer(path, "next-host"):
            wait_for_status(path, lambda status: status["final_round"] >= 2)
        actions = [order.body.action for order in list_orders(path)]
        (neighbour_path := path.with_name("neighbour")).write_text(ADDED_TEXT[8000:9000])
        listed = run_json("data", "rounds", path, "--document", neighbour_path)["chunks"]
    (exclusion,) = (item for item in actions if isinstance(item, ExcludeData))
    index = DATASET_STRIDE_CHUNKS + 1
    assert exclusion.ranges == (ChunkRange(index, index + 1),)
    assert listed == [{"start": index, "stop": index + 2}]
    (dataset,) = (item.change.dataset for item in actions if isinstance(item, AmendTraining))
    stored = open_added_dataset(path / "nodes" / "aggregator-0" / "shards", dataset.spec)
    assert stored.read_range(range(dataset.spec.byte_count)).decode() == KEPT_TEXT
    assert dataset.weight_ppm == 750_000


def test_restored_run_keeps_the_mix_without_the_excluded_chunk(mixed, tmp_path):
    run_json("restore", shutil.copytree(mixed.root / "backup", tmp_path / "copy"), tmp_path / "new")
    check_successor(tmp_path / "new")


def test_new_successor_lists_its_added_datasets_and_replaces_the_removals_of_its_parent(
    mixed, run_path
):
    backup_path = shutil.copytree(mixed.root / "backup", run_path.with_name("backup"))
    run_json("restore", backup_path, path := run_path.with_name("new"))
    node = Owner(path).directory.get_node_directory("aggregator-0")
    shutil.copytree(node.path, installed := run_path / "nodes/aggregator-0", dirs_exist_ok=True)
    stored = StoredDataset(Owner(path).run.manifest.recipe, installed / "dataset.txt", installed)
    assert not stored.read_removed().ranges
    with start_cluster(path):
        assert run_json("data", "rounds", path, "--bytes", "1:0-9")["chunks"]


def test_hand_over_keeps_the_mix_and_refuses_the_excluded_document(mixed, run_path):
    shutil.rmtree(run_path / "shards")
    successor, text_path = run_path.with_name("next"), run_path.with_name("first")
    with start_cluster(run_path):
        run_json("hand-over", run_path, successor, "--draft")
        run_file = successor / "run.toml"
        run_file.write_text(run_file.read_text().replace(str(mixed.root), str(run_path.parent)))
        text_path.write_text(TEXT + DOCUMENT)
        assert "excluded data" in run_command("hand-over", run_path, successor).stderr
        text_path.write_text(TEXT)
        run_json("hand-over", run_path, successor)
        run_json("hand-over", run_path, run_path.with_name("plain"), "--drop-added-data")
    assert not has_text(run_path.with_name("plain"), KEPT_TEXT[:100])
    check_successor(successor)


def test_hand_over_refuses_added_data_that_an_ancestor_has_excluded_since(mixed, run_path):
    second, third = run_path.with_name("second"), run_path.with_name("third")
    with start_cluster(run_path):
        run_json("hand-over", run_path, second)
        run_json("data", "exclude", run_path, "--bytes", "1:8192-12287", "--skip-related-runs")
        with start_cluster(second), start_volunteer(second, "next-host"):
            wait_for_status(second, lambda status: status["final_round"])
            assert (
                "added dataset 1 of the new run" in run_command("hand-over", second, third).stderr
            )
            run_json("data", "exclude", second, "--bytes", "1:8192-12287")
            run_json("hand-over", second, third)
    assert not has_text(third, ADDED_TEXT[9000:9100])


@pytest.mark.parametrize("is_offline", [False, True])
def test_exclusions_that_exceed_one_order_are_all_erased(run_path, monkeypatch, is_offline):
    def has_first_text(text):
        return text.encode() in (run_path / "nodes/aggregator-0/dataset.txt").read_bytes()

    with start_cluster(run_path):
        for byte_range in f"1:0-{len(ADDED_TEXT) - 1}", "0-99":
            run_json("data", "exclude", run_path, "--bytes", byte_range)
        (order,) = run_json("data", "remove", run_path, "--output", run_path / "order")["orders"]
        assert len(order["action"]["chunks"]["digests"]) == 1
        run_json("data", "exclude", run_path, "--bytes", f"8192-{7 * 4096 - 1}")
        monkeypatch.setattr(planner, "MAX_REMOVAL_BYTES", 100)
        output = ("--output", run_path / "parts") * is_offline
        assert len(run_json("data", "remove", run_path, *output)["orders"]) > 2
        if is_offline:
            run_json("submit", run_path, run_path / "parts")
        texts = TEXT[:100], TEXT[9000:9100], TEXT[7 * 4096 - 100 : 7 * 4096]
        wait_for_status(run_path, lambda _: not any(map(has_first_text, texts)))
        run_json("export", run_path.with_name("export"), "--url", *list_reader_options(run_path))
    run_json("replay", run_path.with_name("export"), "--reexecute")


def test_a_successor_without_erased_chunks_refuses_a_document_that_does_not_match(mixed, tmp_path):
    text = random.Random(2).randbytes(20_000).hex()
    documents = {"text": text, "a": text[3000:3100], "b": text[9000:9100], "c": "not in the text"}
    for name, content in documents.items():
        (tmp_path / name).write_text(content)
    key = list_reader_options(mixed.root / "run")[2]
    options = "--owner-key", key, "--text", tmp_path / "text", "--skip-exclusions", "--replicas", 1
    run_json("init", path := tmp_path / "next", "--from", mixed.root / "checkpoint", *options)
    with start_cluster(path):
        run_json("data", "exclude", path, "--document", tmp_path / "a")
        arguments = "--document", tmp_path / "b", "--document", tmp_path / "c"
        assert "it must match exactly" in run_command("data", "exclude", path, *arguments).stderr
