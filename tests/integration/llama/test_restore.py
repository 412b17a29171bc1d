"""A Llama run is restored from its backup, without its source files and its excluded chunks."""

import shutil

from roundledger.owner.ordering.signing import Owner
from roundledger.storage.dataset_shards import ShardedDataset
from roundledger.training.dataset import load_default_text
from tests.support.commands import (
    edit_run_file,
    list_reader_options,
    run_command,
    run_json,
    start_cluster,
)


def train_last_round(path):
    run_json("join", run_command("invite", path).stdout, "--state-directory", path / "host")


def test_restored_llama_trains_on_the_same_shards(tmp_path, model_path):
    old, backup, new = tmp_path / "old", tmp_path / "backup", tmp_path / "new"
    (text_path := tmp_path / "text.txt").write_bytes(
        load_default_text().decode()[:100_000].encode()
    )
    run_json("init", old, "--model", model_path, "--data", text_path, "--draft")
    edit_run_file(old, replica_count=1, last_round=1, window_seconds=0.2, seal_when_complete="true")
    run_json("init", old)
    parent = Owner(old).run.manifest
    with start_cluster(old):
        train_last_round(old)
        run_json("data", "exclude", old, "--bytes", "9000-9099")
        run_json("backup", old, backup)
    shutil.rmtree(old)
    text_path.unlink()
    run_json("restore", backup, new)
    manifest = Owner(new).run.manifest
    recipe = manifest.recipe
    assert (recipe.program, recipe.files) == (parent.recipe.program, parent.recipe.files)
    assert (manifest.extensions, manifest.initial_step_count) == (parent.extensions, 1)
    shards = ShardedDataset(new / "shards", recipe.dataset, recipe.shards)
    assert [any(shards.get_chunk(index).data) for index in range(3)] == [True, False, True]
    with start_cluster(new):
        run_json("resume", new)
        train_last_round(new)
        run_json("fetch", *list_reader_options(new), "--output", tmp_path / "checkpoint")
    assert (tmp_path / "checkpoint" / "tokenizer.json").exists()
