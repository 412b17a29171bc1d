"""`init --model` on the files that owners have."""

import codecs
import json
import shutil

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest
import torch
from safetensors.numpy import save_file
from tokenizers import Tokenizer
from transformers import LlamaConfig, LlamaForCausalLM

from roundledger.owner.directory import RunDirectory
from roundledger.owner.models.preparation import ModelPreparation
from roundledger.owner.setup.settings import ModelSettings, TrainingSettings
from roundledger.storage.dataset_shards import ShardedDataset
from roundledger.training.llama.windows import parse_windows
from roundledger.training.registry import load_program
from roundledger.training.weights import Weights
from tests.support.commands import run_command, run_failing, run_json

DOCUMENTS = [f"Document {index} says: héllo </b>\nand ends.\n" * 3 for index in range(30)]
JSON_LINES = "".join(json.dumps({"id": 1, "text": text}) + "\n" for text in DOCUMENTS).encode()


def encode_parquet(columns):
    output = pyarrow.BufferOutputStream()
    pyarrow.parquet.write_table(pyarrow.table(columns), output, row_group_size=7)
    return output.getvalue().to_pybytes()


def get_creation_error(*arguments):
    """The list of the data files can precede the error."""
    result = run_command(*arguments)
    assert result.returncode == 1
    return result.stderr.partition("error: ")[2]


def read_tokens(shards_path, recipe):
    dataset = ShardedDataset(shards_path, recipe.dataset, recipe.shards)
    count = sum(recipe.program.settings[f"{name}_tokens"] for name in ("training", "validation"))
    tokens = np.frombuffer(dataset.read_range(range(2 * count)), "<u2")
    return np.split(tokens, [recipe.program.settings["training_tokens"]])


def decode_documents(model_path, tokens):
    tokenizer = Tokenizer.from_file(str(model_path / "tokenizer.json"))
    *documents, _ = np.split(tokens, np.flatnonzero(tokens == 1) + 1)
    assert all(document[0] == 0 for document in documents)
    return [tokenizer.decode(document.tolist()) for document in documents]


FILES = {
    "a.jsonl": JSON_LINES,
    "Windows [1].JSONL": codecs.BOM_UTF8 + JSON_LINES.replace(b"\n", b"\r\n\r\n"),
    "a.json.gz": pyarrow.compress(JSON_LINES, "gzip", asbytes=True),
    "a.jsonl.zst": pyarrow.compress(JSON_LINES.rstrip(), "zstd", asbytes=True),
    "a.parquet": encode_parquet({"text": [None, *DOCUMENTS, ""]}),
}


@pytest.mark.parametrize("name", FILES)
def test_every_format_gives_the_same_documents(tmp_path, model_path, name):
    (tmp_path / name).write_bytes(FILES[name])
    model = ModelSettings(str(model_path), (name,))
    recipe = ModelPreparation(tmp_path, model, TrainingSettings("llama")).write_dataset(tmp_path)
    tokens = np.concatenate(read_tokens(tmp_path, recipe))
    assert decode_documents(model_path, tokens) == DOCUMENTS


def test_init_takes_directories_globs_a_validation_set_and_a_licence(tmp_path, model_path):
    texts = {
        "data/a.txt": "line one\n" * 9000,
        "data/sub/b.md": "b",
        "data/sub/test.txt": "z" * 200,
    }
    for name, text in {**texts, "c.txt": "c", "data/.hidden": "h", "COPYING": "terms"}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text, newline="\r\n")
    run_json(
        *("init", tmp_path / "run", "--model", model_path / "config.json"),
        *("--data", tmp_path / "data", "--data", tmp_path / "**/*.txt"),
        *("--validation-data", tmp_path / "data/sub/test.txt", "--license", tmp_path / "COPYING"),
    )
    recipe = RunDirectory(tmp_path / "run").read_run().manifest.recipe
    training, validation = read_tokens(tmp_path / "run/nodes/aggregator-2/shards", recipe)
    assert decode_documents(model_path, training) == [texts["data/a.txt"], "b", "c"]
    assert decode_documents(model_path, validation) == ["z" * 200]
    assert (recipe.base_model, recipe.files[-1].name) == ("", "LICENSE")
    assert run_json("plan", tmp_path / "run")["parameter_count"] == recipe.parameter_count


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("a.txt", "text".encode("utf-16"), "not UTF-8"),
        ("a.txt", b"ustar\0\0", "NUL"),
        ("a.txt", b"short", "training_tokens"),
        ("a.txt", b"", "training_tokens"),
        ("a.jsonl", b'{"text": "a"}\n{"content": "b"}', "line 2 is not a JSON object with"),
        ("a.jsonl", b'{"text": "a", "b": ' + b"[" * 10**5, "line 1"),
        ("a.jsonl.gz", FILES["a.json.gz"][:-20], "cannot read"),
        ("a.parquet", encode_parquet({"content": ["a"]}), "only ['content']"),
        ("a.parquet", encode_parquet({"text": [1]}), "does not hold strings"),
        ("a.parquet", b"PAR1", "cannot read"),
    ],
    ids=range(10),
)
def test_bad_data_is_refused(tmp_path, model_path, name, content, message):
    (tmp_path / name).write_bytes(content)
    options = "--model", model_path, "--data", tmp_path / name
    assert message in get_creation_error("init", tmp_path / "run", *options)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"model_type": "gpt2"}, "model_type"),
        ({"head_dim": 96}, "head_width=96 must be one of"),
        ({"attention_bias": True}, "attention_bias"),
        ({"rope_scaling": {"type": "yarn"}}, "yarn"),
        ({"vocab_size": 256}, "tokenizer has token 319"),
        ({"vocab_size": 321}, "multiple of 64"),
        ({"num_hidden_layers": 3}, "no tensor 'model.layers.2"),
    ],
)
def test_an_unsupported_model_is_refused(tmp_path, model_path, changes, message):
    path = shutil.copytree(model_path, tmp_path / "model") / "config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | changes))
    assert message in run_failing("init", tmp_path / "run", "--model", path.parent, "--data", path)
    assert not (tmp_path / "run").exists()


def test_an_empty_model_file_is_refused(tmp_path, model_path):
    (tmp_path / "a.jsonl").write_bytes(JSON_LINES)
    (tmp_path / "LICENSE").touch()
    options = (
        "--model",
        model_path,
        "--data",
        tmp_path / "a.jsonl",
        "--license",
        tmp_path / "LICENSE",
    )
    assert "LICENSE is empty" in run_failing("init", tmp_path / "run", *options)
    assert not (tmp_path / "run").exists()


@pytest.mark.parametrize(("head_count", "head_width"), [(1, 128), (4, 128), (4, 32)])
def test_other_head_widths_give_the_loss_of_transformers(
    tmp_path, model_path, head_count, head_width
):
    changes = {"num_attention_heads": head_count, "head_dim": head_width}
    torch.manual_seed(0)
    model = LlamaForCausalLM(LlamaConfig.from_pretrained(model_path, **changes))
    model.save_pretrained(tmp_path)
    (tmp_path / "a.jsonl").write_bytes(JSON_LINES)
    settings = ModelSettings(str(tmp_path), ("a.jsonl",), tokenizer=str(model_path))
    preparation = ModelPreparation(tmp_path, settings, TrainingSettings("llama"))
    recipe = preparation.write_dataset(tmp_path)
    program, dataset = load_program(recipe), ShardedDataset(tmp_path, recipe.dataset, recipe.shards)
    stripes = map(preparation.select_weights(recipe), range(recipe.stripe_count))
    windows = parse_windows(program.dimensions, dataset.read_ranges(program.get_held_out_ranges()))
    tokens = torch.from_numpy(windows).long()
    loss = program.compute_loss(Weights.from_stripes(stripes), dataset)
    assert loss == pytest.approx(model(tokens, labels=tokens).loss.item(), abs=1e-3)


def test_other_weights_in_the_directory_of_the_model_are_ignored(tmp_path, model_path):
    def read_weights(path):
        model = ModelSettings(str(path), ("config.json",))
        preparation = ModelPreparation(path, model, TrainingSettings("llama"))
        return preparation.select_weights(preparation.draft)(0)

    shutil.copytree(model_path, tmp_path, dirs_exist_ok=True)
    save_file({"model.norm.weight": np.zeros(128, np.float32)}, tmp_path / "model_old.safetensors")
    assert np.array_equal(read_weights(tmp_path), read_weights(model_path))


def test_concurrent_init_leaves_the_staged_shards_alone(tmp_path, model_path, monkeypatch):
    (tmp_path / "a.jsonl").write_bytes(JSON_LINES * 20)
    command = "init", tmp_path / "run", "--model", model_path, "--data", tmp_path / "a.jsonl"
    write_dataset = ModelPreparation.write_dataset

    def write_and_repeat_command(*arguments):
        recipe = write_dataset(*arguments)
        monkeypatch.setattr(ModelPreparation, "write_dataset", write_dataset)
        assert "another process" in get_creation_error(*command)
        return recipe

    monkeypatch.setattr(ModelPreparation, "write_dataset", write_and_repeat_command)
    run_json(*command)
    directory = RunDirectory(tmp_path / "run")
    tokens = np.concatenate(
        read_tokens(directory.shards_path, directory.read_run().manifest.recipe)
    )
    assert decode_documents(model_path, tokens) == DOCUMENTS * 20
