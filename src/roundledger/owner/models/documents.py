"""Streams the documents of text, JSONL and Parquet files."""

import io
import json
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TextIO

import pyarrow
import pyarrow.parquet

from roundledger.owner.models.compression import (
    DECOMPRESSION_ERRORS,
    get_format_suffix,
    open_decompressed,
)
from roundledger.protocol.errors import ConfigurationError

# A document is a sequence of passages, so that one of any length can be tokenized in parts.
Document = Iterator[str]

PASSAGE_CHARACTERS = 32 * 1024
MAX_JSON_LINE_CHARACTERS = 64 * 1024**2
PARQUET_BATCH_ROWS = 128
PARQUET_BUFFER_BYTES = 1024**2
_JSON_SUFFIXES = (".jsonl", ".ndjson", ".json")
RECORD_SUFFIXES = (*_JSON_SUFFIXES, ".parquet")
_LFS_POINTER_PREFIX = b"version https://git-lfs.github.com/spec/"


@contextmanager
def report_read_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except UnicodeDecodeError as error:
        raise ConfigurationError(f"{path} is not UTF-8 text: {error.reason}") from error
    except (OSError, ValueError, pyarrow.ArrowException, *DECOMPRESSION_ERRORS) as error:
        raise ConfigurationError(f"cannot read {path}: {error}") from error


def refuse_lfs_pointer(path: Path) -> None:
    if not path.is_file():  # A pipe can be read only once.
        return
    with path.open("rb") as file:
        if file.read(len(_LFS_POINTER_PREFIX)) == _LFS_POINTER_PREFIX:
            raise ConfigurationError(
                f"{path} is a Git LFS pointer and not the file itself; run `git lfs pull`"
            )


def read_documents(path: Path, text_field: str) -> Iterator[Document]:
    """A text file is one document, and so is each line of JSONL and each row of Parquet."""
    refuse_lfs_pointer(path)
    suffix = get_format_suffix(path)
    if suffix == ".parquet":
        yield from _read_parquet(path, text_field)
    elif suffix in _JSON_SUFFIXES:
        # Only `text_field` must be UTF-8.
        with io.TextIOWrapper(open_decompressed(path), "utf-8-sig", "surrogateescape") as file:
            yield from _read_json_lines(file, text_field)
    else:
        with io.TextIOWrapper(open_decompressed(path), "utf-8-sig") as file:
            yield map(_require_text, _split_passages(file))


def _split_passages(file: TextIO) -> Document:
    while passage := file.read(PASSAGE_CHARACTERS):
        yield passage + file.readline(PASSAGE_CHARACTERS)


def _require_text(passage: str) -> str:
    if "\0" in passage:
        raise ValueError("it has NUL bytes, so it is an archive or not UTF-8 text")
    return passage


def _read_json_lines(file: TextIO, text_field: str) -> Iterator[Document]:
    # Unlike msgspec, `json` accepts NaN and lone surrogates, which published metadata has.
    decoder = json.JSONDecoder(parse_int=float, strict=False)
    lines = iter(lambda: file.readline(MAX_JSON_LINE_CHARACTERS + 1), "")
    for number, line in enumerate(lines, 1):
        if len(line) > MAX_JSON_LINE_CHARACTERS:
            raise ValueError(f"line {number} exceeds {MAX_JSON_LINE_CHARACTERS} characters")
        try:
            text = None if line.isspace() else _get_text(decoder.decode(line), text_field)
        except (ValueError, RecursionError) as error:
            raise ValueError(
                f"line {number} is not a JSON object with text_field={text_field!r}: {error}"
            ) from error
        yield _split_passages(io.StringIO(text, newline=None))


def _get_text(row: object, text_field: str) -> str | None:
    if not isinstance(row, dict):
        raise ValueError("it is another JSON value; write one object per line")
    if text_field not in row:
        raise ValueError(f"it has only the keys {list(row)!r:.200}")
    if not isinstance(text := row[text_field], str | None):
        raise ValueError("that field does not hold a string")
    try:
        (text or "").encode()
    except UnicodeEncodeError as error:
        raise ValueError(f"that field is not UTF-8 text at character {error.start}") from error
    return text


def _read_parquet(path: Path, text_field: str) -> Iterator[Document]:
    with pyarrow.parquet.ParquetFile(
        path, buffer_size=PARQUET_BUFFER_BYTES, pre_buffer=False, page_checksum_verification=True
    ) as file:
        if text_field not in (names := file.schema_arrow.names):
            raise ValueError(f"it has no column text_field={text_field!r}, only {names}")
        for batch in file.iter_batches(PARQUET_BATCH_ROWS, columns=[text_field]):
            for text in batch.column(0).to_pylist():
                if not isinstance(text, str | None):
                    raise ValueError(f"column {text_field!r} does not hold strings")
                yield _split_passages(io.StringIO(text, newline=None))
