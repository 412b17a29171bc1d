"""A small Llama goes from Transformers through a cluster with a cheater, and back."""

import re
import shutil
import subprocess
import sys
from argparse import Namespace

import pytest
import torch
from huggingface_hub import ModelCard
from msgspec.structs import replace
from tokenizers import Tokenizer
from transformers import LlamaForCausalLM

from benchmarks.llama_run import measure_run
from roundledger.owner.directory import RunDirectory
from roundledger.verify.checkpoints.bfloat16_weights import BFLOAT16_NAME
from roundledger.verify.checkpoints.checkpoint_directory import (
    read_model_file,
    write_checkpoint_directory,
)
from roundledger.verify.checkpoints.checkpoint_files import load_checkpoint
from tests.integration.llama.test_creation import get_creation_error
from tests.support.commands import run_failing, run_json, start_cluster
from tests.support.restores import imitate_volume_snapshot


@pytest.fixture(scope="module")
def finished_run(tmp_path_factory, model_path):
    path = tmp_path_factory.mktemp("llama")
    options = {"hosts": 2, "rounds": 4, "replicas": 1, "device": "cpu", "cpu_cores": 2}
    result = measure_run(path, Namespace(model=str(model_path), **options))
    return path, result, RunDirectory(path / "run").read_run().manifest.owner_key.hex()


def copy_run(path, tmp_path):
    imitate_volume_snapshot(copy := shutil.copytree(path / "run", tmp_path / "run"))
    return copy


def test_run_learns_convicts_at_one_tile_and_replays(finished_run):
    _, result, _ = finished_run
    assert result["final_loss"] < result["initial_loss"] - 0.1
    assert result["transformers_loss"] == pytest.approx(result["final_loss"], abs=1e-4)
    assert result["fakes_created"] > result["fakes_finalized"] == 0
    assert list(result["convictions"]) == [0]
    assert "multiply_matrices" in result["convictions"][0]
    assert result["replayed_rounds"] == 4


def test_generate_continues_a_prompt_as_transformers_does(finished_run):
    path, prompt = finished_run[0] / "checkpoint", "The class of an"
    tokenizer = Tokenizer.from_file(str(path / "tokenizer.json"))
    tokens = torch.tensor([[0, *tokenizer.encode(prompt).ids]])
    expected = LlamaForCausalLM.from_pretrained(path).generate(tokens, max_new_tokens=30)
    options = "--prompt", prompt, "--temperature", 0, "--length"
    text = run_json("generate", path, *options, 30)["text"]
    assert text == tokenizer.decode(expected[0].tolist()) != prompt
    # Beyond the context of 128 tokens.
    assert run_json("generate", path / "model.safetensors", *options, 200)["text"][:20] == text[:20]


def test_verifying_a_checkpoint_imports_neither_pytorch_nor_the_program(finished_run):
    path, _, owner_key = finished_run
    code = (
        "import sys; sys.modules['torch'] = sys.modules['roundledger.training.llama'] = None\n"
        "from roundledger.cli.main import main; main()"
    )
    arguments = "verify", path / "checkpoint", "--owner-key", owner_key
    subprocess.run([sys.executable, "-c", code, *arguments], check=True)


def test_verifying_a_proof_without_pytorch_names_the_extra(finished_run):
    path, _, owner_key = finished_run
    code = "import sys; sys.modules['torch'] = None; from roundledger.cli.main import main; main()"
    command = [sys.executable, "-c", code, "verify", path / "proof", "--owner-key", owner_key]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.stderr.startswith("error: program 'llama' needs torch here")


@pytest.mark.parametrize("name", ["config.json", "tokenizer.json", "tokenizer_config.json"])
def test_verify_checks_each_file_that_transformers_loads(finished_run, tmp_path, name):
    path, _, owner_key = finished_run
    copy = shutil.copytree(path / "checkpoint", tmp_path / "copy")
    (copy / name).write_bytes((copy / name).read_bytes().replace(b"e", b"a", 1))
    assert f"{name} is not the file" in run_failing("verify", copy, "--owner-key", owner_key)
    (copy / name).unlink()
    assert f"{name} is missing" in run_failing("verify", copy, "--owner-key", owner_key)


def test_a_successor_starts_from_the_fetched_weights(finished_run, tmp_path):
    path, _, owner_key = finished_run
    options = "--from", path / "checkpoint", "--owner-key", owner_key, "--data", path / "text.txt"
    run_json("init", tmp_path, *options)
    initial = RunDirectory(tmp_path).read_run().manifest.initial_checkpoint
    fetched = load_checkpoint(path / "checkpoint", owner_key).checkpoint
    assert initial.stripe_weights == fetched.stripe_weights


@pytest.mark.parametrize("name", ["config.json", "tokenizer.json", "chat_template.jinja", None])
def test_a_successor_takes_only_certified_files(finished_run, tmp_path, name):
    path, _, owner_key = finished_run
    copy = shutil.copytree(path / "checkpoint", tmp_path / "copy")
    if name:
        with (copy / name).open("a") as file:
            file.write("\n")
    else:
        (copy / "tokenizer_config.json").unlink()
    options = "--from", copy, "--owner-key", owner_key, "--data", path / "text.txt"
    assert "fetch the checkpoint again" in run_failing("init", tmp_path / "run", *options)


def test_a_hand_over_keeps_the_signed_model_files(finished_run, tmp_path):
    path, _, _ = finished_run
    run_path = copy_run(path, tmp_path)
    text = (run_path / "run.toml").read_text()
    text = re.sub(r"^source = .*$", f"source = '{tmp_path}'", text, flags=re.MULTILINE)
    (run_path / "run.toml").write_text(text)
    with start_cluster(run_path):
        run_json("hand-over", run_path, tmp_path / "next")
    old, new = (
        RunDirectory(tmp_path / name).read_run().manifest.recipe for name in ("run", "next")
    )
    assert new == replace(old, seed=old.seed + 1)


def test_a_document_is_found_in_the_shards_and_a_chunk_is_removed(finished_run, tmp_path):
    path, _, owner_key = finished_run
    run_path = copy_run(path, tmp_path)
    first_bytes = min((run_path / "shards").iterdir()).read_bytes()[:4096]
    with start_cluster(run_path) as cluster:
        listed = run_json("data", "rounds", run_path, "--document", path / "text.txt")
        assert [item["round_number"] for item in listed["rounds"]] == [1, 2, 3, 4]
        run_json("data", "exclude", run_path, "--bytes", "0-2047")
        run_json("data", "remove", run_path)
        url = cluster["node_urls"]["replica-0"]
        run_json("export", tmp_path / "export", "--url", url, "--owner-key", owner_key)
    for directory in (tmp_path / "export", run_path / "nodes" / "aggregator-0"):
        assert not min((directory / "shards").iterdir()).read_bytes().startswith(first_bytes)
    assert run_json("replay", tmp_path / "export")["final_rounds"] == 4


def test_a_hand_over_finds_an_excluded_document_in_other_tokens(finished_run, tmp_path):
    path, _, _ = finished_run
    run_path, text = (
        copy_run(path, tmp_path),
        (path / "text.txt").read_text(),
    )
    (tmp_path / "document.txt").write_text(document := text[5000:5200])
    with start_cluster(run_path):
        run_json("data", "exclude", run_path, "--document", tmp_path / "document.txt")
        run_json("hand-over", run_path, tmp_path / "next", "--draft")
        run_file = tmp_path / "next" / "run.toml"
        run_file.write_text(run_file.read_text().replace(str(path), str(tmp_path)))
        other_text = text[::-1][:50_000]
        (tmp_path / "text.txt").write_text(f"{other_text}{document}{other_text}")
        assert "excluded data" in get_creation_error("hand-over", run_path, tmp_path / "next")
        (tmp_path / "text.txt").write_text(other_text)
        run_json("hand-over", run_path, tmp_path / "next")


@pytest.fixture
def published(finished_run, tmp_path):
    """A directory as `fetch --bfloat16` writes it, and the arguments that verify it."""
    path, _, owner_key = finished_run
    loaded = load_checkpoint(path / "checkpoint", owner_key)
    files = [
        read_model_file(path / "checkpoint", item) for item in loaded.run.manifest.recipe.files
    ]
    write_checkpoint_directory(tmp_path / "published", loaded, files, adds_bfloat16=True)
    return tmp_path / "published", ("verify", tmp_path / "published", "--owner-key", owner_key)


def test_bfloat16_variant_is_what_pytorch_rounds_to_and_is_verified(published):
    path, arguments = published
    rounded = LlamaForCausalLM.from_pretrained(
        path, variant="bf16", dtype=torch.float32
    ).state_dict()
    for name, tensor in LlamaForCausalLM.from_pretrained(path).state_dict().items():
        assert torch.equal(rounded[name], tensor.bfloat16().float())
    assert "companion_files" in run_json(*arguments)["checks_run"]
    data = (path / BFLOAT16_NAME).read_bytes()
    swapped = re.sub(
        b"([kv])_proj", lambda match: b"v_proj" if match[1] == b"k" else b"k_proj", data
    )
    for damaged in (data[:-2], data + b"\0", data[:-2] + bytes([data[-2] ^ 1, data[-1]]), swapped):
        (path / BFLOAT16_NAME).write_bytes(damaged)
        assert "rounded to bfloat16" in run_failing(*arguments)


def test_card_has_verified_hub_metadata_and_may_be_continued(published):
    path, arguments = published
    card_path = path / "README.md"
    card = card_path.read_text()
    assert ModelCard.load(card_path).data.library_name == "transformers"
    body = card[card.index("# Checkpoint") : card.index("\n*The run's model card ends")]
    for text in (card + "\n## Results\n\n61%\n", card.replace("\n", "\r\n"), body):
        card_path.write_bytes(text.encode())
        (path / "eval_results.json").write_text("{}")
        assert "companion_files" in run_json(*arguments)["checks_run"]
    for text in (
        card.replace("tags:", "base_model: a/b\ntags:"),
        card.replace("\ntags:", " tags:"),
        card.replace("## Trust", "## Results"),
        body + "\n## Results\n",
    ):
        card_path.write_text(text)
        assert "is not the model card" in run_failing(*arguments)
