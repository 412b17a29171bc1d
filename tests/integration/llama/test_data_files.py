"""`init` trains on the files that the owner meant, and checks them before it tokenizes any."""

import bz2
import gzip
import json
import lzma
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from roundledger.owner.directory import RunDirectory
from roundledger.owner.models import sources
from roundledger.owner.models.compression import zstd
from roundledger.owner.models.data_files import (
    FileSummary,
    check_file,
    describe_files,
    list_data_files,
)
from roundledger.owner.models.documents import read_documents
from roundledger.owner.models.tokenization import FileTokenizer
from roundledger.protocol.errors import ConfigurationError
from tests.integration.llama.test_creation import (
    DOCUMENTS,
    JSON_LINES,
    decode_documents,
    read_tokens,
)
from tests.support.commands import run_command, run_failing

LFS_POINTER = b"version https://git-lfs.github.com/spec/v1\noid sha256:ab\nsize 2147483648\n"


def compress_with_long_window(data):
    compressor = zstd.ZstdCompressor(options={zstd.CompressionParameter.window_log: 31})
    return compressor.compress(data) + compressor.flush()


COMPRESSORS = {
    "gz": gzip.compress,
    "bz2": bz2.compress,
    "xz": lzma.compress,
    "zst": compress_with_long_window,
}


def write_files(directory, files):
    for name, content in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(content)


def read_texts(path):
    return ["".join(document) for document in read_documents(path, "text")]


def test_a_cloned_repository_gives_only_its_data_and_init_lists_it(tmp_path, model_path):
    metadata = {"README.md": b"# Card", "LICENSE": b"terms", "dataset_infos.json": b"{}"}
    others = {"data/train.jsonl": JSON_LINES, "lost+found/#12": b"orphan"}
    write_files(tmp_path / "dataset", metadata | others)
    options = "--model", model_path, "--data", tmp_path / "dataset"
    result = run_command("init", tmp_path / "run", *options, "--json")
    recipe = RunDirectory(tmp_path / "run").read_run().manifest.recipe
    tokens = np.concatenate(read_tokens(tmp_path / "run/shards", recipe))
    assert decode_documents(model_path, tokens) == DOCUMENTS
    assert result.stderr.splitlines()[:5] == [
        f"Training data, in {tmp_path}/dataset/data:",
        "  train.jsonl: 4.8 kB, 30 documents",
        *(
            f"Skipped as metadata, unless --data names it: {tmp_path}/dataset/{name}"
            for name in sorted(metadata)
        ),
    ]


def test_a_named_readme_is_data(tmp_path):
    write_files(tmp_path, {"README.md": b"a", "readme-first.md": b"b"})
    readme, other = tmp_path / "README.md", tmp_path / "readme-first.md"
    assert list_data_files(tmp_path, ["*.md"]) == ([other], [readme])
    assert list_data_files(tmp_path, [".", "README.md"]) == ([other, readme], [])


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("z.txt", LFS_POINTER, "z.txt is a Git LFS pointer"),
        ("z.parquet", LFS_POINTER, "z.parquet is a Git LFS pointer"),
        ("z.jsonl.zst", LFS_POINTER, "z.jsonl.zst is a Git LFS pointer"),
        ("z.jsonl", JSON_LINES + b'{"text": "cut', "line 31"),
        ("z.jsonl", b'{"text": "\\ud800"}', "not UTF-8 text at character 0"),
        ("z.jsonl", b'{"text": "a\xff"}', "not UTF-8 text at character 1"),
        ("z.json", b'[{"text": "a"}]', "one object per line"),
        ("z.txt", b"a" * 10**5 + b"\xff", "z.txt is not UTF-8"),
        ("z.csv", b"id,text\n1,a\n", "z.csv is a table"),
        ("loader.py", b"import datasets", "loader.py, which may not be training data"),
    ],
    ids=range(10),
)
def test_a_bad_file_is_refused_before_any_is_tokenized(
    tmp_path, model_path, monkeypatch, name, content, message
):
    write_files(tmp_path / "data", {"a.jsonl": JSON_LINES, name: content})
    monkeypatch.setattr(FileTokenizer, "encode_files", Mock(side_effect=AssertionError))
    options = "--model", model_path, "--data", tmp_path / "data"
    assert message in run_failing("init", tmp_path / "run", *options)
    assert not (tmp_path / "run").exists()


@pytest.mark.parametrize(
    "value", [b"NaN", b"-Infinity", b"1e999", b"9" * 5000, b'"\\ud83d"', b'"\xe9"', b'"a\tb"']
)
def test_the_content_of_other_fields_is_ignored(tmp_path, value):
    (path := tmp_path / "a.jsonl").write_bytes(b'{"meta": [%b], "text": "a"}' % value)
    assert read_texts(path) == ["a"]


@pytest.mark.parametrize("suffix", COMPRESSORS)
def test_concatenated_streams_are_read_and_damage_is_refused(tmp_path, suffix):
    path, long_text = tmp_path / f"a.txt.{suffix}", "line\n" * 200_000
    first, empty, last = map(COMPRESSORS[suffix], (long_text.encode(), b"", b"b"))
    path.write_bytes(first + empty + last)
    assert read_texts(path) == [long_text + "b"]
    for content in (first + last[:-3], first + b"?" + last[1:]):
        path.write_bytes(content)
        with pytest.raises(ConfigurationError, match="cannot read"):
            check_file(path, "text")


def test_many_files_are_listed_by_directory():
    paths = [Path(f"/data/{name}/{index}.txt") for name in ("test", "train") for index in range(30)]
    assert list(describe_files("Data", [FileSummary(path, 1000, 1) for path in paths])) == [
        "Data, in /data:",
        "  test/*.txt: 30 files, 30.0 kB, 30 documents",
        "  train/*.txt: 30 files, 30.0 kB, 30 documents",
    ]


def test_weights_that_are_an_lfs_pointer_are_named(tmp_path, model_path):
    files = {name: (model_path / name).read_bytes() for name in ("config.json", "tokenizer.json")}
    write_files(tmp_path, files | {"model.safetensors": LFS_POINTER, "a.jsonl": JSON_LINES})
    options = "--model", tmp_path, "--data", tmp_path / "a.jsonl"
    assert "model.safetensors is a Git LFS" in run_failing("init", tmp_path / "run", *options)


def test_an_error_of_the_hub_keeps_its_reason(tmp_path, monkeypatch):
    error = OSError("403 Client Error.\n\nAccess to model a/b is restricted.")
    error.__cause__ = OSError(json.dumps("the token has expired"))
    monkeypatch.setattr(sources, "snapshot_download", Mock(side_effect=error))
    with pytest.raises(ConfigurationError, match=r"403 .* is restricted.* has expired"):
        sources.locate_files(tmp_path, "a/b", ["config.json"])
