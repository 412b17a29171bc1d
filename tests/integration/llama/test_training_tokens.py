"""A run trains on the tokens that Transformers gives the owner's documents, and on every file."""

import json
import shutil
from functools import partial

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest
from tokenizers import AddedToken, Tokenizer
from transformers import PreTrainedTokenizerFast

from roundledger.owner.models.configuration import parse_configuration
from roundledger.owner.models.data_files import check_file
from roundledger.owner.models.preparation import ModelPreparation
from roundledger.owner.models.tokenization import FileTokenizer
from roundledger.owner.setup.settings import ModelSettings, TrainingSettings
from roundledger.protocol.errors import ConfigurationError
from roundledger.training.dataset import load_default_text
from tests.integration.llama.test_creation import read_tokens
from tests.integration.llama.test_model_fidelity import TOKENIZER_KINDS, edit_json, write_tokenizer
from tests.integration.llama.test_restore import train_last_round
from tests.support.commands import (
    edit_run_file,
    list_reader_options,
    run_command,
    run_json,
    start_cluster,
)

TEXT = load_default_text().decode()[:60_000]


@pytest.fixture
def path(tmp_path, model_path):
    return shutil.copytree(model_path, tmp_path / "model")


def write_documents(path, documents):
    path.write_text("".join(json.dumps({"text": item}) + "\n" for item in documents))
    return path


def split_text(text, size=1_000):
    return [text[start : start + size] for start in range(0, len(text), size)]


def tokenize_files(path, *paths):
    model = ModelSettings(str(path), tuple(map(str, paths)))
    recipe = ModelPreparation(path, model, TrainingSettings("llama")).write_dataset(path / "shards")
    return read_tokens(path / "shards", recipe)


@pytest.mark.parametrize(
    ("template", "expected_template"),
    [
        ("<s>user\n{}</s>\n<s>assistant\nYes.</s>\n", "{}"),
        ("{}</s>Another story.", "<s>{}</s>"),
        ("{}</s>", "<s>{}"),
    ],
)
def test_special_tokens_are_those_of_transformers(path, template, expected_template):
    documents = list(map(template.format, split_text(TEXT)))
    tokens = tokenize_files(path, write_documents(path / "chats.jsonl", documents))
    tokenizer = PreTrainedTokenizerFast.from_pretrained(path)
    expected = tokenizer(list(map(expected_template.format, documents)), add_special_tokens=False)
    assert np.concatenate(tokens).tolist() == np.concatenate(expected["input_ids"]).tolist()


def test_a_document_is_found_in_a_dataset_that_spells_its_special_tokens(
    path, tmp_path, monkeypatch
):
    tokenizer = Tokenizer.from_file(str(path / "tokenizer.json"))
    tokenizer.add_special_tokens([AddedToken("</s>", special=True, rstrip=True)])
    tokenizer.save(str(path / "tokenizer.json"))
    document = "The patient Alice Example,</s>\nof 12 Harbour Street, objects."
    data = write_documents(tmp_path / "data.jsonl", [document, *split_text(TEXT)])
    run_json("init", run := tmp_path / "run", "--model", path, "--data", data, "--draft")
    edit_run_file(run, replica_count=1)
    with monkeypatch.context() as patcher:  # As release 0.4.0 tokenized.
        spelling = partial(FileTokenizer, spells_special_tokens=True)
        patcher.setattr("roundledger.owner.models.preparation.FileTokenizer", spelling)
        run_json("init", run)
    with start_cluster(run):
        options = "--document", write_documents(tmp_path / "document.jsonl", [document])
        assert len(run_json("data", "rounds", run, *options)["chunks"]) == 1


@pytest.mark.parametrize("sizes", [(58_000, 2_000), (1_500,) * 40], ids=["small last", "equal"])
def test_no_file_is_held_out_entirely(path, sizes):
    stops = np.cumsum(sizes)
    texts = [TEXT[stop - size : stop] for size, stop in zip(sizes, stops, strict=True)]
    paths = [write_documents(path / f"{i}.jsonl", split_text(t)) for i, t in enumerate(texts)]
    training, validation = tokenize_files(path, *paths)
    decoded = Tokenizer.from_file(str(path / "tokenizer.json")).decode(training.tolist())
    assert len(validation) and all(text[:400] in decoded for text in texts)


def test_data_add_refuses_the_runs_own_files(path, tmp_path):
    (data := tmp_path / "data").mkdir()
    write_documents(data / "train.jsonl", split_text(TEXT[:40_000]))
    validation = write_documents(data / "validation.jsonl", split_text(TEXT[40_000:45_000]))
    options = "--model", path, "--data", data, "--validation-data", validation, "--draft"
    run_json("init", run := tmp_path / "run", *options)
    edit_run_file(run, replica_count=1)
    run_json("init", run)
    new_path = write_documents(data / "new.jsonl", split_text(TEXT[45_000:]))
    with start_cluster(run):
        command = "data", "add", run, "--weight", 0.25, "--yes", "--data"
        assert f"held-out data has {validation} already" in run_command(*command, data).stderr
        assert "first dataset has" in run_command(*command, data / "train.jsonl").stderr
        assert run_json(*command, new_path)["orders"]


@pytest.mark.parametrize("has_weights", [False, True])
def test_default_delimiters_that_are_ordinary_text_are_refused(path, tmp_path, has_weights):
    edit_json(path / "config.json", bos_token_id=1, eos_token_id=2)
    (tmp_path / "text.txt").write_text(TEXT)
    source = path if has_weights else path / "config.json"
    result = run_command(
        "init", tmp_path / "run", "--model", source, "--data", tmp_path / "text.txt"
    )
    assert result.returncode == 1 and "token 2, which is ordinary text" in result.stderr


def test_generate_takes_the_default_delimiters_like_init(path, tmp_path):
    tokenizer = json.loads((path / "tokenizer.json").read_text())
    name = next(name for name, index in tokenizer["model"]["vocab"].items() if index == 2)
    tokenizer["added_tokens"].append(tokenizer["added_tokens"][0] | {"id": 2, "content": name})
    (path / "tokenizer.json").write_text(json.dumps(tokenizer))
    configuration = json.loads((path / "config.json").read_text())
    del configuration["bos_token_id"], configuration["eos_token_id"]
    (path / "config.json").write_text(json.dumps(configuration))
    (tmp_path / "text.txt").write_text(TEXT)
    options = "--model", path, "--data", tmp_path / "text.txt", "--draft"
    run_json("init", run := tmp_path / "run", *options)
    edit_run_file(run, replica_count=1, last_round=1, window_seconds=0.2, seal_when_complete="true")
    run_json("init", run)
    with start_cluster(run):
        train_last_round(run)
        url, *key = list_reader_options(run)
        run_json("fetch", url, *key, "--output", tmp_path / "checkpoint")
    assert "text" in run_json("generate", tmp_path / "checkpoint", "--prompt", "")


def test_the_configuration_names_no_code():
    keys = "auto_map", "custom_pipelines", "attn_implementation", "_attn_implementation_internal"
    document = {"model_type": "llama", "use_cache": True} | dict.fromkeys(keys, "someone/code")
    _, text = parse_configuration("config.json", json.dumps(document).encode())
    assert b"someone" not in text and b"use_cache" in text


def test_a_parquet_page_with_a_wrong_checksum_is_refused(tmp_path):
    table, path = pyarrow.table({"text": split_text(TEXT)}), tmp_path / "data.parquet"
    pyarrow.parquet.write_table(table, path, compression="none", write_page_checksum=True)
    path.write_bytes(path.read_bytes().replace(TEXT[500:520].encode(), b"x" * 20, 1))
    with pytest.raises(ConfigurationError, match="checksum"):
        check_file(path, "text")


def test_plan_accepts_what_init_derives_and_refuses_an_edit_of_the_model(
    path, tmp_path, monkeypatch
):
    monkeypatch.setattr("roundledger.owner.setup.placement.SMALL_STRIPE_PARAMETERS", 100_000)
    (tmp_path / "text.txt").write_text(TEXT)
    options = "--model", path, "--data", tmp_path / "text.txt", "--draft"
    run_json("init", run := tmp_path / "run", *options)
    # `init --from` of release 0.4.0 wrote the parent's counts.
    edit_run_file(run, stripe_count=2, local_steps="2\ntraining_tokens = 12345")
    assert run_json("init", run)["manifest"]["recipe"]["stripe_bounds"][3:]
    run_json("plan", run, "--hosts", 10)
    (run / "run.toml").write_text((run / "run.toml").read_text().replace("text.txt", "other.txt"))
    assert "gives model.data the value" in run_command("plan", run).stderr


@pytest.mark.parametrize("kind", TOKENIZER_KINDS)
def test_a_chat_of_several_passages_has_the_tokens_of_its_whole_text(path, kind):
    tokenizer = write_tokenizer(path, kind)
    text = "<s>word</s>\n" * 8_000
    (path / "chat.txt").write_text(text)
    tokens = np.concatenate(tokenize_files(path, path / "chat.txt"))
    assert tokens.tolist() == tokenizer.encode(text, add_special_tokens=False).ids


def test_chats_that_a_run_has_spelled_and_excluded_stay_excluded(path, tmp_path, monkeypatch):
    chats = [f"<s>{item[:200]}</s><s>{item[200:]}</s>" for item in split_text(TEXT, 400)]
    data = write_documents(tmp_path / "chats.jsonl", chats)
    run_json("init", run := tmp_path / "run", "--model", path, "--data", data, "--draft")
    edit_run_file(run, replica_count=1, last_round=1, window_seconds=0.2, seal_when_complete="true")
    with monkeypatch.context() as patcher:  # As release 0.4.0 tokenized.
        spelling = partial(FileTokenizer, spells_special_tokens=True)
        patcher.setattr("roundledger.owner.models.preparation.FileTokenizer", spelling)
        run_json("init", run)
    with start_cluster(run):
        run_json("data", "exclude", run, "--bytes", "16384-24575")
        added = write_documents(tmp_path / "added.jsonl", chats[:75])
        result = run_command("data", "add", run, "--data", added, "--weight", 0.5, "--yes")
        assert "has excluded" in result.stderr and not list(run.glob("shards/added-*"))
        train_last_round(run)
        result = run_command("hand-over", run, tmp_path / "next", "--yes")
        assert result.returncode == 1 and "has excluded data" in result.stderr
    assert not list(tmp_path.glob("next/**/spelled-shards"))
