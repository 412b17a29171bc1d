"""A Llama run adds a dataset."""

import json
from collections import Counter

import numpy as np
from tokenizers import Tokenizer

from benchmarks.llama_models import create_program
from roundledger.protocol.added_data import DATASET_STRIDE_CHUNKS, AddedDataset, get_byte_offsets
from roundledger.protocol.amendments import TrainingAmendment, TrainingChange, select_training
from roundledger.protocol.recipe import DatasetSpec
from roundledger.storage.dataset_shards import open_added_dataset
from roundledger.training.dataset import load_default_text
from tests.integration.llama.test_restore import train_last_round
from tests.support.commands import (
    edit_run_file,
    list_orders,
    list_reader_options,
    run_command,
    run_json,
    start_cluster,
)


def test_one_pass_reads_each_window_of_each_dataset_once_across_amendments():
    program = create_program("narrow", batch_size=2, context_length=64, local_steps=2, slot_count=3)
    spec = DatasetSpec(bytes(32), 2 * (64 * 18 + 1), program.recipe.dataset.chunk_bytes)
    change = TrainingChange(dataset=AddedDataset(index=1, spec=spec, weight_ppm=500_000))
    training = (
        TrainingAmendment(change=change, first_round=2),
        TrainingAmendment(change=TrainingChange(local_steps=4), first_round=3),
    )
    starts = Counter(
        item.start
        for round_number in (1, 2, 3)
        for host_index in range(3)
        for item in program.amend_training(
            select_training(training, round_number)
        ).select_data_ranges(round_number, host_index)
    )
    offsets = get_byte_offsets(1, spec)
    assert set(starts.values()) == {1}
    assert sorted(item for item in starts if item in offsets) == list(offsets[:-2:128])
    plain = [item for n in (1, 2, 3) for i in range(3) for item in program.get_data_ranges(n, i)]
    assert {item for item in starts if item not in offsets} == {item.start for item in plain[:30]}


def test_added_documents_are_tokenized_trained_on_and_taken_down(tmp_path, model_path):
    path, text = tmp_path / "run", load_default_text().decode()
    (tmp_path / "first.txt").write_text(text[:50_000])
    documents = [text[::-1][start : start + 9_000] for start in range(0, 45_000, 9_000)]
    for name, items in ("added", documents), ("document", documents[3:4]), ("again", documents[2:]):
        lines = (json.dumps({"text": item}) for item in items)
        (tmp_path / f"{name}.jsonl").write_text("\r\n".join(lines))
    run_json("init", path, "--model", model_path, "--data", tmp_path / "first.txt", "--draft")
    edit_run_file(
        path, replica_count=1, last_round=1, window_seconds=0.2, seal_when_complete="true"
    )
    run_json("init", path)
    with start_cluster(path):
        run_json("data", "add", path, "--data", tmp_path / "added.jsonl", "--weight", 1)
        spec = list_orders(path)[-1].body.action.change.dataset.spec
        train_last_round(path)
        url, *key = list_reader_options(path)
        run_json("export", tmp_path / "export", "--url", url, *key)
        listed = run_json("data", "rounds", path, "--bytes", f"1:0-{spec.byte_count - 1}")
        run_json("data", "exclude", path, "--document", tmp_path / "document.jsonl")
        (excluded,) = list_orders(path)[-1].body.action.ranges
        arguments = "data", "add", path, "--data", tmp_path / "again.jsonl", "--weight", 0.1
        assert "has excluded" in run_command(*arguments).stderr
    assert [item["round_number"] for item in listed["rounds"]] == [1]
    assert run_json("replay", tmp_path / "export", "--reexecute")["final_rounds"] == 1
    dataset = open_added_dataset(tmp_path / "export" / "shards", spec)
    tokens = np.frombuffer(dataset.read_range(range(spec.byte_count)), "<u2").tolist()
    tokenizer = Tokenizer.from_file(str(model_path / "tokenizer.json"))
    assert tokenizer.decode(tokens) == "".join(documents)
    start, stop = (4096 * (i - DATASET_STRIDE_CHUNKS) for i in (excluded.start, excluded.stop))
    assert start and documents[3].strip() in tokenizer.decode(tokens[start:stop])
