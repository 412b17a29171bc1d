"""A run trains the model and the text that Transformers loads, and its text can be searched."""

import codecs
import json
import shutil
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest
import torch
from safetensors.torch import load_file, save_file
from tokenizers import Tokenizer, decoders, models, normalizers, pre_tokenizers, trainers
from transformers import AutoTokenizer, LlamaConfig, LlamaForCausalLM

from roundledger.owner.models.configuration import parse_configuration
from roundledger.owner.models.data_files import list_data_files
from roundledger.owner.models.preparation import ModelPreparation
from roundledger.owner.setup.parent import ParentRun
from roundledger.owner.setup.settings import ModelSettings, TrainingSettings
from roundledger.protocol.errors import ConfigurationError
from roundledger.storage.dataset_shards import ShardedDataset
from roundledger.training.dataset import load_default_text
from tests.integration.llama.test_creation import get_creation_error, read_tokens
from tests.owner.test_hand_over import edit_run_file
from tests.support.commands import run_command, run_json, start_cluster

TEXT = load_default_text().decode()[:100_000]


@pytest.fixture
def path(tmp_path, model_path):
    shutil.copytree(model_path, tmp_path / "model")
    (tmp_path / "model" / "text.txt").write_text(TEXT)
    return tmp_path / "model"


def edit_json(path, **changes):
    path.write_text(json.dumps(json.loads(path.read_text()) | changes))


def prepare_model(path):
    return ModelPreparation(
        path, ModelSettings(str(path), ("text.txt",)), TrainingSettings("llama")
    )


def read_weights(path):
    preparation = prepare_model(path)
    return preparation.select_weights(preparation.draft)(0)


def read_model_files(path):
    recipe = prepare_model(path).write_dataset(path / "shards")
    dataset = ShardedDataset(path / "shards", recipe.dataset, recipe.shards)
    return {file.name: dataset.read_range(file.byte_range) for file in recipe.files}


def test_shards_that_the_index_does_not_name_are_ignored(path):
    expected = read_weights(path)
    save_file({"model.norm.weight": torch.zeros(128)}, path / "model-00009-of-00009.safetensors")
    assert np.array_equal(read_weights(path), expected)


def test_the_configuration_can_name_the_weights(path):
    expected, tensors = read_weights(path), {}
    for shard_path in path.glob("*.safetensors"):
        tensors |= load_file(shard_path)
    save_file(tensors, path / "tuned.safetensors")
    save_file({name: 0 * item for name, item in tensors.items()}, path / "model.safetensors")
    edit_json(path / "config.json", transformers_weights="tuned.safetensors")
    assert np.array_equal(read_weights(path), expected)
    assert b"tuned" not in read_model_files(path)["config.json"]


def test_a_tied_head_with_its_own_values_is_refused(path):
    edit_json(path / "config.json", tie_word_embeddings=True)
    with pytest.raises(ConfigurationError, match=r"lm_head\.weight differs"):
        prepare_model(path)
    model = LlamaForCausalLM(LlamaConfig.from_pretrained(path))
    tensors = {name: item.clone() for name, item in model.state_dict().items()}
    save_file(tensors, path / "model.safetensors")
    prepare_model(path)


SCALING = {"rope_type": "llama3", "factor": 8.0, "low_freq_factor": 1.0, "high_freq_factor": 4.0}


@pytest.mark.parametrize(
    "fields",
    [
        {"rope_scaling": SCALING, "max_position_embeddings": 512},
        {"rope_scaling": {}, "rope_parameters": SCALING},
        {
            "rope_scaling": SCALING | {"original_max_position_embeddings": 64},
            "original_max_position_embeddings": 128,
        },
    ],
)
def test_rope_scaling_is_that_of_transformers(tmp_path, fields):
    (tmp_path / "config.json").write_text(json.dumps({"model_type": "llama", **fields}))
    expected = LlamaConfig.from_pretrained(tmp_path)
    expected.standardize_rope_params()  # The model does this when it computes the frequencies.
    settings = parse_configuration("", (tmp_path / "config.json").read_bytes())[0].build_settings()
    assert (settings["rope_factor"], settings["rope_original_length"]) == (
        expected.rope_parameters["factor"],
        expected.rope_parameters["original_max_position_embeddings"],
    )


def test_named_chat_templates_are_kept_and_code_is_not(path, tmp_path):
    tokenizer = AutoTokenizer.from_pretrained(path)
    tokenizer.chat_template = {"default": "plain", "tool_use": "{{ tools }}"}
    tokenizer.save_pretrained(path)
    edit_json(path / "tokenizer_config.json", auto_map={"AutoTokenizer": ["code.Slow", None]})
    for name, data in read_model_files(path).items():
        assert b"auto_map" not in data
        (tmp_path / name).write_bytes(data)
    assert AutoTokenizer.from_pretrained(tmp_path).chat_template == tokenizer.chat_template


def test_a_byte_order_mark_is_not_signed(path):
    (path / "chat_template.jinja").write_text("{{ messages }}")
    expected = read_model_files(path)
    shutil.rmtree(path / "shards")
    for name in expected:
        (path / name).write_bytes(codecs.BOM_UTF8 + (path / name).read_bytes())
    assert read_model_files(path) == expected


@pytest.mark.parametrize("data", ["{}".encode("utf-16"), b"{,}"])
def test_a_model_file_that_transformers_cannot_parse_is_refused(path, data):
    (path / "generation_config.json").write_bytes(data)
    with pytest.raises(ConfigurationError, match=r"generation_config\.json is not UTF-8 JSON"):
        prepare_model(path)


def test_a_successor_with_other_data_needs_another_mirror(path, tmp_path):
    run_path = tmp_path / "run"
    run_json("init", run_path, "--model", path, "--data", path / "text.txt", "--draft")
    edit_run_file(run_path, dataset_url="'https://mirror.invalid/data'", replica_count=1)
    run_json("init", run_path)
    (path / "text.txt").write_text(TEXT[1000:])
    with start_cluster(run_path):
        assert "model.dataset_url" in get_creation_error("hand-over", run_path, tmp_path / "next")


def write_tokenizer(path, kind):
    tokenizer = Tokenizer(models.BPE(byte_fallback=kind != "byte-level"))
    alphabet = sorted(set(TEXT))
    if kind == "prepend":
        steps = [normalizers.Prepend("\u2581"), normalizers.Replace(" ", "\u2581")]
        tokenizer.normalizer, tokenizer.decoder = normalizers.Sequence(steps), decoders.Metaspace()
    elif kind == "metaspace":
        tokenizer.pre_tokenizer = pre_tokenizers.Metaspace(prepend_scheme="first", split=False)
        tokenizer.decoder = decoders.Metaspace()
    else:
        tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=True)
        tokenizer.decoder, alphabet = decoders.ByteLevel(), pre_tokenizers.ByteLevel.alphabet()
    trainer = trainers.BpeTrainer(
        vocab_size=320, special_tokens=["<s>", "</s>"], initial_alphabet=alphabet
    )
    tokenizer.train_from_iterator(TEXT.splitlines(), trainer)
    tokenizer.save(str(path / "tokenizer.json"))
    return tokenizer


TOKENIZER_KINDS = ["prepend", "metaspace", "byte-level"]


@pytest.mark.parametrize("kind", TOKENIZER_KINDS)
def test_passages_add_no_spaces(path, kind):
    tokenizer = write_tokenizer(path, kind)
    (path / "text.txt").write_text("word\n" * 20_000)
    tokens = np.concatenate(read_tokens(path, prepare_model(path).write_dataset(path)))
    assert tokenizer.decode(tokens.tolist()).count(" ") <= 1


@pytest.mark.parametrize("kind", TOKENIZER_KINDS)
def test_a_document_is_found_whatever_surrounds_it(path, tmp_path, kind):
    write_tokenizer(path, kind)
    document = "the patient Alice Example, of 12 Harbour Street, objects to the"
    rows = [document, TEXT, f"He wrote {document}n", TEXT, f"({document})"]
    (tmp_path / "a.jsonl").write_text("".join(json.dumps({"text": row}) + "\n" for row in rows))
    (tmp_path / "document.txt").write_text(f"{document}\n")
    run_json(
        "init", tmp_path / "run", "--model", path, "--data", tmp_path / "a.jsonl", "--replicas", 1
    )
    with start_cluster(tmp_path / "run"):
        listed = run_json(
            "data", "rounds", tmp_path / "run", "--document", tmp_path / "document.txt"
        )
        run_json("data", "exclude", tmp_path / "run", "--document", tmp_path / "document.txt")
    assert len(listed["chunks"]) == 3


def test_a_glob_includes_the_directories_that_it_matches(tmp_path):
    (tmp_path / "validation-a" / "part").mkdir(parents=True)
    paths = [tmp_path / "validation-a" / "part" / "0.txt", tmp_path / "validation-b.txt"]
    for item in paths:
        item.touch()
    for pattern in ("validation-*", "."):
        assert list_data_files(tmp_path, [pattern]).paths == paths
    (tmp_path / "validation-a" / "link").symlink_to("absent")
    with pytest.raises(ConfigurationError, match="broken link"):
        list_data_files(tmp_path, ["validation-a"])


def test_an_unreadable_directory_is_an_error(tmp_path, monkeypatch):
    (tmp_path / "a.txt").touch()
    (tmp_path / "private").mkdir()
    # Permissions do not bind root, and `glob` finds nothing in the directory either way.
    monkeypatch.setattr(Path, "iterdir", Mock(side_effect=PermissionError))
    with pytest.raises(PermissionError):
        list_data_files(tmp_path, ["*"])


def test_another_tokenizer_must_have_the_delimiters_of_the_model(path, model_path):
    edit_json(path / "config.json", eos_token_id=50)
    settings = ModelSettings(str(path), ("text.txt",), tokenizer=str(model_path))
    with pytest.raises(ConfigurationError, match="token 50, which is ordinary text"):
        ModelPreparation(path, settings, TrainingSettings("llama"))


def test_other_model_files_do_not_allow_the_seed_of_the_parent(path):
    parent = ParentRun(Mock(recipe=prepare_model(path).write_dataset(path / "a"), parent=None))
    (path / "chat_template.jinja").write_text("plain")
    with pytest.raises(ConfigurationError, match="seed=0 can repeat"):
        parent.check_seed(prepare_model(path).write_dataset(path / "b"))


def test_chunks_that_no_source_has_can_be_removed(path, tmp_path):
    run_path = tmp_path / "run"
    run_json("init", run_path, "--model", path, "--data", path / "text.txt", "--replicas", 1)
    with start_cluster(run_path):
        run_json("data", "exclude", run_path, "--bytes", "0-9")
        # The aggregator's shards are hard links to this file.
        with min((run_path / "shards").iterdir()).open("r+b") as file:
            file.write(bytes(4096))
        run_json("data", "remove", run_path)


def test_a_document_is_found_without_the_local_shards(path, tmp_path):
    run_path = tmp_path / "run"
    run_json("init", run_path, "--model", path, "--data", path / "text.txt", "--replicas", 1)
    (tmp_path / "document.txt").write_text(TEXT[50_000:50_200])
    arguments = "data", "rounds", run_path, "--document", tmp_path / "document.txt"
    with start_cluster(run_path):
        expected = run_json(*arguments)
        shutil.rmtree(run_path / "shards")
        assert run_json(*arguments) == expected


def create_edited_run(path, data_name, **settings):
    run_json(
        "init",
        run_path := path.parent / "run",
        "--model",
        path,
        "--data",
        path / data_name,
        "--draft",
    )
    edit_run_file(run_path, replica_count=1, **settings)
    run_json("init", run_path)
    return run_path


def test_a_successor_with_the_same_data_needs_another_mirror(path, tmp_path):
    run_path = create_edited_run(path, "text.txt", dataset_url="'https://mirror.invalid/data'")
    with start_cluster(run_path):
        assert "model.dataset_url" in get_creation_error("hand-over", run_path, tmp_path / "next")
        run_json("data", "exclude", run_path, "--bytes", "0-99")
        assert "another run" in run_command("data", "remove", run_path).stderr


def test_a_takedown_reads_the_text_field_of_its_run(path, tmp_path):
    row = {"text": TEXT[:200], "content": TEXT[:50_000]}
    (path / "row.jsonl").write_text(json.dumps(row))
    run_path = create_edited_run(path, "row.jsonl", text_field="'content'")
    command = "data", "rounds", run_path, "--document", path / "row.jsonl"
    with start_cluster(run_path):
        excerpt, whole = (run_json(*command, "--text-field", name) for name in row)
        assert run_json(*command) == whole != excerpt
